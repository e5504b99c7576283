//! The sending half of a stream. It keeps every byte until the far endpoint has received it.

use super::ring_buffer::RingBuffer;
use crate::wire::{Lane, MIN_BODY_SIZE, Violation};

/// With this much unacknowledged, holding back less than a cell costs no throughput.
const MIN_HOLDING_BYTES: u64 = 64 << 10;
/// The most that the header of a `Data` message takes of a cell.
const MAX_DATA_HEADER_SIZE: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct SendHalf {
    /// The bytes from `acknowledged` on.
    buffer: RingBuffer,
    acknowledged: u64,
    /// The next offset to transmit. A new circuit moves it back to `acknowledged`.
    next: u64,
    highest_sent: u64,
    /// Bytes below this offset go on the interactive lane, and the rest on the bulk lane.
    interactive_end: u64,
    limit: u64,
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
    Acknowledged,
}

impl SendHalf {
    pub fn end(&self) -> u64 {
        self.acknowledged + self.buffer.len() as u64
    }

    pub fn retained(&self) -> usize {
        self.buffer.len()
    }

    pub fn unsent(&self) -> usize {
        (self.end() - self.next) as usize
    }

    /// A held tail does not count, because it waits for the far end and not for the link.
    pub fn has_sendable_data(&self) -> bool {
        self.unsent() > 0 && self.get_pending_lane().is_some()
    }

    pub fn credit(&self) -> usize {
        (self.limit - self.end()).try_into().unwrap_or(usize::MAX)
    }

    pub fn is_at_limit(&self) -> bool {
        self.credit() == 0 && !self.is_finished()
    }

    pub fn is_finished(&self) -> bool {
        self.fin != Fin::None
    }

    pub fn has_sent_data(&self) -> bool {
        self.highest_sent > 0
    }

    pub fn has_unacknowledged_data(&self) -> bool {
        self.next > self.acknowledged || self.fin == Fin::Sent
    }

    pub fn confirmed_offset(&self) -> u64 {
        self.confirmed.min(self.end())
    }

    /// Whether the far application has everything that was written, and the FIN if there is one.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed == self.end() + u64::from(self.is_finished())
    }

    /// Changes whenever the far end acknowledges or grants anything.
    pub fn get_progress(&self) -> u64 {
        self.acknowledged.wrapping_add(self.confirmed).wrapping_add(self.limit)
    }

    pub fn has_bulk_backlog(&self) -> bool {
        self.end() > self.next.max(self.interactive_end)
    }

    pub fn get_free_space(&mut self) -> &mut [u8] {
        self.buffer.get_free_space()
    }

    pub fn stage(&mut self, data: &[u8]) {
        self.buffer.stage(data);
    }

    /// Appends bytes that were staged or written to the free space.
    pub fn commit(&mut self, byte_count: usize, lane: Lane) {
        self.buffer.commit(byte_count);
        if lane == Lane::Interactive {
            self.interactive_end = self.end();
        }
    }

    pub fn finish(&mut self) {
        if self.fin == Fin::None {
            self.fin = Fin::Pending;
        }
    }

    pub fn raise_limit(&mut self, limit: u64) {
        self.limit = self.limit.max(limit);
    }

    /// The lane that the next byte or the FIN goes on.
    pub fn get_pending_lane(&self) -> Option<Lane> {
        if self.next == self.end() {
            (self.fin == Fin::Pending).then_some(Lane::Interactive)
        } else if self.next < self.interactive_end {
            Some(Lane::Interactive)
        } else {
            (!self.is_tail_held()).then_some(Lane::Bulk)
        }
    }

    /// The bytes just below the limit would fill only part of a cell. They wait while an acknowledgement is certain to
    /// come, which usually raises the limit.
    fn is_tail_held(&self) -> bool {
        self.is_at_limit()
            && self.unsent() < MIN_BODY_SIZE - MAX_DATA_HEADER_SIZE
            && self.next - self.acknowledged >= MIN_HOLDING_BYTES
    }

    /// Returns the offset and length of what may be sent on `lane` now.
    pub fn get_pending_range(&self, lane: Lane) -> (u64, usize) {
        let end = match lane {
            Lane::Interactive => self.interactive_end,
            Lane::Short => 0,
            Lane::Bulk if self.next < self.interactive_end => 0,
            Lane::Bulk => self.end(),
        };
        (self.next, end.saturating_sub(self.next) as usize)
    }

    pub fn transmit(&mut self, output: &mut [u8]) {
        self.buffer.copy_range((self.next - self.acknowledged) as usize, output);
        self.next += output.len() as u64;
        self.highest_sent = self.highest_sent.max(self.next);
    }

    /// Returns the final offset if the FIN is the next thing to send.
    pub fn get_pending_fin(&self) -> Option<u64> {
        (self.fin == Fin::Pending && self.next == self.end()).then_some(self.next)
    }

    pub fn mark_fin_sent(&mut self) {
        self.fin = Fin::Sent;
    }

    pub fn apply_ack(&mut self, received: u64, confirmed: u64) -> Result<(), Violation> {
        let includes_fin = self.is_finished() && self.highest_sent == self.end() && received == self.end() + 1;
        let received_bytes = received - u64::from(includes_fin);
        if received_bytes > self.highest_sent || confirmed > received {
            return Err(Violation::InvalidOffset);
        }
        if received_bytes > self.acknowledged {
            self.buffer.remove_front((received_bytes - self.acknowledged) as usize);
            self.acknowledged = received_bytes;
            self.next = self.next.max(received_bytes);
        }
        if includes_fin {
            self.fin = Fin::Acknowledged;
        }
        self.confirmed = self.confirmed.max(confirmed);
        Ok(())
    }

    /// Takes the last confirmation, from an `End`.
    pub fn apply_final_confirmation(&mut self, confirmed: u64) {
        let is_fin_possible = self.is_finished() && self.highest_sent == self.end();
        self.confirmed = self.confirmed.max(confirmed.min(self.highest_sent + u64::from(is_fin_possible)));
    }

    /// Prepares to send everything unacknowledged again. The receiver drops what it already has.
    pub fn rewind(&mut self, max_interactive_size: usize) {
        self.next = self.acknowledged;
        self.interactive_end = if self.retained() <= max_interactive_size { self.end() } else { self.next };
        if self.fin == Fin::Sent {
            self.fin = Fin::Pending;
        }
    }

    /// Forgets an earlier attempt that the service never saw.
    pub fn restart(&mut self) {
        self.rewind(usize::MAX);
        self.highest_sent = 0;
    }

    pub fn trim_buffer(&mut self) {
        self.buffer.trim();
    }

    pub fn discard_buffer(&mut self) {
        (self.acknowledged, self.next) = (self.end(), self.end());
        self.buffer = RingBuffer::default();
    }
}
