//! The client: chooses entry relays, builds circuits, and keeps each session on those that work.
//!
//! | Layer | Modules | State |
//! |---|---|---|
//! | Streams that have not opened | `requests`, `opens` | A `Request` each |
//! | Sessions and their circuits | `sessions`, `planning`, `builder`, `reviews`, `moves`, `failures`, `heartbeats` | A `SessionState` and a `CircuitState` each |
//! | Relays and links | `network` | `Network`, which sees no session |
//!
//! `api` is the driver's interface. Every other module is a part that owns its state and cannot reach the `Client`.

mod api;
mod budget;
mod builder;
mod endorsements;
mod failures;
mod health;
mod heartbeats;
mod jitter;
mod moves;
mod network;
mod observations;
mod opens;
mod pings;
mod planning;
mod prebuilds;
mod presence;
mod refusals;
mod relay_reports;
mod requests;
mod retries;
mod reviews;
mod risk;
mod sessions;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use slotmap::SecondaryMap;
use weir_directory::{Directory, GroupId, Identity};

pub(crate) use self::api::SessionActivity;
use self::{
    api::SampleReply,
    builder::CircuitState,
    endorsements::Endorsements,
    failures::add_transit_time,
    network::{LinkDemand, Network},
    pings::Pings,
    prebuilds::SiteHistory,
    relay_reports::RelayReports,
    requests::{Request, Route},
    sessions::SessionState,
};
pub use self::{
    api::{ClientSnapshot, LinkSnapshot, ProcessRecord, SessionSnapshot},
    moves::SubflowStatistics,
    pings::PingResult,
};
use crate::{
    Instant, Node,
    budget::Budget,
    endpoint::{
        CircuitKey, Engine, MemoryAccount, SessionEvent, SessionKey, SignalHandler, StreamEvent, StreamKey,
        relay_check::MIN_STALL,
    },
    handshake::StaticKey,
    link::{Connection, Incoming, LinkEvent, LinkId, LinkTable, Tuning},
    time::TimerQueue,
    wire::{AccountId, CloseReason, Gossip, Lane, Message, Payload, Reason, Signal, Teardown, Violation, read_message},
};

const SETTLED_TICK_INTERVAL: Duration = Duration::from_secs(5);
/// Answers wake whatever waits for a spare link, statuses or a build that is not urgent. This finds their timeouts.
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Clone)]
pub struct ClientConfig {
    pub buffer_limit: usize,
    /// Shortens the leases that connectors give to this client's streams.
    pub roaming_timeout: Option<Duration>,
    /// How long the circuits to a site stay ready after its last stream.
    pub idle_circuit_timeout: Duration,
    /// Keep further circuits ready for each session, for hedges, copies and moves.
    pub standby_circuits: bool,
    /// On a long access link, keep a circuit ready to the sites that are likely to be used next.
    pub prebuilt_circuits: bool,
    pub tuning: Tuning,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            buffer_limit: 256 << 20,
            roaming_timeout: None,
            idle_circuit_timeout: Duration::from_secs(15 * 60),
            standby_circuits: true,
            prebuilt_circuits: true,
            tuning: Tuning::default(),
        }
    }
}

pub struct Client {
    config: ClientConfig,
    identity: Arc<Identity>,
    static_key: StaticKey,
    /// From a relay that has refused the credential as outdated, until the driver takes them.
    newer_controllers: Option<Vec<String>>,
    account: AccountId,
    /// See [`Self::set_process`].
    process: u64,
    is_record_changed: bool,
    groups: Vec<GroupId>,
    /// A relay's wall clock, and when it was read.
    relay_clock: Option<(u64, Instant)>,

    network: Network,
    /// The directory that the statuses, sessions and requests were last checked against.
    applied_directory: Option<Arc<Directory>>,
    engine: Engine,
    circuits: SecondaryMap<CircuitKey, CircuitState>,
    sessions: SecondaryMap<SessionKey, SessionState>,
    routes: BTreeMap<Route, Vec<SessionKey>>,
    /// Streams that have not opened yet.
    requests: SecondaryMap<StreamKey, Request>,
    /// Streams without a session, whose refusal a relay's newer directory may prevent.
    unresolved_streams: Vec<StreamKey>,
    site_history: SiteHistory,
    endorsements: Endorsements,
    relay_reports: RelayReports,
    session_timers: TimerQueue<SessionKey>,
    /// For streams that have no session yet.
    memory_account: MemoryAccount,
    build_count: usize,
    pings: Pings,
    sample_replies: Vec<SampleReply>,
    subflow_statistics: SubflowStatistics,
    advanced_at: Instant,
    /// The latest time for the next call of `advance`, unless this process is stopped.
    due_at: Instant,
}

