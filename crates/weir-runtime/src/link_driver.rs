//! Performs the I/O of a node's links.
//!
//! Each round serves every interactive connection that is ready, and then a bounded amount of bulk traffic.

use std::{io, sync::Arc, task::Context, time::Duration};

use rustc_hash::FxHashMap;
use tokio::{
    sync::{oneshot, watch},
    task::AbortHandle,
};
use weir_directory::{Identity, Role};
use weir_proto::{
    Instant, KeySweep, Node,
    budget::{Budget, Reservation},
    link::{Action, Connection, Dial, Link, LinkId, OutputUrgency, RENO_CONNECTION_COUNT, credit::CreditPool},
    wire::Hello,
};
use weir_transport::{DetachedSocket, DialError, Dialer, LinkTls, MAX_RECORD_SIZE, Priority, RecordLayer, platform};

use crate::{
    Clock, ReadyQueue, SCRATCH_SIZE, TokenWaker,
    backlog::{Backlog, TrafficClass},
    connection::{ConnectionIo, DialedRoute, MIN_BATCH_SIZE, RECORD_OVERHEAD, ReadResult, Token, get_connection_cost},
    path_checker::{CheckCause, PathChecker, has_passed_filters, select_probe_size},
    send_memory::{SendLimiter, SendMemory},
    with_scratch,
};

/// A client's interactive connection that has half of this waiting is served with the bulk ones.
const CLIENT_READ_SIZE: usize = 32 << 10;
const MAX_READ_SIZE: usize = SCRATCH_SIZE - MAX_RECORD_SIZE;
/// A tunnel's read returns one frame, however small. Counting it as this many bytes bounds the reads in one turn.
const MIN_READ_COST: usize = 1 << 10;
/// A round reads and writes up to this many batches of a neighbor's interactive cells. With one, long rounds would take
/// new cells from every client while those already in the network waited for seconds.
const URGENT_BATCH_COUNT: usize = 16;
/// A round starts no bulk read after this long, or after a part of the time that its interactive work took if that is
/// longer. Bulk writes get twice as long, and send at least as much, so that queues drain.
const MIN_BULK_READ_TIME: Duration = Duration::from_micros(150);
const INTERACTIVE_TIME_DIVISOR: u32 = 8;
/// What a system call costs, in bytes, so that the classes share time and not bytes.
const SYSTEM_CALL_COST: u64 = 16 << 10;
const BUDGET_RETRY_DELAY: Duration = Duration::from_millis(10);
/// A partial record that has not grown in this many deferred reads may exceed the socket's receive buffer.
const MAX_STALLED_READ_COUNT: u8 = 20;
const MAX_REVIEWS_PER_ROUND: usize = 64;

/// Who asks for a buffer. The value is how many times their total size the buffers must leave available, so that clients
/// take neither the credit pool nor the buffers of the links that they share.
#[derive(Clone, Copy)]
enum BufferPriority {
    Neighbor = 0,
    Client = 1,
    /// A client's partial record, which can also wait in the kernel.
    Optional = 3,
}

pub struct LinkDriverOptions {
    pub dialer: Dialer,
    pub identity: watch::Receiver<Arc<Identity>>,
    /// Where dials run, so that their handshakes do not delay forwarding.
    pub dial_runtime: tokio::runtime::Handle,
    /// Pays for partial records and unsent bytes. It grows only while it leaves the given headroom in its budget.
    pub reservation: (Reservation, usize),
}

