//! The processes on the hosts: starting and killing them, and the state that their drivers keep.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_directory::{Directory, Role, VerifyingKey};
use weir_proto::{
    Instant,
    client::Client,
    connector::{Connector, ConnectorSession, ConnectorShared, Predecessor},
    endpoint::{Engine, StreamEvent, StreamKey, StreamReport},
    link::{Connection, LinkId},
    relay::{Relay, RelayShared},
    wire::{AccountId, Purpose},
};

use crate::{HostId, Side, Simulation, SocketId, StreamHandle, get_service_name};

pub(crate) enum Machine {
    Relay(Box<Relay>),
    Client(Box<Client>),
    Connector(Box<Connector>),
    Killed,
}

/// Evaluates `$body` with `$node` bound to the state machine, whichever its type.
macro_rules! with_node {
    ($machine:expr, $node:ident => $body:expr) => {
        match &mut $machine {
            $crate::process::Machine::Relay($node) => $body,
            $crate::process::Machine::Client($node) => $body,
            $crate::process::Machine::Connector($node) => $body,
            $crate::process::Machine::Killed => unreachable!("a killed worker never runs"),
        }
    };
}
pub(crate) use with_node;

/// The number of a connector's session, or 0 at a client, and the stream's key in that engine.
pub(crate) type StreamAddress = (u64, StreamKey);

impl Machine {
    /// Returns `None` if a connector's session has ended.
    pub fn use_engine<R>(&mut self, session_number: u64, operation: impl FnOnce(&mut Engine) -> R) -> Option<R> {
        match self {
            Self::Client(client) => Some(operation(client.engine())),
            Self::Connector(connector) => use_session(connector, session_number, |it| operation(it.engine())),
            _ => None,
        }
    }

    pub fn describe_stream(&mut self, now: Instant, (session_number, key): StreamAddress) -> Option<Box<StreamReport>> {
        self.use_engine(session_number, |engine| engine.describe_stream(now, key))?
    }

    /// Returns the next events, each with its session number.
    pub fn take_stream_events(&mut self) -> Vec<(u64, StreamEvent)> {
        match self {
            Self::Client(client) => client.poll_stream_event().map(|event| (0, event)).into_iter().collect(),
            Self::Connector(connector) => take_connector_events(connector),
            _ => Vec::new(),
        }
    }
}

/// Returns `None` if the session has ended.
pub fn use_session<R>(
    connector: &mut Connector,
    number: u64,
    operation: impl FnOnce(&mut ConnectorSession) -> R,
) -> Option<R> {
    connector.shared().find_session(number).map(|handle| connector.use_session(&handle, operation))
}

/// Returns the events that this worker must handle, each with its session number.
pub fn take_connector_events(connector: &mut Connector) -> Vec<(u64, StreamEvent)> {
    let mut events = Vec::new();
    while let Some(handle) = connector.poll_session() {
        connector.use_session(&handle, |it| {
            events.extend(std::iter::from_fn(|| Some((it.number(), it.poll_stream_event()?))))
        });
    }
    events
}

/// Work that waits for a worker, for as long as its process is paused.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Task {
    Read(SocketId),
    Write(SocketId),
    ExpireDial(SocketId),
    OpenStream(StreamHandle),
    FinishConnect(StreamHandle, StreamAddress),
    RunApplication(StreamHandle, Side),
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum SocketState {
    Dialing(LinkId, Connection, Purpose),
    /// Holds the key that the dialer proved in TLS.
    AwaitingHello(VerifyingKey),
    Linked(LinkId, Connection),
}

/// One state machine and its event loop. A restarted process gets new workers, so no old event reaches it.
pub(crate) struct Worker {
    pub host: HostId,
    pub machine: Machine,
    pub tasks: VecDeque<Task>,
    pub sockets: BTreeMap<(LinkId, Connection), SocketId>,
    /// The first worker has those of its whole process, and so the early reports.
    pub streams: BTreeMap<StreamAddress, StreamHandle>,
    /// A client's streams that may still change their id, by moving to another session.
    pub unopened_streams: BTreeSet<StreamKey>,
    /// A connector's reports about streams that the service has not accepted yet.
    pub early_reports: BTreeMap<StreamAddress, Vec<(Instant, StreamReport)>>,
    /// The connections that services have accepted for opens which their clients have withdrawn.
    pub empty_connections: BTreeMap<StreamAddress, StreamHandle>,
    pub timer_at: Instant,
    pub spin_count: usize,
    /// The time and relay of each recent dial.
    pub dials: VecDeque<(Instant, HostId)>,
}

pub(crate) struct Process {
    /// Empty while the process is not running.
    pub workers: Range<usize>,
    /// The workers of a connector's standby process.
    pub successor: Range<usize>,
    pub is_paused: bool,
    /// The stalls that are in progress. They belong to the host, so they outlast a restart.
    pub stall_count: usize,
    pub cached_directory: Arc<Directory>,
}

