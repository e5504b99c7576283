//! The applications at the two ends of a stream, and the local sockets that join them to their endpoints.

use std::{ops::Range, time::Duration};

use hdrhistogram::Histogram;
use weir_proto::{
    Instant, TokenBucket,
    endpoint::{Engine, ReportKind, StreamKey, StreamReport},
    wire::Outcome,
};

use crate::{HostId, payload::Payload, promises::Exposure};

/// What an application's kernel accepts without a read. These bytes count as confirmed.
const RECEIVE_BUFFER_SIZE: u64 = 32 << 10;
/// What the endpoint's kernel holds beyond that. A reset would discard these bytes.
const SEND_BUFFER_SIZE: u64 = 16 << 10;
const READ_SIZE: u64 = 4 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamHandle(pub(crate) usize);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Client,
    Service,
}

/// What an application writes.
#[derive(Debug, Clone, Copy)]
pub enum Source {
    /// This many bytes, as fast as the stream takes them.
    Bytes(u64),
    /// Open loop: the writes keep their schedule whether or not replies arrive.
    Periodic { size: u64, interval: Duration, count: u64 },
    /// This many bytes at once, and then one in each interval, without end.
    BurstThenHeartbeats { burst_size: u64, interval: Duration },
    /// Like `Periodic`, with each of `sizes` in turn.
    Mixed { sizes: [u64; 4], interval: Duration, count: u64 },
    /// One byte for each byte read, until EOF.
    Echo,
}

/// Times count from when the application's end of the stream was created.
#[derive(Debug, Clone)]
pub struct Application {
    pub source: Source,
    /// Sends its FIN only after it has read EOF. Otherwise it half-closes after its last byte.
    pub closes_after_eof: bool,
    pub read_bytes_per_second: Option<u64>,
    /// It empties its socket once in each interval, as a slow reader appears to behind a real kernel.
    pub read_interval: Option<Duration>,
    /// Its endpoint applies the flush timeout of a kernel's socket, as for any real socket that is blocked.
    pub is_progress_coarse: bool,
    /// When it does not read.
    pub stall: Range<Duration>,
    /// When it resets its connection.
    pub abort_after: Option<Duration>,
}

impl From<Source> for Application {
    fn from(source: Source) -> Self {
        let (closes_after_eof, stall) = (matches!(source, Source::Echo), Duration::ZERO..Duration::ZERO);
        Self {
            source,
            closes_after_eof,
            read_bytes_per_second: None,
            read_interval: None,
            is_progress_coarse: true,
            stall,
            abort_after: None,
        }
    }
}

#[derive(Debug, Clone)]
pub struct StreamPlan {
    pub client_host: HostId,
    pub site: usize,
    /// Streams with different keys use different circuits.
    pub isolation_key: u64,
    pub start_delay: Duration,
    pub client: Application,
    pub service: Application,
    /// The client writes before the service has accepted.
    pub is_optimistic: bool,
    pub accept_delay: Duration,
    /// How many connection attempts the service refuses.
    pub refusal_count: usize,
}

impl StreamPlan {
    pub fn new(client_host: HostId, site: usize, client: Source, service: Source) -> Self {
        Self {
            client_host,
            site,
            isolation_key: 0,
            start_delay: Duration::ZERO,
            client: client.into(),
            service: service.into(),
            is_optimistic: false,
            accept_delay: Duration::ZERO,
            refusal_count: 0,
        }
    }

    pub fn download(client_host: HostId, site: usize, byte_count: u64) -> Self {
        Self::new(client_host, site, Source::Bytes(0), Source::Bytes(byte_count))
    }

    pub fn upload(client_host: HostId, site: usize, byte_count: u64) -> Self {
        Self::new(client_host, site, Source::Bytes(byte_count), Source::Bytes(0))
    }

    /// Echoed probes, whose round trips go to [`Stream::latency_micros`].
    pub fn keystrokes(client_host: HostId, site: usize, interval: Duration, count: u64) -> Self {
        Self::new(client_host, site, Source::Periodic { size: 32, interval, count }, Source::Echo)
    }
}

