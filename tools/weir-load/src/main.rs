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
use tokio::task::spawn_blocking;
use weir_endpoint::ClientConfig;
use weir_load::check::{NodeLog, ViolationKind, check_history};
use weir_load::deploy::write_deployment;
use weir_load::dial::Dialer;
use weir_load::fleet::{FLEET_DEFAULTS, run_fleet};
use weir_load::history::read_history;
use weir_load::measurements::Measurements;
use weir_load::results::{CollectOptions, ReportOptions, collect_results, report_results};
use weir_load::sampler::{SampleOptions, run_sampler};
use weir_load::scenario::{PartOptions, ScenarioOptions, run_part, run_scenarios};
use weir_load::{Access, ClientList, History, Network, Service, ServiceOptions, Target, Workload, run_workload};

/// Load generator, test service, history checker and scenario runner for Weir.
///
/// Results go to stdout as JSON. The exit status is 1 after stream errors, violations or missed limits, and 2 if the tool failed.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run scenario files on several systems in turn, and compare them
    Scenario(ScenarioOptions),
    /// Run the test service until SIGTERM or SIGINT
    Serve {
        #[command(flatten)]
        options: ServiceOptions,
        /// File for one JSON line per stream
        #[arg(long)]
        history: Option<PathBuf>,
    },
    /// Send traffic through a network to the test service
    Run(Box<RunOptions>),
    /// Compare the histories of both ends, and optionally the node logs
    Check(CheckOptions),
    /// Write the state, configuration and script for a network on several hosts
    Deploy {
        /// TOML list of hosts
        specification: PathBuf,
        output_directory: PathBuf,
    },
    /// Run one process of a deployment's clients, and their traffic
    Fleet(Box<FleetArguments>),
    /// Run one host's part of a scenario; `weir-host` calls it
    Part(PartOptions),
    /// Record the metrics and resource use of one host's nodes until SIGTERM or SIGINT
    Sample(SampleOptions),
    /// Pack one host's reports, histories, break events and sample summary into a small file
    Collect(CollectOptions),
    /// Merge and check the files that `collect` wrote
    Report(ReportOptions),
}

#[derive(Args)]
struct LoadArguments {
    /// File for one JSON line per stream and per break event
    #[arg(long)]
    history: Option<PathBuf>,
    /// File for the measurements of each second
    #[arg(long)]
    output: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Workload")]
    workload: Workload,
}

#[derive(Args)]
#[command(mut_args = set_fleet_default)]
struct FleetArguments {
    /// A `clients-N` directory of the deployment
    bundle_directory: PathBuf,
    /// Build no standby circuits
    #[arg(long)]
    no_standby: bool,
    #[command(flatten)]
    load: LoadArguments,
}

fn set_fleet_default(argument: clap::Arg) -> clap::Arg {
    match FLEET_DEFAULTS.iter().find(|(key, _)| argument.get_id() == key) {
        Some((_, value)) => argument.default_value(value),
        None => argument,
    }
}

#[derive(Args)]
struct RunOptions {
    /// The network.json of the system under test
    #[arg(long, required_unless_present = "direct")]
    network: Option<PathBuf>,
    /// Connect straight to the test service at this address instead
    #[arg(long, conflicts_with_all = ["network", "access", "services"])]
    direct: Option<SocketAddr>,
    /// TCP congestion control of direct connections [default: the system's]
    #[arg(long, requires = "direct")]
    congestion_control: Option<String>,
    /// Indices of the network's clients to use, such as 0,2-4 [default: all]
    #[arg(long, requires = "network")]
    clients: Option<ClientList>,
    /// Client interface
    #[arg(long, value_enum, default_value_t)]
    access: Access,
    /// Services to use, busiest first [default: all, by name]
    #[arg(long = "service", value_name = "NAME", value_delimiter = ',')]
    services: Vec<String>,
    #[command(flatten)]
    load: LoadArguments,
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
        // They block, and run their own runtimes.
        Command::Scenario(options) => spawn_blocking(move || run_scenarios(&options)).await?,
        Command::Part(options) => spawn_blocking(move || run_part(&options)).await?.map(|()| true),
        Command::Serve { options, history } => {
            let termination = register_termination_signals()?;
            let service = Service::start_with_options(&options, create_history(history.as_deref())?)?;
            writeln!(std::io::stdout(), "{}", service.local_address())?;
            termination.await;
            service.stop()?;
            Ok(true)
        }
        Command::Run(options) => {
            let termination = register_termination_signals()?;
            // Dropping the load on a signal completes the history.
            tokio::select! {
                result = generate_load(*options) => result,
                () = termination => bail!("interrupted by a signal"),
            }
        }
        Command::Check(options) => check_files(options),
        Command::Deploy { specification, output_directory } => {
            let context = || format!("cannot deploy {}", specification.display());
            let text = std::fs::read_to_string(&specification).with_context(context)?;
            write_deployment(&text, &output_directory).await.with_context(context).map(|()| true)
        }
        Command::Fleet(arguments) => {
            let FleetArguments { bundle_directory, no_standby, load } = *arguments;
            let config = ClientConfig { standby_circuits: !no_standby, ..ClientConfig::default() };
            let total =
                run_fleet(&bundle_directory, &load.workload, &config, &create_history(load.history.as_deref())?)?;
            save_measurements(load.output.as_deref(), &total)?;
            print_json(&total.summarize(total.loaded.clone()))?;
            Ok(total.merge_seconds(0..usize::MAX).errors.is_empty())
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
    let workload = &options.load.workload;
    let mut target = match (options.direct, &options.network) {
        (Some(address), _) => {
            let listed_indices =
                [&workload.probe_clients, &workload.bulk_clients].into_iter().flatten().flat_map(|list| &list.0);
            let clients =
                vec![Dialer::Direct(options.congestion_control); listed_indices.max().map_or(1, |index| index + 1)];
            Target { clients, ..Target::direct(address, 0) }
        }
        (None, path) => {
            let mut target =
                Network::load(path.as_ref().context("--network is required")?)?.create_target(options.access)?;
            if let Some(ClientList(indices)) = options.clients {
                let clients: Option<_> = indices.iter().map(|&index| target.clients.get(index).cloned()).collect();
                target.clients = clients.context("--clients has an index that the network lacks")?;
            }
            target
        }
    };
    if !options.services.is_empty() {
        target.select_services(&options.services)?;
    }
    let report = run_workload(&target, workload, create_history(options.load.history.as_deref())?).await?;
    save_measurements(options.load.output.as_deref(), &report)?;
    ensure!(!report.classes.is_empty(), "the workload has no streams; add an option such as --probes or --bulk");
    print_json(&report.to_json())?;
    Ok(report.count_errors() == 0)
}

fn save_measurements(path: Option<&Path>, measurements: &Measurements) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    std::fs::write(path, serde_json::to_vec(measurements)?).with_context(|| format!("cannot write {}", path.display()))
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
