//! Ends the connector's circuits, and holds and expires the sessions that they carried.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use weir_directory::Name;

use super::{
    CircuitState, Connector, ConnectorSession, ConnectorShared, LinkCircuitKey,
    inbox::{LinkCommand, SessionAddress},
};
use crate::{
    Instant,
    endpoint::{
        CircuitKey, MAX_SUBFLOW_COUNT, Subflow, SubflowState,
        expiry::{
            EVIDENCE_LIFETIME, MAX_IDLE_HOLD, MIN_DETECTION_DELAY, Outage, PATH_RELAY_COUNT, RECONNECT_TIMEOUT,
            REDIAL_ROUND_TRIPS, RESUME_TIMEOUT, get_roaming_hold, has_enough_relays,
        },
    },
    time::to_u32,
    wire::{EndedSession, Reason, Teardown},
};

/// About half a millisecond of reports. All of a failed relay's circuits at once would hold up the others for 0.1 s.
const LOST_CIRCUITS_PER_ROUND: usize = 32;
/// Up to this RTT, a client detects a failure and builds a circuit within `RESUME_TIMEOUT`.
const MAX_FAST_RTT: Duration = Duration::from_millis(150);
const REDIAL_MARGIN: Duration = Duration::from_secs(2);
/// A silent client is reported this long after its last byte, at most.
const CLIENT_SILENCE_MS: u32 = 2000;

/// Circuits that their link has released and whose sessions have not been told yet.
pub(super) struct LostCircuits {
    keys: Vec<LinkCircuitKey>,
    teardown: Teardown,
    lost_at: Instant,
}

#[derive(Default)]
pub(super) struct Outages {
    /// The sessions that have an outage, by number.
    held_sessions: BTreeMap<u64, Arc<SessionAddress>>,
    checked_at: Option<Instant>,
    /// When this process last continued after a suspension for which its clients have reset their streams.
    resumed_at: Option<Instant>,
    /// A session has lost a relay, so the connector must find out whether a path's worth of them still work.
    pub is_counting_relays: bool,
}

impl ConnectorShared {
    /// Returns the teardown for a failure that this connector found.
    pub(super) fn record_circuit_failure(&self, reason: Reason) -> Teardown {
        if matches!(reason, Reason::IntegrityFailure | Reason::Protocol(_)) {
            tracing::warn!(event = "circuit_failed", reason = reason.code(), detail = %reason);
        }
        self.create_teardown(reason)
    }
}

impl Connector {
    pub(super) fn queue_lost_circuits(&mut self, now: Instant, keys: Vec<LinkCircuitKey>, teardown: Teardown) {
        self.lost_circuits.push_back(LostCircuits { keys, teardown, lost_at: now });
    }

    /// Returns whether more are waiting.
    pub(super) fn remove_lost_circuits(&mut self, now: Instant) -> bool {
        let mut quota = LOST_CIRCUITS_PER_ROUND;
        while quota > 0
            && let Some(mut lost) = self.lost_circuits.pop_front()
        {
            let silence_ms = lost.teardown.silence_ms.saturating_add(to_u32((now - lost.lost_at).as_millis()));
            let (teardown, count) = (Teardown { silence_ms, ..lost.teardown.clone() }, lost.keys.len().min(quota));
            lost.keys.drain(lost.keys.len() - count..).for_each(|key| self.destroy_circuit(now, key, &teardown));
            quota -= count;
            if !lost.keys.is_empty() {
                self.lost_circuits.push_front(lost);
            }
        }
        !self.lost_circuits.is_empty()
    }

    pub(super) fn destroy_circuit(&mut self, now: Instant, link_key: LinkCircuitKey, teardown: &Teardown) {
        match self.circuits.get(link_key).map(|circuit| &circuit.state) {
            Some(CircuitState::Established(handle, key)) => {
                self.dispatcher.use_session(handle, |session| session.destroy_circuit(now, *key, teardown));
            }
            _ => self.run_link_command(LinkCommand::Destroy(link_key, Box::new(teardown.clone()))),
        }
    }

