//! Runs scenario files on loopback, in the lab, on a list of hosts or in the simulator. `docs/testing.md` is the manual.

mod faults;
mod file;
mod links;
mod node;
mod simulator;
mod table;
mod testbed;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use serde_json::json;
use toml::Table;
use weir_lab::{Host, Lab, LabOptions, Selector};

use self::file::{Scenario, load_cases, merge_tables};
pub(crate) use self::node::{list_cpus, pin_thread};
use self::table::{Trial, format_table};
use self::testbed::{System, Testbed};
use crate::deploy::expand_range;
use crate::generator::get_unix_time;
use crate::results::{ReportOptions, report_results};

/// In a deployment, the case that its hosts run.
const SCENARIO_FILE: &str = "scenario.toml";
/// A polling emulator occupies three CPUs. With fewer than this, it would delay the nodes.
const MIN_SPIN_CPU_COUNT: usize = 7;
/// With `--namespaces`, from the start of the hosts to the start of the ramp.
const HOST_STARTUP_SECONDS: u64 = 6;

/// Stdout gets one JSON line for each trial, and stderr a table of medians and ranges.
#[derive(clap::Args)]
pub struct ScenarioOptions {
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// NAME=DIRECTORY of a build, NAME=COMMAND of a launcher, NAME=direct for plain TCP or NAME=simulator. The last
    /// two need no name. The first system is the numerator of all ratios [default: the build of this program]
    #[arg(long = "system", value_name = "NAME=VALUE", value_parser = parse_system)]
    systems: Vec<(String, System)>,
    /// Run only the cases that have this variant, or all the variants in a comma-separated list
    #[arg(long = "variant", value_name = "NAME")]
    variants: Vec<String>,
    /// A line of TOML that overrides the files, for all systems or for one
    #[arg(long = "set", value_name = "[SYSTEM:]KEY=VALUE")]
    overrides: Vec<String>,
    /// Trials of each case on each system. Each repeat has the next seed
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    repeats: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Trials to run at once
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    jobs: u64,
    /// Keep each trial's state, logs and `report.json` in this directory
    #[arg(long)]
    output_directory: Option<PathBuf>,
    /// Only check the files and list their cases
    #[arg(long)]
    list: bool,
    /// Run each host of a deployment in a network namespace of its own, as separate machines would
    #[arg(long)]
    namespaces: bool,
    /// Run nothing, but write a deployment whose hosts each run `weir-host ADDRESS scenario`
    #[arg(long, value_name = "DIRECTORY")]
    write_deployment: Option<PathBuf>,
    /// Addresses that replace those of the deployment's hosts, in order. `host{1..5}` stands for five
    #[arg(long, value_delimiter = ',', requires = "write_deployment")]
    hosts: Vec<String>,
}

#[derive(clap::Args)]
pub struct PartOptions {
    deployment: PathBuf,
    address: String,
    #[arg(long)]
    data_directory: PathBuf,
    #[arg(long)]
    log_directory: PathBuf,
    /// Unix time in seconds at which the ramp starts, the same on every host
    #[arg(long)]
    start_at: u64,
    #[arg(long)]
    output: PathBuf,
}

fn parse_system(text: &str) -> Result<(String, System)> {
    let (name, value) = text.split_once('=').unwrap_or((text, text));
    let system = match value {
        "direct" => System::Direct,
        "simulator" => System::Simulator,
        _ if !text.contains('=') => bail!("expected NAME=VALUE, direct or simulator"),
        _ if Path::new(value).is_dir() => System::Build(std::path::absolute(value)?),
        _ => System::Launcher(shlex::split(value).filter(|words| !words.is_empty()).context("invalid command")?),
    };
    Ok((name.into(), system))
}

fn get_own_build() -> Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name(""))
}