#[derive(Debug, Clone, Copy, Default)]
pub struct LinkStatistics {
    /// Partial records, unsent bytes and tunnel buffers.
    pub buffer_bytes: usize,
    pub kernel_bytes: usize,
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

type DialResult = Result<(DetachedSocket, RecordLayer, Vec<u8>, Box<DialedRoute>), Option<DialError>>;

enum Slot {
    Dialing(PendingDial),
    Open(Box<ConnectionIo>, ConnectionMemory),
}

struct ConnectionMemory {
    /// Of `LinkDriver::buffers`.
    share: Reservation,
    /// [`get_connection_cost`], in the node's budget.
    fixed: Reservation,
    /// Only at a relay, from the first write.
    send: Option<Box<SendMemory>>,
}

struct PendingDial {
    result: oneshot::Receiver<DialResult>,
    task: AbortHandle,
    waker: TokenWaker<Token>,
}

impl Drop for PendingDial {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub struct LinkDriver {
    options: LinkDriverOptions,
    /// Not a `SecondaryMap`: the node may reuse a link's slot before the driver has seen that link's `Close`.
    links: FxHashMap<LinkId, Vec<Option<Slot>>>,
    /// Only counts. `options.reservation` follows it.
    buffers: Budget,
    ready: ReadyQueue<Token>,
    tokens: Vec<Token>,
    reads: Backlog,
    writes: Backlog,
    /// The running total of the bytes and system calls of all I/O, in bytes.
    cost: u64,
    round_started_at: Instant,
    /// How long this round's bulk reads were allowed to take, what they have cost, and how long they took.
    bulk_read_time: Duration,
    bulk_read_cost: u64,
    bulk_read_elapsed: Duration,
    /// Connections that were left unread because the budget could not cover a partial record.
    deferred_reads: Vec<Token>,
    deferred_until: Instant,
    statistics: LinkStatistics,
    loss_sweep: KeySweep<LinkId>,
    last_dial_error: Option<DialError>,
    path_checker: PathChecker,
    send_limiter: Option<SendLimiter>,
    thread_index: u8,
}

impl LinkDriver {
    pub fn new(options: LinkDriverOptions) -> Self {
        Self {
            path_checker: PathChecker::new(options.dialer.clone(), options.dial_runtime.clone()),
            options,
            links: FxHashMap::default(),
            buffers: Budget::new(usize::MAX),
            ready: ReadyQueue::default(),
            tokens: Vec::new(),
            reads: Backlog::default(),
            writes: Backlog::default(),
            cost: 0,
            round_started_at: Instant::ZERO,
            bulk_read_time: MIN_BULK_READ_TIME,
            bulk_read_cost: 0,
            bulk_read_elapsed: Duration::ZERO,
            deferred_reads: Vec::new(),
            deferred_until: Instant::NEVER,
            statistics: LinkStatistics::default(),
            loss_sweep: KeySweep::default(),
            last_dial_error: None,
            send_limiter: None,
            thread_index: 0,
        }
    }

    /// Counts the sockets' send queues against `pool`.
    pub fn with_send_memory(self, pool: CreditPool) -> Self {
        Self { send_limiter: Some(SendLimiter::new(pool, self.options.reservation.1)), ..self }
    }

    pub fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.ready.poll_ready(context)
    }

    pub fn next_deadline(&self) -> Instant {
        self.deferred_until.min(self.send_limiter.as_ref().map_or(Instant::NEVER, SendLimiter::next_deadline))
    }

    pub fn link_count(&self) -> usize {
        self.links.len()
    }

    /// Why the last dial failed, unless one has succeeded since.
    pub fn last_dial_error(&self) -> Option<&DialError> {
        self.last_dial_error.as_ref()
    }

    /// Visits every link at once, so a relay uses [`Self::add_link_statistics`] instead.
    pub fn collect_statistics(&mut self) -> LinkStatistics {
        let mut statistics = self.get_statistics();
        self.add_link_statistics(&Vec::from_iter(self.links.keys().copied()), &mut statistics);
        statistics
    }

    /// Leaves out what [`Self::add_link_statistics`] adds.
    pub fn get_statistics(&self) -> LinkStatistics {
        LinkStatistics { buffer_bytes: self.buffers.reserved(), ..self.statistics }
    }

    /// Adds the kernel memory and the tunnel buffers of the links that are still open.
    pub fn add_link_statistics(&mut self, ids: &[LinkId], statistics: &mut LinkStatistics) {
        for id in ids {
            for slot in self.links.get_mut(id).into_iter().flatten().flatten() {
                let Slot::Open(io, memory) = slot else { continue };
                statistics.kernel_bytes += io.measure_kernel_memory();
                statistics.buffer_bytes += memory.fixed.size();
            }
        }
    }

    /// Makes the next calls of [`Self::measure_losses`] visit every link that has bulk connections.
    pub fn request_loss_measurement(&mut self) {
        self.loss_sweep.request_pass();
    }

    /// Reports the kernel's retransmissions to a batch of links, and returns whether more are due. Links to clients are
    /// many, and get them only while they are sampled.
    pub fn measure_losses(&mut self, node: &mut impl Node) -> bool {
        let list_links = || self.links.iter().filter(|(_, slots)| slots.len() > 1).map(|(&id, _)| id).collect();
        for link in self.loss_sweep.take_batch(list_links) {
            let Some(slots) = self.links.get_mut(&link) else { continue };
            if classify_connection(node, (link, Connection::Interactive)) != TrafficClass::Client {
                let (sent_count, lost_count) = take_segment_counts(slots.iter_mut().flatten());
                node.links().record_segments(link, sent_count, lost_count);
            }
            node.links().record_sampled_segments(link, || take_segment_counts(slots.iter_mut().flatten()));
        }
        self.loss_sweep.is_pending()
    }

