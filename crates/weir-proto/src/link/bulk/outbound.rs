//! The sending state of a link: which connection takes a record, how many are needed, and what a report means.

use std::time::Duration;

use super::{
    connections::{BulkConnections, RENO_CONNECTION_COUNT},
    repair::{MAX_RETAINED_SIZE, RepairQueue},
    sender::{BulkSender, KernelState, MIN_RETRANSMISSION_TIMEOUT},
};
use crate::{
    Instant,
    link::{
        Connection,
        rate::{INITIAL_WINDOW_BYTES, Membership, PACKET_SIZE, PingBaseline, RateController},
    },
    wire::{CpuUse, Delays, RecordHeader, Violation},
};

/// The bulk connections have failed if the peer answers pings, and a record does not arrive in two RTTs and this long.
/// A long path gets eight RTTs, which TCP can need to repair a lost retransmission.
const STALL_TIMEOUT: Duration = Duration::from_millis(2000);
const MAX_BACKOFF: Duration = Duration::from_secs(6);
/// Where TCP has needed retransmission timeouts, as behind a policer, it may need three more doublings of them.
const REPAIR_FACTOR: u32 = 8;
/// A busy host or a single timeout can delay a record for less.
const MIN_REPAIR_DELAY: Duration = Duration::from_secs(1);
const MAX_REPAIR_TIME: Duration = Duration::from_secs(10);
/// It gets that time at once after a working connection has lost this many packets together, or one at this rate of loss.
const HEAVY_LOSS_COUNT: u32 = 8;
const HEAVY_LOSS_RATE: f32 = 0.01;
const HEAVY_LOSS_MEMORY: Duration = Duration::from_secs(20);
/// For this long after a loss, records alternate between connections, so that the next loss shows as reordering.
const LOSS_MEMORY: Duration = Duration::from_secs(60);
/// A record is lost if one that was sent a quarter of an RTT and this much later has arrived.
const REORDERING_MARGIN: Duration = Duration::from_millis(4);
/// With one connection, a loss shows only as a delay of an RTT or two, or of a timeout. A host's scheduling can cause
/// this much.
const MIN_RETRANSMISSION_DELAY: Duration = Duration::from_millis(20);

/// Two hosts add up to this much to the RTT that their kernels measure.
const MAX_PROCESSING_DELAY: Duration = Duration::from_millis(10);

/// A first loss dials this many connections.
const MULTIPATH_COUNT: u8 = 3;
/// Beside other TCP traffic, paced Reno windows take about the share of one CUBIC flow with one connection for
/// this much of the RTT.
const RTT_PER_COMPETING_CONNECTION: f64 = 0.035;
/// With fewer packets in flight, a kernel often needs a timeout to notice a loss.
const MIN_PACKETS_PER_CONNECTION: f64 = 4.0;
/// A kernel restarts from its initial window after a pause. From this RTT on, a burst is striped over several of those.
const MIN_STRIPING_RTT: Duration = Duration::from_millis(25);
/// A transfer sends this many packets in a row on one connection. A kernel acknowledges every second one of those, and
/// every packet that arrives alone.
const RUN_PACKET_COUNT: usize = 4;
/// Under random loss, the connections without BBR hold about this many packets on a long path.
const MAX_RENO_PACKET_COUNT: f64 = 250.0;
/// A shorter backlog is a reply, which ends before further connections could help.
const MIN_TRANSFER_SIZE: usize = 48 << 10;

#[derive(Debug)]
pub(super) struct Outbound {
    pub sender: BulkSender,
    pub controller: RateController,
    pub repairs: RepairQueue,
    /// Lost packets that a connector's port has not been told of.
    pub unreported_loss_count: u32,
    /// Paced bytes since the link last had no cells to send.
    backlog_bytes: usize,
    /// The connection of the last record, and the packets of its unfinished run. A report acknowledges all, so it ends one.
    run: (Connection, usize),
    multipath_until: Instant,
    last_pong_at: Instant,
    backoff_end: Instant,
    /// When a record last arrived that was in flight with the oldest missing one.
    progress_at: Instant,
    /// The longest time that a record has taken within `LOSS_MEMORY`, and when it arrived.
    slowest_delivery: (Duration, Instant),
    /// The connection of the last report's newest record.
    reported_connection: Connection,
    /// Until then, a missing record is probably waiting for retransmission timeouts.
    heavy_loss_until: Instant,
}

