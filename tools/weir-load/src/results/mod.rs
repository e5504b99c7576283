//! Packs what one host recorded into a small file, and reports on the files of all hosts.

mod attribution;
mod causes;
mod columns;
mod figures;
pub(crate) mod series;
mod summary;
mod time_use;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

pub(crate) use self::attribution::Injection;
use self::columns::{PackedHistory, PackedLog};
use self::series::{NodeSeries, read_samples};
pub use self::summary::{ReportOptions, report_results};
use crate::check::{NodeLog, SocketIndex};
use crate::deploy::read_node_table;
use crate::error::read_json;
use crate::history::read_history;
use crate::measurements::Measurements;

/// In a log directory, the [`Evaluation`] of a scenario's run.
pub(crate) const EVALUATION_FILE: &str = "evaluation.json";

#[derive(clap::Args)]
pub struct CollectOptions {
    /// The host's `nodes` table
    #[arg(long)]
    pub nodes: PathBuf,
    /// The directory in which `weir-host` keeps this host's logs
    #[arg(long)]
    pub log_directory: PathBuf,
    /// Unix time at which the run started. Earlier streams and events are left out
    #[arg(long, default_value_t = 0)]
    pub since: u64,
    #[arg(long)]
    pub output: PathBuf,
}

/// What a scenario asks of the report. Every host has the same, apart from `fault_targets` and `injections`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Evaluation {
    pub start_time: u64,
    /// In seconds from the start of the ramp.
    pub windows: BTreeMap<String, (usize, usize)>,
    pub fault_times: Vec<f64>,
    /// Expressions, each with an optional limit.
    pub figures: BTreeMap<String, String>,
    /// The load that each generator process runs.
    pub loads: BTreeMap<String, String>,
    /// Generator processes that accompany the system under test, and are left out of the totals.
    pub plain_generators: Vec<String>,
    pub fault_targets: BTreeMap<String, Vec<String>>,
    pub injections: Vec<Injection>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct HostResults {
    /// By process name.
    pub generators: BTreeMap<String, Measurements>,
    /// Generator processes that wrote no report.
    pub missing_reports: Vec<String>,
    pub histories: Vec<PackedHistory>,
    pub logs: Vec<PackedLog>,
    pub nodes: BTreeMap<String, NodeSeries>,
    pub evaluation: Option<Evaluation>,
}

pub fn collect_results(options: &CollectOptions) -> Result<()> {
    let (directory, mut results) = (&options.log_directory, HostResults::default());
    // The margin covers a clock that is behind those of the client hosts.
    let is_recent = |time: jiff::Timestamp| time.as_second() >= options.since as i64 - 1;
    let (mut records, mut logs) = (Vec::new(), Vec::new());
    for entry in fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "history") {
            let first_index = records.len();
            records.extend(read_history(&path)?.into_iter().filter(|record| is_recent(record.opened_at)));
            logs.extend(
                Some(NodeLog::load_from_history(&path, &records[first_index..])?).filter(|it| !it.events.is_empty()),
            );
        }
    }
    let index = SocketIndex::new(&records);
    for node in read_node_table(&options.nodes)? {
        let get_path = |extension| Some(directory.join(format!("{}.{extension}", node.name))).filter(|it| it.exists());
        match (node.role.as_str(), get_path("report"), get_path("log")) {
            ("clients" | "generator", Some(path), _) => _ = results.generators.insert(node.name, read_json(&path)?),
            ("clients" | "generator", None, _) => results.missing_reports.push(node.name),
            // A system other than Weir has no metrics address, and logs no breaks.
            ("client" | "connector", _, Some(path)) if node.address.is_some() => {
                let mut events = NodeLog::load(&path)?.events;
                events.retain(|event| is_recent(event.timestamp));
                for event in &mut events {
                    event.record_key = index.find_record(event).and_then(|record| Some((record.id?, record.side)));
                }
                logs.push(NodeLog { name: node.name, is_in_process: false, events });
            }
            _ => {}
        }
    }
    results.logs = logs.into_iter().map(PackedLog::new).collect();
    results.histories.push(PackedHistory::new(records));
    results.nodes = read_samples(&directory.join("samples.jsonl"), options.since as f64)?;
    let evaluation_path = Some(directory.join(EVALUATION_FILE)).filter(|path| path.exists());
    let evaluation: Option<Evaluation> = evaluation_path.map(|path| read_json(&path)).transpose()?;
    results.evaluation = evaluation.filter(|evaluation| evaluation.start_time == options.since);
    results.save(&options.output).with_context(|| format!("cannot write {}", options.output.display()))
}

impl HostResults {
    pub fn save(&self, path: &Path) -> Result<()> {
        let mut encoder = GzEncoder::new(File::create(path)?, Compression::default());
        encoder.write_all(&postcard::to_vec(self)?)?;
        Ok(encoder.try_finish()?)
    }

    fn load(path: &Path) -> Result<Self> {
        let mut bytes = Vec::new();
        GzDecoder::new(File::open(path)?).read_to_end(&mut bytes)?;
        Ok(postcard::from_bytes(&bytes)?)
    }
}
