//! The wire protocol between the generator and the test service, without I/O.
//!
//! The generator sends a [`Header`]. After it, each direction is payload with control records inserted, and ends
//! with an end record. A record starts with the complement of the payload byte expected at its offset, so payload
//! needs no framing, and its checksum covers that offset, so a gap before a record is detected too.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::net::SocketAddr;
use std::time::Duration;

use weir_sim::payload::{Payload, hash_pair};

use crate::history::Side;

/// The size of the header that starts each stream.
pub const HEADER_SIZE: usize = 112;
pub(crate) const UNLIMITED: u64 = u64::MAX;
pub(crate) const MIN_FRAME_INTERVAL: Duration = Duration::from_millis(1);
const MAGIC: u64 = u64::from_be_bytes(*b"WEIRLD02");
const HOP_PREFIX: &str = "WEIRHOP ";
/// Takes the place of a header, and asks for every byte back.
pub(crate) const ECHO_HEADER: [u8; HEADER_SIZE] = [b'E'; HEADER_SIZE];
const RECORD_SIZE: usize = 16;
/// The value of the end record. Any other value is a progress record: the upload payload verified so far, or on a
/// stream of [`Frames`] a Unix time in microseconds.
const END_VALUE: u64 = u64::MAX;

/// Tells the service what to do on one stream.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Header {
    pub stream_id: u64,
    pub payload_seed: u64,
    /// The service sends `reply_size` bytes for every `request_size` bytes. With 0 it sends progress records instead.
    pub request_size: u64,
    pub reply_size: u64,
    /// Each reply but the first is larger by up to this much.
    pub reply_size_range: u64,
    /// Bytes that the service sends unprompted.
    pub download_size: u64,
    pub frames: Option<Frames>,
    /// How long the service waits before it reads past the header.
    pub service_stall: Duration,
}

/// Writes at a fixed interval. The service reports when its first one was due, or when each of the generator's arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Frames {
    pub size: u64,
    /// The first of every `key_period` frames is larger by `key_excess`.
    pub key_excess: u64,
    pub key_period: u64,
    pub interval: Duration,
    pub is_upload: bool,
}

impl Frames {
    /// Returns the total size of the first `frame_count` frames.
    pub fn count_bytes(&self, frame_count: u64) -> u64 {
        let key_bytes = frame_count.div_ceil(self.key_period.max(1)).saturating_mul(self.key_excess);
        frame_count.saturating_mul(self.size).saturating_add(key_bytes)
    }

    pub fn get_size(&self, index: u64) -> u64 {
        self.count_bytes(index + 1) - self.count_bytes(index)
    }
}

impl Header {
    pub fn get_reply_size(&self, index: u64) -> u64 {
        let excess = hash_pair(self.payload_seed, index).checked_rem(self.reply_size_range).filter(|_| index > 0);
        self.reply_size.saturating_add(excess.unwrap_or(0))
    }

    pub fn encode(&self) -> Vec<u8> {
        let frames = self.frames.unwrap_or_default();
        let words = [
            MAGIC,
            self.stream_id,
            self.payload_seed,
            self.request_size,
            self.reply_size,
            self.reply_size_range,
            self.download_size,
            frames.size,
            frames.key_excess,
            frames.key_period,
            frames.interval.as_micros() as u64,
            frames.is_upload.into(),
            self.service_stall.as_micros() as u64,
        ];
        let checksum = words.into_iter().fold(0, hash_pair);
        words.into_iter().chain([checksum]).flat_map(u64::to_be_bytes).collect()
    }

    /// Returns `None` if the magic number or the checksum is wrong.
    pub fn decode(bytes: &[u8; HEADER_SIZE]) -> Option<Self> {
        let read_word = |index: usize| u64::from_be_bytes(bytes.as_chunks().0[index]);
        let header = Self {
            stream_id: read_word(1),
            payload_seed: read_word(2),
            request_size: read_word(3),
            reply_size: read_word(4),
            reply_size_range: read_word(5),
            download_size: read_word(6),
            frames: (read_word(7) > 0).then(|| Frames {
                size: read_word(7),
                key_excess: read_word(8),
                key_period: read_word(9),
                interval: Duration::from_micros(read_word(10)),
                is_upload: read_word(11) == 1,
            }),
            service_stall: Duration::from_micros(read_word(12)),
        };
        (header.encode() == bytes).then_some(header)
    }
}

