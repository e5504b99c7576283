//! The receiving half of a stream. It puts data from the lanes back in order.

use std::{collections::VecDeque, ops::Range};

use super::snapshot::{ReceiveSnapshot, SnapshotError, validate_part};
use crate::wire::Violation;

/// Gaps arise only where a stream changes lanes, and the sender limits those changes.
pub(super) const MAX_GAP_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct ReceiveHalf {
    /// The bytes from `delivered` on, with zeros in the gaps.
    buffer: VecDeque<u8>,
    /// Bytes that the application's socket has taken.
    delivered: u64,
    /// The end of the contiguous bytes.
    received: u64,
    /// What has arrived beyond `received`: sorted, and neither overlapping nor touching.
    early_ranges: Vec<Range<u64>>,
    final_offset: Option<u64>,
    is_fin_delivered: bool,
    /// Counts the FIN.
    confirmed: u64,
    /// The totals of the stream credit that this end has granted and that the far end has given back.
    granted: u64,
    returned: u64,
}

impl ReceiveHalf {
    pub fn delivered(&self) -> u64 {
        self.delivered
    }

    pub fn buffered(&self) -> usize {
        self.buffer.len()
    }

    pub fn capacity(&self) -> usize {
        self.buffer.capacity()
    }

    pub fn limit(&self) -> u64 {
        self.granted - self.returned
    }

    /// Returns the total of all grants.
    pub fn raise_limit(&mut self, limit: u64) -> u64 {
        self.granted += limit.saturating_sub(self.limit());
        self.granted
    }

    pub fn count_unused_credit(&self) -> usize {
        if self.has_final_offset() { 0 } else { (self.limit() - self.end()) as usize }
    }

    pub fn apply_return(&mut self, total: u64) -> Result<(), Violation> {
        if total > self.granted - self.end().max(self.final_offset.unwrap_or(0)) {
            return Err(Violation::InvalidOffset);
        }
        self.returned = self.returned.max(total);
        Ok(())
    }

    /// The credit that is outstanding or whose data is still buffered.
    pub fn count_committed(&self) -> usize {
        (self.final_offset.unwrap_or(self.limit()) - self.delivered) as usize
    }

    pub fn has_final_offset(&self) -> bool {
        self.final_offset.is_some()
    }

    /// Whether the FIN directly follows the bytes of [`Self::peek`].
    pub fn has_all_data(&self) -> bool {
        self.final_offset == Some(self.received)
    }

    pub fn confirmed(&self) -> u64 {
        self.confirmed
    }

    fn end(&self) -> u64 {
        self.delivered + self.buffer.len() as u64
    }

    pub fn insert(&mut self, offset: u64, data: &[u8]) -> Result<(), Violation> {
        let end = offset.checked_add(data.len() as u64).filter(|&end| end <= self.limit());
        let end = end.ok_or(Violation::StreamCreditExceeded)?;
        if self.final_offset.is_some_and(|final_offset| end > final_offset) {
            return Err(Violation::InvalidOffset);
        }
        let start = offset.max(self.received);
        if start >= end {
            return Ok(());
        }
        let data = &data[(start - offset) as usize..];
        let growth = end.saturating_sub(self.end()) as usize;
        if self.buffer.capacity() < self.buffer.len() + growth {
            // The budget counts the unused credit, so the capacity may grow into it.
            let room = self.count_committed() - self.buffer.len();
            self.buffer.reserve_exact(growth.max(self.buffer.len().min(room)));
        }
        if start == self.end() {
            self.buffer.extend(data);
        } else {
            self.buffer.resize(self.buffer.len() + growth, 0);
            let (index, (front, back)) = ((start - self.delivered) as usize, self.buffer.as_mut_slices());
            let (front_index, back_index) = (index.min(front.len()), index.saturating_sub(front.len()));
            let (first, second) = data.split_at(data.len().min(front.len() - front_index));
            front[front_index..][..first.len()].copy_from_slice(first);
            back[back_index..][..second.len()].copy_from_slice(second);
        }
        if start == self.received && self.early_ranges.is_empty() {
            self.received = end;
            return Ok(());
        }
        self.merge_range(start..end)
    }

