//! The connector: the last hop of every circuit, and the endpoint that faces the services.
//!
//! Each worker owns some of the links. A session's subflows arrive on the links of several workers, so it has a lock,
//! which any of them takes to deliver or fetch cells. Nearly all of its traffic is on the preferred subflow, whose
//! worker also serves its sockets, so that lock is rarely contended. See `journal/connector-workers.md`.

mod access;
mod address_policy;
mod admission;
mod attachments;
mod carrier_watch;
mod client_reports;
mod dispatcher;
mod drain;
mod ended_sessions;
mod handover;
mod handshakes;
mod inbox;
mod leases;
mod parking;
mod renewal;
mod report;
mod services;
mod session;
mod shared;
mod silent_links;
mod statistics;
mod sweeps;
mod teardowns;
mod transfers;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, atomic::Ordering::Relaxed},
    task::Context,
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use slotmap::SlotMap;
use weir_directory::{DirectoryError, Name, Update};

pub use self::{
    access::FramingSizes,
    address_policy::{AddressPolicy, DialedAddress, ExclusionScope},
    admission::WaitingOpenCounts,
    client_reports::ClientReports,
    handover::Predecessor,
    parking::ParkingStatistics,
    services::ServiceLimits,
    session::{ConnectorSession, SessionHandle},
    shared::ConnectorShared,
};
use self::{
    dispatcher::Dispatcher,
    inbox::{LinkCommand, Message},
    sweeps::{Sweep, Sweeps},
    teardowns::LostCircuits,
};
use crate::{
    Instant, Node,
    budget::Reservation,
    endpoint::CircuitKey,
    handshake_queue::{HandshakeQueue, HandshakeRequest},
    link::{Attachment, CellSource, Connection, Fill, Incoming, LinkEvent, LinkId, LinkTable, Tuning},
    wire::{CloseReason, CpuLoad, Lane, Payload, Reason, TRANSFER_HOP_INDEX, Teardown},
};

const HANDSHAKE_COST: Duration = Duration::from_micros(250);
const TICK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Clone)]
pub struct ConnectorConfig {
    pub buffer_limit: usize,
    /// At least 1. Every limit is for all workers together.
    pub worker_count: u8,
    /// How many relays to attach to.
    pub relay_count: usize,
    /// The lease of the streams whose service has none in the directory. It replaces the network's.
    pub roaming_timeout: Option<Duration>,
    /// The most descriptors that the process may have open. Parked sessions give way before it is reached.
    pub descriptor_limit: usize,
    pub max_streams_per_identity: usize,
    pub max_circuits_per_identity: usize,
    /// The services that this connector has a target for.
    pub services: BTreeMap<Name, ServiceLimits>,
    pub tuning: Tuning,
    /// With one, the connector starts as a standby, until [`Connector::take_over`].
    pub predecessor: Option<Predecessor>,
}

impl Default for ConnectorConfig {
    fn default() -> Self {
        Self {
            buffer_limit: 1 << 30,
            worker_count: 1,
            relay_count: 6,
            roaming_timeout: None,
            descriptor_limit: usize::MAX,
            max_streams_per_identity: 4096,
            max_circuits_per_identity: 1024,
            services: BTreeMap::new(),
            tuning: Tuning::default(),
            predecessor: None,
        }
    }
}

slotmap::new_key_type! {
    /// Names a circuit at the worker that has its link.
    pub struct LinkCircuitKey;
}

struct LinkCircuit {
    attachment: Attachment,
    state: CircuitState,
    /// One of `ConnectorShared::circuit_count`.
    _counted: Reservation,
}

enum CircuitState {
    /// The first handshake message, and whether streams wait for the circuit. A transfer has no message.
    Queued(Box<[u8]>, bool),
    Established(SessionHandle, CircuitKey),
}

