//! The scenario interface and the main loop.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_directory::VerifyingKey;
use weir_proto::{
    Instant,
    budget::Budget,
    client::{Client, ProcessRecord},
    connector::ConnectorShared,
    endpoint::{StreamId, StreamReport},
    link::Connection,
    relay::Relay,
    wire::{Lease, MAX_RECORD_SIZE, TAG_SIZE},
};

use crate::{
    Enrollment, Expectation, Fault, HostId, KnownIssue, Side, SocketId, Stream, StreamHandle, StreamPlan, Topology,
    clock::{Clock, Event},
    network::{Network, NetworkEvent, Segment},
    process::{Machine, Process, SocketState, Task, Worker},
    promises::Disturbance,
};

/// In Unix seconds. Each seed adds an offset, because some timers are aligned with the wall clock.
const START_TIME: u64 = 1_800_000_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Covers the longest retention of any state: the lease, the idle circuit timeout and TCP's backoff.
const IDLE_MARGIN: Duration = Duration::from_secs(60);

/// A promise or an invariant that did not hold.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("at {elapsed:?}: {message}")]
pub struct Failure {
    pub elapsed: Duration,
    pub message: String,
}

/// Where a record is about to travel.
#[derive(Debug, Clone, Copy)]
pub struct Route {
    pub now: Instant,
    pub socket: SocketId,
    pub source: HostId,
    pub destination: HostId,
    pub connection: Connection,
}

/// Replaces a record's plaintext with any number of records, as a faulty node could inside TLS.
pub type Interceptor = Box<dyn FnMut(&Route, Vec<u8>) -> Vec<Vec<u8>>>;

pub struct Simulation {
    pub expectation: Expectation,
    /// If set, it collects the known issues that occur, and the run continues.
    pub known_issues: Option<BTreeSet<KnownIssue>>,
    pub interceptor: Option<Interceptor>,
    /// The interceptor adds, drops or relabels cells, so the two ends of a link need not agree on its credit.
    pub has_forged_cells: bool,
    /// Without it, a connector's successor gets no circuits, like one of a release before circuit transfers.
    pub hands_over_circuits: bool,
    /// Credit and memory are checked after every step by default. The check visits all links of the node that ran.
    pub steps_per_conservation_check: u64,
    /// The load that each of these hosts reports. It does not slow the host.
    pub cpu_loads: BTreeMap<HostId, weir_proto::wire::CpuLoad>,
    /// What the other relays and connectors report.
    pub server_cpu_percent: u8,
    /// A dial fails at once while a host has this many connections, as in a process without free descriptors.
    pub socket_limits: BTreeMap<HostId, usize>,
    pub(crate) has_raw_sockets: bool,
    pub(crate) topology: Topology,
    pub(crate) enrollment: Enrollment,
    pub(crate) rng: StdRng,
    pub(crate) clock: Clock,
    pub(crate) network: Network,
    pub(crate) processes: Vec<Process>,
    /// By client: what its state directory says of the processes that have been killed.
    pub(crate) process_records: BTreeMap<HostId, Vec<ProcessRecord>>,
    pub(crate) workers: Vec<Worker>,
    /// By socket: the worker that owns it and its state. `None` for a closed or a raw socket.
    pub(crate) socket_states: Vec<Option<(usize, SocketState)>>,
    pub(crate) streams: Vec<Stream>,
    pub(crate) handles_by_id: BTreeMap<StreamId, StreamHandle>,
    /// By stream index, the id of the latest attempt to open it, or `None` while the client has no connector for it.
    pub(crate) attempt_ids: BTreeMap<usize, Option<StreamId>>,
    pub(crate) disturbances: Vec<Disturbance>,
    pub(crate) record_buffer: Vec<u8>,
    started_at: Instant,
    step_count: u64,
    digest: DefaultHasher,
}