/// Returns whether every trial met its limits.
pub fn run_scenarios(options: &ScenarioOptions) -> Result<bool> {
    let default_systems = [("weir".to_owned(), System::Build(get_own_build()?))];
    let systems = if options.systems.is_empty() { &default_systems[..] } else { &options.systems };
    let mut plans = Vec::new();
    for path in &options.files {
        for (variants, table) in load_cases(path)? {
            let is_selected = |list: &String| list.split(',').all(|name| variants.iter().any(|it| it == name));
            if !options.variants.is_empty() && !options.variants.iter().any(is_selected) {
                continue;
            }
            let case =
                [vec![path.file_stem().unwrap_or_default().to_string_lossy().into()], variants].concat().join("/");
            for seed in options.seed..options.seed + options.repeats {
                for (name, system) in systems {
                    let mut table = apply_overrides(table.clone(), &options.overrides, name, systems)?;
                    table.insert("seed".into(), i64::try_from(seed)?.into());
                    Scenario::parse(&table).with_context(|| format!("invalid scenario {case}"))?;
                    plans.push((
                        Trial { case: case.clone(), system: name.clone(), seed, ..Trial::default() },
                        table,
                        system,
                    ));
                }
            }
            if options.list {
                println!("{case}");
            }
        }
    }
    ensure!(!plans.is_empty(), "no case has the variants {:?}", options.variants);
    if let Some(directory) = &options.write_deployment {
        let [(_, table, System::Build(build))] = &plans[..] else {
            bail!("--write-deployment takes one case and one build")
        };
        let hosts = options.hosts.iter().map(|it| expand_range(it).with_context(|| format!("invalid host range {it}")));
        write_deployment(table, build, hosts.collect::<Result<Vec<_>>>()?.concat(), directory)?;
    }
    if options.list || options.write_deployment.is_some() {
        return Ok(true);
    }

    let (plans, trials) = (Mutex::new(plans.into_iter()), Mutex::new(Vec::new()));
    let run_trials = || {
        while let Some((mut trial, table, system)) = { plans.lock().expect("no trial panics").next() } {
            // Its own thread keeps a trial's CPU affinity from the next one.
            let result =
                std::thread::scope(|scope| scope.spawn(|| run_trial(&mut trial, &table, system, options)).join());
            trial.error = result.expect("no trial panics").err().map(|error| format!("{error:#}"));
            trial.error.iter().for_each(|error| eprintln!("{} on {}: {error}", trial.case, trial.system));
            println!("{}", json!(trial));
            trials.lock().expect("no trial panics").push(trial);
        }
    };
    std::thread::scope(|scope| (0..options.jobs).for_each(|_| _ = scope.spawn(run_trials)));
    let trials = trials.into_inner().expect("no trial panics");
    eprint!("{}", format_table(&trials, &systems.iter().map(|(name, _)| name.as_str()).collect::<Vec<_>>()));
    ensure!(trials.iter().all(|trial| trial.error.is_none()), "some trials could not be run");
    Ok(trials.iter().all(|trial| trial.failed_limits.is_empty()))
}

fn apply_overrides(mut table: Table, lines: &[String], name: &str, systems: &[(String, System)]) -> Result<Table> {
    for line in lines {
        let (key, value) = line.split_once('=').with_context(|| format!("--set {line}: expected KEY=VALUE"))?;
        let (system, key) = key.split_once(':').unwrap_or((name, key));
        ensure!(systems.iter().any(|it| it.0 == system), "--set {line}: no system is named {system}");
        // A string needs no quotes.
        let overlay =
            format!("{key}={value}").parse().or_else(|_| format!("{key}={}", toml::Value::from(value)).parse());
        if system == name {
            merge_tables(&mut table, overlay.with_context(|| format!("--set {line}"))?);
        }
    }
    Ok(table)
}