#[derive(Debug)]
pub struct StreamEnd {
    pub host: HostId,
    pub created_at: Instant,
    pub opened_at: Option<Instant>,
    pub closed_at: Option<Instant>,
    /// `None` in a closed end means that its process crashed.
    pub outcome: Option<Outcome>,
    /// Bytes that the endpoint has taken from the application.
    pub sent_bytes: u64,
    pub has_sent_fin: bool,
    /// Bytes that the endpoint has written to the application's socket. Each has been verified.
    pub delivered_bytes: u64,
    pub has_received_fin: bool,
    pub read_bytes: u64,
    /// When the endpoint delivered the far end's FIN.
    pub finished_reading_at: Option<Instant>,
    pub is_aborted: bool,
    pub reports: Vec<(Instant, StreamReport)>,
    pub(crate) worker: usize,
    pub(crate) session_number: u64,
    pub(crate) key: StreamKey,
    pub(crate) wake_at: Instant,
    /// Since when the application has read all that was delivered, while the far one has sent more.
    pub(crate) waiting_since: Option<Instant>,
    /// When the relay failed that caused the current interruption, once that is known.
    pub(crate) failed_at: Option<Instant>,
    application: Application,
    writing_since: Option<Instant>,
    read_allowance: Option<TokenBucket>,
    next_read_at: Instant,
}

impl StreamEnd {
    pub(crate) fn new(
        now: Instant,
        host: HostId,
        worker: usize,
        (session_number, key): crate::process::StreamAddress,
        application: &Application,
    ) -> Self {
        let create_allowance = |rate| TokenBucket::new(rate as f64, 2.0 * READ_SIZE as f64);
        Self {
            host,
            created_at: now,
            opened_at: None,
            closed_at: None,
            outcome: None,
            sent_bytes: 0,
            has_sent_fin: false,
            delivered_bytes: 0,
            has_received_fin: false,
            read_bytes: 0,
            finished_reading_at: None,
            is_aborted: false,
            reports: Vec::new(),
            worker,
            session_number,
            key,
            wake_at: Instant::NEVER,
            waiting_since: None,
            failed_at: None,
            application: application.clone(),
            writing_since: None,
            read_allowance: application.read_bytes_per_second.map(create_allowance),
            next_read_at: now,
        }
    }

    pub fn is_closed(&self) -> bool {
        self.closed_at.is_some()
    }

    pub fn select_reports(&self, kind: ReportKind) -> impl Iterator<Item = &(Instant, StreamReport)> {
        self.reports.iter().filter(move |(_, report)| report.kind == kind)
    }

    /// Returns when the current interruption was reported.
    pub(crate) fn get_interruption_time(&self) -> Option<Instant> {
        self.reports.last().filter(|(_, report)| report.kind == ReportKind::Interrupted).map(|(time, _)| *time)
    }

    /// Bytes that the application's kernel has accepted.
    pub fn get_accepted_bytes(&self) -> u64 {
        self.delivered_bytes.min(self.read_bytes + RECEIVE_BUFFER_SIZE)
    }

    pub(crate) fn start_writing(&mut self, now: Instant) {
        self.writing_since.get_or_insert(now);
    }

    /// Returns when the application reads next.
    fn read_socket(&mut self, now: Instant) -> Instant {
        if self.application.stall.contains(&(now - self.created_at)) {
            return self.created_at + self.application.stall.end;
        }
        if let Some(interval) = self.application.read_interval {
            if now >= self.next_read_at {
                (self.read_bytes, self.next_read_at) = (self.delivered_bytes, now + interval);
            }
            return self.next_read_at;
        }
        let unread_bytes = self.delivered_bytes - self.read_bytes;
        let Some(allowance) = &mut self.read_allowance else {
            self.read_bytes = self.delivered_bytes;
            return Instant::NEVER;
        };
        let byte_count = unread_bytes.min(allowance.refill(now) as u64);
        allowance.spend(byte_count as usize);
        self.read_bytes += byte_count;
        if byte_count == unread_bytes { Instant::NEVER } else { allowance.get_ready_time(READ_SIZE as usize) }
    }