/// One worker. Besides the steps of [`Node`], its driver serves each session from [`Self::poll_session`], and wakes for
/// [`Self::poll_inbox`].
pub struct Connector {
    shared: Arc<ConnectorShared>,
    worker_index: u8,
    rng: StdRng,
    pending_renewal: Option<renewal::PendingRenewal>,
    drain_announced_at: Option<Instant>,
    links: LinkTable<LinkCircuitKey>,
    circuits: SlotMap<LinkCircuitKey, LinkCircuit>,
    dispatcher: Dispatcher,
    /// Empty between calls.
    messages: Vec<Message>,
    handshakes: HandshakeQueue<LinkCircuitKey>,
    transfers: transfers::TransferQueue,
    lost_circuits: VecDeque<LostCircuits>,
    released_links: Vec<silent_links::ReleasedLink>,
    tick_at: Instant,
    /// When the throttle has a token for a waiting stream.
    admit_at: Instant,
    sweeps: Sweeps,
}

impl Connector {
    pub fn new(shared: Arc<ConnectorShared>, worker_index: u8, seed: [u8; 32]) -> Self {
        Self {
            worker_index,
            rng: StdRng::from_seed(seed),
            pending_renewal: None,
            drain_announced_at: None,
            links: LinkTable::for_connector(
                shared.allowances.clone(),
                shared.port.clone(),
                shared.gossip_budget.clone(),
            ),
            circuits: SlotMap::with_key(),
            dispatcher: Dispatcher::new(worker_index),
            messages: Vec::new(),
            handshakes: HandshakeQueue::new(HANDSHAKE_COST),
            transfers: Default::default(),
            lost_circuits: VecDeque::new(),
            released_links: Vec::new(),
            tick_at: Instant::ZERO,
            admit_at: Instant::NEVER,
            sweeps: Sweeps::default(),
            shared,
        }
    }

    pub fn shared(&self) -> &Arc<ConnectorShared> {
        &self.shared
    }

    pub fn worker_index(&self) -> u8 {
        self.worker_index
    }

    pub fn set_cpu_percent(&self, percent: u8) {
        self.shared.cpu_percents[usize::from(self.worker_index)].store(percent, Relaxed);
    }

    /// Adopts a newer directory for all workers, and starts to cut the streams that it no longer allows.
    pub fn apply_update(&mut self, now: Instant, update: Update) -> Result<(), DirectoryError> {
        self.shared.replace_directory(update)?;
        self.sweeps.start_sweep(Sweep::Directory);
        self.continue_sweeps(now);
        Ok(())
    }

    /// Runs `operation` under the session's lock.
    pub fn use_session<R>(&mut self, handle: &SessionHandle, operation: impl FnOnce(&mut ConnectorSession) -> R) -> R {
        self.dispatcher.use_session(handle, operation)
    }

    /// Does the same for the sessions of all workers, one at a time. A connector that still serves streams uses a sweep.
    pub fn use_all_sessions(&mut self, mut operation: impl FnMut(&mut ConnectorSession)) {
        self.shared.list_sessions().iter().for_each(|handle| self.use_session(handle, &mut operation));
    }

    /// Returns a session that has stream events or has been woken.
    pub fn poll_session(&mut self) -> Option<SessionHandle> {
        self.dispatcher.ready_sessions.pop_front()
    }

    pub fn has_ready_sessions(&self) -> bool {
        !self.dispatcher.ready_sessions.is_empty()
    }

    /// Returns whether [`Self::receive_messages`] has work, and otherwise arranges for the task to be woken when it has.
    pub fn poll_inbox(&self, context: &Context<'_>) -> bool {
        self.shared.inboxes[usize::from(self.worker_index)].poll_ready(context)
    }

    /// Handles what other workers and the sessions' wakers have asked for. [`Node::advance`] includes this.
    pub fn receive_messages(&mut self, now: Instant) {
        let mut messages = std::mem::take(&mut self.messages);
        self.shared.inboxes[usize::from(self.worker_index)].take_messages(&mut messages);
        for message in messages.drain(..) {
            match message {
                Message::Link(command) => self.run_link_command(command),
                Message::Serve(session) => self.dispatcher.ready_sessions.extend(session.upgrade().map(SessionHandle)),
                Message::Connect(session, key) => {
                    let Some(handle) = session.upgrade().map(SessionHandle) else { continue };
                    self.use_session(&handle, |session| session.start_connect(now, key));
                }
                Message::Refuse(session, key, now) => {
                    let Some(handle) = session.upgrade().map(SessionHandle) else { continue };
                    self.use_session(&handle, |session| session.refuse_stream(now, key, Reason::Busy));
                }
                Message::Evict(session) => {
                    let Some(handle) = session.upgrade().map(SessionHandle) else { continue };
                    self.use_session(&handle, |session| session.review_lease(now, Some(Reason::Evicted)));
                }
                Message::Admit => {}
                Message::Tick => self.tick_at = Instant::ZERO,
            }
        }
        self.messages = messages;
    }