impl Client {
    pub fn new(
        identity: Arc<Identity>,
        directory: Arc<Directory>,
        config: ClientConfig,
        account: AccountId,
        seed: [u8; 32],
    ) -> Self {
        Self::with_rng(identity, directory, config, account, StdRng::from_seed(seed))
    }

    pub fn with_rng(
        identity: Arc<Identity>,
        directory: Arc<Directory>,
        config: ClientConfig,
        account: AccountId,
        rng: StdRng,
    ) -> Self {
        let engine = Engine::new(Budget::new(config.buffer_limit), true);
        Self {
            account,
            process: 0,
            is_record_changed: false,
            static_key: StaticKey::new(identity.keys.agreement),
            groups: identity.credential().groups.clone(),
            identity,
            newer_controllers: None,
            relay_clock: None,
            memory_account: engine.create_account(),
            engine,
            network: Network::new(directory, config.tuning, rng),
            applied_directory: None,
            circuits: SecondaryMap::new(),
            sessions: SecondaryMap::new(),
            routes: BTreeMap::new(),
            requests: SecondaryMap::new(),
            unresolved_streams: Vec::new(),
            site_history: SiteHistory::default(),
            endorsements: Endorsements::default(),
            relay_reports: RelayReports::default(),
            session_timers: TimerQueue::default(),
            build_count: 0,
            pings: Pings::default(),
            sample_replies: Vec::new(),
            subflow_statistics: SubflowStatistics::default(),
            advanced_at: Instant::ZERO,
            due_at: Instant::NEVER,
            config,
        }
    }

    /// A running client advances at least once in each `SETTLED_TICK_INTERVAL`.
    fn detect_suspension(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.advanced_at, now) > SETTLED_TICK_INTERVAL + TIMEOUT_CHECK_INTERVAL {
            self.network.resumed_at = now;
        }
    }

    fn get_timer_deadline(&self) -> Instant {
        self.network.tick_at.min(self.network.links.next_deadline())
    }

    fn update_margin(&mut self, now: Instant) {
        if self.network.jitter.update_margin(now) {
            self.wake_all_sessions(now);
        }
        self.network.links.set_reply_margin(self.network.jitter.margin());
    }

    fn run_tick(&mut self, now: Instant) {
        self.apply_directory(now);
        self.network.remove_expired(now);
        self.update_margin(now);
        self.update_heartbeats(now);
        self.record_session_use(now);
        let preferred = self.sessions.keys().next().and_then(|key| self.engine.sessions[key].preferred());
        let demand = LinkDemand {
            has_sessions: !self.sessions.is_empty(),
            is_urgent: self.sessions.keys().any(|key| now >= self.get_urgent_time(now, key)),
            has_outage: self.engine.sessions.values().any(|it| it.outage().is_some() && !it.streams.is_empty()),
            path: preferred.and_then(|subflow| self.circuits[subflow.circuit].path.as_ref()),
        };
        let entries_due_at = self.network.maintain_entries(now, demand);
        let requests_due_at = self.maintain_requests(now);
        let is_settled = self.maintain_lookups(now) & self.pings.advance(now, &self.network, &mut self.engine);
        self.network.tick_at = match is_settled {
            false => self.network.jitter.get_poll_time(now),
            true if self.network.attempts.is_congested(now) => {
                self.network.attempts.get_congestion_end().min(now + SETTLED_TICK_INTERVAL)
            }
            true => now + SETTLED_TICK_INTERVAL,
        }
        .min(entries_due_at.min(requests_due_at));
    }

    /// Something that any session may be waiting for has changed.
    fn wake_all_sessions(&mut self, now: Instant) {
        self.sessions.keys().collect::<Vec<_>>().into_iter().for_each(|key| self.wake_session(key, now));
    }

    fn handle_answer(&mut self, now: Instant, link: LinkId, mut answer: Gossip) {
        self.network.store_answer(now, link, &self.identity, &mut answer);
        self.apply_directory(now);
        self.update_margin(now);
        self.record_observations(now, link, &answer);
        (self.groups, self.relay_clock) = (answer.groups, Some((answer.unix_time, now)));
        if self.network.finish_query(now, link, answer.is_draining) {
            self.resolve_streams(now);
            self.maintain_lookups(now);
        }
        self.continue_waiting_builds(now, link);
        self.continue_reviews(now);
    }

    /// Returns whether no lookup and no deferred stream waits.
    fn maintain_lookups(&mut self, now: Instant) -> bool {
        self.network.query_directory(now, self.identity.credential(), self.get_latest_lookup_time(now))
    }

    /// An error ends the circuit.
    fn handle_cells(&mut self, now: Instant, key: CircuitKey, lane: Lane, cells: &mut [Payload]) -> Result<(), Reason> {
        let mut run = self.engine.start_run(&mut self.network.links, key, lane, cells)?;
        while let Some(body) = self.engine.read_body(key, &mut run)? {
            self.handle_body(now, key, lane, body.layer_index, &body.bytes)?;
        }
        if let Some(state) = self.circuits.get(key) {
            self.review_quiet_session(now, state.session);
        }
        Ok(())
    }

    fn handle_body(
        &mut self,
        now: Instant,
        key: CircuitKey,
        lane: Lane,
        hop_index: usize,
        mut body: &[u8],
    ) -> Result<(), Reason> {
        let is_from_connector = hop_index == usize::from(crate::handshake::CONNECTOR_HOP_INDEX);
        while let Some((message, data)) = read_message(&mut body)? {
            match message {
                Message::Pong { sent_at }
                    if let path = self.circuits.get(key).and_then(|state| state.path.as_ref())
                        && (self.pings.record_pong(now, (key, Instant::from_micros(sent_at)), path, hop_index)
                            || !is_from_connector) => {}
                Message::Extended { handshake } if !is_from_connector => {
                    self.handle_reply(now, key, hop_index + 1, handshake)?
                }
                Message::Sample { round, sample } => {
                    self.record_sample_reply(SampleReply { circuit: key, hop_index, round, sample: *sample });
                }
                Message::Unknown => {}
                // Only the connector's layer may speak about the session.
                _ if !is_from_connector => return Err(Violation::UnexpectedMessage.into()),
                Message::Endorsement(signed) if let Some(session) = self.circuits.get(key).map(|it| it.session) => {
                    self.endorsements.record_answer(
                        now,
                        &self.network.directory,
                        &self.engine.sessions[session],
                        signed.as_deref(),
                    );
                    self.release_opens(now, session);
                }
                message => self.handle_message(now, key, lane, message, data)?,
            }
        }
        Ok(())
    }
}

