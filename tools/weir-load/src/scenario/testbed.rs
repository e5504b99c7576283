//! Starts the nodes of a scenario that belong on this machine, runs its loads and faults, and collects the results.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use weir_lab::Lab;

use super::faults::{Injector, sleep_until};
use super::file::{Launch, Scenario, flatten_table};
use super::links::{add_links, add_region_links, sample_links, select_region};
use super::node::{Node, copy_directory, list_cpus, pin_thread, select_nodes};
use crate::Network;
use crate::deploy::read_node_table;
use crate::generator::get_unix_time;
use crate::results::{CollectOptions, EVALUATION_FILE, Evaluation, collect_results};
use crate::sampler::{Sample, get_time_to_next_sample};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(240);
/// After the loaded phase. It exceeds any load's own timeouts, so it ends only a generator that a fault has paused.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(300);
/// From the last moment at which a generator closes a stream until its service has seen that.
const CLOSE_TIME: Duration = Duration::from_secs(2);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);
/// Lets the relays learn of each other's links and attachments, which no metric shows for every build.
const GOSSIP_TIME: Duration = Duration::from_secs(1);
const SERVICE_NAME: &str = "load";
/// In the order in which they start.
const WEIR_ROLES: [&str; 4] = ["controller", "relay", "connector", "client"];

#[derive(Clone)]
pub(super) enum System {
    /// A directory with `weir`, and for a deployment `weir-load`.
    Build(PathBuf),
    /// A command with the contract of `weir dev`.
    Launcher(Vec<String>),
    /// Plain TCP.
    Direct,
    Simulator,
}

pub(super) struct Testbed<'a> {
    scenario: &'a Scenario,
    /// Emulates links, if the scenario has any.
    lab: Option<&'a Lab>,
    data_directory: &'a Path,
    log_directory: &'a Path,
    nodes: Vec<Node>,
    evaluation: Evaluation,
}

impl<'a> Testbed<'a> {
    pub fn new(
        scenario: &'a Scenario,
        lab: Option<&'a Lab>,
        data_directory: &'a Path,
        log_directory: &'a Path,
    ) -> Result<Self> {
        [data_directory, log_directory].into_iter().try_for_each(fs::create_dir_all)?;
        let evaluation = scenario.create_evaluation(0)?;
        Ok(Self { scenario, lab, data_directory, log_directory, nodes: Vec::new(), evaluation })
    }

    /// `arguments` are separated by spaces, and `paths` follow them.
    fn add_node(&mut self, name: &str, role: &str, program: &Path, arguments: &str, paths: &[PathBuf]) -> &mut Node {
        let mut node = Node::default();
        (node.name, node.role) = (name.into(), role.into());
        node.command = [program.into()].into_iter().chain(arguments.split_whitespace().map(Into::into)).collect();
        node.command.extend_from_slice(paths);
        node.environment = self.scenario.environment.clone().into_iter().collect();
        (node.log, node.pid_file) = (self.get_log_path(name, "log"), self.data_directory.join(format!("{name}.pid")));
        self.nodes.push_mut(node)
    }

    fn get_log_path(&self, name: &str, extension: &str) -> PathBuf {
        self.log_directory.join(format!("{name}.{extension}"))
    }

    /// Adds a process of `weir-load` that writes a history, and a report unless it is a service.
    fn add_tool(&mut self, name: &str, role: &str, program: &Path, arguments: &str, paths: &[PathBuf]) -> &mut Node {
        let mut paths = paths.to_vec();
        if self.scenario.history {
            paths.extend(["--history".into(), self.get_log_path(name, "history")]);
        }
        if role != "service" {
            paths.extend(["--output".into(), self.get_log_path(name, "report")]);
        }
        self.add_node(name, role, program, arguments, &paths)
    }

    fn add_service(&mut self, name: &str, options: &str) -> Result<SocketAddr> {
        let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
        let threads =
            self.scenario.workload.get("threads").map(|count| format!("--threads={count}")).unwrap_or_default();
        let arguments = format!("serve --listen={address} {threads} {options}");
        self.add_tool(name, "service", &std::env::current_exe()?, &arguments, &[]).start()?;
        Ok(address)
    }

