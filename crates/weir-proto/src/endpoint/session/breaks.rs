//! Reports the loss of a subflow at both ends, and tracks the outage until another one answers.
//!
//! An open stream is interrupted in two places only: [`Engine::announce_break`], which also writes a `Break` to the
//! interactive channel, and [`Engine::handle_break`]. The channel repeats the signal until it is acknowledged, so both
//! ends report every break.

#[cfg(test)]
mod tests;

use std::time::Duration;

use weir_directory::Name;

use super::{
    MAX_SUBFLOW_COUNT, Session, SessionEvent, Silence, Subflow, SubflowState, lifecycle::Outage, suspicion::Suspicion,
};
use crate::{
    Instant,
    endpoint::{
        CircuitKey, Engine, SessionKey,
        timeouts::{MAX_MEASURED_SILENCE, MIN_DETECTION_DELAY, QUIET_DELAY, RESUME_TIMEOUT},
    },
    link::{MAX_REPORT_DEADLINE, REPORT_DEADLINE},
    time::to_u32,
    wire::{Break, Lease, Reason, Routing, Signal, Teardown},
};

/// Idle sessions exchange their `Break`s within this time. All at once, those of a failed relay would queue ahead of
/// other sessions' keystrokes. See `journal/failover-storm.md`.
pub(crate) const IDLE_SPREAD: Duration = Duration::from_millis(900);
/// A failure that made a session leave a subflow must be reported within this time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// From a client's last byte to the first silence of its link at the entry relay.
const FIRST_SILENCE_DELAY: Duration = Duration::from_millis(3200);

impl Session {
    /// Returns the cause for a notice that the client is silent. The entry relay has sent it at the link's report deadline
    /// if `is_overdue`, and otherwise at its first silence. Both are later for a quiet session.
    pub fn describe_client_silence(&self, now: Instant, is_overdue: bool) -> Teardown {
        let silence = if is_overdue { REPORT_DEADLINE } else { FIRST_SILENCE_DELAY } + self.rtt() + self.get_margin();
        let may_be_quiet = self.lease != Lease::MIN && !self.is_in_use(now - silence - QUIET_DELAY);
        let silence = match (may_be_quiet, is_overdue) {
            (false, _) => silence,
            (true, false) => silence.max(REPORT_DEADLINE),
            (true, true) => REPORT_DEADLINE.max(MAX_REPORT_DEADLINE.saturating_sub(self.rtt() / 2)),
        };
        Teardown { silence_ms: to_u32(silence.as_millis()), ..Teardown::new(Reason::ClientLinkSilent) }
    }

    /// Returns the subflow whose loss is a break: the first that has not failed, or else the preferred one.
    pub fn find_carrier(&self) -> Option<&Subflow> {
        self.subflows.iter().find(|subflow| !subflow.is_reported).or(self.preferred())
    }

    /// Connector only: returns the relay at `hop_index` of `circuit`. The client names those of its preferred subflow.
    pub fn find_relay(&self, circuit: CircuitKey, hop_index: u8) -> Option<Name> {
        let is_preferred = self.find_subflow(circuit).is_some_and(|it| self.routing.order.first() == Some(&it.id));
        self.routing.relays.get(usize::from(hop_index)).filter(|_| is_preferred).cloned()
    }

    /// Connector only: follows the client's order of subflows.
    pub(super) fn adopt_routing(&mut self, now: Instant, routing: Routing) {
        let left_id = self.routing.order.first().copied().filter(|id| routing.order.first() != Some(id));
        if let Some(left) = self.subflows.iter_mut().find(|it| Some(it.id) == left_id && !it.is_reported) {
            left.unreleased = Some((now, self.next_stream_index));
        }
        self.routing = routing;
        self.routing.copy_delays_ms.truncate(MAX_SUBFLOW_COUNT);
        self.sort_subflows();
    }

    /// Both ends have left the subflow of `circuit` while it worked, so its loss no longer interrupts a stream.
    pub fn finish_move(&mut self, circuit: CircuitKey) {
        let left = self.subflows.iter_mut().filter(|subflow| subflow.circuit == circuit);
        left.filter_map(|subflow| subflow.unreleased.as_mut()).for_each(|(_, stream_limit)| *stream_limit = 0);
    }
}