    pub(super) fn expire_sessions(&mut self, now: Instant) {
        let mut outages = self.shared.outages.lock();
        if outages.checked_at.replace(now).is_some_and(|time| now - time > RESUME_TIMEOUT) {
            outages.resumed_at = Some(now);
        }
        let is_abandoned = outages.resumed_at.is_some_and(|time| now - time < RECONNECT_TIMEOUT);
        let handles: Vec<_> = outages.held_sessions.values().filter_map(|address| address.get_handle()).collect();
        outages.is_counting_relays &= !handles.is_empty();
        drop(outages);
        if handles.is_empty() {
            return;
        }
        let relays = if is_abandoned { RelayHistory::default() } else { self.shared.attachments.lock().get_history() };
        let mut probed_relays = BTreeSet::new();
        for handle in handles {
            self.dispatcher.use_session(&handle, |session| session.check_outage(now, &relays, &mut probed_relays));
        }
        probed_relays.iter().for_each(|name| self.shared.probe_relay(now, name));
    }
}

/// The relays that the connector is attached to, and what it knows of their failures.
#[derive(Default)]
pub(super) struct RelayHistory {
    /// Each with the time at which it last failed.
    pub attached: Vec<(Name, Instant)>,
    /// The same for the other relays.
    pub detached: Vec<(Name, Instant)>,
    /// Three relays that are not draining have answered pings that were sent at this time or later.
    pub worked_at: Instant,
    /// When the connector last lost all its links.
    pub disconnected_at: Instant,
}

impl RelayHistory {
    /// Iterates over the attached relays that have failed since `failed_at`, and within `EVIDENCE_LIFETIME`.
    fn select_returned(&self, now: Instant, failed_at: Instant) -> impl Iterator<Item = &Name> {
        let returned =
            self.attached.iter().filter(move |(_, time)| *time >= failed_at && now - *time < EVIDENCE_LIFETIME);
        returned.map(|(relay, _)| relay)
    }

    /// If all links were lost, or those of several relays that are back, the fault was probably this site's own.
    fn is_own_fault(&self, now: Instant, failed_at: Instant) -> bool {
        self.disconnected_at >= failed_at || self.select_returned(now, failed_at).count() > 1
    }

    /// A relay that has just failed does not count even if it is back, because the client's deadline does not wait for it.
    pub fn has_path(&self, now: Instant, failed_at: Instant, cause: &Teardown) -> bool {
        let returned = self.select_returned(now, failed_at).map(|relay| (None, relay));
        let is_own_fault = self.is_own_fault(now, failed_at);
        let Teardown { reporter, neighbor, .. } = cause;
        let reported =
            neighbor.iter().filter(|_| now - failed_at < EVIDENCE_LIFETIME).map(|relay| (reporter.as_ref(), relay));
        let working: Vec<_> = self.attached.iter().map(|(name, _)| name).collect();
        has_enough_relays(&working, returned.chain(reported).filter(|_| !is_own_fault))
    }
}

/// The links whose failures have recently ended circuits of one session.
#[derive(Default)]
pub(super) struct FailedLinks(Vec<(Instant, Teardown)>);

impl FailedLinks {
    fn record_teardown(&mut self, now: Instant, teardown: &Teardown) {
        self.0.insert(0, (now, teardown.clone()));
        self.0.truncate(MAX_SUBFLOW_COUNT);
    }

    /// Iterates over the relays that have been reported lost from `since` on.
    fn select_lost_relays(&self, since: Instant) -> impl Iterator<Item = &Name> {
        self.0.iter().filter(move |(time, _)| *time >= since).filter_map(|(_, it)| it.neighbor.as_ref())
    }

    /// Whether one relay of `cause` is part of every link that has failed from `since` on, the connector's included.
    fn has_single_cause(&self, cause: &Teardown, since: Instant, relays: &RelayHistory) -> bool {
        cause.reporter.iter().chain(&cause.neighbor).any(|name| {
            let mut teardowns = self.0.iter().filter(|(time, _)| *time >= since);
            teardowns.all(|(_, it)| it.reporter.iter().chain(&it.neighbor).any(|relay| relay == name))
                && relays.detached.iter().all(|(relay, failed_at)| *failed_at < since || relay == name)
        })
    }
}

/// Whether the client may have been silent before the relay failed, given the `state` and `answered_at` of its subflow.
fn may_be_asleep(outage: &Outage, state: SubflowState, answered_at: Instant) -> bool {
    match (outage.cause.silence() < MIN_DETECTION_DELAY, state) {
        (true, SubflowState::Suspect(_)) => true,
        (true, SubflowState::Ready) => answered_at < outage.failed_at,
        // A relay that goes silent may have been cut off together with the client.
        (false, SubflowState::Suspect(since)) => since < outage.failed_at,
        (false, SubflowState::Ready) => false,
    }
}