impl Simulation {
    /// Starts every host's process.
    pub fn new(topology: Topology, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let started_at = Instant::from_micros(START_TIME * 1_000_000 + rng.random_range(0..60_000_000));
        let enrollment = Enrollment::new(&topology, START_TIME, &mut rng);
        let create_process = |_| Process {
            workers: 0..0,
            successor: 0..0,
            is_paused: false,
            stall_count: 0,
            cached_directory: enrollment.directory.clone(),
        };
        let mut simulation = Self {
            expectation: Expectation::Availability,
            known_issues: None,
            interceptor: None,
            has_forged_cells: false,
            has_raw_sockets: false,
            hands_over_circuits: true,
            steps_per_conservation_check: 1,
            cpu_loads: BTreeMap::new(),
            server_cpu_percent: 0,
            socket_limits: BTreeMap::new(),
            network: Network::new(&topology, seed, started_at),
            processes: topology.hosts.iter().map(create_process).collect(),
            topology,
            enrollment,
            rng,
            clock: Clock::new(started_at),
            process_records: BTreeMap::new(),
            workers: Vec::new(),
            socket_states: Vec::new(),
            streams: Vec::new(),
            handles_by_id: BTreeMap::new(),
            attempt_ids: BTreeMap::new(),
            disturbances: Vec::new(),
            record_buffer: vec![0; MAX_RECORD_SIZE],
            started_at,
            step_count: 0,
            digest: DefaultHasher::new(),
        };
        (0..simulation.processes.len()).for_each(|index| simulation.start_process(HostId(index)));
        simulation
    }

    pub fn add_stream(&mut self, plan: StreamPlan) -> StreamHandle {
        let handle = StreamHandle(self.streams.len());
        self.clock.schedule(self.clock.now + plan.start_delay, Event::OpenStream(handle));
        self.streams.push(Stream::new(plan, &mut self.rng));
        handle
    }

