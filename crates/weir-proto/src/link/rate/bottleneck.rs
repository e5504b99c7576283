//! One controller for all the links that cross one direction of a connector's port (RFC 8382, RFC 8699).
//!
//! A queue at the port delays every link, so the least of their queueing delays is the port's. This controller keeps
//! that delay short, and divides its rate into equal shares for clients. A link's own controller sees only the rest of
//! its delay, so no delay is answered twice. `journal/shared-bottleneck.md` has the measurements.

use std::{collections::BTreeSet, time::Duration};

use slab::Slab;
use weir_directory::Name;

use super::{
    FOLLOW_FRACTION, INITIAL_WINDOW, MIN_RATE, PACKET,
    baseline::{DRIFT, subtract_delays},
    competition::{Competition, MAX_ADDED_DELAY, Step},
    estimator::{Estimator, MIN_ROUND, Sample},
    port_loss::{LossStep, PortLoss},
};
use crate::{
    Instant,
    wire::{Allocation, Delays, Demand},
};

const STEPS_PER_ROUND: f64 = 5.0;
/// A link hears of a change an RTT and one of its packets later. A round is this many times that delay, and a queue is
/// corrected within this many rounds.
const DAMPING: f64 = 1.5;
const MAX_PACKET_INTERVAL: f64 = 0.4;
/// A lower rate would keep links from hearing that it has risen again.
const MIN_GAIN: f64 = 0.5;
const MIN_SHARE_RATE: f64 = 500.0;
/// The rate grows only while it is below this many times the delivered rate.
const MAX_LEAD: f64 = 1.5;
/// The delivered rate is averaged over a round, or at least this long.
const MIN_RATE_MEMORY: f64 = 0.1;
const PEAK_RATE_MEMORY: f64 = 60.0;
/// A link that the port does not limit reports rarely, and counts as active for this long after each report.
const UNLIMITED_ACTIVE_TIME: f64 = 0.3;
/// The port stops limiting after this long without a queue or an unmet demand.
const RELEASE_TIME: f64 = 3.0;
/// The hosts' timers and bursts explain this much delay.
const HOST_DELAY: f64 = 0.002;
/// Jitter is the mean difference between two pings at light load. See `get_jitter_margin`.
const MAX_JITTER_GAIN: f64 = 20.0;
/// A longer delay is a queue.
const MAX_JITTER_MARGIN: f64 = 0.1;
/// Behind a queue of this length, a new link takes its base delay from the relay's earlier links.
const MIN_INHERITING_DELAY: f64 = 0.02;
const BASE_MEMORY: Duration = Duration::from_secs(300);
/// A lossy path to one relay is not the port's, so most relays must have lost packets within this time.
const LOSS_MEMORY: Duration = Duration::from_secs(10);
/// Losses behind a longer queue are its overflow, which the delay answers.
const MAX_POLICER_DELAY: f64 = 0.03;
/// The port keeps this many bytes of each client queued. From `TARGET_KNEE` on, the delay grows only logarithmically.
const QUEUED_BYTES: f64 = PACKET / 2.0;
const TARGET_KNEE: f64 = 0.01;
/// A link hears of a new allocation with its next pong at the latest, and on average after this long.
const ANNOUNCEMENT_TIME: f64 = 0.25;
/// Closer pings share their jitter, and between distant ones another program's queue can change.
const MIN_PING_INTERVAL: f64 = 0.03;
/// The initial windows of all links together are this much of the capacity, or at least this many packets.
const INITIAL_WINDOWS_TIME: f64 = 0.1;
const MIN_INITIAL_PACKETS: f64 = 60.0;

/// What one direction of a connector's port carries.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct BottleneckEstimate {
    /// Recent paced traffic.
    pub delivered_bytes_per_second: u64,
    /// One client's share. `None` unless the port is what limits the links.
    pub share_bytes_per_second: Option<u64>,
    pub queue_delay: Duration,
    /// Other programs' traffic holds the queue.
    pub is_competing: bool,
}

/// The lowest one-way delay, and when the clocks' drift was last added to it.
#[derive(Debug, Clone, Copy)]
struct Base {
    delay: u32,
    updated_at: Instant,
}