/// Takes the place of a header, and tells a forwarder to pass the rest of the stream to `address`.
pub(crate) fn encode_hop(address: &SocketAddr) -> Vec<u8> {
    format!("{:HEADER_SIZE$}", format!("{HOP_PREFIX}{address}")).into()
}

pub(crate) fn decode_hop(bytes: &[u8; HEADER_SIZE]) -> Option<SocketAddr> {
    str::from_utf8(bytes).ok()?.strip_prefix(HOP_PREFIX)?.trim_end().parse().ok()
}

/// A position in one direction of a stream. Offsets count the header and the records.
struct Cursor {
    key: u64,
    payload: Payload,
    offset: u64,
}

impl Cursor {
    fn new(header: &Header, sender: Side, offset: u64) -> Self {
        let key = hash_pair(header.payload_seed, sender as u64);
        Self { key, payload: Payload::new(key), offset }
    }

    fn encode_record(&self, offset: u64, value: u64) -> [u8; RECORD_SIZE] {
        let checksum = hash_pair(hash_pair(self.key, offset), value);
        let mut record = (u128::from(checksum) << 64 | u128::from(value)).to_be_bytes();
        record[0] = !self.payload.get_slice(offset, 1)[0];
        record
    }
}

/// Produces one direction of a stream. Call `get_output`, write a prefix of it, then call `advance`.
pub(crate) struct Encoder {
    cursor: Cursor,
    /// The unsent part of the header or of a record. It precedes any queued payload.
    prefix: Vec<u8>,
    /// The values of the records that precede the next payload.
    records: VecDeque<u64>,
    queued_bytes: u64,
    is_end_queued: bool,
    is_end_encoded: bool,
}

impl Encoder {
    pub fn new(header: &Header, side: Side) -> Self {
        Self {
            cursor: Cursor::new(header, side, 0),
            prefix: if side == Side::Generator { header.encode() } else { Vec::new() },
            records: VecDeque::new(),
            queued_bytes: 0,
            is_end_queued: false,
            is_end_encoded: false,
        }
    }

    pub fn queue_payload(&mut self, byte_count: u64) {
        if !self.is_end_queued {
            self.queued_bytes = self.queued_bytes.saturating_add(byte_count);
        }
    }

    /// Replaces an unsent progress record.
    pub fn queue_progress(&mut self, verified_bytes: u64) {
        if !self.is_end_queued {
            self.records = [verified_bytes].into();
        }
    }

    pub fn queue_times(&mut self, unix_times: impl IntoIterator<Item = Duration>) {
        if !self.is_end_queued {
            self.records.extend(unix_times.into_iter().map(|time| time.as_micros() as u64));
        }
    }

    /// Discards the queued payload and queues the end record. Idempotent.
    pub fn queue_end(&mut self) {
        self.queued_bytes = 0;
        self.is_end_queued = true;
    }

    /// Returns the next bytes to write, or `None` if nothing is queued.
    pub fn get_output(&mut self) -> Option<[IoSlice<'_>; 2]> {
        if self.prefix.is_empty() {
            if !self.records.is_empty() {
                for value in self.records.drain(..) {
                    let offset = self.cursor.offset + self.prefix.len() as u64;
                    self.prefix.extend(self.cursor.encode_record(offset, value));
                }
            } else if self.is_end_queued && !self.is_end_encoded {
                self.prefix.extend(self.cursor.encode_record(self.cursor.offset, END_VALUE));
                self.is_end_encoded = true;
            } else if self.queued_bytes == 0 {
                return None;
            }
        }
        let payload = self.cursor.payload.get_slice(self.cursor.offset + self.prefix.len() as u64, self.queued_bytes);
        Some([IoSlice::new(&self.prefix), IoSlice::new(payload)])
    }

    pub fn advance(&mut self, written_bytes: usize) {
        let prefix_bytes = written_bytes.min(self.prefix.len());
        self.prefix.drain(..prefix_bytes);
        self.queued_bytes -= (written_bytes - prefix_bytes) as u64;
        self.cursor.offset += written_bytes as u64;
    }

