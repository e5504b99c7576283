//! Carries a link's paced cells: in numbered records, over one or more bulk connections, at the controller's rate.
//!
//! A kernel's TCP takes every loss for congestion, so on a lossy path one connection cannot fill the link. Several can,
//! on any operating system, and the rate controller alone then decides what a loss means.
//! `journal/bulk-connection.md` has the measurements.

mod connections;
mod receiver;
mod sender;

use std::time::Duration;

pub use self::connections::ConnectionSet;
use self::{
    connections::BulkConnections,
    receiver::BulkReceiver,
    sender::{BulkSender, MIN_RETRANSMISSION_TIMEOUT},
};
use super::{
    Connection,
    rate::{LinkEstimate, PingBaseline, RateController},
};
use crate::{
    Instant,
    wire::{Delays, MAX_RECORD_SIZE, RecordHeader, Violation},
};

/// The bulk connections have failed if the peer answers pings, and a record does not arrive in two RTTs and this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(2000);
const MAX_BACKOFF: Duration = Duration::from_secs(6);
/// For this long after a loss, records alternate between connections, so that the next loss shows as reordering.
const LOSS_MEMORY: Duration = Duration::from_secs(60);
/// A record is lost if one that was sent a quarter of an RTT and this much later has arrived.
const REORDERING_MARGIN: Duration = Duration::from_millis(4);
/// With one connection, a loss shows only as a delay of an RTT or two, or of a timeout. A host's scheduling can cause this much.
const MIN_RETRANSMISSION_DELAY: Duration = Duration::from_millis(20);

/// About what Reno keeps in flight at a loss rate of 2%.
const WINDOW_PER_CONNECTION: f64 = 12_000.0;

/// Why a link has stopped writing paced cells.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum BulkLimit {
    None,
    Pacing,
}

/// The sending state, which most links never need.
#[derive(Debug)]
struct Outbound {
    sender: BulkSender,
    controller: RateController,
    multipath_until: Instant,
    last_pong_at: Instant,
    backoff_end: Instant,
}

#[derive(Debug)]
pub(super) struct BulkTransport {
    is_paced: bool,
    /// Of this node, when the link last wrote a record.
    pub is_cpu_saturated: bool,
    pub connections: BulkConnections,
    pub receiver: BulkReceiver,
    outbound: Option<Box<Outbound>>,
    /// Where the next paced record goes.
    current: Connection,
    has_window_update: bool,
    /// For the driver to close.
    pub retired: Option<Connection>,
    ping_baseline: PingBaseline,
}

impl BulkTransport {
    pub fn new(is_paced: bool) -> Self {
        let (connections, receiver, ping_baseline) = Default::default();
        Self {
            is_paced,
            is_cpu_saturated: false,
            connections,
            receiver,
            outbound: None,
            current: Connection::Interactive,
            has_window_update: false,
            retired: None,
            ping_baseline,
        }
    }

    pub fn current_connection(&self) -> Connection {
        self.current
    }

