//! The processes of a run, and how a scenario selects among them.

use std::collections::HashSet;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::sampler::fetch_metrics;

#[derive(Default)]
pub(super) struct Node {
    pub name: String,
    pub role: String,
    /// Further names that select it: its region, host and site.
    pub tags: Vec<String>,
    /// The address of its host, if that is not this machine.
    pub remote_host: Option<String>,
    pub command: Vec<PathBuf>,
    pub environment: Vec<(String, String)>,
    pub config: Option<PathBuf>,
    pub metrics: Option<SocketAddr>,
    /// Takes its output.
    pub log: PathBuf,
    pub pid_file: PathBuf,
    /// Empty for those of the runner.
    pub cpus: Vec<usize>,
    /// Shared with the lab's selectors, so that links follow a restart.
    pub pid: Arc<AtomicU32>,
    /// The faults that have stopped the process, and have not ended yet.
    pub pause_count: Mutex<usize>,
    /// A pidfd, which unlike an id cannot come to mean another process, and the child to reap.
    pub process: Mutex<Option<(Arc<OwnedFd>, Option<Child>)>>,
}

impl Node {
    pub fn start(&self) -> Result<()> {
        let spawn = || {
            let log = File::options().create(true).append(true).open(&self.log)?;
            let mut command = Command::new(self.command.first().context("it has no command")?);
            command.args(&self.command[1..]).envs(self.environment.iter().cloned());
            // A child inherits the CPUs of the spawning thread, and sizes its thread pools by them.
            let original_cpus = sched_getaffinity(None)?;
            pin_thread(None, &self.cpus)?;
            let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
            sched_setaffinity(None, &original_cpus)?;
            let child = child.with_context(|| format!("cannot run {}", self.command[0].display()))?;
            self.adopt_process(child.id(), Some(child))
        };
        spawn().with_context(|| format!("cannot start {}", self.name))
    }

    pub fn adopt_process(&self, pid: u32, child: Option<Child>) -> Result<()> {
        self.pid.store(pid, Ordering::Relaxed);
        let descriptor = pidfd_open(Pid::from_raw(pid as i32).context("its pid is 0")?, PidfdFlags::empty())?;
        if let Some((_, Some(mut previous))) = self.lock_process().replace((Arc::new(descriptor), child)) {
            previous.try_wait()?;
        }
        // `weir-host` expects the start time, which is the 20th field after the command name.
        let status = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let start_time = status.rsplit(')').next().and_then(|fields| fields.split_whitespace().nth(19));
        Ok(fs::write(&self.pid_file, format!("{pid} {}\n", start_time.unwrap_or_default()))?)
    }

    /// Does nothing unless the node is running.
    pub fn send_signal(&self, signal: Signal) {
        if let Some((descriptor, _)) = &*self.lock_process() {
            _ = pidfd_send_signal(descriptor, signal);
        }
    }

    /// Stops the process until each call is matched by one of [`Self::resume_process`].
    pub fn pause_process(&self) {
        let mut pause_count = self.pause_count.lock().expect("no thread panics while it holds the count");
        *pause_count += 1;
        self.send_signal(Signal::STOP);
    }

    pub fn resume_process(&self) {
        let mut pause_count = self.pause_count.lock().expect("no thread panics while it holds the count");
        *pause_count -= 1;
        if *pause_count == 0 {
            self.send_signal(Signal::CONT);
        }
    }

    /// Returns false if the node is still running after `timeout`.
    pub fn wait_for_exit(&self, timeout: Duration) -> bool {
        let Some(descriptor) = self.lock_process().as_ref().map(|process| process.0.clone()) else { return true };
        poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], Timespec::try_from(timeout).ok().as_ref()) == Ok(1)
    }

    /// Returns `None` unless the node is a child of this process that has exited by itself.
    pub fn get_exit_code(&self) -> Option<i32> {
        self.lock_process().as_mut()?.1.as_mut()?.try_wait().ok()??.code()
    }

    pub fn stop(&self, signal: Signal, timeout: Duration) {
        for signal in [signal, Signal::KILL] {
            self.send_signal(signal);
            self.send_signal(Signal::CONT);
            self.wait_for_exit(timeout);
        }
    }

    /// Restricts the running process to `cpus`.
    pub fn pin_threads(&self, cpus: &[usize]) -> Result<()> {
        for entry in fs::read_dir(format!("/proc/{}/task", self.pid.load(Ordering::Relaxed)))? {
            // The thread may have exited.
            _ = pin_thread(entry?.file_name().to_string_lossy().parse().ok().and_then(Pid::from_raw), cpus);
        }
        Ok(())
    }

    pub fn read_metric(&self, name: &str) -> Option<f64> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        runtime.block_on(fetch_metrics(self.metrics?, &self.role)).remove(name)
    }

    /// Runs `weir ARGUMENTS` with this node's configuration, and returns its output.
    pub fn run_weir(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        let config = self.config.as_ref().with_context(|| format!("{} has no configuration file", self.name))?;
        let output = Command::new(&self.command[0]).args(arguments).arg("--config").arg(config).output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "weir {} failed for {}: {message}", arguments[0], self.name);
        Ok(output.stdout)
    }

    fn lock_process(&self) -> std::sync::MutexGuard<'_, Option<(Arc<OwnedFd>, Option<Child>)>> {
        self.process.lock().expect("no thread panics while it holds the process")
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.send_signal(Signal::KILL);
        if let Some((_, Some(mut child))) = self.lock_process().take() {
            _ = child.wait();
        }
    }
}

