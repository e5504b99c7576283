//! A worker's event loop, in the steps that [`Node`] documents.

use std::{
    task::{Context, Waker},
    time::Duration,
};

use weir_directory::VerifyingKey;
use weir_proto::{
    Instant, Node,
    link::{Action, Connection, Dial, LinkId, RENO_CONNECTION_COUNT},
    wire::{CloseReason, CpuLoad, Frame, Hello, Item, MAX_RECORD_SIZE, MIN_RECORD_CAPACITY, read_item},
};

use crate::{
    Failure, HostId, Route, Simulation, SocketId, TcpAlgorithm,
    clock::Event,
    network::Segment,
    process::{Machine, SocketState, Task, with_node},
};

/// A node that never waits longer than `SPIN_INTERVAL` in this many iterations would spin in a real process.
const MAX_ITERATION_COUNT: usize = 5000;
const SPIN_INTERVAL: Duration = Duration::from_micros(2);
/// From one worker to one relay, within `DIAL_WINDOW`.
const MAX_DIAL_COUNT: usize = 25;
const DIAL_WINDOW: Duration = Duration::from_secs(10);
/// A simulated dial counts as one step of the real dialer.
const DIAL_STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// Between a connector's workers. Other events can come first, as they can between threads.
const MESSAGE_DELAY: Duration = Duration::from_micros(100);
const LAST_HANDSHAKE_FLIGHT: u8 = 3;

impl Simulation {
    pub(crate) fn set_timer(&mut self, worker: usize, deadline: Instant) {
        if deadline < self.workers[worker].timer_at {
            self.workers[worker].timer_at = deadline.max(self.clock.now);
            self.clock.schedule(deadline, Event::Timer(worker));
        }
    }

    pub(crate) fn run_worker(&mut self, worker: usize) -> Result<(), Failure> {
        let (now, host) = (self.clock.now, self.workers[worker].host);
        if self.processes[host.0].is_worker_stopped(worker) || matches!(self.workers[worker].machine, Machine::Killed) {
            return Ok(());
        }
        let _span =
            tracing::info_span!("run", at = ?self.get_elapsed(), node = %self.topology.get_name(host)).entered();
        let unix_time =
            (now.as_micros() / 1_000_000).saturating_add_signed(self.topology.hosts[host.0].clock_offset_seconds);
        match &mut self.workers[worker].machine {
            Machine::Relay(relay) => relay.shared().set_unix_time(unix_time),
            Machine::Connector(connector) => connector.shared().set_unix_time(unix_time),
            _ => {}
        }
        if let Some(&load) = self.cpu_loads.get(&host) {
            let (percent, delay) = match load {
                CpuLoad::Normal => (0, Duration::ZERO),
                CpuLoad::Saturated => (88, Duration::ZERO),
                CpuLoad::Congested => (95, Duration::from_millis(5)),
                CpuLoad::Overloaded => (100, Duration::from_millis(50)),
            };
            with_node!(self.workers[worker].machine, node => node.links().record_cpu_load(percent));
            with_node!(self.workers[worker].machine, node => node.links().record_round(now, delay, delay));
        } else if !matches!(self.workers[worker].machine, Machine::Client(_)) {
            with_node!(self.workers[worker].machine, node => node.links().record_cpu_load(self.server_cpu_percent));
        }
        for _ in 0..MAX_ITERATION_COUNT {
            while let Some(task) = self.workers[worker].tasks.pop_front() {
                self.run_task(worker, task)?;
            }
            let has_deferred_work = with_node!(self.workers[worker].machine, node => node.advance(now));
            self.handle_stream_events(worker)?;
            self.observe_client_streams(worker)?;
            while let Some(action) = with_node!(self.workers[worker].machine, node => node.links().poll_action()) {
                self.perform_action(worker, action)?;
            }
            let has_had_events = self.handle_stream_events(worker)?;
            let deadline = with_node!(self.workers[worker].machine, node => node.next_deadline());
            if !has_deferred_work && !has_had_events && deadline > now && self.workers[worker].tasks.is_empty() {
                let spin_count = &mut self.workers[worker].spin_count;
                *spin_count = if deadline - now <= SPIN_INTERVAL { *spin_count + 1 } else { 0 };
                if *spin_count > MAX_ITERATION_COUNT {
                    break;
                }
                self.set_timer(worker, deadline);
                self.wake_message_recipients(host);
                return self.check_conservation(worker);
            }
        }
        Err(self.create_failure(format!("{} is in a busy loop", self.topology.get_name(host))))
    }

