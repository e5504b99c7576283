//! Applies a scenario's faults at their times.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::process::{Signal, getpriority_process};
use weir_lab::{Lab, LinkConfig};
use weir_sim::StallPattern;

use super::file::{Action, Disk, Fault};
use super::links::add_fault_links;
use super::node::{Node, copy_directory, pin_thread, select_nodes};
use crate::generator::get_unix_time;
use crate::results::Injection;
use crate::sampler::Sample;

/// How long before a fault its targets are chosen, so that faults with the same time see the same healthy network.
const SELECTION_LEAD_TIME: Duration = Duration::from_millis(500);
/// After a fault, until the packets that it delayed have arrived.
const LINK_DRAIN_TIME: Duration = Duration::from_secs(1);
const EXIT_TIMEOUT: Duration = Duration::from_secs(120);
/// What is left of a node's state after `disk = "empty"`.
const KEY_FILES: [&str; 3] = ["identity", "network-key", "admin-credential"];
/// Short enough that the node seems to have a slower CPU, and not one that stops now and then.
const COMPETITOR_TIME_SLICE: Duration = Duration::from_micros(100);
/// The ratio between the scheduler's weights of two consecutive nice values.
const NICE_WEIGHT_RATIO: f64 = 1.25;

pub(super) struct Injector<'a> {
    pub nodes: &'a [Node],
    pub lab: Option<&'a Lab>,
    pub seed: u64,
    /// In Unix time.
    pub ramp_start: Duration,
    /// The start and the end of the loaded phase, in Unix time.
    pub loaded: [Duration; 2],
    pub record_sample: &'a (dyn Fn(&Sample) -> Result<()> + Sync),
    pub injections: Mutex<Vec<Injection>>,
}

pub(super) fn sleep_until(unix_time: Duration) {
    thread::sleep(unix_time.saturating_sub(get_unix_time()));
}

impl Injector<'_> {
    /// Returns the names of the targets on this machine, once the fault has ended or is there to stay.
    pub fn run_fault(&self, name: &str, fault: &Fault) -> Result<Vec<String>> {
        if fault.disk == Some(Disk::Old) {
            for node in self.nodes.iter().filter(|node| node.config.is_some() && node.role != "client") {
                let state = node.config.as_ref().expect("filtered").with_file_name("state");
                copy_directory(&state, &state.with_extension(name))?;
            }
        }
        let start = fault.at.map_or(self.ramp_start, |at| self.loaded[0] + at);
        sleep_until(start - SELECTION_LEAD_TIME);
        let targets = select_nodes(self.nodes, &fault.nodes)?;
        let local_targets = (0..).zip(targets).filter(|(_, node)| node.remote_host.is_none());
        thread::scope(|scope| {
            let spawn_thread = |(index, node)| {
                scope.spawn(move || {
                    self.repeat_fault(name, fault, node, start + fault.stagger * index).map(|()| node.name.clone())
                })
            };
            let threads: Vec<_> = local_targets.map(spawn_thread).collect();
            threads.into_iter().map(|thread| thread.join().expect("a fault does not panic")).collect()
        })
    }

    fn repeat_fault(&self, name: &str, fault: &Fault, node: &Node, mut start: Duration) -> Result<()> {
        let lab = self.lab.filter(|_| fault.get_link().is_some());
        let links = lab.map(|lab| add_fault_links(lab, self.nodes, name, fault, node)).transpose()?.unwrap_or_default();
        let set_links = |config: LinkConfig| links.iter().try_for_each(|link| link.set_config(config));
        loop {
            sleep_until(start);
            self.injections.lock().expect("a fault does not panic").extend(fault.at.map(|at| Injection {
                fault_time: (self.loaded[0] - self.ramp_start).as_secs_f64() + at.as_secs_f64(),
                time: (start - self.ramp_start).as_secs_f64(),
                node: Some(node.name.clone()),
            }));
            // Returns false if the fault has no end.
            let wait_for_end = || fault.duration.map(|duration| sleep_until(start + duration)).is_some();
            match &fault.action {
                Action::Kill | Action::Terminate => {
                    node.stop(if fault.action == Action::Kill { Signal::KILL } else { Signal::TERM }, EXIT_TIMEOUT);
                    if wait_for_end() {
                        fault.disk.map(|disk| replace_state(node, disk, name)).transpose()?;
                        node.start()?;
                    }
                }
                Action::Upgrade => upgrade_connector(node)?,
                Action::Pause => {
                    node.pause_process();
                    if wait_for_end() {
                        node.resume_process();
                    }
                }
                Action::Stall(pattern) => {
                    let mut hasher = DefaultHasher::new();
                    (self.seed, name, &node.name, start - self.ramp_start).hash(&mut hasher);
                    let end = fault.duration.map_or(self.loaded[1], |duration| start + duration);
                    stall_node(node, pattern, end, &mut StdRng::seed_from_u64(hasher.finish()));
                }
                Action::BlackHole | Action::Degrade(_) => {
                    set_links(fault.get_link().unwrap_or_default().parse()?)?;
                    if wait_for_end() {
                        set_links(LinkConfig::default())?;
                    }
                }
                Action::CpuShare(share) => {
                    compete_for_cpu(node, *share, fault.duration.map_or(self.loaded[1], |duration| start + duration))?;
                }
                Action::Command(script) => self.run_command(name, script, node)?,
            }
            let end = fault.until.map_or(self.loaded[1], |until| self.loaded[0] + until);
            let Some(next) = fault.every.map(|period| start + period).filter(|&next| next < end) else { break };
            start = next.max(get_unix_time());
        }
        // The node's connections would otherwise keep loading the emulator.
        if let Some(lab) = lab.filter(|_| fault.duration.is_some()) {
            thread::sleep(LINK_DRAIN_TIME);
            links.iter().try_for_each(|link| lab.remove_routes(link))?;
        }
        Ok(())
    }

    /// Records the command's duration as a sample of the role `NAME-command`.
    fn run_command(&self, name: &str, script: &str, node: &Node) -> Result<()> {
        let mut command = Command::new("sh");
        command
            .args(["-c", script])
            .env("WEIR", &node.command[0])
            .env("NODE_PID", node.pid.load(Ordering::Relaxed).to_string());
        command.env("LOG_DIRECTORY", node.log.with_file_name(""));
        let started_at = Instant::now();
        let status =
            command.envs(node.config.iter().map(|path| ("NODE_CONFIG", path))).stdout(io::stderr()).status()?;
        ensure!(status.success(), "the command failed for {}: {status}", node.name);
        let values = [("seconds".into(), started_at.elapsed().as_secs_f64())].into();
        let (time, role) = (get_unix_time().as_secs_f64(), format!("{name}-command"));
        (self.record_sample)(&Sample { time, node: format!("{role}/{}", node.name), role, values })
    }
}

