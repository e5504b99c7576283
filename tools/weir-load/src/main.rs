//! The `weir-load` command line.

use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use weir_load::bench::{BenchOptions, BuildOptions, measure_builds, run_bench};
use weir_load::check::{NodeLog, ViolationKind, check_history};
use weir_load::deploy::write_deployment;
use weir_load::fleet::{FleetOptions, run_fleet};
use weir_load::history::read_history;
use weir_load::results::{CollectOptions, ReportOptions, collect_results, report_results};
use weir_load::sampler::{SampleOptions, run_sampler};
use weir_load::{Access, History, Network, Report, Service, Target, Workload, get_default_thread_count, run_workload};

/// Load generator, test service, history checker and benchmark for Weir.
///
/// Results go to stdout as JSON. The exit status is 1 after stream errors or violations, and 2 if the tool failed.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run the test service until SIGTERM or SIGINT
    Serve(ServeOptions),
    /// Send traffic through a network to the test service
    Run(Box<RunOptions>),
    /// Combine the reports of generators that ran at the same time
    Merge {
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
    /// Compare the histories of both ends, and optionally the node logs
    Check(CheckOptions),
    /// Launch several systems in turn and compare them on the same cases
    Bench(BenchOptions),
    /// Build circuits that carry no stream, and report the CPU time of each node
    Builds(BuildOptions),
    /// Write the state, configuration and script for a network on several hosts
    Deploy {
        /// TOML list of hosts
        specification: PathBuf,
        output_directory: PathBuf,
    },
    /// Run one process of a deployment's clients, and their traffic
    Fleet(Box<FleetArguments>),
    /// Record the metrics and resource use of one host's nodes until SIGTERM or SIGINT
    Sample(SampleOptions),
    /// Pack one host's reports, histories, break events and sample summary into a small file
    Collect(CollectOptions),
    /// Merge and check the files that `collect` wrote
    Report(ReportOptions),
}

#[derive(Args)]
struct FleetArguments {
    /// A `clients-N` directory of the deployment
    bundle_directory: PathBuf,
    /// File for one JSON line per stream and per break event
    #[arg(long)]
    history: Option<PathBuf>,
    /// File for the measurements of each second
    #[arg(long)]
    output: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Workload")]
    options: FleetOptions,
}

#[derive(Args)]
struct ServeOptions {
    /// Address to listen on; the bound address is printed
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Threads for bulk streams
    #[arg(long, default_value_t = get_default_thread_count())]
    threads: usize,
    /// SO_SNDBUF and SO_RCVBUF of each connection, in bytes [default: tuned by the kernel]
    #[arg(long, env = "WEIR_SERVICE_BUFFER_SIZE")]
    buffer_size: Option<u32>,
    /// File for one JSON line per stream
    #[arg(long)]
    history: Option<PathBuf>,
}

#[derive(Args)]
struct RunOptions {
    /// The network.json of the system under test
    #[arg(long, required_unless_present = "direct")]
    network: Option<PathBuf>,
    /// Connect straight to the test service at this address instead
    #[arg(long, conflicts_with_all = ["network", "access", "services"])]
    direct: Option<SocketAddr>,
    /// Client interface
    #[arg(long, value_enum, default_value_t)]
    access: Access,
    /// Services to use, busiest first [default: all, by name]
    #[arg(long = "service", value_name = "NAME", value_delimiter = ',')]
    services: Vec<String>,
    /// File for one JSON line per stream
    #[arg(long)]
    history: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Workload")]
    workload: Workload,
}