impl Base {
    /// Returns the queueing delay.
    fn measure_delay(&mut self, now: Instant, delay: u32) -> f64 {
        let drift_micros = ((now - self.updated_at).as_secs_f64() * DRIFT * 1e6) as u32;
        let queue_delay = subtract_delays(delay, self.delay.wrapping_add(drift_micros));
        match drift_micros {
            _ if queue_delay < 0.0 => *self = Self { delay, updated_at: now },
            // Smaller steps would be rounded away.
            0..100 => {}
            _ => *self = Self { delay: self.delay.wrapping_add(drift_micros), updated_at: now },
        }
        queue_delay.max(0.0)
    }
}

/// What the controller knows of one link.
#[derive(Debug)]
struct Member {
    relay: Name,
    base: Option<Base>,
    /// The link's own minimum follows a longer route late, so `rtt` is at least `lowest_rtt` plus that route's delay.
    rtt: f64,
    lowest_rtt: f64,
    demand: Demand,
    /// The latest sample's time and queueing delay.
    sampled_at: Instant,
    delay: f64,
    active_until: Instant,
    /// When it last lost packets, and how many since the last step.
    lost_at: Instant,
    lost_count: u32,
}

/// The links that have reported lately.
struct ActiveLinks {
    demands: Vec<Demand>,
    mean_rtt: f64,
    min_delay: f64,
    /// The packets that they have lost since the last step, or 0 unless most of their relays have lost some lately.
    lost_count: f64,
}

#[derive(Debug)]
pub(super) struct Bottleneck {
    members: Slab<Member>,
    /// The base of each relay's last closed link.
    closed_bases: Vec<(Name, Base)>,
    competition: Competition,
    loss: PortLoss,
    estimator: Estimator,
    /// The least queueing delay of the active links, before the route and `jitter` explain a part of it.
    common_delay: f64,
    /// The time and the queueing delay of the last ping that has measured `jitter`.
    last_ping: (Instant, f64),
    jitter: f64,
    high_ping_delay: f64,
    /// What the links have delivered since `stepped_at`.
    byte_count: f64,
    stepped_at: Instant,
    delivered_rate: f64,
    peak_rate: f64,
    /// It outlives pauses and links, and is 0 until one has sent a train.
    capacity: f64,
    /// For how long there has been neither a queue nor an unmet demand.
    quiet_time: f64,
    /// The sum of the rates that `allocation` allows.
    rate: f64,
    allocation: Allocation,
    /// The lowest share that a link's latest demand may reflect, and since when.
    low_share: (f64, Instant),
}

impl Default for Bottleneck {
    fn default() -> Self {
        Self {
            members: Slab::new(),
            closed_bases: Vec::new(),
            competition: Competition::default(),
            loss: PortLoss::default(),
            estimator: Estimator::new(MIN_ROUND),
            common_delay: 0.0,
            last_ping: (Instant::ZERO, 0.0),
            jitter: 0.0,
            high_ping_delay: 0.0,
            byte_count: 0.0,
            stepped_at: Instant::ZERO,
            delivered_rate: 0.0,
            peak_rate: 0.0,
            capacity: 0.0,
            quiet_time: 0.0,
            rate: 0.0,
            allocation: Allocation::default(),
            low_share: (0.0, Instant::ZERO),
        }
    }
}

impl Bottleneck {
    pub fn add_member(&mut self, relay: Name) -> usize {
        let (base, rtt, demand, sampled_at, delay, active_until, lost_at, lost_count) = Default::default();
        let lowest_rtt = f64::INFINITY;
        self.members.insert(Member {
            relay,
            base,
            rtt,
            lowest_rtt,
            demand,
            sampled_at,
            delay,
            active_until,
            lost_at,
            lost_count,
        })
    }

    pub fn remove_member(&mut self, key: usize) {
        if let Member { relay, base: Some(base), .. } = self.members.remove(key) {
            self.closed_bases.retain(|(name, it)| *name != relay && self.stepped_at - it.updated_at < BASE_MEMORY);
            self.closed_bases.push((relay, base));
        }
    }