impl SignalHandler for Client {
    fn get_engine(&mut self) -> &mut Engine {
        &mut self.engine
    }

    fn intercept_signal(&mut self, now: Instant, session: SessionKey, signal: Signal) -> Option<Signal> {
        match signal {
            Signal::End { stream, outcome, .. } if self.retry_refused_stream(now, session, stream, outcome) => None,
            signal => Some(signal),
        }
    }

    fn fail_session(&mut self, now: Instant, session: SessionKey, violation: Violation) {
        tracing::warn!(event = "circuit_failed", reason = Reason::from(violation).code(), detail = %violation);
        self.abandon_session(now, session, violation.into());
    }
}

impl Node for Client {
    type Circuit = CircuitKey;

    fn links(&mut self) -> &mut LinkTable<CircuitKey> {
        self.engine.flush_wakes(&mut self.network.links);
        &mut self.network.links
    }

    fn advance(&mut self, now: Instant) -> bool {
        self.detect_suspension(now);
        // A deadline may have been canceled since the last call, or have been set in the past.
        let lateness = now - self.due_at.max(self.get_timer_deadline());
        self.network.jitter.record_lateness(now, lateness);
        self.network.links.update_shared_delay(now);
        self.network.links.handle_timeout(now);
        self.process_link_events(now);
        self.network.check.update_contact(now, self.network.is_online(), lateness >= MIN_STALL);
        self.engine.handle_timeout(now);
        self.network.check_alternatives(now);
        if now >= self.network.tick_at {
            self.run_tick(now);
        }
        while let Some((key, event)) = self.engine.session_events.pop_front() {
            if let SessionEvent::Sample(..) | SessionEvent::Recovered = event {
                self.release_opens(now, key);
            }
            self.handle_session_event(now, key, event);
        }
        while let Some((deadline, key)) = self.session_timers.pop_expired(now) {
            if let Some(state) = self.sessions.get_mut(key).filter(|state| state.queued_deadline == deadline) {
                state.queued_deadline = Instant::NEVER;
                self.maintain_session(now, key);
            }
        }
        self.network.send_queries(now, |site| {
            self.sessions.iter().any(|(key, it)| it.route.site == *site && self.engine.sessions[key].outage().is_some())
        });
        self.process_link_events(now);
        self.due_at = self.get_timer_deadline().max(now);
        false
    }

