//! The description of a run's traffic.

use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use clap::Parser;
use humantime::parse_duration;

use crate::Error;
use crate::protocol::{Frames, MIN_FRAME_INTERVAL};

const FRAMES_PER_SECOND: u32 = 25;
const KEY_FRAME_SECONDS: u32 = 2;

/// The traffic of one run. Probes and idle streams span all phases; all other traffic is in the loaded phase only.
/// In a deployment, counts and rates are totals, and each process generates its clients' share.
#[derive(Clone, Debug, Parser)]
#[command(no_binary_name = true)]
pub struct Workload {
    /// Seed of all arrival times, sizes, choices and payload
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Unix time in seconds at which the ramp starts, the same on every host [default: now]
    #[arg(long)]
    pub start_at: Option<u64>,
    /// Time over which the clients start and open their probes and idle streams. With 0 and no --start-at, the
    /// unloaded phase starts as soon as those are open
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    pub ramp: Duration,
    /// Duration of the phase with only keystrokes
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    pub unloaded: Duration,
    /// Duration of the loaded phase
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub loaded: Duration,
    /// Initial part of the loaded phase that is left out of rates and CPU time, but not out of latencies
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    pub warmup: Duration,
    /// Time over which the streams close after the loaded phase
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    pub ramp_down: Duration,
    /// Limit on opening a stream, and on finishing it after the loaded phase
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Exponent of the Zipf distribution over clients, sites and services; 0 is uniform
    #[arg(long, default_value_t = 1.0)]
    pub skew: f64,
    /// Sites that each client uses
    #[arg(long, default_value_t = 2)]
    pub sites_per_client: usize,
    /// Rotate through all clients for the long-lived streams, instead of drawing one for each
    #[arg(long, default_value = "false", default_missing_value = "true", num_args = 0..=1)]
    pub rotate_clients: bool,
    /// Open a long-lived stream again 1 s after it has failed, so that the load holds
    #[arg(long, default_value = "false", default_missing_value = "true", num_args = 0..=1)]
    pub reopen: bool,
    /// Circuits from a client to each of its sites, selected by proxy username; 0 sends no username
    #[arg(long, default_value_t = 0)]
    pub circuits: usize,
    /// Send FIN before the service does, which requires half-close support
    #[arg(long)]
    pub half_close: bool,
    /// Threads for all streams other than probes; in a deployment, the threads that the clients are divided among
    #[arg(long, default_value_t = crate::get_default_thread_count())]
    pub threads: usize,

    /// Streams that carry keystrokes
    #[arg(long, default_value_t = 0)]
    pub probes: usize,
    /// Client indices that carry probes in rotation, such as 0,2-4 [default: Zipf over all]
    #[arg(long)]
    pub probe_clients: Option<ClientList>,
    /// Mean time between keystrokes on one probe
    #[arg(long, default_value = "10ms", value_parser = parse_duration)]
    pub probe_interval: Duration,
    /// Size of a keystroke and of its echo
    #[arg(long, default_value = "64")]
    pub probe_size: ByteSize,
    /// Accompany each probe with one over the plain TCP forwarders of its path's hosts
    #[arg(long)]
    pub control: bool,

    /// Streams that send at full speed
    #[arg(long, default_value_t = 0)]
    pub bulk: usize,
    /// Client indices that carry bulk and stalled streams in rotation [default: Zipf over all]
    #[arg(long)]
    pub bulk_clients: Option<ClientList>,
    /// Direction of bulk and stalled streams
    #[arg(long, value_enum, default_value_t = Direction::Down)]
    pub direction: Direction,
    /// Bulk streams whose receiver does not read during the loaded phase
    #[arg(long, default_value_t = 0)]
    pub stalled: usize,

    /// Requests per second, each on a new stream
    #[arg(long, default_value_t = 0.0)]
    pub request_rate: f64,
    /// Size of a request
    #[arg(long, default_value = "512")]
    pub request_size: ByteSize,
    /// Size of a reply [default: log-normal with a median of 10 kB]
    #[arg(long)]
    pub reply_size: Option<ByteSize>,
    /// Transfers per second, half of them uploads, with Pareto sizes from 100 kB
    #[arg(long, default_value_t = 0.0)]
    pub transfer_rate: f64,
    /// Payload rate in Gbit/s. Further transfers supply what videos and requests do not
    #[arg(long, default_value_t = 0.0)]
    pub gbit_s: f64,
    /// Upper limit on the size of a transfer
    #[arg(long, default_value = "4GB")]
    pub max_transfer_size: ByteSize,
    /// Rate in Mbit/s at which the application reads or writes one transfer [default: unlimited]
    #[arg(long)]
    pub transfer_mbit_s: Option<f64>,
    /// Streams of 25 frames per second, whose encoder neither adapts nor drops frames
    #[arg(long, default_value_t = 0)]
    pub videos: usize,
    /// Bit rate of a video in kbit/s
    #[arg(long, default_value_t = 2000)]
    pub video_kbit_s: u32,
    /// Size of a video's key frame, which comes every 2 s and counts towards the bit rate [default: no key frames]
    #[arg(long)]
    pub key_frame_size: Option<ByteSize>,
    /// Streams that write a few bytes at a fixed interval
    #[arg(long, default_value_t = 0)]
    pub small_writers: usize,
    /// Size of one such write
    #[arg(long, default_value = "40")]
    pub small_write_size: ByteSize,
    /// Time between two such writes
    #[arg(long, default_value = "20ms", value_parser = parse_duration)]
    pub small_write_interval: Duration,
    /// Send videos and small writes from the clients to the service
    #[arg(long, default_value = "false", default_missing_value = "true", num_args = 0..=1)]
    pub upload_frames: bool,
    /// Remote desktops, which answer each input with a screen update of 5 to 50 kB
    #[arg(long, default_value_t = 0)]
    pub desktops: usize,
    /// Mean time between the inputs of one desktop
    #[arg(long, default_value = "500ms", value_parser = parse_duration)]
    pub input_interval: Duration,
    /// Browsers, which each load one page of about 2 MB after another, over six new streams
    #[arg(long, default_value_t = 0)]
    pub browsers: usize,
    /// Time between the end of a page load and the start of the next
    #[arg(long, default_value = "3s", value_parser = parse_duration)]
    pub page_gap: Duration,
    /// Streams that make one round trip and then stay open and silent
    #[arg(long, default_value_t = 0)]
    pub idle: usize,
    /// Close each idle stream after its round trip, which leaves its circuits ready
    #[arg(long)]
    pub close_idle: bool,
    /// Circuits that clients inside the generator build without a stream
    #[arg(long, default_value_t = 0)]
    pub empty_circuits: usize,
    /// Concurrent loops that each open a stream, make one round trip and close it
    #[arg(long, default_value_t = 0)]
    pub open_loops: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Direction {
    Down,
    Up,
    Both,
}

/// Indices into the clients of a target, written as `0,2-4`.
#[derive(Clone, Debug, PartialEq)]
pub struct ClientList(pub Vec<usize>);

impl Workload {
    /// Parses the workload options of `weir-load run`, separated by whitespace.
    pub fn parse_arguments(arguments: &str) -> Result<Self, Error> {
        Self::try_parse_from(arguments.split_whitespace()).map_err(|error| Error::InvalidArgument(error.to_string()))
    }

