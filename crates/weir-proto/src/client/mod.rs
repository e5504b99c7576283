//! The client: chooses entry relays, builds circuits, and keeps each session on one that works.

mod blame;
mod builder;
mod entries;
mod failover;
mod improvement;
mod inspect;
mod routing;
mod sessions;
mod spare;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use slotmap::SecondaryMap;
use weir_directory::{AdmissionError, Directory, GroupId, Identity, Name, StatusTable};

pub use self::inspect::{ClientSnapshot, LinkSnapshot, PingResult, SessionSnapshot};
use self::{
    builder::CircuitState,
    entries::Entries,
    failover::date_teardown,
    inspect::Ping,
    routing::{Request, Route},
    sessions::SessionState,
};
use crate::{
    Instant, Node,
    endpoint::{CircuitKey, EndpointNode, Engine, SessionKey, StreamEvent, StreamKey},
    handshake::StaticKey,
    link::{Connection, Incoming, LinkEvent, LinkId, LinkTable, Tuning},
    wire::{AccountId, CloseReason, Lane, Message, Payload, Reason, Teardown, Violation, read_message},
};

/// While anything is being dialed, built or resumed.
const BUSY_TICK_INTERVAL: Duration = Duration::from_millis(50);
const SETTLED_TICK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Clone)]
pub struct ClientConfig {
    pub buffer_limit: usize,
    /// How long streams are held while this client's own network is down.
    pub roaming_timeout: Duration,
    /// How long the circuits to a site stay ready after its last stream.
    pub idle_circuit_timeout: Duration,
    /// Keep a second circuit ready for each session, so that a relay failure costs one round trip.
    pub standby_circuits: bool,
    pub tuning: Tuning,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            buffer_limit: 256 << 20,
            roaming_timeout: Duration::from_secs(60),
            idle_circuit_timeout: Duration::from_secs(15 * 60),
            standby_circuits: true,
            tuning: Tuning::default(),
        }
    }
}

pub struct Client {
    config: ClientConfig,
    identity: Arc<Identity>,
    static_key: StaticKey,
    rng: StdRng,
    account: AccountId,
    directory: Arc<Directory>,
    statuses: StatusTable,
    groups: Vec<GroupId>,
    /// Why the network last refused this client's credential. A link that is admitted clears it.
    refusal: Option<AdmissionError>,
    /// A relay's wall clock, and when it was read.
    relay_clock: Option<(u64, Instant)>,

    links: LinkTable<CircuitKey>,
    engine: Engine,
    entries: Entries,
    circuits: SecondaryMap<CircuitKey, CircuitState>,
    sessions: SecondaryMap<SessionKey, SessionState>,
    routes: BTreeMap<Route, Vec<SessionKey>>,
    /// Streams that have not opened yet.
    requests: SecondaryMap<StreamKey, Request>,
    /// Streams whose service is not in the directory, waiting for a relay's newer one.
    unresolved_streams: Vec<StreamKey>,
    /// Relays and connectors to avoid, and until when.
    penalties: BTreeMap<Name, Instant>,
    /// Sites that had no attached connector, and until when they are polled instead of built to.
    offline_sites: BTreeMap<Name, Instant>,
    /// The reporter and the neighbor in the last teardown for a link between relays.
    last_failed_link: Option<(Name, Name)>,
    /// Sessions to look at in the next `advance`.
    changed_sessions: Vec<SessionKey>,
    build_count: usize,
    pings: Vec<Ping>,
    tick_at: Instant,
}