impl Outbound {
    pub fn new(rtt: Duration) -> Self {
        let (sender, backlog_bytes, multipath_until, last_pong_at, backoff_end) = Default::default();
        let (progress_at, slowest_delivery) = Default::default();
        Self {
            progress_at,
            slowest_delivery,
            reported_connection: Connection::Interactive,
            heavy_loss_until: Instant::ZERO,
            sender,
            controller: RateController::new(rtt),
            repairs: RepairQueue::default(),
            unreported_loss_count: 0,
            backlog_bytes,
            run: (Connection::Interactive, 0),
            multipath_until,
            last_pong_at,
            backoff_end,
        }
    }

    /// Returns the least loaded of as few connections as can carry the controller's window. If the link `has_keystrokes`,
    /// that is a bulk connection.
    pub fn select_connection(
        &self,
        now: Instant,
        connections: &BulkConnections,
        has_keystrokes: bool,
    ) -> Option<Connection> {
        let max_count =
            if self.controller.is_competing() { self.count_competing_connections().into() } else { usize::MAX };
        let (sender, mut candidates) = (&self.sender, connections.open.iter().take(max_count));
        if let (previous, 1..) = self.run
            && self.needs_runs()
            && sender.get_load(previous) < 1.0
            && candidates.clone().any(|it| it == previous)
        {
            return Some(previous);
        }
        let mut selected = candidates.next()?;
        // A loss holds up all of its connection's records and reports, and on a long path for seconds.
        let is_long = self.controller.is_path_long();
        let is_spread = is_long || now < self.multipath_until;
        let max_bytes = if is_spread { INITIAL_WINDOW_BYTES } else { f64::INFINITY };
        let get_window_bytes = |connection| sender.get_window_bytes(connection).min(max_bytes);
        let mut window_bytes = if now < self.multipath_until { 0.0 } else { get_window_bytes(selected) };
        let mut reno_bytes = sender.get_window_bytes(selected);
        for connection in candidates {
            // BBR paces by its own estimate, so it holds records back and then releases them into the queue together.
            let is_reno = connection.index() <= RENO_CONNECTION_COUNT.into();
            // A long path under loss needs those windows too often to let them restart.
            let used_bytes = if is_reno || (is_long && now < self.multipath_until) {
                window_bytes
            } else {
                window_bytes.max(reno_bytes)
            };
            reno_bytes += if is_reno { sender.get_window_bytes(connection) } else { 0.0 };
            if used_bytes >= self.controller.window() && sender.get_load(selected) < 1.0 {
                break;
            }
            window_bytes += get_window_bytes(connection);
            if sender.get_load(connection) < sender.get_load(selected) {
                selected = connection;
            }
        }
        // On a long path, one new window would stall a start for seconds until the other dials end.
        let is_dialing_long_path = is_long && connections.open.len() < MULTIPATH_COUNT.into();
        // Until it pauses, the interactive connection is several round trips of slow start ahead of the new ones. But a
        // start ends in heavy loss at a policer, and keystrokes would wait for those retransmissions.
        let is_spilling = sender.get_load(selected) >= 1.0
            && (!has_keystrokes || is_dialing_long_path)
            && now >= self.multipath_until
            && !self.controller.is_competing()
            && sender.get_load(Connection::Interactive) < 1.0
            && !sender.is_idle(now, Connection::Interactive, self.controller.get_rtt());
        Some(if is_spilling { Connection::Interactive } else { selected })
    }

    /// On a long path, a transfer has so many connections that each packet would arrive alone if they took turns. Elsewhere
    /// turns show a loss sooner.
    fn needs_runs(&self) -> bool {
        self.backlog_bytes >= MIN_TRANSFER_SIZE && self.controller.is_path_long() && !self.controller.is_competing()
    }

    pub fn is_connection_full(&self, connection: Connection, connections: &BulkConnections) -> bool {
        let (load, controller) = (self.sender.get_load(connection), &self.controller);
        // Once no connection can be added, a kernel whose algorithm is bolder than Reno may show what it can do.
        let is_unlimited =
            connections.is_complete() && !controller.is_competing() && self.sender.is_reduction_assumed(connection);
        load.is_infinite() || (load >= 1.0 && controller.is_awaiting_report() && !is_unlimited)
    }