    /// Does the same at an endpoint, only for the links of the paths that clients are measuring.
    pub fn measure_sampled_losses(&mut self, node: &mut impl Node) {
        for (&link, slots) in self.links.iter_mut().filter(|(_, slots)| slots.len() > 1) {
            node.links().record_sampled_segments(link, || take_segment_counts(slots.iter_mut().flatten()));
        }
    }

    /// Names the thread of the next rounds. Each socket moves to that thread's runtime when it next has an event.
    pub fn enter_thread(&mut self, thread_index: u8) {
        self.thread_index = thread_index;
    }

    /// Takes over an established connection. On an error the caller reports the failure to its node.
    pub fn attach_connection(
        &mut self,
        token: Token,
        socket: DetachedSocket,
        records: RecordLayer,
        received: Vec<u8>,
    ) -> io::Result<()> {
        let (reservation, headroom) = &self.options.reservation;
        let mut fixed = reservation.budget().create_reservation();
        if !fixed.try_resize(get_connection_cost(&socket), *headroom) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        let socket = socket.attach()?;
        // After a loss, Reno's window would stay below one round trip of keystrokes for many round trips.
        if token.1 == Connection::Interactive {
            platform::prefer_congestion_control(&socket, "cubic");
        }
        let io = ConnectionIo::new(socket, records, received, self.ready.create_waker(token), self.thread_index);
        if !self.reserve_buffers(io.get_buffer_cost(), BufferPriority::Neighbor) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        let mut share = self.buffers.create_reservation();
        share.resize(io.get_buffer_cost());
        self.set_slot(token, Slot::Open(Box::new(io), ConnectionMemory { share, fixed, send: None }));
        Ok(())
    }

    fn set_slot(&mut self, (link, connection): Token, slot: Slot) {
        let slots = self.links.entry(link).or_default();
        if slots.len() <= connection.index() {
            slots.reserve_exact(connection.index() + 1 - slots.len());
            slots.resize_with(connection.index() + 1, || None);
        }
        slots[connection.index()] = Some(slot);
    }

    fn remove_slot(&mut self, (link, connection): Token) -> Option<Slot> {
        self.links.get_mut(&link)?.get_mut(connection.index())?.take()
    }

    fn get_io(&mut self, (link, connection): Token) -> Option<&mut ConnectionIo> {
        match self.links.get_mut(&link)?.get_mut(connection.index())? {
            Some(Slot::Open(io, _)) => Some(io),
            _ => None,
        }
    }

    fn reserve_buffers(&mut self, additional: usize, priority: BufferPriority) -> bool {
        let (reservation, headroom) = &mut self.options.reservation;
        let size = self.buffers.reserved() + additional;
        reservation.try_resize(size, *headroom + priority as usize * size)
    }

    /// Runs `operation` on a connection, and accounts for the buffers that it leaves behind.
    fn use_io<R>(&mut self, token: Token, operation: impl FnOnce(&mut ConnectionIo) -> R) -> Option<R> {
        let Some(Slot::Open(io, memory)) = self.links.get_mut(&token.0)?.get_mut(token.1.index())? else { return None };
        let result = operation(io);
        memory.share.resize(io.get_buffer_cost());
        self.options.reservation.0.shrink_to(self.buffers.reserved());
        Some(result)
    }

    /// Reads the interactive connections that have data, and queues the other sockets that have become ready.
    pub fn receive_interactive(&mut self, node: &mut impl Node, clock: &Clock) {
        self.round_started_at = clock.now();
        if self.path_checker.take_route_change() {
            self.fail_refuted_links(node);
        }
        if self.round_started_at >= self.deferred_until {
            self.deferred_until = Instant::NEVER;
            self.deferred_reads
                .drain(..)
                .for_each(|token| self.reads.push(self.round_started_at, token, classify_connection(node, token)));
        }
        self.review_send_memory(node);
        for _ in 0..self.reads.count_urgent() {
            self.reads.pop_urgent().into_iter().for_each(|token| self.take_read_turn(node, clock, token));
        }
        let (mut tokens, thread_index) = (std::mem::take(&mut self.tokens), self.thread_index);
        self.ready.take_tokens(&mut tokens);
        for token in tokens.drain(..) {
            let Some(io) = self.get_io(token) else {
                self.poll_dial(node, clock, token);
                continue;
            };
            io.waker.rearm();
            io.enter_thread(thread_index);
            let (is_write_blocked, is_read_queued) = (io.is_write_blocked(), io.is_read_queued);
            if !is_read_queued {
                let is_urgent = classify_connection(node, token) == TrafficClass::Urgent;
                let max_size = if is_urgent { MAX_READ_SIZE } else { CLIENT_READ_SIZE };
                if token.1 != Connection::Interactive || self.read(node, clock, token, max_size) {
                    self.queue_read(node, token);
                }
            }
            if is_write_blocked {
                self.queue_write(node, token);
            }
        }
        self.tokens = tokens;
    }