impl Client {
    pub fn new(identity: Arc<Identity>, directory: Arc<Directory>, config: ClientConfig, seed: [u8; 32]) -> Self {
        let mut rng = StdRng::from_seed(seed);
        Self {
            account: AccountId(rng.random()),
            static_key: StaticKey::new(identity.keys.agreement),
            groups: identity.credential().groups.clone(),
            identity,
            rng,
            directory,
            statuses: StatusTable::default(),
            refusal: None,
            relay_clock: None,
            links: LinkTable::for_client(),
            engine: Engine::new(config.buffer_limit),
            entries: Entries::default(),
            circuits: SecondaryMap::new(),
            sessions: SecondaryMap::new(),
            routes: BTreeMap::new(),
            requests: SecondaryMap::new(),
            unresolved_streams: Vec::new(),
            penalties: BTreeMap::new(),
            offline_sites: BTreeMap::new(),
            last_failed_link: None,
            changed_sessions: Vec::new(),
            build_count: 0,
            pings: Vec::new(),
            tick_at: Instant::ZERO,
            config,
        }
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// Adopts a directory that reached this client another way, if it is newer.
    pub fn set_directory(&mut self, directory: Arc<Directory>) {
        if directory.version() > self.directory.version() {
            self.directory = directory;
            self.request_tick();
        }
    }

    /// Adopts a renewed credential for new links and circuits.
    pub fn set_identity(&mut self, identity: Arc<Identity>) {
        self.static_key = StaticKey::new(identity.keys.agreement);
        (self.identity, self.refusal) = (identity, None);
        self.entries.clear_backoffs();
        self.request_tick();
    }

    pub fn refusal(&self) -> Option<AdmissionError> {
        self.refusal
    }

    fn request_tick(&mut self) {
        self.tick_at = Instant::ZERO;
    }

    fn penalize(&mut self, name: &Name, until: Instant) {
        let penalty = self.penalties.entry(name.clone()).or_default();
        *penalty = until.max(*penalty);
    }

    fn is_penalized(&self, now: Instant, name: &Name) -> bool {
        self.penalties.get(name).is_some_and(|&until| now < until)
    }

    fn run_tick(&mut self, now: Instant) {
        self.penalties.retain(|_, until| now < *until);
        self.offline_sites.retain(|_, until| now < *until);
        self.statuses.remove_expired(crate::relay::get_uptime(now));
        self.changed_sessions.clear();
        let mut is_settled = self.maintain_entries(now);
        for key in self.sessions.keys().collect::<Vec<_>>() {
            is_settled &= self.maintain_session(now, key);
        }
        self.update_heartbeats();
        is_settled &= self.maintain_requests(now) & self.maintain_pings(now);
        self.tick_at = now + if is_settled { SETTLED_TICK_INTERVAL } else { BUSY_TICK_INTERVAL };
        self.tick_at = self.tick_at.min(self.get_next_standby_time(now));
    }

    /// An error ends the circuit.
    fn handle_cells(&mut self, now: Instant, key: CircuitKey, lane: Lane, cells: &mut [Payload]) -> Result<(), Reason> {
        let mut run = self.engine.start_run(&mut self.links, key, lane, cells)?;
        while let Some(body) = self.engine.read_body(key, &mut run)? {
            self.handle_body(now, key, body.layer_index, &body.bytes)?;
        }
        Ok(())
    }

    fn handle_body(&mut self, now: Instant, key: CircuitKey, hop_index: usize, mut body: &[u8]) -> Result<(), Reason> {
        let is_from_connector = hop_index == usize::from(crate::handshake::CONNECTOR_HOP_INDEX);
        while let Some((message, data)) = read_message(&mut body)? {
            match message {
                Message::Pong { sent_at } if self.record_pong(now, key, hop_index, sent_at) || !is_from_connector => {}
                Message::Extended { handshake } if !is_from_connector => {
                    self.handle_reply(now, key, hop_index + 1, handshake)?
                }
                // Only the connector's layer may speak about streams.
                _ if !is_from_connector => return Err(Violation::UnexpectedMessage.into()),
                Message::Activated { epoch, is_known, dropped_below } => {
                    self.handle_activated(now, key, epoch, is_known.then_some(dropped_below))
                }
                Message::Interrupted { epoch, cause } => self.handle_interrupted(now, key, epoch, &cause),
                Message::End { stream, outcome, .. } if self.retry_refused_stream(now, key, stream, outcome) => {}
                message => self.engine.handle_message(now, key, message, data, true)?,
            }
        }
        Ok(())
    }
}

impl Node for Client {
    type Circuit = CircuitKey;

