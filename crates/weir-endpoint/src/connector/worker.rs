//! One worker of a connector: its links, and the service sockets of the sessions that prefer those links.

#[cfg(target_os = "linux")]
mod handover;

use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Context, Waker},
    time::Duration,
};

use futures_util::FutureExt;
use tokio::sync::watch;
use weir_directory::{Directory, DirectoryError, Identity};
use weir_proto::{
    Instant, Node,
    connector::{Connector, ConnectorSession, SessionHandle},
    endpoint::{ReportKind, StreamEvent, StreamKey},
};
use weir_runtime::{Clock, LinkDriver, MovableWorker, Worker};

use crate::{
    metrics::WorkerStatistics,
    pump::{Attachment, BULK_BYTES_PER_ROUND, ConnectResult, PumpContext, StreamPump},
    targets::Targets,
};

/// A takeover or an outage makes every session ready at once. Links are served after this much of that work.
const MAX_SESSION_SERVICE_TIME: Duration = Duration::from_millis(10);

pub(super) struct ConnectorWorker {
    node: Connector,
    driver: LinkDriver,
    pub context: PumpContext,
    targets: Arc<Targets>,
    identity: watch::Receiver<Arc<Identity>>,
    /// Sessions take turns, and the bulk streams of each take turns within it.
    bulk_sessions: VecDeque<SessionHandle>,
    thread_index: u8,
}

/// What a session holds for the driver while it has sockets.
struct SessionSockets {
    pump: StreamPump,
    waker: Waker,
    /// The session is in the `bulk_sessions` of some worker.
    is_bulk_queued: bool,
}

impl ConnectorWorker {
    pub fn new(
        node: Connector,
        driver: LinkDriver,
        context: PumpContext,
        targets: Arc<Targets>,
        identity: watch::Receiver<Arc<Identity>>,
    ) -> Self {
        Self { node, driver, context, targets, identity, bulk_sessions: VecDeque::new(), thread_index: 0 }
    }

    pub fn adopt_update(
        &mut self,
        directory: Option<Arc<Directory>>,
    ) -> Result<Option<Arc<Directory>>, DirectoryError> {
        match directory.map(|directory| self.node.adopt_directory(self.context.clock.now(), directory)) {
            None | Some(Ok(()) | Err(DirectoryError::NotNewer { .. })) => self.node.shared().mark_synchronized(),
            Some(Err(error)) => return Err(error),
        }
        Ok(self.node.shared().get_directory())
    }

    /// Covers the streams of all workers. Returns how many have not told the far end yet.
    pub fn reset_all_streams(&mut self) -> usize {
        let now = self.context.clock.now();
        self.node.use_all_sessions(|session| session.end_draining_streams(now));
        self.node.shared().count_streams()
    }

    pub fn collect_statistics(&mut self) -> WorkerStatistics {
        WorkerStatistics::collect(&mut self.node, &mut self.driver, &self.context)
    }

    fn serve_ready_sessions(&mut self) {
        let mut deadline = None;
        while let Some(handle) = self.node.poll_session() {
            self.serve_session(handle, false);
            if self.node.has_ready_sessions() {
                let now = self.context.clock.now();
                if now >= *deadline.get_or_insert(now + MAX_SESSION_SERVICE_TIME) {
                    break;
                }
            }
        }
    }

    /// Returns the cost of the bulk transfer, if the session `has_bulk_turn`.
    fn serve_session(&mut self, handle: SessionHandle, has_bulk_turn: bool) -> usize {
        let (worker_index, Self { node, context, targets, thread_index, .. }) = (self.node.worker_index(), &mut *self);
        let (cost, needs_bulk_turn) = node.use_session(&handle, |session| {
            let is_preferred = session.get_worker_index() == worker_index;
            // A copy of a keystroke is served where it arrives, and must not pull the socket away from its worker.
            context.thread_index = is_preferred.then_some(*thread_index);
            let mut sockets = SessionSockets::take_from(session);
            let cost = if has_bulk_turn { sockets.pump.serve_bulk(context, session.engine()) } else { 0 };
            sockets.is_bulk_queued &= !has_bulk_turn;
            sockets.handle_events(session, context, targets, *thread_index);
            sockets.pump.serve_interactive(context, session.engine());
            if sockets.handle_events(session, context, targets, *thread_index) {
                sockets.pump.serve_interactive(context, session.engine());
                sockets.handle_events(session, context, targets, *thread_index);
            }
            if sockets.pump.is_empty() && !sockets.is_bulk_queued {
                return (cost, false);
            }
            let needs_bulk_turn = sockets.pump.has_bulk_work() && !sockets.is_bulk_queued;
            if sockets.pump.poll_ready(&Context::from_waker(&sockets.waker)) || (needs_bulk_turn && !is_preferred) {
                sockets.waker.wake_by_ref();
            }
            sockets.is_bulk_queued |= needs_bulk_turn && is_preferred;
            session.driver_state = Some(sockets);
            (cost, needs_bulk_turn && is_preferred)
        });
        self.bulk_sessions.extend(needs_bulk_turn.then_some(handle));
        cost
    }
}

