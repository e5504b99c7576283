//! Carries a link's paced cells: in numbered records, over one or more bulk connections, at the controller's rate.
//!
//! A kernel's TCP takes every loss for congestion, so on a lossy path one connection cannot fill the link. Several can,
//! on any operating system, and the rate controller alone then decides what a loss means.
//! `journal/bulk-connection.md` has the measurements.

mod connections;
mod early_records;
mod outbound;
mod receiver;
mod repair;
mod sender;
mod typing;

use std::time::Duration;

use self::{
    connections::BulkConnections,
    outbound::{Outbound, Report},
    receiver::BulkReceiver,
    typing::TypingDetector,
};
pub use self::{
    connections::{ConnectionSet, RENO_CONNECTION_COUNT},
    sender::KernelState,
};
use super::{
    Connection,
    credit::CreditPool,
    rate::{LONG_RTT, LinkEstimate, PingBaseline, PortMembership, SentRecord},
};
use crate::{
    Instant,
    wire::{Allocation, CELL_SIZE, CpuUse, Delays, Demand, Frame, MAX_RECORD_SIZE, RecordHeader, Violation},
};

/// Why a link has stopped writing paced cells.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum BulkLimit {
    None,
    Pacing,
}

#[derive(Debug)]
pub(super) struct BulkTransport {
    is_paced: bool,
    is_peer_endpoint: bool,
    /// Of this node, when the link last wrote a record.
    pub cpu_use: CpuUse,
    pub connections: BulkConnections,
    pub receiver: BulkReceiver,
    /// Most links never need it.
    outbound: Option<Box<Outbound>>,
    /// Where the next paced record goes.
    current: Connection,
    has_window_update: bool,
    /// For the driver to close.
    pub retired: Option<Connection>,
    ping_baseline: PingBaseline,
    typing: TypingDetector,
    /// At a connector.
    pub port: Option<Box<PortMembership>>,
    /// What this side may send to or from a connector.
    allocation: Allocation,
}

impl BulkTransport {
    pub fn new(is_paced: bool, is_peer_endpoint: bool) -> Self {
        let (receiver, ping_baseline, typing) = Default::default();
        Self {
            is_paced,
            is_peer_endpoint,
            cpu_use: CpuUse::Light,
            connections: BulkConnections::new(is_paced),
            receiver,
            outbound: None,
            current: Connection::Interactive,
            has_window_update: false,
            retired: None,
            ping_baseline,
            typing,
            port: None,
            allocation: Allocation::default(),
        }
    }

    pub fn current_connection(&self) -> Connection {
        self.current
    }

    /// The bulk connections that have something to send, given whether paced cells wait.
    pub fn get_outputs(&self, has_cells: bool) -> ConnectionSet {
        let mut outputs = self.connections.keepalives;
        let others = self.receiver.get_report_connection().into_iter().chain(has_cells.then_some(self.current));
        let others = others.chain(self.get_repair_connection());
        others.for_each(|connection| outputs.insert(connection));
        outputs.remove(Connection::Interactive);
        outputs
    }

    /// Whether a report or a request waits for the interactive connection.
    pub fn has_interactive_output(&self) -> bool {
        self.receiver.get_report_connection() == Some(Connection::Interactive) || self.connections.is_request_pending
    }

    /// Whether a report or a keepalive waits for a bulk connection.
    pub fn has_bulk_frames(&self) -> bool {
        !self.get_outputs(false).is_empty()
    }

    /// Whether a report or a new connection has come since the last call.
    pub fn take_window_update(&mut self) -> bool {
        std::mem::take(&mut self.has_window_update)
    }

    /// On the listener's side.
    pub fn accept_connection(&mut self, now: Instant, connection: Connection) {
        self.connections.keepalives.insert(connection);
        self.confirm_connection(now, connection);
    }

    /// On the dialer's side, the listener has sent something other than a refusal.
    pub fn confirm_connection(&mut self, now: Instant, connection: Connection) {
        self.connections.insert(now, connection);
        self.outbound.iter_mut().for_each(|outbound| outbound.sender.reset_window(connection));
        self.select_connection(now);
        self.has_window_update = true;
    }

