//! Copies bytes between application sockets and the stream engine.
//!
//! A socket is read only against stream credit and written only with data that has arrived, so all buffering is in
//! the engine, where the budget counts it. Like links, streams with little to move are served before those with much.

mod rate_limit;
mod socket;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    task::{Context, Poll},
};

use slotmap::SecondaryMap;
use tokio::sync::{oneshot, watch};
use weir_directory::Name;
use weir_proto::{
    Instant,
    endpoint::{Engine, ReportKind, StreamEvent, StreamKey, StreamReport},
    wire::{Outcome, Reason},
};
use weir_runtime::{Clock, ReadyQueue, TokenWaker, with_scratch};

use self::rate_limit::{Direction, RateLimiter};
pub(crate) use self::socket::ApplicationSocket;
use crate::events::{Addresses, Reporter};

/// A stream that has this much to read or write is served with the bulk ones.
const INTERACTIVE_SIZE: usize = 16 << 10;
const BULK_BYTES_PER_ROUND: usize = 256 << 10;

/// The result of opening a stream for a socket. A refusal gives the socket back, for an error reply.
pub(crate) type OpenResult = Result<(), (Reason, Option<ApplicationSocket>)>;

/// Sees each chunk of an application's data before it is sent, until it returns a verdict.
pub type InputFilter = Box<dyn FnMut(&[u8]) -> Option<Verdict> + Send>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Allow,
    /// Discards the chunk and resets the stream.
    Reset,
}

/// What the owner of a new stream hands over.
pub(crate) struct Attachment {
    pub socket: ApplicationSocket,
    /// Sent before anything that is read from the socket.
    pub initial_data: Vec<u8>,
    /// Written to the socket when the service has accepted, before any of its data.
    pub success_reply: Vec<u8>,
    pub input_filter: Option<InputFilter>,
    pub open_result: Option<oneshot::Sender<OpenResult>>,
    pub reports: Option<watch::Sender<Option<Box<StreamReport>>>>,
    pub is_open: bool,
    pub rate_limited_service: Option<Name>,
}

impl Attachment {
    pub fn new(socket: ApplicationSocket) -> Self {
        let (initial_data, success_reply) = Default::default();
        Self {
            socket,
            initial_data,
            success_reply,
            input_filter: None,
            open_result: None,
            reports: None,
            is_open: false,
            rate_limited_service: None,
        }
    }

    fn close(self, mut outcome: Outcome, mut report: Box<StreamReport>) {
        let Self { socket, open_result, reports, is_open, .. } = self;
        if !is_open {
            report.kind = ReportKind::Refused;
            // Whether the `Open` left just before or just after the connector went away makes no difference to a user.
            if let Outcome::Reset(Reason::ConnectorLinkLost | Reason::ConnectorNotAttached) = outcome {
                outcome = Outcome::Reset(Reason::SiteOffline);
                report.cause.iter_mut().for_each(|cause| cause.reason = Reason::SiteOffline);
            }
        }
        // The report goes first, so that a library stream finds it when it sees the pipe close.
        reports.into_iter().for_each(|reports| drop(reports.send_replace(Some(report.clone()))));
        match (outcome, open_result) {
            (Outcome::Complete, _) => socket.allow_clean_close(),
            (Outcome::Refused(reason) | Outcome::Reset(reason), Some(sender)) => {
                drop(sender.send(Err((reason, Some(socket)))))
            }
            _ => {}
        }
    }
}

struct Application {
    attachment: Attachment,
    addresses: Option<Addresses>,
    waker: TokenWaker<StreamKey>,
    has_read_fin: bool,
    has_sent_fin: bool,
    /// The socket has failed, and what it received before that is still being read. `true` if the application had
    /// closed cleanly first, which is the only case in which the EOF at the end is real.
    failure: Option<bool>,
    is_aborted: bool,
    is_bulk_queued: bool,
    is_rate_waiting: [bool; 2],
}

#[derive(Default)]
pub(crate) struct StreamPump {
    pub reporter: Reporter,
    /// Boxed so that the table stays small after a peak.
    applications: SecondaryMap<StreamKey, Box<Application>>,
    ready: ReadyQueue<StreamKey>,
    tokens: Vec<StreamKey>,
    bulk_queue: VecDeque<StreamKey>,
    rate_limiters: BTreeMap<Name, RateLimiter>,
    /// Services that have a stream waiting for their rate limit.
    throttled_services: BTreeSet<Name>,
}