/// Starts no stall after the Unix time `end`.
fn stall_node(node: &Node, pattern: &StallPattern, end: Duration, rng: &mut StdRng) {
    while let (interval, duration) = pattern.draw_stall(rng)
        && get_unix_time() + interval < end
    {
        thread::sleep(interval);
        node.pause_process();
        thread::sleep(duration);
        node.resume_process();
    }
}

/// Later faults and samples concern the process that has taken over.
fn upgrade_connector(node: &Node) -> Result<()> {
    let output = String::from_utf8(node.run_weir(&["connector", "upgrade"])?)?;
    let pid = output.split(' ').nth(1).and_then(|pid| pid.parse().ok());
    node.adopt_process(pid.with_context(|| format!("expected a process id in {output:?}"))?, None)
}

fn replace_state(node: &Node, disk: Disk, fault_name: &str) -> Result<()> {
    let state = node.config.as_ref().with_context(|| format!("{} has no state", node.name))?.with_file_name("state");
    for entry in fs::read_dir(&state)? {
        let entry = entry?;
        if !entry.file_type()?.is_dir()
            && (disk == Disk::Old || !KEY_FILES.iter().any(|name| entry.file_name() == *name))
        {
            fs::remove_file(entry.path())?;
        }
    }
    if disk == Disk::Old {
        return copy_directory(&state.with_extension(fault_name), &state);
    }
    if node.role == "controller" {
        let mut command = Command::new(&node.command[0]);
        let status = command.args(["admin", "recover", "--config"]).args(&node.config).stdout(io::stderr()).status()?;
        ensure!(status.success(), "`weir admin recover` failed for {}: {status}", node.name);
    }
    Ok(())
}

/// Runs a busy loop on each of the node's CPUs until `end`, with the weight that leaves one thread `share` of a CPU.
/// A cgroup quota would instead stop the node for the rest of each period.
fn compete_for_cpu(node: &Node, share: f64, end: Duration) -> Result<()> {
    ensure!(!node.cpus.is_empty(), "cpu_share needs an entry in [cpus] for {}", node.name);
    let nice = getpriority_process(None)? - (1.0 / share - 1.0).log(NICE_WEIGHT_RATIO).round() as i32;
    ensure!((-20..20).contains(&nice), "cpu_share {share} needs a nice value of {nice}; run at a lower priority");
    let is_done = &AtomicBool::new(false);
    let spin = move |cpu: usize| -> Result<()> {
        pin_thread(None, &[cpu])?;
        // SAFETY: all-zero bytes are a valid `sched_attr`.
        let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
        (attributes.size, attributes.sched_nice) = (size_of_val(&attributes) as u32, nice);
        attributes.sched_runtime = COMPETITOR_TIME_SLICE.as_nanos() as u64;
        // SAFETY: the kernel reads `attributes.size` bytes from the pointer.
        if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } < 0 {
            return Err(io::Error::last_os_error()).context("cannot set the priority of the competing thread");
        }
        while !is_done.load(Ordering::Relaxed) {}
        Ok(())
    };
    thread::scope(|scope| {
        let threads: Vec<_> = node.cpus.iter().map(|&cpu| scope.spawn(move || spin(cpu))).collect();
        sleep_until(end);
        is_done.store(true, Ordering::Relaxed);
        threads.into_iter().try_for_each(|thread| thread.join().expect("the loop does not panic"))
    })
}
