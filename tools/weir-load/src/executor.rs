//! Private runtimes. Interactive and bulk streams get separate ones, so that a keystroke never waits for bulk work
//! inside the generator or the service.

use std::thread;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::Error;

/// Returns the default number of bulk threads: a quarter of the CPUs, leaving the rest to the system under test.
pub fn get_default_thread_count() -> usize {
    thread::available_parallelism().map_or(1, |count| count.get().div_ceil(4))
}

/// A runtime that can be dropped in any context. The drop returns once all its tasks have been dropped.
pub(crate) struct Executor {
    pub handle: Handle,
    runtime: Option<Runtime>,
}

impl Executor {
    pub fn start(thread_name: &str, thread_count: usize) -> Result<Self, Error> {
        if thread_count == 0 {
            return Err(Error::InvalidArgument("--threads must be at least 1".into()));
        }
        let runtime =
            Builder::new_multi_thread().worker_threads(thread_count).thread_name(thread_name).enable_all().build();
        let runtime = runtime.map_err(Error::from_io(format!("start the {thread_name} runtime")))?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        // Tokio panics if a runtime is dropped on a thread that is running async code.
        let runtime = self.runtime.take();
        thread::scope(|scope| _ = scope.spawn(|| drop(runtime)));
    }
}