/// How one step of copying ended.
#[derive(Default)]
struct Progress {
    byte_count: usize,
    has_more: bool,
}

impl StreamPump {
    pub fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.ready.poll_ready(context)
    }

    pub fn next_deadline(&self) -> Instant {
        let limiters = self.throttled_services.iter().filter_map(|service| self.rate_limiters.get(service));
        limiters.map(RateLimiter::next_deadline).min().unwrap_or(Instant::NEVER)
    }

    pub fn is_empty(&self) -> bool {
        self.applications.is_empty()
    }

    pub fn keys(&self) -> impl Iterator<Item = StreamKey> {
        self.applications.keys()
    }

    pub fn set_rate_limits(&mut self, limits: impl Iterator<Item = (Name, u64)>) {
        self.rate_limiters = limits.map(|(service, limit)| (service, RateLimiter::new(limit))).collect();
        for application in
            self.applications.values_mut().filter(|application| application.is_rate_waiting != [false; 2])
        {
            application.is_rate_waiting = [false; 2];
            application.waker.wake();
        }
    }

    pub fn attach(&mut self, key: StreamKey, attachment: Attachment) {
        let waker = self.ready.create_waker(key);
        waker.wake();
        let application = Application {
            addresses: attachment.socket.get_addresses(),
            attachment,
            waker,
            has_read_fin: false,
            has_sent_fin: false,
            failure: None,
            is_aborted: false,
            is_bulk_queued: false,
            is_rate_waiting: [false; 2],
        };
        self.applications.insert(key, Box::new(application));
    }

    /// Turns away a stream that the engine could not create.
    pub fn refuse(&mut self, service: Name, reason: Reason, attachment: Attachment) {
        let report = Box::new(StreamReport::for_refusal(service, reason));
        self.reporter.publish(&report, attachment.socket.get_addresses());
        attachment.close(Outcome::Refused(reason), report);
    }

    pub fn publish_report(&mut self, key: StreamKey, report: Box<StreamReport>) {
        let application = self.applications.get(key);
        self.reporter.publish(&report, application.and_then(|application| application.addresses));
        // A library stream that is still opening learns only the outcome.
        if let Some(attachment) = application.map(|application| &application.attachment).filter(|it| it.is_open) {
            attachment.reports.iter().for_each(|reports| drop(reports.send_replace(Some(report.clone()))));
        }
    }

    /// Handles every event except `Connect`.
    pub fn handle_event(&mut self, engine: &mut Engine, clock: &Clock, event: StreamEvent) {
        match event {
            StreamEvent::Connect(..) => {}
            StreamEvent::Ready(key) => self.serve_interactive(engine, clock, key),
            StreamEvent::Report(key, report) => self.publish_report(key, report),
            StreamEvent::Opened(key) => {
                let Some(application) = self.applications.get_mut(key) else { return };
                application.attachment.is_open = true;
                application.attachment.open_result.take().into_iter().for_each(|sender| drop(sender.send(Ok(()))));
                if let Some(mut report) = engine.describe_stream(clock.now(), key) {
                    // An interruption during the open has its own report, which this one must not repeat.
                    let interruption = (report.kind == ReportKind::Interrupted).then(|| report.clone());
                    (report.kind, report.cause) = (ReportKind::Active, None);
                    self.reporter.publish(&report, application.addresses);
                    if let Some(reports) = &application.attachment.reports {
                        reports.send_replace(Some(interruption.unwrap_or(report)));
                    }
                }
            }
            StreamEvent::Check(key) => {
                let Some(application) = self.applications.get_mut(key) else { return };
                if let Some(error) = application.attachment.socket.take_error() {
                    application.record_failure(&error);
                }
                // A failed socket cannot be drained without credit, and waiting for it could take forever.
                if application.failure.is_some() {
                    application.abort(engine, clock.now(), key);
                } else {
                    application.confirm(engine, clock.now(), key);
                }
            }
            StreamEvent::Closed(key, outcome, report) => self.close_stream(key, outcome, report),
        }
    }

    fn close_stream(&mut self, key: StreamKey, outcome: Outcome, report: Box<StreamReport>) {
        let application = self.applications.remove(key);
        self.reporter.publish(&report, application.as_ref().and_then(|application| application.addresses));
        application.into_iter().for_each(|application| application.attachment.close(outcome, report.clone()));
    }

    /// Serves the sockets that have become ready and the streams whose rate limit has refilled.
    pub fn serve_ready(&mut self, engine: &mut Engine, clock: &Clock) {
        let mut tokens = std::mem::take(&mut self.tokens);
        self.ready.take_tokens(&mut tokens);
        for key in tokens.drain(..) {
            self.applications.get(key).into_iter().for_each(|application| application.waker.rearm());
            self.serve_interactive(engine, clock, key);
        }
        self.tokens = tokens;
        for service in self.throttled_services.clone() {
            while let Some((key, direction)) =
                self.rate_limiters.get_mut(&service).and_then(|it| it.take_turn(clock.now()))
            {
                self.serve_stream(engine, clock.now(), key, usize::MAX, Some(direction));
            }
            if self.rate_limiters.get(&service).is_none_or(|limiter| limiter.next_deadline() == Instant::NEVER) {
                self.throttled_services.remove(&service);
            }
        }
    }

    fn serve_interactive(&mut self, engine: &mut Engine, clock: &Clock, key: StreamKey) {
        let Some(application) = self.applications.get(key).filter(|application| !application.is_bulk_queued) else {
            return;
        };
        let has_bulk_input = application.attachment.is_open
            && (engine.peek_stream(key).iter().map(|part| part.len()).sum::<usize>() > INTERACTIVE_SIZE
                || engine.is_sending_bulk(key));
        if has_bulk_input {
            self.queue_bulk(key);
        } else {
            self.serve_stream(engine, clock.now(), key, INTERACTIVE_SIZE, None);
        }
    }

    /// Copies a bounded amount for the bulk streams, in turn. Returns whether any has more.
    pub fn serve_bulk(&mut self, engine: &mut Engine, clock: &Clock) -> bool {
        let mut cost = 0;
        while cost < BULK_BYTES_PER_ROUND
            && let Some(key) = self.bulk_queue.pop_front()
        {
            self.applications.get_mut(key).into_iter().for_each(|application| application.is_bulk_queued = false);
            cost += self.serve_stream(engine, clock.now(), key, BULK_BYTES_PER_ROUND, None) + INTERACTIVE_SIZE / 4;
        }
        !self.bulk_queue.is_empty()
    }

    fn queue_bulk(&mut self, key: StreamKey) {
        if self.applications.get_mut(key).is_some_and(|it| !std::mem::replace(&mut it.is_bulk_queued, true)) {
            self.bulk_queue.push_back(key);
        }
    }

    /// Copies up to `max_size` bytes in each direction, and returns the total.
    fn serve_stream(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        key: StreamKey,
        max_size: usize,
        turn: Option<Direction>,
    ) -> usize {
        let Some(application) = self.applications.get_mut(key).filter(|it| !it.is_aborted) else { return 0 };
        let service = application.attachment.rate_limited_service.clone();
        let mut limiter = service.as_ref().and_then(|service| self.rate_limiters.get_mut(service));
        let mut total = Progress::default();
        for direction in [Direction::ToApplication, Direction::FromApplication] {
            let has_turn = turn.is_some_and(|turn| turn as usize == direction as usize);
            application.is_rate_waiting[direction as usize] &= !has_turn;
            let allowance =
                limiter.as_mut().map_or(max_size, |it| it.get_allowance(now, direction, has_turn).min(max_size));
            let progress = match direction {
                Direction::ToApplication => application.deliver(engine, now, key, allowance),
                Direction::FromApplication => application.collect(engine, now, key, allowance),
            };
            total.byte_count += progress.byte_count;
            match (&mut limiter, &service) {
                (Some(limiter), Some(service)) => {
                    limiter.spend(direction, progress.byte_count);
                    if progress.has_more
                        && !std::mem::replace(&mut application.is_rate_waiting[direction as usize], true)
                    {
                        limiter.wait(direction, key);
                        self.throttled_services.insert(service.clone());
                    }
                }
                _ => total.has_more |= progress.has_more,
            }
        }
        if total.has_more {
            self.queue_bulk(key);
        }
        total.byte_count
    }
}