    pub fn offset(&self) -> u64 {
        self.cursor.offset
    }

    pub fn is_complete(&self) -> bool {
        self.is_end_encoded && self.prefix.is_empty()
    }
}

/// The bytes at [`Decoder::offset`] are neither the expected payload nor a valid record.
#[derive(Debug, PartialEq)]
pub(crate) struct Mismatch;

/// Verifies one direction of a stream.
pub(crate) struct Decoder {
    /// Stays at the start of `partial_record` until that record is verified.
    cursor: Cursor,
    partial_record: Vec<u8>,
    pub payload_bytes: u64,
    /// The value of the latest progress record.
    pub progress: u64,
    /// On a stream of frames, the Unix times that the caller has not taken.
    pub times: Option<Vec<Duration>>,
    pub is_complete: bool,
}

impl Decoder {
    /// Creates the decoder of `side`. The service has already consumed the header.
    pub fn new(header: &Header, side: Side) -> Self {
        let cursor = match side {
            Side::Generator => Cursor::new(header, Side::Service, 0),
            Side::Service => Cursor::new(header, Side::Generator, HEADER_SIZE as u64),
        };
        let times = header.frames.map(|_| Vec::new());
        Self { cursor, partial_record: Vec::new(), payload_bytes: 0, progress: 0, times, is_complete: false }
    }

    pub fn verify_bytes(&mut self, mut bytes: &[u8]) -> Result<(), Mismatch> {
        while !bytes.is_empty() {
            if self.is_complete {
                return Err(Mismatch);
            }
            if self.partial_record.is_empty() {
                let count = self.cursor.payload.count_matching_bytes(self.cursor.offset, bytes);
                self.cursor.offset += count as u64;
                self.payload_bytes += count as u64;
                bytes = &bytes[count..];
                match bytes.first() {
                    None => break,
                    Some(&marker) if marker == self.cursor.encode_record(self.cursor.offset, 0)[0] => {}
                    Some(_) => return Err(Mismatch),
                }
            }
            let (record_bytes, rest) = bytes.split_at(bytes.len().min(RECORD_SIZE - self.partial_record.len()));
            self.partial_record.extend(record_bytes);
            bytes = rest;
            if let Ok(record) = <[u8; RECORD_SIZE]>::try_from(self.partial_record.as_slice()) {
                self.partial_record.clear();
                self.verify_record(record)?;
            }
        }
        Ok(())
    }

    fn verify_record(&mut self, record: [u8; RECORD_SIZE]) -> Result<(), Mismatch> {
        let value = u128::from_be_bytes(record) as u64;
        if record != self.cursor.encode_record(self.cursor.offset, value) {
            return Err(Mismatch);
        }
        self.cursor.offset += RECORD_SIZE as u64;
        match (value, &mut self.times) {
            (END_VALUE, _) => self.is_complete = true,
            (_, Some(times)) => times.push(Duration::from_micros(value)),
            (_, None) => self.progress = value,
        }
        Ok(())
    }

