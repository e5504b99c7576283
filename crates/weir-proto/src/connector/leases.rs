//! Decides the leases of a connector's streams, and holds, parks and ends their sessions.

use std::collections::BTreeMap;

use weir_directory::Name;

use super::{Connector, ConnectorSession, parking::ParkedSession, sweeps::Sweep};
use crate::{
    Instant,
    endpoint::{Session, reset_rule::Observations, timeouts::RECONNECT_TIMEOUT},
    wire::{EndedSession, Lease, Reason},
};

impl Connector {
    /// Lets every session decide again when the relays start to report a reason for a reset.
    pub(super) fn update_observations(&mut self, now: Instant) {
        let current = self.shared.attachments.lock().collect_observations(now, &self.shared, &mut self.rng);
        let previous = std::mem::replace(&mut *self.shared.observations.lock(), current);
        // A session that has seen an inference reviews it at its time, unless that has passed or was unknown.
        let get_due_time = |it: &Observations| it.select_inferences(Instant::ZERO).map(|it| it.due_at).min();
        let has_lapsed = previous.relay_shortage.is_none_or(|it| it.confirmed_until <= now);
        let is_sooner = |time| time < Instant::NEVER && (has_lapsed || Some(time) < get_due_time(&previous));
        if (current.end_reason.is_some() && previous.end_reason.is_none())
            || get_due_time(&current).is_some_and(is_sooner)
        {
            self.sweeps.start_sweep(Sweep::Lease);
        }
    }

    /// A client of `identity` has said that its process `predecessor` has ended.
    pub(super) fn supersede_sessions(&mut self, now: Instant, identity: &Name, predecessor: u64) {
        for handle in self.shared.list_client_sessions(identity) {
            self.dispatcher.use_session(&handle, |session| session.supersede(now, predecessor));
        }
    }
}

impl ConnectorSession {
    /// Returns the lease for a stream to `service`, or for the session itself.
    pub(super) fn select_lease(&self, service: Option<&Name>) -> Lease {
        let directory = self.shared.get_directory();
        let timeout = (directory.as_ref().zip(service))
            .and_then(|(directory, service)| directory.get_service_roaming_timeout(service.as_str()))
            .or(self.shared.config.roaming_timeout)
            .or_else(|| directory?.get_network_roaming_timeout());
        timeout.map_or(Lease::DEFAULT, Lease::from).limit_to(self.client_lease_limit)
    }

    /// A copied state directory can name a process that still runs, so the session ends only if it does not answer.
    fn supersede(&mut self, now: Instant, predecessor: u64) {
        if self.client_process == predecessor {
            (self.superseded_at, self.review_at) = (Some(now), now);
            self.circuits.iter().for_each(|circuit| self.engine.probe_subflow(now, circuit.key));
        }
    }

    pub(super) fn next_deadline(&self) -> Instant {
        self.engine.next_deadline().min(self.review_at).min(self.get_carrier_check_time())
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        self.engine.handle_timeout(now);
        self.check_carrier(now);
        if now >= self.review_at {
            self.review_lease(now, None);
        }
    }

    /// Applies the reset rule, which `end_reason` overrides unless the session has resumed.
    pub(super) fn review_lease(&mut self, now: Instant, end_reason: Option<Reason>) {
        self.review_at = Instant::NEVER;
        let Some(session) = self.engine.sessions.get(self.key) else { return };
        let Some(outage) = session.outage() else { return self.review_unused_session(now) };
        let is_superseded = self.superseded_at.is_some_and(|time| outage.answered_at < time);
        let mut observations = *self.shared.observations.lock();
        observations.end_reason =
            observations.end_reason.or(end_reason).or(is_superseded.then_some(Reason::ClientRestarted));
        match self.engine.review_outage(now, self.key, &observations) {
            Ok(review_at) => self.review_at = review_at,
            Err(reason) => self.end_session(now, reason),
        }
    }

    /// A session that no circuit has joined has no outage to end it.
    fn review_unused_session(&mut self, now: Instant) {
        let ends_at = if self.circuits.is_empty() { self.last_used_at + RECONNECT_TIMEOUT } else { Instant::NEVER };
        if now >= ends_at {
            self.end_session(now, Reason::Timeout);
        } else {
            self.review_at = ends_at;
        }
    }

