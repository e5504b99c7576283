//! The connector: the last hop of every circuit, and the endpoint that faces the services.

mod attachments;
mod outages;
mod renewal;
mod report;
mod services;
mod sessions;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use slotmap::SecondaryMap;
use weir_directory::{Directory, DirectoryError, Identity, Name, Scope, UnixSeconds, Update};

pub use self::services::ServiceLimits;
use self::{
    attachments::Attachments,
    outages::LostCircuits,
    services::Services,
    sessions::{CircuitState, ClientState, SessionState},
};
use crate::{
    Instant, Node,
    endpoint::{CircuitKey, EndpointNode, Engine, SessionKey, StreamEvent},
    handshake::{CONNECTOR_HOP_INDEX, StaticKey},
    handshake_queue::{HandshakeQueue, HandshakeRequest},
    link::{Connection, Incoming, LinkEvent, LinkId, LinkTable, Tuning},
    relay::Synchronization,
    wire::{CloseReason, Notice, Reason, Teardown},
};

/// Thousands of streams and sessions have timers, and a wakeup for each would cost more than their work.
const ENGINE_TIMER_STEP: Duration = Duration::from_millis(4);
const HANDSHAKE_COST: Duration = Duration::from_micros(250);
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Clone)]
pub struct ConnectorConfig {
    pub buffer_limit: usize,
    /// How many relays to attach to.
    pub relay_count: usize,
    /// How long streams are held while their client's own network is down.
    pub roaming_timeout: Duration,
    pub max_streams_per_identity: usize,
    pub max_circuits_per_identity: usize,
    /// The services that this connector has a target for.
    pub services: BTreeMap<Name, ServiceLimits>,
    pub tuning: Tuning,
}

impl Default for ConnectorConfig {
    fn default() -> Self {
        Self {
            buffer_limit: 1 << 30,
            relay_count: 6,
            roaming_timeout: Duration::from_secs(60),
            max_streams_per_identity: 4096,
            max_circuits_per_identity: 1024,
            services: BTreeMap::new(),
            tuning: Tuning::default(),
        }
    }
}

pub struct Connector {
    config: ConnectorConfig,
    identity: Arc<Identity>,
    static_key: StaticKey,
    rng: StdRng,
    directory: Option<Arc<Directory>>,
    synchronization: Synchronization,
    pending_renewal: Option<renewal::PendingRenewal>,
    is_draining: bool,
    unix_time: UnixSeconds,
    cpu_percent: u8,

    links: LinkTable<CircuitKey>,
    engine: Engine,
    attachments: Attachments,
    services: Services,
    circuits: SecondaryMap<CircuitKey, CircuitState>,
    sessions: SecondaryMap<SessionKey, SessionState>,
    /// Established circuits in order of creation, from the oldest that has not joined its session.
    unjoined_circuits: VecDeque<(Instant, CircuitKey)>,
    clients: BTreeMap<Name, ClientState>,
    handshakes: HandshakeQueue<CircuitKey>,
    lost_circuits: VecDeque<LostCircuits>,
    /// Sessions that have an outage.
    held_sessions: BTreeSet<SessionKey>,
    /// `Some` after the loss of all links, as when every relay restarts, for as long as sessions are held. Until that
    /// time their clients are known to be returning, so that a path is expected for the rest.
    recovering_until: Option<Instant>,
    tick_at: Instant,
    sweep_at: Instant,
}

impl Connector {
    pub fn new(
        now: Instant,
        identity: Arc<Identity>,
        directory: Option<Arc<Directory>>,
        config: ConnectorConfig,
        seed: [u8; 32],
    ) -> Self {
        Self {
            static_key: StaticKey::new(identity.keys.agreement),
            identity,
            rng: StdRng::from_seed(seed),
            directory,
            synchronization: Synchronization::new(now, None),
            pending_renewal: None,
            is_draining: false,
            unix_time: now.as_micros() / 1_000_000,
            cpu_percent: 0,
            links: LinkTable::for_connector(),
            engine: Engine::new(config.buffer_limit, false),
            attachments: Attachments::default(),
            services: Services::default(),
            circuits: SecondaryMap::new(),
            sessions: SecondaryMap::new(),
            unjoined_circuits: VecDeque::new(),
            clients: BTreeMap::new(),
            handshakes: HandshakeQueue::new(HANDSHAKE_COST),
            lost_circuits: VecDeque::new(),
            held_sessions: BTreeSet::new(),
            recovering_until: None,
            tick_at: now,
            sweep_at: now,
            config,
        }
    }

    pub fn directory(&self) -> Option<&Arc<Directory>> {
        self.directory.as_ref()
    }

    /// Adopts a newer directory, and cuts the streams that it no longer allows.
    pub fn apply_update(&mut self, now: Instant, update: Update) -> Result<(), DirectoryError> {
        let directory = Directory::apply_update(self.directory.as_deref(), &self.identity.chain, Scope::Full, update)?;
        tracing::info!(event = "directory_updated", version = directory.version());
        self.directory = Some(Arc::new(directory));
        self.enforce_directory(now);
        self.tick_at = now;
        Ok(())
    }

