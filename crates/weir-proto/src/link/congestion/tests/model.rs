//! Runs controllers over one modelled bottleneck. Times are in microseconds.

use std::{collections::VecDeque, ops::Range};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::network::{Bottleneck, Content, Fate, Host, Packet, Tcp, draw_exponential};
use crate::{
    Instant,
    link::congestion::{CongestionController, SocketState},
};

const SECOND: u64 = 1_000_000;
const TIMER_RESOLUTION: u64 = 1000;
const IDLE_SECONDS: i64 = 6;
const RATE_STEP_INTERVAL: u64 = 5 * SECOND;
const HEARTBEAT_INTERVAL: u64 = SECOND;
const PEER_CLOCK_OFFSET: u64 = 123_456_789;
const MEAN_PAUSE: f64 = 2e6;
const PING_SIZE: u64 = 40;
const UNSENT_LIMIT: u64 = 16 << 10;
const CELL_SIZE: usize = 1024;
const DIAL_THRESHOLD: u64 = 32 * CELL_SIZE as u64;

#[derive(Clone)]
pub struct Scenario {
    /// The rate steps through these.
    pub rates_mbit: &'static [f64],
    pub rtt_ms: u64,
    pub queue_ms: u64,
    pub jitter_ms: u64,
    pub loss: f64,
    pub shaper_burst_bytes: f64,
    /// At this many seconds, the one-way delay rises by this many milliseconds.
    pub route_change: Option<(u64, u64)>,
    /// The mean times for which a host runs and then stalls.
    pub scheduling_ms: (f64, f64),
    /// When each link starts its transfer, in seconds. With several links, the keystrokes come from another.
    pub start_times: &'static [u64],
    /// Further links, each of which alternates between a transfer of 10 kB to 10 MB and a pause.
    pub short_link_count: usize,
    /// When a CUBIC transfer runs, in seconds.
    pub competitor: Range<i64>,
    pub keystroke_interval_ms: u64,
    pub seconds: u64,
    /// The first seconds, which count for no result.
    pub warmup_seconds: u64,
    pub is_paced: bool,
    /// Without it, keystrokes and pings wait for the retransmission of bulk packets. Applies to a single link.
    pub has_bulk_connection: bool,
}

#[derive(Debug)]
pub struct Outcome {
    /// The time that a keystroke spends in the queue and behind lost bulk packets.
    pub p99_delay_ms: f64,
    /// The links' bytes over the bottleneck's capacity.
    pub utilization: f64,
    /// The smallest share of the last third of the run, over an equal share.
    pub fairness: f64,
}

/// Messages on the interactive connection, where a late one holds up those behind it.
#[derive(Default)]
struct OrderedChannel<T>(VecDeque<(u64, T)>);

impl<T> OrderedChannel<T> {
    fn pop_arrived(&mut self, now: u64) -> Option<T> {
        self.0.pop_front_if(|(time, _)| *time <= now).map(|(_, message)| message)
    }
}

struct Link {
    controller: CongestionController,
    hosts: [Host; 2],
    /// Each ping's `sent_at`.
    pings: OrderedChannel<u64>,
    /// Each pong's `sent_at` and `received_at`.
    pongs: OrderedChannel<(u64, u64)>,
    starts_at: u64,
    wakes_at: u64,
    sent_bytes: u64,
    /// The value of `sent_bytes` at which the transfer ends.
    transfer_end: u64,
    moves_at: u64,
}

struct Model {
    scenario: Scenario,
    rng: StdRng,
    start: u64,
    step: u64,
    bottleneck: Bottleneck,
    last_arrival: u64,
    /// When the latest lost bulk packet on the interactive connection will have been replaced.
    blocked_until: u64,
    links: Vec<Link>,
    /// One for each link, and last the competitor's.
    connections: Vec<Tcp>,
    keystroke_delays: Vec<u64>,
}

impl Model {
    fn get_rtt(&self) -> u64 {
        self.scenario.rtt_ms * 1000
    }

