//! The description of a fleet's traffic.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use humantime::parse_duration;

use crate::Direction;

/// Counts and rates are totals for the whole deployment. Each process generates its clients' share.
#[derive(Clone, Debug, Parser)]
#[command(no_binary_name = true)]
pub struct FleetOptions {
    /// Unix time in seconds at which the ramp starts, the same on every host [default: now]
    #[arg(long)]
    pub start_at: Option<u64>,
    /// Time over which the clients start and open their probes and idle streams
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    pub ramp: Duration,
    /// Duration of the phase with only keystrokes
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub unloaded: Duration,
    /// Duration of the loaded phase
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub loaded: Duration,
    /// Time over which the streams close after the loaded phase
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    pub ramp_down: Duration,
    /// Limit on closing a stream
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Seed of all arrival times, sizes, choices and payload
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Threads in each process
    #[arg(long, default_value_t = 2)]
    pub threads: usize,
    /// Exponent of the Zipf distributions over sites, over a site's services and over a thread's clients
    #[arg(long, default_value_t = 1.0)]
    pub skew: f64,
    /// Sites that each client uses
    #[arg(long, default_value_t = 2)]
    pub sites_per_client: usize,
    /// Active circuits from a client to each of its sites
    #[arg(long, default_value_t = 1)]
    pub circuits: usize,
    /// Build no standby circuits
    #[arg(long)]
    pub no_standby: bool,

    /// Streams that carry keystrokes
    #[arg(long, default_value_t = 0)]
    pub probes: usize,
    /// Mean time between keystrokes on one probe
    #[arg(long, default_value = "200ms", value_parser = parse_duration)]
    pub probe_interval: Duration,
    /// Streams that make one round trip and then stay open and silent
    #[arg(long, default_value_t = 0)]
    pub idle: usize,
    /// Close each idle stream after its round trip, which leaves its circuits ready
    #[arg(long)]
    pub close_idle: bool,
    /// Payload rate in Gbit/s. Transfers supply what videos and requests do not
    #[arg(long, default_value_t = 0.0)]
    pub gbit_s: f64,
    /// Downloads of 2 Mbit/s
    #[arg(long, default_value_t = 0)]
    pub videos: usize,
    /// Requests per second, each on a new stream
    #[arg(long, default_value_t = 0.0)]
    pub request_rate: f64,
    /// Upper limit on the Pareto sizes of transfers
    #[arg(long, default_value = "4GB")]
    pub max_transfer_size: ByteSize,
    /// Rate in Mbit/s at which the application reads or writes one transfer [default: unlimited]
    #[arg(long)]
    pub transfer_mbit_s: Option<f64>,
    /// Streams that send at full speed
    #[arg(long, default_value_t = 0)]
    pub bulk: usize,
    /// Bulk streams whose receiver does not read during the loaded phase
    #[arg(long, default_value_t = 0)]
    pub stalled: usize,
    /// Direction of bulk and stalled streams
    #[arg(long, value_enum, default_value_t = Direction::Down)]
    pub direction: Direction,
}

impl FleetOptions {
    pub(super) fn validate(&self) -> Result<()> {
        for (option, value) in [("--skew", self.skew), ("--gbit-s", self.gbit_s), ("--request-rate", self.request_rate)]
        {
            ensure!(value.is_finite() && value >= 0.0, "{option} must be finite and at least 0, not {value}");
        }
        for (option, value) in [
            ("--threads", self.threads as f64),
            ("--sites-per-client", self.sites_per_client as f64),
            ("--circuits", self.circuits as f64),
            ("--probe-interval", self.probe_interval.as_secs_f64()),
            ("--max-transfer-size", self.max_transfer_size.0 as f64),
            ("--transfer-mbit-s", self.transfer_mbit_s.unwrap_or(1.0)),
        ] {
            ensure!(value > 0.0, "{option} must be above 0, not {value}");
        }
        Ok(())
    }
}