    /// The bulk connections that have something to send, given whether paced cells wait.
    pub fn get_outputs(&self, has_cells: bool) -> ConnectionSet {
        let mut outputs = self.connections.keepalives;
        let others = self.receiver.get_report_connection().into_iter().chain(has_cells.then_some(self.current));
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

    /// Chooses the connection for the next burst: the least loaded of as few as can carry the controller's window.
    /// With fewer packets in flight on each, a kernel would need a timeout to notice a loss.
    pub fn select_connection(&mut self, now: Instant) {
        let mut candidates = self.connections.open.iter();
        self.current = candidates.next().unwrap_or(Connection::Interactive);
        let Some(outbound) = self.outbound.as_ref().filter(|_| self.is_paced) else { return };
        let Outbound { sender, controller, multipath_until, .. } = &**outbound;
        let mut window_bytes = if now < *multipath_until { 0.0 } else { sender.get_window_bytes(self.current) };
        for connection in candidates {
            if window_bytes >= controller.window() && sender.get_load(self.current, 0) < 1.0 {
                break;
            }
            window_bytes += sender.get_window_bytes(connection);
            if sender.get_load(connection, 0) < sender.get_load(self.current, 0) {
                self.current = connection;
            }
        }
    }

    /// Once no connection can be added, a kernel whose algorithm is bolder than Reno may show what it can do.
    fn is_connection_full(&self, Outbound { sender, controller, .. }: &Outbound) -> bool {
        let load = sender.get_load(self.current, 0);
        load.is_infinite()
            || (load >= 1.0
                && controller.is_awaiting_report()
                && !(self.connections.is_complete() && sender.has_lost_record(self.current)))
    }

    /// Returns the header and the largest size of the record that may be sent now on the current connection.
    pub fn poll_record(&mut self, now: Instant, rtt: Duration) -> Option<(RecordHeader, usize)> {
        let is_full = self.outbound.as_ref().is_some_and(|outbound| self.is_connection_full(outbound));
        let Outbound { sender, controller, .. } = &mut **self.outbound.get_or_insert_with(|| {
            let (sender, controller) = (BulkSender::default(), RateController::new(rtt));
            let [multipath_until, last_pong_at, backoff_end] = [Instant::ZERO; _];
            Box::new(Outbound { sender, controller, multipath_until, last_pong_at, backoff_end })
        });
        let (size, is_report_due) = if !self.is_paced {
            let is_report_due = sender.next_sequence().is_multiple_of(1024);
            sender.get_load(self.current, 0).is_finite().then_some((MAX_RECORD_SIZE, is_report_due))?
        } else if is_full {
            controller.record_underuse();
            if sender.has_lost_record(self.current) {
                self.connections.request_more((controller.window() / WINDOW_PER_CONNECTION) as u8);
            }
            return None;
        } else {
            let (size, is_report_due) = controller.poll_record(now)?;
            let (before, after) = (sender.get_load(self.current, 0), sender.get_load(self.current, size));
            (size, is_report_due || (after >= 1.0 && (before < 1.0 || !controller.is_awaiting_report())))
        };
        let (sequence, sent_at) = (sender.next_sequence(), now.as_micros() as u32);
        Some((RecordHeader { sequence, sent_at, is_report_requested: is_report_due }, size))
    }

    pub fn record_sent(&mut self, now: Instant, header: RecordHeader, byte_count: usize, has_runs: bool) {
        self.connections.count_bytes(byte_count);
        if let Some(Outbound { sender, controller, .. }) = self.outbound.as_deref_mut() {
            let record = controller.record_sent(now, byte_count, header.is_report_requested);
            sender.record_sent(self.current, record, controller.get_rtt(), has_runs);
        }
    }

    /// The link could have sent more than it had, or than the bandwidth limit allowed.
    pub fn record_underuse(&mut self) {
        self.outbound.iter_mut().for_each(|outbound| outbound.controller.record_underuse());
    }

    /// When cells that wait should be tried again. A report ends a wait for a window.
    pub fn get_retry_time(&self) -> Instant {
        let outbound = self.outbound.as_ref().filter(|it| self.is_paced && !self.is_connection_full(it));
        outbound.map_or(Instant::NEVER, |outbound| outbound.controller.get_retry_time())
    }

    /// How many bytes the driver should pull for one write. More would commit cells long before they can be sent.
    pub fn get_batch_size(&self) -> usize {
        let outbound = self.outbound.as_ref().filter(|_| self.is_paced);
        outbound.map_or(4 * MAX_RECORD_SIZE, |outbound| outbound.controller.get_batch_size())
    }

    pub fn handle_report(
        &mut self,
        now: Instant,
        counts: &[u16],
        mut delays: Option<Delays>,
        is_peer_saturated: bool,
    ) -> Result<(), Violation> {
        let outbound = self.outbound.as_deref_mut().ok_or(Violation::UnexpectedFrame)?;
        let Outbound { sender, controller, multipath_until, .. } = outbound;
        let mut byte_count = 0;
        let Some((connection, newest)) = sender.apply_counts(counts, &mut byte_count)? else { return Ok(()) };
        let (rtt, in_flight) = (controller.get_path_rtt(), controller.count_in_flight_bytes());
        let mut has_loss = false;
        for record in sender.detect_losses(now, newest.sent_at - (rtt / 4 + REORDERING_MARGIN)) {
            controller.record_loss(now, &record);
            has_loss = true;
        }
        let is_alone = self.connections.open.len() <= 1 || now >= *multipath_until;
        // A saturated peer reads late, which looks like a retransmission.
        let spike = delays
            .filter(|_| is_alone && !is_peer_saturated)
            .map_or(Duration::ZERO, |delays| Duration::from_micros(delays.max_rise.into()));
        let is_recovery = (rtt * 3 / 4..rtt * 3).contains(&spike) || spike >= MIN_RETRANSMISSION_TIMEOUT;
        if is_recovery
            && spike > MIN_RETRANSMISSION_DELAY
            && sender.record_loss(now, connection, newest.sent_at - spike, in_flight)
        {
            (has_loss, delays) = (true, None);
            if self.is_paced && self.connections.open.len() <= 1 {
                self.connections.apply_request(1);
                self.connections.request_more((controller.window() / WINDOW_PER_CONNECTION) as u8);
            }
        }
        if has_loss {
            *multipath_until = now + LOSS_MEMORY;
        }
        if let Some(delays) = delays {
            controller.seed_baseline(self.ping_baseline, delays);
            controller.adapt_burst(self.is_cpu_saturated || is_peer_saturated, delays);
        }
        controller.handle_report(now, &newest, byte_count, delays);
        self.select_connection(now);
        self.has_window_update = true;
        Ok(())
    }

    pub fn has_unreported_records(&self) -> bool {
        self.outbound.as_ref().is_some_and(|outbound| outbound.sender.has_unreported_records())
    }

    /// Returns whether the bulk connections have stalled. A report has preceded the pong.
    pub fn handle_pong(&mut self, now: Instant, ping_sent_at: Instant, received_at: u64, rtt: Duration) -> bool {
        self.ping_baseline.record_delay(received_at.wrapping_sub(ping_sent_at.as_micros()) as u32);
        let Some(outbound) = &mut self.outbound else { return false };
        let previous_pong_at = std::mem::replace(&mut outbound.last_pong_at, now);
        let Some(sent_at) = outbound.sender.get_oldest_send_time().filter(|&it| it < ping_sent_at) else {
            return false;
        };
        // Pongs come every second while a record is missing. After an outage, TCP's backoff can last as long again.
        let silence = now - previous_pong_at.max(sent_at);
        if silence > STALL_TIMEOUT {
            outbound.backoff_end = now + silence.min(MAX_BACKOFF);
        }
        now > sent_at.max(outbound.backoff_end) + STALL_TIMEOUT + 2 * rtt
    }

    pub fn do_housekeeping(&mut self, now: Instant) {
        self.connections.schedule_keepalives(now);
        self.connections.retiring.iter().for_each(|connection| self.receiver.redirect_report(connection));
        self.select_connection(now);
        self.outbound.iter_mut().for_each(|outbound| outbound.sender.release_memory());
    }

    pub fn get_estimate(&self, now: Instant) -> LinkEstimate {
        self.outbound.as_ref().map(|outbound| outbound.controller.get_estimate(now)).unwrap_or_default()
    }
}