impl Application {
    /// Writes received data to the socket, and the FIN after it.
    fn deliver(&mut self, engine: &mut Engine, now: Instant, key: StreamKey, max_size: usize) -> Progress {
        if !self.attachment.is_open || self.failure.is_some() {
            return Progress::default();
        }
        let mut progress = Progress::default();
        let had_sent_fin = self.has_sent_fin;
        if let Err(error) = self.write_received(engine, now, key, max_size, &mut progress) {
            self.record_failure(&error);
        } else if progress.byte_count > 0 || self.has_sent_fin != had_sent_fin {
            self.confirm(engine, now, key);
        }
        progress
    }

    fn write_received(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        key: StreamKey,
        max_size: usize,
        progress: &mut Progress,
    ) -> io::Result<()> {
        let (Attachment { socket, success_reply, .. }, mut context) = (&mut self.attachment, self.waker.context());
        while !success_reply.is_empty() {
            let Poll::Ready(count) = socket.poll_write(&mut context, [success_reply, &[]])? else { return Ok(()) };
            *success_reply = success_reply.split_off(count);
        }
        loop {
            let [first, second] = engine.peek_stream(key);
            let room = max_size - progress.byte_count;
            if first.is_empty() {
                break;
            } else if room == 0 {
                progress.has_more = true;
                return Ok(());
            }
            let parts =
                [&first[..first.len().min(room)], &second[..second.len().min(room.saturating_sub(first.len()))]];
            let Poll::Ready(count) = socket.poll_write(&mut context, parts)? else {
                // A blocked socket is where acknowledgements would otherwise stop.
                engine.consume_stream(now, key, 0);
                return Ok(());
            };
            engine.consume_stream(now, key, count);
            progress.byte_count += count;
        }
        if engine.take_stream_fin(key) {
            socket.send_fin(&mut context)?;
            self.has_sent_fin = true;
        }
        Ok(())
    }

