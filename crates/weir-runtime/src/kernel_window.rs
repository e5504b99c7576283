//! Keeps the kernel's congestion window from limiting a link where the pacer should, mostly after random loss.
//! `journal/congestion-control.md` has the measurements.

use std::time::Duration;

use weir_proto::{Instant, link::Competition};
use weir_transport::platform::TcpState;

const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A loss ends the interactive connection's slow start only above this window. Reno would keep about 12 packets at 1%
/// loss, however small they are, and keystrokes would wait behind pings and credit for a round trip.
const MIN_INTERACTIVE_PACKETS: u32 = 64;
/// BBR stops for 200 ms every 10 s to measure the RTT, unless it has been restarted. The pacer's drains do that already.
const BBR_RESTART_INTERVAL: Duration = Duration::from_secs(8);
/// More loss than this is congestion that the pacer does not see, so the kernel is left to deal with it.
const MAX_RANDOM_LOSS_RATE: f32 = 0.05;
/// The loss rate is averaged over about this many packets.
const LOSS_MEMORY_PACKETS: f32 = 2000.0;

/// A change to a socket's congestion control.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Adjustment {
    RestartSlowStart,
    RestartBbr,
}

#[derive(Default)]
pub(crate) struct KernelWindow {
    check_at: Instant,
    bbr_started_at: Option<Instant>,
    has_lost_packet: bool,
    /// The socket's running totals at the last check.
    sent_packet_count: u32,
    resent_packet_count: u32,
    /// Decaying totals of the packets that were sent and resent while the path had no long queue.
    recent_sent_count: f32,
    recent_resent_count: f32,
}

impl KernelWindow {
    /// Always false for the interactive connection.
    pub fn has_lost_packet(&self) -> bool {
        self.has_lost_packet
    }

    pub fn get_loss_rate(&self) -> f32 {
        // The constant keeps the first loss of a connection from counting as a high rate.
        self.recent_resent_count / (self.recent_sent_count + 200.0)
    }

    pub fn take_due_check(&mut self, now: Instant) -> bool {
        let is_due = now >= self.check_at;
        if is_due {
            self.check_at = now + CHECK_INTERVAL;
        }
        is_due
    }

    pub fn check_interactive(&mut self, state: TcpState) -> Option<Adjustment> {
        self.update_loss_rate(state);
        let is_too_small = state.has_threshold && state.window_packets < MIN_INTERACTIVE_PACKETS;
        (is_too_small && !state.has_timed_out && self.get_loss_rate() < MAX_RANDOM_LOSS_RATE)
            .then_some(Adjustment::RestartSlowStart)
    }

    pub fn check_bulk(&mut self, now: Instant, state: TcpState, competition: Competition) -> Option<Adjustment> {
        self.update_loss_rate(state);
        self.has_lost_packet |= state.has_threshold;
        if competition != Competition::Absent {
            // Reno alone would take minutes to win its share from a flow that has filled the queue. BBR's share depends
            // on the window and the minimum RTT that it happens to start with.
            let must_grow = competition == Competition::Losing && state.has_threshold && !state.has_timed_out;
            return (self.bbr_started_at.take().is_some() || must_grow).then_some(Adjustment::RestartSlowStart);
        }
        let is_due = self.bbr_started_at.map_or(self.has_lost_packet, |started_at| {
            let is_uncongested = !has_long_queue(state) && self.get_loss_rate() < MAX_RANDOM_LOSS_RATE;
            is_uncongested && now - started_at >= BBR_RESTART_INTERVAL
        });
        is_due.then(|| {
            self.bbr_started_at = Some(now);
            Adjustment::RestartBbr
        })
    }

    fn update_loss_rate(&mut self, state: TcpState) {
        let take_increase =
            |total: u32, previous: &mut u32| total.wrapping_sub(std::mem::replace(previous, total)) as f32;
        let sent_count = take_increase(state.sent_packet_count, &mut self.sent_packet_count);
        let resent_count = take_increase(state.resent_packet_count, &mut self.resent_packet_count);
        if !has_long_queue(state) && !state.has_timed_out {
            let decay = (-sent_count / LOSS_MEMORY_PACKETS).exp();
            self.recent_sent_count = self.recent_sent_count * decay + sent_count;
            self.recent_resent_count = self.recent_resent_count * decay + resent_count;
        }
    }
}

fn has_long_queue(state: TcpState) -> bool {
    state.rtt > 2 * state.min_rtt + Duration::from_millis(10)
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(60);

    /// The state after 1,000 packets, of which `resent_packet_count` were lost.
    fn create_state(resent_packet_count: u32) -> TcpState {
        let state = TcpState { has_threshold: true, window_packets: 6, rtt: RTT, min_rtt: RTT, ..TcpState::default() };
        TcpState { sent_packet_count: 1000, resent_packet_count, ..state }
    }

    #[test]
    fn only_a_small_interactive_window_after_random_loss_is_reopened() {
        let check = |state| KernelWindow::default().check_interactive(state);
        assert_eq!(check(create_state(10)), Some(Adjustment::RestartSlowStart));
        assert_eq!(check(create_state(100)), None);
        assert_eq!(check(TcpState { window_packets: MIN_INTERACTIVE_PACKETS, ..create_state(10) }), None);
        assert_eq!(check(TcpState { has_timed_out: true, ..create_state(10) }), None);
        assert_eq!(check(TcpState { has_threshold: false, ..create_state(0) }), None);
    }

    #[test]
    fn bbr_starts_at_the_first_loss_and_restarts_only_without_congestion() {
        let check_later = |state: TcpState| {
            let mut window = KernelWindow::default();
            let mut check = |time, state| window.check_bulk(Instant::ZERO + time, state, Competition::Absent);
            assert_eq!(check(Duration::ZERO, TcpState::default()), None);
            assert_eq!(check(Duration::ZERO, state), Some(Adjustment::RestartBbr));
            assert_eq!(check(RTT, state), None);
            check(BBR_RESTART_INTERVAL, state)
        };
        assert_eq!(check_later(create_state(10)), Some(Adjustment::RestartBbr));
        assert_eq!(check_later(create_state(100)), None);
        assert_eq!(check_later(TcpState { rtt: 5 * RTT, ..create_state(10) }), None);
    }

    #[test]
    fn a_competing_link_leaves_bbr_and_restarts_slow_start_while_it_is_losing() {
        let mut window = KernelWindow::default();
        let mut check = |competition| window.check_bulk(Instant::ZERO, create_state(10), competition);
        assert_eq!(check(Competition::Absent), Some(Adjustment::RestartBbr));
        assert_eq!(check(Competition::Even), Some(Adjustment::RestartSlowStart));
        assert_eq!(check(Competition::Even), None);
        assert_eq!(check(Competition::Losing), Some(Adjustment::RestartSlowStart));
        assert_eq!(check(Competition::Absent), Some(Adjustment::RestartBbr));
    }
}
