//! Plays a last relay and its clients for a real connector, whose services the test plays itself.

use std::{collections::VecDeque, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_directory::Role;
use weir_proto::{
    Instant, Node,
    connector::{Connector, ConnectorShared},
    endpoint::StreamEvent,
    handshake::{CONNECTOR_HOP_INDEX, Initiator, StaticKey},
    link::{Action, Connection, LinkId},
    wire::{AccountId, CircuitId, Frame, Introduction, Item, Lane},
};
use weir_sim::{Enrollment, Topology, get_service_name};

use super::scripted_circuit::{ScriptedCircuit, poll_record, read_items};

pub struct ScriptedClients {
    pub connector: Connector,
    pub now: Instant,
    /// With their session numbers.
    pub events: Vec<(u64, StreamEvent)>,
    pub circuits: Vec<ScriptedCircuit>,
    topology: Topology,
    enrollment: Enrollment,
    link: Option<LinkId>,
    initiator: Option<Initiator>,
    replies: VecDeque<Vec<u8>>,
    rng: StdRng,
}

impl ScriptedClients {
    /// Returns once the connector has a link.
    pub fn attach(seed: u64, buffer_limit: usize) -> Self {
        let (topology, mut rng) = (super::create_topology(3), StdRng::seed_from_u64(seed));
        let (enrollment, now) = (Enrollment::new(&topology, 1000, &mut rng), Instant::from_micros(1_000_000_000));
        let mut config = topology.connector_config.clone();
        (config.buffer_limit, config.services) = (buffer_limit, [(get_service_name(0), Default::default())].into());
        let identity = enrollment.get_identity(topology.select_hosts(Role::Connector)[0]).clone();
        config.worker_count = 1;
        let shared = ConnectorShared::new(now, identity, Some(enrollment.directory.clone()), config);
        shared.mark_synchronized();
        let connector = Connector::new(shared, 0, rng.random());
        let (events, circuits, link, initiator, replies) = Default::default();
        let mut clients =
            Self { connector, now, events, circuits, topology, enrollment, link, initiator, replies, rng };
        clients.run_connector(Duration::ZERO);
        clients
    }

    /// Adds a circuit of the session whose id is 16 times `session_byte`. Its index is its subflow id.
    pub fn build_circuit(&mut self, session_byte: u8) {
        let [client, connector] = [Role::Client, Role::Connector]
            .map(|role| self.enrollment.get_identity(self.topology.select_hosts(role)[0]));
        let (signed_credential, subflow) = (client.signed_credential.clone(), self.circuits.len() as u32);
        let payload = weir_directory::encode(&Introduction::new(signed_credential, [session_byte; 16], subflow));
        let (key, remote_key) = (StaticKey::new(client.keys.agreement), connector.credential().keys.agreement);
        let (circuit, hop_index) = (CircuitId(2 * subflow + 2), CONNECTOR_HOP_INDEX);
        let (initiator, handshake) = Initiator::start(hop_index, &key, &remote_key, &payload, &mut self.rng).unwrap();
        let create =
            Frame::Create { circuit, hop_index, is_urgent: true, handshake: &handshake, account: AccountId(0) };
        self.replies.push_back(create.encode_record());
        self.circuits.push(ScriptedCircuit::new(circuit));
        self.initiator = Some(initiator);
        self.run_connector(super::millis(10));
    }

    pub fn send_on(&mut self, circuit_index: usize, lane: Lane, body: &[u8]) {
        self.replies.push_back(self.circuits[circuit_index].seal_body(0, lane, body));
    }

    /// Moves the clock by `elapsed`, and exchanges records until neither side has any.
    pub fn run_connector(&mut self, elapsed: Duration) {
        self.now = self.now + elapsed;
        loop {
            while let (Some(mut record), Some(link)) = (self.replies.pop_front(), self.link) {
                self.connector.handle_record(self.now, link, Connection::Interactive, &mut record);
            }
            self.connector.advance(self.now);
            while let Some(action) = self.connector.links().poll_action() {
                self.perform_action(action);
            }
            self.events.extend(weir_sim::take_connector_events(&mut self.connector));
            if self.replies.is_empty() {
                return;
            }
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Dial(link, connection, _) if self.link.is_none() => {
                self.connector.links().handle_connected(self.now, link, connection);
                self.link = Some(link);
                let credit = Frame::LinkCredit {
                    limit: 1 << 30,
                    initial_window: 1 << 30,
                    account_window: u32::MAX,
                    interactive_reserve: 0,
                };
                let frames = [Frame::Welcome { token: 0, worker_index: 0, worker_count: 1 }, credit];
                self.replies.extend(frames.iter().map(Frame::encode_record));
            }
            Action::Transmit(link) => {
                while let Some(mut record) = poll_record(&mut self.connector, self.now, link) {
                    read_items(&mut record).for_each(|item| self.handle_item(item));
                }
            }
            _ => {}
        }
    }

    fn handle_item(&mut self, item: Item<'_>) {
        match item {
            Item::Frame(Frame::Ping { sent_at, .. }) => {
                let pong = Frame::Pong { sent_at, received_at: sent_at };
                self.replies.push_back(pong.encode_record());
            }
            Item::Frame(Frame::Created { handshake, .. }) => {
                let (layer, _) = self.initiator.take().unwrap().finish(handshake).unwrap();
                self.circuits.last_mut().unwrap().layers.push(layer);
            }
            Item::Frame(Frame::Destroy { circuits, .. }) => {
                self.circuits.iter_mut().for_each(|it| it.is_destroyed |= circuits.contains(&it.id));
            }
            Item::Run(header, payloads) => {
                self.circuits.iter_mut().find(|it| it.id == header.circuit).unwrap().open_run(header.lane, payloads);
            }
            Item::Frame(_) => {}
        }
    }
}
