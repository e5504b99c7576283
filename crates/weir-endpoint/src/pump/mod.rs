//! Copies bytes between application sockets and the stream engine.
//!
//! A socket is read only against stream credit and written only with data that has arrived, so all buffering is in
//! the engine, where the budget counts it. Like links, streams with little to move are served before those with much.

mod application;
mod attachment;
#[cfg(target_os = "linux")]
mod handover;
mod input;
mod pipe;
mod rate_limit;
mod receive_buffer;
mod socket;
mod transfer;

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use weir_directory::Name;
use weir_proto::{
    budget::Budget,
    endpoint::{Engine, ReportKind, StreamEvent, StreamKey, StreamReport},
    wire::{Outcome, Reason},
};
use weir_runtime::{Clock, ReadyQueue, TokenWaker};

use self::{
    application::{Application, Progress},
    receive_buffer::ReceiveBuffer,
};
pub(crate) use self::{
    attachment::{Attachment, Owner},
    pipe::Pipe,
    rate_limit::RateLimits,
    socket::ApplicationSocket,
};
pub use self::{
    attachment::{InputFilter, Verdict},
    socket::SocketAdapter,
};
use crate::{
    events::{Addresses, Reporter},
    targets::ConnectError,
};

/// A stream that has this much to read or write is served with the bulk ones.
const INTERACTIVE_SIZE: usize = 16 << 10;
/// With its tags and headers, this still fits one write to a link.
pub(crate) const BULK_BYTES_PER_ROUND: usize = weir_runtime::SCRATCH_SIZE / 8 * 7;

pub(crate) type ConnectFuture = Pin<Box<dyn Future<Output = Result<Attachment, ConnectError>> + Send>>;
/// Those of a pending connect's latest socket, which the service may already have accepted.
pub(crate) type AttemptAddresses = Arc<Mutex<Option<Addresses>>>;

struct PendingConnect {
    service: Name,
    future: ConnectFuture,
    addresses: AttemptAddresses,
    waker: TokenWaker<StreamKey>,
    thread_index: u8,
}

pub(crate) struct ConnectResult {
    pub key: StreamKey,
    pub service: Name,
    pub socket: Result<Attachment, ConnectError>,
    /// The thread that started the connect.
    pub thread_index: u8,
}

/// What a worker lends to the pump that it serves. A client has one pump, and a connector one for each session.
pub(crate) struct PumpContext {
    pub clock: Clock,
    pub reporter: Reporter,
    /// For the growth of the kernel's receive buffers.
    pub receive_buffer_budget: Budget,
    pub rate_limits: RateLimits,
    /// The current thread, if the sockets that it serves should move to its runtime.
    pub thread_index: Option<u8>,
}

impl PumpContext {
    pub fn new(clock: Clock, receive_buffer_budget: Budget) -> Self {
        let (reporter, rate_limits) = (Reporter::default(), RateLimits::new([]));
        Self { clock, reporter, receive_buffer_budget, rate_limits, thread_index: None }
    }

    pub fn create_receive_buffer_budget(buffer_limit: usize) -> Budget {
        Budget::new(buffer_limit / 4)
    }

    /// Turns away a stream that the engine could not create.
    pub fn refuse_stream(&mut self, service: Name, reason: Reason, Attachment { socket, owner, .. }: Attachment) {
        let report = Box::new(StreamReport::for_refusal(service, reason));
        self.reporter.publish(&report, socket.get_addresses());
        drop(owner.notify_closed(Outcome::Refused(reason), report, socket));
    }
}

fn mark_application_reset(report: &mut StreamReport) {
    let cause = StreamReport::for_refusal(report.service.clone(), Reason::ApplicationReset).cause;
    (report.kind, report.cause) = (ReportKind::Reset, cause);
}

#[derive(Default)]
pub(crate) struct StreamPump {
    /// Not a `SecondaryMap`: the engine may reuse a stream's slot before its `Closed` event is handled. Boxed so that
    /// the table stays small after a peak.
    applications: FxHashMap<StreamKey, Box<Application>>,
    connects: FxHashMap<StreamKey, Box<PendingConnect>>,
    connect_results: VecDeque<ConnectResult>,
    ready: ReadyQueue<StreamKey>,
    tokens: Vec<StreamKey>,
    interactive_queue: VecDeque<StreamKey>,
    bulk_queue: VecDeque<StreamKey>,
}

impl StreamPump {
    pub fn poll_ready(&self, context: &Context<'_>) -> bool {
        !self.interactive_queue.is_empty() || !self.connect_results.is_empty() || self.ready.poll_ready(context)
    }

    /// Whether every socket has been closed.
    pub fn is_empty(&self) -> bool {
        self.applications.is_empty() && self.connects.is_empty()
    }

    pub fn has_bulk_work(&self) -> bool {
        !self.bulk_queue.is_empty()
    }

