//! Runs the same cases against several systems alternately and compares them.

mod builds;
mod cases;
mod launcher;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::str::FromStr;
use std::time::Duration;

use clap::ValueEnum;
use serde::Serialize;

pub use self::builds::{BuildOptions, BuildReport, measure_builds};
use self::cases::Case;
use self::launcher::Launcher;
use crate::{Access, Error, History, Report, Service, Target, Workload, get_default_thread_count, run_workload};

#[derive(Clone, Debug, clap::Args)]
pub struct BenchOptions {
    /// A launcher command, or `direct` for plain TCP; the first system is the numerator of all ratios
    #[arg(long = "system", value_name = "NAME=COMMAND", required = true)]
    pub systems: Vec<Definition>,
    /// A prefix of standard case names, or a custom case made of `run` options [default: all standard cases]
    #[arg(long = "case", value_name = "PREFIX|NAME=OPTIONS")]
    pub cases: Vec<Definition>,
    /// The client interface for one system: auto, socks, forward, http, http-request, stdio or library
    #[arg(long, value_name = "NAME=ACCESS")]
    pub access: Vec<Definition>,
    /// Launches of each system
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    pub repeats: u16,
    /// Length of each measured phase of a standard case
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Relays in each network
    #[arg(long, default_value_t = 3)]
    pub relays: u16,
    /// Clients in each network
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(2..))]
    pub clients: u16,
}