    /// Starts a network through its launcher, on this machine.
    pub fn launch_network(&mut self, launch: &Launch, system: &System) -> Result<()> {
        let (scenario, network_path) = (self.scenario, self.data_directory.join("network/network.json"));
        let network =
            if let System::Direct = system { None } else { Some(self.run_launcher(launch, system, &network_path)?) };
        let (mut plain_ports, tcp_option) =
            (Vec::new(), format!("--congestion-control={}", scenario.congestion_control));
        for (index, (name, load)) in (0..).zip(&scenario.load) {
            let mut arguments = scenario.list_load_arguments(load, index, 1.0)?;
            let mut paths = Vec::new();
            if load.plain || network.is_none() {
                let address = self.add_service(&format!("{name}-service"), &tcp_option)?;
                plain_ports.push(address.port());
                arguments.retain(|argument| !argument.starts_with("--access="));
                arguments.extend([format!("--direct={address}"), tcp_option.clone()]);
            } else {
                let selected = select_nodes(&self.nodes, load.clients.as_deref().unwrap_or("client"))?;
                let clients = self.select_local_nodes(&["client"]).into_iter().enumerate();
                let indices =
                    clients.filter(|it| selected.iter().any(|node| node.name == it.1.name)).map(|it| it.0.to_string());
                arguments.push(format!("--clients={}", indices.collect::<Vec<_>>().join(",")));
                paths.extend(["--network".into(), network_path.clone()]);
            }
            self.add_tool(
                name,
                "generator",
                &std::env::current_exe()?,
                &format!("run {}", arguments.join(" ")),
                &paths,
            );
            self.evaluation.loads.insert(name.clone(), name.clone());
            self.evaluation.plain_generators.extend(load.plain.then(|| name.clone()));
        }
        if let Some(lab) = self.lab {
            lab.limit_emulation(&[network.clone().unwrap_or_default(), plain_ports.clone()].concat());
            add_links(lab, scenario, network.as_ref().map(|_| &self.nodes[..]), &plain_ports)?;
            let regions = (0..launch.rtt_ms.len()).map(|index| select_region(&self.nodes, &format!("region-{index}")));
            add_region_links(lab, &regions.collect::<Result<Vec<_>>>()?, &launch.rtt_ms, &[])?;
        }
        self.assign_cpus()?;
        // Nodes that were started without their links and CPUs have measured the wrong paths and sized their threads.
        let has_changed = !(scenario.link.is_empty() && launch.rtt_ms.is_empty() && scenario.cpus.is_empty());
        if matches!(system, System::Build(_)) && has_changed {
            let nodes = self.nodes.iter().filter(|node| WEIR_ROLES[1..].contains(&node.role.as_str()));
            nodes.rev().for_each(|node| node.stop(Signal::KILL, SHUTDOWN_TIMEOUT));
            self.start_roles(&WEIR_ROLES[1..], true)?;
        }
        Ok(())
    }

    /// Returns the ports of the connections between nodes.
    fn run_launcher(&mut self, launch: &Launch, system: &System, network_path: &Path) -> Result<Vec<u16>> {
        let (service, region_count) = (self.add_service("service", "")?, launch.rtt_ms.len().max(1));
        let mut command = match system {
            System::Build(directory) => {
                let mut command = vec![directory.join("weir"), "dev".into()];
                let counts = [("connectors", launch.connectors), ("regions", region_count)];
                command.extend(
                    counts.iter().filter(|it| it.1 > 1).map(|(name, count)| format!("--{name}={count}").into()),
                );
                let settings = flatten_table(&self.scenario.settings).into_iter();
                command.extend(settings.map(|(key, value)| format!("--set={key}={value}").into()));
                command
            }
            System::Launcher(words) => words.iter().map(Into::into).collect(),
            _ => unreachable!("these systems have no launcher"),
        };
        command.extend(["--state-dir".into(), network_path.with_file_name("")]);
        let arguments =
            format!("--relays {} --clients {} --service {SERVICE_NAME}={service}", launch.relays, launch.clients);
        command.extend(arguments.split(' ').map(Into::into));
        let launcher = self.add_node("launcher", "launcher", &command[0], "", &command[1..]);
        launcher.start()?;
        weir_lab::wait_for_network(network_path, || launcher.wait_for_exit(Duration::ZERO)).with_context(|| {
            format!("the launcher printed:\n{}", fs::read_to_string(&launcher.log).unwrap_or_default())
        })?;

        let (entries, mut role_counts) = (Network::load(network_path)?.nodes, BTreeMap::new());
        let mut ports: Vec<_> =
            entries.iter().filter(|it| it.role != "client").filter_map(|it| Some(it.listen?.port())).collect();
        // A system without connectors dials the service from its last relay.
        if entries.iter().all(|entry| entry.role != "connector") {
            self.nodes[0].tags.push("connector".into());
            ports.push(service.port());
        }
        for entry in entries {
            let index = role_counts.entry(entry.role.clone()).and_modify(|count| *count += 1).or_insert(0);
            let node = self.add_node(&entry.name, &entry.role, Path::new(""), "", &[]);
            (node.command, node.config, node.metrics) = (entry.command, entry.config, entry.metrics);
            node.tags.push(format!("region-{}", *index % region_count));
            entry.log.map(|log| std::os::unix::fs::symlink(log, &node.log)).transpose()?;
            entry.pid.map(|pid| node.adopt_process(pid, None)).transpose()?;
        }
        Ok(ports)
    }

