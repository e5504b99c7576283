//! Decides how long a reset waits for an application to take the data that precedes it.
//!
//! The receiving end decides, because only it can tell an application that has stopped reading from a slow path, an
//! outage or a rate limit. Time counts only while the application's socket has data that it does not accept. The sending
//! end has a timeout only until a `FlushAck` says that the receiving end has one.
//!
//! Only a reset can fail an application's write, and it discards the remaining data. Writes do not shorten the timeout,
//! because an application that writes may still read later.

use std::time::Duration;

use crate::{
    Instant,
    endpoint::{Engine, StreamKey, send_half::SendHalf},
};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
/// For a socket that shows reads only in large steps. On loopback, a reader of 10 kB/s shows none for up to 12 s.
const MIN_COARSE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);

/// In bytes per second. An application may still be processing all that it has read into a buffer of its own.
const MIN_PROCESSING_RATE: u32 = 250;

/// Returns how long a reset waits for the next read of an application that has read `read_offset` bytes.
pub fn get_reader_timeout(read_offset: u64) -> Duration {
    (Duration::from_secs(read_offset) / MIN_PROCESSING_RATE).clamp(MIN_COARSE_TIMEOUT, MAX_TIMEOUT)
}

impl Engine {
    /// Whether the far application has reset, and data that preceded its reset may be undelivered.
    pub fn is_peer_flushing(&self, key: StreamKey) -> bool {
        self.streams.get(key).is_some_and(|stream| stream.reader.is_peer_flushing())
    }