impl Process {
    pub fn is_stopped(&self) -> bool {
        self.is_paused || self.stall_count > 0
    }

    /// A standby runs beside a paused predecessor.
    pub fn is_worker_stopped(&self, worker: usize) -> bool {
        if self.successor.contains(&worker) { self.stall_count > 0 } else { self.is_stopped() }
    }
}

impl Simulation {
    pub(crate) fn start_process(&mut self, host: HostId) {
        self.processes[host.0].workers = self.start_workers(host, None);
    }

    pub(crate) fn start_workers(&mut self, host: HostId, predecessor: Option<Predecessor>) -> Range<usize> {
        let (now, first_worker) = (self.clock.now, self.workers.len());
        let (identity, has_controller) = (self.enrollment.get_identity(host).clone(), self.topology.has_controller);
        let directory =
            if has_controller { &self.enrollment.directory } else { &self.processes[host.0].cached_directory }.clone();
        let machines = match self.topology.get_role(host) {
            Role::Relay => {
                let config = self.topology.get_relay_config(host).clone();
                let worker_indexes = 0..config.worker_count;
                let shared = RelayShared::new(now, identity, Some(Directory::clone(&directory)), config);
                if has_controller {
                    shared.mark_synchronized();
                }
                let create_worker = |index| Relay::new(shared.clone(), index, self.rng.random());
                worker_indexes.map(create_worker).map(Box::new).map(Machine::Relay).collect()
            }
            Role::Client => {
                let mut client = Client::with_rng(
                    identity,
                    directory,
                    self.topology.client_config.clone(),
                    AccountId(first_worker as u64),
                    StdRng::from_seed(self.rng.random()),
                );
                client.set_process(first_worker as u64 + 1);
                let predecessors = self.process_records.get(&host).into_iter().flatten();
                predecessors.for_each(|record| client.end_predecessor(now, record.clone()));
                client.set_region_rtts(self.topology.measure_region_rtts(host));
                vec![Machine::Client(Box::new(client))]
            }
            Role::Connector => {
                let mut config = self.topology.connector_config.clone();
                config.predecessor = predecessor;
                if let Some(site) = self.topology.hosts[host.0].site {
                    config.services.entry(get_service_name(site)).or_default();
                }
                let worker_indexes = 0..config.worker_count;
                let shared = ConnectorShared::new(now, identity, Some(directory), config);
                shared.set_region_rtts(self.topology.measure_region_rtts(host));
                if has_controller {
                    shared.mark_synchronized();
                }
                let create_worker = |index| Connector::new(shared.clone(), index, self.rng.random());
                worker_indexes.map(create_worker).map(Box::new).map(Machine::Connector).collect()
            }
        };
        for machine in machines {
            self.workers.push(Worker {
                host,
                machine,
                tasks: VecDeque::new(),
                sockets: BTreeMap::new(),
                streams: BTreeMap::new(),
                unopened_streams: BTreeSet::new(),
                early_reports: BTreeMap::new(),
                empty_connections: BTreeMap::new(),
                timer_at: Instant::NEVER,
                spin_count: 0,
                dials: VecDeque::new(),
            });
            self.set_timer(self.workers.len() - 1, now);
        }
        first_worker..self.workers.len()
    }

    /// The kernel closes the process's connections and resets its applications' sockets.
    pub(crate) fn kill_process(&mut self, host: HostId) {
        self.kill_successor(host);
        let process = &mut self.processes[host.0];
        process.is_paused = false;
        for worker in &mut self.workers[std::mem::take(&mut process.workers)] {
            let (directory, side) = match std::mem::replace(&mut worker.machine, Machine::Killed) {
                Machine::Relay(relay) => (relay.shared().get_directory(), Side::Service),
                Machine::Client(client) => {
                    let records = self.process_records.entry(host).or_default();
                    records.retain(|record| client.list_predecessors().contains(&record.process));
                    records.push(client.create_process_record());
                    (Some(client.directory().clone()), Side::Client)
                }
                Machine::Connector(connector) => (connector.shared().get_directory(), Side::Service),
                Machine::Killed => continue,
            };
            process.cached_directory = directory.expect("every node starts with a directory");
            for handle in std::mem::take(&mut worker.streams).into_values() {
                self.streams[handle.0].split_ends(side).0.closed_at = Some(self.clock.now);
            }
            for task in worker.tasks.drain(..) {
                if let Task::OpenStream(handle) = task {
                    self.streams[handle.0].has_started = true;
                }
            }
        }
        for socket in self.network.select_sockets(host) {
            self.close_socket(socket);
        }
    }
}