    /// The controller has confirmed that this connector's directory is current.
    pub fn mark_synchronized(&mut self) {
        self.synchronization.record_controller(self.directory.as_deref());
    }

    pub fn is_synchronized(&self) -> bool {
        self.synchronization.is_synchronized()
    }

    pub fn session_count(&self) -> usize {
        self.sessions.len()
    }

    pub fn set_unix_time(&mut self, unix_time: UnixSeconds) {
        self.unix_time = unix_time;
    }

    pub fn set_cpu_percent(&mut self, percent: u8) {
        self.cpu_percent = percent;
    }

    /// Sends new streams to other replicas. Open streams cannot move, because their sockets are in this process.
    pub fn start_draining(&mut self) {
        self.is_draining = true;
        for circuit in self.engine.circuits.values() {
            self.links.send_notice(circuit.attachment, Notice::Draining { hop_index: CONNECTOR_HOP_INDEX });
        }
    }

    fn create_teardown(&self, reason: Reason) -> Teardown {
        Teardown::reported_by(reason, self.identity.name())
    }
}

impl Node for Connector {
    type Circuit = CircuitKey;

    fn links(&mut self) -> &mut LinkTable<CircuitKey> {
        self.engine.flush_wakes(&mut self.links);
        &mut self.links
    }

    fn advance(&mut self, now: Instant) -> bool {
        self.links.handle_timeout(now);
        self.process_link_events(now);
        self.engine.handle_timeout(now);
        if now >= self.tick_at {
            self.tick_at = now + TICK_INTERVAL;
            self.synchronization.update(now, self.directory.as_deref());
            self.expire_sessions(now);
            self.maintain_attachments(now);
            self.publish_status(now);
            self.send_renewal();
        }
        if now >= self.sweep_at {
            self.sweep_at = now + SWEEP_INTERVAL;
            self.sweep_sessions(now);
        }
        let has_more_handshakes = self.run_handshakes(now);
        self.process_link_events(now);
        self.remove_lost_circuits(now) || has_more_handshakes
    }

    fn next_deadline(&self) -> Instant {
        let own_deadline = if self.lost_circuits.is_empty() { self.tick_at } else { Instant::ZERO };
        own_deadline.min(self.links.next_deadline()).min(self.engine.next_deadline().round_up(ENGINE_TIMER_STEP))
    }

    fn poll_transmit(&mut self, now: Instant, link: LinkId, connection: Connection, buffer: &mut [u8]) -> usize {
        self.handshakes.record_time(now);
        self.engine.flush_wakes(&mut self.links);
        self.links.poll_transmit(now, link, connection, buffer, &mut self.engine)
    }

    fn handle_incoming(
        &mut self,
        now: Instant,
        link: LinkId,
        incoming: Incoming<'_, CircuitKey>,
    ) -> Result<(), CloseReason> {
        match incoming {
            Incoming::Cells { circuit, lane, load, payloads } => {
                self.engine.record_path_load(now, circuit, load.max(self.links.get_cpu_load(now)));
                if let Err(reason) = self.handle_cells(now, circuit, lane, payloads) {
                    self.fail_circuit(now, circuit, reason);
                }
            }
            Incoming::Create { id, hop_index, is_urgent, handshake, account } => {
                self.handle_create(now, link, id, HandshakeRequest { account, hop_index, is_urgent }, handshake)?;
            }
            Incoming::Destroyed { circuits, teardown } => {
                self.lost_circuits.push_back(LostCircuits { keys: circuits, teardown, lost_at: now });
            }
            Incoming::Violated { circuit, violation } => self.fail_circuit(now, circuit, violation.into()),
            Incoming::Notice { circuit, notice: Notice::ClientSilent } => self.handle_silent_client(now, circuit),
            Incoming::Welcome { worker_count } => self.handle_welcome(now, link, worker_count),
            Incoming::Gossip(gossip) => self.handle_gossip(now, link, *gossip),
            Incoming::Notice { .. } | Incoming::Created { .. } | Incoming::Heartbeat(_) => {}
        }
        Ok(())
    }

    fn handle_link_event(&mut self, now: Instant, id: LinkId, event: LinkEvent<CircuitKey>) {
        if let LinkEvent::Closed { link, reason, is_remote } = event {
            self.handle_link_closed(now, id, &link, reason, is_remote);
            let teardown = link.create_teardown(now, Reason::ConnectorLinkLost, reason);
            let teardown = Teardown { reporter: Some(self.identity.name().clone()), ..teardown };
            self.lost_circuits.push_back(LostCircuits { keys: link.circuits().collect(), teardown, lost_at: now });
            if link.is_welcomed() && self.links.iter().all(|(_, other)| !other.is_welcomed()) {
                self.recovering_until.get_or_insert(now);
            }
        }
    }
}

impl EndpointNode for Connector {
    fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }

    fn poll_stream_event(&mut self) -> Option<StreamEvent> {
        let event = self.engine.poll_event()?;
        if let StreamEvent::Closed(key, _, report) = &event {
            self.release_stream(*key, report);
        }
        Some(event)
    }
}
