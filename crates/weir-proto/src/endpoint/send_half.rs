//! The sending half of a stream. It keeps each byte until a channel has taken it.

use std::time::Duration;

use super::{
    receive_half::MAX_GAP_COUNT,
    ring_buffer::RingBuffer,
    snapshot::{SendSnapshot, SnapshotError, validate_part},
};
use crate::{
    Instant,
    wire::{Lane, Violation},
};

/// This much of a transfer passes the session's longer ones. It covers a 100 KB reply.
const SHORT_SIZE: u64 = 104 << 10;
/// A stream without a backlog earns this many bytes per second on the short lane. A faster one is a transfer, whose
/// backlog waits in its application.
const SHORT_RATE: f64 = 1e6;
/// How often a stream may return to a lane of higher priority before the far end has confirmed the latest return. Each
/// can leave a gap at the receiver, as can the two changes to lower priority that may follow it.
const MAX_LANE_RETURN_COUNT: usize = 16;
const _: () = assert!(3 * (MAX_LANE_RETURN_COUNT + 1) <= MAX_GAP_COUNT);

#[derive(Debug, Default)]
pub(crate) struct SendHalf {
    /// The bytes from `start` on.
    buffer: RingBuffer,
    start: u64,
    /// The next offset to transmit.
    next: u64,
    /// Until the service accepts, sent bytes are kept, because a refused stream may go to another connector.
    is_open: bool,
    /// Bytes below the first offset go on the interactive lane, those below the second on the short lane, and the rest
    /// on the bulk lane.
    interactive_end: u64,
    short_end: u64,
    /// The bytes from `interactive_end` on wait for the session's next batch.
    is_held: bool,
    /// When the application last wrote, or `NEVER` if it had more than the stream could take.
    written_at: Instant,
    /// The writes since the last one that was sparse.
    pub dense_write_count: u8,
    /// The offset of the latest return to a lane of higher priority, and the number of returns since the latest was last
    /// confirmed.
    lane_return_offset: u64,
    lane_return_count: usize,
    /// The totals of the stream credit that the far end has granted and that this end has given back.
    granted: u64,
    returned: u64,
    /// Counts the FIN.
    confirmed: u64,
    fin: Fin,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Fin {
    #[default]
    None,
    Pending,
    Sent,
}

impl SendHalf {
    pub fn end(&self) -> u64 {
        self.start + self.buffer.len() as u64
    }

    pub fn retained(&self) -> usize {
        self.buffer.len()
    }

    pub fn capacity(&self) -> usize {
        self.buffer.capacity()
    }

    pub fn unsent(&self) -> usize {
        (self.end() - self.next) as usize
    }

    pub fn credit(&self) -> usize {
        (self.granted - self.returned - self.end()).try_into().unwrap_or(usize::MAX)
    }

    /// Whether a channel has taken a byte.
    pub fn has_sent_data(&self) -> bool {
        self.next > 0
    }

    pub fn is_at_limit(&self) -> bool {
        self.credit() == 0 && !self.is_finished()
    }

    pub fn is_finished(&self) -> bool {
        self.fin != Fin::None
    }

    pub fn confirmed_offset(&self) -> u64 {
        self.confirmed.min(self.end())
    }

    /// Whether the far application has everything that was written, and the FIN if there is one.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed == self.end() + u64::from(self.is_finished())
    }

    /// Counts the unsent bytes that the interactive lane has not been given.
    pub fn count_unassigned_bytes(&self) -> usize {
        (self.end() - self.next.max(self.interactive_end)) as usize
    }

    pub fn has_paced_backlog(&self) -> bool {
        !self.is_held && self.count_unassigned_bytes() > 0
    }

    /// Whether the byte before the unassigned ones has left on a paced lane.
    pub fn was_paced(&self) -> bool {
        self.interactive_end < self.next
    }

    pub fn is_held(&self) -> bool {
        self.is_held
    }

    pub fn get_free_space(&mut self) -> &mut [u8] {
        self.buffer.get_free_space()
    }

