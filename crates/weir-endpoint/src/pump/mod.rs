//! Copies bytes between application sockets and the stream engine.
//!
//! A socket is read only against stream credit and written only with data that has arrived, so all buffering is in
//! the engine, where the budget counts it. Like links, streams with little to move are served before those with much.

mod application;
mod attachment;
mod jobs;
mod rate_limit;
mod receive_buffer;
mod socket;
mod transfer;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    task::Context,
};

use rustc_hash::FxHashMap;
use weir_directory::Name;
use weir_proto::{
    Instant,
    budget::Budget,
    endpoint::{Engine, ReportKind, StreamEvent, StreamKey, StreamReport},
    wire::{Outcome, Reason},
};
use weir_runtime::{Clock, ReadyQueue, TokenWaker};

use self::{
    application::Application,
    jobs::{Completion, Job, Placement, SocketThreads},
    rate_limit::{Direction, RateLimiter},
    receive_buffer::ReceiveBuffer,
};
pub(crate) use self::{
    attachment::{Attachment, Owner},
    jobs::ConnectFuture,
    socket::ApplicationSocket,
};
pub use self::{
    attachment::{InputFilter, Verdict},
    jobs::get_default_socket_thread_count,
};
use crate::{events::Reporter, targets::ConnectError};

/// A stream that has this much to read or write is served with the bulk ones.
const INTERACTIVE_SIZE: usize = 16 << 10;
/// With its tags and headers, this still fits one write to a link.
const BULK_BYTES_PER_ROUND: usize = weir_runtime::SCRATCH_SIZE / 8 * 7;

/// Work that is small enough to go before any bulk transfer.
enum Task {
    Serve(StreamKey),
    Connect(StreamKey),
    Close { socket: ApplicationSocket, is_clean: bool },
}

struct PendingConnect {
    service: Name,
    /// `None` while a job has it.
    future: Option<ConnectFuture>,
    waker: TokenWaker<StreamKey>,
    /// The connect is in the interactive queue, or goes there when its job has finished.
    needs_service: bool,
}

struct Closing {
    owner: Owner,
    outcome: Outcome,
    report: Box<StreamReport>,
}

pub(crate) struct ConnectResult {
    pub key: StreamKey,
    pub service: Name,
    pub socket: Result<ApplicationSocket, ConnectError>,
}

pub(crate) struct StreamPump {
    pub reporter: Reporter,
    /// For the growth of the kernel's receive buffers.
    pub receive_buffer_budget: Budget,
    /// Not a `SecondaryMap`: the engine may reuse a stream's slot before its `Closed` event is handled. Boxed so that
    /// the table stays small after a peak.
    applications: FxHashMap<StreamKey, Box<Application>>,
    /// Streams that closed while a job had their socket.
    deferred_closes: BTreeMap<StreamKey, Closing>,
    connects: FxHashMap<StreamKey, Box<PendingConnect>>,
    connect_results: VecDeque<ConnectResult>,
    ready: ReadyQueue<StreamKey>,
    tokens: Vec<StreamKey>,
    interactive_queue: VecDeque<Task>,
    bulk_queue: VecDeque<StreamKey>,
    threads: SocketThreads,
    rate_limiters: BTreeMap<Name, RateLimiter>,
    /// Services that have a stream waiting for their rate limit.
    throttled_services: BTreeSet<Name>,
}

impl StreamPump {
    pub fn new(socket_thread_count: usize, buffer_limit: usize) -> Self {
        Self {
            reporter: Reporter::default(),
            receive_buffer_budget: Budget::new(buffer_limit / 4),
            applications: FxHashMap::default(),
            deferred_closes: BTreeMap::new(),
            connects: FxHashMap::default(),
            connect_results: VecDeque::new(),
            ready: ReadyQueue::default(),
            tokens: Vec::new(),
            interactive_queue: VecDeque::new(),
            bulk_queue: VecDeque::new(),
            threads: SocketThreads::new(socket_thread_count),
            rate_limiters: BTreeMap::new(),
            throttled_services: BTreeSet::new(),
        }
    }