    /// Returns the number of bytes accepted. After a mismatch, that is the offset of the first wrong byte or record.
    pub fn offset(&self) -> u64 {
        self.cursor.offset + self.partial_record.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_header(payload_seed: u64) -> Header {
        Header {
            stream_id: 7,
            payload_seed,
            reply_size: 3,
            reply_size_range: 9,
            service_stall: Duration::from_secs(2),
            ..Header::default()
        }
    }

    /// Encodes a download of two halves around a progress record, in writes of at most `write_size` bytes.
    fn encode_download(payload_seed: u64, half_size: u64, write_size: usize) -> Vec<u8> {
        let mut encoder = Encoder::new(&create_header(payload_seed), Side::Service);
        let mut output = Vec::new();
        let mut drain_output = |encoder: &mut Encoder| {
            while let Some([prefix, payload]) = encoder.get_output() {
                let start = output.len();
                output.extend(prefix.iter().chain(payload.iter()).take(write_size));
                encoder.advance(output.len() - start);
            }
        };
        encoder.queue_payload(half_size);
        drain_output(&mut encoder);
        encoder.queue_progress(99);
        encoder.queue_payload(half_size);
        drain_output(&mut encoder);
        encoder.queue_end();
        drain_output(&mut encoder);
        assert!(encoder.is_complete());
        output
    }

    fn decode_download(bytes: &[u8], read_size: usize) -> Result<Decoder, Mismatch> {
        let mut decoder = Decoder::new(&create_header(1), Side::Generator);
        bytes.chunks(read_size).try_for_each(|chunk| decoder.verify_bytes(chunk))?;
        Ok(decoder)
    }

    #[test]
    fn header_round_trips_and_rejects_every_altered_byte() {
        let bytes: [u8; HEADER_SIZE] = create_header(1).encode().try_into().unwrap();
        assert_eq!(Header::decode(&bytes), Some(create_header(1)));
        for index in 0..HEADER_SIZE {
            let mut altered = bytes;
            altered[index] ^= 1;
            assert_eq!(Header::decode(&altered), None, "byte {index}");
        }
    }

    #[test]
    fn every_time_on_a_stream_of_frames_arrives() {
        let frames =
            Frames { size: 10, key_excess: 5, key_period: 3, interval: Duration::from_millis(4), is_upload: true };
        assert_eq!([0, 1, 2, 3].map(|index| frames.get_size(index)), [15, 10, 10, 15]);
        let header = Header { frames: Some(frames), ..create_header(1) };
        assert_eq!(Header::decode(&header.encode().try_into().unwrap()), Some(header));
        let (mut encoder, mut decoder) = (Encoder::new(&header, Side::Service), Decoder::new(&header, Side::Generator));
        let times = [3, 1, 4].map(Duration::from_secs);
        encoder.queue_times(times);
        encoder.queue_payload(20);
        encoder.get_output().unwrap().iter().for_each(|bytes| decoder.verify_bytes(bytes).unwrap());
        assert_eq!((decoder.times, decoder.payload_bytes), (Some(times.into()), 20));
    }

    #[test]
    fn any_segmentation_decodes() {
        for (write_size, read_size) in [(1, 5), (7, 1), (1000, 17), (usize::MAX, 200_000)] {
            let bytes = encode_download(1, 150_000, write_size);
            let decoder = decode_download(&bytes, read_size).unwrap();
            assert_eq!((decoder.payload_bytes, decoder.progress, decoder.is_complete), (300_000, 99, true));
            assert_eq!(decoder.offset(), bytes.len() as u64);
        }
    }

    #[test]
    fn every_altered_byte_is_a_mismatch() {
        let bytes = encode_download(1, 40, 64);
        for (index, mask) in (0..bytes.len()).flat_map(|index| (1..=255).map(move |mask| (index, mask))) {
            let mut altered = bytes.clone();
            altered[index] ^= mask;
            assert!(decode_download(&altered, 9).is_err(), "byte {index}, mask {mask}");
        }
    }

    #[test]
    fn missing_repeated_and_swapped_ranges_are_mismatches() {
        let bytes = encode_download(1, 1 << 20, usize::MAX);
        for length in [1, 16, 1024, 128 << 10, 256 << 10] {
            for start in [0, 5, 128 << 10, bytes.len() - RECORD_SIZE - 2 * length] {
                let (before, rest) = bytes.split_at(start);
                let (first, rest) = rest.split_at(length);
                let (second, after) = rest.split_at(length);
                let faults = [
                    [before, first, after].concat(),
                    [before, first, first, second, after].concat(),
                    [before, first, first, after].concat(),
                    [before, second, first, after].concat(),
                ];
                for (index, fault) in faults.iter().enumerate() {
                    assert!(decode_download(fault, 65_536).is_err(), "fault {index} of {length} bytes at {start}");
                }
            }
        }
    }

    #[test]
    fn foreign_and_trailing_bytes_are_mismatches() {
        assert!(decode_download(&encode_download(2, 100, 64), 64).is_err());
        assert!(decode_download(&[encode_download(1, 100, 64), vec![0]].concat(), 64).is_err());
    }

    #[test]
    fn truncated_stream_is_incomplete() {
        let bytes = encode_download(1, 40, 64);
        assert!((0..bytes.len()).all(|length| !decode_download(&bytes[..length], 9).unwrap().is_complete));
    }
}
