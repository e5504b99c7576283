//! The operations by which a driver moves data between a stream and its application's socket.

use std::time::Duration;

use super::{INTERACTIVE_BURST, MIN_SEND_BUFFER, Phase, Stream};
use crate::{
    Instant,
    endpoint::{Engine, StreamKey},
    wire::{Lane, Reason},
};

/// An `Ack` costs a whole cell, so it waits for data to travel with.
const ACK_DELAY: Duration = Duration::from_millis(500);
/// The delay in mid-transfer, where the sender asks for the `Ack`s that it needs. It is below `CHECK_INTERVAL`, after
/// which the sender would probe.
const TRANSFER_ACK_DELAY: Duration = Duration::from_millis(1800);
/// How long the far application may leave unread the data that an application wrote before it reset its connection.
pub(super) const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// This much of a large first write shares a cell with the stream's `Ack`. On the bulk lane a reply's headers would wait
/// for the windows of the session's other streams, which is half a minute at 128 kbit/s.
const HEAD_SIZE: usize = 896;
/// Even one byte takes a cell, so a write costs at least this much of the stream's interactive allowance.
const MIN_WRITE_COST: usize = 128;
/// Writes up to this size do not draw on the session's allowance, so a burst of requests cannot demote keystrokes.
const KEYSTROKE_SIZE: usize = 256;

impl Engine {
    fn get_attached_stream(&mut self, key: StreamKey) -> Option<&mut Stream> {
        self.streams.get_mut(key).map(Box::as_mut).filter(|stream| stream.is_live() && !stream.is_aborting)
    }

    /// Returns how many bytes the next [`Self::write_stream`] may take, and reserves memory for them. After 0, a
    /// `Ready` event tells when to ask again.
    pub fn reserve_send_capacity(&mut self, key: StreamKey) -> usize {
        let Some(stream) = self.get_attached_stream(key).filter(|stream| !stream.send.is_finished()) else { return 0 };
        let max_unsent = stream.get_max_unsent();
        let room = if stream.send.unsent() > max_unsent / 2 { 0 } else { max_unsent - stream.send.unsent() };
        // A peer that grants credit and acknowledges nothing must not take the whole budget.
        let max_retained =
            ((stream.reservation.budget().available() + stream.send.retained()) / 8).max(MIN_SEND_BUFFER);
        let mut capacity = stream.send.credit().min(room).min(max_retained.saturating_sub(stream.send.retained()));
        if !stream.try_reserve(stream.get_receive_commitment(), capacity) {
            capacity = capacity.min(MIN_SEND_BUFFER.saturating_sub(stream.send.retained()));
        }
        (stream.read_capacity, stream.is_read_blocked) = (capacity, capacity == 0);
        capacity
    }

    /// Takes bytes from the application, at most the reserved capacity. Empty `data` only returns the reservation.
    pub fn write_stream(&mut self, now: Instant, key: StreamKey, data: &[u8]) {
        if let Some(stream) = self.streams.get_mut(key).filter(|stream| stream.is_live()) {
            stream.send.stage(data);
            self.commit_stream(now, key, data.len());
        }
    }

    /// Like [`Self::write_stream`], for `size` bytes that are already in the free space of [`Self::borrow_buffers`].
    pub fn commit_stream(&mut self, now: Instant, key: StreamKey, size: usize) {
        let Some(stream) = self.streams.get_mut(key).filter(|stream| stream.is_live()) else { return };
        stream.read_capacity = 0;
        if size == 0 {
            return stream.release_surplus();
        }
        assert!(size <= stream.send.credit(), "wrote {size} bytes, which exceeds the reserved capacity");
        let cost = size.max(MIN_WRITE_COST);
        let session = stream.session.and_then(|session| self.sessions.get_mut(session));
        let mut session_allowance = session.map(|it| &mut it.interactive_allowance).filter(|_| cost > KEYSTROKE_SIZE);
        let is_sparse = !stream.send.has_bulk_backlog()
            && stream.interactive_allowance.refill(now) >= cost
            && session_allowance.as_mut().is_none_or(|allowance| allowance.refill(now) >= cost);
        // Optimistic data must not overtake its `Open`.
        let lane = if is_sparse || stream.phase != Phase::Open { Lane::Interactive } else { Lane::Bulk };
        let mut head_size = 0;
        if is_sparse {
            stream.interactive_allowance.spend(cost);
            session_allowance.into_iter().for_each(|allowance| allowance.spend(cost));
        } else {
            if let Some(allowance) = session_allowance.filter(|_| stream.send.end() == 0)
                && allowance.refill(now) >= HEAD_SIZE
            {
                allowance.spend(HEAD_SIZE);
                head_size = size.min(HEAD_SIZE);
                stream.send.commit(head_size, Lane::Interactive);
            }
            stream.interactive_allowance.refill(now);
            stream.interactive_allowance.clear();
        }
        stream.send.commit(size - head_size, lane);
        stream.release_surplus();
        self.schedule_stream(now, key);
    }