    fn next_deadline(&self) -> Instant {
        let own_deadline = if self.engine.session_events.is_empty() { self.network.tick_at } else { Instant::ZERO };
        let own_deadline = own_deadline.min(self.session_timers.next_deadline());
        own_deadline
            .min(self.network.get_overdue_time())
            .min(self.network.links.next_deadline())
            .min(self.engine.next_deadline())
    }

    fn poll_transmit(&mut self, now: Instant, link: LinkId, connection: Connection, buffer: &mut [u8]) -> usize {
        self.engine.flush_wakes(&mut self.network.links);
        let size = self.network.links.poll_transmit(now, link, connection, buffer, &mut self.engine);
        // A write can cancel the deadline, and its time would then pass without a stall.
        self.due_at = self.due_at.max(self.get_timer_deadline());
        size
    }

    fn handle_incoming(
        &mut self,
        now: Instant,
        link: LinkId,
        incoming: Incoming<'_, CircuitKey>,
    ) -> Result<(), CloseReason> {
        let mut failure = None;
        match incoming {
            Incoming::Cells { circuit, lane, load, payloads, .. } => {
                self.engine.record_path_load(now, circuit, load);
                self.network.attempts.record_mark(now, load, &mut self.network.rng);
                failure = self.handle_cells(now, circuit, lane, payloads).err().map(|reason| (circuit, reason));
            }
            Incoming::Created { circuit, handshake } => {
                failure = self.handle_reply(now, circuit, 0, handshake).err().map(|reason| (circuit, reason));
            }
            Incoming::Violated { circuit, violation } => failure = Some((circuit, violation.into())),
            Incoming::Notice { circuit, notice } => self.handle_notice(now, circuit, notice),
            Incoming::Destroyed { circuits, teardown } => {
                let teardown =
                    add_transit_time(self.network.links.get(link).expect("the link has just delivered this"), teardown);
                circuits.into_iter().for_each(|circuit| self.handle_circuit_lost(now, circuit, &teardown));
            }
            Incoming::Welcome { .. } => {
                if self.network.handle_welcome(now, link) {
                    self.wake_all_sessions(now);
                }
                self.continue_reviews(now);
            }
            Incoming::Gossip(gossip) if gossip.is_notification => self.handle_notification(now, link),
            Incoming::Gossip(gossip) => self.handle_answer(now, link, *gossip),
            Incoming::Update(update) => {
                self.network.handle_update(&self.identity, *update);
                self.apply_directory(now);
            }
            Incoming::Heartbeat(_) => {}
            Incoming::Create { .. } => return Err(CloseReason::Protocol(Violation::UnexpectedFrame)),
        }
        if let Some((circuit, reason)) = failure {
            tracing::warn!(event = "circuit_failed", reason = reason.code(), detail = %reason);
            self.handle_circuit_lost(now, circuit, &Teardown::new(reason));
        }
        Ok(())
    }

    fn handle_connection_shortage(&mut self, now: Instant) {
        self.network.check.discard_dials(now);
        self.network.close_useless_link(now);
    }

    fn handle_link_event(&mut self, now: Instant, id: LinkId, event: LinkEvent<CircuitKey>) {
        self.network.request_tick();
        self.wake_all_sessions(now);
        match event {
            LinkEvent::Connected => self.network.handle_entry_connected(now, id),
            LinkEvent::Revived => self.handle_entry_revived(now, id),
            LinkEvent::SilenceRetracted => self.handle_silence_retracted(now, id),
            LinkEvent::Silent => self.handle_link_silent(now, id),
            LinkEvent::Closed { link, reason, is_remote } => {
                link.refusal_head.iter().for_each(|head| self.record_refusal_head(head));
                self.network.handle_entry_closed(now, id, &link, reason, is_remote);
                let circuit_reason = match reason {
                    CloseReason::Refused(error) => Reason::Refused(error),
                    CloseReason::Silent => Reason::ClientLinkSilent,
                    _ => Reason::ClientLinkLost,
                };
                let teardown = add_transit_time(&link, link.create_teardown(now, circuit_reason, reason));
                link.circuits().for_each(|circuit| self.handle_circuit_lost(now, circuit, &teardown));
            }
        }
    }
}

impl Client {
    pub fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }

    pub fn poll_stream_event(&mut self) -> Option<StreamEvent> {
        let mut event = self.engine.poll_event()?;
        self.finish_request(&mut event);
        Some(event)
    }
}