    pub fn keys(&self) -> impl Iterator<Item = StreamKey> {
        self.applications.keys().copied()
    }

    pub fn find_streams(&self, is_match: impl Fn(Addresses) -> bool) -> Vec<StreamKey> {
        self.keys().filter(|key| self.applications[key].addresses.is_some_and(&is_match)).collect()
    }

    /// The result comes from [`Self::take_connect_result`], unless the stream closes first.
    pub fn start_connect(
        &mut self,
        key: StreamKey,
        service: Name,
        (future, addresses): (ConnectFuture, AttemptAddresses),
        thread_index: u8,
    ) {
        let waker = self.ready.create_waker(key);
        self.connects.insert(key, Box::new(PendingConnect { service, future, addresses, waker, thread_index }));
        self.poll_connect(key);
    }

    fn poll_connect(&mut self, key: StreamKey) {
        let Some(connect) = self.connects.get_mut(&key) else { return };
        connect.waker.rearm();
        if let Poll::Ready(socket) = connect.future.as_mut().poll(&mut connect.waker.context())
            && let Some(PendingConnect { service, thread_index, .. }) = self.connects.remove(&key).map(|boxed| *boxed)
        {
            self.connect_results.push_back(ConnectResult { key, service, socket, thread_index });
        }
    }

    /// Returns the addresses of the connect's socket. The worker drops a finished one.
    fn cancel_connect(&mut self, key: StreamKey) -> Option<Addresses> {
        match self.connects.remove(&key) {
            Some(connect) => *connect.addresses.lock(),
            None => self
                .connect_results
                .iter()
                .find(|result| result.key == key)?
                .socket
                .as_ref()
                .ok()?
                .socket
                .get_addresses(),
        }
    }

    pub fn take_connect_result(&mut self) -> Option<ConnectResult> {
        let result = self.connect_results.pop_front();
        if result.is_none() && self.connects.is_empty() {
            // Most of a connector's sessions are idle.
            (self.connects, self.connect_results) = Default::default();
        }
        result
    }

    /// The runtime of the thread at `thread_index` watches the socket.
    pub fn attach(&mut self, context: &PumpContext, key: StreamKey, attachment: Attachment, thread_index: u8) {
        match &attachment.socket {
            ApplicationSocket::Pipe(pipe) => pipe.set_budget(&context.receive_buffer_budget),
            ApplicationSocket::Adapter(adapter, _) => adapter.set_budget(&context.receive_buffer_budget),
            ApplicationSocket::Tcp(..) => {}
        }
        let (waker, buffer) = (self.ready.create_waker(key), ReceiveBuffer::new(&context.receive_buffer_budget));
        self.applications.insert(key, Box::new(Application::new(attachment, waker, buffer, thread_index)));
        self.queue_interactive(key);
    }

    pub fn publish_report(&mut self, context: &mut PumpContext, key: StreamKey, report: &StreamReport) {
        let application = self.applications.get(&key);
        context.reporter.publish(report, application.and_then(|application| application.addresses));
        // A library stream that is still opening learns only the outcome.
        if let Some(owner) = application
            .map(|application| &application.owner)
            .filter(|owner| owner.is_open || owner.open_result.is_some())
        {
            owner.send_report(report);
        }
    }

    /// Handles every event except `Connect`.
    pub fn handle_event(&mut self, context: &mut PumpContext, engine: &mut Engine, event: StreamEvent) {
        match event {
            StreamEvent::Connect(..) => {}
            StreamEvent::Ready(key) => self.queue_interactive(key),
            StreamEvent::Report(key, report) => self.publish_report(context, key, &report),
            StreamEvent::Opened(key) => {
                let Some(application) = self.applications.get_mut(&key) else { return };
                let report = engine.describe_stream(context.clock.now(), key).map(|mut report| {
                    // An interruption during the open has its own report, which this one must not repeat.
                    let interruption = (report.kind == ReportKind::Interrupted).then(|| report.clone());
                    (report.kind, report.cause) = (ReportKind::Active, None);
                    context.reporter.publish(&report, application.addresses);
                    interruption.unwrap_or(report)
                });
                application.owner.notify_opened(report);
            }
            StreamEvent::Check(key) => {
                self.applications.get_mut(&key).into_iter().for_each(|application| application.is_check_due = true);
                self.queue_interactive(key);
            }
            StreamEvent::Closed(key, outcome, mut report) => {
                let connect_addresses = self.cancel_connect(key);
                let application = self.applications.remove(&key);
                // The far end can complete a stream just after a write. A socket's kernel reports that by itself.
                if outcome == Outcome::Complete
                    && let Some(ApplicationSocket::Pipe(pipe)) = application.as_ref().map(|it| &it.connection.socket)
                    && pipe.close_input() > 0
                {
                    mark_application_reset(&mut report);
                }
                context.reporter.publish(&report, application.as_ref().map_or(connect_addresses, |it| it.addresses));
                let Some(Application { connection, owner, .. }) = application.map(|boxed| *boxed) else { return };
                // The report goes first, so that a library stream finds it when it sees the pipe close.
                if let Some(socket) = owner.notify_closed(outcome, report, connection.socket) {
                    socket.close(outcome == Outcome::Complete);
                }
                self.release_memory();
            }
        }
    }

