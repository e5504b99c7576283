//! The report on a whole run: its phases, its faults, the history check and the nodes.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde_json::{Value, json};

use super::attribution::{Attribution, Injection};
use super::causes::{CauseFinder, GENERATOR_STALL};
use super::figures::evaluate_figure;
use super::series::{NodeSeries, list_statistics};
use super::time_use::{Host, TimeUse};
use super::{Evaluation, HostResults};
use crate::check::{Violation, ViolationKind, check_history};
use crate::measurements::{Measurements, Second, Window};
use crate::report::{Histogram, PATH_LENGTH, summarize_classes};

type Nodes = BTreeMap<String, NodeSeries>;

const WHOLE_RUN: Window = 0..usize::MAX;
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

#[derive(clap::Parser)]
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
    /// How many seconds after a fault can belong to it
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
    /// Also print when the hosts finished each phase and fault, and how they spent their CPU time
    #[arg(long)]
    time_use: bool,
}

fn parse_window(text: &str) -> Result<Window> {
    let (first, end) = text.split_once("..").context("expected FIRST..END")?;
    let window = first.parse()?..end.parse()?;
    ensure!(!Window::is_empty(&window), "FIRST must be below END");
    Ok(window)
}

/// Returns the report, and whether the run met its scenario's limits. Without a scenario, the limits are no error,
/// violation, late report, exceeded buffer limit or missing process.
pub fn report_results(options: &ReportOptions) -> Result<(Value, bool)> {
    let (mut generators, mut records, mut logs, mut missing_reports) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let (mut nodes, mut evaluation, mut hosts) = (Nodes::new(), Evaluation::default(), BTreeMap::new());
    let (mut timed_hosts, mut client_logs) = (Vec::new(), Vec::new());
    for path in &options.files {
        let mut results = HostResults::load(path).with_context(|| format!("cannot load {}", path.display()))?;
        let host = path.file_stem().unwrap_or_default().to_string_lossy();
        hosts.insert(host.to_string(), summarize_host(&results));
        timed_hosts.extend(options.time_use.then(|| Host::new(&host, &results, logs.len())).transpose()?);
        if !results.generators.is_empty() {
            add_generator_stalls(&mut results);
            client_logs.push((host.to_string(), logs.len()..logs.len() + results.logs.len()));
        }
        generators.extend(results.generators);
        records.extend(results.histories.iter().flat_map(|history| history.unpack_records()));
        logs.extend(results.logs.iter().map(|log| log.unpack_log()));
        missing_reports.extend(results.missing_reports);
        nodes.extend(results.nodes.into_iter().map(|(name, series)| (format!("{host}/{name}"), series)));
        if let Some(other) = results.evaluation {
            let previous = std::mem::replace(&mut evaluation, other);
            evaluation.injections.extend(previous.injections);
            for (name, targets) in previous.fault_targets {
                evaluation.fault_targets.entry(name).or_default().extend(targets);
            }
        }
    }
    let has_scenario = !evaluation.figures.is_empty();
    ensure!(has_scenario || !generators.is_empty(), "no file has a client report");
    let (mut fleet, mut loads) = (Measurements::default(), BTreeMap::<_, Measurements>::new());
    for (name, measurements) in generators {
        if let Some(load) = evaluation.loads.get(&name) {
            loads.entry(load).or_default().merge(measurements.clone())?;
        }
        if !evaluation.plain_generators.contains(&name) {
            fleet.merge(measurements)?;
        }
    }
    let mut check = check_history(&records, &logs, options.report_timeout);
    check.violations.retain(|violation| !options.ignore.contains(&violation.kind));

    let start_seconds = fleet.start_time.as_secs_f64().max(evaluation.start_time as f64);
    let to_offset = |&time: &f64| if time >= start_seconds { time - start_seconds } else { time };
    for offset in options.connector_kills.iter().map(to_offset) {
        let killed_at = Timestamp::from_millisecond(((start_seconds + offset) * 1e3) as i64)?;
        check.excuse_killed_connector(&records, killed_at, options.report_timeout);
    }
    let get_offset = |time: Timestamp| time.as_duration().as_secs_f64() - start_seconds;
    let summarize_window = |window: Window| {
        let is_inside = |violation: &&Violation| window.contains(&(get_offset(violation.timestamp) as usize));
        let mut summary = fleet.summarize(window.clone());
        summary["gbit_per_cpu_s"] = compute_efficiency(&nodes, summary["goodput_gbit_s"].as_f64(), &window);
        summary["violations"] = json!(count_violations(check.violations.iter().filter(is_inside)));
        summary
    };
    let fault_times = options.faults.iter().chain(&options.connector_kills).chain(&evaluation.fault_times);
    let mut fault_times: Vec<_> = fault_times.map(to_offset).collect();
    fault_times.sort_by(f64::total_cmp);
    fault_times.dedup();
    let mut injections = evaluation.injections.clone();
    let manual_times = options.faults.iter().chain(&options.connector_kills).map(to_offset);
    injections.extend(manual_times.map(|time| Injection { fault_time: time, time, node: None }));
    let (fault_seconds, report_timeout) = (options.fault_seconds, options.report_timeout);
    let attribution = Attribution { injections: &injections, start_seconds, fault_seconds, report_timeout };
    let (reports, unexplained_breaks) = attribution.attribute_events(&logs, &fault_times);
    let (finder, mut causes) = (CauseFinder::new(&nodes), BTreeMap::<_, BTreeMap<_, u64>>::new());
    for (host, indices) in &client_logs {
        for (time, detail) in logs[indices.clone()].iter().flat_map(|log| attribution.list_unexplained(log)) {
            let (cause, location) = finder.find_cause(host, detail, time as f32);
            *causes.entry(cause).or_default().entry(location).or_default() += 1;
        }
    }
    let (mut faults, late_count) = (Vec::new(), reports.iter().map(|it| it.late_count).sum::<usize>());
    for (index, (&start, reports)) in fault_times.iter().zip(reports).enumerate() {
        let end = fault_times.get(index + 1).map_or(f64::INFINITY, |next| *next).min(start + fault_seconds);
        faults.push(json!({
            "at_second": start,
            "late_reports": reports.late_count,
            "report_delay_ms": reports.delays.iter().map(|(kind, it)| (*kind, it.summarize(""))).collect::<Value>(),
            "traffic": summarize_window(start as usize..end.ceil() as usize),
        }));
    }
    for host in &mut timed_hosts {
        host.reports = attribution.attribute_events(&logs[host.log_indices.clone()], &fault_times).0;
    }
    let peak = fleet.loaded.start..fault_times.first().map_or(fleet.loaded.end, |&time| time as usize);
    let time_use = TimeUse { hosts: &timed_hosts, nodes: &nodes };
    let second_count = fleet.seconds.len();
    let periodic = options.every.map(usize::from).into_iter();
    let periodic =
        periodic.flat_map(|length| (0..second_count).step_by(length).map(move |first| first..first + length));
    let mut example_counts = BTreeMap::new();
    let examples = check.violations.iter().filter(|violation| {
        *example_counts.entry(violation.kind).and_modify(|count| *count += 1).or_insert(1) <= EXAMPLES_PER_KIND
    });
    let over_limit: Vec<_> = nodes.iter().filter(|(_, node)| node.over_limit_count > 0).map(|(name, _)| name).collect();
    let total = fleet.merge_seconds(WHOLE_RUN);
    let is_clean = total.errors.is_empty()
        && check.violations.is_empty()
        && late_count == 0
        && over_limit.is_empty()
        && missing_reports.is_empty();
    let mut report = json!({
        "start_time": start_seconds,
        "clients": fleet.client_count,
        "missing_reports": missing_reports,
        "errors": total.errors,
        "error_count": total.errors.values().sum::<u64>() + total.lost_keystroke_count,
        "phases": {
            "ramp": summarize_window(0..fleet.unloaded.start),
            "unloaded": summarize_window(fleet.unloaded.clone()),
            "loaded": summarize_window(fleet.loaded.clone()),
        },
        "windows": options.windows.iter().cloned().chain(periodic).map(summarize_window).collect::<Vec<_>>(),
        "faults": faults,
        "late_reports": late_count,
        "unexplained_breaks": unexplained_breaks,
        "unexplained_break_causes": causes,
        "hosts": hosts,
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
        "nodes": options.nodes.then(|| summarize_nodes(&nodes)),
        "time_use": options.time_use.then(|| time_use.summarize_run(peak, &fault_times, fleet.loaded.end)),
    });
    if !has_scenario {
        return Ok((report, is_clean));
    }

    let windows = evaluation.windows.iter().map(|(name, &(start, end))| (name, start..end));
    let mut scenario = summarize_load(&fleet, windows.clone().map(|(name, window)| (name, summarize_window(window))));
    for (name, load) in &loads {
        scenario[name] = summarize_load(load, windows.clone().map(|(name, window)| (name, load.summarize(window))));
    }
    let get_value = |name: &str| {
        let pointer = format!("/{}", name.replace('.', "/"));
        match scenario.pointer(&pointer).or(report.pointer(&pointer)) {
            Some(Value::Array(items)) => Some(items.len() as f64),
            Some(Value::Object(counts)) => counts.values().map(Value::as_f64).sum(),
            Some(value) => value.as_f64(),
            None => get_node_figure(&nodes, &evaluation, name),
        }
    };
    let (mut figures, mut failed_limits) = (BTreeMap::new(), BTreeMap::new());
    for (name, expression) in &evaluation.figures {
        let (value, is_met) = evaluate_figure(expression, &get_value);
        figures.extend(value.map(|value| (name, value + 0.0)));
        failed_limits.extend((!is_met).then_some((name, expression)));
    }
    (report["scenario"], report["fault_targets"]) = (scenario, json!(evaluation.fault_targets));
    (report["figures"], report["failed_limits"]) = (json!(figures), json!(failed_limits));
    Ok((report, failed_limits.is_empty()))
}

