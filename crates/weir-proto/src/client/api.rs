//! What a driver tells the client and asks of it, apart from streams and links: credentials, checks with a controller,
//! the end of an earlier process, and what `weir status`, `weir ping` and a [`crate::diagnosis::PathMonitor`] show.

use std::{collections::BTreeMap, collections::BTreeSet, sync::Arc, time::Duration};

use weir_directory::{
    AdmissionError, Directory, Identity, Name, SignedHead, UnixSeconds, diagnosis::ClientReport, path::Path,
};

use super::{Client, network::MAX_DIAL_TIME, pings::PingResult, refusals::is_outdated, requests::Route};
use crate::{
    Instant,
    endpoint::{CircuitKey, Session, SessionKey, StreamKey},
    handshake::{CONNECTOR_HOP_INDEX, StaticKey},
    wire::{CloseReason, HOP_COUNT, HopSample, Lease, Message, Reason},
};

/// Replies beyond this many between two calls of the monitor were not asked for.
const MAX_PENDING_SAMPLE_COUNT: usize = 1024;

/// What the successor of a client process needs to end its sessions.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ProcessRecord {
    pub process: u64,
    /// In order, and each once.
    pub connectors: Vec<Name>,
    /// The longest time for which one of them holds a stream after the process has ended.
    pub lease: Duration,
}

#[derive(Debug, Clone)]
pub struct ClientSnapshot {
    pub links: Vec<LinkSnapshot>,
    pub sessions: Vec<SessionSnapshot>,
    /// The services that the policy allows, each with its port.
    pub services: Vec<(Name, u16)>,
    pub refusal: Option<AdmissionError>,
    /// A relay's wall clock, in Unix seconds.
    pub relay_time: Option<u64>,
    /// The time since a relay last answered a query for the directory.
    pub directory_age: Duration,
}

#[derive(Debug, Clone)]
pub struct LinkSnapshot {
    pub relay: Name,
    pub rtt: Option<Duration>,
    /// The time since the relay was last heard.
    pub silence: Duration,
    pub is_silent: bool,
    pub has_bulk_connection: bool,
}

#[derive(Debug, Clone)]
pub struct SessionSnapshot {
    pub site: Name,
    pub active_path: Option<Path>,
    pub standby_path: Option<Path>,
    pub stream_count: usize,
    pub is_interrupted: bool,
}

/// A hop's reply to a `SampleRequest`.
pub(crate) struct SampleReply {
    pub circuit: CircuitKey,
    pub hop_index: usize,
    pub round: u32,
    pub sample: HopSample,
}

/// A session that is not interrupted, and its preferred subflow.
pub(crate) struct SessionActivity<'a> {
    pub key: SessionKey,
    pub circuit: CircuitKey,
    pub path: &'a Path,
    pub site: &'a weir_directory::Name,
    pub rtt: Duration,
    /// In both directions.
    pub byte_count: u64,
    pub has_had_stream: bool,
}

/// The directory and the links.
impl Client {
    pub fn directory(&self) -> &Arc<Directory> {
        &self.network.directory
    }

    /// Adopts a directory that reached this client another way, if it is newer.
    pub fn set_directory(&mut self, directory: Arc<Directory>) {
        if directory.version() > self.network.directory.version() {
            self.network.directory = directory;
            self.network.request_tick();
        }
    }

    /// Starts to fetch the newest directory. [`Self::check_lookup`] has the result.
    pub fn start_lookup(&mut self, now: Instant) {
        self.network.start_lookup(now);
    }

    /// From now on, a change of the public records or of the groups reaches this client while it is idle too.
    pub fn subscribe_to_directory(&mut self) {
        self.network.subscribe_to_directory();
    }

    /// Returns `Ok` once the directory is at least as recent as `started_at`, and `None` while the lookup continues.
    pub fn check_lookup(&self, now: Instant, started_at: Instant) -> Option<Result<(), Reason>> {
        self.network.check_lookup(now, started_at)
    }

    /// The driver measures these when it starts and when the client has been offline.
    pub fn set_region_rtts(&mut self, region_rtts: BTreeMap<Name, Duration>) {
        self.network.set_region_rtts(region_rtts);
    }

    /// Pings every link. The driver calls this when the machine wakes from sleep.
    pub fn check_all_links(&mut self, now: Instant) {
        self.network.check_all_links(now);
    }

    /// Whether any relay can be heard.
    pub fn is_online(&self) -> bool {
        self.network.is_online()
    }