    /// A lost packet is sent again once the acknowledgement of the next one is back.
    fn draw_retransmission_delay(&mut self) -> u64 {
        u64::from(self.rng.random_bool(self.scenario.loss)) * self.get_rtt() * 5 / 4
    }

    fn deliver_packet(&mut self, now: u64, packet: Packet) {
        let route_change = self.scenario.route_change.filter(|&(time, _)| now >= self.start + time * SECOND);
        let delay = self.get_rtt() / 2 + route_change.map_or(0, |(_, added_ms)| added_ms * 1000);
        self.last_arrival =
            self.last_arrival.max(now + delay + self.rng.random_range(0..=self.scenario.jitter_ms * 1000));
        let blocked_time = self.blocked_until.saturating_sub(self.last_arrival);
        match packet.content {
            Content::Segment { flow, .. } => {
                let fate = if self.rng.random_bool(self.scenario.loss) { Fate::Corrupted } else { Fate::Delivered };
                if fate == Fate::Corrupted && !self.scenario.has_bulk_connection {
                    self.blocked_until = self.last_arrival + self.get_rtt();
                }
                let time = self.last_arrival + self.get_rtt() / 2;
                self.connections[flow].schedule_feedback(time, packet, fate);
            }
            Content::Ping { flow } => {
                let time = self.last_arrival
                    + blocked_time
                    + self.draw_retransmission_delay()
                    + draw_exponential(150.0, &mut self.rng);
                self.links[flow].pings.0.push_back((time, packet.sent_at));
            }
            Content::Keystroke if packet.sent_at >= self.start + self.scenario.warmup_seconds * SECOND => {
                self.keystroke_delays.push(now - packet.sent_at + blocked_time);
            }
            Content::Keystroke => {}
        }
    }

    fn run_kernel(&mut self, now: u64, flow: usize) {
        let loss_detected_at = now + self.get_rtt() + self.scenario.queue_ms * 1000;
        let tcp = &mut self.connections[flow];
        tcp.handle_feedback(now);
        while let Some(packet) = tcp.take_packet(now, flow) {
            if !self.bottleneck.push_packet(packet) {
                tcp.schedule_feedback(loss_detected_at, packet, Fate::Dropped);
            }
        }
    }

    /// Only the latest ping is answered.
    fn run_receiver(&mut self, now: u64, flow: usize) {
        if let Some(sent_at) = std::iter::from_fn(|| self.links[flow].pings.pop_arrived(now)).last() {
            let time = now + self.get_rtt() / 2 + self.draw_retransmission_delay();
            self.links[flow].pongs.0.push_back((time, (sent_at, now + PEER_CLOCK_OFFSET)));
        }
    }

    fn run_sender(&mut self, now: u64, flow: usize) {
        let (link, time) = (&mut self.links[flow], Instant::from_micros(now));
        let mut is_awake = now >= link.wakes_at;
        while let Some((sent_at, received_at)) = link.pongs.pop_arrived(now) {
            link.controller.handle_pong(time, Instant::from_micros(sent_at), received_at);
            is_awake |= now >= link.starts_at;
        }
        if is_awake && now < link.starts_at {
            link.wakes_at = link.starts_at.min(now + HEARTBEAT_INTERVAL);
            self.send_ping(now, flow);
        } else if is_awake {
            if link.moves_at <= now {
                link.moves_at = u64::MAX;
                link.controller.record_connection_change(time);
                self.connections[flow].restart();
            }
            self.send_burst(now, flow);
        }
    }

    fn report_socket_state(&mut self, now: u64, flow: usize) {
        let tcp = &self.connections[flow];
        let in_flight_bytes = tcp.has_lost_packet.then_some(tcp.in_flight_bytes as usize);
        let loss_rate = if tcp.has_lost_packet { self.scenario.loss as f32 } else { 0.0 };
        let state = SocketState {
            unsent_bytes: tcp.unsent_bytes as usize,
            is_write_blocked: false,
            in_flight_bytes,
            loss_rate,
        };
        self.links[flow].controller.record_socket_state(Instant::from_micros(now), state);
    }

