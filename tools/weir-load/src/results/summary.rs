//! The report on a whole run: its phases, its faults, the history check and the nodes.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde_json::{Value, json};

use super::{load_results, merge_report};
use crate::check::{BreakKind, NodeLog, Violation, ViolationKind, check_history};
use crate::fleet::{SparseHistogram, Window};
use crate::sampler::NodeSummary;

const EXAMPLES_PER_KIND: usize = 3;
const SUMMARIZED_VALUES: [&str; 12] = [
    "cpu_percent",
    "rss_bytes",
    "descriptors",
    "buffer_bytes",
    "reserved_bytes",
    "buffer_limit_bytes",
    "largest_circuit_bytes",
    "socket_memory_bytes",
    "circuits",
    "streams",
    "links.client",
    "links.infrastructure",
];

#[derive(clap::Args)]
pub struct ReportOptions {
    /// The results file of every host
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Also summarize these seconds, counted from the start of the ramp
    #[arg(long = "window", value_name = "FIRST..END", value_parser = parse_window)]
    windows: Vec<Window>,
    /// Also summarize the whole run in windows of this many seconds
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    every: Option<u16>,
    /// When a fault began, in Unix seconds or in seconds from the start of the ramp. Fractions are allowed
    #[arg(long = "fault", value_name = "TIME")]
    faults: Vec<f64>,
    /// When a connector was killed. Like --fault, but its streams need only a reset at the service, not a log line
    #[arg(long = "connector-kill", value_name = "TIME")]
    connector_kills: Vec<f64>,
    /// How many seconds after a fault belong to it, unless the next one comes first
    #[arg(long, default_value_t = 15.0)]
    fault_seconds: f64,
    /// Time within which both ends must report a break and its outcome
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    report_timeout: Duration,
    /// Violation kinds to leave out
    #[arg(long, value_enum, value_delimiter = ',')]
    ignore: Vec<ViolationKind>,
    /// Also print every sampled value of each node
    #[arg(long)]
    nodes: bool,
}

fn parse_window(text: &str) -> Result<Window> {
    let (first, end) = text.split_once("..").context("expected FIRST..END")?;
    let window = first.parse()?..end.parse()?;
    ensure!(!Window::is_empty(&window), "FIRST must be below END");
    Ok(window)
}

/// Returns the report, and whether it has no error, violation, late report, exceeded limit or missing process.
pub fn report_results(options: &ReportOptions) -> Result<(Value, bool)> {
    let (mut fleet, mut records, mut logs, mut missing_reports) = (None, Vec::new(), Vec::new(), Vec::new());
    let mut nodes = BTreeMap::new();
    for path in &options.files {
        let results = load_results(path).with_context(|| format!("cannot load {}", path.display()))?;
        results.fleet.into_iter().try_for_each(|report| merge_report(&mut fleet, report))?;
        records.extend(results.histories.iter().flat_map(|history| history.unpack_records()));
        logs.extend(results.logs.iter().map(|log| log.unpack_log()));
        missing_reports.extend(results.missing_reports);
        let host = path.file_stem().unwrap_or_default().to_string_lossy();
        nodes.extend(results.nodes.into_iter().map(|(name, summary)| (format!("{host}/{name}"), summary)));
    }
    let fleet = fleet.context("no file has a client report")?;
    let mut check = check_history(&records, &logs, options.report_timeout);
    check.violations.retain(|violation| !options.ignore.contains(&violation.kind));

    let start_seconds = fleet.start_time.as_secs_f64();
    let to_offset = |&time: &f64| if time >= start_seconds { time - start_seconds } else { time };
    for offset in options.connector_kills.iter().map(to_offset) {
        let killed_at = Timestamp::from_millisecond(((start_seconds + offset) * 1e3) as i64)?;
        check.excuse_killed_connector(&records, killed_at, options.report_timeout);
    }
    let get_offset = |time: Timestamp| time.as_duration().as_secs_f64() - start_seconds;
    let summarize_window = |window: Window| {
        let is_inside = |violation: &&Violation| window.contains(&(get_offset(violation.timestamp) as usize));
        let mut summary = fleet.summarize(window.clone());
        summary["violations"] = json!(count_violations(check.violations.iter().filter(is_inside)));
        summary
    };
    let mut fault_times: Vec<_> = options.faults.iter().chain(&options.connector_kills).map(to_offset).collect();
    fault_times.sort_by(f64::total_cmp);
    let (mut faults, mut late_count) = (Vec::new(), 0);
    for (index, &start) in fault_times.iter().enumerate() {
        let end = fault_times.get(index + 1).map_or(f64::INFINITY, |next| *next).min(start + options.fault_seconds);
        let get_delay =
            |time| Some(get_offset(time)).filter(|offset| (start..end).contains(offset)).map(|offset| offset - start);
        let (reports, count) = summarize_reports(&logs, get_delay, options.report_timeout);
        late_count += count;
        let traffic = summarize_window(start as usize..end.ceil() as usize);
        faults.push(json!({"at_second": start, "late_reports": count, "report_delay_ms": reports, "traffic": traffic}));
    }
    let second_count = fleet.seconds.len();
    let periodic = options.every.map(usize::from).into_iter();
    let periodic =
        periodic.flat_map(|length| (0..second_count).step_by(length).map(move |first| first..first + length));
    let mut example_counts = BTreeMap::new();
    let examples = check.violations.iter().filter(|violation| {
        *example_counts.entry(violation.kind).and_modify(|count| *count += 1).or_insert(1) <= EXAMPLES_PER_KIND
    });
    let over_limit: Vec<_> = nodes.iter().filter(|(_, node)| node.over_limit_count > 0).map(|(name, _)| name).collect();
    let errors = fleet.merge_seconds(0..second_count).errors;
    let is_clean = errors.is_empty()
        && check.violations.is_empty()
        && late_count == 0
        && over_limit.is_empty()
        && missing_reports.is_empty();
    let report = json!({
        "start_time": start_seconds,
        "clients": fleet.client_count,
        "missing_reports": missing_reports,
        "errors": errors,
        "phases": {
            "ramp": summarize_window(0..fleet.unloaded.start),
            "unloaded": summarize_window(fleet.unloaded.clone()),
            "loaded": summarize_window(fleet.loaded.clone()),
        },
        "windows": options.windows.iter().cloned().chain(periodic).map(summarize_window).collect::<Vec<_>>(),
        "faults": faults,
        "check": {
            "streams": check.stream_count,
            "reset_streams": check.reset_stream_count,
            "events": check.event_count,
            "unjoined_events": check.unjoined_event_count,
            "violations": count_violations(check.violations.iter()),
            "examples": examples.collect::<Vec<_>>(),
        },
        "nodes_over_limit": over_limit,
        "roles": summarize_roles(&nodes),
        "nodes": options.nodes.then_some(&nodes),
    });
    Ok((report, is_clean))
}