    /// Whether a relay that has accepted the credential can be heard.
    pub fn is_admitted(&self) -> bool {
        self.network.is_admitted()
    }

    /// Why the network refuses this client's credential, once enough nodes agree.
    pub fn refusal(&self) -> Option<AdmissionError> {
        self.network.refusal()
    }
}

/// Credentials and endorsements.
impl Client {
    /// Adopts a renewed credential for new links and circuits. One from a new enrollment also replaces those in use.
    pub fn set_identity(&mut self, identity: Arc<Identity>) {
        let (now, is_replaced) = (self.advanced_at, identity.credential().keys != self.identity.credential().keys);
        let was_outdated = !self.network.is_admitted()
            && (identity.credential().issued_at >= self.identity.credential().expires_at
                || identity.signed_credential.key_index != self.identity.signed_credential.key_index);
        if was_outdated || is_replaced {
            self.network.resumed_at = now;
        }
        self.static_key = StaticKey::new(identity.keys.agreement);
        self.identity = identity;
        self.network.entries.clear_refusals();
        self.network.health.clear_dials();
        // The refusal of a dial with the previous credential would count against this one.
        let links = self.network.links.iter().filter(|(_, link)| is_replaced || (was_outdated && !link.is_welcomed()));
        links
            .map(|(id, _)| id)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|id| self.network.links.close(id, CloseReason::Idle));
        for key in self.sessions.keys().collect::<Vec<_>>() {
            self.sessions[key].offline_at = None;
            if is_replaced {
                self.reroute_streams(now, key);
            }
        }
        self.network.request_tick();
    }

    /// Whether several relays have been dialed in vain, so that only a controller may have a directory that works.
    pub fn are_relays_unreachable(&self) -> bool {
        !self.network.is_admitted() && self.network.have_dials_failed()
    }

    /// Whether streams are held without a relay, and have been for `min_duration` or since before a suspension.
    pub fn has_streams_without_relay(&self, now: Instant, min_duration: Duration) -> bool {
        let mut outages =
            self.engine.sessions.values().filter(|it| !it.streams.is_empty()).filter_map(|it| it.outage());
        // A failure is dated by its report, so the time in a suspension does not count toward the outage.
        let has_resumed = now - self.network.resumed_at < min_duration && self.network.resumed_at > Instant::ZERO;
        // After a suspension, dials may be going to addresses that the relays have left.
        let are_dials_late = self.network.have_dials_failed() || now - self.network.resumed_at >= MAX_DIAL_TIME;
        !self.network.is_admitted()
            && outages.any(|it| now - it.failed_at >= min_duration || (has_resumed && are_dials_late))
    }

    /// A client without a link needs no quorum of refusals, because a renewal is harmless.
    pub fn needs_renewal(&self) -> bool {
        self.network
            .refusal()
            .or_else(|| self.network.entries.refusals.get_any().filter(|_| !self.network.is_admitted()))
            .is_some_and(is_outdated)
    }

    /// While `is_renewing`, no stream is refused for an outdated credential.
    pub fn set_renewing(&mut self, is_renewing: bool) {
        self.network.is_renewing = is_renewing;
    }

    pub(super) fn record_refusal_head(&mut self, signed: &SignedHead) {
        if signed.head.version > self.network.directory.version() && signed.verify(&self.network.directory.head().chain)
        {
            self.newer_controllers = Some(signed.head.controllers.clone());
        }
    }

    /// Returns the controllers of a directory that this client cannot fetch before it has renewed.
    pub fn take_newer_controllers(&mut self) -> Option<Vec<String>> {
        self.newer_controllers.take()
    }

    /// From now on a connector gets new streams only for `lifetime` after an endorsement, or after
    /// [`Self::record_connector_check`].
    pub fn require_endorsements(&mut self, lifetime: Duration) {
        self.endorsements.lifetime = Some(lifetime);
    }

    /// `unix_time` must not come from a relay.
    pub fn set_controller_time(&mut self, now: Instant, unix_time: UnixSeconds) {
        self.endorsements.clock = (unix_time, now);
    }

    /// Whether the driver should compare its directory with a controller's.
    pub fn needs_connector_check(&self) -> bool {
        self.endorsements.needs_check
    }

    /// The driver has passed on a controller's directory, or has failed to get it. No check follows for `interval`.
    pub fn record_connector_check(&mut self, now: Instant, interval: Duration) {
        self.apply_directory(now);
        self.endorsements.record_check(now, interval);
        for key in self.sessions.keys().filter(|&key| self.has_held_opens(key)).collect::<Vec<_>>() {
            self.probe_session(now, key);
        }
    }
}