    fn run_link_command(&mut self, command: LinkCommand) {
        match command {
            LinkCommand::WakeLane(attachment, lane) => self.links.wake_lane(attachment, lane),
            LinkCommand::Destroy(key, teardown) => {
                self.circuits
                    .remove(key)
                    .into_iter()
                    .for_each(|it| self.links.destroy_circuit(it.attachment, &teardown));
            }
        }
    }

    fn flush_link_commands(&mut self) {
        if !self.dispatcher.link_commands.is_empty() {
            let mut commands = std::mem::take(&mut self.dispatcher.link_commands);
            commands.drain(..).for_each(|command| self.run_link_command(command));
            self.dispatcher.link_commands = commands;
        }
    }

    fn run_tick(&mut self, now: Instant) {
        self.maintain_drain(now);
        if self.worker_index == 0 {
            self.maintain_shared_state(now);
        }
        self.review_released_links(now);
        self.maintain_attachments(now);
        self.send_renewal();
    }

    fn maintain_shared_state(&mut self, now: Instant) {
        let directory = self.shared.get_directory();
        self.shared.synchronization.lock().update(now, directory.as_deref());
        self.update_observations(now);
        self.expire_unjoined_circuits(now);
        self.shared.inherited_circuits.lock().remove_expired(now);
        self.shared.services.lock().admission.run_tick(now);
        self.shared.parking.lock().run_tick(now);
        self.sweeps.run_tick(now, &self.shared);
    }
}

impl Drop for Connector {
    /// Sessions refer to the shared state that lists them. Workers end together, so any of them breaks that cycle.
    fn drop(&mut self) {
        let registry = &mut *self.shared.registry.lock();
        (registry.clients, registry.sessions, *self.shared.statistics.lock()) = Default::default();
    }
}

impl Node for Connector {
    type Circuit = LinkCircuitKey;

    fn links(&mut self) -> &mut LinkTable<LinkCircuitKey> {
        self.flush_link_commands();
        &mut self.links
    }

    fn advance(&mut self, now: Instant) -> bool {
        self.receive_messages(now);
        self.links.handle_timeout(now);
        self.process_link_events(now);
        self.dispatcher.handle_timeout(now);
        if now >= self.tick_at {
            // Workers that share a thread also share this wakeup.
            self.tick_at = (now + Duration::from_micros(1)).round_up(TICK_INTERVAL);
            self.run_tick(now);
        }
        self.continue_sweeps(now);
        let has_more_work = self.admit_waiting_streams(now) | self.run_handshakes(now) | self.run_transfers(now);
        self.process_link_events(now);
        self.remove_lost_circuits(now) || has_more_work
    }

    fn next_deadline(&self) -> Instant {
        let is_idle = self.lost_circuits.is_empty() && self.sweeps.find_due_sweep().is_none();
        let own_deadline = if is_idle { self.tick_at.min(self.admit_at) } else { Instant::ZERO };
        own_deadline.min(self.links.next_deadline()).min(self.dispatcher.next_deadline())
    }

    fn poll_transmit(&mut self, now: Instant, link: LinkId, connection: Connection, buffer: &mut [u8]) -> usize {
        self.handshakes.record_time(now);
        self.flush_link_commands();
        let mut source = SessionCells { circuits: &self.circuits, dispatcher: &mut self.dispatcher };
        self.links.poll_transmit(now, link, connection, buffer, &mut source)
    }