    /// The listener answers, and the dialer then closes the connection.
    pub fn handle_retire(&mut self, now: Instant, connection: Connection, is_dialer: bool) -> Result<(), Violation> {
        if !is_dialer {
            self.connections.retire(connection);
            self.receiver.redirect_report(connection);
            self.select_connection(now);
        } else if self.connections.retiring.contains(connection) {
            self.remove_connection(now, connection);
            self.retired = Some(connection);
        } else {
            return Err(Violation::UnexpectedFrame);
        }
        Ok(())
    }

    pub fn remove_connection(&mut self, now: Instant, connection: Connection) {
        self.connections.remove(now, connection);
        self.receiver.redirect_report(connection);
        self.select_connection(now);
    }

    /// Whether a failure of the connection may have lost cells.
    pub fn has_used(&self, connection: Connection) -> bool {
        self.connections.open.contains(connection)
            && (self.receiver.has_used(connection)
                || self.outbound.as_ref().is_some_and(|outbound| outbound.sender.has_used(connection)))
    }

    /// Chooses the connection for the next burst.
    pub fn select_connection(&mut self, now: Instant) {
        let selected = match &self.outbound {
            Some(outbound) if self.is_paced => {
                outbound.select_connection(now, &self.connections, self.typing.is_active())
            }
            _ => self.connections.open.iter().next(),
        };
        self.current = selected.unwrap_or(Connection::Interactive);
    }

    fn start_outbound(&mut self, now: Instant, rtt: Duration) -> &mut Outbound {
        self.outbound.get_or_insert_with(|| {
            let mut outbound = Box::new(Outbound::new(rtt));
            outbound.controller.may_have_narrow_uplink = self.is_peer_endpoint;
            outbound.controller.apply_allocation(now, self.allocation);
            outbound
        })
    }

    pub fn is_port_limiting(&self) -> bool {
        self.get_share_rate().is_finite()
            || self.port.as_ref().is_some_and(|it| it.inbound_allocation.share_rate.is_some())
    }

    /// One client's bytes per second at a connector's port.
    pub fn get_share_rate(&self) -> f64 {
        self.outbound.as_ref().map_or(f64::INFINITY, |outbound| outbound.controller.get_share_rate())
    }

    /// Returns the header and the largest size of the record that may be sent now on the current connection.
    pub fn poll_record(&mut self, now: Instant, rtt: Duration) -> Option<(RecordHeader, usize)> {
        self.start_outbound(now, rtt);
        let outbound = self.outbound.as_mut()?;
        let sequence = outbound.sender.next_sequence();
        outbound.controller.pings = self.ping_baseline;
        let (size, is_report_requested) = if self.is_paced {
            outbound.poll_record(now, self.current, &mut self.connections, self.typing.is_active())?
        } else {
            let has_room = outbound.sender.get_load(self.current).is_finite();
            has_room.then_some((MAX_RECORD_SIZE, sequence.is_multiple_of(1024)))?
        };
        Some((RecordHeader { sequence, sent_at: now.as_micros() as u32, is_report_requested }, size))
    }

    pub fn record_sent(
        &mut self,
        now: Instant,
        header: RecordHeader,
        byte_count: usize,
        runs: &[u8],
        may_repeat: bool,
    ) {
        self.connections.count_bytes(byte_count);
        self.outbound.iter_mut().for_each(|it| it.record_sent(now, self.current, header, byte_count, runs, may_repeat));
    }

    /// Follows [`Self::record_sent`], which may have kept a copy of its record.
    pub fn reserve_repair_memory(&mut self, pool: &CreditPool) {
        self.outbound.iter_mut().for_each(|outbound| outbound.repairs.reserve_memory(pool));
    }

    pub fn count_repair_bytes(&self) -> usize {
        self.outbound.as_ref().map_or(0, |outbound| outbound.repairs.reserved_bytes())
    }

    pub fn get_repair_connection(&self) -> Option<Connection> {
        let outbound = self.outbound.as_ref()?;
        outbound.repairs.select_connection(&outbound.sender, self.connections.open)
    }