/// Earlier processes.
impl Client {
    /// Sets the random id by which a successor names this process. The driver calls it before the first stream.
    pub fn set_process(&mut self, process: u64) {
        self.process = process;
    }

    /// Returns the record if it, or the result of [`Self::list_predecessors`], may have changed since the last call.
    pub fn take_changed_record(&mut self) -> Option<ProcessRecord> {
        std::mem::take(&mut self.is_record_changed).then(|| self.create_process_record())
    }

    /// Lists the processes of whose [`Self::end_predecessor`] a connector has yet to learn.
    pub fn list_predecessors(&self) -> Vec<u64> {
        self.sessions.values().filter_map(|state| Some(state.predecessor?.0)).collect()
    }

    /// Like [`Self::create_process_record`], without the connectors that have acknowledged the end of every stream.
    pub fn create_final_record(&self) -> ProcessRecord {
        self.create_record(|session| !session.streams.is_empty() || session.has_unacknowledged_stream_signals())
    }

    pub fn create_process_record(&self) -> ProcessRecord {
        self.create_record(|_| true)
    }

    fn create_record(&self, is_included: impl Fn(&Session) -> bool) -> ProcessRecord {
        let sessions =
            self.engine.sessions.iter().filter(|(key, it)| self.sessions[*key].token.is_some() && is_included(it));
        let sessions: Vec<_> = sessions.collect();
        let directory = &self.network.directory;
        let sites: BTreeSet<_> = sessions.iter().map(|(key, _)| &self.sessions[*key].route.site).collect();
        let services = directory.contents().services.iter().filter(|(_, service)| sites.contains(&service.site));
        let service_leases = services.filter_map(|(name, _)| directory.get_service_roaming_timeout(name.as_str()));
        let leases = sessions.iter().map(|(_, session)| session.lease.duration()).chain(service_leases);
        let lease = leases.chain(directory.get_network_roaming_timeout()).max().unwrap_or_default();
        let mut connectors: Vec<_> = sessions.iter().filter_map(|(_, session)| session.peer.clone()).collect();
        connectors.sort_unstable();
        connectors.dedup();
        ProcessRecord { process: self.process, connectors, lease }
    }

    /// Builds a circuit to each connector of `record`, whose handshake says that the process has ended.
    pub fn end_predecessor(&mut self, now: Instant, record: ProcessRecord) {
        self.is_record_changed = true;
        // A connector that was paused counts the lease from when it wakes.
        let until = now + record.lease.max(Lease::DEFAULT.duration());
        for connector in record.connectors {
            let Some(entry) = self.network.directory.contents().connectors.get(connector.as_str()) else { continue };
            let route = Route { site: entry.site.clone(), isolation_key: 0 };
            let Some(key) = self.create_session(now, route, Vec::new()) else { return };
            self.engine.sessions[key].peer = Some(connector);
            let state = &mut self.sessions[key];
            (state.predecessor, state.is_accepting) = (Some((record.process, until)), false);
        }
    }
}

/// Status and diagnosis.
impl Client {
    /// A relay reports them, since a client's directory lists no identities.
    pub fn groups(&self) -> &[weir_directory::GroupId] {
        &self.groups
    }

    pub fn create_snapshot(&self, now: Instant) -> ClientSnapshot {
        let links = self.network.links.iter().filter(|(_, link)| link.is_welcomed()).map(|(_, link)| LinkSnapshot {
            relay: link.peer().name.clone(),
            rtt: link.min_rtt().map(|_| link.rtt()),
            silence: now - link.last_received_at(),
            is_silent: link.is_silent(),
            has_bulk_connection: link.has_bulk_connection(),
        });
        let sessions = self.sessions.iter().filter(|&(key, state)| {
            let session = &self.engine.sessions[key];
            // One that only ends a predecessor's sessions never accepts a stream.
            !session.is_closed() && (state.is_accepting || session.next_stream_index > 0)
        });
        let sessions = sessions.map(|(key, state)| SessionSnapshot {
            site: state.route.site.clone(),
            active_path: self.get_subflow_path(key, 0).cloned(),
            standby_path: self.get_subflow_path(key, 1).cloned(),
            stream_count: self.engine.sessions[key].streams.len(),
            is_interrupted: self.engine.sessions[key].outage().is_some(),
        });
        let services = self.network.directory.contents().services.iter();
        let services =
            services.filter(|(name, _)| self.network.directory.authorize(&self.groups, name.as_str()).is_ok());
        ClientSnapshot {
            links: links.collect(),
            sessions: sessions.collect(),
            services: services.map(|(name, service)| (name.clone(), service.port)).collect(),
            refusal: self.network.refusal().or(self
                .network
                .entries
                .refusals
                .get_any()
                .filter(|_| !self.network.is_online())),
            directory_age: self.relay_clock.map_or(Duration::MAX, |(_, read_at)| now - read_at),
            relay_time: self
                .relay_clock
                .map(|(unix_time, read_at)| unix_time.saturating_add((now - read_at).as_secs())),
        }
    }

