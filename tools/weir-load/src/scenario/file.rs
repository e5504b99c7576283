//! The scenario file, which `docs/testing.md` describes: its bases, its variants and its keys.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use toml::{Table, Value};
use weir_sim::StallPattern;

use crate::deploy::Specification;
use crate::fleet::FLEET_DEFAULTS;
use crate::results::Evaluation;

const MAX_BASE_DEPTH: usize = 16;
/// The time after a fault that its `_settled` window leaves out.
const SETTLING_SECONDS: usize = 3;
/// The options of a load that are totals.
const TOTALS: [&str; 10] = [
    "probes",
    "idle",
    "videos",
    "bulk",
    "stalled",
    "open_loops",
    "empty_circuits",
    "request_rate",
    "transfer_rate",
    "gbit_s",
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Scenario {
    pub network: Option<Launch>,
    pub deployment: Option<Table>,
    /// By role.
    #[serde(default)]
    pub settings: Table,
    /// The options that all loads share.
    pub workload: Table,
    #[serde(default)]
    pub load: BTreeMap<String, Load>,
    #[serde(default)]
    pub link: BTreeMap<String, Link>,
    #[serde(default)]
    pub fault: BTreeMap<String, Fault>,
    /// How many CPUs each of these nodes has to itself.
    #[serde(default)]
    pub cpus: BTreeMap<String, usize>,
    #[serde(default)]
    pub sysctl: BTreeMap<String, String>,
    #[serde(default)]
    pub environment: BTreeMap<String, String>,
    /// Of plain TCP and of systems other than Weir.
    pub congestion_control: String,
    /// Gives the network emulator three CPUs to poll on.
    #[serde(default)]
    pub spin: bool,
    /// From the end of the load to the last sample.
    #[serde(with = "humantime_serde")]
    pub settle: Duration,
    /// Without it bytes are still verified, but the history check does not run.
    pub history: bool,
    /// In seconds from the start of the loaded phase.
    #[serde(default)]
    pub windows: BTreeMap<String, [isize; 2]>,
    pub figures: BTreeMap<String, String>,
    /// Multiplies the totals of the loads, and the clients of a deployment.
    pub scale: Option<f64>,
    /// Multiplies the relays on each host of a deployment.
    pub relay_factor: Option<usize>,
    /// The runner sets the rest.
    #[serde(default)]
    pub seed: u64,
    /// Of the deployment's hosts, in order.
    #[serde(default)]
    pub addresses: Vec<String>,
}

/// A network that a launcher such as `weir dev` starts.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Launch {
    pub relays: usize,
    pub clients: usize,
    pub connectors: usize,
    /// Between the regions, to which the nodes of each role are dealt in turn.
    pub rtt_ms: Vec<Vec<f64>>,
}

impl Default for Launch {
    fn default() -> Self {
        Self { relays: 3, clients: 1, connectors: 1, rtt_ms: Vec::new() }
    }
}

#[derive(Deserialize)]
pub(super) struct Load {
    pub clients: Option<String>,
    /// Runs over plain TCP, across the first instance of each link.
    #[serde(default)]
    pub plain: bool,
    #[serde(default, with = "humantime_serde")]
    pub at: Duration,
    #[serde(default, rename = "for", with = "humantime_serde")]
    pub duration: Option<Duration>,
    #[serde(flatten)]
    pub options: Table,
}

