//! Builds circuits, one hop at a time.
//!
//! The first hop starts at once, beside a query for fresh statuses. The rest of the path is chosen when both answers
//! have arrived, so that learning about the network costs no round trip.

use std::time::Duration;

use weir_directory::{
    Name, Status, StatusBody,
    path::{Path, PathRequest, draw_load_cost, select_path},
};

use super::Client;
use crate::{
    Instant,
    endpoint::{Circuit, CircuitKey, SessionKey, timeouts::RECONNECT_TIMEOUT},
    handshake::{CONNECTOR_HOP_INDEX, Initiator},
    link::LinkId,
    wire::{HOP_COUNT, Introduction, Message, Reason, Teardown, Violation},
};

/// Bounds the handshakes that one client has in flight. Standby circuits may use half.
const MAX_CONCURRENT_BUILDS: usize = 128;
pub(super) const STATUS_MAX_AGE: Duration = Duration::from_secs(30);
/// For one hop, beyond a few round trips of the first link. It covers a relay's own dial timeout.
const HOP_TIMEOUT: Duration = Duration::from_secs(3);
/// Above the cost of sharing a relay with the active circuit.
const FAILED_RELAY_COST: Duration = Duration::from_secs(60);
/// Lets the time of a relay's failure outweigh its presence on the active path, so that a relay that has returned is
/// tried before one that is still down.
const PENALTY_TIME_WEIGHT: u32 = 100;
/// Above any penalty, because this client's own evidence outranks another node's blame.
const UNRESPONSIVE_RELAY_COST: Duration = Duration::from_secs(3600);
/// Keeps the other entry relay out of a path, so that a disjoint standby can start there.
const OTHER_ENTRY_COST: Duration = Duration::from_secs(5);
/// A failed relay's whole region may be down, and interrupted streams have time for one build only. So this
/// outweighs the other entry relay and a new link between relays.
const SUSPECT_REGION_COST: Duration = Duration::from_secs(10);
/// Keeps one of the connector's last two free relays from the middle, so that a disjoint standby can end there.
const SCARCE_RELAY_COST: Duration = Duration::from_millis(10);

pub(super) struct CircuitState {
    pub session: SessionKey,
    pub link: LinkId,
    pub path: Option<Path>,
    pub stage: Stage,
    /// When the current stage began.
    pub stage_started_at: Instant,
    /// A relay on the path is shutting down.
    pub is_draining: bool,
    /// The epoch of the last activation on this circuit.
    pub epoch: Option<u32>,
}

pub(super) enum Stage {
    Handshaking(Initiator),
    AwaitingPath,
    /// `rtt` is the duration of the last handshake, which crossed the whole path.
    Ready {
        incarnation: u64,
        rtt: Duration,
    },
}

impl CircuitState {
    pub fn is_ready(&self) -> bool {
        matches!(self.stage, Stage::Ready { .. })
    }
}

impl Client {
    pub(super) fn can_start_build(&self, is_urgent: bool) -> bool {
        self.build_count < MAX_CONCURRENT_BUILDS / if is_urgent { 1 } else { 2 }
    }

    pub(super) fn start_build(
        &mut self,
        now: Instant,
        session: SessionKey,
        link: LinkId,
    ) -> Result<CircuitKey, Reason> {
        let entry = self.links.get(link).ok_or(Reason::NetworkUnavailable)?.peer().name.clone();
        let (initiator, request) = self.start_handshake(session, 0, &entry)?;
        let is_urgent = self.is_build_urgent(session);
        let key = self.engine.circuits.try_insert_with_key(|key| {
            self.links.create_circuit(link, key, self.account, 0, is_urgent, &request).map(Circuit::new)
        })?;
        let stage = Stage::Handshaking(initiator);
        self.circuits.insert(
            key,
            CircuitState { session, link, path: None, stage, stage_started_at: now, is_draining: false, epoch: None },
        );
        self.build_count += 1;
        // A refusal rests on a new query or on the one in flight, never on a cached answer.
        let site = &self.sessions[session].route.site;
        let max_age = if self.get_attached_connectors(site).next().is_none() { Duration::ZERO } else { STATUS_MAX_AGE };
        self.entries.request_statuses(now, link, site, max_age);
        self.links.check_liveness(now, link);
        Ok(key)
    }

    fn start_handshake(
        &mut self,
        session: SessionKey,
        hop_index: u8,
        name: &Name,
    ) -> Result<(Initiator, Vec<u8>), Reason> {
        let (_, keys) = self.directory.get_node(name.as_str()).ok_or(Reason::InvalidNextHop)?;
        let payload = if hop_index == CONNECTOR_HOP_INDEX {
            let (signed_credential, session) =
                (self.identity.signed_credential.clone(), self.engine.sessions[session].id);
            weir_directory::encode(&Introduction { signed_credential, session })
        } else {
            Vec::new()
        };
        Ok(Initiator::start(hop_index, &self.static_key, &keys.agreement, &payload, &mut self.rng)?)
    }