impl Engine {
    /// Handles evidence that the subflow of `circuit` does not work. It is a break if the subflow carried the session.
    /// The silence in `cause` dates the failure, up to `max_silence` and as far as no later message has had a reply.
    pub(crate) fn report_failure(
        &mut self,
        now: Instant,
        circuit: CircuitKey,
        cause: &Teardown,
        max_silence: Duration,
    ) {
        if let Some(key) = self.circuits.get(circuit).and_then(|circuit| circuit.session) {
            self.report_subflow_failure(now, key, circuit, (cause, None), max_silence);
        }
    }

    /// Like [`Self::report_failure`], for a link that may still answer. The streams' report waits until its deadline.
    pub(crate) fn report_silence(&mut self, now: Instant, circuit: CircuitKey, cause: &Teardown, silence: Silence) {
        if let Some(key) = self.circuits.get(circuit).and_then(|circuit| circuit.session) {
            self.report_subflow_failure(now, key, circuit, (cause, Some(silence)), MAX_MEASURED_SILENCE);
            self.schedule_session(now, key);
        }
    }

    fn report_subflow_failure(
        &mut self,
        now: Instant,
        key: SessionKey,
        circuit: CircuitKey,
        (cause, silence): (&Teardown, Option<Silence>),
        max_silence: Duration,
    ) {
        let session = &mut self.sessions[key];
        let Some(index) = session.find_index(circuit) else { return };
        // The client has left the subflow, and its `Routing` waits in another one's queue. If that was a break, it says so.
        let has_alternative = session.subflows.iter().any(|it| it.circuit != circuit && !it.is_reported);
        if !self.is_client && cause.reason == Reason::Finished && has_alternative {
            session.subflows[index].suspicion = None;
            return;
        }
        // The client may have moved to a subflow that has failed here and works again. If none answers, parking reports it.
        let is_finished_beside_another =
            !self.is_client && cause.reason == Reason::Finished && session.subflows.len() > 1;
        let (subflow, silence) = (&mut session.subflows[index], silence.filter(|it| now < it.report_at));
        match (silence, &mut subflow.suspicion) {
            (Some(silence), Some(suspicion)) => suspicion.add_silence(silence),
            (Some(silence), None) if !subflow.is_reported => {
                subflow.suspicion = Some(Box::new(Suspicion::new(silence, cause)));
            }
            _ => self.confirm_suspicion(now, key, index, Some(cause)),
        }
        let session = &mut self.sessions[key];
        let is_carrier = session.subflows[..index].iter().all(Subflow::is_reported);
        let subflow = &mut session.subflows[index];
        // A degraded link can fail long after the streams have moved off it. Withheld or altered cells are always reported.
        let is_link_failure = matches!(
            cause.reason,
            Reason::RelayLinkLost | Reason::ConnectorLinkLost | Reason::ClientLinkLost | Reason::ClientLinkSilent
        );
        // A connector learns of planned moves too. It reports only a server's silence that began before the move, so that
        // its report does not depend on a `Break` that crosses the client's queue.
        let is_server_silence =
            is_link_failure && cause.reason != Reason::ClientLinkSilent && !cause.silence().is_zero();
        let is_break = |&(left_at, _): &(Instant, u64)| match self.is_client {
            true => !is_link_failure || now - left_at <= REPORT_TIMEOUT,
            false => is_server_silence && now - cause.silence() <= left_at,
        };
        let (id, left) = (subflow.id, subflow.unreleased.filter(is_break));
        subflow.unreleased.take_if(|_| subflow.suspicion.is_none());
        if !subflow.is_suspect() {
            subflow.mark_suspect(now);
        }
        let SubflowState::Suspect(noticed_at) = subflow.state else { unreachable!("it has just been marked") };
        let is_reported = std::mem::replace(&mut subflow.is_reported, true);
        let failed_at = (now - cause.silence().clamp(MIN_DETECTION_DELAY, max_silence)).max(subflow.answered_at);
        if session.outage().is_some() {
            return;
        }
        let stream_limit = match left {
            _ if is_carrier => session.next_stream_index,
            Some((_, stream_limit)) => stream_limit,
            None if silence.is_some() => return,
            None => return self.announce_standby_loss(now, key, id, cause),
        };
        if session.streams.is_empty() && !session.has_undelivered_data() && session.subflows.len() > 1 {
            return;
        }
        // The session has resumed since the first report. A second outage would be dated back, and reported to nobody.
        let is_successor =
            |it: &Subflow| !it.is_reported && (it.answered_at >= noticed_at || it.answered_at == Instant::ZERO);
        if is_reported && session.subflows.iter().any(is_successor) {
            return;
        }
        let has_path =
            !is_carrier || session.subflows.iter().any(|it| !it.is_suspect() && it.answered_at >= noticed_at);
        if !has_path {
            let answered_at = session.subflows.iter().map(|it| it.answered_at).max().unwrap_or_default();
            session.state.start_outage(Outage { cause: cause.clone(), failed_at, noticed_at, answered_at });
        }
        if let Some(suspicion) = session.subflows[index].suspicion.as_mut().filter(|_| !is_reported) {
            suspicion.stream_limit = Some(stream_limit);
            suspicion.outage_break_number = (!has_path).then_some(session.last_break.0);
        } else if !is_reported && !is_finished_beside_another && !session.streams.is_empty() {
            self.announce_break(now, key, Some(id), stream_limit, cause);
        }
        self.schedule_flush(now, key, failed_at);
    }