    fn handle_incoming(
        &mut self,
        now: Instant,
        link: LinkId,
        incoming: Incoming<'_, LinkCircuitKey>,
    ) -> Result<(), CloseReason> {
        match incoming {
            Incoming::Cells { circuit, lane, load, payloads, .. } => match find_session(&self.circuits, circuit) {
                Some((handle, key)) => self.dispatcher.use_session(handle, |session| {
                    // A worker's rounds admit only the streams that they have time for, so a limit on their rate would
                    // leave it idle. That is the last resort.
                    let open_load = if self.links.is_overload_sustained(now) { CpuLoad::Overloaded } else { load };
                    session.engine.record_loads(now, key, load.max(self.links.get_cpu_load(now)), open_load);
                    if let Err(reason) = session.handle_cells(now, &mut self.links, key, lane, payloads) {
                        session.fail_circuit(now, key, reason);
                    }
                }),
                // No key exists yet that could have sealed them.
                None => {
                    self.destroy_circuit(now, circuit, &self.shared.record_circuit_failure(Reason::IntegrityFailure))
                }
            },
            Incoming::Create { id, hop_index: TRANSFER_HOP_INDEX, handshake, account, .. } => {
                self.handle_transfer((link, id), account, handshake)?;
            }
            Incoming::Create { id, hop_index, is_urgent, handshake, account } => {
                self.handle_create(now, link, id, HandshakeRequest { account, hop_index, is_urgent }, handshake)?;
            }
            Incoming::Destroyed { circuits, teardown } => self.queue_lost_circuits(now, circuits, teardown),
            Incoming::Violated { circuit, violation } => {
                self.destroy_circuit(now, circuit, &self.shared.record_circuit_failure(violation.into()));
            }
            Incoming::Notice { circuit, notice } => {
                if let Some((handle, key)) = find_session(&self.circuits, circuit) {
                    self.dispatcher.use_session(handle, |session| session.handle_notice(now, key, notice));
                }
            }
            Incoming::Welcome { worker_count } => self.handle_welcome(now, link, worker_count),
            Incoming::Gossip(gossip) => self.handle_gossip(now, link, *gossip),
            Incoming::Created { .. } | Incoming::Heartbeat(_) | Incoming::Update(_) => {}
        }
        Ok(())
    }

    fn handle_connection_shortage(&mut self, now: Instant) {
        self.shared.attachments.lock().check.discard_dials(now);
        self.close_silent_link(now);
    }

    fn handle_link_event(&mut self, now: Instant, id: LinkId, event: LinkEvent<LinkCircuitKey>) {
        if let LinkEvent::Silent = event {
            self.handle_link_silent(now, id);
        } else if let (LinkEvent::SilenceRetracted, Some(link)) = (&event, self.links.get(id)) {
            self.queue_retracted_circuits(now, link.circuits().collect());
        } else if let LinkEvent::Closed { link, reason, is_remote } = event {
            let teardown = link.create_teardown(now, Reason::ConnectorLinkLost, reason);
            let teardown = Teardown { reporter: Some(self.shared.identity.name().clone()), ..teardown };
            // In this order, the first worker cannot take a recovery for finished before it has begun.
            self.queue_lost_circuits(now, link.circuits().collect(), teardown);
            self.handle_link_closed(now, id, &link, reason, is_remote);
        }
    }
}

fn find_session(
    circuits: &SlotMap<LinkCircuitKey, LinkCircuit>,
    link_key: LinkCircuitKey,
) -> Option<(&SessionHandle, CircuitKey)> {
    match &circuits.get(link_key)?.state {
        CircuitState::Established(handle, key) => Some((handle, *key)),
        CircuitState::Queued(..) => None,
    }
}

/// A link pulls cells straight from their session, whichever worker serves that session's sockets.
struct SessionCells<'a> {
    circuits: &'a SlotMap<LinkCircuitKey, LinkCircuit>,
    dispatcher: &'a mut Dispatcher,
}

impl CellSource<LinkCircuitKey> for SessionCells<'_> {
    fn write_cells(&mut self, now: Instant, link_key: LinkCircuitKey, lane: Lane, cells: &mut [Payload]) -> Fill {
        let Some((handle, key)) = find_session(self.circuits, link_key) else { return Fill::NOTHING };
        self.dispatcher.use_session(handle, |session| session.engine.write_cells(now, key, lane, cells))
    }
}
