//! Runs controllers against a packet-level model of one router queue, with TCP underneath.
//! The limits guard against regressions in the model. `weir-bench` measures the real targets.

mod model;
mod network;

use self::model::{Scenario, run_scenario};

#[track_caller]
fn check_scenario(scenario: Scenario, max_delay_ms: f64, min_utilization: f64) {
    let outcomes: Vec<_> = (1..=3).map(|seed| run_scenario(&scenario, seed)).collect();
    println!("{outcomes:.2?}");
    for outcome in outcomes {
        let is_met = outcome.p99_delay_ms <= max_delay_ms && outcome.utilization >= min_utilization;
        assert!(is_met && outcome.fairness > 0.5, "{outcome:?}");
    }
}

const HOTEL: Scenario = Scenario {
    rates_mbit: &[5.0],
    rtt_ms: 80,
    queue_ms: 500,
    jitter_ms: 0,
    loss: 0.0,
    shaper_burst_bytes: 0.0,
    route_change: None,
    scheduling_ms: (20.0, 0.5),
    start_times: &[0],
    short_link_count: 0,
    competitor: 0..0,
    keystroke_interval_ms: 30,
    seconds: 30,
    warmup_seconds: 0,
    is_paced: true,
    has_bulk_connection: true,
};
const BACKBONE: Scenario =
    Scenario { rates_mbit: &[100.0], rtt_ms: 50, queue_ms: 100, keystroke_interval_ms: 5, seconds: 20, ..HOTEL };
const SHIP: Scenario =
    Scenario { rates_mbit: &[2.0], rtt_ms: 700, queue_ms: 1000, keystroke_interval_ms: 100, seconds: 120, ..HOTEL };
const CELLULAR: Scenario =
    Scenario { rates_mbit: &[2.0, 20.0], rtt_ms: 60, queue_ms: 300, loss: 0.01, seconds: 40, ..HOTEL };

#[test]
fn backbone_queue_stays_short() {
    check_scenario(BACKBONE, 4.0, 0.9);
}

#[test]
fn backbone_is_shared_by_three_links() {
    check_scenario(Scenario { start_times: &[0, 0, 0], ..BACKBONE }, 8.0, 0.9);
}

#[test]
fn hotel_queue_stays_short() {
    check_scenario(HOTEL, 12.0, 0.9);
}

#[test]
fn socket_that_stays_full_is_polled_with_backoff() {
    let (mut controller, start) = (super::CongestionController::new(), crate::Instant::ZERO);
    controller.record_bulk(start, 1024);
    (0..super::probe::MAX_PROBE_COUNT).for_each(|_| controller.record_probe(start));
    let intervals_ms = [200, 1050, 60_000].map(|stall_ms| {
        let now = start + std::time::Duration::from_millis(stall_ms);
        controller.record_socket_state(now, super::SocketState { unsent_bytes: 1 << 20, ..Default::default() });
        (controller.get_retry_time() - now).as_millis()
    });
    assert!(intervals_ms[0] <= 20 && intervals_ms[1..] == [100, 250], "{intervals_ms:?}");
}

#[test]
fn hotel_queue_fills_without_pacing() {
    assert!(run_scenario(&Scenario { is_paced: false, ..HOTEL }, 1).p99_delay_ms > 450.0);
}

#[test]
fn hotel_is_shared_by_links_that_start_together() {
    check_scenario(Scenario { start_times: &[0, 0], ..HOTEL }, 25.0, 0.9);
}

#[test]
fn hotel_is_shared_with_late_links() {
    check_scenario(Scenario { start_times: &[0, 5, 11], seconds: 45, ..HOTEL }, 35.0, 0.9);
}

#[test]
fn ship_queue_stays_short() {
    check_scenario(SHIP, 30.0, 0.9);
}

#[test]
fn ship_is_shared_by_links_that_start_together() {
    check_scenario(Scenario { start_times: &[0, 0], ..SHIP }, 60.0, 0.9);
}