/// Does nothing if `cpus` is empty. `None` is the calling thread.
pub(crate) fn pin_thread(thread: Option<Pid>, cpus: &[usize]) -> rustix::io::Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    if cpus.is_empty() { Ok(()) } else { sched_setaffinity(thread, &set) }
}

pub(crate) fn list_cpus() -> Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect())
}

/// Copies the files of `source`, and of its subdirectories, that `destination` lacks.
pub(super) fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir_all(destination)?;
    fs::set_permissions(destination, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (kind, target) = (entry.file_type()?, destination.join(entry.file_name()));
        if kind.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else if kind.is_file() && !target.exists() {
            fs::copy(entry.path(), &target)?;
            fs::set_permissions(target, std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
        }
    }
    Ok(())
}

/// Returns the union of the terms in `text`, less those that start with `!`. A term is a name, a role or a tag,
/// `TERM&TERM`, `busiest:TERM`, or `CLIENT/active/POSITION` or `CLIENT/standby/POSITION`.
pub(super) fn select_nodes<'a>(nodes: &'a [Node], text: &str) -> Result<Vec<&'a Node>> {
    let mut selected: Vec<&Node> = Vec::new();
    for term in text.split_whitespace() {
        let matching =
            select_term(nodes, term.trim_start_matches('!')).with_context(|| format!("cannot select {term}"))?;
        let names: HashSet<_> = matching.iter().map(|node| &node.name).collect();
        selected.retain(|node| !names.contains(&node.name));
        selected.extend(matching.into_iter().filter(|_| !term.starts_with('!')));
    }
    ensure!(!selected.is_empty(), "{text:?} selects no node");
    Ok(selected)
}

fn select_term<'a>(nodes: &'a [Node], term: &str) -> Result<Vec<&'a Node>> {
    if let Some(term) = term.strip_prefix("busiest:") {
        let mut candidates = select_term(nodes, term)?;
        candidates.retain(|node| matches!(node.role.as_str(), "relay" | "connector"));
        // The other hosts could not agree on one node.
        let hosts = candidates.iter().map(|node| &node.remote_host);
        ensure!(hosts.clone().min() == hosts.max(), "the candidates must be on one host");
        let busiest = candidates.into_iter().max_by_key(|node| node.read_metric("circuits").unwrap_or(0.0) as u64);
        return Ok(busiest.into_iter().collect());
    }
    if let Some((first, second)) = term.split_once('&') {
        let (mut matching, others) = (select_term(nodes, first)?, select_term(nodes, second)?);
        matching.retain(|node| others.iter().any(|other| other.name == node.name));
        return Ok(matching);
    }
    if let [client, kind, position] = term.split('/').collect::<Vec<_>>()[..] {
        let status: serde_json::Value =
            serde_json::from_slice(&select_term(nodes, client)?[0].run_weir(&["status", "--json"])?)?;
        let name = status.pointer(&format!("/sites/0/{kind}_path/relays/{position}")).and_then(|name| name.as_str());
        return select_term(
            nodes,
            name.with_context(|| format!("{client} has no {kind} path with a relay {position}"))?,
        );
    }
    let is_match = |node: &&Node| node.name == term || node.role == term || node.tags.iter().any(|tag| tag == term);
    let matching: Vec<_> = nodes.iter().filter(is_match).collect();
    ensure!(!matching.is_empty(), "no node has that name, role, region, host or site");
    Ok(matching)
}