/// Adds the lateness of the host's generators to its sampled values, at the second in which each wait ended.
fn add_generator_stalls(results: &mut HostResults) {
    let seconds = results.generators.values().flat_map(|it| it.seconds.iter().enumerate());
    let get_stall = |(index, second): (usize, &Second)| {
        let delay = second.send_delay.get_percentile_ms(100.0)? as f32 / 1e3;
        Some((index as f32 + 1.0 + delay, delay))
    };
    let mut stalls: Vec<_> = seconds.filter_map(get_stall).collect();
    stalls.sort_by(|left, right| left.0.total_cmp(&right.0));
    results.nodes.entry("host".into()).or_default().values.insert(GENERATOR_STALL.into(), stalls);
}

fn summarize_load<'a>(load: &Measurements, windows: impl Iterator<Item = (&'a String, Value)>) -> Value {
    let rates = load.streams.iter().map(|stream| stream.goodput_mbit_s);
    let mut summary: Value = windows.collect();
    summary["classes"] = json!(summarize_classes(load));
    summary["lowest_stream_mbit_s"] = json!(rates.clone().reduce(f64::min));
    summary["mean_stream_mbit_s"] = json!(rates.sum::<f64>() / load.streams.len() as f64);
    summary
}

/// `name` is `WINDOW.GROUP.VALUE.STATISTIC`. `total`, `sum` and `count` add up the group's nodes, and others are the highest.
/// The name of a fault stands for its first target.
fn get_node_figure(nodes: &Nodes, evaluation: &Evaluation, name: &str) -> Option<f64> {
    let ((window, rest), (_, statistic)) = (name.split_once('.')?, name.rsplit_once('.')?);
    let ((group, value), &(start, end)) = (rest.rsplit_once('.')?.0.split_once('.')?, evaluation.windows.get(window)?);
    let group = evaluation.fault_targets.get(group).and_then(|targets| targets.first()).map_or(group, String::as_str);
    let values = list_statistics(nodes, [group, value, statistic], start..end).map(|(_, value)| value);
    values.reduce(
        |left, right| if matches!(statistic, "total" | "sum" | "count") { left + right } else { left.max(right) },
    )
}