    /// No budget counts these tables, so they follow the number of streams down.
    fn release_memory(&mut self) {
        let capacity = 4 * self.applications.len() + 16;
        if self.applications.capacity() > 2 * capacity {
            self.applications.shrink_to(capacity);
            self.tokens.shrink_to(capacity);
            self.interactive_queue.shrink_to(capacity);
            self.bulk_queue.shrink_to(capacity);
        }
    }

    fn queue_interactive(&mut self, key: StreamKey) {
        if self.applications.get_mut(&key).is_some_and(|it| !std::mem::replace(&mut it.is_interactive_queued, true)) {
            self.interactive_queue.push_back(key);
        }
    }

    fn queue_bulk(&mut self, key: StreamKey) {
        if self.applications.get_mut(&key).is_some_and(|it| !std::mem::replace(&mut it.is_bulk_queued, true)) {
            self.bulk_queue.push_back(key);
        }
    }

    /// Serves the connects, and the streams that have little to move.
    pub fn serve_interactive(&mut self, context: &mut PumpContext, engine: &mut Engine) {
        let mut tokens = std::mem::take(&mut self.tokens);
        self.ready.take_tokens(&mut tokens);
        for key in tokens.drain(..) {
            self.queue_interactive(key);
            self.poll_connect(key);
        }
        self.tokens = tokens;
        while let Some(key) = self.interactive_queue.pop_front() {
            let Some(application) = self.applications.get_mut(&key) else { continue };
            application.is_interactive_queued = false;
            application.waker.rearm();
            if application.is_bulk_queued || application.is_aborted {
                continue;
            }
            let output_size: usize = engine.peek_stream(key).iter().map(|part| part.len()).sum();
            if application.owner.is_open && (output_size > INTERACTIVE_SIZE || engine.is_sending_bulk(key)) {
                self.queue_bulk(key);
            } else {
                self.serve_stream(context, engine, key, INTERACTIVE_SIZE);
            }
        }
    }

    /// Gives the next bulk stream its turn. Returns what that counts toward `BULK_BYTES_PER_ROUND`.
    pub fn serve_bulk(&mut self, context: &mut PumpContext, engine: &mut Engine) -> usize {
        let Some(key) = self.bulk_queue.pop_front() else { return 0 };
        self.applications.get_mut(&key).into_iter().for_each(|application| application.is_bulk_queued = false);
        self.serve_stream(context, engine, key, BULK_BYTES_PER_ROUND) + INTERACTIVE_SIZE / 4
    }

    /// Copies up to `max_size` bytes in each direction, or a turn of the rate limit, and returns the total.
    fn serve_stream(
        &mut self,
        context: &mut PumpContext,
        engine: &mut Engine,
        key: StreamKey,
        max_size: usize,
    ) -> usize {
        let Some(application) = self.applications.get_mut(&key).filter(|it| !it.is_aborted) else { return 0 };
        if let Some(thread_index) = context.thread_index.filter(|&index| index != application.thread_index) {
            application.connection.socket.move_to_current_runtime();
            application.thread_index = thread_index;
        }
        let (now, limits) = (context.clock.now(), &mut context.rate_limits);
        let service = application.rate_limited_service.as_ref();
        let allowances = service.and_then(|it| limits.take_allowances(now, it, &mut application.rate_turns, max_size));
        let [read_limit, write_limit] = allowances.unwrap_or([max_size; 2]);
        let is_paced = matches!(
            &application.connection.socket,
            ApplicationSocket::Adapter(adapter, _) if service.is_some() && adapter.set_output_paced(allowances.is_some())
        );
        let mut progress =
            application.transfer(engine, now, key, [read_limit, if is_paced { max_size } else { write_limit }]);
        let byte_count = progress.iter().map(|progress| progress.byte_count).sum();
        let has_unpaced_output = is_paced && progress[1].has_more;
        if is_paced && let ApplicationSocket::Adapter(adapter, _) = &application.connection.socket {
            let (byte_count, has_more) = adapter.release_output(write_limit);
            progress[1] = Progress { byte_count, has_more };
        }
        if let Some((allowances, service)) = allowances.zip(application.rate_limited_service.as_ref()) {
            let waker = application.waker.context().waker();
            let client = engine.describe_stream(now, key).and_then(|report| report.peer);
            limits.settle_transfer((service, &client), &mut application.rate_turns, (allowances, progress), waker);
        }
        if has_unpaced_output || (allowances.is_none() && progress.iter().any(|progress| progress.has_more)) {
            self.queue_bulk(key);
        }
        byte_count
    }
}
