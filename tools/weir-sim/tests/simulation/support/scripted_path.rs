//! Plays all four hops of a circuit for a real client, so that a test can speak from any layer.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_directory::{Name, RelayStatus, Role, SignedStatus, Status, StatusBody};
use weir_proto::{
    Instant, Node,
    client::Client,
    endpoint::{StreamEvent, StreamKey},
    handshake::{Responder, StaticKey},
    link::{Action, Connection, LinkId},
    wire::{CircuitId, Frame, Gossip, Item, Lane, Message, Reason, Signal, encode_item, read_message},
};
use weir_sim::{Enrollment, Topology, get_service_name};

use super::scripted_circuit::{ScriptedCircuit, poll_record, read_items};

pub struct ScriptedPath {
    pub client: Client,
    pub now: Instant,
    pub stream: StreamKey,
    pub events: Vec<StreamEvent>,
    /// Why the client destroyed the circuit.
    pub destroy_reason: Option<Reason>,
    /// One for each session, in the order of the client's ids. No further circuit is answered.
    pub circuits: Vec<ScriptedCircuit>,
    topology: Topology,
    enrollment: Enrollment,
    link: Option<(LinkId, Name)>,
    replies: VecDeque<Vec<u8>>,
    rng: StdRng,
}

impl ScriptedPath {
    /// Returns once the client's stream 0 is open.
    pub fn establish(seed: u64) -> Self {
        let (mut topology, mut rng) = (super::create_topology(3), StdRng::seed_from_u64(seed));
        topology.client_config.standby_circuits = false;
        let (enrollment, now) = (Enrollment::new(&topology, 1000, &mut rng), Instant::from_micros(1_000_000_000));
        let identity = enrollment.get_identity(topology.select_hosts(Role::Client)[0]).clone();
        let mut client = Client::new(
            identity,
            enrollment.directory.clone(),
            topology.client_config.clone(),
            weir_proto::wire::AccountId(0),
            rng.random(),
        );
        let stream = client.open_stream(now, get_service_name(0), 0).unwrap();
        let (events, replies) = Default::default();
        let (destroy_reason, link) = (None, None);
        let mut path = Self {
            client,
            now,
            stream,
            events,
            destroy_reason,
            topology,
            enrollment,
            link,
            circuits: vec![ScriptedCircuit::new(CircuitId(1))],
            replies,
            rng,
        };
        path.run_client(Duration::ZERO);
        assert!(path.events.iter().any(|event| matches!(event, StreamEvent::Opened(_))), "{:?}", path.events);
        path.events.clear();
        path
    }

    /// Returns an open stream of a second session. The caller sends that session's segments with [`Self::send_on`].
    pub fn open_second_session(&mut self) -> StreamKey {
        self.circuits.push(ScriptedCircuit::new(CircuitId(3)));
        let stream = self.client.open_stream(self.now, get_service_name(0), 1).unwrap();
        self.run_client(Duration::ZERO);
        stream
    }

    pub fn send_on(&mut self, circuit_index: usize, hop_index: usize, lane: Lane, body: &[u8]) {
        self.replies.push_back(self.circuits[circuit_index].seal_body(hop_index, lane, body));
    }

    /// Sends on the first circuit.
    pub fn send_body(&mut self, hop_index: usize, lane: Lane, body: &[u8]) {
        self.send_on(0, hop_index, lane, body);
    }

    pub fn send_signals(&mut self, hop_index: usize, lane: Lane, signals: &[u8]) {
        let body = self.circuits[0].offsets.encode_segment(lane, signals);
        self.send_body(hop_index, lane, &body);
    }

    /// Moves the clock by `elapsed`, and exchanges records until neither side has any.
    pub fn run_client(&mut self, elapsed: Duration) {
        self.now = self.now + elapsed;
        loop {
            while let (Some(mut record), Some((link, _))) = (self.replies.pop_front(), &self.link) {
                self.client.handle_record(self.now, *link, Connection::Interactive, &mut record);
            }
            self.client.advance(self.now);
            while let Some(action) = self.client.links().poll_action() {
                self.perform_action(action);
            }
            self.events.extend(std::iter::from_fn(|| self.client.poll_stream_event()));
            if self.replies.is_empty() {
                return;
            }
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Dial(link, connection, dial) if self.link.is_none() => {
                self.client.links().handle_connected(self.now, link, connection);
                self.link = Some((link, dial.relay));
                self.replies.push_back(Frame::Welcome { token: 0, worker_index: 0, worker_count: 1 }.encode_record());
                self.replies.push_back(
                    Frame::LinkCredit {
                        limit: 1 << 20,
                        initial_window: 1 << 20,
                        account_window: u32::MAX,
                        interactive_reserve: 0,
                    }
                    .encode_record(),
                );
            }
            Action::Transmit(link) => {
                while let Some(mut record) = poll_record(&mut self.client, self.now, link) {
                    read_items(&mut record).for_each(|item| self.handle_item(item));
                }
            }
            _ => {}
        }
    }