    /// Returns the budget of sockets that have drained, and repeats the writes that have waited for that.
    fn review_send_memory(&mut self, node: &mut impl Node) {
        let now = self.round_started_at;
        for _ in 0..MAX_REVIEWS_PER_ROUND {
            let Some(token) = self.send_limiter.as_mut().and_then(|limiter| limiter.pop_due_review(now)) else {
                return;
            };
            if let Some((limiter, memory, io)) = self.get_send_memory(node, token)
                && limiter.review_socket(now, (token, memory), || io.measure_send_memory())
            {
                self.queue_write(node, token);
            }
        }
    }

    fn get_send_memory(
        &mut self,
        node: &mut impl Node,
        token: Token,
    ) -> Option<(&mut SendLimiter, &mut SendMemory, &ConnectionIo)> {
        let limiter = self.send_limiter.as_mut()?;
        let Some(Slot::Open(io, memory)) = self.links.get_mut(&token.0)?.get_mut(token.1.index())? else { return None };
        let memory = memory.send.get_or_insert_with(|| Box::new(limiter.add_socket(classify_connection(node, token))));
        Some((limiter, memory, io))
    }

    /// Reads a bounded amount from the bulk connections, in turn.
    pub fn receive_bulk(&mut self, node: &mut impl Node, clock: &Clock) {
        (self.bulk_read_time, self.bulk_read_cost, self.bulk_read_elapsed) = (MIN_BULK_READ_TIME, 0, Duration::ZERO);
        if self.reads.is_empty() && self.writes.is_empty() {
            return;
        }
        let started_at = clock.now();
        self.bulk_read_time = MIN_BULK_READ_TIME.max((started_at - self.round_started_at) / INTERACTIVE_TIME_DIVISOR);
        while self.bulk_read_elapsed < self.bulk_read_time
            && let Some(token) = self.reads.pop_bulk()
        {
            let cost = self.cost;
            self.take_read_turn(node, clock, token);
            self.reads.charge_turn(self.cost - cost);
            self.bulk_read_cost += self.cost - cost;
            self.bulk_read_elapsed = clock.now() - started_at;
        }
    }

    fn take_read_turn(&mut self, node: &mut impl Node, clock: &Clock, token: Token) {
        let Some(io) = self.get_io(token) else { return };
        io.is_read_queued = false;
        if self.read(node, clock, token, MAX_READ_SIZE) {
            self.queue_read(node, token);
        }
    }

    fn queue_read(&mut self, node: &mut impl Node, token: Token) {
        if self.get_io(token).is_some_and(|io| !std::mem::replace(&mut io.is_read_queued, true)) {
            self.reads.push(self.round_started_at, token, classify_connection(node, token));
        }
    }

    fn queue_write(&mut self, node: &mut impl Node, token: Token) {
        if self.get_io(token).is_some_and(|io| !std::mem::replace(&mut io.is_write_queued, true)) {
            self.writes.push(self.round_started_at, token, classify_connection(node, token));
        }
    }

    /// Reads until the socket is empty or, unless it is urgent, half of `max_size` has come.
    /// Returns whether more may wait.
    fn read(&mut self, node: &mut impl Node, clock: &Clock, token: Token, max_size: usize) -> bool {
        let (link, connection) = token;
        let is_urgent = max_size == MAX_READ_SIZE && classify_connection(node, token) == TrafficClass::Urgent;
        let (mut total, max_total) = (0, if is_urgent { URGENT_BATCH_COUNT * max_size } else { max_size / 2 });
        while total < max_total {
            if node.links().get(link).is_none() {
                return false;
            }
            let has_memory = self.reserve_partial_record(node, token);
            let mut now = None;
            let handle_record = |record: &mut [u8]| {
                node.handle_record(*now.get_or_insert_with(|| clock.now()), link, connection, record);
            };
            match self.read_once(token, has_memory, max_size, handle_record) {
                Some(Ok(result)) if result.is_deferred => {
                    self.defer_read(node, clock, token);
                    return false;
                }
                Some(Ok(result)) if result.has_more => {
                    total += result.byte_count.max(MIN_READ_COST);
                    self.cost += result.byte_count as u64 + SYSTEM_CALL_COST;
                    self.statistics.received_bytes += result.byte_count as u64;
                    if now.is_none() {
                        // On a slow link, part of a record is the only sign of life for a long time.
                        node.links().note_received(clock.now(), link);
                    }
                }
                Some(Err(error)) => {
                    self.fail_connection(node, clock, token, &error);
                    return false;
                }
                _ => return false,
            }
        }
        true
    }

