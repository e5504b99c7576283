//! The signals that no stream's state holds: `Routing`, `Break`, `Stalled` and refusals.
//!
//! While the interactive log has no memory to grow, they wait in a fixed amount of state.

use std::{collections::VecDeque, ops::Range};

use super::{INTERACTIVE, MIN_LOG_SIZE, Session};
use crate::{
    Instant,
    endpoint::{
        Engine, SessionKey,
        snapshot::{SnapshotError, WireValue, validate_part},
    },
    wire::{Break, Lane, Outcome, Reason, Signal},
};

/// What the interactive log may keep beyond `MIN_LOG_SIZE`, for these signals and for one stream's control signals.
pub(super) const CONTROL_RESERVE_SIZE: usize = 4 * MAX_REPORT_SIZE;
/// A `Routing` with three node names. A `Break` has two.
const MAX_REPORT_SIZE: usize = 256;
const MAX_REFUSAL_RANGE_COUNT: usize = 16;
/// The most deferrals between two `Progress` messages. Every interactive body has one, and room for fewer `Open`s.
const MAX_REFUSALS_PER_PROGRESS: usize = crate::wire::MAX_BODY_SIZE / 4;

#[derive(Debug, Default)]
pub(super) struct DeferredSignals {
    /// The latest break, which stands for the earlier ones.
    report: Option<Box<Break>>,
    has_routing: bool,
    /// Stream indexes in rising order. A range may include streams that were admitted.
    refusals: VecDeque<(Range<u64>, Reason)>,
    /// Refusals deferred since the far end's last `Progress`.
    pub recent_refusal_count: usize,
}

impl DeferredSignals {
    pub fn is_empty(&self) -> bool {
        self.report.is_none() && !self.has_routing && self.refusals.is_empty()
    }

    /// The handover's own `Break` replaces a deferred one.
    pub fn capture_refusals(&self) -> Vec<(u64, u64, WireValue)> {
        let Self { refusals, report: _, has_routing: _, recent_refusal_count: _ } = self;
        refusals.iter().map(|(range, reason)| (range.start, range.end, WireValue::encode(reason))).collect()
    }

    pub fn restore_refusals(refusals: &[(u64, u64, WireValue)]) -> Result<Self, SnapshotError> {
        let restore_range = |(start, end, reason): &(u64, u64, WireValue)| {
            validate_part("refusal", &[], start < end && refusals.len() <= MAX_REFUSAL_RANGE_COUNT)?;
            Ok((*start..*end, reason.decode()?))
        };
        Ok(Self { refusals: refusals.iter().map(restore_range).collect::<Result<_, _>>()?, ..Self::default() })
    }

    fn add_refusal(&mut self, stream: u64, reason: Reason) {
        let is_full = self.refusals.len() == MAX_REFUSAL_RANGE_COUNT;
        match self.refusals.back_mut() {
            Some((range, last_reason)) if *last_reason == reason => range.end = stream + 1,
            Some(last) if is_full => *last = (last.0.start..stream + 1, Reason::BufferLimit),
            _ => self.refusals.push_back((stream..stream + 1, reason)),
        }
    }
}

impl Session {
    /// Without memory, a `Break` is deferred. A `Stalled` is dropped, because its timer repeats it.
    pub(super) fn push_report(&mut self, signal: &Signal) {
        if self.deferred.report.is_none() && self.try_reserve_report() {
            self.channels[INTERACTIVE].sender.push_signal(signal);
        } else if let Signal::Break(report) = signal {
            let stream_limit = self.deferred.report.take().map_or(0, |it| it.stream_limit).max(report.stream_limit);
            self.deferred.report = Some(Box::new(Break { stream_limit, ..Break::clone(report) }));
        }
    }

    fn try_reserve_report(&mut self) -> bool {
        self.channels[INTERACTIVE].sender.retained() + MAX_REPORT_SIZE <= MIN_LOG_SIZE + CONTROL_RESERVE_SIZE
            || self.try_reserve(Lane::Interactive, MAX_REPORT_SIZE)
    }

    /// Returns `false` if the log has no memory for one of them.
    pub(super) fn write_pending_reports(&mut self) -> bool {
        if self.deferred.report.is_some() && self.try_reserve_report() {
            let sender = &mut self.channels[INTERACTIVE].sender;
            self.deferred.report.take().into_iter().for_each(|report| sender.push_signal(&Signal::Break(report)));
            self.urgent_end = sender.end();
        }
        if self.is_routing_pending && self.try_reserve_report() {
            let sender = &mut self.channels[INTERACTIVE].sender;
            sender.push_signal(&Signal::Routing(Box::new(self.routing.clone())));
            (self.urgent_end, self.routing_end, self.is_routing_pending) = (sender.end(), sender.end(), false);
        }
        self.deferred.has_routing = self.is_routing_pending;
        self.deferred.report.is_none() && !self.is_routing_pending
    }

