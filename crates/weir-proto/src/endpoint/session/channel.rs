//! A reliable, ordered sequence of signals in each direction, over subflows that may fail.
//!
//! A subflow's lane is FIFO and loses nothing while it lives. A sender gives each subflow the channel's bytes without
//! a gap, starting no later than the acknowledged offset. So a receiver never sees a gap, however many subflows carry
//! copies: it drops what it has, and appends the rest.

use crate::{
    endpoint::{
        block_queue::BlockQueue,
        snapshot::{ChannelSnapshot, SnapshotError, validate_part},
    },
    wire::{BodyWriter, Signal, Violation, encode_item, get_item_size},
};

/// Bounds the signal that a receiver has to keep until its last byte arrives.
pub(super) const MAX_SIGNAL_SIZE: usize = 4 << 10;
/// The length field, the kind and two 64-bit integers.
const MAX_DATA_HEADER_SIZE: usize = 23;

#[derive(Debug, Default)]
pub(crate) struct ChannelSender {
    /// The bytes from `acknowledged` on.
    log: BlockQueue,
    acknowledged: u64,
}

impl ChannelSender {
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    pub fn end(&self) -> u64 {
        self.acknowledged + self.log.len() as u64
    }

    pub fn retained(&self) -> usize {
        self.log.len()
    }

    pub fn push_signal(&mut self, signal: &Signal) {
        let mut buffer = [0; 64];
        let mut writer = BodyWriter::new(&mut buffer);
        if writer.write_item(signal, 0).is_some() {
            let size = writer.finish();
            self.log.extend(&buffer[..size]);
        } else {
            self.log.extend(&encode_item(signal));
        }
    }

    /// Appends a `Data` signal of at most `max_size` bytes with the start of `data`, which is in two parts. Returns the
    /// number of bytes taken.
    pub fn push_data(&mut self, stream: u64, offset: u64, data: [&[u8]; 2], max_size: usize) -> usize {
        let mut header = [0; MAX_DATA_HEADER_SIZE];
        let mut writer = BodyWriter::new(&mut header);
        writer.write_item(&Signal::Data { stream, offset }, 0);
        let header_size = writer.finish();
        let size = (data[0].len() + data[1].len()).min(max_size.min(MAX_SIGNAL_SIZE).saturating_sub(header_size));
        if size > 0 {
            let length = u16::from_be_bytes([header[0], header[1]]) + size as u16;
            header[..2].copy_from_slice(&length.to_be_bytes());
            let first_size = size.min(data[0].len());
            for part in [&header[..header_size], &data[0][..first_size], &data[1][..size - first_size]] {
                self.log.extend(part);
            }
        }
        size
    }

    /// Fills `output` with the bytes from `offset` on, which must not be acknowledged.
    pub fn copy_range(&self, offset: u64, output: &mut [u8]) {
        self.log.copy_range((offset - self.acknowledged) as usize, output);
    }

    /// Returns whether `received` is news.
    pub fn apply_ack(&mut self, received: u64) -> Result<bool, Violation> {
        if received > self.end() {
            return Err(Violation::InvalidOffset);
        }
        let size = received.saturating_sub(self.acknowledged);
        self.log.remove_front(size as usize);
        self.acknowledged += size;
        Ok(size > 0)
    }

    pub fn trim_buffer(&mut self) {
        self.log.trim();
    }
}

#[derive(Debug, Default)]
pub(crate) struct ChannelReceiver {
    received: u64,
    /// The start of a signal whose last byte has not arrived.
    partial: Vec<u8>,
}

/// Whole signals, in order: one that earlier segments began, and those within the segment.
pub(super) type Signals<'a> = (Vec<u8>, &'a [u8]);

impl ChannelReceiver {
    pub fn received(&self) -> u64 {
        self.received
    }

    /// Returns the signals that the segment completes.
    pub(super) fn insert<'a>(&mut self, offset: u64, bytes: &'a [u8]) -> Result<Signals<'a>, Violation> {
        let known_size = self.received.checked_sub(offset).ok_or(Violation::InvalidOffset)?;
        let mut bytes = usize::try_from(known_size).ok().and_then(|size| bytes.get(size..)).unwrap_or_default();
        self.received += bytes.len() as u64;
        let mut completed = Vec::new();
        while !self.partial.is_empty() && !bytes.is_empty() {
            let missing_size = check_size(&self.partial)?.map_or(1, |size| size - self.partial.len());
            let (head, rest) = bytes.split_at(missing_size.min(bytes.len()));
            self.partial.extend_from_slice(head);
            bytes = rest;
            if check_size(&self.partial)? == Some(self.partial.len()) {
                completed = std::mem::take(&mut self.partial);
            }
        }
        let mut rest = bytes;
        while let Some(next) = check_size(rest)?.and_then(|size| rest.get(size..)) {
            rest = next;
        }
        self.partial.extend_from_slice(rest);
        Ok((completed, &bytes[..bytes.len() - rest.len()]))
    }
}