    /// Whether the stream has bulk data in flight, so that the driver can serve it after the interactive ones.
    pub fn is_sending_bulk(&self, key: StreamKey) -> bool {
        self.streams.get(key).is_some_and(|stream| stream.send.retained() > 4 * INTERACTIVE_BURST)
    }

    /// The application has closed its sending direction.
    pub fn finish_stream(&mut self, now: Instant, key: StreamKey) {
        if let Some(stream) = self.get_attached_stream(key) {
            stream.send.finish();
            stream.release_surplus();
            self.schedule_stream(now, key);
        }
    }

    /// Returns the bytes that are ready for the application, in two parts.
    pub fn peek_stream(&self, key: StreamKey) -> [&[u8]; 2] {
        self.streams.get(key).map_or([&[], &[]], |stream| stream.receive.peek())
    }

    /// Returns the bytes of [`Self::peek_stream`], and the send buffer's free space, which may be of any size.
    pub fn borrow_buffers(&mut self, key: StreamKey) -> ([&[u8]; 2], &mut [u8]) {
        self.streams.get_mut(key).map_or(Default::default(), |it| (it.receive.peek(), it.send.get_free_space()))
    }

    /// Whether the far end's FIN directly follows the bytes of [`Self::peek_stream`].
    pub fn has_stream_fin(&self, key: StreamKey) -> bool {
        self.streams.get(key).map(|stream| &stream.receive).is_some_and(|receive| {
            let ready_size: usize = receive.peek().iter().map(|part| part.len()).sum();
            receive.get_ack().0 > receive.delivered() + ready_size as u64
        })
    }

    /// The application's socket has taken bytes from [`Self::peek_stream`].
    pub fn consume_stream(&mut self, now: Instant, key: StreamKey, byte_count: usize) {
        if let Some(stream) = self.get_attached_stream(key) {
            stream.receive.consume(byte_count);
            stream.pending.ack |= stream.is_ack_urgent();
            self.schedule_stream(now, key);
        }
    }

    /// Returns `true` once, when the driver must shut down its sending direction of the application's socket.
    pub fn take_stream_fin(&mut self, key: StreamKey) -> bool {
        let Some(stream) = self.get_attached_stream(key) else { return false };
        let is_due = stream.receive.take_fin();
        if is_due {
            stream.confirm_interval = Duration::ZERO;
        }
        is_due
    }

    /// Reports how many of the bytes written to the application's socket, counting a FIN as one, its kernel has not
    /// acknowledged. The driver calls this after writing and on each `Check` event.
    pub fn confirm_delivery(&mut self, now: Instant, key: StreamKey, unconfirmed: u64) {
        let Some(stream) = self.get_attached_stream(key) else { return };
        stream.receive.confirm(unconfirmed);
        let is_closing = stream.receive.is_fin_delivered();
        if !stream.receive.is_confirmed() {
            let shortest = if is_closing { Duration::from_millis(5) } else { ACK_DELAY / 2 };
            stream.confirm_interval = (stream.confirm_interval * 2).clamp(shortest, ACK_DELAY);
            stream.confirm_at = stream.confirm_at.min(now + stream.confirm_interval);
        }
        if stream.receive.get_ack() != stream.acknowledged {
            stream.pending.ack |= is_closing && stream.receive.is_confirmed();
            let delay = if stream.is_in_transfer && !is_closing { TRANSFER_ACK_DELAY } else { ACK_DELAY };
            stream.ack_at = stream.ack_at.min(now + delay);
        }
        self.advance_stream(now, key);
    }

    /// The application's socket failed, and the driver is still reading what it holds. The stream is reset if the far
    /// application stops taking data.
    pub fn start_flush(&mut self, now: Instant, key: StreamKey) {
        let Some(stream) = self.get_attached_stream(key).filter(|stream| !stream.is_flushing()) else { return };
        let timeout = if stream.phase == Phase::Unsent { Duration::ZERO } else { FLUSH_TIMEOUT };
        stream.deadline = Some((now + timeout, Reason::ApplicationReset));
        stream.flushed_progress = stream.send.confirmed_offset();
        self.schedule_stream(now, key);
    }

    /// The application's socket failed and is empty. What it wrote before is still delivered, as it would be over plain
    /// TCP, and then the far application gets a reset.
    pub fn abort_stream(&mut self, now: Instant, key: StreamKey) {
        self.start_flush(now, key);
        if let Some(stream) = self.get_attached_stream(key) {
            stream.is_aborting = true;
            // The reset waits for the far end's confirmation, which would otherwise be delayed.
            stream.pending.probe |= stream.phase == Phase::Open && !stream.send.is_confirmed();
            self.advance_stream(now, key);
        }
    }
}