#[derive(Args)]
struct CheckOptions {
    /// History files of all generators and services
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// Read the log of every client and connector in this network.json
    #[arg(long)]
    network: Option<PathBuf>,
    /// JSON log of one client or connector
    #[arg(long = "log", value_name = "PATH")]
    logs: Vec<PathBuf>,
    /// Time within which the second end must learn of a break
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    report_timeout: Duration,
    /// Violation kinds to leave out, such as those that killing a client or connector causes
    #[arg(long, value_enum, value_delimiter = ',')]
    ignore: Vec<ViolationKind>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    match run_command(Command::parse()).await {
        Ok(is_clean) => ExitCode::from(u8::from(!is_clean)),
        Err(error) => {
            eprintln!("weir-load: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Returns whether the command found no stream error or violation.
async fn run_command(command: Command) -> Result<bool> {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).context("cannot raise RLIMIT_NOFILE")?;
    match command {
        Command::Serve(options) => {
            let termination = register_termination_signals()?;
            let history = create_history(options.history.as_deref())?;
            let service =
                Service::start_with_buffer_size(options.listen, options.threads, history, options.buffer_size)?;
            writeln!(std::io::stdout(), "{}", service.local_address())?;
            termination.await;
            service.stop()?;
            Ok(true)
        }
        Command::Run(options) => run_until_signal(generate_load(*options)).await,
        Command::Merge { reports } => {
            let mut merged = Report::load(&reports[0])?;
            for path in &reports[1..] {
                merged.merge(Report::load(path)?).with_context(|| format!("cannot merge {}", path.display()))?;
            }
            print_json(&merged)?;
            Ok(merged.count_errors() == 0)
        }
        Command::Check(options) => check_files(options),
        Command::Bench(options) => run_until_signal(compare_systems(options)).await,
        Command::Builds(options) => print_json(&measure_builds(&options).await?).map(|()| true),
        Command::Deploy { specification, output_directory } => {
            let context = || format!("cannot deploy {}", specification.display());
            let text = std::fs::read_to_string(&specification).with_context(context)?;
            write_deployment(&text, &output_directory).await.with_context(context).map(|()| true)
        }
        Command::Fleet(arguments) => {
            let report = run_fleet(
                &arguments.bundle_directory,
                &arguments.options,
                create_history(arguments.history.as_deref())?,
            )?;
            if let Some(path) = &arguments.output {
                std::fs::write(path, serde_json::to_vec(&report)?)
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
            print_json(&report.summarize(report.loaded.clone()))?;
            Ok(report.merge_seconds(0..usize::MAX).errors.is_empty())
        }
        Command::Sample(options) => {
            let termination = register_termination_signals()?;
            tokio::select! {
                result = run_sampler(&options) => result.map(|()| true),
                () = termination => Ok(true),
            }
        }
        Command::Collect(options) => collect_results(&options).map(|()| true),
        Command::Report(options) => {
            let (report, is_clean) = report_results(&options)?;
            print_json(&report).map(|()| is_clean)
        }
    }
}

async fn generate_load(options: RunOptions) -> Result<bool> {
    let workload = &options.workload;
    let mut target = match (options.direct, &options.network) {
        (Some(address), _) => {
            let listed_indices =
                [&workload.probe_clients, &workload.bulk_clients].into_iter().flatten().flat_map(|list| &list.0);
            Target::direct(address, listed_indices.max().map_or(1, |index| index + 1))
        }
        (None, path) => {
            Network::load(path.as_ref().context("--network is required")?)?.create_target(options.access)?
        }
    };
    if !options.services.is_empty() {
        target.select_services(&options.services)?;
    }
    let report = run_workload(&target, workload, create_history(options.history.as_deref())?).await?;
    ensure!(!report.classes.is_empty(), "the workload has no streams; add an option such as --probes or --bulk");
    print_json(&report)?;
    Ok(report.count_errors() == 0)
}

fn check_files(mut options: CheckOptions) -> Result<bool> {
    let (mut records, mut logs) = (Vec::new(), Vec::new());
    for path in &options.histories {
        let file_records = read_history(path)?;
        logs.extend(Some(NodeLog::load_from_history(path, &file_records)?).filter(|log| !log.events.is_empty()));
        records.extend(file_records);
    }
    if let Some(path) = &options.network {
        for node in Network::load(path)?.nodes.into_iter().filter(|node| matches!(&*node.role, "client" | "connector"))
        {
            options
                .logs
                .push(node.log.with_context(|| format!("node {} in {} has no log", node.name, path.display()))?);
        }
    }
    if options.logs.is_empty() {
        // Without the connectors' events, every client event would look one-sided.
        logs.clear();
    }
    for path in &options.logs {
        logs.push(NodeLog::load(path)?);
    }
    let mut report = check_history(&records, &logs, options.report_timeout);
    ensure!(report.stream_count > 0, "the histories contain no generator record");
    report.violations.retain(|violation| !options.ignore.contains(&violation.kind));
    print_json(&report)?;
    Ok(report.violations.is_empty())
}

async fn compare_systems(options: BenchOptions) -> Result<bool> {
    let report = run_bench(&options, |run| {
        let (repeat, error_count) = (run.repeat + 1, run.report.count_errors());
        eprintln!("repeat {repeat}/{}: {} {}: {error_count} errors", options.repeats, run.system, run.case);
    })
    .await?;
    print_json(&report)?;
    eprint!("\n{}", report.format_table());
    Ok(report.runs.iter().all(|run| run.report.count_errors() == 0))
}

/// Drops `task` on a signal, which completes the history and stops any launcher.
async fn run_until_signal(task: impl Future<Output = Result<bool>>) -> Result<bool> {
    let termination = register_termination_signals()?;
    tokio::select! {
        result = task => result,
        () = termination => bail!("interrupted by a signal"),
    }
}

/// Installs the handlers at once, and returns a future that completes on SIGTERM or SIGINT.
fn register_termination_signals() -> Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

fn create_history(path: Option<&Path>) -> Result<History> {
    Ok(path.map_or(Ok(History::disabled()), History::create)?)
}

fn print_json(value: &impl serde::Serialize) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string_pretty(value)?)?)
}
