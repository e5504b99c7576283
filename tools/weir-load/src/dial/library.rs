//! A Weir client inside this process.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result};
use serde::Deserialize;
use tokio::runtime::Handle;
use weir_directory::{Directory, Identity, StateDirectory};
use weir_endpoint::{Client, ClientConfig};
use weir_transport::DialerConfig;

use super::{Dialer, Reports, Transport};
use crate::executor::Executor;

/// The client starts when it is first used.
pub struct LibraryClient {
    pub(super) client: LazyLock<Client, Box<dyn FnOnce() -> Client + Send>>,
    _executor: Option<Executor>,
}

impl Dialer {
    /// The client runs on `runtime`, which `executor` keeps alive if nothing else does.
    pub(crate) fn from_identity(
        identity: Identity,
        directory: Arc<Directory>,
        config: ClientConfig,
        runtime: Handle,
        executor: Option<Executor>,
    ) -> Result<Self> {
        let dialer = weir_transport::Dialer::new(&DialerConfig::default())?;
        let start_client = move || {
            let _context = runtime.enter();
            Client::start_in_memory(Arc::new(identity), directory, dialer, config)
        };
        Ok(Self::Library(Arc::new(LibraryClient {
            client: LazyLock::new(Box::new(start_client)),
            _executor: executor,
        })))
    }

    /// Borrows the identity of a running client, whose state directory it only reads. It gets a thread of its own.
    pub(crate) fn from_config_file(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Config {
            state_directory: PathBuf,
        }

        let config: Config = toml::from_str(&std::fs::read_to_string(path)?)?;
        let state_directory = StateDirectory::new(path.with_file_name("").join(config.state_directory));
        let identity = state_directory.load_identity()?.context("state_directory has no identity")?;
        let directory = state_directory.load_directory(&identity)?.context("state_directory has no directory")?;
        let executor = Executor::start("library-client", 1)?;
        let runtime = executor.handle.clone();
        Self::from_identity(identity, Arc::new(directory), ClientConfig::default(), runtime, Some(executor))
    }
}

impl Transport for weir_endpoint::Stream {
    fn watch_reports(&self) -> Option<Reports> {
        Some(weir_endpoint::Stream::watch_reports(self))
    }

    fn reset_on_drop(&mut self) {
        weir_endpoint::Stream::reset_on_drop(self);
    }
}