impl SessionSockets {
    fn take_from(session: &mut ConnectorSession) -> Box<Self> {
        let existing = session.driver_state.take().map(|it| it.downcast().expect("only this type is stored"));
        let create = || Self { pump: StreamPump::default(), waker: session.create_waker(), is_bulk_queued: false };
        existing.unwrap_or_else(|| Box::new(create()))
    }

    /// Handles the session's events and the results of its connects. Returns whether there were any.
    fn handle_events(
        &mut self,
        session: &mut ConnectorSession,
        context: &mut PumpContext,
        targets: &Arc<Targets>,
        thread_index: u8,
    ) -> bool {
        let mut has_had_events = false;
        loop {
            match session.poll_stream_event() {
                Some(StreamEvent::Connect(key, _)) => {
                    self.start_connect(session, context.clock.now(), targets, (key, thread_index), None)
                }
                Some(event) => self.pump.handle_event(context, session.engine(), event),
                None => match self.pump.take_connect_result() {
                    Some(result) => self.finish_connect(session, context, targets, result),
                    None => return has_had_events,
                },
            }
            has_had_events = true;
        }
    }

    fn start_connect(
        &mut self,
        session: &mut ConnectorSession,
        now: Instant,
        targets: &Arc<Targets>,
        (key, thread_index): (StreamKey, u8),
        delay: Option<Duration>,
    ) {
        let Some(report) = session.engine().describe_stream(now, key) else { return };
        match targets.create_connect(&report, session.create_address_policy(key)) {
            Ok((mut future, addresses)) => {
                if let Some(delay) = delay {
                    future = Box::pin(tokio::time::sleep(delay).then(|()| future));
                }
                self.pump.start_connect(key, report.service, (future, addresses), thread_index);
            }
            Err(reason) => session.refuse_stream(now, key, reason),
        }
    }

    fn finish_connect(
        &mut self,
        session: &mut ConnectorSession,
        context: &mut PumpContext,
        targets: &Arc<Targets>,
        result: ConnectResult,
    ) {
        let (ConnectResult { key, service, socket, thread_index }, now) = (result, context.clock.now());
        let attachment = match socket {
            Ok(attachment) => attachment,
            Err(error) if let delay @ Some(_) = targets.find_retry_delay(&error) => {
                return self.start_connect(session, now, targets, (key, thread_index), delay);
            }
            Err(error) => return session.refuse_stream(now, key, targets.record_failure(service, &error)),
        };
        attachment.socket.visit_socket(|_| targets.record_health(&service, true));
        attachment.socket.get_addresses().inspect(|it| targets.watch_address(now, session, key, it.peer));
        attachment.socket.get_framing_sizes().into_iter().for_each(|sizes| session.set_framing_sizes(key, sizes));
        session.accept_stream(now, key);
        let Some(mut report) = session.engine().describe_stream(now, key) else { return };
        self.pump.attach(context, key, Attachment { rate_limited_service: Some(service), ..attachment }, thread_index);
        (report.kind, report.cause) = (ReportKind::Active, None);
        self.pump.publish_report(context, key, &report);
    }
}

impl MovableWorker for ConnectorWorker {
    /// Each socket moves to the current thread's runtime when it is next served.
    fn enter_thread(&mut self, thread_index: u8) {
        self.thread_index = thread_index;
        self.driver.enter_thread(thread_index);
    }
}

impl Worker for ConnectorWorker {
    fn clock(&self) -> &Clock {
        &self.context.clock
    }

    fn run_round(&mut self) -> bool {
        if self.identity.has_changed().unwrap_or(false) {
            self.node.set_credential(self.identity.borrow_and_update().signed_credential.clone());
        }
        self.driver.receive_interactive(&mut self.node, &self.context.clock);
        self.node.receive_messages(self.context.clock.now());
        self.serve_ready_sessions();
        self.driver.transmit_interactive(&mut self.node, &self.context.clock);

        self.driver.receive_bulk(&mut self.node, &self.context.clock);
        let now = self.context.clock.now();
        self.context.rate_limits.grant_turns(now);
        let has_deferred_work = self.node.advance(now);
        self.serve_ready_sessions();
        let mut cost = 0;
        while cost < BULK_BYTES_PER_ROUND
            && let Some(handle) = self.bulk_sessions.pop_front()
        {
            cost += self.serve_session(handle, true);
        }
        self.driver.transmit_interactive(&mut self.node, &self.context.clock);
        let has_link_work = self.driver.transmit_bulk(&mut self.node, &self.context.clock);
        has_deferred_work || has_link_work || self.node.has_ready_sessions() || !self.bulk_sessions.is_empty()
    }

    fn next_deadline(&self) -> Instant {
        self.node.next_deadline().min(self.driver.next_deadline()).min(self.context.rate_limits.next_deadline())
    }

    fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.driver.poll_ready(context) || self.node.poll_inbox(context)
    }

    fn record_recent_load(&mut self, cpu_percent: u8) {
        self.node.links().record_cpu_load(cpu_percent);
    }

    fn record_load(&mut self, cpu_percent: u8) {
        self.node.set_cpu_percent(cpu_percent);
        self.driver.measure_sampled_losses(&mut self.node);
    }
}
