//! All links of one node or worker, and the actions that the driver owes them.

mod circuits;
mod deferral;
mod load;
#[cfg(test)]
mod silence_tests;
mod timers;

use std::{collections::VecDeque, time::Duration};

use slotmap::{Key, KeyData, SlotMap};
use weir_directory::{Directory, Name, Role, SignedHead, VerifyingKey};

pub(super) use self::deferral::{Deferral, MAX_DEFERRED_COUNT};
use self::timers::COARSE_TIMER_STEP;
use super::{
    BandwidthPool, BulkLimit, Connection, Incoming, KernelState, Link, LinkId, LinkOptions, OutgoingGossip, Peer,
    UpdateSender, UpdateSlot, WaitCounts, accounts::Accounts, cpu_load::CpuMonitor, credit::TurnQueue,
    gossip_buffer::GossipMemory, rate::Port, receive::Failure,
};
use crate::{
    Instant,
    allowance::AllowanceSource,
    budget::Budget,
    link::CellSource,
    round_quota::RoundQuota,
    time::{TimerQueue, to_u32},
    wire::{
        CELL_SIZE, CloseReason, CpuLoad, Frame, Gossip, MAX_BULK_CONNECTION_COUNT, Purpose, Reason, RecordWriter,
        Teardown,
    },
};

/// For the incomplete gossip of all of an endpoint's links. One of them may take 7/16 of it.
pub(crate) const ENDPOINT_GOSSIP_BUDGET: usize = 64 << 20;
/// What the driver adds to a record: the TLS header, content type and tag.
const TLS_RECORD_OVERHEAD: usize = 22;

/// A connection for the driver to open. It must report the result with `handle_connected` or `handle_failure`.
#[derive(Debug, Clone)]
pub struct Dial {
    pub relay: Name,
    pub addresses: Vec<String>,
    pub key: VerifyingKey,
    pub purpose: Purpose,
    /// For the whole dial. With `None`, only the dialer's timeout for each step applies.
    pub timeout: Option<Duration>,
    /// False for a connection that no stream waits for, which an overloaded relay refuses first.
    pub is_urgent: bool,
    /// Shows a relay with an older directory that this dialer can bring a newer one. A client's copy is incomplete.
    pub directory_head: Option<SignedHead>,
    /// The dialer is a connector's successor, and takes its predecessor's circuits on this link.
    pub accepts_transfers: bool,
}

impl Dial {
    /// Returns `None` unless `relay` is an enrolled relay.
    pub fn new(
        directory: &Directory,
        relay: &Name,
        worker_index: Option<u8>,
        timeout: Option<Duration>,
    ) -> Option<Self> {
        let entry = directory.contents().relays.get(relay.as_str())?;
        let (key, purpose) = (entry.keys?.signing, Purpose::Link { worker_index });
        Some(Self {
            relay: relay.clone(),
            addresses: entry.addresses.clone(),
            key,
            purpose,
            timeout,
            is_urgent: true,
            directory_head: None,
            accepts_transfers: false,
        })
    }
}

#[derive(Debug)]
pub enum Action {
    Dial(LinkId, Connection, Box<Dial>),
    /// The link may have records to send.
    Transmit(LinkId),
    /// Close one bulk connection. The link goes on.
    Disconnect(LinkId, Connection),
    /// Limit TCP's retransmission timeout on [`Link::get_probed_connections`], or with `None` restore the system's limit.
    LimitRetransmissionTimeout(LinkId, Option<Duration>),
    /// Close all connections and cancel any dial, after trying to send this record.
    Close(LinkId, Option<Vec<u8>>),
}

#[derive(Debug)]
pub enum LinkEvent<T> {
    Connected,
    /// Only for a link with a silence grace period. Others close at once.
    Silent,
    Revived,
    /// A pong has followed `Silent` before the report deadline.
    SilenceRetracted,
    /// The node must end the circuits that `link` still lists.
    Closed {
        link: Box<Link<T>>,
        reason: CloseReason,
        is_remote: bool,
    },
}