    /// Reports the streams below `stream_limit` at both ends. The caller has the interactive channel sent.
    pub(super) fn announce_break(
        &mut self,
        now: Instant,
        key: SessionKey,
        subflow: Option<u32>,
        stream_limit: u64,
        cause: &Teardown,
    ) {
        let session = &mut self.sessions[key];
        let (number, subflow) = (session.last_break.0.saturating_add(1), subflow.unwrap_or(u32::MAX));
        session.last_break = (number, stream_limit);
        session.push_report(&Signal::Break(Box::new(Break { number, subflow, stream_limit, cause: cause.clone() })));
        self.report_streams(now, key, 0..stream_limit, cause);
    }

    /// The client of an unused session does not watch its entry relays, and relies on a standby for the report of a break.
    /// So the connector sends a `Break` for no stream, with the last number and the id of one that it has lost.
    fn announce_standby_loss(&mut self, now: Instant, key: SessionKey, subflow: u32, cause: &Teardown) {
        let session = &mut self.sessions[key];
        let is_unused = !session.streams.is_empty() && !session.is_in_use(now);
        if !self.is_client && is_unused && cause.reason == Reason::RelayLinkLost {
            let (number, stream_limit) = (session.last_break.0, 0);
            session.push_report(&Signal::Break(Box::new(Break {
                number,
                subflow,
                stream_limit,
                cause: cause.clone(),
            })));
            self.schedule_flush(now, key, now);
        }
    }

    /// Has the interactive channel sent: at once if an application waits, and otherwise after the idle delay.
    pub(crate) fn schedule_flush(&mut self, now: Instant, key: SessionKey, failed_at: Instant) {
        let is_urgent = self.sessions[key].has_undelivered_data();
        let delay = if is_urgent { Duration::ZERO } else { self.get_idle_delay(now, key, failed_at) };
        let session = &mut self.sessions[key];
        session.flush_at = session.flush_at.min(now + delay);
        self.schedule_session(now, key);
    }

    /// Uses at most a third of the time that would be left after the exchange. The connector waits longer than the
    /// client, so that usually one exchange serves both.
    pub(crate) fn get_idle_delay(&self, now: Instant, key: SessionKey, failed_at: Instant) -> Duration {
        let session = &self.sessions[key];
        let slack = (failed_at + RESUME_TIMEOUT) - (now + 10 * session.rtt());
        // Session ids are random. The rate rises from zero, as the TCP windows of lightly used links have to.
        let share = if self.is_client { (f64::from(session.id[15]) / 255.0).sqrt() } else { 1.5 };
        IDLE_SPREAD.min(slack / 3).mul_f64(share)
    }