    /// Returns the largest size of the record that may be sent now, and whether it should ask for a report.
    pub fn poll_record(
        &mut self,
        now: Instant,
        connection: Connection,
        connections: &mut BulkConnections,
        has_keystrokes: bool,
    ) -> Option<(usize, bool)> {
        // A coarse burst may pass the kernel's window. If the kernel holds it back, its spacing halves the next one.
        if self.is_connection_full(connection, connections) && !self.controller.is_in_coarse_burst(now) {
            let next = self.select_connection(now, connections, has_keystrokes).unwrap_or(connection);
            if self.is_connection_full(next, connections) {
                self.controller.record_underuse();
                connections.request_count(self.count_useful_connections(now, connection, connections, has_keystrokes));
            }
            return None;
        }
        let (size, is_report_due) = self.controller.poll_record(now, self.backlog_bytes > 0)?;
        let is_report_due = is_report_due || (self.is_repairing(now) && self.controller.is_report_old(now));
        Some(match self.sender.count_free_bytes(connection) {
            0 => (size, is_report_due || !self.controller.is_awaiting_report()),
            free_bytes => (size.min(free_bytes), is_report_due || free_bytes <= size),
        })
    }

    fn count_competing_connections(&self) -> u8 {
        let rtt = self.controller.get_foreign_rtt().as_secs_f64();
        MULTIPATH_COUNT.max((rtt / RTT_PER_COMPETING_CONNECTION) as u8)
    }

    /// BBR holds records back and releases them together, which costs a long path more than it gains at a low rate.
    pub fn prefers_bbr(&self) -> bool {
        !self.controller.is_path_long() || self.controller.window() > MAX_RENO_PACKET_COUNT * PACKET_SIZE as f64
    }

    fn count_long_path_connections(&self) -> u8 {
        if self.prefers_bbr() { u8::MAX } else { RENO_CONNECTION_COUNT }
    }

    /// Called while the window of `connection` is the limit.
    fn count_useful_connections(
        &self,
        now: Instant,
        connection: Connection,
        connections: &BulkConnections,
        has_keystrokes: bool,
    ) -> u8 {
        let open_count = connections.open.len();
        let burst_size = self.controller.window().min(self.backlog_bytes as f64 + INITIAL_WINDOW_BYTES / 2.0);
        // The first is dialed at once. Beside keystrokes, two more make up for the interactive connection's window.
        let min_count = if has_keystrokes && self.backlog_bytes >= MIN_TRANSFER_SIZE { MULTIPATH_COUNT } else { 1 };
        let stripe_count = match self.controller.get_path_rtt() < MIN_STRIPING_RTT || self.controller.is_cpu_busy() {
            true => 0,
            false => {
                ((burst_size / INITIAL_WINDOW_BYTES).ceil() as u8).min(connections.count_amortized().max(min_count))
            }
        };
        let max_count = match &self.controller {
            controller if controller.is_capped(now) => 0,
            // Dials on a long path would otherwise end after a slow start does.
            controller
                if self.backlog_bytes < MIN_TRANSFER_SIZE
                    && controller.is_path_long()
                    && !controller.is_competing() =>
            {
                ((controller.window() / INITIAL_WINDOW_BYTES).ceil() as u8).min(MULTIPATH_COUNT)
            }
            _ if self.backlog_bytes < MIN_TRANSFER_SIZE => stripe_count,
            controller if controller.is_competing() => self.count_competing_connections(),
            // Without loss, a few slow starts keep up with the controller's.
            controller if controller.is_path_long() && now >= self.multipath_until => {
                stripe_count.clamp(MULTIPATH_COUNT, self.count_long_path_connections())
            }
            controller if controller.is_path_long() && open_count < RENO_CONNECTION_COUNT.into() => {
                self.count_long_path_connections()
            }
            _ if self.sender.has_lost_record(connection) => 2 * open_count as u8 + 1,
            _ => stripe_count,
        };
        max_count.min(self.count_fillable_connections())
    }

    fn count_fillable_connections(&self) -> u8 {
        (self.controller.window() / (MIN_PACKETS_PER_CONNECTION * PACKET_SIZE as f64)) as u8
    }

    pub fn record_sent(
        &mut self,
        now: Instant,
        connection: Connection,
        header: RecordHeader,
        size: usize,
        runs: &[u8],
        may_repeat: bool,
    ) {
        self.backlog_bytes = self.backlog_bytes.saturating_add(size);
        let packet_count = size.div_ceil(PACKET_SIZE) + if self.run.0 == connection { self.run.1 } else { 0 };
        let is_run_over = header.is_report_requested || packet_count >= RUN_PACKET_COUNT;
        self.run = (connection, if is_run_over { 0 } else { packet_count });
        let record = self.controller.record_sent(now, size, header.is_report_requested);
        self.sender.record_sent(connection, record, self.controller.get_rtt(), !runs.is_empty());
        if may_repeat && self.is_repairing(now) && !runs.is_empty() {
            self.repairs.retain_record(header.sequence, connection, record, runs);
        }
    }