/// Returns the payload that each role carries per CPU-second.
fn compute_efficiency(nodes: &Nodes, gbit_s: Option<f64>, window: &Window) -> Value {
    let list_loads = |role| list_statistics(nodes, [role, "cpu_seconds", "rate"], window.clone()).map(|it| it.1);
    let divide = |cpu_count: f64| json!(gbit_s.map(|gbit_s| gbit_s / cpu_count).filter(|&value| value > 0.0));
    let mut figures = json!({"relay": divide(list_loads("relay").sum::<f64>() / PATH_LENGTH as f64)});
    for role in ["connector", "client", "clients", "generator"] {
        figures[role] = divide(list_loads(role).sum());
    }
    // With more relays than hops, the bytes that one relay forwarded are unknown.
    if list_loads("relay").count() == PATH_LENGTH {
        figures["busiest_relay"] = divide(list_loads("relay").fold(0.0, f64::max));
    }
    figures
}

fn count_violations<'a>(violations: impl Iterator<Item = &'a Violation>) -> BTreeMap<ViolationKind, usize> {
    let mut counts = BTreeMap::new();
    violations.for_each(|violation| *counts.entry(violation.kind).or_default() += 1);
    counts
}

/// Returns what shows whether the host, and not the system under test, was the limit.
fn summarize_host(results: &HostResults) -> Value {
    let get_rate = |name| results.nodes.get("host")?.get_statistic(name, "rate", &WHOLE_RUN);
    let (busy_cpus, stolen_cpus) = (get_rate("cpu_seconds"), get_rate("steal_seconds"));
    let mut lateness = Histogram::default();
    results.generators.values().flat_map(|it| &it.seconds).for_each(|second| lateness.merge(&second.send_delay));
    json!({
        "busy_cpus": busy_cpus,
        "steal_percent": busy_cpus.zip(stolen_cpus).map(|(busy, stolen)| 100.0 * stolen / (busy + stolen)),
        "generator_lateness_p99_ms": lateness.get_percentile_ms(99.0),
    })
}