    /// Reports how many bytes the application itself has read. A driver that knows calls this on each `Check` event
    /// while [`Self::is_peer_flushing`].
    pub fn record_read_offset(&mut self, key: StreamKey, read_offset: u64) {
        if let Some(stream) = self.streams.get_mut(key) {
            stream.reader.record_read_offset(read_offset);
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct ReaderMonitor {
    /// Since when the socket has had data and accepted none.
    blocked_since: Option<Instant>,
    /// The longest recent such period, and its end. A kernel accepts a slow reader's data in large, rare steps.
    longest_pause: Duration,
    longest_pause_end: Instant,
    pub is_progress_coarse: bool,
    /// Set once the far application has reset its connection.
    check_at: Option<Instant>,
    /// The checks in a row that found the socket blocked. Unlike a clock, it stands still while this process is paused.
    blocked_check_count: u32,
    /// What the application has read, or 0 if the driver does not know.
    read_offset: u64,
}

impl ReaderMonitor {
    pub fn record_blocked(&mut self, now: Instant) {
        self.blocked_since.get_or_insert(now);
    }

    fn record_read_offset(&mut self, read_offset: u64) {
        if std::mem::replace(&mut self.read_offset, read_offset) != read_offset {
            self.blocked_check_count = 0;
        }
    }

    pub fn record_progress(&mut self, now: Instant) {
        self.blocked_check_count = 0;
        let pause = self.blocked_since.take().map_or(Duration::ZERO, |since| now - since);
        if pause >= self.longest_pause || now - self.longest_pause_end > 2 * self.longest_pause {
            (self.longest_pause, self.longest_pause_end) = (pause, now);
        } else if pause >= self.longest_pause / 4 {
            self.longest_pause_end = now;
        }
    }

    pub fn start_flush(&mut self, now: Instant) {
        self.check_at.get_or_insert(now + CHECK_INTERVAL);
    }

    pub fn is_peer_flushing(&self) -> bool {
        self.check_at.is_some()
    }

    pub fn next_deadline(&self) -> Instant {
        self.check_at.unwrap_or(Instant::NEVER)
    }

    /// Returns whether the application has stopped reading, so that the reset must pass the remaining data.
    pub fn handle_timeout(&mut self, now: Instant) -> bool {
        let min_timeout = if self.is_progress_coarse { get_reader_timeout(self.read_offset) } else { MIN_TIMEOUT };
        self.check_at = Some(now + CHECK_INTERVAL);
        self.blocked_check_count += u32::from(self.blocked_since.is_some());
        CHECK_INTERVAL * self.blocked_check_count >= (min_timeout + 3 * self.longest_pause).min(MAX_TIMEOUT)
    }
}

/// Infers the far application's reads from confirmations, for a far end that has sent no `FlushAck`.
#[derive(Debug)]
pub(super) struct RemoteReaderMonitor {
    reader: ReaderMonitor,
    /// As of the last check.
    confirmed_offset: u64,
}

impl RemoteReaderMonitor {
    pub fn new(now: Instant, confirmed_offset: u64) -> Self {
        let mut reader = ReaderMonitor { is_progress_coarse: true, ..ReaderMonitor::default() };
        reader.start_flush(now);
        Self { reader, confirmed_offset }
    }

    pub fn next_deadline(&self) -> Instant {
        self.reader.next_deadline()
    }

    /// Like [`ReaderMonitor::handle_timeout`]. A check counts only if `is_connected`, and `send` has sent all of its
    /// data and lacks a confirmation.
    pub fn handle_timeout(&mut self, now: Instant, send: &SendHalf, is_connected: bool) -> bool {
        if std::mem::replace(&mut self.confirmed_offset, send.confirmed_offset()) != send.confirmed_offset() {
            self.reader.record_progress(now);
        }
        if !is_connected || send.unsent() > 0 || send.is_confirmed() {
            self.reader.check_at = Some(now + CHECK_INTERVAL);
            return false;
        }
        self.reader.record_blocked(now);
        self.reader.handle_timeout(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        budget::Budget,
        endpoint::{Engine, Phase},
        wire::{Lane, Signal},
    };

    /// Aborts a stream that has sent `sent_size` of 1,000 bytes. `get_signal` returns what the far end sends in a given
    /// second. Returns the second in which the stream ends, if it is one of the first 600.
    fn measure_flush(sent_size: usize, get_signal: impl Fn(u64) -> Option<Signal>) -> Option<u64> {
        let mut engine = Engine::new(Budget::new(1 << 20), false);
        let (account, mut now) = (engine.create_account(), Instant::ZERO);
        let session = engine.create_session([0; 16], None, account.clone()).unwrap();
        let key = engine.create_stream(now, "echo".parse().unwrap(), Phase::Open, &account).unwrap();
        engine.attach_stream(now, key, session, 0);
        assert!(engine.reserve_send_capacity(key) >= 1000);
        engine.write_stream(now, key, &[0; 1000]);
        engine.streams[key].send.mark_sent(sent_size);
        engine.abort_stream(now, key);
        (1..=600).find(|&second| {
            if let Some(signal) = get_signal(second) {
                engine.handle_stream_signal(now, session, Lane::Interactive, signal, &[]).unwrap();
            }
            for _ in 0..2 {
                now = now + Duration::from_millis(500);
                if now >= engine.streams[key].queued_deadline {
                    engine.handle_stream_timeout(now, key);
                }
            }
            !engine.streams[key].is_live()
        })
    }

    /// `get_read_offset` takes the index of a check of a full socket. Returns the seconds until the reset, if they are
    /// at most 600.
    fn measure_timeout(get_read_offset: impl Fn(u64) -> u64) -> Option<u64> {
        let mut monitor = ReaderMonitor { is_progress_coarse: true, ..ReaderMonitor::default() };
        monitor.record_blocked(Instant::ZERO);
        let check_count = (1..=1200).find(|&index| {
            monitor.record_read_offset(get_read_offset(index));
            monitor.handle_timeout(Instant::ZERO + CHECK_INTERVAL * index as u32)
        });
        check_count.map(|count| count / 2)
    }

    #[test]
    fn reads_that_open_no_window_prevent_the_timeout() {
        assert_eq!(measure_timeout(|index| index / 2), None);
        assert_eq!(measure_timeout(|index| index / 50), None);
    }

    #[test]
    fn timeout_covers_the_processing_of_buffered_data() {
        for (read_offset, expected_seconds) in [(0, 30), (2500, 30), (16_000, 64), (u64::MAX, 120)] {
            assert_eq!(measure_timeout(|_| read_offset), Some(expected_seconds));
        }
        // 2 kB/s through a buffer of 128 KiB.
        assert_eq!(measure_timeout(|index| (index / 131 + 1) * (128 << 10)), None);
    }

    #[test]
    fn sender_times_out_a_flush_without_a_flush_ack() {
        assert_eq!(measure_flush(1000, |_| None), Some(30));
    }

    #[test]
    fn flush_ack_cancels_the_timeout_of_the_sender() {
        assert_eq!(measure_flush(1000, |second| (second == 1).then_some(Signal::FlushAck { stream: 0 })), None);
    }

    #[test]
    fn sender_waits_for_unsent_data_and_for_slow_confirmations() {
        assert_eq!(measure_flush(500, |_| None), None);
        let get_ack =
            |second| (second % 25 == 0).then_some(Signal::Ack { stream: 0, confirmed: 4 * second, granted: 0 });
        assert_eq!(measure_flush(1000, get_ack), Some(250));
    }
}
