//! Measures how much worse than normal this relay's links are, and decides whether the relay itself is the cause.
//!
//! The measure is what a keystroke would suffer: the tail of the pongs' delay above the lowest RTT, which loss, a queue
//! and a stuttering host all raise. Heartbeats are too few to judge by, so a link with a late pong is probed on every
//! tick. A relay is degraded only if that delay is well above the other relays'. A healthy network sends no extra packet. `journal/link-health.md` has the alternatives.

use std::{collections::BTreeMap, time::Duration};

use weir_directory::{Name, health::Impairment};

use super::CircuitSide;
use crate::{Instant, link::Link, time::WindowedMinimum};

/// A longer route counts as an impairment for one to two such windows. The published RTTs have shown it long before.
const NORMAL_RTT_WINDOW: Duration = Duration::from_secs(600);
const SAMPLE_COUNT: usize = 64;
/// The tail is the third worst sample, about the 95th percentile, so that one or two hiccups mean nothing.
const TAIL_RANK: usize = 3;
/// Thresholds are pairs: an impairment starts at the first value and lasts down to the second.
const DELAY_THRESHOLDS_MS: (u16, u16) = (40, 25);
const LOSS_THRESHOLDS_PERMILLE: (u16, u16) = (10, 3);
/// Of the jitter that is normal in the network.
const JITTER_THRESHOLDS_PERCENT: (u32, u32) = (250, 200);
/// The same for a delay that stands: each of the last samples has half of that jitter. Stalls leave some pongs on time.
const STANDING_THRESHOLDS_PERCENT: (u32, u32) = (125, 110);
const STANDING_SAMPLE_COUNT: usize = 6;
/// A longer route rarely adds as much to most of the nearest links, and a mark would then refuse opens.
const QUEUE_THRESHOLDS_MS: (u16, u16) = (300, 200);
/// A queue is measured from the lowest delay of one to two such windows, so a longer route counts as one for no longer.
const QUEUE_WINDOW: Duration = Duration::from_secs(30);
/// A longer route's delay is constant, and a queue's is not.
const MIN_QUEUE_VARIATION_MS: u16 = 150;
const LOAD_THRESHOLDS_PERCENT: (u8, u8) = (90, 75);
/// The score of a backlog rises by 1 in each tick that has one, up to the first value, and otherwise falls by 1.
const BACKLOG_THRESHOLDS: (u8, u8) = (20, 1);
/// Fewer clients would fill any link, and reporting that would only chase them from one relay to the next.
pub(super) const MIN_CONTENDING_COUNT: usize = 4;
/// The relay judges itself by this many of its nearest links, whose routes are the least likely to be at fault.
const PANEL_SIZE: usize = 6;
const MAX_PROBES_PER_TICK: usize = 16;
/// Once a link is degraded, this rate makes its recovery take about 30 s.
const DEGRADED_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A report of loss drives away the traffic that has shown it, so it lasts until the probes can show that loss instead.
const IDLE_LOSS_LIFETIME: Duration = Duration::from_secs(10);
/// Longer than a redial takes, so that a link that keeps failing keeps its record.
const RECORD_LIFETIME: Duration = Duration::from_secs(30);

fn passes_threshold<T: Ord>(value: T, has_passed: bool, (start, end): (T, T)) -> bool {
    value >= if has_passed { end } else { start }
}

/// Returns the delay above which something is worse than its alternatives, which have `jitter`.
fn get_threshold(jitter: Duration, standing_ms: u16, has_passed: bool) -> Duration {
    let is_standing = 2 * Duration::from_millis(standing_ms.into()) > jitter;
    let (start, end) = if is_standing { STANDING_THRESHOLDS_PERCENT } else { JITTER_THRESHOLDS_PERCENT };
    jitter * if has_passed { end } else { start } / 100
}

/// Whether something has had a backlog for seconds.
#[derive(Debug, Default)]
struct Backlog {
    score: u8,
    is_persistent: bool,
}