#[derive(Deserialize, Default)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Link {
    /// `up` leads from the first to the second.
    pub between: [String; 2],
    /// Each node of the first side has its own link.
    pub each: bool,
    pub both: String,
    pub up: String,
    pub down: String,
    /// Draws both directions from the seed.
    pub draw: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Fault {
    pub action: Action,
    pub nodes: String,
    /// Without it, the fault starts with the ramp and has no window.
    #[serde(default, with = "humantime_serde")]
    pub at: Option<Duration>,
    #[serde(default, rename = "for", with = "humantime_serde")]
    pub duration: Option<Duration>,
    #[serde(default, with = "humantime_serde")]
    pub every: Option<Duration>,
    #[serde(default, with = "humantime_serde")]
    pub until: Option<Duration>,
    /// From one node to the next.
    #[serde(default, with = "humantime_serde")]
    pub stagger: Duration,
    pub disk: Option<Disk>,
    pub peers: Option<String>,
    pub direction: Option<Direction>,
    /// The rank of one connection by bytes carried, from 0.
    pub connection: Option<usize>,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
pub(super) enum Action {
    Kill,
    Terminate,
    /// `weir connector upgrade`.
    Upgrade,
    Pause,
    Stall(#[serde(with = "StallTable")] StallPattern),
    BlackHole,
    /// A link description.
    Degrade(String),
    /// The part of one CPU that is left to the node.
    CpuShare(f64),
    Command(String),
}

#[derive(Deserialize)]
#[serde(remote = "StallPattern", deny_unknown_fields)]
struct StallTable {
    #[serde(with = "humantime_serde")]
    shortest: Duration,
    #[serde(with = "humantime_serde")]
    longest: Duration,
    percent: u8,
}

#[derive(Deserialize, Clone, Copy, PartialEq)]
#[serde(rename_all = "snake_case")]
pub(super) enum Disk {
    Empty,
    Old,
}

#[derive(Deserialize, Clone, Copy, PartialEq)]
#[serde(rename_all = "snake_case")]
pub(super) enum Direction {
    In,
    Out,
}

impl Fault {
    pub fn get_link(&self) -> Option<&str> {
        match &self.action {
            Action::BlackHole => Some("loss=1"),
            Action::Degrade(link) => Some(link),
            _ => None,
        }
    }
}

/// Returns the variant names and the table of each case: one for each combination of a variant from every axis.
pub(super) fn load_cases(path: &Path) -> Result<Vec<(Vec<String>, Table)>> {
    let mut table: Table = include_str!("defaults.toml").parse()?;
    merge_file(&mut table, path, 0)?;
    let axes: BTreeMap<String, BTreeMap<String, Table>> =
        table.remove("variants").unwrap_or(Table::new().into()).try_into()?;
    let mut cases = vec![(Vec::new(), table)];
    for variants in axes.values() {
        let create_case = |((names, table), (name, variant)): (&(Vec<String>, Table), (&String, &Table))| {
            let mut table = table.clone();
            merge_tables(&mut table, variant.clone());
            ([names.clone(), vec![name.clone()]].concat(), table)
        };
        cases = cases.iter().flat_map(|case| variants.iter().map(move |it| (case, it))).map(create_case).collect();
    }
    Ok(cases)
}

fn merge_file(base: &mut Table, path: &Path, depth: usize) -> Result<()> {
    let read_table = |path: &Path| -> Result<Table> {
        let read = || anyhow::Ok(std::fs::read_to_string(path)?.parse()?);
        read().with_context(|| format!("cannot load {}", path.display()))
    };
    ensure!(depth < MAX_BASE_DEPTH, "the bases of {} form a cycle", path.display());
    let mut table = read_table(path)?;
    if let Some(Value::String(name)) = table.get("deployment") {
        table["deployment"] = read_table(&path.with_file_name(name))?.into();
    }
    if let Some(name) = table.remove("base") {
        merge_file(base, &path.with_file_name(name.as_str().context("base must be a file name")?), depth + 1)?;
    }
    merge_tables(base, table);
    Ok(())
}

/// `false` in `overlay` removes a value of any other type.
pub(super) fn merge_tables(base: &mut Table, overlay: Table) {
    for (key, value) in overlay {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(base)), Value::Table(overlay)) if key != "action" => merge_tables(base, overlay),
            (Some(old), Value::Boolean(false)) if !old.is_bool() => _ = base.remove(&key),
            (_, value) => _ = base.insert(key, value),
        }
    }
}

/// Lists each value that is not a table under its dotted key. A string loses its quotes.
pub(super) fn flatten_table(table: &Table) -> Vec<(String, String)> {
    let flatten_entry = |(key, value): (&String, &Value)| match value {
        Value::Table(table) => flatten_table(table).into_iter().map(|it| (format!("{key}.{}", it.0), it.1)).collect(),
        Value::String(text) => vec![(key.clone(), text.clone())],
        value => vec![(key.clone(), value.to_string())],
    };
    table.iter().flat_map(flatten_entry).collect()
}