    fn wake_message_recipients(&mut self, host: HostId) {
        for worker in self.processes[host.0].workers.clone() {
            if let Machine::Connector(connector) = &self.workers[worker].machine
                && connector.poll_inbox(&Context::from_waker(Waker::noop()))
            {
                self.set_timer(worker, self.clock.now + MESSAGE_DELAY);
            }
        }
    }

    fn run_task(&mut self, worker: usize, task: Task) -> Result<(), Failure> {
        match task {
            Task::Read(socket) => self.read_socket(worker, socket),
            Task::Write(socket) => self.write_socket(socket),
            Task::ExpireDial(socket) => {
                if let Some((_, SocketState::Dialing(..))) = self.socket_states[socket.0] {
                    self.fail_socket(socket);
                }
            }
            Task::OpenStream(handle) => self.open_stream(worker, handle)?,
            Task::FinishConnect(handle, key) => self.finish_connect(worker, handle, key)?,
            Task::RunApplication(handle, side) => self.run_application(worker, handle, side)?,
        }
        Ok(())
    }

    pub(crate) fn perform_action(&mut self, worker: usize, action: Action) -> Result<(), Failure> {
        match action {
            Action::Dial(link, connection, dial) => self.start_dial(worker, link, connection, &dial)?,
            Action::Transmit(link) => {
                self.update_kernel_states(worker, link);
                self.write_connection(worker, link, Connection::Interactive);
                let machine = &mut self.workers[worker].machine;
                let outputs = with_node!(*machine, node => node.links().get(link).map(|link| link.get_bulk_outputs()));
                outputs.unwrap_or_default().iter().for_each(|it| self.write_connection(worker, link, it));
            }
            Action::Disconnect(link, connection) => {
                self.workers[worker]
                    .sockets
                    .remove(&(link, connection))
                    .into_iter()
                    .for_each(|it| self.close_socket(it));
            }
            Action::LimitRetransmissionTimeout(link, limit) => {
                let machine = &mut self.workers[worker].machine;
                let probed = with_node!(*machine, node => node.links().get(link).map(|it| it.get_probed_connections()));
                for connection in probed.unwrap_or_default().iter() {
                    let socket = self.workers[worker].sockets.get(&(link, connection));
                    socket.into_iter().for_each(|&socket| self.network.limit_retransmission_timeout(socket, limit));
                }
            }
            Action::Close(link, record) => {
                let connections = (link, Connection::Interactive)..=(link, Connection::Bulk(u8::MAX));
                let sockets: Vec<_> = self.workers[worker].sockets.extract_if(connections, |_, _| true).collect();
                if let (Some(&((_, Connection::Interactive), socket)), Some(record)) = (sockets.first(), record)
                    && let Some((_, SocketState::Linked(..))) = self.socket_states[socket.0]
                {
                    self.send_record(socket, record);
                }
                sockets.into_iter().for_each(|(_, socket)| self.close_socket(socket));
            }
        }
        Ok(())
    }

    fn update_kernel_states(&mut self, worker: usize, link: LinkId) {
        let (now, worker, is_linux) = (self.clock.now, &mut self.workers[worker], self.topology.has_linux_kernels);
        let get_state = |connection| {
            let socket = *worker.sockets.get(&(link, connection)).filter(|_| is_linux)?;
            self.network.get_kernel_state(&mut self.clock, socket)
        };
        with_node!(worker.machine, node => node.links().update_kernel_states(now, link, get_state));
    }

    /// Returns the dialer's socket, which has no state yet.
    pub(crate) fn create_connection(
        &mut self,
        dialer: HostId,
        relay: HostId,
        tls_key: VerifyingKey,
        connection: Connection,
    ) -> SocketId {
        let algorithm = match connection {
            Connection::Interactive => TcpAlgorithm::Cubic,
            Connection::Bulk(RENO_CONNECTION_COUNT..) if self.topology.has_linux_kernels => TcpAlgorithm::LossTolerant,
            Connection::Bulk(_) if self.topology.has_linux_kernels => TcpAlgorithm::RenoThenCubic,
            Connection::Bulk(_) => TcpAlgorithm::Reno,
        };
        let socket = self.network.create_connection(&self.topology, dialer, relay, algorithm);
        let is_proxy_stopped = self.network.interfaces[dialer.0].is_proxy_stopped;
        let listener = self.processes[relay.0].workers.clone().next().filter(|_| !is_proxy_stopped);
        self.socket_states.extend([None, listener.map(|worker| (worker, SocketState::AwaitingHello(tls_key)))]);
        if is_proxy_stopped {
            self.reset_socket(socket);
        } else if listener.is_none() {
            let refused_at = self.clock.now + self.topology.get_rtt(dialer, relay) / 2;
            self.clock.schedule(refused_at, Event::RefuseConnection(socket.peer()));
        }
        socket
    }

