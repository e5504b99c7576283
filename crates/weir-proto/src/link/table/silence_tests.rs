//! A model of a peer that answers pings through a queue and then fails, while its old bytes keep arriving.

use std::{collections::VecDeque, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_directory::Role;

use super::{LinkEvent, LinkTable};
use crate::{
    Instant,
    link::{CellSource, Connection, Fill, LinkId, LinkOptions, Peer, Tuning, credit::CreditPolicy},
    wire::{Frame, Item, Lane, MAX_RECORD_SIZE, Payload, read_item},
};

const STEP: Duration = Duration::from_millis(10);

struct NoCells;

impl CellSource<()> for NoCells {
    fn write_cells(&mut self, _: Instant, (): (), _: Lane, _: &mut [Payload]) -> Fill {
        Fill::NOTHING
    }
}

struct Model {
    table: LinkTable<()>,
    id: LinkId,
    now: Instant,
    rtt: Duration,
    /// The delay of the queue from the peer.
    queue_delay: Duration,
    failed_at: Instant,
    /// The arrival time of each pong, and the `sent_at` of its ping.
    pongs: VecDeque<(Instant, u64)>,
    /// When a session would report the present silence.
    report_at: Instant,
}

impl Model {
    fn new(heartbeat_interval: Duration, rtt: Duration) -> Self {
        let (mut table, now) = (LinkTable::for_client(), Instant::ZERO + Duration::from_secs(100));
        let peer = Peer { name: "peer".parse().unwrap(), role: Role::Relay, signed_credential: None };
        let options = LinkOptions {
            credit: CreditPolicy::for_endpoint(),
            heartbeat_interval,
            silence_grace: Duration::from_secs(60),
            max_gossip_size: 0,
            tuning: Tuning::default(),
        };
        let id = table.accept(now, peer, options, (0, 1));
        Self {
            table,
            id,
            now,
            rtt,
            queue_delay: Duration::ZERO,
            failed_at: Instant::NEVER,
            pongs: VecDeque::new(),
            report_at: Instant::NEVER,
        }
    }

    /// Runs one round after `delay`. Returns whether a silence has passed its report deadline.
    fn run_round(&mut self, delay: Duration, has_other_bytes: bool) -> bool {
        self.now = self.now + delay;
        let Self { table, id, now, .. } = self;
        table.handle_timeout(*now);
        while let Some((_, event)) = table.poll_event() {
            match event {
                LinkEvent::Silent => self.report_at = self.report_at.min(table.get(*id).unwrap().get_report_deadline()),
                LinkEvent::SilenceRetracted => self.report_at = Instant::NEVER,
                _ => {}
            }
        }
        let is_reported = *now >= self.report_at;
        if is_reported {
            self.report_at = Instant::NEVER;
        }
        if has_other_bytes {
            table.note_received(*now, *id);
        }
        while let Some((_, sent_at)) = self.pongs.pop_front_if(|(arrival, _)| *arrival <= *now) {
            let mut record = Frame::Pong { sent_at, received_at: sent_at }.encode_record();
            table.note_received(*now, *id);
            table.read_incoming(*now, *id, Connection::Interactive, &mut record.as_mut_slice());
        }
        while table.poll_action().is_some() {}
        let mut buffer = [0; MAX_RECORD_SIZE];
        let length = table.poll_transmit(*now, *id, Connection::Interactive, &mut buffer, &mut NoCells);
        let mut record = &mut buffer[..length];
        while !record.is_empty() {
            if let Item::Frame(Frame::Ping { sent_at, .. }) = read_item(&mut record).unwrap()
                && *now + self.rtt / 2 < self.failed_at
            {
                self.pongs.push_back((*now + self.rtt + self.queue_delay, sent_at));
            }
        }
        is_reported
    }

    /// Returns how often a silence has been reported.
    fn run_for(&mut self, duration: Duration, has_other_bytes: bool) -> usize {
        (0..duration.as_millis() / STEP.as_millis()).filter(|_| self.run_round(STEP, has_other_bytes)).count()
    }
}

#[test]
fn a_failure_is_reported_in_time_whatever_bytes_margins_and_late_wakeups_follow_it() {
    for seed in 0..1000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut draw_millis = |range| Duration::from_millis(rng.random_range(range));
        let heartbeat_interval = draw_millis(500..2001);
        let mut model = Model::new(heartbeat_interval, draw_millis(1..900));
        model.run_for(Duration::from_secs(3), false);
        model.queue_delay = draw_millis(0..4000);
        model.table.set_reply_margin(draw_millis(0..1000));
        model.run_for(draw_millis(0..10_000), true);
        let round_time = if seed % 2 == 0 { STEP } else { draw_millis(10..450) };
        let byte_probability = rng.random_range(0.0..1.0);
        // Otherwise the streams are already interrupted when the peer fails.
        while model.table.get(model.id).unwrap().is_silent() {
            model.run_round(STEP, true);
        }
        model.failed_at = model.now;
        model.pongs.retain(|&(_, sent_at)| Instant::from_micros(sent_at) + model.rtt / 2 < model.failed_at);
        while !model.run_round(round_time, rng.random_bool(byte_probability)) {
            // A round can be under way at the deadline, and one more reads the socket.
            let deadline = (heartbeat_interval + Duration::from_secs(3)).min(Duration::from_millis(4400));
            let limit = deadline + Duration::from_millis(100) + 2 * round_time;
            assert!(model.now - model.failed_at < limit, "seed {seed}: no report within {limit:?}");
        }
    }
}

#[test]
fn a_link_whose_round_trips_take_less_than_3_seconds_is_not_reported() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let rtt = Duration::from_millis(rng.random_range(1..900));
        let mut model = Model::new(Duration::from_secs(1), rtt);
        model.run_for(Duration::from_secs(3), false);
        for _ in 0..10 {
            model.queue_delay = rng.random_range(Duration::ZERO..Duration::from_millis(2900) - rtt);
            let report_count = model.run_for(Duration::from_secs(4), seed % 2 == 0);
            assert_eq!(report_count, 0, "seed {seed}: rtt = {rtt:?}, queue_delay = {:?}", model.queue_delay);
        }
    }
}

#[test]
fn a_queue_does_not_raise_the_rate_of_pings() {
    for seed in 0..50 {
        let mut rng = StdRng::seed_from_u64(seed);
        let heartbeat_interval = Duration::from_millis(rng.random_range(500..1000));
        let mut model = Model::new(heartbeat_interval, Duration::from_millis(50));
        model.queue_delay = Duration::from_millis(rng.random_range(1000..2500));
        model.run_for(Duration::from_secs(20), true);
        let max_count = (model.rtt + model.queue_delay).div_duration_f64(heartbeat_interval).ceil() as usize;
        assert!(model.pongs.len() <= max_count, "seed {seed}: {} pings are in flight", model.pongs.len());
    }
}

#[test]
fn a_change_of_the_heartbeat_interval_causes_no_report() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut model = Model::new(Duration::from_millis(500), Duration::from_millis(rng.random_range(1..900)));
        for _ in 0..10 {
            let interval = Duration::from_millis([500, 1000, 2000, 5000, 25_000][rng.random_range(0..5)]);
            model.table.set_heartbeat_interval(model.id, interval, false);
            assert_eq!(model.run_for(Duration::from_millis(rng.random_range(0..6000)), true), 0, "seed {seed}");
        }
    }
}
