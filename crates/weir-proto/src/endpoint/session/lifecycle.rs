//! A session's states, and the leases that end an outage.
//!
//! ```text
//!               a circuit joins          no subflow works               RESUME_TIMEOUT
//! Connecting -------------------> Active ----------------> Interrupted ----------------> Parked
//!                                   ^                           |                          |
//!                                   +---- a subflow answers ----+--------------------------+
//!                                                               |                          |
//!                                 Closed <------ select_reset --+--------------------------+
//! ```

mod snapshot;

use std::time::Duration;

use super::Session;
use crate::{
    Instant,
    endpoint::{
        Engine, Phase, SessionKey, Stream,
        reset_rule::{Observations, select_reset},
        timeouts::RESUME_TIMEOUT,
    },
    wire::{Lane, Lease, Outcome, Reason, Teardown},
};

/// For a session that no application waits for. Its client may have lost an `Open`, and need a dial and two builds.
const IDLE_LEASE: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(crate) enum SessionState {
    /// No circuit has joined yet.
    Connecting,
    Active,
    /// The streams have been reported as interrupted, or will be unless a silent link answers.
    Interrupted(Outage),
    /// The outage has outlasted a failover. A connector runs no timer for the streams, and their buffers do not grow.
    Parked(Outage),
    /// Client only: the streams have been reset, and the session stays to tell a connector that still holds them.
    Closed(Option<Outage>),
}

/// A period in which no subflow is known to work.
#[derive(Debug, Clone)]
pub(crate) struct Outage {
    pub cause: Teardown,
    pub failed_at: Instant,
    /// A reply to a message that was sent from this time on ends the outage.
    pub noticed_at: Instant,
    /// When the last message was sent that the far end had answered before the outage.
    pub answered_at: Instant,
}

impl SessionState {
    pub(super) fn start_outage(&mut self, outage: Outage) {
        *self = if let Self::Closed(_) = self { Self::Closed(Some(outage)) } else { Self::Interrupted(outage) };
    }

    /// Returns the outage that has ended, if there was one.
    pub(super) fn activate(&mut self) -> Option<Outage> {
        let next = if let Self::Closed(_) = self { Self::Closed(None) } else { Self::Active };
        std::mem::replace(self, next).into_outage()
    }

    pub fn close(&mut self) {
        *self = Self::Closed(std::mem::replace(self, Self::Closed(None)).into_outage());
    }

    fn into_outage(self) -> Option<Outage> {
        match self {
            Self::Connecting | Self::Active => None,
            Self::Interrupted(outage) | Self::Parked(outage) => Some(outage),
            Self::Closed(outage) => outage,
        }
    }
}

impl Session {
    pub fn outage(&self) -> Option<&Outage> {
        match &self.state {
            SessionState::Connecting | SessionState::Active => None,
            SessionState::Interrupted(outage) | SessionState::Parked(outage) => Some(outage),
            SessionState::Closed(outage) => outage.as_ref(),
        }
    }

    pub fn is_parked(&self) -> bool {
        matches!(self.state, SessionState::Parked(_))
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.state, SessionState::Closed(_))
    }

    /// Whether an application at either end waits for the session, if only for a stream's `End`.
    pub fn is_awaited(&self, now: Instant) -> bool {
        !self.streams.is_empty()
            || self.is_in_use(now)
            || (self.outage().is_some() && !self.is_acknowledged((Lane::Interactive, self.answer_end)))
    }

    /// Whether a stream's `End` is unacknowledged and may be queued on a suspect subflow, where a `Destroy` would discard it.
    pub fn is_end_in_transit(&self) -> bool {
        self.outage().is_none()
            && self.has_unacknowledged_end()
            && self.subflows.iter().any(|subflow| subflow.is_suspect())
    }

    /// Returns `None` for a stream that the far end has not been sent, or that has ended here.
    fn get_stream_lease(&self, stream: &Stream) -> Option<Lease> {
        matches!(stream.phase, Phase::Opening | Phase::Open).then(|| stream.lease.unwrap_or(self.lease))
    }

    /// The far end may still hold a stream whose `End` it lacks, and would reset it although it is complete.
    fn get_lease_without_streams(&self) -> Lease {
        // A far end that closed its circuit as `Finished` has no stream that waits for an `End`.
        let is_finished = self.outage().is_some_and(|outage| outage.cause.reason == Reason::Finished);
        let owes_signal = !self.streams.is_empty() || (self.has_unacknowledged_end() && !is_finished);
        Lease::from(IDLE_LEASE).max(if owes_signal { self.lease.max(self.ended_lease) } else { Lease::MIN })
    }
}

impl Engine {
    /// Returns the longest lease that a connector has granted for one of this client's streams.
    pub fn get_longest_lease(&self) -> Option<Lease> {
        let ended_leases = self.sessions.values().map(|session| session.ended_lease);
        self.streams.values().filter_map(|stream| stream.lease).chain(ended_leases).max()
    }

