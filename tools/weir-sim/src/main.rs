//! Replays one seed with a trace, explores many, or measures a large network.

use std::{num::NonZeroUsize, process::ExitCode, time::Duration};

use clap::Parser;
use serde_json::json;
use tracing::Level;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Runs one seed and prints its trace
    Run {
        #[arg(long)]
        seed: u64,
        /// `info` shows faults and stream reports, `debug` adds links and circuits, and `trace` every record
        #[arg(long, default_value = "info")]
        level: Level,
        /// Replaces the lease that the seed draws, and leaves out its long outage
        #[arg(long)]
        lease_seconds: Option<u64>,
    },
    /// Runs many seeds and lists those that fail
    Explore {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        seed_count: u64,
        /// Defaults to the number of usable cores
        #[arg(long)]
        threads: Option<NonZeroUsize>,
    },
    /// Runs a network of the given size, and prints each relay's costs as one line of JSON per phase
    Growth(weir_sim::GrowthOptions),
    /// Saturates a bottleneck, and prints keystroke delay and goodput as JSON
    Load {
        #[command(flatten)]
        trial: Box<weir_sim::LoadTrial>,
        #[arg(long)]
        level: Option<Level>,
    },
    /// Prints drawn access links as lines of JSON
    DrawLinks {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 200)]
        seed_count: u64,
    },
}

fn describe_result(result: &weir_sim::LoadResult) -> serde_json::Value {
    let to_millis = |time: Duration| time.as_micros() as f64 / 1e3;
    json!({
        "unloaded_median_ms": to_millis(result.unloaded_median),
        "loaded_median_ms": to_millis(result.loaded_median),
        "added_p99_ms": to_millis(result.get_added_p99()),
        "reply_median_ms": to_millis(result.reply_median),
        "goodput_share": result.goodput_share,
        "utilization": result.utilization,
        "competitor_share": result.competitor_share,
        "fairness": result.fairness,
        "drop_rate": result.drop_rate,
    })
}

fn main() -> ExitCode {
    let (summary, failures) = match Command::parse() {
        Command::Run { seed, level, lease_seconds } => {
            weir_sim::print_trace(level);
            let run_with_lease = |seconds| weir_sim::run_scenario(seed, Some(Duration::from_secs(seconds)), false);
            match lease_seconds.map_or_else(|| weir_sim::run_seed(seed), run_with_lease) {
                Ok(summary) => (Some(summary), Vec::new()),
                Err(failure) => (None, vec![(seed, failure.to_string())]),
            }
        }
        Command::Explore { first_seed, seed_count, threads } => {
            let thread_count = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
            let seeds = first_seed..first_seed.saturating_add(seed_count);
            let (summary, failures) = weir_sim::explore_seeds(seeds, thread_count);
            println!("{} of {seed_count} seeds failed", failures.len());
            (Some(summary), failures)
        }
        Command::Growth(options) => {
            let failure = weir_sim::measure_growth(&options, |phase| println!("{phase}")).err();
            (None, failure.iter().map(|failure| (options.seed, failure.to_string())).collect())
        }
        Command::Load { trial, level } => {
            level.into_iter().for_each(weir_sim::print_trace);
            let failure = trial.run().map(|result| println!("{}", describe_result(&result))).err();
            (None, failure.iter().map(|failure| (trial.seed, failure.to_string())).collect())
        }
        Command::DrawLinks { first_seed, seed_count } => {
            for seed in first_seed..first_seed.saturating_add(seed_count) {
                let weir_sim::DrawnLink { downlink, uplink, is_upload } = weir_sim::draw_link(seed);
                let (downlink, uplink) = (downlink.to_string(), uplink.to_string());
                println!("{}", json!({"seed": seed, "downlink": downlink, "uplink": uplink, "is_upload": is_upload}));
            }
            (None, Vec::new())
        }
    };
    failures.iter().for_each(|(seed, message)| println!("seed {seed} {message}"));
    summary.iter().for_each(|summary| println!("{summary:?}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