    fn merge_range(&mut self, mut range: Range<u64>) -> Result<(), Violation> {
        let first = self.early_ranges.partition_point(|early| early.end < range.start);
        let last = self.early_ranges.partition_point(|early| early.start <= range.end);
        for early in self.early_ranges.drain(first..last) {
            range = range.start.min(early.start)..range.end.max(early.end);
        }
        if range.start == self.received {
            self.received = range.end;
        } else if self.early_ranges.len() < MAX_GAP_COUNT {
            self.early_ranges.insert(first, range);
        } else {
            return Err(Violation::InvalidOffset);
        }
        Ok(())
    }

    pub fn set_final_offset(&mut self, offset: u64) -> Result<(), Violation> {
        if offset < self.end() || offset > self.limit() || self.final_offset.is_some_and(|known| known != offset) {
            return Err(Violation::InvalidOffset);
        }
        self.final_offset = Some(offset);
        Ok(())
    }

    pub fn peek(&self) -> [&[u8]; 2] {
        let length = (self.received - self.delivered) as usize;
        let (front, back) = self.buffer.as_slices();
        [&front[..length.min(front.len())], &back[..length.saturating_sub(front.len())]]
    }

    pub fn consume(&mut self, byte_count: usize) {
        self.delivered += byte_count as u64;
        assert!(self.delivered <= self.received, "consumed {byte_count} bytes, which is more than peek returned");
        self.buffer.drain(..byte_count);
        if self.buffer.is_empty() {
            // Starts again at the front of the allocation, which is still in the cache.
            self.buffer.clear();
        }
    }

    /// Returns `true` once, when all data has been delivered and the FIN is next.
    pub fn take_fin(&mut self) -> bool {
        self.final_offset == Some(self.delivered) && !std::mem::replace(&mut self.is_fin_delivered, true)
    }

    pub fn is_fin_delivered(&self) -> bool {
        self.is_fin_delivered
    }

    /// `unconfirmed` is how many of the delivered bytes, and the FIN, a reset would still discard.
    pub fn confirm(&mut self, unconfirmed: u64) {
        self.confirmed = self.confirmed.max(self.get_delivered_with_fin().saturating_sub(unconfirmed));
    }

    pub fn is_confirmed(&self) -> bool {
        self.confirmed == self.get_delivered_with_fin()
    }

    fn get_delivered_with_fin(&self) -> u64 {
        self.delivered + u64::from(self.is_fin_delivered)
    }

    /// Frees the capacity beyond twice the length or the committed bytes.
    pub fn trim_buffer(&mut self) {
        self.buffer.shrink_to((2 * self.buffer.len()).min(self.count_committed()));
        self.early_ranges.shrink_to_fit();
    }

    pub fn discard_buffer(&mut self) {
        (self.buffer, self.early_ranges, self.received) = (VecDeque::new(), Vec::new(), self.delivered);
    }
}

impl ReceiveHalf {
    pub fn to_snapshot(&self) -> ReceiveSnapshot {
        let &Self {
            ref buffer,
            delivered,
            received,
            ref early_ranges,
            final_offset,
            is_fin_delivered,
            confirmed,
            granted,
            returned,
        } = self;
        let copy_part = |Range { start, end }| {
            let range = (start - delivered) as usize..(end - delivered) as usize;
            (start, Vec::from_iter(buffer.range(range).copied()).into())
        };
        let ranges = std::iter::once(delivered..received).chain(early_ranges.iter().cloned());
        let parts = ranges.filter(|range| !range.is_empty()).map(copy_part).collect();
        ReceiveSnapshot { delivered, parts, final_offset, is_fin_delivered, confirmed, granted, returned }
    }

    /// The caller inserts the `parts` once it has reserved their memory.
    pub fn from_snapshot(snapshot: &ReceiveSnapshot) -> Result<Self, SnapshotError> {
        let &ReceiveSnapshot { delivered, parts: _, final_offset, is_fin_delivered, confirmed, granted, returned } =
            snapshot;
        let end = final_offset.unwrap_or(delivered);
        let is_valid = (delivered..=granted.saturating_sub(returned)).contains(&end)
            && returned <= granted
            && (!is_fin_delivered || final_offset == Some(delivered))
            && confirmed.saturating_sub(is_fin_delivered.into()) <= delivered;
        validate_part("receive offset", &[granted], is_valid)?;
        let (buffer, early_ranges, received) = (VecDeque::new(), Vec::new(), delivered);
        Ok(Self {
            buffer,
            delivered,
            received,
            early_ranges,
            final_offset,
            is_fin_delivered,
            confirmed,
            granted,
            returned,
        })
    }
}