    fn handle_item(&mut self, item: Item<'_>) {
        match item {
            Item::Frame(Frame::Ping { sent_at, .. }) => {
                let pong = Frame::Pong { sent_at, received_at: self.rng.random() };
                self.replies.push_back(pong.encode_record());
            }
            Item::Frame(Frame::Gossip { .. }) => {
                let fragment = &weir_directory::encode(&self.create_gossip());
                self.replies.push_back(Frame::Gossip { is_last: true, fragment }.encode_record());
            }
            Item::Frame(Frame::Create { circuit, handshake, .. }) => {
                let Some(index) = self.circuits.iter().position(|it| it.id == circuit) else { return };
                let handshake = &self.add_hop(index, &self.link.clone().unwrap().1, handshake);
                self.replies.push_back(Frame::Created { circuit, handshake }.encode_record());
            }
            Item::Frame(Frame::Destroy { teardown, circuits }) => {
                self.circuits.iter_mut().for_each(|it| it.is_destroyed |= circuits.contains(&it.id));
                self.destroy_reason.get_or_insert(teardown.reason);
            }
            Item::Run(header, payloads) => {
                let Some(index) = self.circuits.iter().position(|it| it.id == header.circuit) else { return };
                for (hop_index, body) in self.circuits[index].open_run(header.lane, payloads) {
                    let mut bytes = body.as_slice();
                    while let Some((message, _)) = read_message(&mut bytes).unwrap() {
                        self.handle_message(index, hop_index, message);
                    }
                }
            }
            _ => {}
        }
    }

    fn handle_message(&mut self, index: usize, hop_index: usize, message: Message<'_>) {
        match message {
            Message::Extend { next_hop, handshake, .. } => {
                let handshake = &self.add_hop(index, &next_hop, handshake);
                self.send_on(index, hop_index, Lane::Interactive, &encode_item(&Message::Extended { handshake }));
            }
            // The first segment has the `Open` of stream 0.
            Message::Segment { offset: 0, .. } if self.circuits[index].offsets.is_unused() => {
                let ack = encode_item(&Signal::Ack { stream: 0, confirmed: 0, granted: 1 << 20 });
                let body = self.circuits[index].offsets.encode_segment(Lane::Interactive, &ack);
                self.send_on(index, 3, Lane::Interactive, &body);
            }
            _ => {}
        }
    }

    /// Returns the handshake's reply.
    fn add_hop(&mut self, index: usize, name: &Name, request: &[u8]) -> Vec<u8> {
        let key = StaticKey::new(self.enrollment.get_identity(self.topology.find_host(name).unwrap()).keys.agreement);
        let layers = &mut self.circuits[index].layers;
        let (responder, _) = Responder::start(layers.len() as u8, &key, request, &mut self.rng).unwrap();
        let (layer, reply) = responder
            .finish(&weir_directory::encode(&weir_proto::wire::Acceptance {
                token: 7,
                ended: None,
                process: 0,
                lease: weir_proto::wire::Lease::DEFAULT,
                endorsement: None,
                capabilities: Default::default(),
            }))
            .unwrap();
        layers.push(layer);
        reply
    }

    fn create_gossip(&self) -> Gossip {
        let connector = self.topology.get_name(self.topology.select_hosts(Role::Connector)[0]);
        let body = RelayStatus { connector_rtts: [(connector.clone(), 1000)].into(), ..RelayStatus::default() };
        let sign_status = |relay| {
            let (identity, body) = (self.enrollment.get_identity(relay), StatusBody::Relay(body.clone()));
            let status =
                Status { name: identity.name().clone(), sequence: 1, load_percent: 0, is_draining: false, body };
            (Arc::new(SignedStatus::new(identity, status)), 0)
        };
        let statuses = self.topology.select_hosts(Role::Relay).into_iter().map(sign_status).collect();
        Gossip { directory_version: 1, statuses, ..Gossip::default() }
    }
}