impl<T: Copy> Link<T> {
    /// Describes this link's failure, for the circuits that it carried.
    pub fn create_teardown(&self, now: Instant, reason: Reason, close_reason: CloseReason) -> Teardown {
        let silence = match close_reason {
            CloseReason::Silent if self.is_silent() => now - self.liveness.get_failure_date(),
            // In a one-way cut only the peer hears the silence.
            CloseReason::Silent if self.is_overdue(now) => {
                self.liveness.estimate_detection_delay().max(now - self.liveness.get_failure_date())
            }
            CloseReason::Silent => self.liveness.estimate_detection_delay(),
            // A socket can fail just before the heartbeat would have.
            CloseReason::ConnectionLost if self.is_connected() && self.is_overdue(now) => {
                now - self.liveness.estimate_failure_time()
            }
            _ => Duration::ZERO,
        };
        let neighbor = (self.peer.role != Role::Client).then(|| self.peer.name.clone());
        Teardown { neighbor, silence_ms: to_u32(silence.as_millis()), ..Teardown::new(reason) }
    }
}

/// Operations on a link or circuit that no longer exists do nothing, because its end is already a queued event.
#[derive(Debug)]
pub struct LinkTable<T> {
    /// Boxed so that the table stays small after a peak.
    links: SlotMap<LinkId, Box<Link<T>>>,
    actions: VecDeque<Action>,
    events: VecDeque<(LinkId, LinkEvent<T>)>,
    /// Client links that have a `Destroy` to send.
    pending_teardowns: VecDeque<LinkId>,
    teardown_quota: RoundQuota,
    timers: TimerQueue<LinkId>,
    deferrals: TimerQueue<LinkId>,
    silence_suppressed_until: Instant,
    /// When this process last continued after a stall in which it has missed a heartbeat.
    resumed_at: Instant,
    /// When the first timer of that stall was due.
    stalled_at: Instant,
    cpu: CpuMonitor,
    turns: TurnQueue,
    timers_handled_at: Instant,
    accounts: Accounts,
    gossip_memory: GossipMemory,
    stalled_link: Option<LinkId>,
    /// At a relay: the mark for a queue in front of its host.
    pub(crate) port_load: CpuLoad,
    /// At a connector.
    port: Option<Port>,
}

impl<T: Copy> LinkTable<T> {
    pub fn for_client() -> Self {
        Self::new(Accounts::new(None, None), Budget::new(ENDPOINT_GOSSIP_BUDGET), None)
    }

    /// The workers of a connector share `allowances`, `port` and `gossip_budget`.
    pub fn for_connector(allowances: AllowanceSource, port: Port, gossip_budget: Budget) -> Self {
        Self { port: Some(port), ..Self::new(Accounts::new(Some(allowances), None), gossip_budget, None) }
    }

    /// `bandwidth_limit` covers the records of all links together.
    pub fn for_relay(budget: Budget, slot: UpdateSlot, bandwidth_limit: Option<BandwidthPool>) -> Self {
        Self::new(Accounts::new(Some(AllowanceSource::Relay), bandwidth_limit), budget, Some(slot))
    }

    fn new(accounts: Accounts, gossip_budget: Budget, slot: Option<UpdateSlot>) -> Self {
        Self {
            links: SlotMap::with_key(),
            actions: VecDeque::new(),
            events: VecDeque::new(),
            pending_teardowns: VecDeque::new(),
            teardown_quota: RoundQuota::default(),
            timers: TimerQueue::default(),
            deferrals: TimerQueue::default(),
            silence_suppressed_until: Instant::ZERO,
            resumed_at: Instant::ZERO,
            stalled_at: Instant::ZERO,
            cpu: CpuMonitor::default(),
            turns: TurnQueue::default(),
            timers_handled_at: Instant::ZERO,
            accounts,
            gossip_memory: GossipMemory { budget: gossip_budget, slot },
            stalled_link: None,
            port_load: CpuLoad::Normal,
            port: None,
        }
    }

