//! The HTTP proxy's thread.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// Plain requests are parsed and copied here, which leaves the client's thread to the cells. It can be dropped anywhere.
pub struct ProxyRuntime {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl ProxyRuntime {
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("http-proxy").enable_all().build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    pub fn handle(&self) -> &Handle {
        &self.handle
    }
}

impl Drop for ProxyRuntime {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