    /// Moves bytes from the endpoint to the application. Returns when the application reads next.
    fn deliver_bytes(&mut self, now: Instant, engine: &mut Engine, payload: Payload) -> Result<Instant, String> {
        engine.set_progress_coarse(self.key, self.application.is_progress_coarse);
        let read_at = loop {
            let read_at = self.read_socket(now);
            let room = self.read_bytes + RECEIVE_BUFFER_SIZE + SEND_BUFFER_SIZE - self.delivered_bytes;
            let [bytes, _] = engine.peek_stream(self.key);
            let expected = payload.get_slice(self.delivered_bytes, room.min(bytes.len() as u64));
            if expected.is_empty() {
                break read_at;
            }
            if !bytes.starts_with(expected) {
                return Err(format!("wrong bytes in the {} at offset {}", expected.len(), self.delivered_bytes));
            }
            engine.consume_stream(now, self.key, expected.len());
            self.delivered_bytes += expected.len() as u64;
        };
        if engine.take_stream_fin(self.key) {
            (self.has_received_fin, self.finished_reading_at) = (true, Some(now));
        }
        let unconfirmed_bytes = self.delivered_bytes - self.get_accepted_bytes();
        let is_fin_unconfirmed = self.has_received_fin && unconfirmed_bytes > 0;
        engine.confirm_delivery(now, self.key, unconfirmed_bytes + u64::from(is_fin_unconfirmed));
        Ok(read_at)
    }

    /// Moves bytes from the application to the endpoint. Returns when the application writes next.
    fn send_bytes(&mut self, now: Instant, engine: &mut Engine, payload: Payload) -> Instant {
        let Some(writing_since) = self.writing_since else { return Instant::NEVER };
        let count_writes = |interval: Duration, count: u64| {
            let write_count = count.min(((now - writing_since).as_micros() / interval.as_micros()) as u64 + 1);
            let next_write = writing_since + interval * write_count as u32;
            (write_count, if write_count < count { next_write } else { Instant::NEVER })
        };
        let (written_bytes, write_at) = match self.application.source {
            Source::Bytes(byte_count) => (byte_count, Instant::NEVER),
            Source::Echo => (self.read_bytes, Instant::NEVER),
            Source::Periodic { size, interval, count } => {
                let (write_count, write_at) = count_writes(interval, count);
                (write_count * size, write_at)
            }
            Source::BurstThenHeartbeats { burst_size, interval } => {
                let (write_count, write_at) = count_writes(interval, u64::MAX);
                (burst_size + write_count, write_at)
            }
            Source::Mixed { sizes, interval, count } => {
                let (write_count, write_at) = count_writes(interval, count);
                let partial_size: u64 = sizes[..write_count as usize % sizes.len()].iter().sum();
                (write_count / sizes.len() as u64 * sizes.iter().sum::<u64>() + partial_size, write_at)
            }
        };
        let has_read_eof = self.has_received_fin && self.read_bytes == self.delivered_bytes;
        let has_closed = write_at == Instant::NEVER && (has_read_eof || !self.application.closes_after_eof);
        // A driver reads a socket only against capacity, so that is also when it sees EOF.
        while !self.has_sent_fin
            && (self.sent_bytes < written_bytes || has_closed)
            && let capacity @ 1.. = engine.reserve_send_capacity(self.key) as u64
        {
            let bytes = payload.get_slice(self.sent_bytes, capacity.min(written_bytes - self.sent_bytes));
            engine.write_stream(now, self.key, bytes);
            self.sent_bytes += bytes.len() as u64;
            if bytes.is_empty() {
                self.has_sent_fin = true;
                engine.finish_stream(now, self.key);
            }
        }
        write_at
    }
}

#[derive(Debug)]
pub struct Stream {
    pub plan: StreamPlan,
    /// `None` until the stream's start, and for good if it could not be opened then.
    pub client: Option<StreamEnd>,
    /// `None` until the service has accepted.
    pub service: Option<StreamEnd>,
    /// The round trip of each echoed periodic write, from its scheduled time.
    pub latency_micros: Histogram<u64>,
    pub(crate) has_started: bool,
    pub(crate) refused_count: usize,
    /// The disturbances that hit a relay of the stream's path.
    pub(crate) exposures: Vec<Exposure>,
    /// The last draining relay on the preferred path, and when it was last seen there.
    pub(crate) draining_relay: Option<(HostId, Instant)>,
    /// By the side that sends it.
    payloads: [Payload; 2],
    echoed_count: u64,
}

impl Stream {
    pub(crate) fn new(plan: StreamPlan, rng: &mut impl rand::Rng) -> Self {
        // Three digits take 16 KiB even when nothing is recorded.
        let significant_digits = if matches!(plan.client.source, Source::Periodic { .. }) { 3 } else { 0 };
        Self {
            plan,
            client: None,
            service: None,
            latency_micros: Histogram::new(significant_digits).expect("0 to 5 digits are supported"),
            has_started: false,
            refused_count: 0,
            exposures: Vec::new(),
            draining_relay: None,
            payloads: [Payload::generate(rng), Payload::generate(rng)],
            echoed_count: 0,
        }
    }