    /// Whether records are lost at random, and a repeated one would delay no other. A longer flight has other gaps too.
    fn is_repairing(&self, now: Instant) -> bool {
        let controller = &self.controller;
        now < self.multipath_until
            && self.backlog_bytes < MIN_TRANSFER_SIZE
            && controller.has_spare_capacity(now)
            && controller.count_in_flight_bytes() < MAX_RETAINED_SIZE as f64
    }

    /// A short backlog is no contest for the bottleneck.
    pub fn set_weight(&mut self, now: Instant, weight: f64) {
        self.controller.set_weight(now, weight, self.backlog_bytes >= MIN_TRANSFER_SIZE);
    }

    pub fn record_underuse(&mut self) {
        self.backlog_bytes = 0;
        self.controller.record_underuse();
    }

    pub fn handle_report(
        &mut self,
        now: Instant,
        report: Report<'_>,
        pings: PingBaseline,
        connections: &BulkConnections,
    ) -> Result<(), Violation> {
        let Self { sender, controller, repairs, .. } = self;
        // On a shorter path a loss is repaired too soon to matter.
        if controller.get_path_rtt() >= MIN_RETRANSMISSION_DELAY && !report.is_cpu_saturated() {
            sender.expire_kernel_states();
        }
        let (mut byte_count, oldest, was_filling) = (0, sender.get_oldest_record(), sender.is_filling_first_window());
        let Some((connection, newest)) = sender.apply_counts(report.record_counts, &mut byte_count)? else {
            return Ok(());
        };
        self.reported_connection = connection;
        let (rtt, in_flight) = (controller.get_path_rtt(), controller.count_in_flight_bytes());
        if let Some(oldest) = oldest {
            let has_arrived = sender.get_oldest_record().is_none_or(|record| record.sent_at > oldest.sent_at);
            if has_arrived || newest.sent_at <= oldest.sent_at + 2 * controller.get_rtt() {
                self.progress_at = now;
                // A report can be a second late, but the record was certainly missing at the last pong.
                let delay = self.last_pong_at - if has_arrived { oldest.sent_at } else { newest.sent_at };
                let (longest, arrived_at) = self.slowest_delivery;
                if delay >= longest || now - arrived_at > LOSS_MEMORY {
                    self.slowest_delivery = (delay, now);
                }
            }
        }
        // A saturated node serves its connections late and in turn, which looks like reordering or a retransmission.
        let margin = if report.is_cpu_saturated() { MIN_RETRANSMISSION_TIMEOUT } else { REORDERING_MARGIN };
        // So does one that has been descheduled. The connection that it reads first shows that pause as a rise in delay.
        let margin = margin + Duration::from_micros(report.delays.map_or(0, |delays| delays.max_rise).into());
        repairs.apply_report(sender, newest.sent_at - margin);
        let max_hold_time = if controller.is_path_long() { rtt / 2 } else { Duration::ZERO };
        sender.find_late_records(newest.sent_at - (rtt / 4 + margin), max_hold_time);
        let is_alone = (connections.open.len() <= 1 || now >= self.multipath_until) && !report.is_cpu_saturated();
        let spike = report.delays.filter(|_| is_alone).and_then(|delays| find_spike(delays, rtt));
        let spike = spike.filter(|&spike| spike > controller.get_port_delay());
        // A kernel whose slow start lags behind the model holds records for up to an RTT.
        let is_held = |spike| connection == Connection::Interactive || (was_filling && spike < rtt * 3 / 2);
        if let Some(spike) = spike.filter(|&spike| !is_held(spike)) {
            let packet_count = (in_flight / PACKET_SIZE as f64).ceil() as u32;
            sender.suspect_loss(connection, newest.sent_at - spike, oldest.unwrap_or(newest), packet_count);
        }
        if let Some(delays) = report.delays {
            controller.check_kept_rate(&newest, delays);
            controller.seed_baseline(pings, delays);
            controller.update_crowding(now, byte_count, delays, report.is_cpu_saturated());
        }
        let delays = report.delays.filter(|_| spike.is_none());
        if let Some(delays) = delays {
            controller.adapt_burst(report.cpu_use, &newest, delays);
        }
        if let Some(port) = report.port {
            controller.apply_allocation(now, port.record_report(now, byte_count, report.delays));
        }
        controller.record_delivery(now, byte_count, sender.get_oldest_record().map_or(now, |record| record.sent_at));
        let may_be_held = sender.may_hold_records(connection, newest.sent_at, rtt);
        controller.handle_report(now, &newest, delays, may_be_held);
        Ok(())
    }

