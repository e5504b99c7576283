//! The operations by which a driver moves data between a stream and its application's socket.

use std::time::Duration;

use super::{INTERACTIVE_BURST, MIN_SEND_BUFFER, Stream};
use crate::{
    Instant,
    endpoint::{Engine, StreamKey, timeouts::get_ack_delay},
};

/// The interval between checks of a socket that has not confirmed everything doubles from the first to the second.
const MIN_CONFIRM_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CONFIRM_INTERVAL: Duration = Duration::from_millis(500);

impl Engine {
    fn get_attached_stream(&mut self, key: StreamKey) -> Option<&mut Stream> {
        self.streams.get_mut(key).map(Box::as_mut).filter(|stream| stream.is_live() && !stream.is_aborting)
    }

    /// Returns how many bytes the next [`Self::write_stream`] may take, and reserves memory for them. After 0, a
    /// `Ready` event tells when to ask again.
    pub fn reserve_send_capacity(&mut self, key: StreamKey) -> usize {
        let is_suspended = self.streams.get(key).is_some_and(|stream| self.is_stream_suspended(stream));
        let Some(stream) = self.get_attached_stream(key).filter(|stream| !stream.send.is_finished()) else { return 0 };
        let max_unsent = stream.get_max_unsent();
        let room = if stream.send.unsent() > max_unsent / 2 { 0 } else { max_unsent - stream.send.unsent() };
        let mut capacity = stream.send.credit().min(room);
        if is_suspended {
            // Only the floor is filled. Read together afterwards, a few echoes would count as bulk data.
            let unconfirmed_size = usize::try_from(stream.send.end() - stream.send.confirmed_offset());
            capacity = capacity.min(MIN_SEND_BUFFER.saturating_sub(unconfirmed_size.unwrap_or(usize::MAX)));
        }
        if !stream.memory.try_resize(stream.get_needed_bytes(0, capacity)) {
            capacity =
                capacity.min(stream.get_floors().1.max(stream.send.capacity()).saturating_sub(stream.send.retained()));
        }
        (stream.read_capacity, stream.is_read_blocked) = (capacity, capacity == 0);
        capacity
    }

    /// Takes bytes from the application, at most the reserved capacity. Empty `data` only returns the reservation.
    pub fn write_stream(&mut self, now: Instant, key: StreamKey, data: &[u8]) {
        if let Some(stream) = self.streams.get_mut(key).filter(|stream| stream.is_live()) {
            stream.send.stage(data, stream.send.retained() + stream.read_capacity);
            self.commit_stream(now, key, data.len());
        }
    }

    /// Like [`Self::write_stream`], for `size` bytes that are already in the free space of [`Self::borrow_buffers`].
    pub fn commit_stream(&mut self, now: Instant, key: StreamKey, size: usize) {
        let Some(stream) = self.streams.get_mut(key).filter(|stream| stream.is_live()) else { return };
        let is_read_full = size >= std::mem::take(&mut stream.read_capacity);
        if size == 0 {
            return stream.release_surplus();
        }
        assert!(size <= stream.send.credit(), "wrote {size} bytes, which exceeds the reserved capacity");
        self.append_backlog(now, key, size, is_read_full);
        self.streams[key].release_surplus();
        self.schedule_stream(now, key);
    }

    /// Whether the stream has bulk data in flight, so that the driver can serve it after the interactive ones.
    pub fn is_sending_bulk(&self, key: StreamKey) -> bool {
        self.streams
            .get(key)
            .is_some_and(|it| it.send.end() - it.send.confirmed_offset() > 4 * INTERACTIVE_BURST as u64)
    }

    /// Returns the bytes that the far application's kernel is known to have accepted.
    pub fn get_confirmed_offset(&self, key: StreamKey) -> u64 {
        self.streams.get(key).map_or(0, |stream| stream.send.confirmed_offset())
    }