/// For each role and value, the highest over its nodes before, during and after the run.
fn summarize_roles(nodes: &Nodes) -> BTreeMap<&str, BTreeMap<&str, Value>> {
    let mut roles = BTreeMap::<_, BTreeMap<_, _>>::new();
    for role in nodes.values().map(|node| node.role.as_str()) {
        let summarize_value = |name| {
            let [before, peak, after] = ["first", "peak", "last"].map(|statistic| {
                list_statistics(nodes, [role, name, statistic], WHOLE_RUN)
                    .max_by(|left, right| left.1.total_cmp(&right.1))
            });
            let (before, (peak_node, peak), after) = (before?.1 as u64, peak?, after?.1 as u64);
            Some((name, json!({"before": before, "peak": peak as u64, "after": after, "peak_node": peak_node})))
        };
        roles.entry(role).or_insert_with(|| SUMMARIZED_VALUES.into_iter().filter_map(summarize_value).collect());
    }
    roles
}

fn summarize_nodes(nodes: &Nodes) -> Value {
    let summarize_node = |node: &NodeSeries| {
        let summarize_value = |name| ["first", "peak", "last"].map(|it| node.get_statistic(name, it, &WHOLE_RUN));
        let values: BTreeMap<_, _> = node.values.keys().map(|name| (name, summarize_value(name))).collect();
        json!({"role": node.role, "values": values, "over_limit_count": node.over_limit_count})
    };
    nodes.iter().map(|(name, node)| (name, summarize_node(node))).collect()
}
