//! The real relay logic and link driver, around a [`Node`] that alters a cell before TLS seals it.

use std::{
    sync::{Arc, Mutex},
    task::Context,
};

use weir_directory::{Role, StateDirectory};
use weir_proto::{
    Instant, Node,
    link::{Connection, Incoming, LinkEvent, LinkId, LinkTable},
    relay::{Relay, RelayConfig, RelayShared},
    wire::{
        CELL_SIZE, CircuitId, CloseReason, Frame, Hello, Item, Lane, MIN_RECORD_CAPACITY, Payload, RUN_HEADER_SIZE,
        RunHeader, read_item,
    },
};
use weir_runtime::{Clock, LinkDriver, LinkDriverOptions, NodeState, Worker, create_channel, run_worker};
use weir_transport::{LinkTls, Listener, ListenerConfig, SecureConnection};

use crate::{scenario::create_direct_dialer, support};

#[derive(Debug, Clone, Copy)]
pub enum Tampering {
    /// The index is that of a byte in the cell.
    FlipBit(usize),
    Drop,
    Replay,
    Reorder,
}

/// Tells the relay at `hop_index` of the newest circuit to alter the next cell that it sends in one direction.
#[derive(Debug, Clone, Copy)]
pub struct Instruction {
    pub hop_index: u8,
    pub is_forward: bool,
    pub lane: Lane,
    pub tampering: Tampering,
}

/// Shared by all the relays of a test. A relay takes the instruction when it follows it.
pub type PendingInstruction = Arc<Mutex<Option<Instruction>>>;

type Circuit = <Relay as Node>::Circuit;

/// A circuit that has sent fewer cells may be a racing build, whose loss interrupts no stream.
const MIN_SENT_COUNT: usize = 24;

/// One direction of a circuit at this relay.
struct CircuitSide {
    id: (LinkId, CircuitId),
    hop_index: u8,
    is_forward: bool,
    sent_count: usize,
}

struct TamperingNode {
    relay: Relay,
    instruction: PendingInstruction,
    sides: Vec<CircuitSide>,
    /// A cell that is to be replayed or sent late.
    saved_cell: Option<(RunHeader, Payload)>,
}

impl TamperingNode {
    /// Appends what is sent in place of `cell`, in runs of one cell. No tampering lowers the link's byte count, which
    /// paces the sender.
    fn rewrite_cell(
        &mut self,
        link: LinkId,
        mut header: RunHeader,
        cell: &mut Payload,
        ends_run: bool,
        output: &mut Vec<u8>,
    ) {
        let mut pending = self.instruction.lock().unwrap();
        let side = self.sides.iter_mut().rfind(|side| side.id == (link, header.circuit)).unwrap();
        side.sent_count += 1;
        let is_target = |it: &Instruction| {
            (it.hop_index, it.is_forward, it.lane) == (side.hop_index, side.is_forward, header.lane)
                && side.sent_count > MIN_SENT_COUNT
        };
        let Some(instruction) = pending.filter(is_target) else { return output.extend(header.encode_runs(&[*cell])) };
        let mut late_run = Vec::new();
        match (instruction.tampering, self.saved_cell.take()) {
            (Tampering::FlipBit(index), _) => cell[index] ^= 1 << (index % 8),
            // The next hop ignores a cell for an unknown circuit.
            (Tampering::Drop, _) => header.circuit = CircuitId::MAX,
            (Tampering::Replay, None) => {
                self.saved_cell = Some((header, *cell));
                return output.extend(header.encode_runs(&[*cell]));
            }
            (Tampering::Replay, Some((_, saved))) => *cell = saved,
            // Such a cell may be the last that credit allows, and then none would follow it.
            (Tampering::Reorder, None) if ends_run && header.lane == Lane::Bulk => {
                return output.extend(header.encode_runs(&[*cell]));
            }
            (Tampering::Reorder, None) => return self.saved_cell = Some((header, *cell)),
            // Swapping the cells of two circuits would alter neither.
            (Tampering::Reorder, Some((saved_header, saved))) if saved_header.circuit != header.circuit => {
                self.saved_cell = Some((header, *cell));
                return output.extend(saved_header.encode_runs(&[saved]));
            }
            (Tampering::Reorder, Some((saved_header, saved))) => late_run = saved_header.encode_runs(&[saved]),
        }
        output.extend([header.encode_runs(&[*cell]), late_run].concat());
        *pending = None;
    }
}

impl Node for TamperingNode {
    type Circuit = Circuit;

    fn links(&mut self) -> &mut LinkTable<Circuit> {
        self.relay.links()
    }

    fn advance(&mut self, now: Instant) -> bool {
        self.relay.advance(now)
    }

    fn next_deadline(&self) -> Instant {
        self.relay.next_deadline()
    }