    /// Reads from the socket as far as credit allows.
    fn collect(&mut self, engine: &mut Engine, now: Instant, key: StreamKey, max_size: usize) -> Progress {
        let mut progress = Progress::default();
        while !self.has_read_fin {
            let capacity = engine.reserve_send_capacity(key).min(max_size - progress.byte_count);
            if capacity == 0 {
                engine.write_stream(now, key, &[]);
                progress.has_more = progress.byte_count == max_size;
                return progress;
            }
            match with_scratch(|scratch| {
                self.read_once(engine, now, key, &mut scratch[..capacity.min(weir_runtime::SCRATCH_SIZE)])
            }) {
                Poll::Ready(Ok(0)) if self.failure != Some(false) => {
                    self.has_read_fin = true;
                    engine.finish_stream(now, key);
                }
                Poll::Ready(Ok(count @ 1..)) => progress.byte_count += count,
                Poll::Pending if self.failure.is_none() => return progress,
                _ => {
                    self.failure = Some(false);
                    break;
                }
            }
        }
        if self.failure.is_some() {
            self.abort(engine, now, key);
        }
        progress
    }

    fn read_once(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        key: StreamKey,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let Attachment { socket, initial_data, input_filter, .. } = &mut self.attachment;
        let mut result = if initial_data.is_empty() {
            socket.poll_read(&mut self.waker.context(), buffer)
        } else {
            let count = initial_data.len().min(buffer.len());
            buffer[..count].copy_from_slice(&initial_data[..count]);
            *initial_data = initial_data.split_off(count);
            Poll::Ready(Ok(count))
        };
        if let (Poll::Ready(Ok(count)), Some(filter)) = (&result, input_filter.as_mut()) {
            match filter(&buffer[..*count]) {
                Some(Verdict::Allow) => *input_filter = None,
                Some(Verdict::Reset) => result = Poll::Ready(Err(io::ErrorKind::PermissionDenied.into())),
                None => {}
            }
        }
        engine.write_stream(now, key, &buffer[..if let Poll::Ready(Ok(count)) = result { count } else { 0 }]);
        result
    }

    /// The kernel reports a reset once. After that a read returns EOF, which must not be taken for the application's.
    fn record_failure(&mut self, error: &io::Error) {
        // Linux reports a broken pipe only if the peer's FIN came before its reset. A pipe keeps its own flag.
        let is_eof_real = error.kind() == io::ErrorKind::BrokenPipe
            && (cfg!(target_os = "linux") || matches!(self.attachment.socket, ApplicationSocket::Pipe(_)));
        self.failure.get_or_insert(is_eof_real);
    }

    fn confirm(&self, engine: &mut Engine, now: Instant, key: StreamKey) {
        engine.confirm_delivery(now, key, self.attachment.socket.count_unconfirmed(self.has_sent_fin));
    }

    fn abort(&mut self, engine: &mut Engine, now: Instant, key: StreamKey) {
        self.is_aborted = true;
        engine.abort_stream(now, key);
    }
}