    pub fn get(&self, id: LinkId) -> Option<&Link<T>> {
        self.links.get(id).map(Box::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LinkId, &Link<T>)> {
        self.links.iter().map(|(id, link)| (id, link.as_ref()))
    }

    pub fn count_waiting(&self) -> WaitCounts {
        let mut counts = WaitCounts::default();
        self.links.values().for_each(|link| link.count_waiting(&mut counts));
        counts
    }

    /// Returns the bytes beside cells that the bandwidth limit has been charged since the last call.
    pub(crate) fn take_overhead_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.accounts.overhead_bytes)
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        let action = self.actions.pop_front()?;
        if let Action::Transmit(id) = action
            && let Some(link) = self.links.get_mut(id)
        {
            link.is_transmit_queued = false;
            self.end_deferral(id);
        }
        Some(action)
    }

    /// Returns the last dialed link that has become silent, or was closed without its pong, since the last call. Its
    /// `Close` may be queued.
    pub fn take_stalled_link(&mut self) -> Option<LinkId> {
        self.stalled_link.take()
    }

    pub fn action_count(&self) -> usize {
        self.actions.len()
    }

    /// The driver reports a completed dial, after it has sent the `Hello`.
    pub fn handle_connected(&mut self, now: Instant, id: LinkId, connection: Connection) {
        self.update_link(id, |link| match connection {
            Connection::Bulk(_) if link.is_dialer() => {}
            Connection::Bulk(_) => link.bulk.accept_connection(now, connection),
            Connection::Interactive => {
                link.is_connected = true;
                if link.is_dialer() && !link.silence_grace.is_zero() {
                    link.liveness.record_dial_time(now - link.created_at());
                }
                link.liveness.note_received(now);
                link.liveness.expect_reply(now, now);
                link.control.ping = true;
                link.control.link_credit |= link.receiver.refill(now, link.liveness.rtt());
            }
        });
        if connection == Connection::Interactive && self.links.contains_key(id) {
            self.events.push_back((id, LinkEvent::Connected));
        }
    }

    /// The driver reports a failed dial or connection.
    pub fn handle_failure(&mut self, now: Instant, id: LinkId, connection: Connection) {
        match self.links.get_mut(id) {
            Some(link) if connection != Connection::Interactive && !link.bulk.has_used(connection) => {
                link.bulk.remove_connection(now, connection);
                queue_transmit(&mut self.actions, id, link);
            }
            _ => self.remove_link(id, CloseReason::ConnectionLost, true),
        }
    }

    /// The driver reports that an overloaded relay has refused a link before its handshake.
    pub fn handle_refusal(&mut self, id: LinkId, retry_after_ms: u32) {
        self.remove_link(id, CloseReason::Unavailable { retry_after_ms }, true);
    }

    /// The driver calls it for each [`Action::Transmit`], before it writes. `get_state` is rarely called, and returns `None`
    /// on a system without such a query.
    pub fn update_kernel_states(
        &mut self,
        now: Instant,
        id: LinkId,
        get_state: impl FnMut(Connection) -> Option<KernelState>,
    ) {
        if let Some(link) = self.links.get_mut(id) {
            link.bulk.update_kernel_states(now, get_state);
        }
    }

    /// The driver reports the TCP segments of all of the link's connections. `lost_count` is negative if earlier
    /// retransmissions have proved needless.
    pub fn record_segments(&mut self, id: LinkId, sent_count: u32, lost_count: i32) {
        if let Some(link) = self.links.get_mut(id) {
            link.segment_loss.record_segments(sent_count, lost_count);
        }
    }

    /// The driver reports that bytes arrived.
    pub fn note_received(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.links.get_mut(id) else { return };
        if link.liveness.note_received(now) {
            self.actions.push_back(Action::LimitRetransmissionTimeout(id, None));
            self.events.push_back((id, LinkEvent::Revived));
        }
    }

    pub(crate) fn poll_event(&mut self) -> Option<(LinkId, LinkEvent<T>)> {
        self.events.pop_front()
    }

    fn insert_link(&mut self, now: Instant, peer: Peer, dial: Option<Dial>, options: LinkOptions) -> LinkId {
        self.links.insert_with_key(|id| Box::new(Link::new(now, id, peer, dial, options, &self.gossip_memory)))
    }

    pub(crate) fn dial(&mut self, now: Instant, dial: Dial, options: LinkOptions) -> LinkId {
        let peer = Peer { name: dial.relay.clone(), role: Role::Relay, signed_credential: None };
        let id = self.insert_link(now, peer, Some(dial.clone()), options);
        self.links[id].bulk.port = self.port.as_ref().map(|port| Box::new(port.add_link(&dial.relay)));
        self.actions.push_back(Action::Dial(id, Connection::Interactive, Box::new(dial)));
        id
    }

    pub(crate) fn accept(&mut self, now: Instant, peer: Peer, options: LinkOptions, worker: (u8, u8)) -> LinkId {
        let id = self.insert_link(now, peer, None, options);
        let (worker_index, worker_count) = worker;
        self.links[id].control.welcome = Some(Frame::Welcome { token: id.data().as_ffi(), worker_index, worker_count });
        self.handle_connected(now, id, Connection::Interactive);
        id
    }

    /// Returns the link that `token` names, if that belongs to `peer` and lacks the bulk connection at `index`.
    pub(crate) fn find_bulk_link(&self, peer: &Peer, token: u64, index: u8) -> Option<LinkId> {
        let id = LinkId::from(KeyData::from_ffi(token));
        let link = self.links.get(id)?;
        let is_valid = link.peer.name == peer.name
            && !link.is_dialer()
            && index < MAX_BULK_CONNECTION_COUNT
            && !link.bulk.connections.is_established(Connection::Bulk(index));
        is_valid.then_some(id)
    }

    pub fn close(&mut self, id: LinkId, reason: CloseReason) {
        self.remove_link(id, reason, false);
    }

    fn remove_link(&mut self, id: LinkId, reason: CloseReason, is_remote: bool) {
        let Some(mut link) = self.links.remove(id) else { return };
        // A client replaces a link whose pong is late before it becomes silent.
        let is_stalled = reason == CloseReason::Silent || (!is_remote && link.liveness.is_awaiting_reply());
        if is_stalled && link.is_dialer() && !link.has_long_queue() && !link.is_silent() {
            self.stalled_link = Some(id);
        }
        link.shares.clear(&mut self.accounts);
        self.actions.push_back(Action::Close(id, (!is_remote).then(|| Frame::Close(reason).encode_record())));
        self.events.push_back((id, LinkEvent::Closed { link, reason, is_remote }));
    }

    /// Applies a change that gives the link something to send or moves its deadline.
    fn update_link<R>(&mut self, id: LinkId, update: impl FnOnce(&mut Link<T>) -> R) -> Option<R> {
        let link = self.links.get_mut(id)?;
        let result = update(link);
        let deadline = link.next_deadline();
        self.timers.schedule(id, &mut link.queued_deadline, deadline);
        queue_transmit(&mut self.actions, id, link);
        Some(result)
    }

    /// Divides a client's memory among the `link_count` links that its identity has.
    pub(crate) fn set_sibling_count(&mut self, id: LinkId, link_count: usize) {
        if let Some(link) = self.links.get_mut(id) {
            link.receiver.sibling_count = link_count as u32;
        }
    }

    /// Returns whether the interval changed.
    pub(crate) fn set_heartbeat_interval(&mut self, id: LinkId, interval: Duration, is_announced: bool) -> bool {
        let has_changed = self.links.get(id).is_some_and(|link| link.liveness.heartbeat_interval != interval);
        if has_changed {
            self.update_link(id, |link| {
                link.liveness.set_heartbeat_interval(interval);
                link.control.ping |= is_announced;
            });
        }
        has_changed
    }

    /// Pings now, so that the link is known to be alive or silent within one timeout.
    pub(crate) fn check_liveness(&mut self, now: Instant, id: LinkId) {
        if self.links.get(id).is_some_and(|link| link.is_connected && !link.liveness.is_awaiting_reply()) {
            let resumed_at = self.resumed_at;
            self.update_link(id, |link| {
                link.liveness.expect_reply(now, resumed_at);
                link.control.ping = true;
            });
        }
    }

    /// The caller checks `is_sending_gossip` first, so that a slow peer never has a backlog.
    pub(crate) fn send_gossip(&mut self, id: LinkId, gossip: &Gossip) {
        self.send_encoded_gossip(id, OutgoingGossip::new(gossip, None));
    }

    pub(crate) fn send_encoded_gossip(&mut self, id: LinkId, gossip: OutgoingGossip) {
        self.update_link(id, |link| {
            link.outgoing_gossip.get_or_insert_with(|| Box::new(gossip));
        });
    }

    /// Starts to send `gossip` in `Update` frames, unless the link is already sending one.
    pub(crate) fn send_update(&mut self, id: LinkId, gossip: OutgoingGossip, window: u32) {
        self.update_link(id, |link| {
            link.update_sender.get_or_insert_with(|| Box::new(UpdateSender { gossip, credit_size: window as usize }));
        });
    }

    pub(crate) fn expect_update(&mut self, now: Instant, id: LinkId, is_expected: bool) {
        self.links.get_mut(id).into_iter().for_each(|link| link.expect_update(now, is_expected));
    }

    /// Returns whether the peer has discarded a gossip since the last call.
    pub(crate) fn take_gossip_request(&mut self, id: LinkId) -> bool {
        self.links.get_mut(id).is_some_and(|link| std::mem::take(&mut link.is_gossip_requested))
    }

    /// Has the relay of link `id` gossip as on a new link.
    pub(crate) fn request_gossip(&mut self, id: LinkId) {
        self.update_link(id, |link| link.control.gossip_request = true);
    }

    /// Consumes items from `record` until one concerns the node.
    pub(crate) fn read_incoming<'a>(
        &mut self,
        now: Instant,
        id: LinkId,
        connection: Connection,
        record: &mut &'a mut [u8],
    ) -> Option<Incoming<'a, T>> {
        while !record.is_empty() {
            let link = self.links.get_mut(id)?;
            link.receiver.is_saturated = self.cpu.is_any_saturated(now);
            let result = link.read_item(now, connection, record, &mut self.accounts);
            if let Ok(Some(Incoming::Cells { load, .. })) = result
                && load > CpuLoad::Normal
            {
                self.cpu.record_mark(now);
            }
            if std::mem::take(&mut link.liveness.is_suspicion_retracted) {
                self.events.push_back((id, LinkEvent::SilenceRetracted));
            }
            match result {
                Ok(None) => {}
                Ok(incoming) => return incoming,
                Err(Failure::Local(reason)) => self.remove_link(id, reason, false),
                Err(Failure::Remote(reason)) => self.remove_link(id, reason, true),
            }
        }
        let link = self.links.get_mut(id)?;
        self.actions.extend(link.bulk.retired.take().map(|connection| Action::Disconnect(id, connection)));
        // A pong can bring the next heartbeat forward.
        let heartbeat_at = link.liveness.next_deadline().round_up(COARSE_TIMER_STEP);
        self.timers.schedule(id, &mut link.queued_deadline, heartbeat_at);
        // A frame may have brought credit or opened the congestion window.
        let has_cells =
            link.has_scheduled_cells() && (std::mem::take(&mut link.has_unblocked_lane) || !link.is_deferring());
        if link.has_urgent_output()
            || link.bulk.has_bulk_frames()
            || (has_cells && (connection == Connection::Interactive || link.bulk.take_window_update()))
        {
            queue_transmit(&mut self.actions, id, link);
        }
        start_bulk_dial(&mut self.actions, now, id, link);
        None
    }

    /// Returns the runs of a paced record that arrived early, once those before it have been handled.
    pub(crate) fn take_early_record(&mut self, id: LinkId) -> Option<Box<[u8]>> {
        self.links.get_mut(id)?.bulk.receiver.take_next_record()
    }

    pub(crate) fn poll_transmit(
        &mut self,
        now: Instant,
        id: LinkId,
        connection: Connection,
        buffer: &mut [u8],
        source: &mut impl CellSource<T>,
    ) -> usize {
        let Some(link) = self.links.get_mut(id).filter(|link| link.is_connected) else { return 0 };
        link.cpu_load = self.cpu.get_load(now);
        link.bulk.cpu_use = self.cpu.get_use(now, link.peer.role);
        link.receiver.is_saturated = self.cpu.is_any_saturated(now);
        link.cpu_load = link.cpu_load.max(self.port_load).max(self.accounts.get_bandwidth_load(now));
        let mut writer = RecordWriter::new(buffer);
        let had_request = link.bulk.connections.is_request_pending;
        link.write_record(now, connection, &mut writer, &mut self.accounts, source);
        if link.bulk_limit == BulkLimit::Pacing {
            self.timers.schedule(id, &mut link.queued_deadline, link.bulk.get_retry_time().max(now));
        }
        // A share may have moved to the lane of the other connection, or of this one after that lane was served.
        if std::mem::take(&mut link.shares.has_changed_lane)
            || link.bulk.connections.is_request_pending && !had_request
            || (!writer.is_empty() && link.bulk.get_repair_connection().is_some_and(|it| it != connection))
        {
            queue_transmit(&mut self.actions, id, link);
        }
        start_bulk_dial(&mut self.actions, now, id, link);
        if !writer.is_empty() {
            let charged_size = writer.cell_count() * CELL_SIZE + link.gossip_grant.take_spent_size();
            self.accounts.record_overhead(now, writer.len() + TLS_RECORD_OVERHEAD - charged_size);
            self.record_write(now, id);
        }
        writer.len()
    }
}

fn queue_transmit<T>(actions: &mut VecDeque<Action>, id: LinkId, link: &mut Link<T>) {
    if link.is_connected && !std::mem::replace(&mut link.is_transmit_queued, true) {
        actions.push_back(Action::Transmit(id));
    }
}

fn start_bulk_dial<T>(actions: &mut VecDeque<Action>, now: Instant, id: LinkId, link: &mut Link<T>) {
    while let (true, Some(dial)) = (link.tuning.bulk_connection, &link.dial)
        && let Some(purpose) = link.bulk.connections.start_dial(now)
    {
        actions.push_back(Action::Dial(
            id,
            purpose.into(),
            Box::new(Dial { purpose, is_urgent: false, directory_head: None, ..Dial::clone(dial) }),
        ));
    }
}