    /// Starts the nodes of the deployment in `root` that belong to the host at `own_address`, or to any host.
    pub fn start_deployment(&mut self, root: &Path, build: &Path, own_address: Option<&str>) -> Result<()> {
        let (scenario, specification) = (self.scenario, self.scenario.get_specification()?);
        let (runner, mut client_counts) = (std::env::current_exe()?, BTreeMap::new());
        let service_threads = scenario.environment.get("WEIR_SERVICE_THREADS").map_or("1", String::as_str);
        for (host, address) in specification.hosts.iter().zip(&scenario.addresses) {
            let (files, is_local) = (root.join("hosts").join(address), own_address.is_none_or(|own| own == address));
            let entries = read_node_table(&files.join("nodes"))?;
            let process_count = entries.iter().filter(|entry| entry.role == "clients").count();
            for entry in entries {
                let (name, role) = (entry.name.as_str(), entry.role.as_str());
                let serve = entry.address.map(|it| format!("serve --listen={it}")).unwrap_or_default();
                let node = match role {
                    "service" => {
                        self.add_tool(name, role, &runner, &format!("{serve} --threads={service_threads}"), &[])
                    }
                    "forwarder" => {
                        let arguments = format!("{serve} --threads=1 --forward-to={}", scenario.addresses.join(","));
                        self.add_node(name, role, &runner, &arguments, &[])
                    }
                    "clients" => {
                        client_counts.insert(entry.name.clone(), host.clients as f64 / process_count as f64);
                        self.add_tool(name, role, &build.join("weir-load"), "fleet", &[files.join(name)])
                    }
                    _ => {
                        let config = self.data_directory.join(name).join("weir.toml");
                        if is_local {
                            copy_directory(&files.join(name), &config.with_file_name(""))?;
                        }
                        let node = self.add_node(
                            name,
                            role,
                            &build.join("weir"),
                            &format!("{role} --config"),
                            std::slice::from_ref(&config),
                        );
                        (node.config, node.metrics) = (is_local.then_some(config), entry.address.filter(|_| is_local));
                        node
                    }
                };
                node.tags = host.list_tags();
                node.remote_host = (!is_local).then(|| address.clone());
            }
        }
        for (index, (name, load)) in (0..).zip(&scenario.load) {
            let selected = select_nodes(&self.nodes, load.clients.as_deref().unwrap_or("clients"))?;
            let selected: Vec<_> =
                selected.iter().filter(|it| it.role == "clients").map(|it| it.name.clone()).collect();
            // A fleet divides its totals among all the clients of the deployment.
            let factor = client_counts.values().sum::<f64>() / selected.iter().map(|it| client_counts[it]).sum::<f64>();
            let arguments = scenario.list_load_arguments(load, index, factor)?;
            for node in self.nodes.iter_mut().filter(|node| selected.contains(&node.name)) {
                node.command.extend(arguments.iter().map(Into::into));
                if let Some(other) = self.evaluation.loads.insert(node.name.clone(), name.clone()) {
                    bail!("the loads {other} and {name} both select {}", node.name);
                }
            }
        }
        self.nodes.retain(|node| node.role != "clients" || self.evaluation.loads.contains_key(&node.name));

        if let Some(lab) = self.lab {
            let (ports, relay_count) = (&specification.ports, specification.hosts.iter().map(|host| host.relays).max());
            let relay_ports = (ports.relay..).take(relay_count.unwrap_or(0));
            lab.limit_emulation(&relay_ports.chain([ports.controller]).chain(ports.forwarder).collect::<Vec<_>>());
            add_links(lab, scenario, Some(&self.nodes), &[])?;
            if own_address.is_none() {
                let regions = specification.regions.iter().map(|region| select_region(&self.nodes, region));
                add_region_links(
                    lab,
                    &regions.collect::<Result<Vec<_>>>()?,
                    &specification.rtt_ms,
                    &specification.loss_percent,
                )?;
            }
        }
        self.assign_cpus()?;
        // Other hosts start at other times, and the shared start time leaves room for that.
        self.start_roles(&[&["service", "forwarder"], &WEIR_ROLES[..3]].concat(), own_address.is_none())
    }