    fn reserve_partial_record(&mut self, node: &mut impl Node, token: Token) -> bool {
        let Some(io) = self.get_io(token).filter(|io| !io.has_record_reservation()) else { return true };
        let priority = match get_buffer_priority(node, token) {
            BufferPriority::Client if io.stalled_read_count < MAX_STALLED_READ_COUNT => BufferPriority::Optional,
            priority => priority,
        };
        self.reserve_buffers(MAX_RECORD_SIZE, priority)
    }

    /// `has_memory` is the result of [`Self::reserve_partial_record`].
    fn read_once(
        &mut self,
        token: Token,
        has_memory: bool,
        max_size: usize,
        handle_record: impl FnMut(&mut [u8]),
    ) -> Option<io::Result<ReadResult>> {
        let read = if has_memory { ConnectionIo::read_records } else { ConnectionIo::read_whole_records };
        self.use_io(token, |io| with_scratch(|scratch| read(io, scratch, max_size, handle_record)))
    }

    fn defer_read(&mut self, node: &mut impl Node, clock: &Clock, token: Token) {
        let Some(io) = self.get_io(token) else { return };
        io.is_read_queued = true;
        if io.stalled_read_count == 0 {
            node.links().note_received(clock.now(), token.0);
        }
        self.deferred_reads.push(token);
        self.deferred_until = self.deferred_until.min(clock.now() + BUDGET_RETRY_DELAY);
    }

    fn fail_connection(&mut self, node: &mut impl Node, clock: &Clock, token: Token, error: &io::Error) {
        tracing::debug!(event = "connection_failed", %error);
        // The peer's reason for closing may be waiting on the other connection, or behind a failed write.
        let (link, interactive) = (token.0, Connection::Interactive);
        if error.kind() != io::ErrorKind::Other {
            let has_memory = self.reserve_partial_record(node, (link, interactive));
            let handle_record = |record: &mut [u8]| node.handle_record(clock.now(), link, interactive, record);
            self.read_once((link, interactive), has_memory, MAX_READ_SIZE, handle_record);
        }
        // A link survives the failure of a bulk connection that it had not started to use.
        let (was_open, failed) = (node.links().get(link).is_some(), self.remove_slot(token));
        node.links().handle_failure(clock.now(), link, token.1);
        // Only a firewall that resets short flows makes this a fault of the route.
        if let Some(Slot::Open(io, _)) = failed
            && let Some(route) = io.dialed_route.as_ref().filter(|_| !has_passed_filters(io.carried_size))
            && was_open
            && node.links().get(link).is_none()
        {
            let cause = CheckCause::Stall { carried_size: io.carried_size };
            self.path_checker
                .start_check(&self.options.identity.borrow(), route, cause, || self.ready.create_waker(token));
        }
        node.process_link_events(clock.now());
    }

    /// Checks the route of a link that has become silent. It must run before that link's `Close`.
    fn check_stalled_link(&mut self, node: &mut impl Node) {
        let Some(link) = node.links().take_stalled_link() else { return };
        let connections = self.links.get(&link).into_iter().flat_map(|slots| list_dialed_connections(slots));
        if let Some((route, carried_size)) = connections.max_by_key(|&(_, size)| select_probe_size(size)) {
            let (cause, token) = (CheckCause::Stall { carried_size }, (link, Connection::Interactive));
            self.path_checker
                .start_check(&self.options.identity.borrow(), route, cause, || self.ready.create_waker(token));
        }
    }

    /// Ends a client's links that would stall at their next large transfer, so that it dials again. Other nodes have
    /// many links, and replace each one when it stalls.
    fn fail_refuted_links(&mut self, node: &mut impl Node) {
        if self.options.identity.borrow().credential().role != Role::Client {
            return;
        }
        for (&id, slots) in &self.links {
            let is_silent = node.links().get(id).is_some_and(Link::is_silent);
            let is_refuted = |(dialed, carried_size): (&DialedRoute, usize)| {
                self.options.dialer.is_route_refuted(&dialed.route) && (is_silent || !has_passed_filters(carried_size))
            };
            if list_dialed_connections(slots).any(is_refuted) {
                node.links().handle_failure(self.round_started_at, id, Connection::Interactive);
            }
        }
        node.process_link_events(self.round_started_at);
    }