impl ConnectorSession {
    pub(super) fn handle_silent_client(&mut self, now: Instant, circuit: CircuitKey) {
        let cause = Teardown { silence_ms: CLIENT_SILENCE_MS, ..Teardown::new(Reason::ClientLinkSilent) };
        self.report_failure(now, circuit, &cause);
    }

    /// The cause comes from a relay, so it can only lengthen the hold.
    fn report_failure(&mut self, now: Instant, circuit: CircuitKey, cause: &Teardown) {
        let Some(session) = self.engine.sessions.get(self.key) else { return };
        let hold = match cause.reason {
            // An `Open` may have been lost with the circuit, and no application is waiting here.
            _ if session.streams.is_empty() => RECONNECT_TIMEOUT,
            Reason::ClientLinkSilent => get_roaming_hold(self.shared.config.roaming_timeout),
            // A client whose link closed is either dead or already dialing again.
            Reason::ClientLinkLost => {
                (REDIAL_MARGIN + REDIAL_ROUND_TRIPS * session.rtt()).clamp(RESUME_TIMEOUT, RECONNECT_TIMEOUT)
            }
            Reason::Refused(_) => RECONNECT_TIMEOUT,
            _ => RESUME_TIMEOUT,
        };
        let carrier = session.find_subflow(circuit).filter(|_| session.outage.is_none());
        let carrier = carrier.map(|subflow| (subflow.state, subflow.answered_at, subflow.rtt()));
        if matches!(cause.reason, Reason::RelayLinkLost | Reason::ConnectorLinkLost) {
            self.failed_links.record_teardown(now, cause);
        }
        self.engine.report_failure(now, circuit, cause, hold);
        let session = &mut self.engine.sessions[self.key];
        // A client also closes the builds that it no longer needs.
        let is_finished = cause.reason == Reason::Finished && session.find_subflow(circuit).is_some();
        if let Some(outage) = &mut session.outage {
            outage.is_abandoned |= is_finished || cause.reason == Reason::ClientLinkLost;
            if let (Some((state, answered_at, rtt)), Reason::RelayLinkLost | Reason::ConnectorLinkLost) =
                (carrier, cause.reason)
                && !may_be_asleep(outage, state, answered_at)
            {
                let rebuild_time = if rtt > MAX_FAST_RTT { REDIAL_ROUND_TRIPS * rtt } else { Duration::ZERO };
                outage.return_deadline = outage.failed_at + RESUME_TIMEOUT + rebuild_time;
            }
            let mut outages = self.shared.outages.lock();
            outages.held_sessions.insert(self.number, self.address.clone());
            outages.is_counting_relays |= cause.neighbor.is_some();
        }
    }

    /// Adds the relays whose state decides the session's expiry to `probed_relays`.
    fn check_outage(&mut self, now: Instant, relays: &RelayHistory, probed_relays: &mut BTreeSet<Name>) {
        let Some(session) = self.engine.sessions.get_mut(self.key) else { return };
        let Some(outage) = &mut session.outage else {
            self.shared.outages.lock().held_sessions.remove(&self.number);
            return;
        };
        // A subflow that was lost before this outage, as one of the client's old address was, is no sign of a path.
        let started_at = outage.failed_at.min(outage.noticed_at);
        let is_stale =
            |it: &Subflow| it.is_reported() && matches!(it.state, SubflowState::Suspect(since) if since < started_at);
        let new_circuits = self.circuits.iter().filter(|it| it.is_fresh && it.reservation.size() == 0);
        let handshake_at = new_circuits.map(|it| it.created_at).max().filter(|&time| now - time < RECONNECT_TIMEOUT);
        // A client has two entry relays, so one relay's failure cannot cut it off. If it does not return, it is asleep or
        // slow, and its last circuit has ended before an entry relay could report that.
        let has_single_cause = || self.failed_links.has_single_cause(&outage.cause, outage.failed_at, relays);
        // The client was not cut off together with its relays if one of them answers. A relay that is only degraded can
        // take the client several builds to avoid.
        let is_attached = |relay: &Name| relays.attached.iter().any(|(name, _)| name == relay);
        let is_relay_up = self.failed_links.select_lost_relays(outage.failed_at).any(is_attached);
        // The links of one failure, even those to one relay's workers, close at different times.
        let decides_at = now + 2 * super::TICK_INTERVAL;
        let has_all_reports = decides_at >= outage.failed_at + RESUME_TIMEOUT;
        if (has_all_reports && (relays.is_own_fault(now, outage.failed_at - RESUME_TIMEOUT) || has_single_cause()))
            || (is_relay_up && decides_at >= outage.return_deadline)
        {
            outage.return_deadline = Instant::NEVER;
        } else if outage.return_deadline != Instant::NEVER && !has_single_cause() {
            probed_relays.extend(self.failed_links.select_lost_relays(outage.failed_at).cloned());
        }
        let awaited_until =
            if session.streams.is_empty() { outage.failed_at + MAX_IDLE_HOLD } else { outage.return_deadline };
        let is_awaited = now + super::TICK_INTERVAL < awaited_until;
        let has_path = relays.has_path(now, outage.failed_at, &outage.cause);
        // Then every subflow crosses the failed relay, which can also block the client's report of its reset.
        let lacks_third_relay = !has_path && relays.attached.len() == PATH_RELAY_COUNT;
        if !has_path && !outage.is_abandoned {
            outage.extend_hold_for_degraded_relay(relays.worked_at);
        }
        let deadline = outage.failed_at + outage.hold;
        let is_at_deadline = (deadline..deadline + 2 * super::TICK_INTERVAL).contains(&now);
        outage.is_abandoned |= is_at_deadline && lacks_third_relay;
        let may_return = is_awaited && !outage.is_abandoned && has_path;
        let may_answer = !lacks_third_relay && !session.subflows.iter().all(is_stale);
        if may_answer || may_return || handshake_at.is_some() {
            outage.path_expected_at = now + super::TICK_INTERVAL;
        }
        if now >= outage.get_expiry_time(self.shared.config.roaming_timeout) {
            let reason = outage.cause.reason;
            self.end_session(now, reason);
        } else if handshake_at.is_some() && now + super::TICK_INTERVAL >= outage.failed_at + RESUME_TIMEOUT {
            // The client resumes when the reply arrives. On a long path its first cell would come after the deadline.
            for stream in self.engine.get_stream_keys(self.key) {
                self.engine.resume_stream(now, stream);
            }
        }
    }

