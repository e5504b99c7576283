//! A client that performs real handshakes and then sends whatever a test tells it to.

use std::collections::BTreeMap;

use rand::{SeedableRng, rngs::StdRng};
use weir_directory::{Identity, Role};
use weir_proto::{
    handshake::{CONNECTOR_HOP_INDEX, Initiator, StaticKey},
    onion::LayerStack,
    wire::{
        AccountId, CELL_SIZE, CircuitId, CloseReason, Frame, Hello, Introduction, Item, Lane, Message, Purpose,
        RUN_HEADER_SIZE, Reason, RunHeader, Signal, encode_item, read_item, read_message,
    },
};
use weir_sim::{HostId, Simulation, SocketId};

use super::{ChannelOffsets, millis};

#[derive(Default)]
struct Circuit {
    layers: LayerStack,
    handshake_reply: Option<Vec<u8>>,
    destroy_reason: Option<Reason>,
    offsets: ChannelOffsets,
}

pub struct RawClient {
    pub socket: SocketId,
    /// What it presents to a connector.
    pub identity: Identity,
    pub close_reason: Option<CloseReason>,
    /// The cells that have arrived and passed authentication.
    pub cell_count: usize,
    /// The next circuit joins the session whose id is 16 times this byte. It rises with each circuit.
    pub session_byte: u8,
    pub predecessor: Option<u64>,
    circuits: BTreeMap<CircuitId, Circuit>,
    rng: StdRng,
}

impl RawClient {
    /// Connects to the first relay, and grants it unlimited credit.
    pub fn connect(simulation: &mut Simulation, host: HostId, identity: Identity) -> Self {
        let relay = simulation.topology().select_hosts(Role::Relay)[0];
        let socket = simulation.open_raw_socket(host, relay, identity.keys.signing.verifying_key());
        let (signed_credential, purpose) = (identity.signed_credential.clone(), Purpose::Link { worker_index: None });
        simulation.write_raw_record(socket, Hello { signed_credential, purpose }.encode());
        let (circuits, rng) = (BTreeMap::new(), StdRng::seed_from_u64(0));
        let mut client = Self {
            socket,
            identity,
            close_reason: None,
            cell_count: 0,
            predecessor: None,
            session_byte: 0,
            circuits,
            rng,
        };
        client.send_frame(
            simulation,
            &Frame::LinkCredit {
                limit: u64::MAX,
                initial_window: u32::MAX,
                account_window: u32::MAX,
                interactive_reserve: 0,
            },
        );
        client.await_replies(simulation);
        client
    }

    pub fn connect_as_host(simulation: &mut Simulation, host: HostId) -> Self {
        Self::connect(simulation, host, Identity::clone(simulation.enrollment().get_identity(host)))
    }

    pub fn send_frame(&self, simulation: &mut Simulation, frame: &Frame<'_>) {
        simulation.write_raw_record(self.socket, frame.encode_record());
    }

    /// Runs for longer than a round trip, and reads what has arrived.
    pub fn await_replies(&mut self, simulation: &mut Simulation) {
        simulation.run_for(millis(30)).unwrap();
        while let Some(mut record) = simulation.read_raw_record(self.socket) {
            let mut rest = record.as_mut_slice();
            while !rest.is_empty() {
                self.handle_item(simulation, read_item(&mut rest).unwrap());
            }
        }
    }

    fn handle_item(&mut self, simulation: &mut Simulation, item: Item<'_>) {
        match item {
            Item::Frame(Frame::Ping { sent_at, .. }) => {
                self.send_frame(simulation, &Frame::Pong { sent_at, received_at: sent_at });
            }
            Item::Frame(Frame::Close(reason)) => self.close_reason = Some(reason),
            Item::Frame(Frame::Created { circuit, handshake }) => {
                self.circuits.entry(circuit).or_default().handshake_reply = Some(handshake.to_vec());
            }
            Item::Frame(Frame::Destroy { teardown, circuits }) => {
                for id in circuits {
                    self.circuits.entry(id).or_default().destroy_reason = Some(teardown.reason);
                }
            }
            Item::Frame(_) => {}
            Item::Run(header, payloads) => {
                let circuit = self.circuits.get_mut(&header.circuit).unwrap();
                self.cell_count += payloads.len();
                let mut run = circuit.layers.start_run(header.lane, payloads);
                while let Some(body) = circuit.layers.read_body(&mut run).unwrap() {
                    if let Some((Message::Extended { handshake }, _)) = read_message(&mut &*body.bytes).unwrap() {
                        circuit.handshake_reply = Some(handshake.to_vec());
                    }
                }
            }
        }
    }