    /// Performs the node's actions and sends what interactive connections have. Bulk writes are queued.
    pub fn transmit_interactive(&mut self, node: &mut impl Node, clock: &Clock) {
        for _ in 0..URGENT_BATCH_COUNT * self.writes.count_urgent() {
            self.writes.pop_urgent().into_iter().for_each(|token| self.take_write_turn(node, clock, token));
        }
        while let Some(action) = node.links().poll_action() {
            match action {
                Action::Transmit(link) => {
                    let now = self.round_started_at;
                    let prefers_bbr = node.links().get(link).is_some_and(Link::prefers_bbr);
                    let get_state = |connection| {
                        let may_have_bbr = matches!(connection, Connection::Bulk(RENO_CONNECTION_COUNT..));
                        self.get_io((link, connection))?.get_kernel_state(prefers_bbr && may_have_bbr)
                    };
                    node.links().update_kernel_states(now, link, get_state);
                    let token = (link, Connection::Interactive);
                    match (node.links().get(link).map(Link::get_output_urgency), classify_connection(node, token)) {
                        (Some(OutputUrgency::Bulk), TrafficClass::Client) => self.queue_write(node, token),
                        _ => self.write(node, clock, token),
                    }
                    for connection in node.links().get(link).map(Link::get_bulk_outputs).unwrap_or_default().iter() {
                        self.queue_write(node, (link, connection));
                    }
                }
                Action::Dial(link, connection, dial) => self.start_dial((link, connection), *dial),
                Action::Disconnect(link, connection) => drop(self.remove_slot((link, connection))),
                Action::LimitRetransmissionTimeout(link, limit) => {
                    let grace = node.links().get(link).map(Link::silence_grace).unwrap_or_default();
                    let connections = node.links().get(link).map(Link::get_probed_connections).unwrap_or_default();
                    for connection in connections.iter() {
                        let io = self.get_io((link, connection));
                        io.into_iter().for_each(|io| io.limit_retransmission_timeout(limit, grace));
                    }
                }
                Action::Close(link, farewell) => {
                    self.check_stalled_link(node);
                    self.close_link(link, farewell);
                }
            }
        }
        self.check_stalled_link(node);
    }

    /// Sends a bounded amount on the connections that have more, in turn. Returns whether any I/O is left over.
    pub fn transmit_bulk(&mut self, node: &mut impl Node, clock: &Clock) -> bool {
        let mut now = clock.now();
        let interactive_time = (now - self.round_started_at).saturating_sub(self.bulk_read_elapsed);
        let (deadline, min_cost) = (now + 2 * self.bulk_read_time, self.cost + self.bulk_read_cost);
        while (now < deadline || self.cost < min_cost)
            && let Some(token) = self.writes.pop_bulk()
        {
            let cost = self.cost;
            self.take_write_turn(node, clock, token);
            self.writes.charge_turn(self.cost - cost);
            now = clock.now();
        }
        self.transmit_interactive(node, clock);
        node.links().record_round(now, interactive_time, self.reads.get_client_delay(now));
        !self.reads.is_empty() || !self.writes.is_empty()
    }

    fn take_write_turn(&mut self, node: &mut impl Node, clock: &Clock, token: Token) {
        let Some(io) = self.get_io(token) else { return };
        io.is_write_queued = false;
        self.write(node, clock, token);
    }

    /// Sends one batch, and queues the connection again if there may be more.
    fn write(&mut self, node: &mut impl Node, clock: &Clock, token: Token) {
        let ((link, connection), now) = (token, clock.now());
        let Some(plaintext_size) = node.links().get(link).map(|link| link.get_batch_size(connection)) else { return };
        let record_count = plaintext_size.min(SCRATCH_SIZE).div_ceil(weir_transport::MAX_RECORD_PLAINTEXT);
        let mut batch_size =
            plaintext_size.saturating_add(record_count * RECORD_OVERHEAD).clamp(MIN_BATCH_SIZE + 64, SCRATCH_SIZE);
        let mut unsent_size = 0;
        if let Some((limiter, memory, io)) = self.get_send_memory(node, token) {
            let sizes = (MIN_BATCH_SIZE + 64, batch_size);
            let Some(size) = limiter.limit_write(now, (token, memory), sizes, || io.measure_send_memory()) else {
                return;
            };
            (batch_size, unsent_size) = (size, io.count_unsent_bytes());
        }
        // Each link has reserved `MIN_BATCH_SIZE` for itself.
        while batch_size > MIN_BATCH_SIZE && !self.reserve_buffers(batch_size, get_buffer_priority(node, token)) {
            batch_size = (batch_size / 2).max(MIN_BATCH_SIZE);
        }
        let send_batch = |io: &mut ConnectionIo| -> io::Result<(usize, bool)> {
            if !io.flush()? {
                return Ok((0, false));
            }
            if connection != Connection::Interactive {
                io.adapt_unsent_limit(batch_size);
            }
            let write_record = |buffer: &mut [u8]| node.poll_transmit(now, link, connection, buffer);
            let (size, is_full) = with_scratch(|scratch| io.write_records(&mut scratch[..batch_size], write_record))?;
            Ok((size, is_full && !io.is_write_blocked()))
        };
        match self.use_io(token, send_batch) {
            Some(Ok((size, has_more))) => {
                self.cost += size as u64 + if size > 0 { SYSTEM_CALL_COST } else { 0 };
                self.statistics.sent_bytes += size as u64;
                if let Some((limiter, memory, io)) = self.get_send_memory(node, token)
                    && let written_size @ 1.. = unsent_size + size - io.count_unsent_bytes()
                {
                    limiter.record_write(now, (token, memory), written_size, || io.measure_send_memory());
                }
                if has_more {
                    self.queue_write(node, token);
                }
            }
            Some(Err(error)) => self.fail_connection(node, clock, token, &error),
            None => {}
        }
    }