    /// Whether every `Ack` that preceded the next byte of [`Self::peek_stream`] is known to have arrived. Data on a paced
    /// lane can overtake one, but a `Flush` and data on the interactive lane cannot.
    pub fn is_confirmation_current(&self, key: StreamKey) -> bool {
        self.streams
            .get(key)
            .is_some_and(|it| it.reader.is_peer_flushing() || it.interactive_received_end > it.receive.delivered())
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
        self.streams.get(key).is_some_and(|stream| stream.receive.has_all_data())
    }

    /// The application's socket has taken bytes from [`Self::peek_stream`]. A `byte_count` of 0 says that it is full.
    pub fn consume_stream(&mut self, now: Instant, key: StreamKey, byte_count: usize) {
        let Some(stream) = self.streams.get_mut(key).filter(|stream| stream.is_live() && !stream.is_aborting) else {
            return;
        };
        stream.receive.consume(byte_count);
        match byte_count {
            0 => stream.reader.record_blocked(now),
            _ => stream.reader.record_progress(now),
        }
        (stream.delivered_at, stream.confirm_interval) = (now, Duration::ZERO);
        if stream.needs_credit() {
            let is_watched = stream.session.is_some_and(|session| self.sessions[session].owes_ack);
            *(if is_watched { &mut stream.pending.ack } else { &mut stream.pending.urgent_ack }) = true;
        }
        self.schedule_stream(now, key);
    }

    /// `is_coarse` if delivery waits for a kernel, which accepts more data only after a large part of its buffer has
    /// been read. A reset then waits longer for a sign that the application is reading.
    pub fn set_progress_coarse(&mut self, key: StreamKey, is_coarse: bool) {
        self.streams.get_mut(key).into_iter().for_each(|stream| stream.reader.is_progress_coarse = is_coarse);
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
        let session = self.streams.get(key).and_then(|stream| self.sessions.get(stream.session?));
        let ack_delay = get_ack_delay(session.map_or(Duration::ZERO, |session| session.rtt()));
        let Some(stream) = self.get_attached_stream(key) else { return };
        let previous_offset = stream.receive.confirmed();
        stream.receive.confirm(unconfirmed);
        if stream.receive.confirmed() > previous_offset {
            stream.reader.record_progress(now);
        }
        if !stream.receive.is_confirmed() {
            stream.reader.record_blocked(now);
        }
        let (is_closing, is_confirmed) = (stream.is_closing(), stream.receive.is_confirmed());
        let (has_news, was_due) =
            (stream.receive.confirmed() != stream.acknowledged, std::mem::take(&mut stream.is_ack_due));
        stream.pending.ack |= has_news && (was_due || (is_closing && is_confirmed));
        if !is_confirmed && (is_closing || (was_due && !has_news)) {
            stream.confirm_interval = (stream.confirm_interval * 2).clamp(MIN_CONFIRM_INTERVAL, MAX_CONFIRM_INTERVAL);
            let interval = if is_closing { stream.confirm_interval } else { stream.confirm_interval.max(ack_delay) };
            stream.ack_at = stream.ack_at.min(now + interval);
        } else if has_news || !is_confirmed {
            stream.ack_at = stream.ack_at.min(now + ack_delay);
        }
        self.advance_stream(now, key);
    }

    /// The application's socket failed, and the driver is still reading what it holds. The stream is reset if the far
    /// application stops taking data.
    pub fn start_flush(&mut self, now: Instant, key: StreamKey) {
        let Some(stream) = self.get_attached_stream(key).filter(|stream| !stream.is_flushing) else { return };
        (stream.is_flushing, stream.pending.flush) = (true, true);
        self.advance_stream(now, key);
    }

    /// The application's socket failed and is empty. What it wrote before is still delivered, as it would be over plain
    /// TCP, and then the far application gets a reset.
    pub fn abort_stream(&mut self, now: Instant, key: StreamKey) {
        self.start_flush(now, key);
        if let Some(stream) = self.get_attached_stream(key) {
            stream.is_aborting = true;
            stream.receive.discard_buffer();
            self.advance_stream(now, key);
        }
    }
}