    fn links(&mut self) -> &mut LinkTable<CircuitKey> {
        self.engine.flush_wakes(&mut self.links);
        &mut self.links
    }

    fn advance(&mut self, now: Instant) -> bool {
        self.links.handle_timeout(now);
        self.process_link_events(now);
        self.engine.handle_timeout(now);
        self.check_alternatives(now);
        if now >= self.tick_at {
            self.run_tick(now);
        }
        while let Some(key) = self.changed_sessions.pop() {
            if !self.maintain_session(now, key) {
                self.tick_at = self.tick_at.min(now + BUSY_TICK_INTERVAL);
            }
        }
        self.send_queries(now);
        self.process_link_events(now);
        false
    }

    fn next_deadline(&self) -> Instant {
        let own_deadline = if self.changed_sessions.is_empty() { self.tick_at } else { Instant::ZERO };
        own_deadline.min(self.get_overdue_time()).min(self.links.next_deadline()).min(self.engine.next_deadline())
    }

    fn poll_transmit(&mut self, now: Instant, link: LinkId, connection: Connection, buffer: &mut [u8]) -> usize {
        self.engine.flush_wakes(&mut self.links);
        self.links.poll_transmit(now, link, connection, buffer, &mut self.engine)
    }

    fn handle_incoming(
        &mut self,
        now: Instant,
        link: LinkId,
        incoming: Incoming<'_, CircuitKey>,
    ) -> Result<(), CloseReason> {
        let mut failure = None;
        match incoming {
            Incoming::Cells { circuit, lane, payloads } => {
                failure = self.handle_cells(now, circuit, lane, payloads).err().map(|reason| (circuit, reason));
            }
            Incoming::Created { circuit, handshake } => {
                failure = self.handle_reply(now, circuit, 0, handshake).err().map(|reason| (circuit, reason));
            }
            Incoming::Violated { circuit, violation } => failure = Some((circuit, violation.into())),
            Incoming::Notice { circuit, notice } => self.handle_notice(now, circuit, notice),
            Incoming::Destroyed { circuits, teardown } => {
                let failed_at = self.links.get(link).map_or(now, |link| date_teardown(now, link, &teardown));
                circuits.into_iter().for_each(|circuit| self.handle_circuit_lost(now, circuit, &teardown, failed_at));
            }
            Incoming::Welcome { .. } => self.handle_welcome(link),
            Incoming::Gossip(gossip) => self.handle_gossip(now, link, *gossip),
            Incoming::Heartbeat(_) => {}
            Incoming::Create { .. } => return Err(CloseReason::Protocol(Violation::UnexpectedFrame)),
        }
        if let Some((circuit, reason)) = failure {
            tracing::warn!(event = "circuit_failed", reason = reason.code(), detail = %reason);
            self.handle_circuit_lost(now, circuit, &Teardown::new(reason), now);
        }
        Ok(())
    }

    fn handle_link_event(&mut self, now: Instant, id: LinkId, event: LinkEvent<CircuitKey>) {
        self.request_tick();
        match event {
            LinkEvent::Connected | LinkEvent::Revived => {}
            LinkEvent::Silent => self.handle_link_silent(now, id),
            LinkEvent::Closed { link, reason, is_remote } => {
                self.handle_entry_closed(now, id, &link, reason, is_remote);
                let circuit_reason = match reason {
                    CloseReason::Refused(error) => Reason::Refused(error),
                    CloseReason::Silent => Reason::ClientLinkSilent,
                    _ => Reason::ClientLinkLost,
                };
                let teardown = link.create_teardown(now, circuit_reason, reason);
                let failed_at = date_teardown(now, &link, &teardown);
                link.circuits().for_each(|circuit| self.handle_circuit_lost(now, circuit, &teardown, failed_at));
            }
        }
    }
}

impl EndpointNode for Client {
    fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }

    fn poll_stream_event(&mut self) -> Option<StreamEvent> {
        let event = self.engine.poll_event()?;
        if let StreamEvent::Opened(key) | StreamEvent::Closed(key, ..) = event {
            self.requests.remove(key);
        }
        Some(event)
    }
}