    pub fn stage(&mut self, data: &[u8], max_capacity: usize) {
        self.buffer.stage(data, max_capacity);
    }

    /// Appends bytes that were staged or written to the free space, and returns for how long the application had nothing
    /// to write. `is_read_full` if it may have more. A flow always keeps a few datagrams ready, which are no backlog.
    pub fn commit(&mut self, now: Instant, byte_count: usize, is_read_full: bool, is_flow: bool) -> Duration {
        let idle_time = now - std::mem::replace(&mut self.written_at, if is_read_full { Instant::NEVER } else { now });
        let end = self.end();
        // A stream whose far application has everything is starting a new reply or request.
        if self.is_confirmed() {
            self.short_end = end + SHORT_SIZE;
        } else if !self.has_paced_backlog() || is_flow {
            let earned_size = (idle_time.as_secs_f64() * SHORT_RATE).min(2.0 * SHORT_SIZE as f64) as u64;
            // The debt keeps a fast transfer from changing lanes at every write.
            let short_end = (self.short_end.max(end.saturating_sub(SHORT_SIZE)) + earned_size).min(end + SHORT_SIZE);
            if self.short_end >= self.next || short_end <= self.next || self.try_count_lane_return() {
                self.short_end = short_end;
            }
        }
        self.buffer.commit(byte_count);
        idle_time
    }

    /// Gives the first `size` unassigned bytes to the interactive lane, unless that would leave too many gaps.
    pub fn try_assign_interactive(&mut self, size: usize) -> bool {
        let is_allowed = size > 0 && (!self.was_paced() || self.try_count_lane_return());
        if is_allowed {
            (self.interactive_end, self.is_held) = (self.next.max(self.interactive_end) + size as u64, false);
        }
        is_allowed
    }

    /// Gives all unsent bytes to the paced lanes.
    pub fn assign_paced(&mut self) {
        (self.interactive_end, self.is_held) = (self.interactive_end.min(self.next), false);
    }

    /// Keeps the unassigned bytes off all lanes.
    pub fn hold_backlog(&mut self) {
        self.is_held = true;
    }

    /// Returns whether they were held.
    pub fn release_backlog(&mut self) -> bool {
        std::mem::take(&mut self.is_held)
    }

    /// Returns `false` if the next byte must stay on its lane, to bound the receiver's gaps.
    fn try_count_lane_return(&mut self) -> bool {
        if self.confirmed >= self.lane_return_offset {
            self.lane_return_count = 0;
        }
        let is_allowed = self.lane_return_count < MAX_LANE_RETURN_COUNT;
        if is_allowed {
            (self.lane_return_offset, self.lane_return_count) = (self.end(), self.lane_return_count + 1);
        }
        is_allowed
    }

    /// Keeps the next `size` bytes off the bulk lane. The last ones must have left on the short lane.
    pub fn extend_short_range(&mut self, size: usize) {
        self.short_end = self.short_end.max(self.next + size as u64);
    }

    /// A backlog that exceeds the short range is no reply, so it takes the bulk lane at once.
    pub fn end_short_range_if_transfer(&mut self) {
        if self.unsent() as u64 > SHORT_SIZE {
            self.short_end = self.next;
        }
    }

    pub fn finish(&mut self) {
        if self.fin == Fin::None {
            self.fin = Fin::Pending;
        }
    }

    pub fn apply_grant(&mut self, granted: u64) {
        self.granted = self.granted.max(granted);
    }

    /// Gives up the credit above `keep`, and returns the total that has been given up.
    pub fn return_credit(&mut self, keep: u64) -> u64 {
        self.returned += (self.credit() as u64).saturating_sub(keep);
        self.returned
    }

    /// The lane that the next byte or the FIN goes on.
    pub fn get_pending_lane(&self) -> Option<Lane> {
        if self.next == self.end() {
            (self.fin == Fin::Pending).then_some(Lane::Interactive)
        } else if self.next < self.interactive_end {
            Some(Lane::Interactive)
        } else if self.is_held {
            None
        } else {
            Some(if self.next < self.short_end { Lane::Short } else { Lane::Bulk })
        }
    }