fn count_violations<'a>(violations: impl Iterator<Item = &'a Violation>) -> BTreeMap<ViolationKind, usize> {
    let mut counts = BTreeMap::new();
    violations.for_each(|violation| *counts.entry(violation.kind).or_default() += 1);
    counts
}

/// Returns the delays from a fault to the events at both ends, by kind, and how many exceed `timeout`.
fn summarize_reports(
    logs: &[NodeLog],
    get_delay: impl Fn(Timestamp) -> Option<f64>,
    timeout: Duration,
) -> (Value, usize) {
    let (mut delays, mut late_count) = (BTreeMap::<_, SparseHistogram>::new(), 0);
    for event in logs.iter().flat_map(|log| &log.events) {
        let Some(delay) = get_delay(event.timestamp).map(Duration::from_secs_f64) else { continue };
        late_count += usize::from(delay > timeout);
        let kind = match event.event {
            BreakKind::Interrupted => "interrupted",
            BreakKind::Resumed => "resumed",
            BreakKind::Reset | BreakKind::Refused => "reset",
        };
        delays.entry(kind).or_default().record_time(delay);
    }
    (delays.into_iter().map(|(kind, histogram)| (kind, histogram.summarize())).collect(), late_count)
}

/// For each role and value, the highest over its nodes before, during and after the run.
fn summarize_roles(nodes: &BTreeMap<String, NodeSummary>) -> BTreeMap<&str, BTreeMap<&str, Value>> {
    let mut roles = BTreeMap::<_, BTreeMap<_, _>>::new();
    for role in nodes.values().map(|node| node.role.as_str()) {
        let summarize_value = |name| {
            let members = nodes.iter().filter(|(_, node)| node.role == role);
            let readings: Vec<_> =
                members.filter_map(|(node_name, node)| Some((node_name, node.values.get(name)?))).collect();
            let (peak_node, _) = readings.iter().max_by(|left, right| left.1[1].total_cmp(&right.1[1]))?;
            let [before, peak, after] =
                [0, 1, 2].map(|index| readings.iter().map(|reading| reading.1[index] as u64).max());
            Some((name, json!({"before": before, "peak": peak, "after": after, "peak_node": peak_node})))
        };
        roles.entry(role).or_insert_with(|| SUMMARIZED_VALUES.into_iter().filter_map(summarize_value).collect());
    }
    roles
}
