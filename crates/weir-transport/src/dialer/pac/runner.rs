//! Bounds the time of a script's run. QuickJS cannot interrupt its native functions, so only a process's exit ends them.

use std::{
    io::{self, Read, Write},
    process::Stdio,
    sync::{Arc, OnceLock},
    thread,
};

use futures_util::future::join;
use serde::{Deserialize, Serialize};
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
    sync::{Mutex, Semaphore, oneshot},
    time::{Instant, timeout},
};
use weir_directory::{decode, encode};

use super::{
    LOAD_TIMEOUT,
    script::{Evaluation, Lookups, RUN_TIMEOUT, run_script},
};
use crate::Address;

/// Without processes, a script that cannot be interrupted keeps its thread. This many leave one for a corrected script.
const MAX_THREAD_COUNT: usize = 2;

static PROCESS_ARGUMENT: OnceLock<&str> = OnceLock::new();

/// Makes each run a process of this executable, which must call [`serve_pac_process`] if `argument` is its only one.
pub fn enable_pac_processes(argument: &'static str) {
    PROCESS_ARGUMENT.get_or_init(|| argument);
}

/// Answers the request on standard input. The caller must then exit, which ends a script that is still running.
pub async fn serve_pac_process() -> io::Result<()> {
    // `pre_exec` would make each run fork a large process.
    #[cfg(unix)]
    unblock_signals()?;
    let mut input = Vec::new();
    io::stdin().read_to_end(&mut input)?;
    let request = decode(&input).ok_or(io::ErrorKind::InvalidData)?;
    let result = ScriptRunner::default().run_in_thread(request).await;
    io::stdout().write_all(&encode(&result)).and_then(|()| io::stdout().flush())
}

/// A child inherits the signal mask of a connector's thread, which blocks the signals that stop it.
#[cfg(unix)]
pub(super) fn unblock_signals() -> io::Result<()> {
    let mut set = std::mem::MaybeUninit::uninit();
    // SAFETY: `sigemptyset` initializes `set`, and the last pointer may be null.
    match unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, set.as_ptr(), std::ptr::null_mut())
    } {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub script: String,
    pub target: Address,
    pub lookups: Lookups,
}

pub struct ScriptRunner {
    /// When a run last timed out. The lock keeps a faulty script from taking a core and its memory for each dial.
    timed_out_at: Mutex<Option<Instant>>,
    thread_permits: Arc<Semaphore>,
}

impl Default for ScriptRunner {
    fn default() -> Self {
        Self { timed_out_at: Mutex::default(), thread_permits: Arc::new(Semaphore::new(MAX_THREAD_COUNT)) }
    }
}

impl ScriptRunner {
    /// The requests that have waited behind a timeout share it, so none waits for several.
    pub async fn run_request(&self, request: Request) -> Result<Evaluation, String> {
        let queued_at = Instant::now();
        let mut timed_out_at = self.timed_out_at.lock().await;
        if timed_out_at.is_some_and(|time| time > queued_at) {
            return Err(describe_timeout());
        }
        let started_at = Instant::now();
        let result = match spawn_process() {
            Some(child) => run_in_process(child, &request).await,
            None => self.run_in_thread(request).await,
        };
        if result.is_err() && started_at.elapsed() >= RUN_TIMEOUT {
            *timed_out_at = Some(Instant::now());
            return Err(describe_timeout());
        }
        result
    }

    async fn run_in_thread(&self, Request { script, target, lookups }: Request) -> Result<Evaluation, String> {
        let run = async {
            let (permit, (sender, receiver)) = (self.thread_permits.clone().acquire_owned().await, oneshot::channel());
            let send_result = move || drop((sender.send(run_script(&script, &target, lookups)), permit));
            thread::Builder::new().spawn(send_result).map_err(|error| error.to_string())?;
            receiver.await.map_err(|error| error.to_string())?
        };
        timeout(RUN_TIMEOUT, run).await.unwrap_or_else(|_| Err(describe_timeout()))
    }
}

fn spawn_process() -> Option<Child> {
    let argument = PROCESS_ARGUMENT.get()?;
    // The link still leads to the running executable after an upgrade has replaced its file.
    let path = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe().ok()? };
    let mut command = Command::new(path);
    command.arg(argument).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true);
    // A connector's monitor takes its exit code from the connector's process group.
    #[cfg(unix)]
    command.process_group(0);
    #[cfg(windows)]
    command.creation_flags(windows_sys::Win32::System::Threading::CREATE_NO_WINDOW);
    command.spawn().inspect_err(|error| tracing::debug!(event = "pac_failed", %error)).ok()
}

/// The process enforces [`RUN_TIMEOUT`] itself, so that it also ends if this one is killed.
async fn run_in_process(mut child: Child, request: &Request) -> Result<Evaluation, String> {
    let mut stdin = child.stdin.take().expect("stdin is piped");
    let write_request = async move { drop(stdin.write_all(&encode(request)).await) };
    let result = timeout(LOAD_TIMEOUT, join(write_request, child.wait_with_output())).await;
    let output = result.map_err(|_| describe_timeout())?.1.map_err(|error| error.to_string())?;
    decode(&output.stdout).unwrap_or_else(|| Err(format!("its process has ended with {}", output.status)))
}

fn describe_timeout() -> String {
    format!("it has run for more than {} s", RUN_TIMEOUT.as_secs())
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn queued_requests_share_the_timeout_of_a_native_function() {
        let (runner, started_at) = (ScriptRunner::default(), Instant::now());
        let create_request = || Request {
            script: "Array.prototype.reverse.call({ length: 2 ** 27 })".into(),
            target: Address::parse("relay.test:443").unwrap(),
            lookups: Lookups::new(),
        };
        let results = join_all((0..10).map(|_| runner.run_request(create_request()))).await;
        assert!(results.into_iter().all(|result| result == Err(describe_timeout())));
        assert_eq!(started_at.elapsed(), RUN_TIMEOUT);
    }
}