    fn poll_transmit(&mut self, now: Instant, link: LinkId, connection: Connection, buffer: &mut [u8]) -> usize {
        // Leaves room for a late cell, and for a header before every cell.
        let capacity = buffer.len().saturating_sub(CELL_SIZE + (buffer.len() / CELL_SIZE + 1) * RUN_HEADER_SIZE);
        if capacity < MIN_RECORD_CAPACITY {
            return self.relay.poll_transmit(now, link, connection, buffer);
        }
        let length = self.relay.poll_transmit(now, link, connection, &mut buffer[..capacity]);
        let (mut record, mut output) = (&mut buffer[..length], Vec::new());
        while !record.is_empty() {
            match read_item(&mut record).unwrap() {
                Item::Frame(frame) => {
                    if let Frame::Create { circuit, hop_index, .. } = frame {
                        self.sides.push(CircuitSide {
                            id: (link, circuit),
                            hop_index: hop_index - 1,
                            is_forward: true,
                            sent_count: 0,
                        });
                    }
                    output.extend(frame.encode_record());
                }
                Item::Run(header, cells) => {
                    let cell_count = cells.len();
                    for (index, cell) in cells.iter_mut().enumerate() {
                        self.rewrite_cell(link, header, cell, index + 1 == cell_count, &mut output);
                    }
                }
            }
        }
        if length > 0 && output.is_empty() {
            return self.poll_transmit(now, link, connection, buffer);
        }
        buffer[..output.len()].copy_from_slice(&output);
        output.len()
    }

    fn handle_incoming(&mut self, now: Instant, link: LinkId, item: Incoming<'_, Circuit>) -> Result<(), CloseReason> {
        if let Incoming::Create { id, hop_index, .. } = item {
            self.sides.push(CircuitSide { id: (link, id), hop_index, is_forward: false, sent_count: 0 });
        }
        self.relay.handle_incoming(now, link, item)
    }

    fn handle_link_event(&mut self, now: Instant, link: LinkId, event: LinkEvent<Circuit>) {
        self.relay.handle_link_event(now, link, event);
    }
}

struct TamperingWorker {
    node: TamperingNode,
    driver: LinkDriver,
    clock: Clock,
}

impl TamperingWorker {
    fn accept_connection(&mut self, hello: Hello, connection: SecureConnection) {
        let kind = Connection::from(hello.purpose);
        let credential = hello.signed_credential.into();
        if let Ok(link) = self.node.relay.accept_connection(self.clock.now(), credential, hello.purpose) {
            let SecureConnection { socket, records, received, .. } = connection;
            self.driver.attach_connection((link, kind), socket.detach().unwrap(), records, received).unwrap();
        }
    }
}

impl Worker for TamperingWorker {
    fn clock(&self) -> &Clock {
        &self.clock
    }

    fn run_round(&mut self) -> bool {
        let Self { node, driver, clock } = self;
        driver.receive_interactive(node, clock);
        driver.receive_bulk(node, clock);
        let has_handshakes = node.advance(clock.now());
        driver.transmit_interactive(node, clock);
        driver.transmit_bulk(node, clock) || has_handshakes
    }

    fn next_deadline(&self) -> Instant {
        self.node.next_deadline().min(self.driver.next_deadline())
    }

    fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.driver.poll_ready(context)
    }

    fn record_load(&mut self, _: u8) {}
}

/// Takes over the identity and the port of a relay that has ended, until the runtime stops.
pub async fn start_tampering_relay(relay: &support::Node, instruction: PendingInstruction) {
    let (dialer, clock) = (create_direct_dialer(), Clock::default());
    let state_directory = StateDirectory::new(relay.config.with_file_name("state"));
    let state = NodeState::load(&state_directory, Role::Relay, &dialer).unwrap();
    let (identity, directory) = (state.identity.borrow().clone(), state.directory.borrow().as_deref().cloned());
    let shared = RelayShared::new(clock.now(), identity.clone(), directory, RelayConfig::default());
    shared.set_unix_time(weir_runtime::get_unix_seconds());
    shared.mark_synchronized();
    let driver = LinkDriver::new(LinkDriverOptions {
        dialer,
        identity: state.identity.clone(),
        dial_runtime: tokio::runtime::Handle::current(),
        reservation: (shared.budget().create_reservation(), 0),
    });
    let node =
        TamperingNode { relay: Relay::new(shared, 0, [0; 32]), instruction, sides: Vec::new(), saved_cell: None };
    let (handle, commands) = create_channel();
    tokio::spawn(run_worker(TamperingWorker { node, driver, clock }, commands));

    let listener = Listener::bind(ListenerConfig::new(vec![relay.listen.unwrap()])).await.unwrap();
    let tls = Arc::new(LinkTls::new(&identity.keys.signing));
    tokio::spawn(listener.serve(move |incoming, permit| {
        let (tls, handle, _state) = (tls.clone(), handle.clone(), &state);
        async move {
            let Ok(mut connection) = tls.accept(incoming).await else { return };
            let Ok(record) = connection.read_record().await else { return };
            let hello = Hello::decode(&record).unwrap();
            handle.send(move |worker: &mut TamperingWorker| worker.accept_connection(hello, connection));
            permit.release();
        }
    }));
}