    pub fn get_destroy_reason(&self, id: CircuitId) -> Option<Reason> {
        self.circuits[&id].destroy_reason
    }

    /// Returns a run for each cell of `body` for the hop at `hop_index`.
    pub fn seal_cell(&mut self, header: RunHeader, hop_index: usize, body: &[u8]) -> Vec<u8> {
        header.encode_runs(&self.circuits.get_mut(&header.circuit).unwrap().layers.seal_body(
            hop_index,
            header.lane,
            body,
        ))
    }

    /// Sends each cell on the lane's floor, and waits until the floor is free again.
    pub fn send_body(&mut self, simulation: &mut Simulation, circuit: CircuitId, hop: usize, lane: Lane, body: &[u8]) {
        let runs = self.seal_cell(RunHeader::new(circuit, lane, true), hop, body);
        for run in runs.chunks(RUN_HEADER_SIZE + CELL_SIZE) {
            simulation.write_raw_record(self.socket, run.to_vec());
            self.await_replies(simulation);
        }
    }

    pub fn send_message(&mut self, simulation: &mut Simulation, id: CircuitId, hop: usize, message: &Message<'_>) {
        self.send_body(simulation, id, hop, Lane::Interactive, &encode_item(message));
    }

    pub fn send_signals(&mut self, simulation: &mut Simulation, id: CircuitId, lane: Lane, signals: &[u8]) {
        let body = self.circuits.get_mut(&id).unwrap().offsets.encode_segment(lane, signals);
        self.send_body(simulation, id, 3, lane, &body);
    }

    /// Builds a circuit through the named nodes, of which the first must be the connected relay.
    pub fn build_circuit(&mut self, simulation: &mut Simulation, names: &[&str]) -> Result<CircuitId, Reason> {
        let id = CircuitId(2 * self.circuits.len() as u32 + 1);
        self.circuits.insert(id, Circuit::default());
        let static_key = StaticKey::new(self.identity.keys.agreement);
        let signed_credential = self.identity.signed_credential.clone();
        let session = [self.session_byte; 16];
        self.session_byte = self.session_byte.wrapping_add(1);
        let introduction = weir_directory::encode(&Introduction {
            predecessor: self.predecessor,
            ..Introduction::new(signed_credential, session, id.0)
        });
        for (index, name) in names.iter().enumerate() {
            let hop_index = (index as u8).min(CONNECTOR_HOP_INDEX);
            let key = simulation.enrollment().directory.get_node(name).map_or([9; 32], |(_, keys)| keys.agreement);
            let payload = if hop_index == CONNECTOR_HOP_INDEX { introduction.as_slice() } else { &[] };
            let (initiator, handshake) = Initiator::start(hop_index, &static_key, &key, payload, &mut self.rng)?;
            let (handshake, is_urgent, next_hop) = (handshake.as_slice(), true, name.parse().unwrap());
            if index == 0 {
                self.send_frame(
                    simulation,
                    &Frame::Create { circuit: id, hop_index, is_urgent, handshake, account: AccountId(0) },
                );
                self.await_replies(simulation);
            } else {
                self.send_message(simulation, id, index - 1, &Message::Extend { next_hop, is_urgent, handshake });
            }
            let circuit = self.circuits.get_mut(&id).unwrap();
            let reply = circuit.handshake_reply.take().ok_or(circuit.destroy_reason.unwrap_or(Reason::Timeout))?;
            circuit.layers.push(initiator.finish(&reply)?.0);
        }
        Ok(id)
    }

    pub fn build_full_circuit(&mut self, simulation: &mut Simulation) -> Result<CircuitId, Reason> {
        self.build_circuit(simulation, &["relay-0", "relay-1", "relay-2", "connector-0"])
    }

    /// Returns the `Open` of stream 0, with unlimited credit.
    pub fn create_open() -> Signal {
        Signal::Open {
            stream: 0,
            service: weir_sim::get_service_name(0),
            granted: u64::MAX,
            destination: None,
            has_replica: false,
            timeout_ms: 0,
        }
    }

    pub fn open_stream(&mut self, simulation: &mut Simulation, id: CircuitId) {
        self.send_signals(simulation, id, Lane::Interactive, &encode_item(&Self::create_open()));
    }

    /// Returns whether the hop at `hop_index` answers a ping.
    pub fn ping_hop(&mut self, simulation: &mut Simulation, id: CircuitId, hop_index: usize) -> bool {
        let cell_count = self.cell_count;
        self.send_message(simulation, id, hop_index, &Message::Ping { sent_at: 1 });
        self.cell_count > cell_count
    }
}