    /// Handles the handshake reply of the hop at `hop_index`. An error ends the circuit.
    pub(super) fn handle_reply(
        &mut self,
        now: Instant,
        key: CircuitKey,
        hop_index: usize,
        reply: &[u8],
    ) -> Result<(), Reason> {
        let (Some(state), Some(circuit)) = (self.circuits.get_mut(key), self.engine.circuits.get_mut(key)) else {
            return Ok(());
        };
        if hop_index != circuit.layers.len() || !matches!(state.stage, Stage::Handshaking(_)) {
            return Err(Violation::UnexpectedMessage.into());
        }
        let Stage::Handshaking(initiator) = std::mem::replace(&mut state.stage, Stage::AwaitingPath) else {
            unreachable!()
        };
        let (layer, payload) = initiator.finish(reply)?;
        circuit.layers.push(layer);
        if circuit.layers.len() < HOP_COUNT {
            self.continue_build(now, key);
            return Ok(());
        }
        let incarnation = weir_directory::decode(&payload).ok_or(Violation::HandshakeFailed)?;
        state.stage = Stage::Ready { incarnation, rtt: now - state.stage_started_at };
        state.stage_started_at = now;
        self.build_count -= 1;
        self.handle_circuit_ready(now, key, incarnation);
        Ok(())
    }

    pub(super) fn continue_waiting_builds(&mut self, now: Instant, link: LinkId) {
        let spares = self.sessions.values().filter_map(|session| session.spare);
        let is_waiting = |&key: &CircuitKey| {
            self.circuits[key].link == link && matches!(self.circuits[key].stage, Stage::AwaitingPath)
        };
        for key in spares.filter(is_waiting).collect::<Vec<_>>() {
            self.continue_build(now, key);
        }
    }

    fn continue_build(&mut self, now: Instant, key: CircuitKey) {
        if let Err(reason) = self.extend_circuit(now, key) {
            self.handle_circuit_lost(now, key, &Teardown::new(reason), now);
        }
    }

    fn extend_circuit(&mut self, now: Instant, key: CircuitKey) -> Result<(), Reason> {
        let Some(&CircuitState { session, link, .. }) = self.circuits.get(key) else { return Ok(()) };
        let path = match self.circuits[key].path.clone() {
            Some(path) => path,
            None if self.entries.is_awaiting_statuses(link, &self.sessions[session].route.site) => return Ok(()),
            None => self.select_path(now, session, link)?,
        };
        let hop_index = self.engine.circuits[key].layers.len();
        let next_hop = path.relays.get(hop_index).unwrap_or(&path.connector).clone();
        let (initiator, handshake) = self.start_handshake(session, hop_index as u8, &next_hop)?;
        let message = Message::Extend { next_hop, is_urgent: self.is_build_urgent(session), handshake: &handshake };
        self.engine.send_to_hop(key, hop_index - 1, &message);
        let state = &mut self.circuits[key];
        (state.path, state.stage, state.stage_started_at) = (Some(path), Stage::Handshaking(initiator), now);
        Ok(())
    }

    fn select_path(&mut self, now: Instant, session: SessionKey, link: LinkId) -> Result<Path, Reason> {
        let entry = self.links.get(link).ok_or(Reason::NetworkUnavailable)?.peer().name.clone();
        let connector = match &self.engine.sessions[session].peer {
            Some(pinned) => pinned.clone(),
            None => {
                self.select_connector(now, session, &entry).ok_or_else(|| self.record_offline_site(now, session))?
            }
        };
        let active = self.get_active_path(session).cloned();
        let is_interrupted = self.engine.sessions[session].interruption.is_some();
        let path = self.find_path(now, link, &connector, active.as_ref(), is_interrupted);
        if path.is_none() && self.statuses.get(entry.as_str()).is_some_and(|it| has_connector(it, &connector)) {
            // The entry relay is the only one that reaches the connector, so the path must start at another.
            self.penalize(&entry, now + HOP_TIMEOUT);
            self.request_tick();
            self.sessions[session].offline_at.get_or_insert(now + RECONNECT_TIMEOUT);
        }
        path.ok_or(Reason::SiteOffline)
    }