impl Backlog {
    fn record_tick(&mut self, has_backlog: bool) {
        self.score =
            if has_backlog { (self.score + 1).min(BACKLOG_THRESHOLDS.0) } else { self.score.saturating_sub(1) };
        self.is_persistent = passes_threshold(self.score, self.is_persistent, BACKLOG_THRESHOLDS);
    }
}

/// One tick's view of the links to one neighbor.
#[derive(Debug, Clone, Copy)]
pub(super) struct LinkSample {
    /// When the slowest recent pong arrived, its RTT, and the link's lowest RTT.
    pong: Option<((Instant, Duration), Duration)>,
    bytes_per_second: u64,
    lost_bytes_per_second: f64,
    waiting_count: usize,
}

impl LinkSample {
    pub fn new(now: Instant, link: &Link<CircuitSide>) -> Self {
        let estimate = link.get_estimate(now);
        let bytes_per_second = estimate.delivered_bytes_per_second;
        Self {
            pong: link.get_slowest_pong().zip(link.min_rtt()),
            bytes_per_second,
            lost_bytes_per_second: f64::from(estimate.loss_rate.max(link.segment_loss.get_rate()))
                * bytes_per_second as f64,
            waiting_count: if bytes_per_second > 0 { link.count_backlogged_accounts() } else { 0 },
        }
    }

    /// Adds another worker's link to the same neighbor.
    pub fn add_sample(&mut self, other: &Self) {
        self.pong = self.pong.or(other.pong);
        self.bytes_per_second += other.bytes_per_second;
        self.lost_bytes_per_second += other.lost_bytes_per_second;
        self.waiting_count += other.waiting_count;
    }
}

/// What is known of the way to one neighbor, across its links.
#[derive(Debug)]
struct Record {
    normal_rtt: WindowedMinimum,
    /// A ring of delays above `normal_rtt`.
    delays_ms: [u16; SAMPLE_COUNT],
    next_index: usize,
    sampled_at: Instant,
    probed_at: Instant,
    /// When the link last carried paced traffic.
    busy_at: Instant,
    /// Some sample is late, so the link is probed.
    is_suspect: bool,
    /// The worst sample. It rises before the tail does, so a delay that all relays have is normal before any is judged by it.
    peak_ms: u16,
    /// The best of the latest samples.
    standing_ms: u16,
    /// The best sample of the last `QUEUE_WINDOW`.
    base_delay: WindowedMinimum,
    /// `standing_ms` above `base_delay`.
    queue_ms: u16,
    backlog: Backlog,
    /// The accounts that wait now, if the link carries bulk traffic.
    waiting_count: Option<usize>,
    impairment: Impairment,
}

impl Record {
    fn new(now: Instant) -> Self {
        let (normal_rtt, next_index, probed_at, is_suspect, backlog, waiting_count, impairment) = Default::default();
        let delays_ms = [0; SAMPLE_COUNT];
        Self {
            normal_rtt,
            delays_ms,
            next_index,
            sampled_at: now,
            busy_at: now,
            probed_at,
            is_suspect,
            peak_ms: 0,
            standing_ms: 0,
            base_delay: WindowedMinimum::default(),
            queue_ms: 0,
            backlog,
            waiting_count,
            impairment,
        }
    }