    fn send_burst(&mut self, now: u64, flow: usize) {
        let (time, dial_time) = (Instant::from_micros(now), 3 * self.get_rtt());
        self.report_socket_state(now, flow);
        let (link, tcp) = (&mut self.links[flow], &mut self.connections[flow]);
        let is_paced = self.scenario.is_paced;
        let room = UNSENT_LIMIT.max(4 * link.controller.get_burst_size() as u64).saturating_sub(tcp.unsent_bytes);
        let allowance = if is_paced { link.controller.get_allowance(time) as u64 } else { room }
            .min(link.transfer_end - link.sent_bytes);
        let byte_count = allowance as usize / CELL_SIZE * CELL_SIZE;
        if byte_count > 0 {
            link.controller.record_bulk(time, byte_count);
            tcp.unsent_bytes += byte_count as u64;
            if (link.sent_bytes..link.sent_bytes + byte_count as u64).contains(&DIAL_THRESHOLD) {
                link.moves_at = now + dial_time;
            }
            link.sent_bytes += byte_count as u64;
        }
        let has_cells = link.sent_bytes < link.transfer_end;
        link.controller.record_limit(time, has_cells);
        self.run_kernel(now, flow);
        self.report_socket_state(now, flow);
        if self.links[flow].controller.is_probe_due(time, has_cells) {
            self.send_ping(now, flow);
        }
        let link = &mut self.links[flow];
        let retry_at = link.controller.get_retry_time().as_micros().clamp(now + 1, now + HEARTBEAT_INTERVAL);
        let timer = retry_at.next_multiple_of(TIMER_RESOLUTION) + self.rng.random_range(0..TIMER_RESOLUTION / 2);
        link.wakes_at = if is_paced { timer } else { now + self.step };
        if !has_cells {
            link.transfer_end += draw_transfer_size(&mut self.rng);
            link.starts_at = now + draw_exponential(MEAN_PAUSE, &mut self.rng);
            link.wakes_at = link.starts_at.min(now + HEARTBEAT_INTERVAL);
        }
    }

    fn send_ping(&mut self, now: u64, flow: usize) {
        self.links[flow].controller.record_probe(Instant::from_micros(now));
        self.bottleneck.push_packet(Packet { content: Content::Ping { flow }, size: PING_SIZE, sent_at: now });
    }

    fn send_keystroke(&mut self, now: u64) {
        self.bottleneck.push_packet(Packet { content: Content::Keystroke, size: CELL_SIZE as u64, sent_at: now });
        if let [link] = &mut self.links[..] {
            link.controller.record_interactive(CELL_SIZE);
        }
    }

    /// Returns the bottleneck's capacity in this step, in bytes.
    fn run_step(&mut self, now: u64) -> f64 {
        let Scenario { rates_mbit, scheduling_ms, .. } = self.scenario;
        let rate_index = (now.saturating_sub(self.start) / RATE_STEP_INTERVAL) as usize % rates_mbit.len();
        let capacity = rates_mbit[rate_index] / 8.0 * self.step as f64;
        self.bottleneck.add_capacity(capacity);
        while let Some(packet) = self.bottleneck.pop_packet() {
            self.deliver_packet(now, packet);
        }
        for flow in 0..self.links.len() {
            self.run_kernel(now, flow);
            if self.links[flow].hosts[0].is_running(now, scheduling_ms, &mut self.rng) {
                self.run_sender(now, flow);
            }
            if self.links[flow].hosts[1].is_running(now, scheduling_ms, &mut self.rng) {
                self.run_receiver(now, flow);
            }
        }
        let is_competing =
            self.scenario.competitor.contains(&(now as i64 - self.start as i64).div_euclid(SECOND as i64));
        self.connections[self.links.len()].unsent_bytes = if is_competing { 1 << 30 } else { 0 };
        self.run_kernel(now, self.links.len());
        capacity
    }
}