/// Writes the deployment for the hosts at `addresses`, or at those in the file, and returns its scenario.
fn write_deployment(table: &Table, build: &Path, mut addresses: Vec<String>, directory: &Path) -> Result<Scenario> {
    let (mut table, mut scenario) = (table.clone(), Scenario::parse(table)?);
    let mut deployment = scenario.deployment.clone().context("the scenario has no deployment")?;
    let mut hosts = scenario.get_specification()?.hosts;
    if addresses.is_empty() {
        addresses.extend(hosts.iter().map(|host| host.address.clone()));
    }
    ensure!(addresses.len() == hosts.len(), "--hosts has {} addresses; expected {}", addresses.len(), hosts.len());
    hosts.iter_mut().zip(&addresses).for_each(|(host, address)| host.address = address.clone());
    deployment.insert("host".into(), toml::Value::try_from(hosts)?);
    merge_tables(&mut deployment, Table::from_iter([("settings".to_owned(), scenario.settings.clone().into())]));
    // A build's own `weir-load` writes its state and runs its clients, since both change with the protocol.
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, deployment.to_string())?;
    let output = Command::new(build.join("weir-load")).arg("deploy").args([file.path(), directory]).output();
    let output = output.with_context(|| format!("cannot run weir-load in {}", build.display()))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    table.insert("addresses".into(), addresses.clone().into());
    fs::write(directory.join(SCENARIO_FILE), table.to_string())?;
    scenario.addresses = addresses;
    Ok(scenario)
}

fn run_trial(trial: &mut Trial, table: &Table, system: &System, options: &ScenarioOptions) -> Result<()> {
    let parent = std::path::absolute(options.output_directory.clone().unwrap_or_else(std::env::temp_dir))?;
    fs::create_dir_all(&parent)?;
    let prefix = format!("{}-{}-{}-", trial.case.replace('/', "-"), trial.system, trial.seed);
    let mut directory = tempfile::Builder::new().prefix(&prefix).disable_cleanup(true).tempdir_in(parent)?;
    let (scenario, results) = (Scenario::parse(table)?, directory.path().join("results"));
    fs::create_dir(&results)?;
    let outcome = match system {
        System::Simulator => simulator::run_simulation(&scenario, &results.join("simulator.results")),
        System::Build(build) if options.namespaces => run_in_namespaces(table, build, directory.path(), &results),
        _ => run_on_this_machine(table, scenario, system, directory.path(), &results.join("local.results")),
    };
    outcome.with_context(|| format!("the logs are in {}", directory.path().display()))?;
    let files = fs::read_dir(results)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    let (report, _) = report_results(&ReportOptions::try_parse_from([vec!["report".into()], files].concat())?)?;
    fs::write(directory.path().join("report.json"), serde_json::to_vec_pretty(&report)?)?;
    trial.figures = serde_json::from_value(report["figures"].clone())?;
    trial.failed_limits = serde_json::from_value(report["failed_limits"].clone())?;
    trial.details = json!({"errors": report["errors"], "violations": report["check"]["violations"], "faults": report["fault_targets"]});
    directory.disable_cleanup(options.output_directory.is_some());
    Ok(())
}

fn create_lab(scenario: &Scenario) -> Result<Lab> {
    let spin = scenario.spin && list_cpus()?.len() >= MIN_SPIN_CPU_COUNT;
    Ok(Lab::with_options(LabOptions {
        seed: scenario.seed,
        spin,
        delivery_thread_count: 2 * usize::from(scenario.spin),
    })?)
}

fn has_links(scenario: &Scenario) -> bool {
    !scenario.link.is_empty() || scenario.fault.values().any(|fault| fault.get_link().is_some())
}

fn set_sysctls(host: &Host, scenario: &Scenario) -> Result<()> {
    Ok(scenario.sysctl.iter().try_for_each(|(key, value)| host.set_sysctl(key, value))?)
}

