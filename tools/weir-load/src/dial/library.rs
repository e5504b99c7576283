//! Streams through Weir's library, with the identity of one of the network's clients.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Deserialize;
use weir_directory::StateDirectory;
use weir_endpoint::{Client, ClientConfig};
use weir_transport::DialerConfig;

use super::{Dialer, OpenFuture, ServiceAddress, Transport};
use crate::Error;
use crate::executor::Executor;

/// A client inside this process, on a thread of its own.
pub(crate) struct LibraryDialer {
    pub client: Client,
    _executor: Executor,
}

impl LibraryDialer {
    pub fn start(config_path: &Path, client_config: ClientConfig) -> Result<Self, Error> {
        let executor = Executor::start("library-client", 1)?;
        let client = {
            let _context = executor.handle.enter();
            let describe_error = |error| format!("cannot start a client from {}: {error:#}", config_path.display());
            start_client(config_path, client_config).map_err(|error| Error::InvalidArgument(describe_error(error)))?
        };
        Ok(Self { client, _executor: executor })
    }
}

/// The client only reads the state directory, which belongs to a running process.
fn start_client(config_path: &Path, client_config: ClientConfig) -> anyhow::Result<Client> {
    use anyhow::Context;

    #[derive(Deserialize)]
    struct Config {
        state_directory: PathBuf,
    }

    let config: Config = toml::from_str(&std::fs::read_to_string(config_path)?)?;
    let state_directory = StateDirectory::new(config_path.with_file_name("").join(config.state_directory));
    let identity = state_directory.load_identity()?.context("state_directory has no identity")?;
    let directory = state_directory.load_directory(&identity)?.context("state_directory has no directory")?;
    let dialer = weir_transport::Dialer::new(&DialerConfig::default())?;
    Ok(Client::start_in_memory(Arc::new(identity), Arc::new(directory), dialer, client_config))
}

impl Dialer for LibraryDialer {
    fn open_stream<'a>(&'a self, service: &'a ServiceAddress, circuit_index: Option<usize>) -> OpenFuture<'a> {
        Box::pin(async move {
            let isolation_key = circuit_index.map_or(0, |index| index as u64 + 1);
            let stream = self.client.connect_isolated(&service.name, isolation_key).await;
            Ok(Box::new(stream.map_err(|error| io::Error::other(error.reason.code()))?) as Box<dyn Transport>)
        })
    }
}