    pub fn schedule_fault(&mut self, delay: Duration, fault: Fault) {
        self.clock.schedule(self.clock.now + delay, Event::Fault(fault));
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Failure> {
        let deadline = self.clock.now + duration;
        while let Some(event) = self.clock.pop_event(deadline) {
            self.step_count += 1;
            self.handle_event(event)?;
        }
        Ok(())
    }

    /// Runs until both ends of every stream have closed. It fails if a stream delivers nothing for `timeout`.
    pub fn run_until_closed(&mut self, timeout: Duration) -> Result<(), Failure> {
        self.run_until_streams_closed(&(0..self.streams.len()).map(StreamHandle).collect::<Vec<_>>(), timeout)
    }

    /// Like [`Self::run_until_closed`], for the streams in `handles`.
    pub fn run_until_streams_closed(&mut self, handles: &[StreamHandle], timeout: Duration) -> Result<(), Failure> {
        let mut progress = vec![(0, self.clock.now); handles.len()];
        while handles.iter().any(|handle| !self.streams[handle.0].is_closed()) {
            for (&StreamHandle(index), (read_bytes, read_at)) in handles.iter().zip(&mut progress) {
                let stream = &self.streams[index];
                if stream.count_read_bytes() > *read_bytes || stream.is_closed() {
                    (*read_bytes, *read_at) = (stream.count_read_bytes(), self.clock.now);
                } else if self.clock.now - *read_at > timeout {
                    return Err(self.create_stream_failure(StreamHandle(index), &format!("stuck for {timeout:?}")));
                }
            }
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(())
    }

    /// Runs until every stream has closed, and then until every node has released its streams, circuits and credit.
    pub fn run_until_idle(&mut self, timeout: Duration) -> Result<(), Failure> {
        self.run_until_closed(timeout)?;
        // A restarted client does not know its predecessor's lease, and tries to end its sessions for the default one.
        let lease = if self.process_records.is_empty() { Duration::ZERO } else { Lease::DEFAULT.duration() };
        let retention = self.get_lease().max(lease).max(self.topology.relay_config.client_link_timeout);
        let deadline = self.clock.now + retention + self.topology.client_config.idle_circuit_timeout + IDLE_MARGIN;
        while let Err(failure) = self.check_idle() {
            if self.clock.now >= deadline {
                return Err(failure);
            }
            // The odd interval keeps the check from falling in step with the heartbeats.
            self.run_for(Duration::from_millis(517))?;
        }
        self.run_until_closed(timeout)
    }

    fn handle_event(&mut self, event: Event) -> Result<(), Failure> {
        match event {
            Event::Network(event) => {
                let create_task = if matches!(event, NetworkEvent::Writable(_)) { Task::Write } else { Task::Read };
                let Some(socket) = self.network.handle_event(&mut self.clock, event) else { return Ok(()) };
                let Some((worker, _)) = self.socket_states[socket.0] else { return Ok(()) };
                self.handle_event(Event::Task(worker, create_task(socket)))
            }
            Event::Task(worker, task) => {
                self.workers[worker].tasks.push_back(task);
                self.run_worker(worker)
            }
            Event::Timer(worker) if self.workers[worker].timer_at == self.clock.now => {
                self.workers[worker].timer_at = Instant::NEVER;
                self.run_worker(worker)
            }
            Event::Timer(_) => Ok(()),
            Event::RefuseConnection(socket) => {
                self.close_socket(socket);
                Ok(())
            }
            Event::Fault(fault) => self.inject_fault(fault),
            Event::StartStall(series, duration) => {
                self.start_stall(series, duration);
                Ok(())
            }
            Event::EndStall(series) => self.end_stall(series),
            Event::OpenStream(handle) => {
                let stream = &mut self.streams[handle.0];
                let Some(worker) = self.processes[stream.plan.client_host.0].workers.clone().next() else {
                    stream.has_started = true;
                    return Ok(());
                };
                self.handle_event(Event::Task(worker, Task::OpenStream(handle)))
            }
            Event::VerifyFailover(handle, disturbance_index) => self.verify_failover(handle, disturbance_index),
            Event::VerifyResumption(handle) => self.verify_resumption(handle),
        }
    }

    pub fn now(&self) -> Instant {
        self.clock.now
    }

    pub fn get_elapsed(&self) -> Duration {
        self.clock.now - self.started_at
    }

    pub fn step_count(&self) -> u64 {
        self.step_count
    }

    /// A hash of the time, socket, length and first bytes of every record sent. Equal runs have equal digests.
    pub fn get_digest(&self) -> u64 {
        self.digest.finish()
    }

    pub(crate) fn update_digest(&mut self, socket: SocketId, record: &[u8]) {
        (self.clock.now, socket.0, record.len(), &record[..record.len().min(5 * TAG_SIZE)]).hash(&mut self.digest);
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    pub fn enrollment(&self) -> &Enrollment {
        &self.enrollment
    }

    pub fn streams(&self) -> &[Stream] {
        &self.streams
    }

    pub fn list_stream_handles(&self) -> Vec<StreamHandle> {
        (0..self.streams.len()).map(StreamHandle).collect()
    }

    /// The client's next process then knows nothing of the earlier ones, as with a read-only state directory.
    pub fn discard_process_records(&mut self, client: HostId) {
        self.process_records.remove(&client);
    }

    pub fn get_stream(&self, handle: StreamHandle) -> &Stream {
        &self.streams[handle.0]
    }

    /// Returns the three relays and the connector of the circuit that carries the stream now.
    pub fn get_path(&self, handle: StreamHandle) -> Option<[HostId; 4]> {
        self.get_subflow_path(handle, 0)
    }

    /// The same for any subflow. Index 0 is the preferred one.
    pub fn get_subflow_path(&self, handle: StreamHandle, index: usize) -> Option<[HostId; 4]> {
        let end = self.streams[handle.0].client.as_ref()?;
        let Machine::Client(client) = &self.workers[end.worker].machine else { return None };
        let path = *client.get_stream_paths(end.key).get(index)?;
        let [entry, middle, last] = &path.relays;
        let hosts = [entry, middle, last, &path.connector].map(|name| self.topology.find_host(name));
        Some([hosts[0]?, hosts[1]?, hosts[2]?, hosts[3]?])
    }

    /// Returns the bytes that the host has sent and received, with packet overhead.
    pub fn get_byte_counts(&self, host: HostId) -> (u64, u64) {
        self.network.get_byte_counts(host)
    }

    /// Counts the host's open connections and pending dials.
    pub fn count_sockets(&self, host: HostId) -> usize {
        self.workers[self.processes[host.0].workers.clone()].iter().map(|worker| worker.sockets.len()).sum()
    }

    fn select_machines(&self, host: HostId) -> impl Iterator<Item = &Machine> {
        self.workers[self.processes[host.0].workers.clone()].iter().map(|worker| &worker.machine)
    }

    pub fn get_relay_workers(&self, host: HostId) -> impl Iterator<Item = &Relay> {
        self.select_machines(host).filter_map(|it| if let Machine::Relay(relay) = it { Some(&**relay) } else { None })
    }

    pub fn get_client(&self, host: HostId) -> Option<&Client> {
        self.select_machines(host).find_map(|it| if let Machine::Client(client) = it { Some(&**client) } else { None })
    }

    /// Changes a running client as its driver would.
    pub fn edit_client(&mut self, host: HostId, edit: impl FnOnce(&mut Client, Instant)) -> Result<(), Failure> {
        let worker = self.processes[host.0].workers.start;
        let Machine::Client(client) = &mut self.workers[worker].machine else { panic!("{host:?} runs no client") };
        edit(client, self.clock.now);
        self.run_worker(worker)
    }

    pub fn get_connector(&self, host: HostId) -> Option<&ConnectorShared> {
        self.select_machines(host)
            .find_map(|it| if let Machine::Connector(node) = it { Some(&**node.shared()) } else { None })
    }

    /// Returns how many links and circuits each worker of a connector has.
    pub fn count_connector_links(&mut self, host: HostId) -> Vec<(usize, usize)> {
        let count_links = |worker: &mut Worker| {
            let Machine::Connector(connector) = &mut worker.machine else { return None };
            let links = weir_proto::Node::links(&mut **connector);
            Some((links.iter().count(), links.iter().map(|(_, link)| link.circuit_count()).sum()))
        };
        self.workers[self.processes[host.0].workers.clone()].iter_mut().filter_map(count_links).collect()
    }

    /// Returns the budget of a running client or connector.
    pub fn get_endpoint_budget(&mut self, host: HostId) -> Option<&Budget> {
        match &mut self.workers[self.processes[host.0].workers.clone().next()?].machine {
            Machine::Client(client) => Some(client.engine().budget()),
            Machine::Connector(connector) => Some(connector.shared().budget()),
            _ => None,
        }
    }

    /// Returns what the endpoint at `side` would report about the stream now.
    pub fn describe_stream(&mut self, handle: StreamHandle, side: Side) -> Option<Box<StreamReport>> {
        let end = self.streams[handle.0].get_end(side)?;
        self.workers[end.worker].machine.describe_stream(self.clock.now, (end.session_number, end.key))
    }

    /// Opens a connection whose records the caller reads and writes, starting with the `Hello`.
    pub fn open_raw_socket(&mut self, host: HostId, relay: HostId, tls_key: VerifyingKey) -> SocketId {
        self.has_raw_sockets = true;
        self.create_connection(host, relay, tls_key, Connection::Interactive)
    }

    /// Serves `plan.service` to the stream with this `id`, which the caller opens over a raw socket.
    pub fn add_raw_stream(&mut self, id: StreamId, plan: StreamPlan) {
        self.handles_by_id.insert(id, StreamHandle(self.streams.len()));
        self.streams.push_mut(Stream::new(plan, &mut self.rng)).has_started = true;
    }

    pub fn write_raw_record(&mut self, socket: SocketId, record: Vec<u8>) {
        self.send_record(socket, record);
    }

    /// Returns the next record that has arrived. An empty one stands for EOF.
    pub fn read_raw_record(&mut self, socket: SocketId) -> Option<Vec<u8>> {
        loop {
            match self.network.receive_segment(&mut self.clock, socket)? {
                Segment::Record(record) => return Some(record),
                Segment::Fin => return Some(Vec::new()),
                Segment::Fragment | Segment::Handshake(_) => {}
            }
        }
    }

    pub fn close_raw_socket(&mut self, socket: SocketId) {
        self.close_socket(socket);
    }

    pub(crate) fn create_failure(&self, message: String) -> Failure {
        Failure { elapsed: self.get_elapsed(), message }
    }

    pub(crate) fn create_stream_failure(&self, handle: StreamHandle, message: &str) -> Failure {
        tracing::error!(event = "stream_failure", stream = ?self.streams[handle.0]);
        self.create_failure(format!("stream {}: {message}", handle.0))
    }
}