    /// Returns the offset and the bytes that may be sent on `lane` now.
    pub fn get_pending_data(&self, lane: Lane) -> (u64, [&[u8]; 2]) {
        let end = match lane {
            _ if self.get_pending_lane() != Some(lane) => self.next,
            Lane::Interactive => self.interactive_end.max(self.next),
            Lane::Short => self.short_end.min(self.end()),
            Lane::Bulk => self.end(),
        };
        (self.next, self.buffer.get_range((self.next - self.start) as usize, (end - self.next) as usize))
    }

    pub fn mark_sent(&mut self, byte_count: usize) {
        self.next += byte_count as u64;
        if self.is_open {
            self.release_sent();
        }
    }

    /// The service has accepted, so no byte is ever sent again.
    pub fn release_sent(&mut self) {
        self.buffer.remove_front((self.next - self.start) as usize);
        (self.start, self.is_open) = (self.next, true);
    }

    /// Returns the final offset once, when the FIN is the next thing to send.
    pub fn take_fin(&mut self) -> Option<u64> {
        (self.fin == Fin::Pending && self.next == self.end()).then(|| {
            self.fin = Fin::Sent;
            self.next
        })
    }

    pub fn apply_confirmation(&mut self, confirmed: u64) -> Result<(), Violation> {
        if confirmed > self.next + u64::from(self.fin == Fin::Sent) {
            return Err(Violation::InvalidOffset);
        }
        self.confirmed = self.confirmed.max(confirmed);
        Ok(())
    }

    /// Forgets an earlier attempt that the service never saw.
    pub fn restart(&mut self) {
        self.next = self.start;
        if self.fin == Fin::Sent {
            self.fin = Fin::Pending;
        }
    }

    pub fn trim_buffer(&mut self) {
        self.buffer.trim();
    }

    pub fn discard_buffer(&mut self) {
        (self.start, self.next, self.is_held) = (self.end(), self.end(), false);
        self.buffer = RingBuffer::default();
    }
}

impl SendHalf {
    pub fn to_snapshot(&self) -> SendSnapshot {
        let &Self {
            ref buffer,
            start,
            next,
            granted,
            returned,
            confirmed,
            fin,
            // A connector sends nothing before the service has accepted, and the successor chooses the lanes anew.
            is_open: _,
            interactive_end: _,
            short_end: _,
            is_held: _,
            written_at: _,
            dense_write_count: _,
            lane_return_offset: _,
            lane_return_count: _,
        } = self;
        let unsent_data = buffer.get_range((next - start) as usize, self.unsent()).concat().into();
        let (has_fin, is_fin_sent) = (fin != Fin::None, fin == Fin::Sent);
        SendSnapshot { sent: next, unsent_data, has_fin, is_fin_sent, confirmed, granted, returned }
    }

    pub fn from_snapshot(snapshot: &SendSnapshot) -> Result<Self, SnapshotError> {
        let &SendSnapshot { sent, ref unsent_data, has_fin, is_fin_sent, confirmed, granted, returned } = snapshot;
        let size = unsent_data.len();
        let has_credit = granted.checked_sub(returned).is_some_and(|limit| sent.saturating_add(size as u64) <= limit);
        validate_part("send buffer", &[sent], has_credit && (!is_fin_sent || (has_fin && size == 0)))?;
        let mut half = Self { start: sent, next: sent, is_open: true, granted, returned, ..Self::default() };
        half.stage(unsent_data, size);
        half.commit(Instant::ZERO, size, false, false);
        half.try_assign_interactive(if size <= crate::wire::CELL_SIZE { size } else { 0 });
        half.fin = match (has_fin, is_fin_sent) {
            (false, _) => Fin::None,
            (true, false) => Fin::Pending,
            (true, true) => Fin::Sent,
        };
        half.apply_confirmation(confirmed).map_err(|_| SnapshotError::Invalid("confirmed offset"))?;
        Ok(half)
    }
}