fn run_on_this_machine(
    table: &Table,
    mut scenario: Scenario,
    system: &System,
    directory: &Path,
    output: &Path,
) -> Result<()> {
    let (root, data, logs) = (directory.join("deployment"), directory.join("data"), directory.join("logs"));
    let mut matrices = scenario.network.as_ref().map(|launch| launch.rtt_ms.clone()).unwrap_or_default();
    if scenario.deployment.is_some() {
        let System::Build(build) = system else { bail!("a deployment needs a build of Weir") };
        let specification = scenario.get_specification()?;
        // Random, so that runs outside a namespace share no port.
        let first_address = 0x7f80_0000 | rand::random::<u32>() & 0x3f_ff00;
        let addresses =
            (1..=specification.hosts.len() as u32).map(|it| std::net::Ipv4Addr::from(first_address + it).to_string());
        scenario = write_deployment(table, build, addresses.collect(), &root)?;
        matrices = [specification.rtt_ms, specification.loss_percent].concat();
    }
    let needs_emulation = has_links(&scenario) || matrices.iter().flatten().any(|&value| value > 0.0);
    let run = |lab: Option<&Lab>| {
        let mut testbed = Testbed::new(&scenario, lab, &data, &logs)?;
        match (&scenario.network, system) {
            (None, System::Build(build)) => testbed.start_deployment(&root, build, None)?,
            (launch, _) => testbed.launch_network(launch.as_ref().expect("validated network"), system)?,
        }
        testbed.run_schedule(None, output)
    };
    if !needs_emulation && scenario.sysctl.is_empty() && weir_lab::check_support().is_err() {
        return run(None);
    }
    let lab = create_lab(&scenario)?;
    let host = lab.add_loopback_host("network")?;
    set_sysctls(&host, &scenario)?;
    if needs_emulation {
        // Weir chooses the algorithm of its links. BBR would pace the applications' keystrokes.
        host.set_congestion_control(if let System::Launcher(_) = system {
            &scenario.congestion_control
        } else {
            "reno"
        })?;
    } else {
        host.command("ip").args("link set lo mtu 65536 gso_max_segs 65535".split(' ')).status()?;
    }
    host.run(|| run(needs_emulation.then_some(&lab)))
}

fn run_in_namespaces(table: &Table, build: &Path, directory: &Path, results: &Path) -> Result<()> {
    let (scenario, root) = (Scenario::parse(table)?, directory.join("deployment"));
    let (lab, specification) = (create_lab(&scenario)?, scenario.get_specification()?);
    let hosts = specification.hosts.iter().map(|host| lab.add_host(&host.address)).collect::<Result<Vec<_>, _>>()?;
    let select_region = |region: &String| {
        let members = hosts.iter().zip(&specification.hosts).filter(|(_, host)| host.region == *region);
        Selector::from(&members.map(|(host, _)| host.clone()).collect::<Vec<_>>()[..])
    };
    let regions: Vec<_> = specification.regions.iter().map(select_region).collect();
    links::add_region_links(&lab, &regions, &specification.rtt_ms, &specification.loss_percent)?;
    write_deployment(table, build, hosts.iter().map(|host| host.get_address().to_string()).collect(), &root)?;
    let start_time = (get_unix_time().as_secs() + HOST_STARTUP_SECONDS + hosts.len() as u64 / 10).to_string();
    let start_part = |host: &Host| {
        let mut command = host.command(root.join("weir-host"));
        command
            .arg(host.get_address().to_string())
            .args(["scenario", &start_time])
            .arg(results)
            .env("WEIR_BIN", build)
            .spawn()
    };
    for mut part in hosts.iter().map(start_part).collect::<Result<Vec<_>, _>>()? {
        ensure!(part.wait()?.success(), "a host could not run its part");
    }
    Ok(())
}

pub fn run_part(options: &PartOptions) -> Result<()> {
    let path = options.deployment.join(SCENARIO_FILE);
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let scenario = Scenario::parse(&text.parse()?)?;
    let lab = (has_links(&scenario) || !scenario.sysctl.is_empty()).then(|| create_lab(&scenario)).transpose()?;
    lab.as_ref().map(|lab| set_sysctls(&lab.add_machine_host("machine")?, &scenario)).transpose()?;
    let mut testbed = Testbed::new(&scenario, lab.as_ref(), &options.data_directory, &options.log_directory)?;
    testbed.start_deployment(&options.deployment, &get_own_build()?, Some(&options.address))?;
    testbed.run_schedule(Some(options.start_at), &options.output)
}
