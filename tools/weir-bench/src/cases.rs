//! The links and the traffic of each benchmark case.

use std::{fmt, time::Duration};

use clap::ValueEnum;

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Variant {
    /// Downloads by the probing client, from the probed service.
    SameDown,
    SameUp,
    /// Downloads by two other clients behind the same bottleneck.
    OtherDown,
    OtherUp,
}

impl Variant {
    pub fn is_upload(self) -> bool {
        matches!(self, Self::SameUp | Self::OtherUp)
    }

    pub fn bulk_clients(self) -> &'static str {
        if matches!(self, Self::SameDown | Self::SameUp) { "0" } else { "1-2" }
    }
}

impl fmt::Display for Variant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no variant is skipped").get_name())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Position {
    /// Between all clients and the relays.
    Access,
    /// Between the relays and the site. Weir's connector attaches to one relay, so every circuit is on one link.
    Site,
}

/// When a plain CUBIC transfer starts on the same bottleneck.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CompetitorStart {
    /// Before the unloaded phase, so that the queue is full when the transfers start.
    Earlier,
    WithTransfers,
}

#[derive(Debug, Clone, Copy)]
pub struct Case {
    pub name: &'static str,
    pub position: Position,
    /// The rate steps through these, one every `STEP_INTERVAL`.
    pub rates_mbit: &'static [f64],
    pub rtt: Duration,
    /// The size of the router's FIFO, as a time at the highest rate.
    pub queue_time: Duration,
    pub loss: f64,
    pub jitter: Duration,
    pub bulk_count: usize,
    pub idle_circuit_count: usize,
    pub competitor_start: Option<CompetitorStart>,
    pub probe_count: usize,
    pub probe_interval: Duration,
    pub duration: Duration,
    /// Left out of goodput and utilization. Delay is always counted from the start.
    pub warmup: Duration,
    pub variants: &'static [Variant],
}

pub const STEP_INTERVAL: Duration = Duration::from_secs(5);

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

const HOTEL: Case = Case {
    name: "hotel",
    position: Position::Access,
    rates_mbit: &[5.0],
    rtt: millis(80),
    queue_time: millis(500),
    loss: 0.0,
    jitter: Duration::ZERO,
    bulk_count: 4,
    idle_circuit_count: 0,
    competitor_start: None,
    probe_count: 1,
    probe_interval: millis(30),
    duration: Duration::from_secs(30),
    warmup: Duration::ZERO,
    variants: &[Variant::SameDown, Variant::SameUp, Variant::OtherDown, Variant::OtherUp],
};

const BACKBONE: Case = Case {
    name: "backbone",
    position: Position::Site,
    rates_mbit: &[100.0],
    rtt: millis(50),
    queue_time: millis(100),
    bulk_count: 20,
    idle_circuit_count: 5000,
    probe_count: 2,
    probe_interval: millis(10),
    duration: Duration::from_secs(20),
    ..HOTEL
};

const SAME_CLIENT: &[Variant] = &[Variant::SameDown, Variant::SameUp];

const COMPETITOR: Case = Case {
    name: "competitor",
    bulk_count: 1,
    competitor_start: Some(CompetitorStart::WithTransfers),
    duration: Duration::from_secs(60),
    variants: SAME_CLIENT,
    ..HOTEL
};

const FAST_COMPETITOR: Case =
    Case { name: "competitor-fast", rates_mbit: &[100.0], rtt: millis(50), queue_time: millis(100), ..COMPETITOR };

const LONG_PATH: Case = Case {
    name: "long-path",
    rates_mbit: &[100.0],
    rtt: millis(200),
    queue_time: millis(200),
    bulk_count: 1,
    probe_interval: millis(100),
    warmup: Duration::from_secs(5),
    variants: SAME_CLIENT,
    ..HOTEL
};

pub const CASES: &[Case] = &[
    BACKBONE,
    HOTEL,
    Case {
        name: "ship",
        rates_mbit: &[2.0],
        rtt: millis(700),
        queue_time: millis(1000),
        probe_interval: millis(100),
        duration: Duration::from_secs(120),
        ..HOTEL
    },
    Case {
        name: "cellular",
        rates_mbit: &[2.0, 20.0],
        rtt: millis(60),
        queue_time: millis(300),
        loss: 0.01,
        duration: Duration::from_secs(40),
        ..HOTEL
    },
    COMPETITOR,
    Case { name: "competitor-first", competitor_start: Some(CompetitorStart::Earlier), ..COMPETITOR },
    FAST_COMPETITOR,
    Case { name: "competitor-fast-first", competitor_start: Some(CompetitorStart::Earlier), ..FAST_COMPETITOR },
    LONG_PATH,
    Case {
        name: "gigabit",
        rates_mbit: &[1000.0],
        rtt: millis(20),
        queue_time: millis(50),
        bulk_count: 4,
        ..LONG_PATH
    },
    Case {
        name: "satellite",
        rates_mbit: &[50.0],
        rtt: millis(700),
        queue_time: millis(700),
        duration: Duration::from_secs(45),
        warmup: Duration::from_secs(15),
        ..LONG_PATH
    },
    Case {
        name: "narrowband",
        rates_mbit: &[0.128],
        rtt: millis(600),
        queue_time: millis(5000),
        bulk_count: 1,
        probe_interval: millis(400),
        duration: Duration::from_secs(120),
        variants: SAME_CLIENT,
        ..HOTEL
    },
    Case { name: "lossy", rates_mbit: &[20.0], rtt: millis(60), queue_time: millis(300), loss: 0.001, ..HOTEL },
    Case {
        name: "wifi",
        rates_mbit: &[30.0],
        rtt: millis(30),
        queue_time: millis(300),
        jitter: millis(8),
        variants: SAME_CLIENT,
        ..HOTEL
    },
];
