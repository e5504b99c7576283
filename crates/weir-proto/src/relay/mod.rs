//! A relay worker. It owns its links and circuits, so forwarding a cell takes no lock.

mod bulk_memory;
mod circuits;
mod directory_subscriptions;
mod forward;
mod gossip;
mod health;
mod neighbors;
mod notices;
mod placement;
mod publication;
mod queue;
mod renewal;
mod sample;
mod shared;
mod shedding;
mod statistics;
mod statuses;
mod subscriptions;
mod sweeps;
mod transfers;
mod updates;
mod witness;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use slotmap::{SecondaryMap, SlotMap};
use weir_directory::{Directory, Name};

use self::{
    circuits::Circuit,
    forward::Forwarder,
    gossip::PeerSearch,
    neighbors::{ClientLinks, LinkState, Neighbor},
    publication::Publication,
    sweeps::Sweeps,
    witness::Witness,
};
pub use self::{shared::RelayShared, statistics::RelayStatistics};
use crate::{
    Instant, Node,
    handshake_queue::{HandshakeQueue, HandshakeRequest},
    link::{Connection, Incoming, LinkEvent, LinkId, LinkTable, Tuning},
    timeouts::CLIENT_LINK_TIMEOUT,
    wire::{AccountId, CELL_SIZE, CloseReason, Teardown},
};

const HANDSHAKE_COST: Duration = Duration::from_micros(125);
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

slotmap::new_key_type! {
    struct CircuitKey;
}

#[derive(Debug, Clone)]
pub struct RelayConfig {
    pub total_buffer_limit: usize,
    pub circuit_buffer_limit: usize,
    pub worker_count: u8,
    /// Bytes per second, for all workers together.
    pub bandwidth_limit: Option<u64>,
    pub max_links_per_identity: usize,
    pub max_circuits_per_identity: usize,
    /// How long a silent client keeps its link and circuits.
    pub client_link_timeout: Duration,
    pub tuning: Tuning,
}

impl Default for RelayConfig {
    fn default() -> Self {
        Self {
            total_buffer_limit: 512 << 20,
            circuit_buffer_limit: 16 << 20,
            worker_count: 1,
            bandwidth_limit: None,
            max_links_per_identity: 256,
            max_circuits_per_identity: 1024,
            client_link_timeout: CLIENT_LINK_TIMEOUT,
            tuning: Tuning::default(),
        }
    }
}

/// The side of a circuit that faces the client, or the one that faces the connector.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Side {
    Previous,
    Next,
}

impl Side {
    fn opposite(self) -> Self {
        if self == Self::Previous { Self::Next } else { Self::Previous }
    }
}

/// Names a circuit and which of its sides a link carries.
#[derive(Debug, Clone, Copy)]
pub struct CircuitSide {
    key: CircuitKey,
    side: Side,
}

pub struct Relay {
    shared: Arc<RelayShared>,
    worker_index: u8,
    rng: StdRng,
    /// This worker's copy of the shared directory, refreshed every tick.
    directory: Option<Arc<Directory>>,
    links: LinkTable<CircuitSide>,
    link_states: SecondaryMap<LinkId, LinkState>,
    /// Relays and connectors.
    neighbors: BTreeMap<Name, Neighbor>,
    client_links: BTreeMap<Name, ClientLinks>,
    /// Links to relays and connectors, so that a tick need not visit every client.
    infrastructure_links: Vec<LinkId>,
    unreported_silent_links: Vec<LinkId>,
    /// Client links whose answer waits for memory.
    unanswered_links: VecDeque<LinkId>,
    subscriptions: subscriptions::SiteSubscriptions,
    directory_subscriptions: directory_subscriptions::DirectorySubscriptions,
    /// Boxed so that the table stays small after a peak.
    circuits: SlotMap<CircuitKey, Box<Circuit>>,
    circuit_counts: foldhash::HashMap<AccountId, usize>,
    forwarder: Forwarder,
    handshakes: HandshakeQueue<CircuitKey>,
    peer_search: PeerSearch,
    publication: Publication,
    witness: Witness,
    /// The last time at which three relays, this one included, are known to have worked.
    path_seen_at: Instant,
    statistics: RelayStatistics,
    is_draining: bool,
    /// The last sweep found that circuits should move to other relays.
    is_hot: bool,
    sweeps: Sweeps,
    tick_at: Instant,
    sweep_at: Instant,
    /// The forwarder's count at the last sweep.
    swept_cell_count: u64,
}

impl Relay {
    pub fn new(shared: Arc<RelayShared>, worker_index: u8, seed: [u8; 32]) -> Self {
        let bandwidth_limit = shared.bandwidth_pool.as_ref().map(|pool| pool.for_worker(worker_index));
        Self {
            worker_index,
            rng: StdRng::from_seed(seed),
            directory: shared.get_directory(),
            links: LinkTable::for_relay(shared.budget().clone(), shared.update_slot.clone(), bandwidth_limit),
            link_states: SecondaryMap::new(),
            neighbors: BTreeMap::new(),
            client_links: BTreeMap::new(),
            infrastructure_links: Vec::new(),
            unreported_silent_links: Vec::new(),
            unanswered_links: VecDeque::new(),
            subscriptions: Default::default(),
            directory_subscriptions: Default::default(),
            circuits: SlotMap::with_key(),
            circuit_counts: Default::default(),
            forwarder: Forwarder::default(),
            handshakes: HandshakeQueue::new(HANDSHAKE_COST),
            peer_search: PeerSearch::default(),
            publication: Publication::default(),
            path_seen_at: Instant::ZERO,
            witness: Witness::Uninformed { since: Instant::ZERO },
            statistics: RelayStatistics::default(),
            is_draining: false,
            is_hot: false,
            sweeps: Sweeps::default(),
            tick_at: Instant::ZERO,
            sweep_at: Instant::ZERO,
            swept_cell_count: 0,
            shared,
        }
    }