/// Returns the size of the signal that starts `bytes`, if that is known.
fn check_size(bytes: &[u8]) -> Result<Option<usize>, Violation> {
    match get_item_size(bytes) {
        Some(..=crate::wire::LENGTH_SIZE) => Err(Violation::MalformedMessage),
        Some(size) if size > MAX_SIGNAL_SIZE => Err(Violation::MalformedMessage),
        size => Ok(size),
    }
}

pub(super) fn capture_channel(sender: &ChannelSender, receiver: &ChannelReceiver) -> ChannelSnapshot {
    let (&ChannelSender { ref log, acknowledged }, &ChannelReceiver { received, ref partial }) = (sender, receiver);
    let mut bytes = vec![0; log.len()];
    log.copy_range(0, &mut bytes);
    ChannelSnapshot { acknowledged, log: bytes.into(), received, partial_signal: partial.clone().into() }
}

pub(super) fn restore_channel(snapshot: &ChannelSnapshot) -> Result<(ChannelSender, ChannelReceiver), SnapshotError> {
    let &ChannelSnapshot { acknowledged, ref log, received, ref partial_signal } = snapshot;
    let is_partial = check_size(partial_signal).is_ok_and(|size| size.is_none_or(|it| it > partial_signal.len()));
    validate_part("channel", &[acknowledged, received], is_partial)?;
    let mut sender = ChannelSender { log: BlockQueue::default(), acknowledged };
    sender.log.extend(log);
    Ok((sender, ChannelReceiver { received, partial: partial_signal.to_vec() }))
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::wire::read_message;

    const SUBFLOW_COUNT: usize = 3;

    /// A channel over subflows that each keep their order.
    #[derive(Default)]
    struct Model {
        sender: ChannelSender,
        receiver: ChannelReceiver,
        cursors: [u64; SUBFLOW_COUNT],
        in_flight: [VecDeque<(u64, Vec<u8>)>; SUBFLOW_COUNT],
        sent: Vec<u8>,
        delivered: Vec<u8>,
    }

    impl Model {
        fn apply_step(&mut self, (operation, subflow, size): (u8, usize, usize)) {
            match operation {
                0 => {
                    let data: Vec<_> = (0..size).map(|index| (self.sent.len() + index) as u8).collect();
                    let (first, second) = data.split_at(size / 3);
                    let taken = self.sender.push_data(7, self.sent.len() as u64, [first, second], 200);
                    self.sent.extend(&data[..taken]);
                }
                1 | 2 => {
                    let offset = self.cursors[subflow].max(self.sender.acknowledged());
                    let mut bytes = vec![0; size.min((self.sender.end() - offset) as usize)];
                    self.sender.copy_range(offset, &mut bytes);
                    self.cursors[subflow] = offset + bytes.len() as u64;
                    self.in_flight[subflow].push_back((offset, bytes));
                }
                3 | 4 => {
                    let Some((offset, bytes)) = self.in_flight[subflow].pop_front() else { return };
                    let (completed, rest) = self.receiver.insert(offset, &bytes).unwrap();
                    for mut signals in [completed.as_slice(), rest] {
                        while let Some((signal, data)) = read_message::<Signal>(&mut signals).unwrap() {
                            assert_eq!(signal, Signal::Data { stream: 7, offset: self.delivered.len() as u64 });
                            self.delivered.extend(data);
                        }
                    }
                }
                5 => _ = self.sender.apply_ack(self.receiver.received()).unwrap(),
                _ => (self.cursors[subflow], self.in_flight[subflow]) = Default::default(),
            }
        }
    }

    proptest! {
        #![proptest_config(crate::create_property_config(500))]

        #[test]
        fn every_signal_arrives_once_and_in_order(steps in vec((0..7u8, 0..SUBFLOW_COUNT, 1..300usize), 0..300)) {
            let mut model = Model::default();
            steps.into_iter().for_each(|step| model.apply_step(step));
            for operation in [1, 3, 3, 5].into_iter().cycle().take(1200) {
                model.apply_step((operation, 0, 250));
            }
            prop_assert_eq!(&model.delivered, &model.sent);
            prop_assert_eq!(model.sender.retained(), 0);
        }

        #[test]
        fn a_receiver_keeps_at_most_one_signal_on_any_input(segments in vec((0..4u64, vec(0..20u8, 0..900)), 0..20)) {
            let mut receiver = ChannelReceiver::default();
            for (overlap, bytes) in segments {
                if receiver.insert(receiver.received().saturating_sub(overlap), &bytes).is_err() {
                    break;
                }
                prop_assert!(receiver.partial.len() < MAX_SIGNAL_SIZE);
            }
        }
    }

    #[test]
    fn a_gap_and_an_ack_for_unsent_bytes_are_violations() {
        assert_eq!(ChannelReceiver::default().insert(1, &[0]), Err(Violation::InvalidOffset));
        assert_eq!(ChannelSender::default().apply_ack(1), Err(Violation::InvalidOffset));
    }
}