    /// Returns the queueing delay. A link that is dialed behind a queue has the base of its relay's other links, whose
    /// clock is the same. Without one that its RTT allows, its first sample is taken to have met the port's queue.
    fn measure_delay(&mut self, now: Instant, key: usize, delay: u32) -> f64 {
        let member = &self.members[key];
        let mut base = member.base.unwrap_or_else(|| {
            let open_bases = self.members.iter().filter_map(|(_, it)| Some((&it.relay, it.base?)));
            let mut bases = open_bases.chain(self.closed_bases.iter().map(|(relay, base)| (relay, *base)));
            let max_delay = member.rtt.max(2.0 * self.common_delay);
            let inherited = bases.find(|&(relay, base)| {
                *relay == member.relay
                    && (MIN_INHERITING_DELAY..max_delay).contains(&subtract_delays(delay, base.delay))
            });
            let assumed = Base { delay: delay.wrapping_sub((self.common_delay * 1e6) as u32), updated_at: now };
            inherited.map_or(assumed, |(_, base)| base)
        });
        let queue_delay = base.measure_delay(now, delay);
        self.members[key].base = Some(base);
        queue_delay
    }

    /// `delay` is one way, in microseconds, with the offset between the clocks.
    pub fn record_ping(&mut self, now: Instant, key: usize, delay: u32, rtt: Duration) -> Allocation {
        let member = &mut self.members[key];
        member.lowest_rtt = member.lowest_rtt.min(rtt.as_secs_f64());
        member.rtt = rtt.as_secs_f64().max(member.lowest_rtt + 2.0 * self.competition.get_route_delay());
        let delay = self.measure_delay(now, key, delay);
        if !self.competition.is_alone() {
            // Links that yield report too rarely.
            (self.members[key].delay, self.members[key].sampled_at) = (delay, now);
        }
        let is_load_light = self.delivered_rate <= self.peak_rate / 4.0 && !self.competition.has_recent_competitor(now);
        if (now - self.last_ping.0).as_secs_f64() >= MIN_PING_INTERVAL && is_load_light && delay < MAX_JITTER_MARGIN {
            let change = (delay - std::mem::replace(&mut self.last_ping, (now, delay)).1).abs();
            // A retransmitted ping has little effect.
            self.jitter += (change.min(3.0 * self.jitter + HOST_DELAY) - self.jitter) / 32.0;
            self.high_ping_delay +=
                (delay - self.high_ping_delay) / if delay > self.high_ping_delay { 2.0 } else { 128.0 };
        }
        self.run_due_step(now);
        self.allocation
    }

    /// `byte_count` bytes have arrived with `delays` since the link's last report.
    pub fn record_report(
        &mut self,
        now: Instant,
        (key, mut demand): (usize, Demand),
        byte_count: u64,
        delays: Option<Delays>,
    ) -> Allocation {
        self.byte_count += byte_count as f64;
        let Some(delays) = delays else { return self.allocation };
        let delay = self.measure_delay(now, key, delays.min);
        // A link that has used a recent share would use a larger one, of which it may not have heard yet.
        if self.is_limiting() && f64::from(demand.rate) >= FOLLOW_FRACTION * self.low_share.0 * demand.get_weight() {
            demand.rate = u32::MAX;
        }
        let member = &mut self.members[key];
        (member.demand, member.delay, member.sampled_at, member.active_until) = (demand, delay, now, Instant::NEVER);
        self.run_due_step(now);
        let get_two_intervals = |share_rate: u32| 2.0 * PACKET / (f64::from(share_rate) * demand.get_weight());
        let report_interval = self.allocation.share_rate.map_or(UNLIMITED_ACTIVE_TIME, get_two_intervals);
        let member = &mut self.members[key];
        let active_time = report_interval.min(RELEASE_TIME) + member.rtt + member.delay + MIN_RATE_MEMORY / 2.0;
        member.active_until = now + Duration::from_secs_f64(active_time);
        self.allocation
    }

    pub fn record_loss(&mut self, now: Instant, key: usize, packet_count: u32) {
        let member = &mut self.members[key];
        (member.lost_at, member.lost_count) = (now, member.lost_count.saturating_add(packet_count));
    }