    /// Finds the best path from the entry relay of `link`, apart from `active` if that is given.
    pub(super) fn find_path(
        &mut self,
        now: Instant,
        link: LinkId,
        connector: &Name,
        active: Option<&Path>,
        is_interrupted: bool,
    ) -> Option<Path> {
        let unresponsive = self.select_unresponsive_entries(now);
        let attached = self.statuses.iter().filter(|status| has_connector(status, connector));
        let last_relays: Vec<_> = attached.map(|it| &it.name).filter(|it| !self.entries.contains_relay(it)).collect();
        let get_region = |name: &Name| self.directory.get_relay_region(name);
        let failed_relays = self.penalties.iter().filter(|(_, until)| now < **until).map(|(name, _)| name);
        let suspect_regions: Vec<_> =
            failed_relays.chain(&unresponsive).filter(|_| is_interrupted).map(get_region).collect();
        let get_penalty = |name: &Name| {
            let relay_cost = match self.penalties.get(name).filter(|&&until| now < until) {
                _ if unresponsive.contains(name) => UNRESPONSIVE_RELAY_COST,
                // Among relays that have all failed, the one that failed first is the most likely to be back.
                Some(&until) => FAILED_RELAY_COST + (until - now) * PENALTY_TIME_WEIGHT,
                None if self.entries.contains_relay(name) => OTHER_ENTRY_COST,
                None if last_relays.len() == 2 && last_relays.contains(&name) => SCARCE_RELAY_COST,
                None => Duration::ZERO,
            };
            Some(relay_cost + SUSPECT_REGION_COST * suspect_regions.contains(&get_region(name)).into())
        };
        let (directory, statuses, entry) = (&self.directory, &self.statuses, &self.links.get(link)?.peer().name);
        let request = PathRequest { directory, statuses, connector, entry, active, get_penalty: &get_penalty };
        select_path(&request, &mut self.rng)
    }

    /// Spreads sessions over a site's replicas by spare capacity.
    fn select_connector(&mut self, now: Instant, session: SessionKey, entry: &Name) -> Option<Name> {
        let state = &self.sessions[session];
        let first_stream = self.engine.sessions[session].streams.values().next();
        let service = first_stream.map(|&stream| &self.engine.streams[stream].service);
        let mut candidates = Vec::new();
        for name in self.get_attached_connectors(&state.route.site) {
            if !state.excluded_connectors.contains(name) {
                let is_unsuitable = service.is_some_and(|service| !self.is_connector_suitable(name, service));
                let load_percent = self.statuses.get(name.as_str()).map_or(0, |status| status.load_percent);
                let has_no_path = !self.statuses.iter().any(|it| it.name != *entry && has_connector(it, name));
                let rank = (self.is_penalized(now, name), is_unsuitable, has_no_path);
                candidates.push((rank, load_percent, name.clone()));
            }
        }
        let best = candidates
            .into_iter()
            .min_by_key(|&(rank, load_percent, _)| (rank, draw_load_cost(load_percent, &mut self.rng)));
        best.map(|(.., name)| name)
    }

    pub(super) fn get_attached_connectors(&self, site: &Name) -> impl Iterator<Item = &Name> {
        let connectors = self.directory.mesh().get_connectors(site).iter();
        connectors.filter(|name| self.statuses.iter().any(|it| has_connector(it, name)))
    }

    /// Whether the connector's own status leaves it a candidate for `service`.
    pub(super) fn is_connector_suitable(&self, connector: &Name, service: &Name) -> bool {
        self.statuses.get(connector.as_str()).is_none_or(|status| {
            let is_unhealthy =
                matches!(&status.body, StatusBody::Connector(body) if body.unhealthy_services.contains(service));
            !status.is_draining && !is_unhealthy
        })
    }

    /// Returns the relay that a build is waiting for, or that should be reaching the connector for it.
    pub(super) fn get_awaited_relay(&self, key: CircuitKey) -> Option<&Name> {
        let hop_index = self.engine.circuits[key].layers.len();
        Some(&self.circuits[key].path.as_ref()?.relays[hop_index.min(2)])
    }

    /// Returns why a build should be abandoned, naming the hop that has not answered.
    pub(super) fn check_build_timeout(&self, now: Instant, key: CircuitKey) -> Option<Teardown> {
        let state = self.circuits.get(key).filter(|state| !state.is_ready())?;
        let timeout = HOP_TIMEOUT + self.links.get(state.link).map_or(Duration::ZERO, |link| link.rtt() * 3);
        let is_expired = now - state.stage_started_at > timeout;
        is_expired
            .then(|| Teardown { neighbor: self.get_awaited_relay(key).cloned(), ..Teardown::new(Reason::Timeout) })
    }

    /// Destroys a circuit, and returns its state and whether it was carrying its session.
    pub(super) fn remove_circuit(&mut self, key: CircuitKey, reason: Reason) -> Option<(CircuitState, bool)> {
        let state = self.circuits.remove(key)?;
        self.build_count -= usize::from(!state.is_ready());
        if let Some(session) = self.sessions.get_mut(state.session) {
            session.spare.take_if(|spare| *spare == key);
            session.previous_circuits.retain(|&previous| previous != key);
        }
        let was_active = self.engine.remove_circuit(&mut self.links, key, &Teardown::new(reason)).is_some();
        Some((state, was_active))
    }
}

fn has_connector(status: &Status, connector: &Name) -> bool {
    matches!(&status.body, StatusBody::Relay(relay) if relay.connector_rtts.contains_key(connector))
}
