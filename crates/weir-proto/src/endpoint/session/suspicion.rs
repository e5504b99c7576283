//! Defers the report of a break while a silent link may still answer.
//!
//! A session leaves a subflow at the first silence of one of its links, as if it had failed. The report follows at that
//! link's report deadline, unless the link or the subflow has answered by then. See `journal/report-deadline.md`.

use std::time::Duration;

use super::{SessionEvent, Subflow};
use crate::{
    Instant,
    endpoint::{CircuitKey, Engine, SessionKey},
    link::{MAX_REPORT_DEADLINE, REPORT_DEADLINE, SERVER_REPORT_DEADLINE},
    wire::Teardown,
};

/// A retraction may take this much longer to arrive than the notice of the silence did.
const RETRACTION_MARGIN: Duration = Duration::from_millis(200);

/// A silent link of a circuit.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Silence {
    /// Of the link's node that is farther from the client.
    pub hop_index: u8,
    pub report_at: Instant,
}

impl Silence {
    /// For a relay's notice that has just arrived. The silence in `cause` adds the notice's transit time to `silence_ms`.
    pub fn from_notice(now: Instant, hop_index: u8, silence_ms: u16, cause: &Teardown) -> Self {
        let delay =
            (SERVER_REPORT_DEADLINE + RETRACTION_MARGIN).saturating_sub(Duration::from_millis(silence_ms.into()));
        Self { hop_index, report_at: now + delay.min(MAX_REPORT_DEADLINE.saturating_sub(cause.silence())) }
    }
}

/// The failure of a subflow that may still be retracted.
#[derive(Debug)]
pub(super) struct Suspicion {
    /// One bit for the hop index of each silent link.
    silent_hops: u8,
    report_at: Instant,
    cause: Teardown,
    /// Of the report. It is `None` if the failure is no break.
    pub stream_limit: Option<u64>,
    /// The number of the session's last break, if this failure has started its outage.
    pub outage_break_number: Option<u32>,
}

impl Suspicion {
    pub fn new(silence: Silence, cause: &Teardown) -> Self {
        Self {
            silent_hops: get_hop_bit(silence.hop_index),
            report_at: silence.report_at,
            cause: cause.clone(),
            stream_limit: None,
            outage_break_number: None,
        }
    }

    pub fn add_silence(&mut self, silence: Silence) {
        self.silent_hops |= get_hop_bit(silence.hop_index);
        self.report_at = self.report_at.min(silence.report_at);
    }
}

fn get_hop_bit(hop_index: u8) -> u8 {
    1 << hop_index.min(7)
}

impl Subflow {
    pub(super) fn get_report_time(&self) -> Instant {
        self.suspicion.as_ref().map_or(Instant::NEVER, |suspicion| suspicion.report_at)
    }

    /// Whether a link of the circuit is silent, and has time left to answer.
    pub fn has_suspicion(&self) -> bool {
        self.suspicion.is_some()
    }
}

impl Engine {
    /// The link at `hop_index` has answered a ping before its report deadline.
    pub(crate) fn retract_silence(&mut self, now: Instant, circuit: CircuitKey, hop_index: u8) {
        if let Some(key) = self.circuits.get(circuit).and_then(|circuit| circuit.session) {
            self.retract_subflow_silence(now, key, circuit, hop_index);
        }
    }

    pub(super) fn retract_subflow_silence(
        &mut self,
        now: Instant,
        key: SessionKey,
        circuit: CircuitKey,
        hop_index: u8,
    ) {
        let session = &mut self.sessions[key];
        let Some(index) = session.find_index(circuit) else { return };
        let Some(suspicion) = session.subflows[index].suspicion.take_if(|suspicion| {
            suspicion.silent_hops &= !get_hop_bit(hop_index);
            suspicion.silent_hops == 0
        }) else {
            return;
        };
        // Streams that have been reported since resume only with a reply.
        if suspicion.outage_break_number == Some(session.last_break.0) && !session.is_parked() {
            self.end_outage(now, key);
        }
        // The subflow stays suspect until it has answered.
        let subflow = &mut self.sessions[key].subflows[index];
        subflow.is_reported = false;
        if !subflow.is_awaiting_reply() {
            subflow.due_progress = Some(true);
        }
        self.schedule_session(now, key);
    }

    /// Reports the breaks of the suspicions that are due by `due_by`.
    pub(super) fn confirm_suspicions(&mut self, now: Instant, key: SessionKey, due_by: Instant) {
        for index in 0..self.sessions[key].subflows.len() {
            if self.sessions[key].subflows[index].get_report_time() <= due_by {
                self.confirm_suspicion(now, key, index, None);
            }
        }
    }

    /// Reports the deferred break of the subflow at `index`, if it has one. `cause` replaces that of the silence.
    pub(super) fn confirm_suspicion(&mut self, now: Instant, key: SessionKey, index: usize, cause: Option<&Teardown>) {
        let session = &mut self.sessions[key];
        let subflow = &mut session.subflows[index];
        let Some(suspicion) = subflow.suspicion.take() else { return };
        let (id, Some(stream_limit)) = (subflow.id, suspicion.stream_limit) else { return };
        subflow.unreleased = None;
        let stream_limit = if session.outage().is_some() { session.next_stream_index } else { stream_limit };
        if !session.streams.is_empty() {
            self.announce_break(now, key, Some(id), stream_limit, cause.unwrap_or(&suspicion.cause));
            // The exchange has the rest of the promised 5 s, so idle sessions get little time to spread it.
            self.schedule_flush(now, key, now - REPORT_DEADLINE);
        }
        if self.is_client {
            self.session_events.push_back((key, SessionEvent::Reported));
        }
    }
}