/// A relay's own network port: the links must not take each other for foreign traffic and fill its deep queue.
#[test]
fn port_with_a_hundred_links_keeps_a_bounded_queue() {
    let port = Scenario { rates_mbit: &[1300.0], rtt_ms: 3, queue_ms: 3000, scheduling_ms: (30.0, 5.0), ..BACKBONE };
    check_scenario(Scenario { short_link_count: 100, ..port }, 100.0, 0.9);
}

/// One cell takes 70 ms.
#[test]
fn narrowband_queue_stays_below_a_second() {
    let scenario = Scenario { rates_mbit: &[0.128], rtt_ms: 600, queue_ms: 5000, keystroke_interval_ms: 400, ..SHIP };
    check_scenario(scenario, 1000.0, 0.9);
}

#[test]
fn long_path_is_filled() {
    check_scenario(Scenario { rtt_ms: 200, seconds: 60, ..BACKBONE }, 10.0, 0.92);
}

#[test]
fn multi_gigabit_path_is_filled() {
    check_scenario(Scenario { rates_mbit: &[5000.0], rtt_ms: 250, warmup_seconds: 10, ..BACKBONE }, 20.0, 0.95);
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    check_scenario(Scenario { rates_mbit: &[30.0], rtt_ms: 30, jitter_ms: 8, ..HOTEL }, 25.0, 0.8);
}

#[test]
fn hosts_that_stall_half_of_the_time_fill_the_link() {
    check_scenario(Scenario { scheduling_ms: (4.0, 4.0), ..BACKBONE }, 35.0, 0.82);
}

/// A shaper passes bursts at line rate, so the start overshoots.
#[test]
fn token_bucket_shaper_keeps_a_short_queue_after_the_start() {
    check_scenario(Scenario { shaper_burst_bytes: 30_000.0, warmup_seconds: 3, ..HOTEL }, 60.0, 0.9);
}

/// A drop to a tenth leaves one bandwidth-delay product in the queue, which takes 540 ms to drain.
#[test]
fn rate_steps_are_followed_under_loss() {
    check_scenario(CELLULAR, 750.0, 0.88);
}

/// The link carries nothing for 5 s of every 10.
#[test]
fn outage_is_not_taken_for_a_queue() {
    check_scenario(Scenario { rates_mbit: &[10.0, 0.0], rtt_ms: 20, seconds: 35, ..HOTEL }, 5100.0, 0.955);
}

#[test]
fn bulk_connection_keeps_losses_away_from_keystrokes() {
    let lossy = Scenario { rates_mbit: &[20.0], loss: 0.001, ..CELLULAR };
    assert!(run_scenario(&Scenario { has_bulk_connection: false, ..lossy.clone() }, 1).p99_delay_ms > 40.0);
    check_scenario(lossy, 15.0, 0.9);
}

#[test]
fn longer_route_becomes_the_base_delay() {
    check_scenario(Scenario { route_change: Some((5, 30)), seconds: 45, warmup_seconds: 18, ..HOTEL }, 20.0, 0.9);
}

/// A link that kept pacing would get 6%, with its keystrokes. The model's TCP gains on an earlier flow only slowly.
#[test]
fn link_competes_with_cubic_whichever_starts_first() {
    for competitor in [-20..60, 0..60, 10..60] {
        check_scenario(Scenario { competitor, seconds: 60, warmup_seconds: 20, ..HOTEL }, 550.0, 0.15);
    }
}

#[test]
fn link_does_not_fill_a_deep_queue_after_the_competitor_has_left() {
    let scenario = Scenario { queue_ms: 5000, competitor: 0..8, seconds: 40, warmup_seconds: 16, ..HOTEL };
    check_scenario(scenario, 1000.0, 0.8);
}

#[test]
fn pacing_resumes_after_the_competitor_has_left() {
    check_scenario(Scenario { competitor: 0..15, seconds: 45, warmup_seconds: 30, ..HOTEL }, 20.0, 0.9);
}
