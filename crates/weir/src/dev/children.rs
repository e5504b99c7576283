//! Starts, reaps and stops the node processes.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    process::{Child, Command, ExitStatus, Stdio},
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use tokio::signal::unix::{self, SignalKind};

use super::plan::Node;

/// How long a node has to write out its log before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Children {
    /// The processes that have not been reaped, so no pid here can belong to another process.
    processes: BTreeMap<String, Child>,
    child_signal: unix::Signal,
}

impl Children {
    pub fn new() -> io::Result<Self> {
        Ok(Self { processes: BTreeMap::new(), child_signal: unix::signal(SignalKind::child())? })
    }

    /// Must be called on the main thread, because the child ends with the thread that started it.
    pub fn spawn_node(&mut self, node: &Node) -> io::Result<()> {
        let output = File::create(node.get_output_path())?;
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        #[cfg(target_os = "linux")]
        set_parent_death_signal(&mut command);
        self.processes.insert(node.name.clone(), command.spawn()?);
        Ok(())
    }

    pub fn get_pid(&self, name: &str) -> Option<u32> {
        self.processes.get(name).map(Child::id)
    }

    /// Reaps the next node that ends and returns its name. It is safe to cancel.
    pub async fn wait_for_exit(&mut self) -> (String, ExitStatus) {
        loop {
            let mut processes = self.processes.iter_mut();
            if let Some(exit) = processes.find_map(|(name, child)| Some((name.clone(), child.try_wait().ok()??))) {
                self.processes.remove(&exit.0);
                return exit;
            }
            self.child_signal.recv().await;
        }
    }

    pub async fn stop_all(&mut self) {
        // A second stop signal makes a node skip its drain, and SIGCONT lets a paused node handle them.
        for child in self.processes.values() {
            for signal in [Signal::TERM, Signal::INT, Signal::CONT] {
                _ = kill_process(Pid::from_child(child), signal);
            }
        }
        let reap_all = async {
            while !self.processes.is_empty() {
                self.wait_for_exit().await;
            }
        };
        _ = tokio::time::timeout(STOP_TIMEOUT, reap_all).await;
        self.processes.values_mut().for_each(|child| _ = child.kill());
        self.processes.values_mut().for_each(|child| _ = child.wait());
    }
}

/// Makes the kernel kill the child when this process ends, even by SIGKILL. The setting is not in the node's
/// `command`, so a node that was restarted by hand does not have it.
#[cfg(target_os = "linux")]
fn set_parent_death_signal(command: &mut Command) {
    use std::os::unix::process::CommandExt;

    use rustix::process::{getpid, getppid, set_parent_process_death_signal};

    let parent_pid = getpid();
    let configure_child = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have ended before the setting took effect.
        if getppid() == Some(parent_pid) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: the closure makes only system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(configure_child) };
}