    pub fn get_estimate(&self) -> BottleneckEstimate {
        BottleneckEstimate {
            delivered_bytes_per_second: self.delivered_rate as u64,
            share_bytes_per_second: self.allocation.share_rate.map(u64::from),
            queue_delay: Duration::from_secs_f64(if self.is_limiting() { self.estimator.queue_delay } else { 0.0 }),
            is_competing: self.competition.has_competitor(),
        }
    }

    fn is_limiting(&self) -> bool {
        self.allocation.share_rate.is_some()
    }

    fn run_due_step(&mut self, now: Instant) {
        let (interval, round) = ((now - self.stepped_at).as_secs_f64(), self.estimator.get_round());
        if interval < round / STEPS_PER_ROUND {
            return;
        }
        let byte_count = std::mem::take(&mut self.byte_count);
        self.stepped_at = now;
        self.delivered_rate += (byte_count - self.delivered_rate * interval) / (interval + round.max(MIN_RATE_MEMORY));
        // A port that holds its target has its capacity, which may have fallen.
        let is_at_target = self.is_limiting() && self.competition.is_alone() && self.quiet_time == 0.0;
        let memory = if is_at_target { PEAK_RATE_MEMORY / 8.0 } else { PEAK_RATE_MEMORY };
        self.peak_rate = (self.peak_rate * (-interval / memory).exp()).max(self.delivered_rate);
        let links = self.collect_active_links(now);
        self.members.iter_mut().for_each(|(_, member)| member.lost_count = 0);
        let train_rate = links.demands.iter().map(|demand| demand.train_rate).filter(|&rate| rate > 0).min();
        self.capacity = match self.is_limiting() {
            true => self.estimator.rate,
            false => train_rate.map_or(self.capacity, f64::from).max(self.delivered_rate),
        };
        let packet_count = (self.capacity * INITIAL_WINDOWS_TIME / PACKET).max(MIN_INITIAL_PACKETS);
        let initial_window = packet_count / self.members.len() as f64;
        // The default allocation needs no frame.
        let initial_window = if initial_window < INITIAL_WINDOW { initial_window.max(2.0) as u8 } else { 0 };
        let allocation = self.update_rate(now, links, byte_count, interval);
        self.allocation = Allocation { initial_window, ..allocation.unwrap_or_default() };
    }

    fn collect_active_links(&self, now: Instant) -> ActiveLinks {
        // A queue that grows or overflows delays the reports, which must not end the limit.
        let grace_time =
            if self.competition.is_alone() { 0.0 } else { RELEASE_TIME } + 2.0 * self.estimator.queue_delay;
        let is_active = |member: &&Member| now - Duration::from_secs_f64(grace_time) < member.active_until;
        let mut members: Vec<_> = self.members.iter().map(|(_, it)| it).filter(is_active).collect();
        members.sort_by_key(|member| std::cmp::Reverse(member.sampled_at));
        // One link without a queue shows that the others' are their own. Once the port limits, recent samples suffice.
        let max_age = if self.is_limiting() { self.estimator.get_round() / 2.0 } else { f64::INFINITY };
        let recent_count = members.partition_point(|member| (now - member.sampled_at).as_secs_f64() < max_age);
        let count_relays = |min_lost_at: Instant| {
            members.iter().filter(|it| it.lost_at >= min_lost_at).map(|it| &it.relay).collect::<BTreeSet<_>>().len()
        };
        let has_common_loss = members.iter().any(|it| it.lost_count > 0)
            && 2 * count_relays(now - LOSS_MEMORY) > count_relays(Instant::ZERO);
        ActiveLinks {
            demands: members.iter().map(|member| member.demand).collect(),
            mean_rtt: members.iter().map(|member| member.rtt).sum::<f64>() / members.len() as f64,
            lost_count: if has_common_loss { members.iter().map(|it| f64::from(it.lost_count)).sum() } else { 0.0 },
            min_delay: members.iter().take(recent_count.max(2)).map(|it| it.delay).fold(f64::INFINITY, f64::min),
        }
    }

    /// On a path that jitters and keeps packets in order, delay rises with the packet rate although nothing queues. A
    /// high delay with little jitter is another program's queue instead.
    fn get_jitter_margin(&self) -> f64 {
        self.high_ping_delay.min(MAX_JITTER_GAIN * self.jitter)
    }

