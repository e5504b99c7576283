//! What `weir status` and `weir ping` show.

use std::time::Duration;

use weir_directory::{AdmissionError, Name, path::Path};

use super::requests::KNOWN_OFFLINE_TIMEOUT;
use super::{Client, requests::Route};
use crate::{
    Instant,
    endpoint::{CircuitKey, SessionKey, StreamKey},
    wire::{HOP_COUNT, Message, Reason},
};

const PING_TIMEOUT: Duration = Duration::from_secs(15);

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

/// The round trip to each of the three relays and to the connector.
pub type PingResult = Result<Vec<(Name, Duration)>, Reason>;

pub(super) struct Ping {
    id: u64,
    session: SessionKey,
    deadline: Instant,
    sent: Option<(CircuitKey, Instant)>,
    rtts: [Option<Duration>; HOP_COUNT],
    result: Option<PingResult>,
}

impl Client {
    /// A relay reports them, since a client's directory lists no identities.
    pub fn groups(&self) -> &[weir_directory::GroupId] {
        &self.groups
    }

    pub fn create_snapshot(&self, now: Instant) -> ClientSnapshot {
        let links = self.links.iter().filter(|(_, link)| link.is_welcomed()).map(|(_, link)| LinkSnapshot {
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
        let services = self.directory.contents().services.iter();
        let services = services.filter(|(name, _)| self.directory.authorize(&self.groups, name.as_str()).is_ok());
        ClientSnapshot {
            links: links.collect(),
            sessions: sessions.collect(),
            services: services.map(|(name, service)| (name.clone(), service.port)).collect(),
            refusal: self.refusal().or(self.entries.refusals.get_any().filter(|_| !self.is_online())),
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
        let site = self.directory.contents().services.get(service.as_str())?.site.clone();
        let mut keys = self.routes.get(&Route { site, isolation_key })?.iter().copied();
        keys.find_map(|key| {
            let is_ready = self.sessions[key].is_accepting && self.engine.sessions[key].outage().is_none();
            self.get_subflow_path(key, 0).filter(|_| is_ready)
        })
    }

    /// Pings every link and asks for the newest directory, so that a snapshot one round trip later is current.
    pub fn refresh(&mut self, now: Instant) {
        self.check_all_links(now);
        self.record_user_demand(now);
        self.entries.request_directories(None);
        self.request_tick();
    }

    /// Starts to measure the path to `service`, building it if need be. `id` comes back from [`Self::poll_ping`].
    pub fn start_ping(&mut self, now: Instant, id: u64, service: &Name) -> Result<(), Reason> {
        let session = self.find_session(now, service, 0, Vec::new())?;
        self.pings.push(Ping {
            id,
            session,
            deadline: now + PING_TIMEOUT,
            sent: None,
            rtts: [None; HOP_COUNT],
            result: None,
        });
        self.request_tick();
        Ok(())
    }

    pub fn poll_ping(&mut self) -> Option<(u64, PingResult)> {
        let ping = self.pings.swap_remove(self.pings.iter().position(|ping| ping.result.is_some())?);
        Some((ping.id, ping.result?))
    }

    /// Returns whether none is in progress.
    pub(super) fn maintain_pings(&mut self, now: Instant) -> bool {
        let timeout_reason = if self.is_online() { Reason::Timeout } else { Reason::NetworkUnavailable };
        let timeout_reason = self.refusal().map_or(timeout_reason, Reason::Refused);
        let is_known_offline = !self.is_online() && self.have_dials_failed();
        let early_by = if is_known_offline { PING_TIMEOUT - KNOWN_OFFLINE_TIMEOUT } else { Duration::ZERO };
        // A relay holds one reply per circuit, so pings take turns.
        if let Some(ping) = self.pings.iter_mut().find(|ping| ping.result.is_none()) {
            let circuit = self.engine.sessions[ping.session].preferred().map(|subflow| subflow.circuit);
            if now + early_by >= ping.deadline {
                ping.result = Some(Err(timeout_reason));
            } else if let Some(circuit) = circuit.filter(|&circuit| ping.sent.is_none_or(|(used, _)| used != circuit)) {
                (ping.sent, ping.rtts) = (Some((circuit, now)), [None; HOP_COUNT]);
                for hop_index in 0..HOP_COUNT {
                    self.engine.send_to_hop(circuit, hop_index, &Message::Ping { sent_at: now.as_micros() });
                }
            }
        }
        for ping in self.pings.iter().filter(|ping| ping.result.is_none()) {
            self.sessions[ping.session].last_used_at = now;
        }
        self.pings.is_empty()
    }

    /// Returns whether the pong belongs to a ping that was started with [`Self::start_ping`].
    pub(super) fn record_pong(&mut self, now: Instant, circuit: CircuitKey, hop_index: usize, sent_at: u64) -> bool {
        let sent_at = Instant::from_micros(sent_at);
        let Some(ping) = self.pings.iter_mut().find(|ping| ping.sent == Some((circuit, sent_at))) else { return false };
        ping.rtts[hop_index] = Some(now - sent_at);
        if let Some(path) = self.circuits.get(circuit).and_then(|state| state.path.as_ref()) {
            let names = path.relays.iter().chain([&path.connector]).cloned();
            ping.result = names.zip(ping.rtts).map(|(name, rtt)| Some((name, rtt?))).collect::<Option<_>>().map(Ok);
        }
        true
    }

    pub(super) fn fail_pings(&mut self, session: SessionKey, reason: Reason) {
        for ping in self.pings.iter_mut().filter(|ping| ping.session == session) {
            ping.result.get_or_insert(Err(reason));
            ping.sent = None;
        }
    }
}
