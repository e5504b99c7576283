//! Puts the paced records of all connections back in order, and reports their arrival.

use super::early_records::EarlyRecords;
use crate::{
    Instant,
    link::{Connection, rate::MIN_SAMPLE_SIZE},
    wire::{CpuUse, Delays, Frame, RecordHeader, Violation},
};

#[derive(Debug, Default)]
pub(in crate::link) struct BulkReceiver {
    next_sequence: u64,
    pub early_records: EarlyRecords,
    /// By connection index.
    record_counts: Vec<u16>,
    /// Of the records since the last report that had any.
    delays: Option<Delays>,
    byte_count: u64,
    latest_delay: Option<u32>,
    /// The `sent_at` of the latest burst, and the delay of its first record.
    burst: Option<(u32, u32)>,
    /// Where the sender last asked for a report that has not been sent.
    requested_on: Option<Connection>,
    /// A record has arrived since the last report that went with a pong.
    has_unconfirmed_records: bool,
}

impl BulkReceiver {
    /// Takes the rest of `record` away if it is early. `cell_limit` is the most that credit lets the peer have sent.
    pub fn handle_header(
        &mut self,
        now: Instant,
        connection: Connection,
        header: RecordHeader,
        record: &mut &mut [u8],
        cell_limit: usize,
    ) -> Result<(), Violation> {
        let index = connection.index();
        self.record_counts.resize(self.record_counts.len().max(index + 1), 0);
        self.record_counts[index] = self.record_counts[index].wrapping_add(1);
        let distance = header.sequence.wrapping_sub(self.next_sequence as u32);
        let sequence = self.next_sequence + u64::from(distance);
        // A record that a later one has overtaken was retransmitted, and says nothing about the queue.
        let is_newest = (distance as i32) >= 0 && self.early_records.is_newest(distance as usize);
        if is_newest && header.sent_at != 0 && !(1..MIN_SAMPLE_SIZE).contains(&record.len()) {
            let delay = (now.as_micros() as u32).wrapping_sub(header.sent_at);
            self.burst.take_if(|(sent_at, _)| *sent_at != header.sent_at);
            let (_, first) = *self.burst.get_or_insert((header.sent_at, delay));
            self.delays =
                Some(Delays::include(self.delays, first, self.latest_delay.replace(delay).unwrap_or(delay), delay));
        }
        (self.has_unconfirmed_records, self.byte_count) = (true, self.byte_count + record.len() as u64);
        if header.is_report_requested {
            self.requested_on = Some(connection);
        }
        // A sender may repeat a record on another connection.
        if (distance as i32) < 0 || self.early_records.has_record(distance as usize) {
            *record = &mut [];
        }
        if record.is_empty() {
            return Ok(());
        }
        if distance == 0 {
            self.advance_sequence();
            return Ok(());
        }
        if distance as usize > cell_limit {
            return Err(Violation::LinkCreditExceeded);
        }
        self.early_records.insert_record(sequence, distance as usize, std::mem::take(record))
    }

    fn advance_sequence(&mut self) -> Option<Box<[u8]>> {
        self.next_sequence += 1;
        self.early_records.pop_record(self.next_sequence - 1)
    }

    /// Returns the runs of an early record whose turn has come.
    pub fn take_next_record(&mut self) -> Option<Box<[u8]>> {
        self.early_records.has_next_record().then(|| self.advance_sequence().unwrap_or_default())
    }

    pub fn has_used(&self, connection: Connection) -> bool {
        connection.index() < self.record_counts.len()
    }

    /// A report returns on the connection of its request, where it shares a packet with TCP's acknowledgement and
    /// where its loss holds up no keystroke.
    pub fn get_report_connection(&self) -> Option<Connection> {
        self.requested_on
    }

    /// Moves a report that waits for `connection` to the interactive one.
    pub fn redirect_report(&mut self, connection: Connection) {
        self.requested_on = self.requested_on.map(|it| if it == connection { Connection::Interactive } else { it });
    }

    /// Returns the bytes and the delays that the next requested report covers.
    pub fn get_arrivals(&self) -> (u64, Option<Delays>) {
        (self.byte_count, self.delays)
    }

    pub fn take_requested_report(&mut self, connection: Connection, cpu_use: CpuUse) -> Option<Frame<'static>> {
        self.requested_on.take_if(|requested_on| *requested_on == connection)?;
        self.byte_count = 0;
        Some(Frame::Report { record_counts: self.record_counts.clone(), delays: self.delays.take(), cpu_use })
    }

    /// A report that precedes a pong tells the peer whether its bulk connections work.
    pub fn take_confirmation(&mut self) -> Option<Frame<'static>> {
        std::mem::take(&mut self.has_unconfirmed_records).then(|| Frame::Report {
            record_counts: self.record_counts.clone(),
            delays: None,
            cpu_use: CpuUse::Light,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{CELL_SIZE, CircuitId, Lane, RUN_HEADER_SIZE, RunHeader};

    /// Passes a record of one cell that holds `sequence`, and returns the cells that may now be handled.
    fn receive(receiver: &mut BulkReceiver, sequence: u32, lane: Lane) -> Result<Vec<u8>, Violation> {
        let run_header = RunHeader::new(CircuitId(1), lane, false);
        let mut runs = run_header.encode_runs(&[[sequence as u8; CELL_SIZE]]);
        let (mut rest, header) = (&mut runs[..], RecordHeader { sequence, sent_at: 0, is_report_requested: false });
        receiver.handle_header(Instant::ZERO, Connection::Bulk(sequence as u8 % 2), header, &mut rest, 3)?;
        let early_cells = std::iter::from_fn(|| receiver.take_next_record()).map(|runs| runs[RUN_HEADER_SIZE]);
        Ok(rest.last().copied().into_iter().chain(early_cells).collect())
    }

    #[test]
    fn records_are_released_in_order_across_the_wrap_of_the_sequence() {
        let mut receiver = BulkReceiver { next_sequence: u64::from(u32::MAX) - 1, ..Default::default() };
        let released = [1, u32::MAX, u32::MAX - 1, 0].map(|it| receive(&mut receiver, it, Lane::Bulk).unwrap());
        assert_eq!(released, [vec![], vec![], vec![254, 255], vec![0, 1]]);
        assert_eq!(receiver.early_records.credited_count(), 0);
    }

    #[test]
    fn a_repeated_record_is_discarded() {
        let mut receiver = BulkReceiver::default();
        let released = [0, 0, 2, 2, 1, 1, 2].map(|it| receive(&mut receiver, it, Lane::Bulk).unwrap());
        assert_eq!(released, [vec![0], vec![], vec![], vec![], vec![1, 2], vec![], vec![]]);
        assert_eq!(receiver.early_records.credited_count(), 0);
    }

    #[test]
    fn early_records_must_be_paced_and_within_credit() {
        let receive_all = |sequences: &[u32], lane| {
            let mut receiver = BulkReceiver::default();
            sequences.iter().find_map(|&sequence| receive(&mut receiver, sequence, lane).err())
        };
        assert_eq!(receive_all(&[3, 2, 1, 0], Lane::Short), None);
        assert_eq!(receive_all(&[4], Lane::Bulk), Some(Violation::LinkCreditExceeded));
        assert_eq!(receive_all(&[1], Lane::Interactive), Some(Violation::UnexpectedFrame));
    }
}