impl Scenario {
    pub fn parse(table: &Table) -> Result<Self> {
        let mut scenario: Self = table.clone().try_into()?;
        scenario.figures.retain(|name, _| scenario.history || name != "violations");
        ensure!(scenario.network.is_some() != scenario.deployment.is_some(), "expected either network or deployment");
        let loaded = scenario.get_phase("loaded")?;
        for (name, fault) in &scenario.fault {
            ensure!(fault.at < Some(loaded), "fault.{name}.at must be within the loaded phase of {loaded:?}");
            ensure!(fault.every != Some(Duration::ZERO), "fault.{name}.every must be above 0");
            if let Action::CpuShare(share) = fault.action {
                ensure!(0.0 < share && share < 1.0, "fault.{name}: cpu_share must be between 0 and 1, not {share}");
            }
            if let Action::Stall(StallPattern { shortest, longest, percent }) = fault.action {
                ensure!((1..100).contains(&percent), "fault.{name}: percent must be from 1 to 99, not {percent}");
                ensure!(!shortest.is_zero(), "fault.{name}: shortest must be above 0");
                ensure!(shortest <= longest, "fault.{name}: shortest {shortest:?} exceeds longest {longest:?}");
            } else {
                ensure!(fault.at.is_some(), "fault.{name} needs at; only a stall can start with the ramp");
            }
            let is_link_fault = fault.peers.is_some() || fault.direction.is_some() || fault.connection.is_some();
            match fault.get_link() {
                Some(link) => _ = link.parse::<weir_lab::LinkConfig>().with_context(|| format!("fault.{name}"))?,
                None if is_link_fault => {
                    bail!("fault.{name}: only black_hole and degrade have peers, direction or connection")
                }
                None => {}
            }
        }
        for (name, link) in &scenario.link {
            link.create_configs(0).with_context(|| format!("link.{name}"))?;
        }
        for (name, load) in &scenario.load {
            ensure!(!load.plain || scenario.network.is_some(), "load.{name}.plain needs network");
            let mut arguments = scenario.list_load_arguments(load, 0, 1.0)?;
            arguments
                .retain(|it| !it.starts_with(if scenario.network.is_some() { "--access=" } else { "--no-standby" }));
            crate::Workload::parse_arguments(&arguments.join(" ")).with_context(|| format!("load.{name}"))?;
        }
        scenario.create_evaluation(0)?;
        scenario.deployment.as_ref().map(|_| scenario.get_specification()).transpose()?;
        Ok(scenario)
    }

    /// Returns the deployment, with the hosts under their names in the file.
    pub fn get_specification(&self) -> Result<Specification> {
        let mut specification = Specification::parse(&self.deployment.clone().unwrap_or_default().to_string())?;
        for host in &mut specification.hosts {
            host.relays *= self.relay_factor.unwrap_or(1);
            host.clients = (host.clients as f64 * self.scale.unwrap_or(1.0)).ceil() as usize;
        }
        Ok(specification)
    }

    pub fn get_phase(&self, name: &str) -> Result<Duration> {
        let Some(value) = self.workload.get(name) else { return Ok(Duration::ZERO) };
        let duration = value.as_str().and_then(|text| humantime::parse_duration(text).ok());
        duration
            .filter(|it| it.subsec_nanos() == 0)
            .with_context(|| format!("workload.{name} must be whole seconds, such as \"5s\""))
    }

    /// Returns how long after the loaded phase a fleet can have streams open.
    pub fn get_drain_time(&self) -> Result<Duration> {
        let mut longest = Duration::ZERO;
        for load in self.load.values() {
            let defaults = FLEET_DEFAULTS.iter().map(|(key, value)| (key.to_string(), Value::from(*value)));
            let options: Table = defaults.chain(self.workload.clone()).chain(load.options.clone()).collect();
            let parse_time = |key| humantime::parse_duration(options[key].as_str().unwrap_or_default());
            longest = longest.max(parse_time("ramp_down")? + parse_time("timeout")?);
        }
        Ok(longest)
    }

