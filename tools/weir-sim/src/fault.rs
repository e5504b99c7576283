//! Faults of processes and of the network.

use std::time::Duration;

use rand::{RngExt, seq::IndexedRandom};
use weir_directory::{Contents, Role, Scope};
use weir_proto::{Instant, Node};

use crate::{
    Degradation, Failure, HostId, Simulation, StallPattern,
    process::{Machine, with_node},
    promises::DisturbanceKind,
    stall::StallSeries,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Inbound,
    Outbound,
    Both,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// SIGKILL.
    Crash(HostId),
    /// SIGSTOP, or a sleeping laptop. The kernel still takes packets.
    Pause(HostId),
    /// The process stops at random times for this long. It excuses no broken promise, and [`Self::Recover`] does not end it.
    Stall(HostId, StallPattern, Duration),
    /// Drops the host's packets.
    Cut(HostId, Direction),
    /// Drops the packets from the first host to the second.
    CutPair(HostId, HostId),
    Degrade(HostId, Degradation),
    /// SIGTERM for a relay or a connector, without the exit.
    Drain(HostId),
    /// Starts a connector's standby process beside the running one.
    StartSuccessor(HostId),
    /// SIGSTOP for the running process, and not for that standby.
    PausePredecessor(HostId),
    /// SIGKILL for that standby.
    KillSuccessor(HostId),
    /// Moves the sessions to the standby, if there is one, and ends the old process.
    HandOver(HostId),
    /// The host's open connections go silent for good.
    ChangeAddress(HostId),
    /// A middlebox drops one of the host's connections, drawn at random, and sends a reset to neither, one or both ends.
    ResetConnection(HostId),
    /// The host's proxy stops: it closes both ends of every connection, and refuses new ones without a round trip.
    StopProxy(HostId),
    /// Signs a directory without the identity and gives it to one relay.
    Revoke(HostId),
    /// Ends the host's cuts and degradations, and wakes or restarts its process and its proxy.
    Recover(HostId),
}

impl Simulation {
    pub fn inject_fault(&mut self, fault: Fault) -> Result<(), Failure> {
        tracing::info!(event = "fault", at = ?self.get_elapsed(), ?fault);
        match fault {
            Fault::Crash(host) => {
                self.record_disturbance(host, DisturbanceKind::Crash);
                self.kill_process(host);
            }
            Fault::Pause(host) | Fault::PausePredecessor(host) => {
                self.record_disturbance(host, DisturbanceKind::Silence);
                if fault == Fault::Pause(host) {
                    self.kill_successor(host);
                }
                self.processes[host.0].is_paused = !self.processes[host.0].workers.is_empty();
            }
            Fault::Stall(host, pattern, duration) => {
                self.schedule_stall(StallSeries { host, pattern, ends_at: self.clock.now + duration });
            }
            Fault::Cut(host, direction) => {
                self.record_disturbance(host, DisturbanceKind::Silence);
                self.network.interfaces[host.0].is_inbound_cut |= direction != Direction::Outbound;
                self.network.interfaces[host.0].is_outbound_cut |= direction != Direction::Inbound;
            }
            Fault::CutPair(source, destination) => {
                self.record_disturbance(source, DisturbanceKind::Partition);
                self.network.cut_pairs.push((source, destination));
            }
            Fault::Degrade(host, degradation) => self.degrade_host(host, degradation),
            Fault::Drain(host) => {
                self.record_disturbance(host, DisturbanceKind::Drain);
                for worker in self.processes[host.0].workers.clone() {
                    match &mut self.workers[worker].machine {
                        Machine::Relay(relay) => relay.shared().start_draining(),
                        Machine::Connector(connector) => connector.shared().start_draining(),
                        _ => {}
                    }
                    self.run_worker(worker)?;
                }
            }
            Fault::StartSuccessor(host) => self.start_successor(host),
            Fault::KillSuccessor(host) => self.kill_successor(host),
            Fault::HandOver(host) => self.hand_over(host)?,
            Fault::ChangeAddress(host) => {
                self.record_connection_change(host);
                self.network.select_sockets(host).into_iter().for_each(|socket| self.network.sever_connection(socket));
            }
            Fault::ResetConnection(host) => {
                self.record_disturbance(host, DisturbanceKind::Partition);
                if let Some(&socket) = self.network.select_sockets(host).choose(&mut self.rng) {
                    let ends = [socket, socket.peer()];
                    for &socket in &ends[[0..0, 0..1, 1..2, 0..2][self.rng.random_range(0..4)].clone()] {
                        self.network.deliver_reset(&mut self.clock, socket);
                    }
                    self.network.sever_connection(socket);
                }
            }
            Fault::StopProxy(host) => {
                self.record_disturbance(host, DisturbanceKind::Silence);
                self.network.interfaces[host.0].is_proxy_stopped = true;
                for socket in self.network.select_sockets(host) {
                    [socket, socket.peer()].into_iter().for_each(|end| self.reset_socket(end));
                }
            }
            Fault::Revoke(host) => {
                self.record_disturbance(host, DisturbanceKind::Revocation);
                self.enrollment.revoke_identity(host);
                self.publish_directory()?;
            }
            Fault::Recover(host) => self.recover_host(host)?,
        }
        Ok(())
    }