    pub fn get_end(&self, side: Side) -> Option<&StreamEnd> {
        if side == Side::Client { self.client.as_ref() } else { self.service.as_ref() }
    }

    /// Returns the end at `side`, which must exist, and the far end.
    pub(crate) fn split_ends(&mut self, side: Side) -> (&mut StreamEnd, Option<&StreamEnd>) {
        let (near, far) =
            if side == Side::Client { (&mut self.client, &self.service) } else { (&mut self.service, &self.client) };
        (near.as_mut().expect("only an end that exists has events"), far.as_ref())
    }

    pub fn ends(&self) -> impl Iterator<Item = &StreamEnd> {
        self.client.iter().chain(&self.service)
    }

    pub fn is_closed(&self) -> bool {
        self.has_started && self.ends().all(StreamEnd::is_closed)
    }

    /// Both applications have all data and closed cleanly.
    pub fn is_complete(&self) -> bool {
        self.ends().filter(|end| end.outcome == Some(Outcome::Complete)).count() == 2
    }

    /// Bytes that the two applications have read. Its growth over an interval is the stream's goodput.
    pub fn count_read_bytes(&self) -> u64 {
        self.ends().map(|end| end.read_bytes).sum()
    }

    /// Lets the application at `side` do all that it can. Returns when it must run again.
    pub(crate) fn run_application(&mut self, now: Instant, side: Side, engine: &mut Engine) -> Result<Instant, String> {
        let (outgoing, incoming) = (self.payloads[side as usize], self.payloads[1 - side as usize]);
        let (end, far_end) = self.split_ends(side);
        if end.is_closed() || end.is_aborted {
            return Ok(Instant::NEVER);
        }
        let abort_at = end.application.abort_after.map_or(Instant::NEVER, |delay| end.created_at + delay);
        if now >= abort_at {
            end.is_aborted = true;
            engine.abort_stream(now, end.key);
            return Ok(Instant::NEVER);
        }
        let read_at = end.deliver_bytes(now, engine, incoming)?;
        let (far_bytes, has_far_fin) = far_end.map_or((0, false), |far| (far.sent_bytes, far.has_sent_fin));
        if end.delivered_bytes > far_bytes {
            return Err(format!("{} bytes delivered, but only {far_bytes} sent", end.delivered_bytes));
        }
        if end.has_received_fin && (!has_far_fin || end.delivered_bytes < far_bytes) {
            return Err(format!("EOF at offset {} of a stream that did not end there", end.delivered_bytes));
        }
        let write_at = end.send_bytes(now, engine, outgoing);
        self.record_latencies(now);
        Ok(abort_at.min(read_at).min(write_at))
    }

    /// Runs after the application at `side`, which had `delivered_bytes` before. Returns the start of a wait that has ended.
    pub(crate) fn update_waits(&mut self, now: Instant, side: Side, delivered_bytes: u64) -> Option<Instant> {
        if self.ends().count() < 2 {
            return None;
        }
        let (end, _) = self.split_ends(side);
        let ended_wait = end.waiting_since.take_if(|_| end.delivered_bytes > delivered_bytes);
        for side in [Side::Client, Side::Service] {
            let (end, far_end) = self.split_ends(side);
            let is_waiting = end.read_bytes == end.delivered_bytes
                && !end.is_aborted
                && far_end.is_some_and(|far| !far.is_aborted && far.sent_bytes > end.delivered_bytes);
            end.waiting_since = end.waiting_since.or(Some(now)).filter(|_| is_waiting);
        }
        ended_wait
    }

    fn record_latencies(&mut self, now: Instant) {
        if let (Source::Periodic { size, interval, .. }, Source::Echo) =
            (self.plan.client.source, self.plan.service.source)
            && let Some(StreamEnd { writing_since: Some(writing_since), read_bytes, .. }) = self.client
        {
            while self.echoed_count < read_bytes / size {
                let latency = now - (writing_since + interval * self.echoed_count as u32);
                self.latency_micros.record(latency.as_micros() as u64).expect("the histogram resizes itself");
                self.echoed_count += 1;
            }
        }
    }
}
