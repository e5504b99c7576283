//! Converts a connector's stream to and from its snapshot.

use super::{DORMANT_WINDOW, MIN_WINDOW, Pending, Phase, ReceiveHalf, SendHalf, Stream};
use crate::{
    Instant,
    endpoint::{
        Engine, SessionKey,
        snapshot::{PhaseSnapshot, SnapshotError, StreamSnapshot, WireValue},
    },
    wire::{Lease, Reason},
};

impl Stream {
    pub(in crate::endpoint) fn to_snapshot(&self, now: Instant) -> StreamSnapshot {
        let Self {
            id,
            service,
            destination,
            is_outdated,
            has_replica,
            phase,
            send,
            receive,
            pending: Pending { ack, urgent_ack, returned, lease: owes_lease, open: _, reclaim: _, flush: _, end: _ },
            lease,
            interruption,
            deadline,
            is_flushing,
            is_aborting,
            reader,
            created_at,
            acknowledged,
            // Client only.
            refusal_deadline: _,
            is_open_held: _,
            interactive_received_end: _,
            // The successor derives these from the above, or starts them anew.
            session: _,
            memory: _,
            read_capacity: _,
            window: _,
            estimator: _,
            is_path_saturated: _,
            held_until: _,
            interactive_allowance: _,
            typing: _,
            is_queued: _,
            is_ready_queued: _,
            is_read_blocked: _,
            queued_deadline: _,
            ack_at: _,
            is_ack_due: _,
            delivered_at: _,
            confirm_interval: _,
            check_at: _,
            checked_offsets: _,
        } = self;
        StreamSnapshot {
            index: id.index,
            service: service.to_string(),
            destination: destination.as_ref().map(WireValue::encode),
            is_outdated: *is_outdated,
            phase: match phase {
                Phase::Unsent | Phase::Opening => {
                    PhaseSnapshot::Opening { has_replica: *has_replica, timeout: deadline.map(|(time, _)| time - now) }
                }
                Phase::Open => PhaseSnapshot::Open,
                Phase::Ended(outcome) => PhaseSnapshot::Ended(WireValue::encode(outcome)),
            },
            age: now - *created_at,
            lease: lease.map(Lease::duration),
            interruption: interruption.as_ref().map(WireValue::encode),
            send: send.to_snapshot(),
            receive: receive.to_snapshot(),
            owes_ack: *ack || *urgent_ack || *acknowledged != receive.confirmed(),
            owes_lease: *owes_lease,
            owes_returned: returned.is_some(),
            is_flushing: *is_flushing,
            is_aborting: *is_aborting,
            is_peer_flushing: reader.is_peer_flushing(),
            socket: None,
        }
    }
}

impl Engine {
    pub(in crate::endpoint) fn restore_stream(
        &mut self,
        now: Instant,
        session: SessionKey,
        snapshot: &StreamSnapshot,
    ) -> Result<(), SnapshotError> {
        let &StreamSnapshot {
            index,
            ref service,
            ref destination,
            is_outdated,
            ref phase,
            age,
            lease,
            ref interruption,
            ref send,
            ref receive,
            owes_ack,
            owes_lease,
            owes_returned,
            is_flushing,
            is_aborting,
            is_peer_flushing,
            socket: _,
        } = snapshot;
        let (phase, has_replica, timeout) = match phase {
            PhaseSnapshot::Opening { has_replica, timeout } => (Phase::Opening, *has_replica, *timeout),
            PhaseSnapshot::Open => (Phase::Open, false, None),
            PhaseSnapshot::Ended(outcome) => (Phase::Ended(outcome.decode()?), false, None),
        };
        let service = service.parse().map_err(|_| SnapshotError::Invalid("service name"))?;
        let account = self.sessions[session].account.clone();
        let key = self.create_stream(now, service, phase, &account).ok_or(SnapshotError::BufferLimit)?;
        let stream = &mut self.streams[key];
        (stream.send, stream.receive) = (SendHalf::from_snapshot(send)?, ReceiveHalf::from_snapshot(receive)?);
        if stream.is_live() {
            // The credit that the client holds stays valid, so it is reserved before any of its data is copied.
            let committed = stream.receive.count_committed();
            stream.window = committed.max(if committed <= DORMANT_WINDOW { DORMANT_WINDOW } else { MIN_WINDOW });
            stream.release_surplus();
            let size = stream.get_needed_bytes(stream.window, 0);
            stream.memory.try_resize_above(size, 0).then_some(()).ok_or(SnapshotError::BufferLimit)?;
            stream.memory.set_window(stream.window);
            for (offset, data) in &receive.parts {
                stream.receive.insert(*offset, data).map_err(|_| SnapshotError::Invalid("receive buffer"))?;
            }
            // A second `Flush` changes nothing at the client.
            stream.pending = Pending {
                urgent_ack: phase == Phase::Open && (owes_ack || stream.needs_credit()),
                returned: owes_returned.then_some(send.returned),
                flush: is_flushing,
                lease: owes_lease,
                ..Pending::default()
            };
            if is_peer_flushing {
                stream.reader.start_flush(now);
            }
            if !stream.receive.is_confirmed() {
                stream.ack_at = now;
            }
        } else {
            stream.send.discard_buffer();
            stream.pending.end = true;
        }
        stream.destination = destination.as_ref().map(WireValue::decode).transpose()?;
        stream.interruption = interruption.as_ref().map(WireValue::decode).transpose()?;
        (stream.is_outdated, stream.has_replica, stream.lease) = (is_outdated, has_replica, lease.map(Lease::from));
        (stream.is_flushing, stream.is_aborting, stream.created_at) = (is_flushing, is_aborting, now - age);
        stream.deadline = timeout.map(|timeout| (now + timeout, Reason::Timeout));
        stream.acknowledged = stream.receive.confirmed();
        stream.checked_offsets = (stream.send.end(), stream.receive.delivered());
        self.attach_stream(now, key, session, index);
        Ok(())
    }
}