    pub(super) fn has_ended(&self) -> bool {
        !self.engine.sessions.contains_key(self.key)
    }

    /// Resets the session's streams and destroys its circuits. A later circuit gets another token, which tells the
    /// client that the streams are gone.
    pub(super) fn end_session(&mut self, now: Instant, reason: Reason) {
        let Some(session) = self.engine.sessions.get(self.key) else { return };
        let mut registry = self.shared.registry.lock();
        registry.sessions.remove(&self.number);
        if let Some(client) = registry.clients.get_mut(&self.signed_credential.credential.name) {
            client.sessions.remove(&session.id);
        }
        // A state that no circuit has joined may come from a replay, and must not replace the one that the client knows.
        if self.has_joined {
            let ended = EndedSession { token: self.token, stream_limit: session.next_stream_index };
            registry.ended_sessions.insert(session.id, ended, self.shared.config.buffer_limit);
        }
        drop(registry);
        self.shared.outages.lock().held_sessions.remove(&self.number);
        self.engine.remove_session(now, self.key, reason);
        let is_refusal = matches!(reason, Reason::Refused(_) | Reason::Protocol(_));
        let teardown = self.shared.create_teardown(if is_refusal { reason } else { Reason::StreamUnknown });
        while let Some(circuit) = self.circuits.last() {
            self.remove_circuit(now, circuit.key, &teardown);
        }
    }

    /// Ends a circuit for a reason that this connector found.
    pub(super) fn fail_circuit(&mut self, now: Instant, key: CircuitKey, reason: Reason) {
        self.destroy_circuit(now, key, &self.shared.record_circuit_failure(reason));
    }

    fn destroy_circuit(&mut self, now: Instant, key: CircuitKey, teardown: &Teardown) {
        self.report_failure(now, key, teardown);
        self.remove_circuit(now, key, teardown);
    }

    /// Destroys a circuit without a report.
    pub(super) fn remove_circuit(&mut self, now: Instant, key: CircuitKey, teardown: &Teardown) {
        let Some(index) = self.circuits.iter().rposition(|circuit| circuit.key == key) else { return };
        let circuit = self.circuits.remove(index);
        if circuit.reservation.size() == 0 {
            self.shared.unjoined_circuits.lock().remove(&(circuit.created_at, self.number, key));
        } else if let Some(index) = self.find_replacement() {
            self.circuits[index].reservation = circuit.reservation;
        }
        self.last_used_at = now;
        self.engine.detach_circuit(now, key);
        self.teardowns.push((circuit.worker_index, LinkCommand::Destroy(circuit.link_key, Box::new(teardown.clone()))));
    }
}