    /// Counts the session against the quotas for as long as it is parked. The dispatcher calls this after each use.
    pub(super) fn update_parking(&mut self) {
        let session = self.engine.sessions.get(self.key).filter(|session| session.is_parked());
        let parked = session.and_then(|session| Some(((session.outage()?.failed_at, self.number), session)));
        let has_closed_link =
            session.and_then(|it| it.outage()).is_some_and(|it| it.cause.reason == Reason::ClientLinkLost);
        let stream_count = session.map_or(0, |session| self.count_live_streams(session));
        let entry = parked.map(|(key, _)| (key, stream_count, has_closed_link));
        let previous = std::mem::replace(&mut self.parking_entry, entry);
        if previous == entry {
            return;
        }
        let mut parking = self.shared.parking.lock();
        let is_evicted = previous.is_some_and(|(key, ..)| parking.remove(key));
        let Some((key, session)) = parked.filter(|_| !is_evicted) else { return };
        // A change of the stream count must not add an old outage to a later one's exemption.
        if let Some(outage) = session.outage().filter(|_| previous.is_none_or(|(previous_key, ..)| previous_key != key))
            && matches!(outage.cause.reason, Reason::ConnectorRestarting | Reason::ConnectorLinkLost)
        {
            parking.record_interruption(outage.failed_at, outage.noticed_at);
        }
        let streams = session.streams.values().map(|&key| &self.engine.streams[key]).filter(|it| it.is_live());
        let mut services = BTreeMap::<_, usize>::new();
        streams.for_each(|stream| *services.entry(stream.service.clone()).or_default() += 1);
        let services = services.into_iter().collect();
        let (address, identity) = (self.address.clone(), self.signed_credential.credential.name.clone());
        let reserved_bytes = self.engine.count_reserved_bytes(self.key);
        let peer_addresses = self.resolved_addresses.values().map(|it| it.address).collect();
        parking.insert(
            key,
            ParkedSession {
                address,
                identity,
                services,
                peer_addresses,
                stream_count,
                reserved_bytes,
                has_closed_link,
            },
        );
    }

    /// Counts the session's return, if its outage from `failed_at` has ended.
    pub(super) fn record_return(&self, now: Instant, failed_at: Instant, reason: Reason) {
        let Some(session) = self.engine.sessions.get(self.key).filter(|it| it.outage().is_none()) else { return };
        let is_connector_side = matches!(reason, Reason::ConnectorRestarting | Reason::ConnectorLinkLost);
        let streams = session.streams.values().map(|&key| &self.engine.streams[key]).filter(|it| it.is_live());
        self.shared.parking.lock().record_return(now, failed_at, is_connector_side, streams.map(|it| &it.service));
    }

    fn count_live_streams(&self, session: &Session) -> usize {
        session.streams.values().filter(|&&key| self.engine.streams[key].is_live()).count()
    }

    pub(super) fn has_ended(&self) -> bool {
        !self.engine.sessions.contains_key(self.key)
    }

    /// Resets the session's streams and destroys its circuits. A later circuit gets another token, which tells the
    /// client that the streams are gone.
    pub(super) fn end_session(&mut self, now: Instant, reason: Reason) {
        let Some(session) = self.engine.sessions.get(self.key) else { return };
        let mut registry = self.shared.registry.lock();
        registry.remove_session(&self.signed_credential.credential.name, &session.id, self.number);
        // A state that no circuit has joined may come from a replay, and must not replace the one that the client knows.
        if self.has_joined || registry.ended_sessions.get(&session.id).is_none() {
            let ended = EndedSession { token: self.token, stream_limit: session.next_stream_index };
            registry.ended_sessions.insert(session.id, ended, self.shared.config.buffer_limit);
        }
        drop(registry);
        self.engine.remove_session(now, self.key, reason);
        let is_refusal = matches!(reason, Reason::Refused(_) | Reason::Protocol(_));
        let teardown = self.shared.create_teardown(if is_refusal { reason } else { Reason::StreamUnknown });
        while let Some(circuit) = self.circuits.last() {
            self.remove_circuit(now, circuit.key, &teardown);
        }
        self.review_at = Instant::NEVER;
    }
}
