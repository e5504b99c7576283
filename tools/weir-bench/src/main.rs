//! Weir's benchmarks on emulated wide-area links. `docs/performance/latency.md` has the results.

mod cases;
mod competitor;
mod system;
mod trial;

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use clap::Parser;

use self::{
    cases::{CASES, Variant},
    system::System,
    trial::{Trial, TrialResult},
};

/// Measures interactive delay and goodput behind a bottleneck, for several systems in turn. It needs root.
///
/// Each trial starts a new network in a loopback-only namespace. Stdout gets one JSON line per trial, and stderr a
/// table of medians and ranges.
#[derive(Parser)]
struct Arguments {
    /// NAME=LAUNCHER COMMAND, or `direct` for plain TCP. Names that start with `weir` get Weir's `--set` options.
    #[arg(long = "system", required = true)]
    systems: Vec<System>,
    /// Case names [default: all].
    #[arg(long = "case", value_parser = clap::builder::PossibleValuesParser::new(CASES.iter().map(|case| case.name)))]
    cases: Vec<String>,
    /// Where the bulk transfers come from, and their direction [default: all that the case has].
    #[arg(long = "variant")]
    variants: Vec<Variant>,
    #[arg(long, default_value_t = 3)]
    repeats: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Replaces the length of each case's loaded phase, in seconds.
    #[arg(long)]
    seconds: Option<u64>,
    /// The congestion control of systems other than Weir, which chooses its own.
    #[arg(long, default_value = "cubic")]
    congestion_control: String,
    /// Adds `trace` to each JSON line: [seconds, busy percentage, longest queueing delay in ms] for every 100 ms.
    #[arg(long)]
    trace: bool,
    /// Adds `control_p99_ms`, from keystrokes on a plain TCP connection through the same bottleneck.
    #[arg(long)]
    control: bool,
    /// Keeps each trial's node state and logs under this directory.
    #[arg(long)]
    output_directory: Option<PathBuf>,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    weir_lab::check_support()?;
    let mut results: BTreeMap<_, Vec<TrialResult>> = BTreeMap::new();
    for case in
        CASES.iter().filter(|case| arguments.cases.is_empty() || arguments.cases.iter().any(|name| name == case.name))
    {
        for &variant in
            case.variants.iter().filter(|it| arguments.variants.is_empty() || arguments.variants.contains(it))
        {
            for seed in arguments.seed..arguments.seed + arguments.repeats {
                for system in &arguments.systems {
                    let trial = Trial {
                        case,
                        variant,
                        system,
                        seed,
                        duration: arguments.seconds.map_or(case.duration, Duration::from_secs),
                        congestion_control: &arguments.congestion_control,
                        is_traced: arguments.trace,
                        has_control: arguments.control,
                        output_directory: arguments.output_directory.as_deref(),
                    };
                    let result = trial.run().with_context(|| format!("{} {variant} on {}", case.name, system.name))?;
                    println!("{}", serde_json::to_string(&result)?);
                    results.entry((case.name, variant.to_string(), &system.name)).or_default().push(result);
                }
            }
        }
    }
    ensure!(!results.is_empty(), "no selected case has a selected variant");
    eprintln!(
        "| Case | Bulk | System | Added p99, ms | Loaded p50, ms | Busy, % | Goodput, Mbit/s | Errors |\n|{}",
        "---|".repeat(8)
    );
    for ((case, variant, system), trials) in &results {
        let format_column =
            |get_value: fn(&TrialResult) -> Option<f64>| format_range(trials.iter().filter_map(get_value).collect());
        eprintln!(
            "| {case} | {variant} | {system} | {} | {} | {} | {} | {} |",
            format_column(|trial| trial.added_p99_ms),
            format_column(|trial| trial.loaded_p50_ms),
            format_column(|trial| Some(trial.busy_percent)),
            format_column(|trial| Some(trial.goodput_mbit_s)),
            trials.iter().map(|trial| trial.error_count).sum::<u64>(),
        );
    }
    Ok(())
}

/// Formats the median, and the range if there are several values.
fn format_range(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    let precision = if values.iter().all(|value| value.abs() < 10.0) { 2 } else { 1 };
    match values[..] {
        [] => "-".into(),
        [value] => format!("{value:.precision$}"),
        [lowest, .., highest] => {
            format!("{:.precision$} ({lowest:.precision$} to {highest:.precision$})", values[values.len() / 2])
        }
    }
}