    fn close_link(&mut self, link: LinkId, mut farewell: Option<Vec<u8>>) {
        for slot in self.links.remove(&link).into_iter().flatten().flatten() {
            let Slot::Open(mut io, memory) = slot else { continue };
            if memory.send.is_some_and(|it| it.is_stalled()) {
                io.discard_on_close();
            }
            io.restore_backoff();
            // The first slot is the interactive connection.
            let mut record = farewell.take().filter(|_| !io.is_write_blocked());
            let write_record = |buffer: &mut [u8]| {
                record.take().map_or(0, |record| {
                    buffer[..record.len()].copy_from_slice(&record);
                    record.len()
                })
            };
            let _ = with_scratch(|scratch| io.write_records(&mut scratch[..2 * MIN_BATCH_SIZE], write_record));
        }
        self.options.reservation.0.shrink_to(self.buffers.reserved());
    }

    fn start_dial(&mut self, token: Token, dial: Dial) {
        let (dialer, identity) =
            (self.path_checker.get_dialer(&dial.relay).clone(), self.options.identity.borrow().clone());
        let (sender, result) = oneshot::channel();
        let task = self.options.dial_runtime.spawn(async move {
            let timeout = dial.timeout.unwrap_or(Duration::MAX);
            let result = tokio::time::timeout(timeout, dial_relay(&dialer, &identity, &dial)).await;
            if let Ok(Err(Some(error))) = &result {
                tracing::debug!(event = "dial_failed", relay = %dial.relay, %error);
            }
            let _ = sender.send(result.unwrap_or(Err(None)));
        });
        let waker = self.ready.create_waker(token);
        waker.wake();
        self.set_slot(token, Slot::Dialing(PendingDial { result, task: task.abort_handle(), waker }));
    }

    fn poll_dial(&mut self, node: &mut impl Node, clock: &Clock, token: Token) {
        let (link, connection) = token;
        let Some(slot) = self.links.get_mut(&link).and_then(|slots| slots.get_mut(connection.index())) else { return };
        let Some(Slot::Dialing(dial)) = slot else { return };
        dial.waker.rearm();
        let std::task::Poll::Ready(result) = std::pin::Pin::new(&mut dial.result).poll(&mut dial.waker.context())
        else {
            return;
        };
        *slot = None;
        let result = result.unwrap_or(Err(None));
        let retry_after_ms = result.as_ref().err().and_then(|error| error.as_ref()?.get_retry_after_ms());
        let is_limited = matches!(&result, Err(Some(error)) if error.may_be_connection_limit());
        let is_attached = match result {
            Ok((socket, records, received, route)) => {
                self.last_dial_error = None;
                let create_waker = || self.ready.create_waker(token);
                self.path_checker.start_check(&self.options.identity.borrow(), &route, CheckCause::Dial, create_waker);
                let is_attached = self.attach_connection(token, socket, records, received).is_ok();
                if let Some(io) = self.get_io(token) {
                    io.dialed_route = Some(route);
                }
                is_attached
            }
            Err(error) => {
                self.last_dial_error = error.or(self.last_dial_error.take());
                false
            }
        };
        let now = clock.now();
        if is_attached {
            node.links().handle_connected(now, link, connection);
        } else if let Some(retry_after_ms) = retry_after_ms.filter(|_| connection == Connection::Interactive) {
            node.links().handle_refusal(link, retry_after_ms.into());
        } else {
            node.links().handle_failure(now, link, connection);
            if is_limited || tokio::net::TcpSocket::new_v4().is_err() {
                node.handle_connection_shortage(now);
            }
        }
        node.process_link_events(now);
    }
}

/// Returns each route with the bytes that its connection has carried.
fn list_dialed_connections(slots: &[Option<Slot>]) -> impl Iterator<Item = (&DialedRoute, usize)> {
    slots.iter().filter_map(|slot| match slot {
        Some(Slot::Open(io, _)) => Some((io.dialed_route.as_deref()?, io.carried_size)),
        _ => None,
    })
}

fn classify_connection(node: &mut impl Node, (link, connection): Token) -> TrafficClass {
    match (node.links().get(link).map(|link| link.peer().role), connection) {
        (Some(Role::Client) | None, _) => TrafficClass::Client,
        (_, Connection::Interactive) => TrafficClass::Urgent,
        _ => TrafficClass::Shared,
    }
}

/// Returns the segments that a link's connections have sent and lost since the last call.
fn take_segment_counts<'a>(slots: impl Iterator<Item = &'a mut Slot>) -> (u32, i32) {
    let counts =
        slots.filter_map(|slot| if let Slot::Open(io, _) = slot { Some(io.take_segment_counts()) } else { None });
    counts.fold((0, 0), |totals, (sent, lost)| (totals.0.saturating_add(sent), totals.1.saturating_add(lost)))
}

