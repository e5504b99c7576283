//! A peer with real handshakes, which presents whatever credential and path a test gives it.

use tokio::runtime::Runtime;
use weir_directory::{Identity, PublicKeys, SigningKey};
use weir_proto::{
    handshake::{CONNECTOR_HOP_INDEX, Initiator, StaticKey},
    onion::LayerStack,
    wire::{
        AccountId, CircuitId, CloseReason, Frame, Hello, Introduction, Item, Lane, Message, Purpose, Reason, RunHeader,
        read_item, read_message,
    },
};
use weir_transport::{Dialer, DialerConfig, LinkTls, SecureConnection};

use super::{DevNetwork, Node, TIMEOUT};

#[derive(Debug, PartialEq)]
pub enum Refusal {
    Link(CloseReason),
    Circuit(Reason),
}

pub struct RawClient {
    connection: SecureConnection,
    runtime: Runtime,
    circuit: CircuitId,
    layers: LayerStack,
}

pub fn create_runtime() -> Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

pub fn create_dialer() -> Dialer {
    Dialer::new(&DialerConfig::default()).unwrap()
}

/// Returns a record with the interactive cells of `body` for the innermost of `layers`.
pub fn encode_cells(circuit: CircuitId, layers: &mut LayerStack, uses_floor: bool, body: &[u8]) -> Vec<u8> {
    let lane = Lane::Interactive;
    RunHeader::new(circuit, lane, uses_floor).encode_runs(&layers.seal_body(layers.len() - 1, lane, body))
}

impl RawClient {
    pub fn connect(relay: &Node, identity: &Identity) -> Result<Self, Refusal> {
        let (signed_credential, purpose) = (identity.signed_credential.clone(), Purpose::Link { worker_index: None });
        Self::send_hello(relay, &identity.keys.signing, &Hello { signed_credential, purpose }.encode())
    }

    /// Completes the TLS handshake with `key`, sends `hello` as the first record, and waits for the verdict.
    pub fn send_hello(relay: &Node, key: &SigningKey, hello: &[u8]) -> Result<Self, Refusal> {
        let (runtime, tls, addresses) = (create_runtime(), LinkTls::new(key), [relay.listen.unwrap().to_string()]);
        let relay_key = relay.load_identity().credential().keys.signing;
        let connection = runtime.block_on(create_dialer().dial(&addresses, |socket| tls.connect(socket, relay_key)));
        let mut client =
            Self { connection: connection.unwrap(), runtime, circuit: CircuitId(1), layers: LayerStack::default() };
        client.send_record(hello);
        client.read_reply()?;
        client.send_record(
            &Frame::LinkCredit {
                limit: u64::MAX,
                initial_window: u32::MAX,
                account_window: u32::MAX,
                interactive_reserve: 0,
            }
            .encode_record(),
        );
        Ok(client)
    }

    /// Builds a circuit through `path`, which starts with the connected relay. The connector is shown `identity`.
    pub fn build_circuit(&mut self, network: &DevNetwork, path: &[&str], identity: &Identity) -> Result<(), Refusal> {
        self.take_circuit();
        for (hop_index, name) in (0..).zip(path) {
            let node = network.nodes.iter().find(|node| node.name == *name);
            let keys = node.map_or_else(|| identity.clone(), Node::load_identity).credential().keys;
            self.add_hop(hop_index, name, keys, identity)?;
        }
        Ok(())
    }

    /// Returns the current circuit, so that the next hop starts a new one.
    pub fn take_circuit(&mut self) -> (CircuitId, LayerStack) {
        let next_circuit = CircuitId(self.circuit.0 + 2);
        (std::mem::replace(&mut self.circuit, next_circuit), std::mem::take(&mut self.layers))
    }

    /// Sends `Create` for the first hop that this peer adds, and `Extend` for the others.
    pub fn add_hop(&mut self, hop_index: u8, name: &str, keys: PublicKeys, identity: &Identity) -> Result<(), Refusal> {
        let (static_key, circuit, is_urgent) = (StaticKey::new(identity.keys.agreement), self.circuit, true);
        let signed_credential = identity.signed_credential.clone();
        let introduction = weir_directory::encode(&Introduction::new(signed_credential, rand::random(), 0));
        let payload = if hop_index == CONNECTOR_HOP_INDEX { introduction.as_slice() } else { &[] };
        let (initiator, request) =
            Initiator::start(hop_index, &static_key, &keys.agreement, payload, &mut rand::rng()).unwrap();
        let handshake = request.as_slice();
        if self.layers.is_empty() {
            self.send_record(
                &Frame::Create { circuit, hop_index, is_urgent, handshake, account: AccountId(0) }.encode_record(),
            );
        } else {
            let body = weir_proto::wire::encode_item(&Message::Extend {
                next_hop: name.parse().unwrap(),
                is_urgent,
                handshake,
            });
            let record = encode_cells(circuit, &mut self.layers, false, &body);
            self.send_record(&record);
        }
        let reply = self.read_reply()?;
        self.layers.push(initiator.finish(&reply).unwrap().0);
        Ok(())
    }

    pub fn send_record(&mut self, record: &[u8]) {
        self.runtime.block_on(self.connection.write_record(record)).unwrap();
    }

    /// Returns the handshake reply of the next hop, or an empty one for `Welcome`.
    fn read_reply(&mut self) -> Result<Vec<u8>, Refusal> {
        loop {
            let read_record = async { tokio::time::timeout(TIMEOUT, self.connection.read_record()).await };
            let mut record = self.runtime.block_on(read_record).unwrap().unwrap();
            let mut rest = record.as_mut_slice();
            while !rest.is_empty() {
                match read_item(&mut rest).unwrap() {
                    Item::Frame(Frame::Welcome { .. }) => return Ok(Vec::new()),
                    Item::Frame(Frame::Created { handshake, .. }) => return Ok(handshake.to_vec()),
                    Item::Frame(Frame::Close(reason)) => return Err(Refusal::Link(reason)),
                    Item::Frame(Frame::Destroy { teardown, circuits }) if circuits.contains(&self.circuit) => {
                        return Err(Refusal::Circuit(teardown.reason));
                    }
                    Item::Frame(_) => {}
                    Item::Run(header, payloads) => {
                        let mut run = self.layers.start_run(header.lane, payloads);
                        let body = self.layers.read_body(&mut run).unwrap().unwrap();
                        match read_message(&mut &*body.bytes).unwrap() {
                            Some((Message::Extended { handshake }, _)) => return Ok(handshake.to_vec()),
                            message => panic!("expected Extended, got {message:?}"),
                        }
                    }
                }
            }
        }
    }
}