    fn add_sample(&mut self, now: Instant, rtt: Duration, min_rtt: Duration) {
        let delay = rtt.saturating_sub(self.normal_rtt.update(now, min_rtt, NORMAL_RTT_WINDOW));
        self.delays_ms[self.next_index] = delay.as_millis().try_into().unwrap_or(u16::MAX);
        self.next_index = (self.next_index + 1) % SAMPLE_COUNT;
        let mut delays_ms = self.delays_ms;
        let latest = delays_ms.iter().cycle().skip(self.next_index + SAMPLE_COUNT - STANDING_SAMPLE_COUNT);
        self.standing_ms = latest.take(STANDING_SAMPLE_COUNT).copied().min().unwrap_or(0);
        let base_delay = self.base_delay.update(now, delay, QUEUE_WINDOW);
        self.queue_ms = self.standing_ms.saturating_sub(base_delay.as_millis().try_into().unwrap_or(u16::MAX));
        self.peak_ms = delays_ms.into_iter().max().unwrap_or(0);
        self.is_suspect = self.peak_ms >= DELAY_THRESHOLDS_MS.0;
        let tail_ms = *delays_ms.select_nth_unstable(SAMPLE_COUNT - TAIL_RANK).1;
        let is_slow = passes_threshold(tail_ms, self.impairment.extra_delay_ms > 0, DELAY_THRESHOLDS_MS);
        self.impairment.extra_delay_ms = if is_slow { tail_ms } else { 0 };
    }

    fn record_link(&mut self, now: Instant, link: &LinkSample) {
        if let Some(((answered_at, rtt), min_rtt)) = link.pong
            && answered_at > self.sampled_at
        {
            self.sampled_at = answered_at;
            self.add_sample(now, rtt, min_rtt);
        }
        let rate = link.bytes_per_second;
        // The estimate of loss stops at its last value when the transfers end.
        self.busy_at = if rate > 0 { now } else { self.busy_at };
        let loss_permille = match rate {
            0 if now - self.busy_at < IDLE_LOSS_LIFETIME => self.impairment.loss_permille,
            0 => 0,
            _ => (link.lost_bytes_per_second * 1000.0 / rate as f64) as u16,
        };
        let is_lossy = passes_threshold(loss_permille, self.impairment.loss_permille > 0, LOSS_THRESHOLDS_PERMILLE);
        self.impairment.loss_permille = if is_lossy { loss_permille } else { 0 };
        self.waiting_count = (rate > 0).then_some(link.waiting_count);
        self.backlog.record_tick(self.waiting_count >= Some(MIN_CONTENDING_COUNT));
        self.impairment.saturated_kbit_s = self.backlog.is_persistent.then(|| to_kbit_s(rate));
    }
}

fn to_kbit_s(bytes_per_second: u64) -> u32 {
    (bytes_per_second / 125).try_into().unwrap_or(u32::MAX)
}

/// What the relay as a whole is doing.
#[derive(Debug, Clone, Copy)]
pub(super) struct Workload {
    pub load_percent: u8,
    pub account_count: usize,
    pub forwarded_bytes_per_second: u64,
}

#[derive(Debug, Default)]
pub(super) struct HealthMonitor {
    records: BTreeMap<Name, Record>,
    panel: Vec<Name>,
    load: Backlog,
    /// Several clients' paced cells wait on its links. Without that, a delay is not this relay's queue.
    demand: Backlog,
    /// That of most relays, by their statuses.
    pub normal_jitter: Duration,
    /// Before `normal_jitter` is subtracted.
    pub measured_impairment: Impairment,
    /// Every recent pong on most of the nearest links has waited in a queue of Weir's traffic, whatever other relays suffer.
    pub has_standing_queue: bool,
    impairment: Impairment,
}

impl HealthMonitor {
    /// Takes one tick's view of the link to `peer`.
    pub fn record_link(&mut self, now: Instant, peer: &Name, link: &LinkSample) {
        match self.records.get_mut(peer) {
            Some(record) => record.record_link(now, link),
            None => _ = self.records.insert(peer.clone(), Record::new(now)),
        }
    }

    /// Forgets the neighbors that are gone, and chooses the panel.
    pub fn review_records(&mut self, now: Instant) {
        self.records.retain(|_, record| now - record.sampled_at < RECORD_LIFETIME);
        let mut by_rtt: Vec<_> =
            self.records.iter().filter_map(|(name, it)| Some((it.normal_rtt.get()?, name))).collect();
        by_rtt.sort_unstable();
        self.panel = by_rtt.into_iter().take(PANEL_SIZE).map(|(_, name)| name.clone()).collect();
    }