/// Log-uniform, with a mean of 1.5 MB.
fn draw_transfer_size(rng: &mut StdRng) -> u64 {
    10_f64.powf(rng.random_range(1.0..4.0)) as u64 * CELL_SIZE as u64
}

pub fn run_scenario(scenario: &Scenario, seed: u64) -> Outcome {
    let mut rng = StdRng::seed_from_u64(seed);
    let max_rate_mbit = scenario.rates_mbit.iter().copied().fold(0.0, f64::max);
    let step = if max_rate_mbit > 5.0 { 125 } else { 250 };
    let start = 1000 * SECOND + rng.random_range(0..12_000) * 1000;
    let origin = start - IDLE_SECONDS.max(-scenario.competitor.start) as u64 * SECOND;
    let (measured_from, end) = (start + scenario.warmup_seconds * SECOND, start + scenario.seconds * SECOND);
    let create_link = |start_time: Option<&u64>| Link {
        controller: CongestionController::new(),
        hosts: Default::default(),
        pings: OrderedChannel::default(),
        pongs: OrderedChannel::default(),
        starts_at: start
            + start_time.map_or_else(|| draw_exponential(MEAN_PAUSE, &mut rng), |time| time * SECOND)
            + rng.random_range(0..5000),
        transfer_end: if start_time.is_some() { u64::MAX } else { draw_transfer_size(&mut rng) },
        wakes_at: origin + rng.random_range(0..SECOND),
        sent_bytes: 0,
        moves_at: u64::MAX,
    };
    let links: Vec<_> =
        scenario.start_times.iter().map(Some).chain(vec![None; scenario.short_link_count]).map(create_link).collect();
    let connections = (0..=links.len()).map(|_| Tcp::new()).collect();
    let mut bottleneck = Bottleneck::default();
    bottleneck.limit_bytes = max_rate_mbit * 125.0 * scenario.queue_ms as f64;
    bottleneck.shaper_burst_bytes = scenario.shaper_burst_bytes;
    let (scenario, keystroke_delays) = (scenario.clone(), Vec::new());
    let mut model = Model {
        scenario,
        rng,
        start,
        step,
        bottleneck,
        last_arrival: 0,
        blocked_until: 0,
        links,
        connections,
        keystroke_delays,
    };
    let (mut capacity, mut next_keystroke_at, mut late_start_bytes) = (0.0, origin, Vec::new());
    let mut competitor_start_bytes = 0;
    for now in (origin..end).step_by(step as usize) {
        if now == measured_from {
            (capacity, model.bottleneck.served_bytes) = (0.0, 0.0);
            competitor_start_bytes = model.connections[model.links.len()].delivered_bytes;
        }
        if late_start_bytes.is_empty() && now >= end - (end - start) / 3 {
            late_start_bytes =
                model.links.iter().take(model.scenario.start_times.len()).map(|link| link.sent_bytes).collect();
        }
        if now >= next_keystroke_at {
            next_keystroke_at += draw_exponential(model.scenario.keystroke_interval_ms as f64 * 1000.0, &mut model.rng);
            model.send_keystroke(now);
        }
        capacity += model.run_step(now);
    }
    model.keystroke_delays.sort_unstable();
    let competitor_bytes = model.connections[model.links.len()].delivered_bytes - competitor_start_bytes;
    let shares = model.links.iter().zip(late_start_bytes).map(|(link, bytes)| (link.sent_bytes - bytes) as f64);
    Outcome {
        p99_delay_ms: model.keystroke_delays[model.keystroke_delays.len() * 99 / 100] as f64 / 1000.0,
        utilization: (model.bottleneck.served_bytes - competitor_bytes as f64 * 1.044) / capacity,
        fairness: shares.clone().fold(f64::MAX, f64::min) * model.scenario.start_times.len() as f64
            / shares.sum::<f64>(),
    }
}