    /// Applies [`select_reset`] to a session in an outage: resets each stream that is due, and parks the session when a
    /// failover is overdue. Returns when to call this again, or why the whole session must end.
    pub(crate) fn review_outage(
        &mut self,
        now: Instant,
        key: SessionKey,
        observations: &Observations,
    ) -> Result<Instant, Reason> {
        let session = &self.sessions[key];
        let Some(&Outage { failed_at, .. }) = session.outage() else { return Ok(Instant::NEVER) };
        let get_reset = |lease| select_reset(failed_at, lease, observations);
        let resets = session.streams.values().filter_map(|&stream| {
            session.get_stream_lease(&self.streams[stream]).map(|lease| (get_reset(lease), stream))
        });
        let (due, pending): (Vec<_>, Vec<_>) = resets.partition(|&((reset_at, _), _)| now >= reset_at);
        // A report precedes a reset, and names the failure.
        if !due.is_empty() || now >= failed_at + RESUME_TIMEOUT && !session.is_parked() {
            self.confirm_suspicions(now, key, Instant::NEVER);
        }
        let session = &self.sessions[key];
        let review_at = match (pending.iter().map(|&((reset_at, _), _)| reset_at).min(), due.first()) {
            (Some(reset_at), _) => reset_at,
            (None, Some(&((_, reason), _))) => return Err(reason),
            (None, None) => match get_reset(session.get_lease_without_streams()) {
                (reset_at, reason) if now >= reset_at => return Err(reason),
                (reset_at, _) => reset_at,
            },
        };
        // Newer answers may have confirmed an inference by its time.
        let inference_times = observations.select_inferences(failed_at).map(|it| it.due_at);
        let review_at = inference_times.filter(|&time| time > now).fold(review_at, Instant::min);
        due.into_iter().for_each(|((_, reason), stream)| self.end_stream(now, stream, Outcome::Reset(reason)));
        let (session, park_at) = (&mut self.sessions[key], failed_at + RESUME_TIMEOUT);
        if let SessionState::Interrupted(outage) = &session.state {
            if now < park_at {
                return Ok(review_at.min(park_at));
            }
            let cause = outage.cause.clone();
            session.state = SessionState::Parked(outage.clone());
            let (streams, stream_limit) = (self.get_stream_keys(key), self.sessions[key].next_stream_index);
            streams.iter().for_each(|&stream| self.streams[stream].memory.finish_transfer());
            // A stream may have opened since the report, and the loss of a subflow that was reported before has none.
            if self.has_unreported_stream(key) {
                self.announce_break(now, key, None, stream_limit, &cause);
                self.schedule_flush(now, key, failed_at);
            }
        }
        Ok(review_at)
    }

    fn has_unreported_stream(&self, key: SessionKey) -> bool {
        let mut streams = self.sessions[key].streams.values().map(|&stream| &self.streams[stream]);
        streams.any(|stream| stream.phase == Phase::Open && stream.interruption.is_none())
    }

    /// Returns the time until the stream's lease ends, or the whole lease while its session works.
    pub(in crate::endpoint) fn get_remaining_lease(&self, now: Instant, stream: &Stream) -> Option<Duration> {
        let session = self.sessions.get(stream.session?)?;
        let failed_at = session.outage().map_or(now, |outage| outage.failed_at);
        let lease = session.get_stream_lease(stream)?;
        Some(lease.duration().min(select_reset(failed_at, lease, &Observations::default()).0 - now))
    }

    /// Whether a lease of the session's streams ends before `time`, unless the outage does.
    pub(crate) fn is_lease_ending(&self, time: Instant, key: SessionKey) -> bool {
        let mut streams = self.sessions[key].streams.values().map(|&stream| &self.streams[stream]);
        streams.any(|stream| self.get_remaining_lease(time, stream) == Some(Duration::ZERO))
    }

    /// A connector's restart ends all of its circuits at once, and their handshakes can take seconds. So that those which
    /// applications wait for go first, an unused session waits for up to half of a failover. See `journal/handover.md`.
    pub(crate) fn is_rebuild_deferred(&self, now: Instant, key: SessionKey) -> bool {
        let session = &self.sessions[key];
        // Session ids are random.
        let delay = (RESUME_TIMEOUT / 2).mul_f64(f64::from(session.id[15]) / 255.0);
        session.outage().is_some_and(|it| it.cause.reason == Reason::ConnectorRestarting && now < it.noticed_at + delay)
            && !session.is_in_use(now)
            && session.streams.values().all(|&stream| self.streams[stream].phase == Phase::Open)
            && !self.is_lease_ending(now + RESUME_TIMEOUT, key)
    }

    /// Whether the stream is an open one of a session that a connector has parked. It then has no timer.
    pub(in crate::endpoint) fn is_stream_suspended(&self, stream: &Stream) -> bool {
        !self.is_client
            && stream.phase == Phase::Open
            && stream.session.and_then(|key| self.sessions.get(key)).is_some_and(|session| session.is_parked())
    }

    /// Returns the bytes of the budget that the session and its streams have reserved.
    pub(crate) fn count_reserved_bytes(&self, key: SessionKey) -> usize {
        let session = &self.sessions[key];
        let streams = session.streams.values().map(|&stream| self.streams[stream].memory.total_size());
        session.memory.total_size() + streams.sum::<usize>()
    }
}