    /// Ends a tick, and returns the neighbors to ping.
    pub fn finish_tick(&mut self, now: Instant, workload: Workload) -> Vec<Name> {
        let is_busy = passes_threshold(workload.load_percent, self.load.is_persistent, LOAD_THRESHOLDS_PERCENT);
        self.load.record_tick((is_busy && workload.account_count >= MIN_CONTENDING_COUNT) || self.is_port_full());
        self.measured_impairment = Impairment {
            extra_delay_ms: self.get_common_value(|it| it.impairment.extra_delay_ms),
            loss_permille: self.get_common_value(|it| it.impairment.loss_permille),
            saturated_kbit_s: self.load.is_persistent.then(|| to_kbit_s(workload.forwarded_bytes_per_second)),
        };
        let was_slow = self.impairment.extra_delay_ms > 0 || self.impairment.loss_permille > 0;
        let standing_ms = self.get_common_value(|it| it.standing_ms);
        let waiting_count: usize = self.records.values().filter_map(|record| record.waiting_count).sum();
        self.demand.record_tick(waiting_count >= MIN_CONTENDING_COUNT);
        let queue_ms = self.get_common_value(|it| it.queue_ms);
        self.has_standing_queue = passes_threshold(queue_ms, self.has_standing_queue, QUEUE_THRESHOLDS_MS)
            && self.measured_impairment.extra_delay_ms.saturating_sub(standing_ms) >= MIN_QUEUE_VARIATION_MS
            && self.demand.is_persistent;
        let threshold = get_threshold(self.normal_jitter, standing_ms, was_slow);
        self.impairment = self.measured_impairment.subtract_normal(self.normal_jitter, threshold);
        self.select_probes(now)
    }

    pub fn get_jitter_ms(&self) -> u16 {
        self.get_common_value(|it| it.peak_ms)
    }

    /// Returns the highest value that three quarters of the panel reach. One link cannot show which end is at fault.
    fn get_common_value(&self, get_value: impl Fn(&Record) -> u16) -> u16 {
        let mut values: Vec<_> = self.panel.iter().map(|name| get_value(&self.records[name])).collect();
        values.sort_unstable();
        if values.len() < 2 { 0 } else { values[values.len() / 4] }
    }

    /// One full link may be a narrow route or the peer's port. Most of the busy ones at once are this relay's port.
    fn is_port_full(&self) -> bool {
        let waiting_counts = self.records.values().filter_map(|record| record.waiting_count);
        let full_count = waiting_counts.clone().filter(|&count| count > 0).count();
        full_count >= (waiting_counts.clone().count() / 2 + 1).max(2)
            && waiting_counts.sum::<usize>() >= MIN_CONTENDING_COUNT
    }

    fn select_probes(&mut self, now: Instant) -> Vec<Name> {
        let suspect_count = self.records.values().filter(|record| record.is_suspect).count();
        if suspect_count == 0 {
            return Vec::new();
        }
        let mut candidates: Vec<_> = (self.records.iter_mut())
            .map(|(name, record)| (self.panel.contains(name), name, record))
            .filter(|(is_in_panel, _, record)| match record.impairment.extra_delay_ms {
                0 => record.is_suspect || *is_in_panel,
                _ => now - record.probed_at >= DEGRADED_PROBE_INTERVAL,
            })
            .collect();
        candidates.sort_by_key(|(is_in_panel, _, record)| (!is_in_panel, record.probed_at));
        let start_probe = |(_, name, record): (bool, &Name, &mut Record)| {
            record.probed_at = now;
            name.clone()
        };
        candidates.into_iter().take(MAX_PROBES_PER_TICK).map(start_probe).collect()
    }

