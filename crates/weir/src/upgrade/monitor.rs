//! What a connector's first process becomes after it has handed over.
//!
//! A service manager, a container runtime or a shell knows only that process, and would take its exit for the
//! connector's. So it stays, passes signals to the process group of its successors, and ends with the last of them. They
//! end at once if it is killed.

use std::{
    env, io,
    mem::MaybeUninit,
    os::unix::process::CommandExt,
    process::{Child, Command, ExitCode},
    sync::mpsc,
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result};
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    process::{Pid, PidfdFlags, Signal, WaitOptions, kill_process_group, pidfd_open, test_kill_process_group, waitpid},
};

use crate::logging;

pub const COMMAND: &str = "monitor";
const SIGNALS: [Signal; 4] = [Signal::TERM, Signal::INT, Signal::HUP, Signal::CHILD];

/// The only thread of a first process that runs signal handlers. [`exec_monitor`] ends every other thread, and with it a
/// signal whose handler that thread has yet to finish.
pub struct SignalThread(mpsc::Sender<()>, JoinHandle<()>);

impl SignalThread {
    /// The caller must be the process's only thread. Those that it starts later inherit its mask.
    pub fn spawn() -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let own_sender = sender.clone();
        let thread = thread::Builder::new().name("signals".into()).spawn(move || {
            // A connector that drains has dropped this value, and must still receive a second signal.
            let _sender = own_sender;
            _ = receiver.recv();
            mask_signals(libc::SIG_BLOCK);
        })?;
        mask_signals(libc::SIG_BLOCK);
        Ok(Self(sender, thread))
    }

    /// When it returns, each signal has either been handled or stays pending for the monitor.
    pub fn join(self) {
        _ = self.0.send(());
        _ = self.1.join();
    }
}

/// Starts a process that does not inherit the mask of [`SignalThread::spawn`].
pub fn spawn_unmasked(command: &mut Command) -> io::Result<Child> {
    let (_, previous) = mask_signals(libc::SIG_UNBLOCK);
    let result = command.spawn();
    // SAFETY: the first pointer is valid, and the second may be null.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &raw const previous, std::ptr::null_mut()) };
    result
}

/// Replaces this process's image, which releases its memory and descriptors. The mask and the pending signals
/// remain. It returns only an error.
pub fn exec_monitor(process_group: Pid) -> io::Error {
    // This path names the running binary even if its file has been replaced.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(env::args_os().next().unwrap_or_default());
    command.args(["connector", COMMAND, &process_group.as_raw_pid().to_string()]).exec()
}

pub fn run_monitor(process_group: i32) -> Result<ExitCode> {
    let process_group = Pid::from_raw(process_group.max(0)).context("the process group must be positive")?;
    let (signals, mut exit_code) = (mask_signals(libc::SIG_BLOCK).0, 0);
    _ = rustix::thread::set_name(c"weir-monitor");
    loop {
        // As a container's first process, this one also inherits orphans that are not the connector's.
        while let Some(pid) = find_exited_child() {
            // SAFETY: it takes no pointer. The result is 0 for a group outside this PID namespace, which rustix forbids.
            let is_connector = unsafe { libc::getpgid(pid.as_raw_pid()) } == process_group.as_raw_pid();
            if let Ok(Some((_, status))) = waitpid(Some(pid), WaitOptions::NOHANG)
                && is_connector
            {
                exit_code = status.exit_status().or(status.terminating_signal().map(|it| 128 + it)).unwrap_or(1);
            }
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

/// It leaves the child unreaped, so that its process group can still be read.
fn find_exited_child() -> Option<Pid> {
    let mut info = MaybeUninit::<libc::siginfo_t>::zeroed();
    // SAFETY: the pointer is valid. Zeros are a valid `siginfo_t`, and stay there if no child has exited.
    unsafe {
        libc::waitid(libc::P_ALL, 0, info.as_mut_ptr(), libc::WEXITED | libc::WNOHANG | libc::WNOWAIT);
        Pid::from_raw(info.assume_init().si_pid())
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
    thread::Builder::new().name("monitor".into()).spawn(wait_for_exit).map(drop)
}

/// Blocks or unblocks [`SIGNALS`] in this thread, as `operation` says. Returns their set and the previous mask.
fn mask_signals(operation: i32) -> (libc::sigset_t, libc::sigset_t) {
    let (mut set, mut previous) = (MaybeUninit::uninit(), MaybeUninit::zeroed());
    // SAFETY: `sigemptyset` initializes `set`, zeros are a valid `previous`, and every pointer is valid.
    unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        SIGNALS.iter().for_each(|signal| _ = libc::sigaddset(set.as_mut_ptr(), signal.as_raw()));
        libc::pthread_sigmask(operation, set.as_ptr(), previous.as_mut_ptr());
        (set.assume_init(), previous.assume_init())
    }
}