    /// The far end has reported a break, and this signal has just crossed a subflow.
    pub(super) fn handle_break(&mut self, now: Instant, key: SessionKey, report: &Break) {
        let session = &mut self.sessions[key];
        let (number, reported_limit) = session.last_break;
        if let Some(subflow) = session.subflows.iter_mut().find(|subflow| subflow.id == report.subflow) {
            subflow.is_reported = true;
            // The far end has reported the same failure, for the same streams.
            let is_covered = |it: &mut Box<Suspicion>| it.stream_limit.is_none_or(|limit| limit <= report.stream_limit);
            subflow.suspicion.take_if(|it| is_covered(it) && (report.number > number || it.stream_limit.is_none()));
            if !subflow.is_awaiting_reply() {
                subflow.due_progress = Some(true);
            }
        }
        // A `Break` that has crossed this end's, or that exceeds the allowance, adds the streams that the last one left out.
        let is_new = report.number > number && session.break_allowance.refill(now) > 0;
        session.break_allowance.spend(is_new.into());
        let first_index = if is_new { 0 } else { reported_limit };
        session.last_break = (number.max(report.number), report.stream_limit.max(first_index));
        // A client whose uplink is down still hears this, so only a reply ends its outage.
        let ends_outage = report.number >= number && !self.is_client;
        if session.outage().is_some() && !ends_outage {
            session.flush_at = now;
        } else if ends_outage && report.stream_limit >= session.next_stream_index {
            // The client knows all that the flush would tell it.
            session.flush_at = Instant::NEVER;
        }
        self.report_streams(now, key, first_index..report.stream_limit.max(first_index), &report.cause);
        if ends_outage {
            self.end_outage(now, key);
        }
    }

    /// Without an outage, the streams resume at once.
    fn report_streams(&mut self, now: Instant, key: SessionKey, indexes: std::ops::Range<u64>, cause: &Teardown) {
        for stream in self.sessions[key].streams.range(indexes).map(|(_, &stream)| stream).collect::<Vec<_>>() {
            self.interrupt_stream(now, stream, cause);
            if self.sessions[key].outage().is_none() {
                self.resume_stream(now, stream);
            }
        }
    }

    pub(crate) fn end_outage(&mut self, now: Instant, key: SessionKey) {
        let was_suspended = self.sessions[key].is_parked() && !self.is_client;
        if let Some(outage) = self.sessions[key].state.activate() {
            // Those that failed with the first are part of the same break.
            for subflow in &mut self.sessions[key].subflows {
                let is_unproven =
                    self.is_client && subflow.is_awaiting_reply() && subflow.answered_at < outage.noticed_at;
                subflow.is_reported |= subflow.is_suspect() || (is_unproven && subflow.answered_at != Instant::ZERO);
            }
            for stream in self.get_stream_keys(key) {
                self.resume_stream(now, stream);
                if was_suspended {
                    self.signal_ready(stream);
                    self.schedule_stream(now, stream);
                }
            }
            if self.is_client {
                self.session_events.push_back((key, SessionEvent::Recovered));
            }
        }
    }

    /// Takes the subflow of `circuit` out of its session. It can no longer answer, so a deferred report is due.
    pub(in crate::endpoint) fn remove_subflow(&mut self, now: Instant, key: SessionKey, circuit: CircuitKey) {
        let Some(session) = self.sessions.get(key) else { return };
        session.find_index(circuit).into_iter().for_each(|index| self.confirm_suspicion(now, key, index, None));
        let session = &mut self.sessions[key];
        if session.find_index(circuit) == Some(0) {
            (session.is_peer_hedging, session.has_hedge_won) = (false, false);
        }
        session.subflows.retain(|subflow| subflow.circuit != circuit);
        if session.outage().is_some() && session.flush_at == Instant::NEVER {
            session.request_progress(true);
        }
        self.schedule_session(now, key);
    }
}