    /// Returns the delay at which the port holds its queue, apart from jitter. It rises as a client's share falls, so
    /// connectors behind one link converge to equal shares. A report's delay includes the serialization of a packet.
    fn compute_target(&self, weight: f64) -> f64 {
        let target = QUEUED_BYTES * weight / self.estimator.rate;
        let target = target.min(TARGET_KNEE * (1.0 + (target / TARGET_KNEE).ln().max(0.0)));
        target.max(1.3 * PACKET / self.peak_rate.max(MIN_RATE)).max(self.estimator.get_target())
    }

    /// Returns `None` if the port limits nothing. A single link's own controller needs no help.
    fn update_rate(&mut self, now: Instant, links: ActiveLinks, byte_count: f64, interval: f64) -> Option<Allocation> {
        let ActiveLinks { mut demands, mean_rtt, min_delay, lost_count } = links;
        if demands.len() < 2 {
            (self.common_delay, self.estimator.queue_delay) = (0.0, 0.0);
            self.competition.stop_competing();
            return None;
        }
        let (link_count, was_limiting) = (demands.len() as f64, self.is_limiting());
        if !was_limiting {
            self.estimator.rate = self.delivered_rate.max(MIN_RATE);
            self.estimator.delivered_rate = self.estimator.rate;
        }
        self.common_delay = min_delay;
        let target = self.compute_target(demands.iter().map(|demand| demand.get_weight()).sum());
        let path_delay = self.competition.update_route_delay(min_delay) + (self.get_jitter_margin() - target).max(0.0);
        let mut margin = path_delay + target - self.estimator.get_target();
        let (delay, estimator) = ((min_delay - margin).max(0.0), &mut self.estimator);
        let has_unmet_demand = demands.iter().map(|demand| f64::from(demand.rate)).sum::<f64>() > self.rate;
        let may_grow =
            has_unmet_demand && estimator.rate < MAX_LEAD * self.delivered_rate + link_count * MIN_SHARE_RATE;
        let is_queued = delay > estimator.get_target() || !self.competition.is_alone();
        let feedback_time = ANNOUNCEMENT_TIME + 2.0 * mean_rtt + min_delay;
        let may_be_policed = delay < MAX_POLICER_DELAY && !self.competition.has_recent_competitor(now);
        let has_loss_burst =
            self.loss.record_step(now, LossStep { interval, byte_count, lost_count, feedback_time, may_be_policed });
        let max_rate = self.loss.get_max_rate(now).max(MIN_RATE);
        let is_capped = max_rate < MAX_LEAD * self.delivered_rate;
        self.quiet_time = if is_queued || is_capped || may_grow { 0.0 } else { self.quiet_time + interval };
        if self.quiet_time > RELEASE_TIME || !(was_limiting || is_queued || is_capped) {
            estimator.path_rtt = mean_rtt;
            self.competition.stop_competing();
            return None;
        }
        let packet_time = PACKET / estimator.rate;
        let round = DAMPING * (mean_rtt + (link_count * packet_time).min(MAX_PACKET_INTERVAL));
        let sample = Sample {
            rtt: round + delay,
            queue_delay: delay,
            latest_delay: delay,
            train_bytes: 0.0,
            max_rise: None,
            // `interval` is a time between arrivals, which includes the queue's growth.
            interval: (interval - (delay - estimator.queue_delay)).max(0.0),
            byte_count,
            was_backlogged: true,
            was_limited: may_grow,
        };
        estimator.record_sample(&sample, max_rate);
        estimator.path_rtt = round;
        self.rate = estimator.get_pacing_rate(delay, DAMPING * estimator.get_round()).max(MIN_GAIN * estimator.rate);
        self.rate = self.rate.min(max_rate);
        let step = Step {
            delay: (min_delay - path_delay).max(0.0),
            target,
            feedback_time: mean_rtt + ANNOUNCEMENT_TIME,
            rate: self.rate,
            delivered_rate: self.delivered_rate,
            peak_rate: self.peak_rate,
            interval,
            has_loss_burst,
            min_rate: MIN_RATE.max(link_count * MIN_SHARE_RATE),
        };
        if let Some(rate) = self.competition.update_rate(now, step) {
            self.rate = rate;
            // A link that its kernel holds back for a moment keeps its share.
            demands.iter_mut().for_each(|demand| demand.rate = demand.rate.saturating_mul(3));
            margin += MAX_ADDED_DELAY;
        } else if let Some((rate, has_competed)) = self.competition.take_final_rate() {
            estimator.rate = estimator.rate.max(rate);
            if has_competed {
                estimator.start_probing();
            }
        }
        // The packets of links that pace independently meet at random, and queue by the square root of their number.
        let noise = margin + 2.0 * link_count.sqrt() * packet_time + HOST_DELAY;
        tracing::trace!(event = "port_step", link_count, rate = self.rate, min_delay, path_delay, target, estimator = ?self.estimator, competition = ?self.competition);
        let share_rate = compute_share_rate(self.rate, &mut demands).max(MIN_SHARE_RATE);
        if share_rate <= self.low_share.0 || (now - self.low_share.1).as_secs_f64() > 2.0 * (round + min_delay) {
            self.low_share = (share_rate, now);
        }
        Some(Allocation {
            share_rate: Some(share_rate as u32),
            queue_delay: ((DAMPING * delay + noise) * 1e6) as u32,
            ..Allocation::default()
        })
    }
}

