//! Runs controllers against a packet-level model of one router queue, with TCP's slow start underneath.
//! The limits guard against regressions in the model. `weir-bench` measures the real targets.

use std::{collections::VecDeque, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{CELL_SIZE, CongestionController};
use crate::Instant;

const STEP_MICROS: u64 = 50;
const TIMER_MICROS: u64 = 1000;
const PACKET_SIZE: u64 = 1448;
const PING_SIZE: u64 = 40;
const PACKET_OVERHEAD: u64 = 52 + 11;
const IDLE_MICROS: u64 = 5_000_000;

#[derive(Clone, Copy)]
struct Scenario {
    rates_mbit: &'static [f64],
    rtt_ms: u64,
    jitter_ms: u64,
    /// When each link starts its transfer, in seconds.
    start_times: &'static [u64],
    keystroke_interval_ms: u64,
    seconds: u64,
}

#[derive(Debug)]
struct Outcome {
    p99_delay_ms: f64,
    busy_fraction: f64,
    /// The smallest share of the last third of the run, over an equal share.
    fairness: f64,
}

#[derive(Default)]
struct Kernel {
    backlog: u64,
    window_packets: u64,
    /// When the acknowledgement of each packet in flight arrives.
    acknowledgements: VecDeque<u64>,
}

struct Sender {
    controller: CongestionController,
    kernel: Kernel,
    /// Arrival time, `sent_at` and `received_at`.
    pongs: VecDeque<(u64, u64, u64)>,
    late_bytes: u64,
}

struct Router {
    bytes_per_micro: f64,
    free_at: f64,
    busy_micros: f64,
    last_arrival: u64,
    rng: StdRng,
    scenario: Scenario,
}

impl Router {
    /// Returns when the packet reaches the receiver.
    fn send_packet(&mut self, now: u64, size: u64) -> u64 {
        let duration = (size + PACKET_OVERHEAD) as f64 / self.bytes_per_micro;
        self.free_at = self.free_at.max(now as f64) + duration;
        self.busy_micros += duration;
        let jitter = self.rng.random_range(0..=self.scenario.jitter_ms * 1000 + 100);
        self.last_arrival = self.last_arrival.max(self.free_at as u64 + self.scenario.rtt_ms * 500 + jitter);
        self.last_arrival
    }
}

impl Sender {
    fn run_kernel(&mut self, now: u64, router: &mut Router) {
        let kernel = &mut self.kernel;
        while kernel.acknowledgements.pop_front_if(|arrival| *arrival <= now).is_some() {
            kernel.window_packets += u64::from(kernel.window_packets < 2 * (kernel.acknowledgements.len() as u64 + 1));
        }
        while kernel.backlog > 0 && (kernel.acknowledgements.len() as u64) < kernel.window_packets {
            let size = kernel.backlog.min(PACKET_SIZE);
            kernel.backlog -= size;
            kernel.acknowledgements.push_back(router.send_packet(now, size) + router.scenario.rtt_ms * 500);
        }
        self.controller.record_socket_backlog(Instant::from_micros(now), kernel.backlog as usize);
    }

    fn send_ping(&mut self, now: u64, router: &mut Router) {
        self.controller.record_probe(Instant::from_micros(now));
        let received_at = router.send_packet(now, PING_SIZE);
        self.pongs.push_back((received_at + router.scenario.rtt_ms * 500, now, received_at + 123_456_789));
    }

    /// Returns the bytes sent.
    fn send_burst(&mut self, now: u64, router: &mut Router) -> u64 {
        let time = Instant::from_micros(now);
        let allowance = match self.controller.get_allowance(time) {
            usize::MAX if self.kernel.backlog > 16_384 => 0,
            allowance => allowance.min(4 * self.controller.get_burst_size()) / CELL_SIZE * CELL_SIZE,
        };
        if allowance > 0 {
            self.controller.record_bulk(time, allowance);
            self.kernel.backlog += allowance as u64;
        }
        self.controller.record_limit(time, true);
        self.run_kernel(now, router);
        if self.controller.is_probe_due(time, true) {
            self.send_ping(now, router);
        }
        allowance as u64
    }
}

fn run_scenario(scenario: Scenario, seed: u64) -> Outcome {
    let mut rng = StdRng::seed_from_u64(seed);
    let origin = rng.random_range(100..108) * 1_000_000;
    let (start, end) = (origin + IDLE_MICROS, origin + IDLE_MICROS + scenario.seconds * 1_000_000);
    let router_rng = StdRng::seed_from_u64(seed + 1);
    let mut router =
        Router { bytes_per_micro: 1.0, free_at: 0.0, busy_micros: 0.0, last_arrival: 0, rng: router_rng, scenario };
    let create_sender = |_| Sender {
        controller: CongestionController::new(),
        kernel: Kernel { window_packets: 10, ..Kernel::default() },
        pongs: VecDeque::new(),
        late_bytes: 0,
    };
    let mut senders: Vec<_> = scenario.start_times.iter().map(create_sender).collect();
    let mut delays = Vec::new();
    for now in (origin..end).step_by(STEP_MICROS as usize) {
        let step_index = (now.saturating_sub(start) / 5_000_000) as usize;
        let bytes_per_micro = scenario.rates_mbit[step_index % scenario.rates_mbit.len()] / 8.0;
        router.free_at = now as f64 + (router.free_at - now as f64) * router.bytes_per_micro / bytes_per_micro;
        router.bytes_per_micro = bytes_per_micro;
        if now == start {
            router.busy_micros = 0.0;
        }
        if now >= start && rng.random_ratio(STEP_MICROS as u32, scenario.keystroke_interval_ms as u32 * 1000) {
            delays.push((router.free_at - now as f64).max(0.0) / 1000.0);
            router.send_packet(now, CELL_SIZE as u64);
            senders[0].controller.record_interactive(Instant::from_micros(now), CELL_SIZE);
        }
        for (index, sender) in senders.iter_mut().enumerate() {
            sender.run_kernel(now, &mut router);
            let mut is_awake = (now + index as u64 * 3 * STEP_MICROS).is_multiple_of(TIMER_MICROS);
            while let Some((_, sent_at, received_at)) = sender.pongs.pop_front_if(|(arrival, ..)| *arrival <= now) {
                sender.controller.handle_pong(Instant::from_micros(now), Instant::from_micros(sent_at), received_at);
                is_awake = true;
            }
            if now < start + scenario.start_times[index] * 1_000_000 {
                if now.is_multiple_of(Duration::from_secs(2).as_micros() as u64) {
                    sender.send_ping(now, &mut router);
                }
            } else if is_awake {
                let byte_count = sender.send_burst(now, &mut router);
                sender.late_bytes += if now > end - (end - start) / 3 { byte_count } else { 0 };
            }
        }
    }
    delays.sort_by(f64::total_cmp);
    let shares = senders.iter().map(|sender| sender.late_bytes as f64);
    Outcome {
        p99_delay_ms: delays[delays.len() * 99 / 100],
        busy_fraction: router.busy_micros / (end - start) as f64,
        fairness: shares.clone().fold(f64::MAX, f64::min) * senders.len() as f64 / shares.sum::<f64>(),
    }
}

#[track_caller]
fn check_scenario(scenario: Scenario, max_delay_ms: f64, min_busy_fraction: f64) {
    let outcomes: Vec<_> = (1..=3).map(|seed| run_scenario(scenario, seed)).collect();
    println!("{outcomes:.2?}");
    for outcome in outcomes {
        let is_met = outcome.p99_delay_ms <= max_delay_ms && outcome.busy_fraction >= min_busy_fraction;
        assert!(is_met && outcome.fairness > 0.5, "{outcome:?}");
    }
}

const HOTEL: Scenario = Scenario {
    rates_mbit: &[5.0],
    rtt_ms: 80,
    jitter_ms: 0,
    start_times: &[0],
    keystroke_interval_ms: 30,
    seconds: 30,
};
const BACKBONE: Scenario =
    Scenario { rates_mbit: &[100.0], rtt_ms: 50, keystroke_interval_ms: 5, seconds: 20, ..HOTEL };
const SHIP: Scenario = Scenario { rates_mbit: &[2.0], rtt_ms: 700, keystroke_interval_ms: 100, seconds: 120, ..HOTEL };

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
    check_scenario(HOTEL, 20.0, 0.9);
}