    fn start_dial(&mut self, worker: usize, link: LinkId, connection: Connection, dial: &Dial) -> Result<(), Failure> {
        tracing::debug!(event = "dial", relay = %dial.relay, ?connection);
        let host = self.workers[worker].host;
        if self.socket_limits.get(&host).is_some_and(|&limit| self.count_sockets(host) >= limit) {
            let (now, machine) = (self.clock.now, &mut self.workers[worker].machine);
            with_node!(*machine, node => node.links().handle_failure(now, link, connection));
            with_node!(*machine, node => node.handle_connection_shortage(now));
            with_node!(*machine, node => node.process_link_events(now));
            return Ok(());
        }
        let relay = self.topology.find_host(&dial.relay).expect("the directory lists only hosts of the topology");
        let socket = self.create_connection(
            host,
            relay,
            self.enrollment.get_identity(host).credential().keys.signing,
            connection,
        );
        self.socket_states[socket.0] = Some((worker, SocketState::Dialing(link, connection, dial.purpose)));
        self.workers[worker].sockets.insert((link, connection), socket);
        self.network.send_segment(&mut self.clock, socket, Segment::Handshake(0));
        let expires_at = self.clock.now + dial.timeout.unwrap_or(DIAL_STEP_TIMEOUT);
        self.clock.schedule(expires_at, Event::Task(worker, Task::ExpireDial(socket)));
        let dials = &mut self.workers[worker].dials;
        dials.retain(|(time, _)| self.clock.now - *time < DIAL_WINDOW);
        dials.push_back((self.clock.now, relay));
        if !self.has_forged_cells && dials.iter().filter(|(_, host)| *host == relay).count() > MAX_DIAL_COUNT {
            return Err(self.create_failure(format!(
                "{} floods {} with dials",
                self.topology.get_name(host),
                dial.relay
            )));
        }
        Ok(())
    }

    pub(crate) fn close_socket(&mut self, socket: SocketId) {
        self.socket_states[socket.0] = None;
        self.network.close_socket(&mut self.clock, socket);
    }

    fn fail_socket(&mut self, socket: SocketId) {
        if let Some((worker, SocketState::Dialing(link, connection, _) | SocketState::Linked(link, connection))) =
            self.socket_states[socket.0]
        {
            let (now, worker) = (self.clock.now, &mut self.workers[worker]);
            worker.sockets.remove(&(link, connection));
            with_node!(worker.machine, node => node.links().handle_failure(now, link, connection));
        }
        self.close_socket(socket);
    }

    fn read_socket(&mut self, worker: usize, socket: SocketId) {
        let now = self.clock.now;
        while let Some((_, state)) = self.socket_states[socket.0].filter(|(owner, _)| *owner == worker) {
            let machine = &mut self.workers[worker].machine;
            if let SocketState::Linked(link, _) = state
                && with_node!(*machine, node => node.links().get(link).is_none())
            {
                return;
            }
            match (self.network.receive_segment(&mut self.clock, socket), state) {
                (None, _) => return,
                (Some(Segment::Fin), _) => self.fail_socket(socket),
                (Some(Segment::Handshake(LAST_HANDSHAKE_FLIGHT)), SocketState::Dialing(link, connection, purpose)) => {
                    with_node!(*machine, node => node.links().handle_connected(now, link, connection));
                    let identity = self.enrollment.get_identity(self.workers[worker].host);
                    let hello = Hello { signed_credential: identity.signed_credential.clone(), purpose };
                    self.network.send_segment(&mut self.clock, socket, Segment::Record(hello.encode()));
                    self.socket_states[socket.0] = Some((worker, SocketState::Linked(link, connection)));
                }
                (Some(Segment::Handshake(flight)), _) => {
                    self.network.send_segment(&mut self.clock, socket, Segment::Handshake(flight + 1));
                }
                (Some(Segment::Record(record)), SocketState::AwaitingHello(tls_key)) => {
                    if let Err(reason) = self.accept_connection(socket, &record, tls_key) {
                        self.send_record(socket, Frame::Close(reason).encode_record());
                        self.close_socket(socket);
                    }
                }
                (Some(Segment::Record(mut record)), SocketState::Linked(link, connection)) => {
                    with_node!(*machine, node => node.handle_record(now, link, connection, &mut record));
                }
                (Some(Segment::Fragment), SocketState::Linked(link, _)) => {
                    with_node!(*machine, node => node.links().note_received(now, link));
                }
                (Some(Segment::Fragment | Segment::Record(_)), _) => {}
            }
        }
    }