    pub fn impairment(&self) -> Impairment {
        self.impairment
    }

    /// Leaves out what this relay's own jitter explains, or that of most relays.
    pub fn select_degraded_links(&self) -> impl Iterator<Item = (&Name, Impairment)> {
        let jitter = self.normal_jitter.max(Duration::from_millis(self.get_jitter_ms().into()));
        let judge_link = move |record: &Record| {
            record.impairment.subtract_normal(self.normal_jitter, get_threshold(jitter, record.standing_ms, false))
        };
        self.records.iter().map(move |(name, record)| (name, judge_link(record))).filter(|(_, it)| it.is_degraded())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const TICK: Duration = Duration::from_millis(100);
    const NORMAL_RTT: Duration = Duration::from_millis(20);

    /// Runs a busy relay whose links get the delay of `draw_delay_ms`, a function of the time since the change, for
    /// 5 minutes. Returns the times since the change at which it has found a standing queue.
    fn list_queue_times(seed: u64, draw_delay_ms: impl Fn(Duration, &mut StdRng) -> u64) -> Vec<Duration> {
        let (rng, mut monitor) = (&mut StdRng::seed_from_u64(seed), HealthMonitor::default());
        let peers: Vec<Name> = (0..PANEL_SIZE).map(|index| format!("relay-{index}").parse().unwrap()).collect();
        let (start, calm_tick_count) = (Instant::ZERO + Duration::from_secs(10_000), rng.random_range(100..700));
        let (changed_at, mut queue_times) = (start + TICK * calm_tick_count, Vec::new());
        for now in (0..calm_tick_count + 3000).map(|index| start + TICK * index) {
            for peer in &peers {
                let delay_ms = if now < changed_at { 0 } else { draw_delay_ms(now - changed_at, rng) };
                let pong = Some(((now, NORMAL_RTT + Duration::from_millis(delay_ms)), NORMAL_RTT));
                let sample =
                    LinkSample { pong, bytes_per_second: 1 << 20, lost_bytes_per_second: 0.0, waiting_count: 2 };
                monitor.record_link(now, peer, &sample);
            }
            monitor.review_records(now);
            monitor.finish_tick(now, Workload { load_percent: 10, account_count: 20, forwarded_bytes_per_second: 0 });
            queue_times.extend(monitor.has_standing_queue.then_some(now - changed_at));
        }
        queue_times
    }

    #[test]
    fn a_longer_route_that_varies_is_no_queue_after_a_minute() {
        for seed in 0..12 {
            let (extra_ms, jitter_ms) = (300 + 100 * seed, 200 + 100 * (seed % 3));
            let queue_times = list_queue_times(seed, |_, rng| extra_ms + rng.random_range(0..jitter_ms));
            assert!(queue_times.last() <= Some(&Duration::from_secs(61)), "seed {seed}: {:?}", queue_times.last());
        }
    }

    /// The queue grows by 3 s in each 20 s, and then falls to about 0.5 s.
    #[test]
    fn a_queue_that_swings_is_found_for_as_long_as_it_lasts() {
        let draw_delay_ms =
            |time: Duration, rng: &mut StdRng| rng.random_range(500..900) + (time.as_millis() as u64 % 20_000) * 3 / 20;
        let queue_times = list_queue_times(1, draw_delay_ms);
        let last_minute_count = queue_times.iter().filter(|time| time.as_secs() >= 240).count();
        assert!(last_minute_count >= 400, "{last_minute_count} of 600 ticks");
    }

    mod known_issues {
        use super::*;

        /// See `journal/bugs/packet-collapse.md`.
        #[test]
        #[should_panic(expected = "taken for a queue")]
        fn a_longer_route_that_varies_is_never_a_queue() {
            let queue_times = list_queue_times(1, |_, rng| 400 + rng.random_range(0..300));
            assert!(queue_times.is_empty(), "the route is taken for a queue");
        }
    }
}