    /// Steps the host's wall clock.
    pub fn set_clock_offset(&mut self, host: HostId, offset_seconds: i64) {
        self.topology.set_clock_offset(host, offset_seconds);
    }

    /// Signs a new version of the directory and gives it to one relay.
    pub fn edit_directory(&mut self, edit: impl FnOnce(&mut Contents)) -> Result<(), Failure> {
        self.enrollment.edit_directory(edit);
        self.publish_directory()
    }

    /// Restarts a relay or a connector with new keys, and publishes a directory that has them.
    pub fn re_enroll_node(&mut self, host: HostId) -> Result<(), Failure> {
        self.inject_fault(Fault::Crash(host))?;
        self.enrollment.replace_keys(host, &mut self.rng);
        self.publish_directory()?;
        self.inject_fault(Fault::Recover(host))
    }

    fn publish_directory(&self) -> Result<(), Failure> {
        let relays = self.topology.select_hosts(Role::Relay);
        if let Some(relay) = relays.into_iter().find_map(|relay| self.get_relay_workers(relay).next()) {
            let update = self.enrollment.directory.create_update(0, Scope::Full);
            relay.shared().apply_update(update).map_err(|error| self.create_failure(error.to_string()))?;
        }
        Ok(())
    }

    fn recover_host(&mut self, host: HostId) -> Result<(), Failure> {
        let now = self.clock.now;
        if self
            .disturbances
            .iter()
            .any(|it| (it.host, it.kind) == (host, DisturbanceKind::Degradation) && it.ended_at > now)
        {
            self.restore_port(host);
        }
        for disturbance in &mut self.disturbances {
            if disturbance.host == host
                && !matches!(disturbance.kind, DisturbanceKind::Revocation | DisturbanceKind::ConnectionLoss)
            {
                disturbance.ended_at = disturbance.ended_at.min(now);
            }
        }
        let interface = &mut self.network.interfaces[host.0];
        (interface.is_inbound_cut, interface.is_outbound_cut, interface.is_proxy_stopped) = (false, false, false);
        self.network.cut_pairs.retain(|&(source, _)| source != host);
        if self.processes[host.0].workers.is_empty() {
            self.start_process(host);
        } else if std::mem::take(&mut self.processes[host.0].is_paused) {
            self.resume_process(host, true)?;
        }
        Ok(())
    }

    /// Runs the workers of a process that was stopped. A client's driver notices only a sleep, and then checks its links.
    pub(crate) fn resume_process(&mut self, host: HostId, has_slept: bool) -> Result<(), Failure> {
        let now = self.clock.now;
        if self.processes[host.0].is_stopped() {
            return Ok(());
        }
        for worker in self.processes[host.0].workers.clone() {
            let state = &mut self.workers[worker];
            state.timer_at = Instant::NEVER;
            // A process can be stopped anywhere in its loop, so its timers may run before it reads.
            if self.rng.random() {
                with_node!(state.machine, node => node.advance(now));
            }
            if let (Machine::Client(client), true) = (&mut state.machine, has_slept) {
                client.check_all_links(now);
            }
            self.run_worker(worker)?;
        }
        Ok(())
    }
}