    /// Gives the selected nodes CPUs of their own, and leaves the others to the runner and all other nodes.
    fn assign_cpus(&mut self) -> Result<()> {
        let mut free_cpus = list_cpus()?;
        for (selector, &count) in &self.scenario.cpus {
            let names: Vec<_> = select_nodes(&self.nodes, selector)?.iter().map(|node| node.name.clone()).collect();
            for node in self.nodes.iter_mut().filter(|node| names.contains(&node.name) && node.remote_host.is_none()) {
                ensure!(free_cpus.len() > count, "[cpus] needs more than the {} available CPUs", list_cpus()?.len());
                node.cpus = free_cpus.drain(..count).collect();
            }
        }
        for node in self.nodes.iter().filter(|node| !node.wait_for_exit(Duration::ZERO)) {
            node.pin_threads(if node.cpus.is_empty() { &free_cpus } else { &node.cpus })?;
        }
        Ok(pin_thread(None, &free_cpus)?)
    }

    fn select_local_nodes(&self, roles: &[&str]) -> Vec<&Node> {
        self.nodes.iter().filter(|node| node.remote_host.is_none() && roles.contains(&node.role.as_str())).collect()
    }

    fn start_roles(&self, roles: &[&str], waits_until_ready: bool) -> Result<()> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        for &role in roles {
            self.select_local_nodes(&[role]).into_iter().try_for_each(Node::start)?;
            for node in self.select_local_nodes(&[role]).into_iter().filter(|_| waits_until_ready) {
                while !match role {
                    "relay" => node.read_metric("synchronized") == Some(1.0),
                    "connector" => node.read_metric("attached_relays") > Some(0.0),
                    "client" => node.run_weir(&["ping", SERVICE_NAME]).is_ok(),
                    _ => true,
                } {
                    let has_exited = node.wait_for_exit(Duration::from_millis(50));
                    ensure!(
                        !has_exited && Instant::now() < deadline,
                        "{} did not start; see {}",
                        node.name,
                        node.log.display()
                    );
                }
            }
            if role == "connector" {
                thread::sleep(GOSSIP_TIME);
            }
        }
        Ok(())
    }

    /// Runs the loads and faults from the Unix time `start_time`, or from now, and writes the results to `output`.
    pub fn run_schedule(mut self, start_time: Option<u64>, output: &Path) -> Result<()> {
        let (scenario, table_path) = (self.scenario, self.log_directory.join("nodes"));
        let format_row = |node: &Node| {
            format!("{} {} {}\n", node.name, node.role, node.metrics.map_or("-".into(), |address| address.to_string()))
        };
        fs::write(
            &table_path,
            self.nodes.iter().filter(|it| it.remote_host.is_none()).map(format_row).collect::<String>(),
        )?;
        let samples_path = self.log_directory.join("samples.jsonl");
        let samples = File::options().create(true).append(true).open(&samples_path)?;
        let paths = ["--nodes".into(), table_path.clone(), "--pid-directory".into(), self.data_directory.into()];
        let interval = scenario.environment.get("WEIR_SAMPLE_INTERVAL").map_or("1s", String::as_str);
        let port = scenario.get_specification().ok().and_then(|it| it.ports.forwarder);
        let relay_hosts = self.nodes.iter().filter(|it| it.role == "relay").filter_map(|it| it.remote_host.as_ref());
        let forwarders: BTreeSet<_> = relay_hosts.filter_map(|host| Some(format!("{host}:{}", port?))).collect();
        let sampler = self.add_node(
            "sampler",
            "sampler",
            &std::env::current_exe()?,
            &format!("sample --interval={interval}"),
            &paths,
        );
        sampler.command.extend(["--output".into(), samples_path]);
        sampler.command.extend(forwarders.into_iter().map(|address| format!("--forwarders={address}").into()));
        sampler.start()?;

        let start_time = start_time.unwrap_or((get_unix_time() + Duration::from_millis(1200)).as_secs());
        self.evaluation.start_time = start_time;
        fs::write(self.log_directory.join("start-time"), start_time.to_string())?;
        for node in self.nodes.iter_mut().filter(|node| self.evaluation.loads.contains_key(&node.name)) {
            node.command.push(format!("--start-at={start_time}").into());
        }
        self.start_roles(&["clients", "generator"], false)?;
        let (first, end) = self.evaluation.windows["loaded"];
        let loaded = [first, end].map(|second| Duration::from_secs(start_time + second as u64));
        let record_sample =
            |sample: &Sample| Ok((&samples).write_all((serde_json::to_string(sample)? + "\n").as_bytes())?);
        let (seed, ramp_start) = (scenario.seed, Duration::from_secs(start_time));
        let injector = &Injector {
            nodes: &self.nodes,
            lab: self.lab,
            seed,
            ramp_start,
            loaded,
            record_sample: &record_sample,
            injections: Default::default(),
        };
        let is_done = AtomicBool::new(false);
        let fault_targets = thread::scope(|scope| {
            scope.spawn(|| {
                let mut totals = BTreeMap::new();
                while let Some(lab) = injector.lab.filter(|_| !is_done.load(Ordering::Relaxed)) {
                    thread::sleep(get_time_to_next_sample(Duration::from_secs(1)));
                    _ = sample_links(lab, get_unix_time().as_secs_f64(), &mut totals)
                        .iter()
                        .try_for_each(record_sample);
                }
            });
            let threads: Vec<_> =
                scenario.fault.iter().map(|it| (it.0, scope.spawn(move || injector.run_fault(it.0, it.1)))).collect();
            let result = self.wait_for_generators(loaded[1]);
            let targets = threads.into_iter().map(|(name, thread)| {
                Ok((
                    name.clone(),
                    thread.join().expect("a fault does not panic").with_context(|| format!("fault.{name}"))?,
                ))
            });
            let targets = result.and(targets.collect::<Result<_>>());
            is_done.store(true, Ordering::Relaxed);
            targets
        })?;
        self.evaluation.injections = injector.injections.lock().expect("a fault does not panic").clone();
        self.evaluation.fault_targets = fault_targets;
        // A service records its open streams when it stops.
        for role in ["sampler", "service"] {
            self.select_local_nodes(&[role]).into_iter().for_each(|node| node.stop(Signal::TERM, SHUTDOWN_TIMEOUT));
        }
        fs::write(self.log_directory.join(EVALUATION_FILE), serde_json::to_vec(&self.evaluation)?)?;
        let log_directory = self.log_directory.into();
        collect_results(&CollectOptions { nodes: table_path, log_directory, since: start_time, output: output.into() })
    }

    /// Returns when the scenario's `settle` time has passed since then, and one more sample has been taken.
    fn wait_for_generators(&self, loaded_end: Duration) -> Result<()> {
        for node in self.select_local_nodes(&["clients", "generator"]) {
            node.wait_for_exit((loaded_end + DRAIN_TIMEOUT).saturating_sub(get_unix_time()));
            ensure!(node.get_exit_code() != Some(2), "{} failed: {}", node.name, fs::read_to_string(&node.log)?);
        }
        // The generators of other hosts may still need this host's nodes.
        let has_other_hosts = self.nodes.iter().any(|node| node.remote_host.is_some());
        let drain_time = if has_other_hosts { self.scenario.get_drain_time()? + CLOSE_TIME } else { Duration::ZERO };
        sleep_until(get_unix_time().max(loaded_end + drain_time) + self.scenario.settle);
        sleep_until(loaded_end + Duration::from_millis(500));
        Ok(())
    }
}

impl Drop for Testbed<'_> {
    /// A launcher stops the processes that it does not list. Dropping a node kills it.
    fn drop(&mut self) {
        self.select_local_nodes(&WEIR_ROLES).into_iter().for_each(|node| node.send_signal(Signal::KILL));
        self.select_local_nodes(&["launcher"]).into_iter().for_each(|node| node.stop(Signal::TERM, SHUTDOWN_TIMEOUT));
    }
}