    pub fn poll_ready(&self, context: &Context<'_>) -> bool {
        let task_count = self.interactive_queue.len();
        (task_count > 0 && self.threads.place_jobs(task_count) != Placement::Wait)
            || !self.connect_results.is_empty()
            || self.ready.poll_ready(context)
            || self.threads.poll_ready(context)
    }

    pub fn next_deadline(&self) -> Instant {
        let limiters = self.throttled_services.iter().filter_map(|service| self.rate_limiters.get(service));
        limiters.map(RateLimiter::next_deadline).min().unwrap_or(Instant::NEVER)
    }

    pub fn record_loop_load(&mut self, cpu_percent: u8) {
        self.threads.loop_cpu_percent = cpu_percent;
    }

    /// Whether every socket has been closed.
    pub fn is_empty(&self) -> bool {
        self.applications.is_empty() && self.interactive_queue.is_empty() && self.threads.is_idle()
    }

    pub fn keys(&self) -> impl Iterator<Item = StreamKey> {
        self.applications.keys().copied()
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

    /// The result comes from [`Self::take_connect_result`], unless the stream closes first.
    pub fn start_connect(&mut self, key: StreamKey, service: Name, future: ConnectFuture) {
        let waker = self.ready.create_waker(key);
        let connect = PendingConnect { service, future: Some(future), waker, needs_service: false };
        self.connects.insert(key, Box::new(connect));
        self.queue_interactive(key);
    }

    pub fn take_connect_result(&mut self) -> Option<ConnectResult> {
        self.connect_results.pop_front()
    }

    pub fn attach(&mut self, key: StreamKey, attachment: Attachment) {
        let (waker, receive_buffer) = (self.ready.create_waker(key), ReceiveBuffer::new(&self.receive_buffer_budget));
        self.applications.insert(key, Box::new(Application::new(attachment, waker, receive_buffer)));
        self.queue_interactive(key);
    }

    /// Turns away a stream that the engine could not create.
    pub fn refuse(&mut self, service: Name, reason: Reason, Attachment { socket, owner, .. }: Attachment) {
        let report = Box::new(StreamReport::for_refusal(service, reason));
        self.reporter.publish(&report, socket.get_addresses());
        drop(owner.notify_closed(Outcome::Refused(reason), report, socket));
    }

    pub fn publish_report(&mut self, key: StreamKey, report: &StreamReport) {
        let application = self.applications.get(&key);
        self.reporter.publish(report, application.and_then(|application| application.addresses));
        // A library stream that is still opening learns only the outcome.
        if let Some(owner) = application.map(|application| &application.owner).filter(|owner| owner.is_open) {
            owner.send_report(report);
        }
    }

    /// Handles every event except `Connect`.
    pub fn handle_event(&mut self, engine: &mut Engine, clock: &Clock, event: StreamEvent) {
        match event {
            StreamEvent::Connect(..) => {}
            StreamEvent::Ready(key) => self.queue_interactive(key),
            StreamEvent::Report(key, report) => self.publish_report(key, &report),
            StreamEvent::Opened(key) => {
                let Some(application) = self.applications.get_mut(&key) else { return };
                let report = engine.describe_stream(clock.now(), key).map(|mut report| {
                    // An interruption during the open has its own report, which this one must not repeat.
                    let interruption = (report.kind == ReportKind::Interrupted).then(|| report.clone());
                    (report.kind, report.cause) = (ReportKind::Active, None);
                    self.reporter.publish(&report, application.addresses);
                    interruption.unwrap_or(report)
                });
                application.owner.notify_opened(report);
            }
            StreamEvent::Check(key) => {
                self.applications.get_mut(&key).into_iter().for_each(|application| application.is_check_due = true);
                self.queue_interactive(key);
            }
            StreamEvent::Closed(key, outcome, report) => {
                self.connects.remove(&key);
                let application = self.applications.remove(&key);
                self.reporter.publish(&report, application.as_ref().and_then(|application| application.addresses));
                let Some(Application { connection, owner, .. }) = application.map(|boxed| *boxed) else { return };
                match connection {
                    Some(connection) => self.close_socket(connection.socket, Closing { owner, outcome, report }),
                    None => drop(self.deferred_closes.insert(key, Closing { owner, outcome, report })),
                }
            }
        }
    }

    fn close_socket(&mut self, socket: ApplicationSocket, Closing { owner, outcome, report }: Closing) {
        // The report goes first, so that a library stream finds it when it sees the pipe close.
        if let Some(socket) = owner.notify_closed(outcome, report, socket) {
            self.interactive_queue.push_back(Task::Close { socket, is_clean: outcome == Outcome::Complete });
        }
    }

    fn queue_interactive(&mut self, key: StreamKey) {
        let (needs_service, is_in_job, task) = if let Some(application) = self.applications.get_mut(&key) {
            (&mut application.needs_service, application.connection.is_none(), Task::Serve(key))
        } else if let Some(connect) = self.connects.get_mut(&key) {
            (&mut connect.needs_service, connect.future.is_none(), Task::Connect(key))
        } else {
            return;
        };
        if !std::mem::replace(needs_service, true) && !is_in_job {
            self.interactive_queue.push_back(task);
        }
    }

    fn queue_bulk(&mut self, key: StreamKey) {
        if self.applications.get_mut(&key).is_some_and(|it| !std::mem::replace(&mut it.is_bulk_queued, true)) {
            self.bulk_queue.push_back(key);
        }
    }

    /// Tells the engine what the socket threads have done.
    pub fn finish_jobs(&mut self, engine: &mut Engine, clock: &Clock) {
        let completions = self.threads.take_completions();
        if !completions.is_empty() {
            let now = clock.now();
            completions.into_iter().for_each(|completion| self.finish_job(engine, now, completion));
        }
    }

    fn finish_job(&mut self, engine: &mut Engine, now: Instant, completion: Completion) {
        match completion {
            Completion::ConnectPending { key, future } => {
                let Some(connect) = self.connects.get_mut(&key) else { return };
                connect.future = Some(future);
                self.interactive_queue.extend(connect.needs_service.then_some(Task::Connect(key)));
            }
            Completion::Connected { key, result: socket } => {
                let service = self.connects.remove(&key).map(|connect| connect.service);
                self.connect_results.extend(service.map(|service| ConnectResult { key, service, socket }));
            }
            Completion::Transferred { key, connection, plan, transfer, input } => {
                if let Some(closing) = self.deferred_closes.remove(&key) {
                    return self.close_socket(connection.socket, closing);
                }
                let Some(application) = self.applications.get_mut(&key) else { return };
                let progress =
                    application.finish_transfer(connection, engine, now, key, (plan, transfer), Some(&input));
                if application.needs_service {
                    self.interactive_queue.push_back(Task::Serve(key));
                } else if progress.iter().any(|progress| progress.has_more) {
                    self.queue_bulk(key);
                }
            }
            Completion::Closed => {}
        }
    }

    /// Serves the streams that have little to move, and those whose rate limit has refilled.
    pub fn serve_interactive(&mut self, engine: &mut Engine, clock: &Clock) {
        let mut tokens = std::mem::take(&mut self.tokens);
        self.ready.take_tokens(&mut tokens);
        tokens.drain(..).for_each(|key| self.queue_interactive(key));
        self.tokens = tokens;
        while !self.interactive_queue.is_empty() {
            let mut batch = Vec::new();
            let (task_count, is_batch) = match self.threads.place_jobs(self.interactive_queue.len()) {
                Placement::EventLoop => (1, false),
                Placement::Batch(task_count) => (task_count, true),
                Placement::Wait => break,
            };
            let now = clock.now();
            for _ in 0..task_count {
                let Some(task) = self.interactive_queue.pop_front() else { break };
                match self.start_task(engine, now, task, is_batch) {
                    Some(job) if is_batch => batch.push(job),
                    Some(job) => self.finish_job(engine, now, job.run()),
                    None => {}
                }
            }
            if !batch.is_empty() {
                self.threads.start_batch(batch);
            }
        }
        for service in self.throttled_services.clone() {
            while let Some((key, direction)) =
                self.rate_limiters.get_mut(&service).and_then(|it| it.take_turn(clock.now()))
            {
                self.serve_stream(engine, clock.now(), key, BULK_BYTES_PER_ROUND, Some(direction));
            }
            if self.rate_limiters.get(&service).is_none_or(|limiter| limiter.next_deadline() == Instant::NEVER) {
                self.throttled_services.remove(&service);
            }
        }
    }

    /// Returns the job that remains to be run. A transfer becomes one only if `is_batch`, because a job copies its data.
    fn start_task(&mut self, engine: &mut Engine, now: Instant, task: Task, is_batch: bool) -> Option<Job> {
        let key = match task {
            Task::Serve(key) => key,
            Task::Connect(key) => {
                let connect = self.connects.get_mut(&key)?;
                connect.needs_service = false;
                connect.waker.rearm();
                let waker = connect.waker.context().waker().clone();
                return Some(Job::Connect { key, future: connect.future.take()?, waker });
            }
            Task::Close { socket, is_clean } => return Some(Job::Close { socket, is_clean }),
        };
        let application = self.applications.get_mut(&key)?;
        application.needs_service = false;
        application.waker.rearm();
        if application.is_bulk_queued || application.is_aborted {
            return None;
        }
        let output_size: usize = engine.peek_stream(key).iter().map(|part| part.len()).sum();
        // A rate limit is spent as it is checked, which a job could not do.
        let is_rate_limited =
            application.rate_limited_service.as_ref().is_some_and(|service| self.rate_limiters.contains_key(service));
        if application.owner.is_open && (output_size > INTERACTIVE_SIZE || engine.is_sending_bulk(key)) {
            self.queue_bulk(key);
        } else if is_batch && !is_rate_limited && application.owner.is_open {
            return application.create_job(engine, key, [INTERACTIVE_SIZE; 2]);
        } else {
            self.serve_stream(engine, now, key, INTERACTIVE_SIZE, None);
        }
        None
    }

    /// Copies a bounded amount for the bulk streams, in turn. Returns whether any has more.
    pub fn serve_bulk(&mut self, engine: &mut Engine, clock: &Clock) -> bool {
        let mut cost = 0;
        while cost < BULK_BYTES_PER_ROUND
            && let Some(key) = self.bulk_queue.pop_front()
        {
            self.applications.get_mut(&key).into_iter().for_each(|application| application.is_bulk_queued = false);
            cost += self.serve_stream(engine, clock.now(), key, BULK_BYTES_PER_ROUND, None) + INTERACTIVE_SIZE / 4;
        }
        !self.bulk_queue.is_empty()
    }

    /// Copies up to `max_size` bytes in each direction on this thread, and returns the total.
    fn serve_stream(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        key: StreamKey,
        max_size: usize,
        turn: Option<Direction>,
    ) -> usize {
        let Some(application) = self.applications.get_mut(&key).filter(|it| !it.is_aborted) else { return 0 };
        if let Some(turn) = turn {
            application.is_rate_waiting[turn as usize] = false;
        }
        if application.connection.is_none() {
            // A job that started before the service had a rate limit still has the socket.
            application.needs_service = true;
            return 0;
        }
        let service = application.rate_limited_service.as_ref();
        let Some(limiter) = service.and_then(|service| self.rate_limiters.get_mut(service)) else {
            let progress = application.transfer(engine, now, key, [max_size; 2]);
            if progress.iter().any(|progress| progress.has_more) {
                self.queue_bulk(key);
            }
            return progress.iter().map(|progress| progress.byte_count).sum();
        };
        let get_limit = |direction| limiter.get_allowance(now, direction, turn == Some(direction)).min(max_size);
        let progress = application.transfer(engine, now, key, Direction::ALL.map(get_limit));
        for (direction, progress) in Direction::ALL.into_iter().zip(progress) {
            limiter.spend(direction, progress.byte_count);
            if progress.has_more && !std::mem::replace(&mut application.is_rate_waiting[direction as usize], true) {
                limiter.wait(direction, key);
                self.throttled_services.extend(application.rate_limited_service.clone());
            }
        }
        progress.iter().map(|progress| progress.byte_count).sum()
    }
}