    /// Returns the paths of the subflows that the stream can use, the preferred one first.
    pub fn get_stream_paths(&self, key: StreamKey) -> Vec<&Path> {
        let session = self.engine.streams.get(key).and_then(|stream| self.engine.sessions.get(stream.session?));
        session.iter().flat_map(|session| &session.subflows).filter_map(|it| self.get_path(it.circuit)).collect()
    }

    /// Returns the path that a new stream to `service` would take, if its circuit is ready.
    pub fn get_ready_path(&self, service: &Name, isolation_key: u64) -> Option<&Path> {
        let site = self.network.directory.contents().services.get(service.as_str())?.site.clone();
        let mut keys = self.routes.get(&Route { site, isolation_key })?.iter().copied();
        keys.find_map(|key| {
            let is_ready = self.sessions[key].is_accepting && self.engine.sessions[key].outage().is_none();
            self.get_subflow_path(key, 0).filter(|_| is_ready)
        })
    }

    /// Pings every link and asks for the newest directory, so that a snapshot one round trip later is current.
    pub fn refresh(&mut self, now: Instant) {
        self.network.check_all_links(now);
        self.network.record_user_demand(now);
        self.network.entries.request_directories(None);
        self.network.request_tick();
    }

    /// Starts to measure the path to `service`, building it if need be. `id` comes back from [`Self::poll_ping`].
    pub fn start_ping(&mut self, now: Instant, id: u64, service: &Name) -> Result<(), Reason> {
        let session = self.find_session(now, service, 0, Vec::new())?;
        self.pings.start_ping(now, id, session);
        self.network.request_tick();
        Ok(())
    }

    pub fn poll_ping(&mut self) -> Option<(u64, PingResult)> {
        self.pings.take_result()
    }

    pub(crate) fn list_session_activities(&self) -> impl Iterator<Item = SessionActivity<'_>> {
        self.sessions.iter().filter_map(|(key, state)| {
            let session = self.engine.sessions.get(key).filter(|it| it.outage().is_none() && !it.is_closed())?;
            let (circuit, (received_bytes, sent_bytes)) = (session.preferred()?.circuit, session.count_channel_bytes());
            Some(SessionActivity {
                key,
                circuit,
                path: self.get_path(circuit)?,
                site: &state.route.site,
                rtt: session.rtt(),
                byte_count: received_bytes + sent_bytes,
                has_had_stream: session.next_stream_index > 0,
            })
        })
    }

    /// Asks every hop of `circuit` for a sample, and returns the client's own.
    pub(crate) fn request_samples(&mut self, now: Instant, circuit: CircuitKey, round: u32) -> Option<HopSample> {
        let sample = self.engine.sample_circuit(now, &mut self.network.links, circuit)?;
        (0..HOP_COUNT).for_each(|index| self.engine.send_to_hop(circuit, index, &Message::SampleRequest { round }));
        Some(sample)
    }

    pub(super) fn record_sample_reply(&mut self, reply: SampleReply) {
        if self.sample_replies.len() < MAX_PENDING_SAMPLE_COUNT {
            self.sample_replies.push(reply);
        }
    }

    pub(crate) fn take_sample_replies(&mut self) -> Vec<SampleReply> {
        std::mem::take(&mut self.sample_replies)
    }

    pub(crate) fn send_report(&mut self, circuit: CircuitKey, report: ClientReport) {
        self.engine.send_to_hop(circuit, CONNECTOR_HOP_INDEX.into(), &Message::ClientReport(Box::new(report)));
    }
}