/// Returns the max-min fair rate of one client: links that need less than their shares leave the rest to the others.
fn compute_share_rate(mut rate: f64, demands: &mut [Demand]) -> f64 {
    let get_need = |demand: &Demand| f64::from(demand.rate) / demand.get_weight();
    demands.sort_by(|first, second| get_need(first).total_cmp(&get_need(second)));
    let mut weight: f64 = demands.iter().map(|demand| demand.get_weight()).sum();
    for demand in &demands[..demands.len() - 1] {
        if get_need(demand) >= rate / weight {
            break;
        }
        (rate, weight) = (rate - f64::from(demand.rate), weight - demand.get_weight());
    }
    rate / weight
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_leaves_what_it_does_not_need_to_the_clients_of_the_others() {
        let compute = |demands: [(f64, f64); 3]| {
            compute_share_rate(1000.0, &mut demands.map(|(rate, weight)| Demand::new(rate, weight, 0.0)))
        };
        assert_eq!(compute([(1e6, 1.0), (1e6, 3.0), (1e6, 6.0)]), 100.0);
        assert_eq!(compute([(1e6, 1.0), (1e6, 3.0), (200.0, 6.0)]), 200.0);
        assert_eq!(compute([(10.0, 1.0), (100.0, 1.0), (20.0, 1.0)]), 970.0);
    }

    /// Each link reports every 10 ms for a second. Its clock is offset, and its queue is `delays_ms` after the pings.
    fn find_share_rate(delays_ms: &[u32]) -> Option<u32> {
        let (mut bottleneck, start) = (Bottleneck::default(), Instant::ZERO + Duration::from_secs(100));
        let get_offset = |key: usize| (key as u32).wrapping_mul(0x9000_0000);
        for _ in delays_ms {
            let key = bottleneck.add_member("relay".parse().unwrap());
            bottleneck.record_ping(start, key, get_offset(key), Duration::from_millis(20));
        }
        for step in 1..=50 {
            for (key, delay_ms) in delays_ms.iter().enumerate() {
                let delays =
                    Delays { min: get_offset(key) + 1000 * delay_ms, latest_above_min: 0, max_rise: 0, burst_span: 0 };
                let (now, demand) = (start + Duration::from_millis(10) * step, Demand::new(1e6, 1.0, 0.0));
                bottleneck.record_report(now, (key, demand), 5000, Some(delays));
            }
        }
        bottleneck.allocation.share_rate
    }

    #[test]
    fn only_a_queue_that_every_active_link_meets_is_the_ports() {
        assert!(find_share_rate(&[30, 30, 30]).is_some_and(|rate| rate < 500_000));
        assert_eq!(find_share_rate(&[0, 30, 30]), None);
        assert_eq!(find_share_rate(&[30]), None);
    }
}