    /// Returns the load's options, with its totals multiplied by `factor` and by the scale.
    pub fn list_load_arguments(&self, load: &Load, index: u64, factor: f64) -> Result<Vec<String>> {
        let mut options = self.workload.clone();
        let remainder = self.get_phase("loaded")?.saturating_sub(load.at);
        let unloaded = self.get_phase("unloaded")? + load.at;
        for (key, duration) in [("unloaded", unloaded), ("loaded", load.duration.unwrap_or(remainder))] {
            options.insert(key.into(), format!("{}ms", duration.as_millis()).into());
        }
        // A fleet has no use for the warmup, which only moves the start of the `steady` window.
        if let Some(warmup) = self.network.as_ref().map(|_| self.get_phase("warmup")).transpose()? {
            options.insert("warmup".into(), format!("{}ms", warmup.saturating_sub(load.at).as_millis()).into());
        } else {
            options.remove("warmup");
        }
        options.insert("seed".into(), (self.seed + (index << 32)).to_string().into());
        merge_tables(&mut options, load.options.clone());
        let factor = factor * self.scale.unwrap_or(1.0);
        for (key, value) in options.iter_mut().filter(|(key, _)| TOTALS.contains(&key.as_str())) {
            let total = value.as_float().or(value.as_integer().map(|count| count as f64));
            let total = total.with_context(|| format!("{key} must be a number"))? * factor;
            *value = if key.ends_with("_rate") || key == "gbit_s" {
                total.into()
            } else {
                ((total - 1e-6).ceil() as i64).into()
            };
        }
        let format_option = |(key, value): (String, String)| match value.as_str() {
            "true" => Some(format!("--{}", key.replace('_', "-"))),
            "false" => {
                matches!(&*key, "reopen" | "rotate_clients").then(|| format!("--{}=false", key.replace('_', "-")))
            }
            _ => Some(format!("--{}={value}", key.replace('_', "-"))),
        };
        Ok(flatten_table(&options).into_iter().filter_map(format_option).collect())
    }

    pub fn create_evaluation(&self, start_time: u64) -> Result<Evaluation> {
        let get_seconds = |name| self.get_phase(name).map(|phase| phase.as_secs() as usize);
        let (ramp, warmup) = (get_seconds("ramp")?, get_seconds("warmup")?);
        let start = ramp + get_seconds("unloaded")?;
        let end = start + get_seconds("loaded")?;
        let timed_faults = self.fault.iter().filter_map(|(name, fault)| Some((name, fault.at?)));
        // A keystroke counts where it was scheduled, so those of the second before a fault belong to that fault.
        let find_next_fault = |second: usize| {
            let seconds = timed_faults.clone().map(|(_, at)| start + at.as_secs() as usize);
            seconds.filter(|&other| other > second).min().map_or(end, |next| next - 1)
        };
        let mut windows = BTreeMap::from(
            [
                ("ramp", (0, ramp)),
                ("unloaded", (ramp, start)),
                ("loaded", (start, end)),
                ("steady", (start + warmup, end)),
                ("healthy", (start + warmup, find_next_fault(start))),
                ("run", (0, u32::MAX as usize)),
            ]
            .map(|(name, window)| (name.to_owned(), window)),
        );
        for (name, at) in timed_faults.clone() {
            let first = start + at.as_secs() as usize;
            windows.insert(name.clone(), (first.saturating_sub(1), find_next_fault(first)));
            windows.insert(format!("{name}_settled"), (first + SETTLING_SECONDS, find_next_fault(first)));
        }
        for (name, bounds) in &self.windows {
            windows.insert(name.clone(), bounds.map(|offset| start.saturating_add_signed(offset)).into());
        }
        if let Some(name) = self.load.keys().find(|name| windows.contains_key(*name)) {
            bail!("load.{name} has the name of a window");
        }
        let fault_times = timed_faults.map(|(_, at)| start as f64 + at.as_secs_f64()).collect();
        Ok(Evaluation { start_time, windows, fault_times, figures: self.figures.clone(), ..Evaluation::default() })
    }
}

impl Link {
    /// Returns the directions up and down.
    pub fn create_configs(&self, seed: u64) -> Result<[weir_lab::LinkConfig; 2]> {
        if self.draw {
            let drawn = weir_lab::draw_link(seed);
            return Ok([drawn.uplink, drawn.downlink]);
        }
        Ok([format!("{} {}", self.both, self.up).parse()?, format!("{} {}", self.both, self.down).parse()?])
    }
}