#[test]
fn hotel_is_shared_by_links_that_start_together() {
    check_scenario(Scenario { start_times: &[0, 0], ..HOTEL }, 28.0, 0.9);
}

#[test]
fn hotel_is_shared_with_late_links() {
    check_scenario(Scenario { start_times: &[0, 5, 11], seconds: 45, ..HOTEL }, 45.0, 0.9);
}

#[test]
fn ship_queue_stays_short() {
    check_scenario(SHIP, 50.0, 0.9);
}

#[test]
fn ship_is_shared_by_links_that_start_together() {
    check_scenario(Scenario { start_times: &[0, 0], ..SHIP }, 170.0, 0.9);
}

#[test]
fn long_path_is_filled() {
    check_scenario(Scenario { rtt_ms: 200, seconds: 60, ..BACKBONE }, 10.0, 0.92);
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    check_scenario(Scenario { rates_mbit: &[30.0], rtt_ms: 30, jitter_ms: 8, ..HOTEL }, 25.0, 0.8);
}

/// A drop to a tenth leaves one bandwidth-delay product in the queue, which takes 540 ms to drain.
#[test]
fn rate_steps_are_followed() {
    check_scenario(Scenario { rates_mbit: &[2.0, 20.0], rtt_ms: 60, seconds: 40, ..HOTEL }, 900.0, 0.8);
}
