//! What a connector's first process becomes after it has handed over.
//!
//! A service manager, a container runtime or a shell knows only that process, and would take its exit for the
//! connector's. So it stays, passes signals to the process group of its successors, and ends with the last of them. They
//! end at once if it is killed.

use std::{
    env, io,
    mem::MaybeUninit,
    os::unix::process::CommandExt,
    process::{Command, ExitCode},
    sync::atomic::{AtomicI32, Ordering::SeqCst},
};

use anyhow::{Context, Result};
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    process::{Pid, PidfdFlags, Signal, WaitOptions, kill_process_group, pidfd_open, test_kill_process_group, wait},
};

use crate::logging;

pub const COMMAND: &str = "monitor";
const SIGNALS: [Signal; 4] = [Signal::TERM, Signal::INT, Signal::HUP, Signal::CHILD];

/// Passes each later signal on from its handler. One that waited for the runtime would be lost in [`exec_monitor`].
pub fn forward_signals(process_group: Pid) {
    static PROCESS_GROUP: AtomicI32 = AtomicI32::new(0);
    extern "C" fn forward_signal(number: i32) {
        if let Some((group, signal)) = Pid::from_raw(PROCESS_GROUP.load(SeqCst)).zip(Signal::from_named_raw(number)) {
            _ = kill_process_group(group, signal);
        }
    }
    PROCESS_GROUP.store(process_group.as_raw_pid(), SeqCst);
    for signal in SIGNALS.into_iter().filter(|&signal| signal != Signal::CHILD) {
        // SAFETY: the handler only reads an atomic value and makes one system call.
        unsafe { libc::signal(signal.as_raw(), forward_signal as *const () as libc::sighandler_t) };
    }
}

/// Replaces this process's image, which releases its memory and descriptors. It returns only an error.
pub fn exec_monitor(process_group: Pid) -> io::Error {
    // The mask outlasts the `exec`, and the handlers do not.
    block_signals();
    // This path names the running binary even if its file has been replaced.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(env::args_os().next().unwrap_or_default());
    command.args(["connector", COMMAND, &process_group.as_raw_pid().to_string()]).exec()
}

pub fn run_monitor(process_group: i32) -> Result<ExitCode> {
    let process_group = Pid::from_raw(process_group.max(0)).context("the process group must be positive")?;
    let (signals, mut exit_code) = (block_signals(), 0);
    _ = rustix::thread::set_name(c"weir-monitor");
    loop {
        // As a container's first process, this one also inherits orphans that are not the connector's.
        while let Ok(Some((_, status))) = wait(WaitOptions::NOHANG) {
            exit_code = status.exit_status().or(status.terminating_signal().map(|it| 128 + it)).unwrap_or(1);
        }
        if test_kill_process_group(process_group).is_err() {
            return Ok(ExitCode::from(exit_code as u8));
        }
        let mut number = 0;
        // SAFETY: both pointers are valid.
        unsafe { libc::sigwait(&raw const signals, &raw mut number) };
        if let Some(signal) = Signal::from_named_raw(number).filter(|&signal| signal != Signal::CHILD) {
            _ = kill_process_group(process_group, signal);
        }
    }
}

/// Ends this process when the monitor has ended, as if it had been killed with it.
pub fn watch_monitor(monitor: Pid) -> io::Result<()> {
    let descriptor = pidfd_open(monitor, PidfdFlags::empty())?;
    let wait_for_exit = move || {
        if retry_on_intr(|| poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], None)).is_ok() {
            tracing::error!(event = "failed", error = "the connector's first process has been killed");
            logging::exit_with_error(1, || {});
        }
    };
    std::thread::Builder::new().name("monitor".into()).spawn(wait_for_exit).map(drop)
}

fn block_signals() -> libc::sigset_t {
    let mut set = MaybeUninit::uninit();
    // SAFETY: `sigemptyset` initializes the set, and every pointer is valid or may be null.
    unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        SIGNALS.iter().for_each(|signal| _ = libc::sigaddset(set.as_mut_ptr(), signal.as_raw()));
        libc::pthread_sigmask(libc::SIG_BLOCK, set.as_ptr(), std::ptr::null_mut());
        set.assume_init()
    }
}
