//! Converts a connector's session to and from its snapshot.

use super::{Outage, SessionState};
use crate::{
    Instant,
    endpoint::{
        CircuitKey, Engine, SessionKey,
        session::{
            Channel, INTERACTIVE, Session,
            breaks::IDLE_SPREAD,
            channel::{capture_channel, restore_channel},
            control::DeferredSignals,
        },
        snapshot::{SnapshotError, StateSnapshot, SubflowSnapshot, TransportSnapshot, WireValue, validate_part},
        timeouts::RESUME_TIMEOUT,
    },
    wire::{Lane, Routing, Teardown},
};

impl Engine {
    pub(crate) fn capture_session(&self, now: Instant, key: SessionKey) -> Option<TransportSnapshot> {
        let session = self.sessions.get(key)?;
        let Session {
            id,
            streams,
            next_stream_index,
            state,
            lease,
            ended_lease,
            channels,
            deferred,
            last_break,
            // These belong to the circuits.
            subflows: _,
            routing: _,
            is_routing_pending: _,
            routing_end: _,
            is_ack_requested: _,
            is_peer_hedging: _,
            has_hedge_won: _,
            owes_ack: _,
            ack_hold: _,
            // The successor derives these from the above, or starts them anew.
            peer: _,
            account: _,
            memory: _,
            interactive_allowance: _,
            interactive_queue: _,
            urgent_end: _,
            answer_end: _,
            stream_end: _,
            signal_end: _,
            last_end_offset: _,
            break_allowance: _,
            bulk_received_at: _,
            throughput: _,
            ack_at: _,
            flush_at: _,
            requested_at: _,
            used_at: _,
            trim_at: _,
            queued_deadline: _,
        } = &**session;
        let capture = |channel: &Channel| {
            let Channel {
                sender,
                receiver,
                scheduler: _,
                window: _,
                carrier: _,
                stall: _,
                needs_probe: _,
                is_blocked: _,
                busy_offset: _,
            } = channel;
            capture_channel(sender, receiver)
        };
        let state = match state {
            SessionState::Connecting => StateSnapshot::Connecting,
            SessionState::Active => StateSnapshot::Active,
            SessionState::Interrupted(outage) | SessionState::Parked(outage) => {
                let Outage { cause, failed_at, noticed_at: _, answered_at: _ } = outage;
                let (cause, is_parked) = (WireValue::encode(cause), session.is_parked());
                StateSnapshot::Outage { cause, age: now - *failed_at, is_parked }
            }
            SessionState::Closed(_) => return None,
        };
        Some(TransportSnapshot {
            id: *id,
            state,
            lease: if session.has_unacknowledged_end() { lease.max(ended_lease) } else { lease }.duration(),
            last_break: *last_break,
            has_unacknowledged_end: session.has_unacknowledged_end(),
            channels: channels.iter().map(capture).collect(),
            refusals: deferred.capture_refusals(),
            next_stream_index: *next_stream_index,
            streams: streams.values().map(|&stream| self.streams[stream].to_snapshot(now)).collect(),
        })
    }

    /// Makes a predecessor's circuit a subflow again. Data flows at once, and the reply to the `Break` ends the outage.
    pub(crate) fn restore_subflow(
        &mut self,
        now: Instant,
        (key, circuit): (SessionKey, CircuitKey),
        (snapshot, restored_at): (&SubflowSnapshot, Instant),
        routing: &Routing,
    ) {
        // The client may have sent a later one on a new circuit.
        if self.sessions[key].routing.order.is_empty() {
            self.sessions[key].routing = routing.clone();
        }
        self.add_subflow(key, circuit, snapshot.id, snapshot.rtt.min(RESUME_TIMEOUT));
        let session = &mut self.sessions[key];
        let subflows = session.subflows.iter_mut().filter(|subflow| subflow.circuit == circuit);
        subflows.for_each(|subflow| subflow.restore_counts(snapshot, restored_at));
        if session.outage().is_some() {
            // Session ids are random. All reports at once would delay the builds of the sessions that are in use.
            let delay = IDLE_SPREAD.mul_f64(f64::from(session.id[15]) / 255.0);
            session.flush_at = session.flush_at.min(now + delay);
        }
        self.schedule_session(now, key);
    }

    /// Fills the new session `key`. One that was active is interrupted for `cause`. After an error, the caller drops the
    /// engine.
    pub(crate) fn restore_session(
        &mut self,
        now: Instant,
        key: SessionKey,
        snapshot: &TransportSnapshot,
        cause: Teardown,
    ) -> Result<(), SnapshotError> {
        let TransportSnapshot {
            id: _,
            state,
            lease,
            last_break,
            has_unacknowledged_end,
            channels,
            refusals,
            next_stream_index,
            streams,
        } = snapshot;
        validate_part("number of lanes", &[], channels.len() == Lane::ALL.len())?;
        let indexes = streams.iter().map(|stream| stream.index).chain([*next_stream_index]);
        validate_part("stream index", &[], indexes.is_sorted_by(|first, second| first < second))?;
        let session = &mut self.sessions[key];
        for (channel, snapshot) in session.channels.iter_mut().zip(channels) {
            (channel.sender, channel.receiver) = restore_channel(snapshot)?;
        }
        let size = session.count_excess_bytes(Lane::Interactive, 0);
        session.memory.try_resize_above(size, 0).then_some(()).ok_or(SnapshotError::BufferLimit)?;
        // An application may be waiting for any part of the log.
        let end = session.channels[INTERACTIVE].sender.end();
        (session.urgent_end, session.signal_end) = (end, end);
        session.last_end_offset = if *has_unacknowledged_end { end } else { 0 };
        session.deferred = DeferredSignals::restore_refusals(refusals)?;
        // With an unacknowledged `End`, `lease` may be that stream's, which must not become the default of others.
        (session.lease, session.ended_lease) = match has_unacknowledged_end {
            true => (session.lease.min((*lease).into()), (*lease).into()),
            false => ((*lease).into(), session.ended_lease),
        };
        session.last_break = *last_break;
        let create_outage = |cause, failed_at| Outage { cause, failed_at, noticed_at: now, answered_at: Instant::ZERO };
        session.state = match state {
            StateSnapshot::Connecting => SessionState::Connecting,
            StateSnapshot::Active => SessionState::Interrupted(create_outage(cause.clone(), now)),
            StateSnapshot::Outage { cause, age, is_parked } => {
                let create_state = if *is_parked { SessionState::Parked } else { SessionState::Interrupted };
                create_state(create_outage(cause.decode()?, now - *age))
            }
        };
        streams.iter().try_for_each(|stream| self.restore_stream(now, key, stream))?;
        self.sessions[key].next_stream_index = *next_stream_index;
        // The report of an outage may have been deferred.
        let has_unreported = self.sessions[key].outage().is_some() && self.has_unreported_stream(key);
        if has_unreported || (*state == StateSnapshot::Active && !streams.is_empty()) {
            // The client reports the same break under the same number, so neither end logs it twice.
            self.announce_break(now, key, None, *next_stream_index, &cause);
        }
        Ok(())
    }
}