    pub fn shared(&self) -> &Arc<RelayShared> {
        &self.shared
    }

    pub fn circuit_count(&self) -> usize {
        self.circuits.len()
    }

    pub fn queued_cell_count(&self) -> usize {
        self.forwarder.queued_cell_count
    }

    pub fn count_linked_relays(&self) -> usize {
        self.select_neighbor_rtts(weir_directory::Role::Relay).count()
    }

    fn run_tick(&mut self, now: Instant) {
        self.refresh_directory(now);
        if self.shared.is_draining() && !std::mem::replace(&mut self.is_draining, true) {
            self.sweeps.drain.request_pass();
        }
        for id in std::mem::take(&mut self.unreported_silent_links) {
            self.report_silent_client(now, id);
        }
        if now >= self.sweep_at {
            let cell_count = self.forwarder.forwarded_cell_count - self.swept_cell_count;
            let interval = now - self.sweep_at + SWEEP_INTERVAL;
            let byte_count = cell_count * CELL_SIZE as u64 + self.links.take_overhead_bytes();
            self.shared.record_forwarding(self.worker_index, byte_count, interval);
            (self.sweep_at, self.swept_cell_count) = (now + SWEEP_INTERVAL, self.forwarder.forwarded_cell_count);
            self.sweep_links(now);
            if self.worker_index == 0 {
                self.shared.update_caches.iter().for_each(|cache| cache.lock().remove_unused());
            }
            self.start_load_sweep();
            self.forwarder.release_idle_memory(&mut self.circuits);
        }
        self.continue_sweeps(now);
        // A dial may reuse the slot of a link that was closed above, so that link's state must be removed first.
        self.process_link_events(now);
        self.adopt_answering_links(now);
        if self.worker_index == 0 {
            self.maintain_gossip_links(now);
            self.observe_relays(now);
            self.monitor_health(now);
            self.publish_status(now);
            self.share_unreachable_relays();
        } else {
            self.share_link_samples(now);
        }
        self.send_pending_gossip(now);
    }
}

impl Node for Relay {
    type Circuit = CircuitSide;

    fn links(&mut self) -> &mut LinkTable<CircuitSide> {
        &mut self.links
    }

    fn advance(&mut self, now: Instant) -> bool {
        self.links.handle_timeout(now);
        self.process_link_events(now);
        if now >= self.tick_at {
            self.tick_at = now + TICK_INTERVAL;
            self.run_tick(now);
        } else {
            self.continue_sweeps(now);
        }
        let has_more_handshakes = self.run_handshakes(now);
        self.process_link_events(now);
        has_more_handshakes
    }

    fn next_deadline(&self) -> Instant {
        if self.sweeps.is_pending() { Instant::ZERO } else { self.tick_at.min(self.links.next_deadline()) }
    }

    fn poll_transmit(&mut self, now: Instant, link: LinkId, connection: Connection, buffer: &mut [u8]) -> usize {
        self.handshakes.record_time(now);
        self.forwarder.write_record(now, &mut self.links, &mut self.circuits, link, connection, buffer)
    }

    fn handle_incoming(
        &mut self,
        now: Instant,
        link: LinkId,
        incoming: Incoming<'_, CircuitSide>,
    ) -> Result<(), CloseReason> {
        match incoming {
            Incoming::Cells { circuit, lane, load, is_deferrable, payloads } => {
                if let Err(reason) = self.handle_cells(now, circuit, (lane, load, is_deferrable), payloads) {
                    self.fail_circuit(circuit.key, reason);
                }
            }
            Incoming::Create { id, hop_index, is_urgent, handshake, account } => {
                self.handle_create(now, link, id, HandshakeRequest { account, hop_index, is_urgent }, handshake)?;
            }
            Incoming::Created { circuit, .. } if self.finish_transfer(circuit.key) => {}
            Incoming::Created { circuit, handshake } => self.handle_created(circuit.key, handshake),
            Incoming::Destroyed { circuits, teardown } => self.destroy_circuits(circuits, &teardown),
            Incoming::Violated { circuit, violation } => self.fail_circuit(circuit.key, violation.into()),
            Incoming::Notice { circuit, notice } => self.handle_notice(now, circuit, notice),
            Incoming::Gossip(gossip) => self.handle_gossip(now, link, *gossip),
            Incoming::Update(_) => {}
            Incoming::Heartbeat(interval) => self.handle_peer_heartbeat(link, interval),
            Incoming::Welcome { .. } => self.handle_link_ready(now, link),
        }
        Ok(())
    }

    fn handle_link_event(&mut self, now: Instant, id: LinkId, event: LinkEvent<CircuitSide>) {
        match event {
            LinkEvent::Connected | LinkEvent::Revived => {}
            LinkEvent::SilenceRetracted => self.retract_silence(id),
            LinkEvent::Silent => self.handle_link_silent(now, id),
            LinkEvent::Closed { link, reason, is_remote } => {
                let teardown = self.handle_link_closed(now, id, &link, reason, is_remote);
                let teardown = Teardown { reporter: Some(self.shared.name.clone()), ..teardown };
                self.release_circuits(link, &teardown);
            }
        }
    }
}