    /// Returns `false` if the log has no memory for one of them.
    pub(super) fn write_refusals(&mut self) -> bool {
        while let Some(&(Range { start: stream, .. }, reason)) = self.deferred.refusals.front() {
            // An admitted stream without state has had an `End`, so the client ignores this one.
            if !self.streams.contains_key(&stream) {
                if !self.try_reserve_report() {
                    return false;
                }
                let sender = &mut self.channels[INTERACTIVE].sender;
                sender.push_signal(&Signal::End { stream, outcome: Outcome::Refused(reason), confirmed: 0 });
                self.urgent_end = sender.end();
                // The connector holds a connection to the service until this arrives, so the session stays in use.
                if reason == Reason::OpenWithdrawn {
                    (self.last_end_offset, self.stream_end) = (sender.end(), sender.end());
                }
            }
            self.deferred.refusals[0].0.start += 1;
            self.deferred.refusals.pop_front_if(|(range, _)| range.is_empty());
        }
        true
    }
}

impl Engine {
    /// Refuses a stream that has no state. Returns `false` if the far end sends `Open`s and no acknowledgements.
    #[must_use]
    pub(crate) fn send_refusal(&mut self, now: Instant, key: SessionKey, stream: u64, reason: Reason) -> bool {
        let session = &mut self.sessions[key];
        // Streams that wait for the log get it first.
        let must_wait = session.channels[INTERACTIVE].is_blocked || !session.deferred.is_empty();
        session.deferred.add_refusal(stream, reason);
        if !must_wait {
            session.write_refusals();
        }
        session.deferred.recent_refusal_count += usize::from(!session.deferred.refusals.is_empty());
        let is_within_limit = session.deferred.recent_refusal_count <= MAX_REFUSALS_PER_PROGRESS;
        self.schedule_session(now, key);
        is_within_limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        budget::Budget,
        endpoint::Phase,
        wire::{Teardown, read_message},
    };

    /// Returns an engine with one session, whose budget has nothing left and whose interactive log is full.
    fn create_full_engine() -> (Engine, SessionKey, crate::budget::Reservation) {
        let budget = Budget::new(1 << 20);
        let mut engine = Engine::new(budget.clone(), false);
        let account = engine.create_account();
        let key = engine.create_session([0; 16], None, account.clone()).unwrap();
        let stream = engine.create_stream(Instant::ZERO, "echo".parse().unwrap(), Phase::Opening, &account).unwrap();
        engine.attach_stream(Instant::ZERO, stream, key, 50);
        let mut reservation = budget.create_reservation();
        reservation.resize(budget.available());
        let sender = &mut engine.sessions[key].channels[INTERACTIVE].sender;
        while sender.retained() < MIN_LOG_SIZE + CONTROL_RESERVE_SIZE {
            sender.push_signal(&Signal::Flush { stream: 0 });
        }
        (engine, key, reservation)
    }

    /// Acknowledges the interactive log, and returns its signals.
    fn take_signals(session: &mut Session) -> Vec<Signal> {
        let sender = &mut session.channels[INTERACTIVE].sender;
        let mut bytes = vec![0; sender.retained()];
        sender.copy_range(sender.acknowledged(), &mut bytes);
        sender.apply_ack(sender.end()).unwrap();
        let mut rest = bytes.as_slice();
        std::iter::from_fn(|| read_message(&mut rest).unwrap()).map(|(signal, _)| signal).collect()
    }

    #[test]
    fn a_break_waits_for_memory_and_covers_earlier_ones() {
        let (mut engine, key, _reservation) = create_full_engine();
        let create_break = |number, stream_limit| {
            let cause = Teardown::new(Reason::RelayLinkLost);
            Signal::Break(Box::new(Break { number, subflow: number, stream_limit, cause }))
        };
        let session = &mut engine.sessions[key];
        session.push_report(&create_break(1, 9));
        session.push_report(&create_break(2, 4));
        assert!(!session.write_pending_reports());
        take_signals(session);
        assert!(session.write_pending_reports());
        assert_eq!(take_signals(session), [create_break(2, 9)]);
    }

    #[test]
    fn deferred_refusals_reach_each_refused_stream_and_no_admitted_one() {
        let (mut engine, key, _reservation) = create_full_engine();
        let mut expected = Vec::new();
        for stream in (0..100).filter(|&stream| stream != 50) {
            let reason = [Reason::Denied, Reason::ServiceLimit][stream as usize % 2];
            assert!(engine.send_refusal(Instant::ZERO, key, stream, reason));
            let reason = if stream + 1 < MAX_REFUSAL_RANGE_COUNT as u64 { reason } else { Reason::BufferLimit };
            expected.push(Signal::End { stream, outcome: Outcome::Refused(reason), confirmed: 0 });
        }
        let session = &mut engine.sessions[key];
        take_signals(session);
        assert!(session.write_refusals());
        assert_eq!(take_signals(session), expected);
    }
}