    /// Corrects the windows, and decides whether the late records are lost.
    pub fn update_kernel_states(
        &mut self,
        now: Instant,
        connections: &mut BulkConnections,
        mut get_state: impl FnMut(Connection) -> Option<KernelState>,
    ) {
        let Self { sender, controller, .. } = self;
        let mut has_loss = false;
        for connection in std::mem::take(&mut sender.stale_connections).iter() {
            // A connection that ends at a proxy says nothing about the rest of the path.
            let is_end_to_end = |state: &KernelState| 2 * state.rtt + MAX_PROCESSING_DELAY > controller.get_path_rtt();
            let state = get_state(connection).filter(is_end_to_end);
            let loss = sender.apply_kernel_state(now, connection, state, controller.is_competing());
            loss.packet_count.into_iter().for_each(|count| controller.count_lost_packets(count));
            // A connection that has failed loses its whole flight too, but delivers nothing.
            let is_heavy = loss.packet_count >= Some(HEAVY_LOSS_COUNT)
                || (loss.packet_count > Some(0) && controller.get_estimate(now).loss_rate > HEAVY_LOSS_RATE);
            if is_heavy && connection == self.reported_connection {
                self.heavy_loss_until = now + HEAVY_LOSS_MEMORY;
            }
            if loss.first_record.is_some() || loss.packet_count > Some(0) {
                self.unreported_loss_count = self.unreported_loss_count.saturating_add(loss.packet_count.unwrap_or(1));
                controller.check_crowding(now, state.map(|state| state.rtt));
            }
            if let Some(record) = loss.first_record {
                controller.record_loss(now, &record);
                has_loss = true;
            }
        }
        if !has_loss {
            return;
        }
        self.multipath_until = now + LOSS_MEMORY;
        // A dial takes seconds on a long path, so a transfer cannot wait until its windows are the limit.
        let is_long_transfer = controller.is_path_long() && self.backlog_bytes >= MIN_TRANSFER_SIZE;
        let count = if is_long_transfer { self.count_long_path_connections() } else { MULTIPATH_COUNT };
        // At a full port, the handshakes would cost a slow link more than its losses do.
        let min_count = if self.controller.is_port_limited() && self.count_fillable_connections() < 2 {
            0
        } else {
            MULTIPATH_COUNT
        };
        connections.request_count(count.min(self.count_fillable_connections()).max(min_count));
    }