fn get_buffer_priority(node: &mut impl Node, token: Token) -> BufferPriority {
    match classify_connection(node, token) {
        TrafficClass::Client => BufferPriority::Client,
        TrafficClass::Urgent | TrafficClass::Shared => BufferPriority::Neighbor,
    }
}

async fn dial_relay(dialer: &Dialer, identity: &Identity, dial: &Dial) -> DialResult {
    let priority = match identity.credential().role {
        Role::Client if dial.is_urgent => Priority::Urgent,
        Role::Client => Priority::Background,
        Role::Connector | Role::Relay => Priority::Infrastructure,
    };
    let tls = LinkTls::new(&identity.keys.signing).with_priority(priority);
    let (mut connection, route) = dialer.dial_route(&dial.addresses, |socket| tls.connect(socket, dial.key)).await?;
    // Only the winner of the race says hello, because that has an effect at the relay.
    let hello = Hello { signed_credential: identity.signed_credential.clone(), purpose: dial.purpose };
    connection.write_record(&hello.encode_with_head(dial.directory_head.as_ref())).await.map_err(|_| None)?;
    let route = Box::new(DialedRoute { dial: dial.clone(), route });
    Ok((connection.socket.detach().map_err(|_| None)?, connection.records, connection.received, route))
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;
    use tokio::net::{TcpListener, TcpStream};
    use weir_directory::{Authority, Credential, NodeKeys, SigningKey};
    use weir_transport::{SecureConnection, Socket};

    use super::*;

    fn create_driver(budget: &Budget) -> LinkDriver {
        let keys = NodeKeys { signing: SigningKey::from([1; 32]), agreement: [1; 32] };
        let authority = Authority::new(keys.signing.clone(), Vec::new());
        let signed_credential = authority.sign_credential(Credential {
            name: "relay".parse().unwrap(),
            role: Role::Relay,
            keys: keys.public_keys(),
            groups: Vec::new(),
            generation: 0,
            issued_at: 0,
            expires_at: 0,
        });
        let identity = Identity { keys, signed_credential, chain: authority.chain().clone(), controllers: Vec::new() };
        LinkDriver::new(LinkDriverOptions {
            dialer: Dialer::new(&Default::default()).unwrap(),
            identity: watch::channel(Arc::new(identity)).1,
            dial_runtime: tokio::runtime::Handle::current(),
            reservation: (budget.create_reservation(), 0),
        })
    }

    /// Attaches a connection that holds a partial record, and returns its other end.
    async fn attach_link(driver: &mut LinkDriver, link: LinkId) -> SecureConnection {
        let (key, listener) = (SigningKey::from([2; 32]), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let socket = Socket::Tcp(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        let (tls, accepted) = (LinkTls::new(&key), Socket::Tcp(listener.accept().await.unwrap().0));
        let (peer, own) =
            tokio::try_join!(tls.connect(socket, key.verifying_key()), tls.accept(accepted.into())).unwrap();
        let token = (link, Connection::Interactive);
        driver.attach_connection(token, own.socket.detach().unwrap(), own.records, vec![23]).unwrap();
        // The runtime finds the socket writable.
        tokio::task::yield_now().await;
        peer
    }

    #[tokio::test]
    async fn link_whose_slot_is_reused_before_its_close_sends_its_reason_and_returns_its_budget() {
        let (budget, mut ids) = (Budget::new(1 << 20), SlotMap::<LinkId, ()>::with_key());
        let mut driver = create_driver(&budget);
        let old_link = ids.insert(());
        let mut old_peer = attach_link(&mut driver, old_link).await;
        ids.remove(old_link);
        let new_link = ids.insert(());
        let _new_peer = attach_link(&mut driver, new_link).await;

        driver.close_link(old_link, Some(b"reason".into()));
        driver.close_link(new_link, None);
        assert_eq!((budget.reserved(), driver.link_count()), (0, 0));
        assert_eq!(old_peer.read_record().await.unwrap(), b"reason");
    }
}