/// A command-line value of the form `NAME` or `NAME=VALUE`.
#[derive(Clone, Debug)]
pub struct Definition {
    pub name: String,
    pub value: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct BenchReport {
    pub systems: Vec<String>,
    pub comparisons: Vec<Comparison>,
    pub runs: Vec<BenchRun>,
}

/// One figure of one case across the systems.
#[derive(Debug, Serialize)]
pub struct Comparison {
    pub case: String,
    pub figure: String,
    /// A system is absent unless all its runs produced the figure.
    pub systems: BTreeMap<String, Statistics>,
}

#[derive(Debug, Serialize)]
pub struct Statistics {
    pub median: f64,
    pub min: f64,
    pub max: f64,
    /// The first system's median divided by this one, if both are positive.
    pub ratio: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct BenchRun {
    pub system: String,
    pub case: String,
    pub repeat: u16,
    pub arguments: String,
    pub seed: u64,
    pub report: Report,
}

/// Runs the benchmark and calls `on_run` after each run. Dropping the future stops the current launcher.
pub async fn run_bench(options: &BenchOptions, mut on_run: impl FnMut(&BenchRun)) -> Result<BenchReport, Error> {
    let cases = cases::select_cases(options)?;
    let access_by_system = resolve_access(options)?;
    let service = Service::start(([127, 0, 0, 1], 0).into(), get_default_thread_count(), History::disabled())?;
    let mut runs = Vec::new();
    for repeat in 0..options.repeats {
        for Definition { name, value: command } in &options.systems {
            let spawn_launcher = |command: &String| Launcher::spawn(name, command, service.local_address(), options);
            let mut launcher = command.as_ref().map(spawn_launcher).transpose()?;
            let target = match &mut launcher {
                Some(launcher) => launcher.wait_for_network().await?.create_target(access_by_system[name])?,
                None => Target::direct(service.local_address(), options.clients.into()),
            };
            for case in &cases {
                // Each repeat has new traffic, which is the same for all systems.
                let seed = case.workload.seed.wrapping_add(repeat.into());
                let report =
                    run_workload(&target, &Workload { seed, ..case.workload.clone() }, History::disabled()).await?;
                let run = BenchRun {
                    system: name.clone(),
                    case: case.name.clone(),
                    repeat,
                    arguments: case.arguments.clone(),
                    seed,
                    report,
                };
                on_run(&run);
                runs.push(run);
            }
        }
    }
    let systems: Vec<String> = options.systems.iter().map(|system| system.name.clone()).collect();
    let comparisons = cases.iter().flat_map(|case| compare_systems(case, &systems, &runs)).collect();
    Ok(BenchReport { systems, comparisons, runs })
}

/// Validates the system names and returns the access method of each.
fn resolve_access(options: &BenchOptions) -> Result<BTreeMap<&String, Access>, Error> {
    let mut access_by_system = BTreeMap::new();
    for Definition { name, value } in &options.systems {
        if (value.is_none() && name != "direct") || access_by_system.insert(name, Access::Auto).is_some() {
            return Err(Error::InvalidArgument(format!("--system {name}: expected a unique NAME=COMMAND, or direct")));
        }
    }
    for Definition { name, value } in &options.access {
        let invalid = |problem| Error::InvalidArgument(format!("--access {name}: {problem}"));
        let access = Access::from_str(value.as_deref().unwrap_or_default(), false).map_err(invalid)?;
        *access_by_system.get_mut(name).ok_or_else(|| invalid("no such system".into()))? = access;
    }
    Ok(access_by_system)
}

fn compare_systems(case: &Case, systems: &[String], runs: &[BenchRun]) -> Vec<Comparison> {
    let runs = runs.iter().filter(|run| run.case == case.name);
    let figures: BTreeSet<&String> = (runs.clone().flat_map(|run| &run.report.summary))
        .filter(|&(figure, &value)| {
            case.figure_prefixes.iter().any(|prefix| figure.starts_with(prefix)) || (figure == "errors" && value > 0.0)
        })
        .map(|(figure, _)| figure)
        .collect();
    let compare_figure = |figure: &String| {
        let collect_values = |system: &String| -> Option<Vec<f64>> {
            runs.clone()
                .filter(|run| run.system == *system)
                .map(|run| run.report.summary.get(figure).copied())
                .collect()
        };
        let first_median = collect_values(&systems[0]).map(|values| Statistics::compute(values, None).median);
        let compute_entry =
            |system: &String| Some((system.clone(), Statistics::compute(collect_values(system)?, first_median)));
        Comparison {
            case: case.name.clone(),
            figure: figure.clone(),
            systems: systems.iter().filter_map(compute_entry).collect(),
        }
    };
    figures.into_iter().map(compare_figure).collect()
}

impl Statistics {
    /// `values` must not be empty.
    fn compute(mut values: Vec<f64>, first_median: Option<f64>) -> Self {
        values.sort_by(f64::total_cmp);
        let median = values[(values.len() - 1) / 2].midpoint(values[values.len() / 2]);
        let ratio = first_median.filter(|&first| first > 0.0 && median > 0.0).map(|first| first / median);
        Self { median, min: values[0], max: values[values.len() - 1], ratio }
    }
}

impl BenchReport {
    /// Formats the comparisons as a Markdown table of medians, ranges and ratios.
    pub fn format_table(&self) -> String {
        let ratio_titles = self.systems[1..].iter().map(|system| format!("{}/{system}", self.systems[0]));
        let titles =
            ["case".into(), "figure".into()].into_iter().chain(self.systems.iter().cloned()).chain(ratio_titles);
        let mut rows: Vec<Vec<String>> = vec![titles.collect()];
        for comparison in &self.comparisons {
            let statistics = self.systems.iter().map(|system| comparison.systems.get(system));
            let ranges = statistics.clone().map(|entry| {
                let [median, min, max] = entry.map(|entry| [entry.median, entry.min, entry.max].map(format_number))?;
                Some(format!("{median} ({min} to {max})"))
            });
            let ratios = statistics.skip(1).map(|entry| entry?.ratio.map(format_number));
            let cells = ranges.chain(ratios).map(|cell| cell.unwrap_or_else(|| "-".into()));
            rows.push([comparison.case.clone(), comparison.figure.clone()].into_iter().chain(cells).collect());
        }
        let get_width = |column: usize| rows.iter().map(|row| row[column].len()).fold(0, usize::max);
        let widths: Vec<usize> = (0..rows[0].len()).map(get_width).collect();
        rows.insert(1, widths.iter().map(|&width| "-".repeat(width)).collect());
        let format_row = |row: &Vec<String>| {
            let cells: Vec<String> = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}")).collect();
            format!("| {} |\n", cells.join(" | "))
        };
        rows.iter().map(format_row).collect()
    }
}

fn format_number(value: f64) -> String {
    let decimal_count = [100.0, 10.0, 1.0].iter().filter(|&&limit| value.abs() < limit).count();
    format!("{value:.decimal_count$}")
}

impl FromStr for Definition {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        let (name, value) = text.split_once('=').map_or((text, None), |(name, value)| (name, Some(value.into())));
        Ok(Self { name: name.into(), value })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_shows_median_range_and_ratio_and_omits_incomplete_figures() {
        let case = Case {
            name: "case".into(),
            arguments: String::new(),
            workload: Workload::default(),
            figure_prefixes: &["rate"],
        };
        let values =
            [("a", Some(8.0)), ("a", Some(1.0)), ("a", Some(6.0)), ("b", Some(2.0)), ("c", Some(1.0)), ("c", None)];
        let runs = values.map(|(system, value)| {
            let summary =
                value.map(|value| ("rate".into(), value)).into_iter().chain([("other".into(), 1.0)]).collect();
            let report = Report { summary, ..Report::default() };
            BenchRun {
                system: system.into(),
                case: "case".into(),
                repeat: 0,
                arguments: String::new(),
                seed: 0,
                report,
            }
        });
        let systems = ["a", "b", "c"].map(String::from).to_vec();
        let report = BenchReport { comparisons: compare_systems(&case, &systems, &runs), systems, runs: runs.into() };
        let table = report.format_table();
        let rows: Vec<&str> = table.lines().skip(2).collect();
        assert_eq!(rows, ["| case | rate   | 6.00 (1.00 to 8.00) | 2.00 (2.00 to 2.00) | - | 3.00 | -   |"]);
    }
}