    /// Returns `None` if the bit rate leaves no byte for a frame, or makes it larger than a key frame.
    pub(crate) fn get_video_frames(&self) -> Option<Frames> {
        let key_period = u64::from(KEY_FRAME_SECONDS * FRAMES_PER_SECOND);
        let period_bytes = u64::from(self.video_kbit_s) * 125 * u64::from(KEY_FRAME_SECONDS);
        let key_size = self.key_frame_size.map_or(period_bytes / key_period, |size| size.0);
        let size = match self.key_frame_size {
            Some(_) => period_bytes.checked_sub(key_size)? / (key_period - 1),
            None => key_size,
        };
        let (key_excess, interval) = (key_size.checked_sub(size)?, Duration::from_secs(1) / FRAMES_PER_SECOND);
        (size > 0).then_some(Frames { size, key_excess, key_period, interval, is_upload: self.upload_frames })
    }

    pub(crate) fn validate(&self, client_count: usize) -> Result<(), Error> {
        let require = |condition: bool, message: String| condition.then_some(()).ok_or(Error::InvalidArgument(message));
        for (option, list) in [("--probe-clients", &self.probe_clients), ("--bulk-clients", &self.bulk_clients)] {
            if let Some(ClientList(indices)) = list {
                let is_valid = indices.iter().max().is_some_and(|&index| index < client_count);
                require(is_valid, format!("{option} must list indices below the client count, {client_count}"))?;
            }
        }
        let rates = [("--request-rate", self.request_rate), ("--transfer-rate", self.transfer_rate)];
        for (option, value) in rates.into_iter().chain([("--skew", self.skew), ("--gbit-s", self.gbit_s)]) {
            require(value.is_finite() && value >= 0.0, format!("{option} must be finite and at least 0, not {value}"))?;
        }
        for (option, value) in [
            ("--threads", self.threads as f64),
            ("--sites-per-client", self.sites_per_client as f64),
            ("--probe-interval", self.probe_interval.as_secs_f64()),
            ("--probe-size", self.probe_size.0 as f64),
            ("--small-write-size", self.small_write_size.0 as f64),
            ("--input-interval", self.input_interval.as_secs_f64()),
            ("--request-size", self.request_size.0 as f64),
            ("--reply-size", self.reply_size.map_or(1.0, |size| size.0 as f64)),
            ("--max-transfer-size", self.max_transfer_size.0 as f64),
            ("--transfer-mbit-s", self.transfer_mbit_s.unwrap_or(1.0)),
        ] {
            require(value > 0.0, format!("{option} must be above 0, not {value}"))?;
        }
        require(
            self.small_write_interval >= MIN_FRAME_INTERVAL,
            format!("--small-write-interval must be at least 1ms, not {:?}", self.small_write_interval),
        )?;
        require(
            self.videos == 0 || self.get_video_frames().is_some(),
            format!("--key-frame-size must be between one frame and 2 s of --video-kbit-s {}", self.video_kbit_s),
        )?;
        require(
            self.warmup.is_zero() || self.warmup < self.loaded,
            format!("--warmup {:?} must be shorter than --loaded {:?}", self.warmup, self.loaded),
        )
    }
}

impl Default for Workload {
    fn default() -> Self {
        Self::parse_arguments("").expect("every option has a default")
    }
}

impl FromStr for ClientList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut indices = Vec::new();
        for item in text.split(',') {
            let (first, last) = item.split_once('-').unwrap_or((item, item));
            match (first.parse::<usize>(), last.parse()) {
                (Ok(first), Ok(last)) if first <= last => indices.extend(first..=last),
                _ => return Err(format!("expected an index or an ascending range such as 2-4, got {item:?}")),
            }
        }
        Ok(Self(indices))
    }
}
