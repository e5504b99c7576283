//! Packs what one host recorded into a small file, and reports on the files of all hosts.

mod columns;
mod summary;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

use self::columns::{PackedHistory, PackedLog};
pub use self::summary::{ReportOptions, report_results};
use crate::check::{NodeLog, SocketIndex};
use crate::deploy::read_node_table;
use crate::error::read_json;
use crate::fleet::FleetReport;
use crate::history::read_history;
use crate::sampler::{NodeSummary, summarize_samples};

#[derive(clap::Args)]
pub struct CollectOptions {
    /// The host's `nodes` table
    #[arg(long)]
    nodes: PathBuf,
    /// The directory in which `weir-host` keeps this host's logs
    #[arg(long)]
    log_directory: PathBuf,
    /// Unix time at which the run started. Earlier streams and events are left out
    #[arg(long, default_value_t = 0)]
    since: i64,
    #[arg(long)]
    output: PathBuf,
}

#[derive(Default, Serialize, Deserialize)]
struct HostResults {
    fleet: Option<FleetReport>,
    /// Client processes that wrote no report.
    missing_reports: Vec<String>,
    histories: Vec<PackedHistory>,
    logs: Vec<PackedLog>,
    nodes: BTreeMap<String, NodeSummary>,
}

pub fn collect_results(options: &CollectOptions) -> Result<()> {
    let (directory, mut results) = (&options.log_directory, HostResults::default());
    // The margin covers a clock that is behind those of the client hosts.
    let is_recent = |time: jiff::Timestamp| time.as_second() >= options.since - 1;
    for node in read_node_table(&options.nodes)? {
        let get_path = |extension: &str| directory.join(format!("{}.{extension}", node.name));
        let (records, mut log) = match node.role.as_str() {
            "clients" => {
                match get_path("report") {
                    path if path.exists() => merge_report(&mut results.fleet, read_json(&path)?)?,
                    _ => results.missing_reports.push(node.name.clone()),
                }
                if !get_path("history").exists() {
                    continue;
                }
                let records = read_history(&get_path("history"))?;
                let log = NodeLog::load_from_history(&get_path("history"), &records)?;
                (records, log)
            }
            "connector" => {
                let (prefix, mut records) = (format!("{}-service.", node.name), Vec::new());
                for entry in fs::read_dir(directory)? {
                    let entry = entry?;
                    if entry
                        .file_name()
                        .to_str()
                        .is_some_and(|name| name.starts_with(&prefix) && name.ends_with(".history"))
                    {
                        records.extend(
                            read_history(&entry.path())?.into_iter().filter(|record| is_recent(record.opened_at)),
                        );
                    }
                }
                let (mut log, index) = (NodeLog::load(&get_path("log"))?, SocketIndex::new(&records));
                log.events.retain(|event| is_recent(event.timestamp));
                for event in &mut log.events {
                    event.record_key = index.find_record(event).and_then(|record| Some((record.id?, record.side)));
                }
                (records, log)
            }
            _ => continue,
        };
        log.name = node.name;
        results.histories.push(PackedHistory::new(records));
        results.logs.push(PackedLog::new(log));
    }
    results.nodes = summarize_samples(&directory.join("samples.jsonl"), options.since as f64)?;
    let file = File::create(&options.output).with_context(|| format!("cannot create {}", options.output.display()))?;
    let mut encoder = GzEncoder::new(file, Compression::default());
    encoder.write_all(&postcard::to_vec(&results)?)?;
    Ok(encoder.try_finish()?)
}

fn merge_report(total: &mut Option<FleetReport>, report: FleetReport) -> Result<()> {
    match total {
        Some(total) => total.merge(report)?,
        None => *total = Some(report),
    }
    Ok(())
}

fn load_results(path: &Path) -> Result<HostResults> {
    let mut bytes = Vec::new();
    GzDecoder::new(File::open(path)?).read_to_end(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}