    /// Returns whether the bulk connections have stalled. A report has preceded the pong.
    pub fn handle_pong(&mut self, now: Instant, ping_sent_at: Instant, rtt: Duration) -> bool {
        let previous_pong_at = std::mem::replace(&mut self.last_pong_at, now);
        let Some(record) = self.sender.get_oldest_record() else { return false };
        // Pongs come every second while a record is missing. After an outage, TCP's backoff can last as long again.
        let silence = now - previous_pong_at.max(record.sent_at);
        if silence > STALL_TIMEOUT {
            self.backoff_end = now + silence.min(MAX_BACKOFF);
        }
        if record.sent_at >= ping_sent_at {
            return false;
        }
        let delay = Some(self.slowest_delivery.0.saturating_sub(rtt)).filter(|&delay| delay >= MIN_REPAIR_DELAY);
        let repair_time = (REPAIR_FACTOR * delay.unwrap_or_default()).min(MAX_REPAIR_TIME);
        let repair_time = if now < self.heavy_loss_until { MAX_REPAIR_TIME } else { repair_time };
        now > record.sent_at.max(self.backoff_end).max(self.progress_at)
            + (STALL_TIMEOUT + 2 * rtt).max(8 * rtt).max(repair_time)
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Report<'a> {
    pub record_counts: &'a [u16],
    pub delays: Option<Delays>,
    /// At either end.
    pub cpu_use: CpuUse,
    /// At a connector.
    pub port: Option<&'a Membership>,
}

/// Returns a rise in delay that is as long as a retransmission takes.
fn find_spike(delays: Delays, rtt: Duration) -> Option<Duration> {
    let rise = Duration::from_micros(delays.max_rise.into());
    let is_recovery = (rtt * 3 / 4..rtt * 3).contains(&rise) || rise >= MIN_RETRANSMISSION_TIMEOUT;
    (is_recovery && rise > MIN_RETRANSMISSION_DELAY).then_some(rise)
}

impl Report<'_> {
    fn is_cpu_saturated(&self) -> bool {
        self.cpu_use == CpuUse::Saturated
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(100);

    /// Sends 100 records at once. Each second then has a report of `get_count(second)` records, and a pong. Returns the
    /// first second in which the connection counts as stalled.
    fn find_stall_second(get_count: impl Fn(u16) -> u16) -> Option<u16> {
        let (mut outbound, sent_at) = (Outbound::new(RTT), Instant::ZERO + Duration::from_secs(100));
        for sequence in 0..100 {
            let header = RecordHeader { sequence, sent_at: 0, is_report_requested: false };
            outbound.record_sent(sent_at, Connection::Bulk(0), header, PACKET_SIZE, &[0], true);
        }
        (1..=40).find(|&second| {
            let (now, record_counts) = (sent_at + Duration::from_secs(second.into()), &[0, get_count(second)]);
            let report = Report { record_counts, delays: None, cpu_use: CpuUse::Light, port: None };
            outbound.handle_report(now, report, PingBaseline::default(), &BulkConnections::new(true)).unwrap();
            outbound.handle_pong(now, now - RTT, RTT)
        })
    }

    /// Returns whether a record counts as lost once one that was sent `interval_ms` later has arrived.
    fn is_overtaken_record_lost(rtt_ms: u64, interval_ms: u64, max_rise_ms: u32) -> bool {
        is_record_lost(rtt_ms, interval_ms, max_rise_ms, None)
    }

    fn is_record_lost(rtt_ms: u64, interval_ms: u64, max_rise_ms: u32, kernel_state: Option<KernelState>) -> bool {
        let [rtt, interval] = [rtt_ms, interval_ms].map(Duration::from_millis);
        let (mut outbound, sent_at) = (Outbound::new(rtt), Instant::ZERO + Duration::from_secs(100));
        for (index, sent_at) in [(0, sent_at), (1, sent_at + interval)] {
            let header = RecordHeader { sequence: index.into(), sent_at: 0, is_report_requested: false };
            outbound.record_sent(sent_at, Connection::Bulk(index), header, PACKET_SIZE, &[0], true);
        }
        let (now, mut connections) = (sent_at + interval + rtt, BulkConnections::new(true));
        let delays = Some(Delays { min: 0, latest_above_min: 0, max_rise: max_rise_ms * 1000, burst_span: 0 });
        let report = Report { record_counts: &[0, 0, 1], delays, cpu_use: CpuUse::Light, port: None };
        outbound.handle_report(now, report, PingBaseline::default(), &connections).unwrap();
        outbound.update_kernel_states(now, &mut connections, |_| kernel_state);
        outbound.sender.has_lost_record(Connection::Bulk(0))
    }

    #[test]
    fn a_record_that_a_kernel_in_slow_start_holds_for_half_a_long_rtt_is_not_lost() {
        assert!(!is_overtaken_record_lost(700, 350, 0));
        assert!(is_overtaken_record_lost(700, 600, 0));
    }

    #[test]
    fn a_record_that_is_overtaken_during_a_pause_of_the_receiver_is_not_lost() {
        assert!(!is_overtaken_record_lost(40, 30, 30));
        assert!(is_overtaken_record_lost(40, 30, 0) && is_overtaken_record_lost(40, 60, 30));
    }

    #[test]
    fn the_kernel_decides_what_is_lost_unless_its_connection_ends_at_a_proxy() {
        let is_lost = |interval_ms, kernel_rtt_ms, lost_count| {
            let rtt = Duration::from_millis(kernel_rtt_ms);
            let state = KernelState { window_bytes: 14_480, rtt, is_in_slow_start: true, lost_count };
            is_record_lost(100, interval_ms, 0, Some(state))
        };
        assert!(!is_lost(90, 100, 0) && is_lost(1, 100, 1));
        assert!(is_lost(90, 2, 0) && !is_lost(1, 2, 1));
    }

    #[test]
    fn a_connection_is_stalled_only_if_its_backlog_stops_arriving() {
        assert_eq!(find_stall_second(|second| second), None);
        assert_eq!(find_stall_second(|second| second.min(3) + second / 7), None);
        assert_eq!(find_stall_second(|_| 0), Some(3));
        assert_eq!(find_stall_second(|second| second.min(5)), Some(16));
    }
}