    /// Admits the dialer and hands its socket to the worker that the `Hello` names.
    fn accept_connection(&mut self, socket: SocketId, record: &[u8], tls_key: VerifyingKey) -> Result<(), CloseReason> {
        let hello = Hello::decode(record)?;
        let host = self.network.get_host(socket);
        let shared = self.get_relay_workers(host).next().expect("only relays listen").shared();
        let worker = self.processes[host.0].workers.start + usize::from(shared.select_worker(self.clock.now, &hello));
        let Hello { signed_credential, purpose } = hello;
        let connection = Connection::from(purpose);
        let Machine::Relay(relay) = &mut self.workers[worker].machine else { unreachable!("only relays listen") };
        relay.shared().admit(&signed_credential, tls_key)?;
        let link = relay.accept_connection(self.clock.now, signed_credential.into(), purpose)?;
        self.workers[worker].sockets.insert((link, connection), socket);
        self.socket_states[socket.0] = Some((worker, SocketState::Linked(link, connection)));
        self.clock.schedule(self.clock.now, Event::Task(worker, Task::Read(socket)));
        Ok(())
    }

    fn write_socket(&mut self, socket: SocketId) {
        let Some((worker, SocketState::Linked(link, connection))) = self.socket_states[socket.0] else { return };
        self.write_records(worker, link, connection, socket);
        self.network.flush_socket(&mut self.clock, socket);
    }

    fn write_connection(&mut self, worker: usize, link: LinkId, connection: Connection) {
        if let Some(&socket) = self.workers[worker].sockets.get(&(link, connection)) {
            self.write_socket(socket);
        }
    }

    fn write_records(&mut self, worker: usize, link: LinkId, connection: Connection, socket: SocketId) {
        while let capacity @ 1.. = self.network.poll_send_capacity(&mut self.clock, socket) {
            let capacity = capacity.clamp(MIN_RECORD_CAPACITY, MAX_RECORD_SIZE);
            let (now, buffer) = (self.clock.now, &mut self.record_buffer[..capacity]);
            let length =
                with_node!(self.workers[worker].machine, it => it.poll_transmit(now, link, connection, buffer));
            if length == 0 {
                return;
            }
            let record = buffer[..length].to_vec();
            let (source, destination) = (self.network.get_host(socket), self.network.get_host(socket.peer()));
            match &mut self.interceptor {
                None => self.write_record(socket, record),
                Some(interceptor) => {
                    let records = interceptor(&Route { now, socket, source, destination, connection }, record);
                    records
                        .into_iter()
                        .filter(|it| !it.is_empty())
                        .for_each(|record| self.write_record(socket, record));
                }
            }
        }
    }

    pub(crate) fn send_record(&mut self, socket: SocketId, record: Vec<u8>) {
        self.write_record(socket, record);
        self.network.flush_socket(&mut self.clock, socket);
    }

    fn write_record(&mut self, socket: SocketId, record: Vec<u8>) {
        let destination = self.topology.get_name(self.network.get_host(socket.peer()));
        tracing::trace!(event = "send", %destination, socket = socket.0, items = describe_record(record.clone()));
        self.update_digest(socket, &record);
        self.network.write_segment(socket, Segment::Record(record));
    }
}

fn describe_record(mut record: Vec<u8>) -> String {
    let (mut rest, mut descriptions) = (record.as_mut_slice(), Vec::new());
    while !rest.is_empty() {
        descriptions.push(match read_item(&mut rest) {
            Ok(Item::Run(header, cells)) => format!("Run({}, {:?}, {})", header.circuit.0, header.lane, cells.len()),
            Ok(Item::Frame(Frame::Gossip { .. })) => "Gossip".into(),
            Ok(Item::Frame(Frame::Create { circuit, .. })) => format!("Create({})", circuit.0),
            Ok(Item::Frame(Frame::Created { circuit, .. })) => format!("Created({})", circuit.0),
            Ok(Item::Frame(frame)) => format!("{frame:?}"),
            Err(violation) => violation.to_string(),
        });
    }
    descriptions.join(" ")
}
