//! Replays one seed with a trace, explores many, or measures a large network.

use std::{num::NonZeroUsize, process::ExitCode};

use clap::Parser;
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
}

fn main() -> ExitCode {
    let (summary, failures) = match Command::parse() {
        Command::Run { seed, level } => {
            weir_sim::print_trace(level);
            match weir_sim::run_seed(seed) {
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
    };
    failures.iter().for_each(|(seed, message)| println!("seed {seed} {message}"));
    summary.iter().for_each(|summary| println!("{summary:?}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