    /// Returns a missing record of at most `max_size` bytes of runs, if `connection` should repeat one.
    pub fn take_repair(
        &mut self,
        now: Instant,
        connection: Connection,
        max_size: usize,
    ) -> Option<(RecordHeader, Box<[u8]>)> {
        self.get_repair_connection().filter(|&it| it == connection)?;
        let outbound = self.outbound.as_mut()?;
        let (sequence, runs) = outbound.repairs.take_record(max_size)?;
        let record = SentRecord::for_repair(now, runs.len());
        outbound.sender.record_sent(connection, record, outbound.controller.get_rtt(), false);
        outbound.controller.record_interactive_bytes(runs.len());
        Some((RecordHeader { sequence, sent_at: 0, is_report_requested: false }, runs))
    }

    /// The listener confirms a new connection with padding. The dialer's keepalive is an empty paced record, so the
    /// stall rule finds a connection that has failed while it was idle.
    pub fn create_keepalive(&mut self, now: Instant, connection: Connection, rtt: Duration) -> Frame<'static> {
        if !self.connections.probes.remove(connection) && self.connections.address.is_none() {
            return Frame::Padding;
        }
        let sender = &mut self.start_outbound(now, rtt).sender;
        sender.record_sent(connection, SentRecord::for_keepalive(now), rtt, false);
        Frame::Paced(RecordHeader { sequence: sender.next_sequence(), sent_at: 0, is_report_requested: true })
    }

    /// A dial takes three round trips. Until then paced records would wait behind interactive cells in one kernel's window,
    /// which looks like a queue and costs seconds on a long path.
    pub fn prepare_connection(&mut self, min_rtt: Duration) {
        self.connections.request_count((min_rtt.as_secs_f64() > LONG_RTT).into());
    }

    pub fn record_interactive_bytes(&mut self, now: Instant, byte_count: usize) {
        // A transfer's own acknowledgements are interactive cells too.
        if byte_count >= CELL_SIZE && !self.has_unreported_records() {
            self.typing.count_record(now);
        }
        if let Some(outbound) = self.outbound.as_mut().filter(|_| byte_count > 0) {
            outbound.controller.record_interactive_bytes(byte_count);
        }
    }

    /// The link could have sent more than it had, or than the bandwidth limit allowed.
    pub fn record_underuse(&mut self) {
        self.outbound.iter_mut().for_each(|outbound| outbound.record_underuse());
    }

    pub fn set_weight(&mut self, now: Instant, weight: f64) {
        self.outbound.iter_mut().for_each(|outbound| outbound.set_weight(now, weight));
    }

    /// Called for a record that asks for a report. Returns the frame for a connector that is the peer.
    pub fn update_demand(&mut self, now: Instant) -> Option<Frame<'static>> {
        let demand = self.outbound.as_ref()?.controller.get_demand(now);
        self.port.iter_mut().for_each(|port| port.outbound.demand = demand);
        Some(Frame::Demand(demand))
    }

    /// For a connector that is the peer.
    pub fn take_loss_frame(&mut self) -> Option<Frame<'static>> {
        let count = std::mem::take(&mut self.outbound.as_mut()?.unreported_loss_count);
        (count > 0).then_some(Frame::LostPackets { count })
    }

    pub fn handle_demand(&mut self, demand: Demand) {
        self.port.iter_mut().for_each(|port| port.inbound.demand = demand);
    }

    pub fn handle_allocation(&mut self, now: Instant, allocation: Allocation) {
        self.allocation = allocation;
        self.outbound.iter_mut().for_each(|outbound| outbound.controller.apply_allocation(now, allocation));
    }

    /// Returns the report that waits for `connection`, after the port's allocation if that has changed.
    pub fn take_report_frames(&mut self, now: Instant, connection: Connection) -> [Option<Frame<'static>>; 2] {
        let (byte_count, delays) = self.receiver.get_arrivals();
        let report = self.receiver.take_requested_report(connection, self.cpu_use);
        if let (Some(port), Some(_)) = (&mut self.port, &report) {
            port.inbound_allocation = port.inbound.record_report(now, byte_count, delays);
        }
        [report.as_ref().and_then(|_| self.take_allocation()), report]
    }

    pub fn take_allocation(&mut self) -> Option<Frame<'static>> {
        self.port.as_mut()?.take_announcement().map(Frame::Allocation)
    }

    pub fn handle_ping(&mut self, now: Instant, sent_at: u64, rtt: Duration) {
        if let Some(port) = &mut self.port {
            port.inbound_allocation = port.inbound.record_ping(now, now.as_micros().wrapping_sub(sent_at) as u32, rtt);
        }
    }

    /// When cells that wait should be tried again. A report ends a wait for a window.
    pub fn get_retry_time(&self) -> Instant {
        let outbound = self.outbound.as_ref().filter(|it| !it.is_connection_full(self.current, &self.connections));
        outbound.filter(|_| self.is_paced).map_or(Instant::NEVER, |outbound| outbound.controller.get_retry_time())
    }

    /// How many bytes the driver should pull for one write. More would commit cells long before they can be sent.
    pub fn get_batch_size(&self) -> usize {
        let outbound = self.outbound.as_ref().filter(|_| self.is_paced);
        outbound.map_or(4 * MAX_RECORD_SIZE, |outbound| outbound.controller.get_batch_size())
    }

    pub fn handle_report(
        &mut self,
        now: Instant,
        record_counts: &[u16],
        delays: Option<Delays>,
        peer_cpu_use: CpuUse,
    ) -> Result<(), Violation> {
        let outbound = self.outbound.as_deref_mut().ok_or(Violation::UnexpectedFrame)?;
        let cpu_use = peer_cpu_use.max(self.cpu_use);
        let port = self.port.as_ref().map(|port| &port.outbound);
        let report = Report { record_counts, delays, cpu_use, port };
        outbound.handle_report(now, report, self.ping_baseline, &self.connections)?;
        self.select_connection(now);
        self.has_window_update = true;
        Ok(())
    }

    pub fn update_kernel_states(&mut self, now: Instant, get_state: impl FnMut(Connection) -> Option<KernelState>) {
        if let Some(outbound) = self.outbound.as_mut().filter(|it| !it.sender.stale_connections.is_empty()) {
            outbound.update_kernel_states(now, &mut self.connections, get_state);
            if let Some(port) = self.port.as_ref().filter(|_| outbound.unreported_loss_count > 0) {
                port.outbound.record_loss(now, std::mem::take(&mut outbound.unreported_loss_count));
            }
            self.select_connection(now);
        }
    }

    pub fn prefers_bbr(&self) -> bool {
        self.outbound.as_ref().is_some_and(|outbound| outbound.prefers_bbr())
    }

    pub fn has_unreported_records(&self) -> bool {
        self.outbound.as_ref().is_some_and(|outbound| outbound.sender.has_unreported_records())
    }

    /// Returns whether the bulk connections have stalled. A report has preceded the pong.
    pub fn handle_pong(
        &mut self,
        now: Instant,
        ping_sent_at: Instant,
        received_at: u64,
        (rtt, min_rtt): (Duration, Duration),
    ) -> bool {
        let delay = received_at.wrapping_sub(ping_sent_at.as_micros()) as u32;
        self.ping_baseline.record_delay(delay, now - ping_sent_at);
        if let Some(port) = &self.port {
            self.handle_allocation(now, port.outbound.record_ping(now, delay, min_rtt));
        }
        self.outbound.as_mut().is_some_and(|outbound| outbound.handle_pong(now, ping_sent_at, rtt))
    }

    pub fn do_housekeeping(&mut self, now: Instant, is_silent: bool) {
        // In an outage, a keepalive would leave its connection in a backoff that outlasts the stall timeout.
        if !is_silent {
            self.connections.schedule_keepalives(now);
        }
        self.connections.retiring.iter().for_each(|connection| self.receiver.redirect_report(connection));
        self.select_connection(now);
        self.outbound.iter_mut().for_each(|outbound| outbound.sender.release_memory());
    }

    pub fn get_estimate(&self, now: Instant) -> LinkEstimate {
        self.outbound.as_ref().map(|outbound| outbound.controller.get_estimate(now)).unwrap_or_default()
    }
}
