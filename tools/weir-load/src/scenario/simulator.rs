//! Runs a scenario in the simulator, which has no CPUs, processes or shared links, and checks the promises itself.
//!
//! Its keystrokes are periodic, and count in the second of their echo.

use std::collections::BTreeMap;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use weir_directory::Role;
use weir_endpoint::ReportKind;
use weir_sim::{AccessLink, Expectation, HostId, LinkConfig, LinkLocation, Simulation, Source, StreamHandle, Topology};

use super::file::{Action, Direction, Fault, Scenario, flatten_table};
use super::node::{Node, select_nodes};
use crate::Workload;
use crate::deploy::{self, PathModel, Site};
use crate::dial::ServiceAddress;
use crate::generator::traffic::{Planner, StreamPlan};
use crate::measurements::{ByteCounts, Measurements, StreamClass, StreamReport};
use crate::results::HostResults;
use crate::results::series::NodeSeries;

/// The resolution of request times and of pauses.
const STEP: Duration = Duration::from_millis(10);
/// More than any run can carry.
const MAX_TRANSFER_SIZE: u64 = 1 << 40;
/// After faults, how long the run continues for the last echoes.
const KEYSTROKE_TIMEOUT: Duration = Duration::from_secs(10);

struct Network {
    simulation: Simulation,
    nodes: Vec<Node>,
    hosts: BTreeMap<String, HostId>,
    site_count: usize,
    /// The paths from each client's region.
    paths: BTreeMap<HostId, Rc<PathModel>>,
}

/// What has been observed of one stream.
struct Observer {
    load: String,
    class: StreamClass,
    handle: StreamHandle,
    start: Duration,
    /// The bytes that complete a request or a transfer.
    size: u64,
    read_bytes: u64,
    window_bytes: u64,
    last_read_at: Option<Duration>,
    /// The second and the round trip, in microseconds, of each keystroke.
    keystrokes: Vec<(usize, u64)>,
    /// How often each round trip has been seen.
    keystroke_counts: BTreeMap<u64, u64>,
}

/// The start of a fault, or a part of its end.
#[derive(Clone, Copy)]
#[expect(clippy::large_enum_variant, reason = "a scenario has few changes")]
enum Change<'a> {
    Begin(&'a String, &'a Fault),
    Recover(HostId),
    SetLink(LinkLocation, LinkConfig),
}

pub(super) fn run_simulation(scenario: &Scenario, output: &Path) -> Result<()> {
    let mut network = Network::create(scenario)?;
    let mut results = HostResults::default();
    let mut evaluation = scenario.create_evaluation(0)?;
    let [unloaded, loaded, steady] =
        ["unloaded", "loaded", "steady"].map(|it| evaluation.windows[it].0..evaluation.windows[it].1);
    let mut observers = Vec::new();
    for (index, (name, load)) in (0..).zip(&scenario.load) {
        ensure!(!load.plain, "the simulator runs no plain load, such as {name}");
        let mut arguments = scenario.list_load_arguments(load, index, 1.0)?;
        arguments.retain(|argument| !argument.starts_with("--access"));
        let clients = network.select_hosts(load.clients.as_deref().unwrap_or("client"), &[])?;
        observers.extend(network.add_streams(name, &Workload::parse_arguments(&arguments.join(" "))?, &clients)?);
        let (unloaded, loaded, client_count) = (unloaded.clone(), loaded.clone(), clients.len());
        // Merging needs a start time.
        results.generators.insert(
            name.clone(),
            Measurements { start_time: STEP, client_count, unloaded, loaded, ..Measurements::default() },
        );
        evaluation.loads.insert(name.clone(), name.clone());
    }
    let [start, end] = [loaded.start, loaded.end].map(|second| Duration::from_secs(second as u64));
    let mut changes: Vec<_> = scenario
        .fault
        .iter()
        .map(|(name, fault)| (fault.at.map_or(Duration::ZERO, |at| start + at), Change::Begin(name, fault)))
        .collect();
    let has_keystrokes = observers.iter().any(|observer| observer.class == StreamClass::Probe);
    let mut now = Duration::ZERO;
    while now < end + if has_keystrokes && !scenario.fault.is_empty() { KEYSTROKE_TIMEOUT } else { Duration::ZERO } {
        for (time, change) in changes.extract_if(.., |change| change.0 <= now).collect::<Vec<_>>() {
            match change {
                Change::Recover(host) => network.simulation.inject_fault(weir_sim::Fault::Recover(host))?,
                Change::SetLink(location, config) => network.simulation.set_link_config(location, config),
                Change::Begin(name, fault) => {
                    let targets = evaluation.fault_targets.entry(name.clone()).or_default();
                    if targets.is_empty() {
                        let hosts = network.select_hosts(&fault.nodes, &observers)?;
                        targets.extend(network.hosts.iter().filter(|it| hosts.contains(it.1)).map(|it| it.0.clone()));
                    }
                    let undo = network
                        .begin_fault(fault, targets, &observers, end - time)
                        .with_context(|| format!("fault.{name}"))?;
                    changes.extend(undo.into_iter().filter_map(|change| Some((time + fault.duration?, change))));
                    let next = fault
                        .every
                        .map(|period| time + period)
                        .filter(|&next| next < fault.until.map_or(end, |it| start + it));
                    changes.extend(next.map(|next| (next, change)));
                }
            }
        }
        let second = now.as_secs() as usize;
        network.simulation.run_for(STEP)?;
        now += STEP;
        let is_boundary = now.subsec_nanos() == 0;
        for observer in
            observers.iter_mut().filter(|it| is_boundary || !matches!(it.class, StreamClass::Probe | StreamClass::Idle))
        {
            let measurements = results.generators.get_mut(&observer.load).expect("every load has measurements");
            observer.poll_stream(&network, now, steady.contains(&second), measurements);
        }
        if is_boundary {
            network.sample_nodes(now, &mut results.nodes);
        }
    }
    for observer in observers {
        let measurements = results.generators.get_mut(&observer.load).expect("every load has measurements");
        observer.finish_stream(&network.simulation, steady.len(), measurements);
    }
    results.evaluation = Some(evaluation);
    results.save(output)
}

impl Network {
    fn create(scenario: &Scenario) -> Result<Self> {
        let (mut topology, mut nodes, mut hosts) = (Topology::default(), Vec::new(), BTreeMap::new());
        (topology.intra_region_rtt, topology.inter_region_rtt) = Default::default();
        // Each group is a region, tags, a site, and its numbers of relays, connectors and clients.
        let (mut groups, mut sites, mut settings) = (Vec::new(), Vec::new(), flatten_table(&scenario.settings));
        let rtt_ms = if let Some(launch) = &scenario.network {
            for index in 0..launch.relays.max(launch.connectors).max(launch.clients) {
                let region = index % launch.rtt_ms.len().max(1);
                let counts = [launch.relays, launch.connectors, launch.clients].map(|count| usize::from(index < count));
                groups.push((region, vec![format!("region-{region}")], 0, counts));
            }
            launch.rtt_ms.clone()
        } else {
            let specification = scenario.get_specification()?;
            for host in &specification.hosts {
                sites.extend(host.site.clone().filter(|site| !sites.contains(site)));
                let site = sites.iter().position(|site| Some(site) == host.site.as_ref()).unwrap_or(0);
                let counts = [host.relays, host.connectors, host.clients];
                groups.push((specification.get_region_index(host), host.list_tags(), site, counts));
            }
            let tables = scenario.deployment.as_ref().and_then(|it| it.get("settings")?.as_table());
            settings.splice(..0, tables.map(flatten_table).unwrap_or_default());
            specification.rtt_ms
        };
        for (key, value) in settings {
            match key.as_str() {
                "connector.relay_count" => topology.connector_config.relay_count = value.parse()?,
                "connector.workers" => topology.connector_config.worker_count = value.parse()?,
                "relay.workers" => topology.relay_config.worker_count = value.parse()?,
                "client.standby_circuits" => topology.client_config.standby_circuits = value.parse()?,
                "relay.client_link_timeout" => {
                    topology.relay_config.client_link_timeout = humantime::parse_duration(&value)?
                }
                "relay.total_buffer_limit" => {
                    topology.relay_config.total_buffer_limit =
                        value.parse::<bytesize::ByteSize>().map_err(anyhow::Error::msg)?.0 as usize;
                }
                _ => bail!("the simulator has no setting {key}"),
            }
        }
        for (row, rtts) in rtt_ms.iter().enumerate() {
            rtts.iter()
                .enumerate()
                .for_each(|(column, rtt)| topology.set_region_rtt(row, column, Duration::from_secs_f64(rtt / 1e3)));
        }
        let mut layout = deploy::Topology { rtt_ms, ..Default::default() };
        layout.sites.resize(sites.len().max(1), Site { connectors: Vec::new(), services: Vec::new() });
        let mut clients_by_region = BTreeMap::<_, Vec<_>>::new();
        for (region, tags, site, [relay_count, connector_count, client_count]) in groups {
            for index in 0..relay_count + connector_count + client_count {
                let host = match index.checked_sub(relay_count) {
                    None => topology.add_relay(region),
                    Some(index) if index < connector_count => topology.add_connector(region, site),
                    Some(_) => topology.add_client(region, AccessLink::DATA_CENTER),
                };
                let placement = (topology.get_name(host).clone(), region);
                match topology.get_role(host) {
                    Role::Relay => layout.relays.push(placement),
                    Role::Connector => layout.sites[site].connectors.push(placement),
                    Role::Client => clients_by_region.entry(region).or_default().push(host),
                }
                let mut node = Node::default();
                (node.name, node.role) = (topology.get_name(host).to_string(), topology.get_role(host).to_string());
                node.tags = tags.iter().cloned().chain((node.role == "client").then(|| "clients".into())).collect();
                hosts.insert(node.name.clone(), host);
                nodes.push(node);
            }
        }
        let mut paths = BTreeMap::new();
        for (region, clients) in clients_by_region.into_iter().filter(|_| !layout.rtt_ms.is_empty()) {
            let model = Rc::new(PathModel::new(&layout, region, false)?);
            paths.extend(clients.into_iter().map(|client| (client, model.clone())));
        }
        let mut simulation = Simulation::new(topology, scenario.seed);
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        let mut network = Self { simulation, nodes, hosts, site_count: layout.sites.len(), paths };
        for (name, link) in &scenario.link {
            let [first, second] = &link.between;
            let near = network.select_hosts(first, &[])?;
            let far = (second != "all").then(|| network.select_hosts(second, &[])).transpose()?;
            for (index, &host) in (0..).zip(&near) {
                let configs = link.create_configs(scenario.seed + (if link.each { index << 32 } else { 0 }))?;
                let locations = match far.as_deref() {
                    // A client's or connector's traffic is all with relays.
                    _ if (link.each || near.len() == 1) && (far.is_none() || second == "relay" && first != second) => {
                        list_locations(host, None)
                    }
                    Some(&[peer]) if first == "relay" => {
                        list_locations(peer, None).into_iter().map(|[up, down]| [down, up]).collect()
                    }
                    Some(peers) if configs.iter().all(|config| config.rate.is_none()) => {
                        list_locations(host, Some(peers))
                    }
                    _ => bail!("link.{name}: the simulator has no rate that several hosts share; set each = true"),
                };
                locations
                    .into_iter()
                    .flat_map(|pair| pair.into_iter().zip(configs))
                    .for_each(|it| network.simulation.set_link_config(it.0, it.1));
            }
        }
        Ok(network)
    }

    /// Resolves the terms that depend on the state of the network, and leaves the others to [`select_nodes`].
    fn select_hosts(&self, text: &str, observers: &[Observer]) -> Result<Vec<HostId>> {
        let resolve_term = |term: &str| {
            let host = if let Some(candidates) = term.strip_prefix("busiest:") {
                self.select_hosts(candidates, &[])?.into_iter().max_by_key(|&host| self.count_circuits(host))
            } else if let [client, kind, position] = term.split('/').collect::<Vec<_>>()[..] {
                ensure!(kind == "active", "the simulator cannot select {term}");
                let is_own = |it: &&Observer| {
                    self.hosts.get(client) == Some(&self.simulation.get_stream(it.handle).plan.client_host)
                };
                let path =
                    observers.iter().filter(is_own).find_map(|observer| self.simulation.get_path(observer.handle));
                path.and_then(|path| path.get(position.parse::<usize>().ok()?).copied())
            } else {
                return Ok(term.to_owned());
            };
            Ok(self
                .simulation
                .topology()
                .get_name(host.with_context(|| format!("{term} selects no node"))?)
                .to_string())
        };
        let terms = text.split_whitespace().map(resolve_term).collect::<Result<Vec<_>>>()?;
        Ok(select_nodes(&self.nodes, &terms.join(" "))?.iter().map(|node| self.hosts[&node.name]).collect())
    }

    /// Returns the changes that end the fault.
    fn begin_fault<'a>(
        &mut self,
        fault: &Fault,
        targets: &[String],
        observers: &[Observer],
        remaining_time: Duration,
    ) -> Result<Vec<Change<'a>>> {
        ensure!(
            fault.connection.is_none() && fault.disk.is_none() && fault.stagger.is_zero(),
            "the simulator has no connection, disk or stagger"
        );
        let peers =
            fault.peers.as_deref().filter(|&it| it != "all").map(|it| self.select_hosts(it, observers)).transpose()?;
        let mut undo = Vec::new();
        for host in targets.iter().map(|name| self.hosts[name]) {
            if let Action::Stall(pattern) = fault.action {
                let duration = fault.duration.unwrap_or(remaining_time);
                self.simulation.inject_fault(weir_sim::Fault::Stall(host, pattern, duration))?;
                continue;
            }
            if fault.action == Action::Upgrade {
                self.simulation.inject_fault(weir_sim::Fault::StartSuccessor(host))?;
                // The time in which a real successor attaches to the relays.
                self.simulation.schedule_fault(Duration::from_millis(500), weir_sim::Fault::HandOver(host));
                continue;
            }
            let Some(added) = fault.get_link().map(str::parse::<LinkConfig>).transpose()? else {
                self.simulation.inject_fault(match fault.action {
                    Action::Kill => weir_sim::Fault::Crash(host),
                    Action::Terminate => weir_sim::Fault::Drain(host),
                    Action::Pause => weir_sim::Fault::Pause(host),
                    _ => bail!("the simulator has no CPUs and runs no commands"),
                })?;
                undo.push(Change::Recover(host));
                continue;
            };
            let locations = list_locations(host, peers.as_deref())
                .into_iter()
                .flat_map(|it| [Direction::Out, Direction::In].into_iter().zip(it));
            for (_, location) in locations.filter(|it| fault.direction.is_none_or(|direction| direction == it.0)) {
                let old = self.simulation.get_link_config(location);
                let LinkConfig { rate, queue_limit, .. } = if added.rate.is_some() { added } else { old };
                self.simulation.set_link_config(
                    location,
                    LinkConfig { rate, queue_limit, delay: old.delay + added.delay, ..added },
                );
                undo.push(Change::SetLink(location, old));
            }
        }
        Ok(undo)
    }

    fn add_streams(&mut self, load: &str, workload: &Workload, clients: &[HostId]) -> Result<Vec<Observer>> {
        use StreamClass::*;
        workload.validate(clients.len())?;
        ensure!(
            workload.open_loops + workload.empty_circuits == 0,
            "the simulator has no open_loops or empty_circuits"
        );
        ensure!(
            workload.small_writers + workload.desktops + workload.browsers == 0
                && workload.key_frame_size.is_none()
                && !workload.upload_frames,
            "the simulator has no small_writers, desktops, browsers, key_frame_size or upload_frames"
        );
        let services: Vec<_> =
            (0..self.site_count).map(|site_index| ServiceAddress { site_index, ..Default::default() }).collect();
        let planner = Planner::new(&Workload { rotate_clients: true, ..workload.clone() }, 0, clients.len(), &services);
        let (loaded_start, mut plans) = (workload.ramp + workload.unloaded, Vec::new());
        let counts = [workload.probes, workload.idle, workload.bulk, workload.stalled, workload.videos];
        for (class, count) in [Probe, Idle, Bulk, Stalled, Video].into_iter().zip(counts) {
            // The network needs the first second to start.
            let ramp = workload.ramp.saturating_sub(Duration::from_secs(1)) / 2;
            let get_start = |index| {
                if matches!(class, Probe | Idle) {
                    Duration::from_secs(1) + ramp * index / count as u32
                } else {
                    loaded_start
                }
            };
            plans.extend((0..).map(get_start).zip(planner.plan_streams(class, count)));
        }
        plans.extend(planner.plan_arrivals(1.0).map(|(offset, plan)| (loaded_start + offset, plan)));
        let add_stream = |(start, plan): (Duration, StreamPlan)| {
            let StreamPlan { class, header, .. } = plan;
            let count_writes =
                |interval: Duration| (loaded_start + workload.loaded - start).div_duration_f64(interval) as u64;
            let [up, down] = [plan.upload_size.max(header.request_size), header.download_size.max(header.reply_size)]
                .map(|it| it.min(MAX_TRANSFER_SIZE));
            let create_periodic = |size, interval| Source::Periodic { size, interval, count: count_writes(interval) };
            let (client, service) = match (class, header.frames) {
                (Probe, _) => (create_periodic(up, workload.probe_interval), Source::Echo),
                (Idle, _) => (Source::Bytes(up), Source::Echo),
                (_, Some(frames)) => (Source::Bytes(0), create_periodic(frames.size, frames.interval)),
                _ => (Source::Bytes(up), Source::Bytes(down)),
            };
            let mut stream = weir_sim::StreamPlan::new(clients[plan.client_index], plan.service_index, client, service);
            (stream.isolation_key, stream.start_delay) = (plan.circuit_index.unwrap_or(0) as u64, start);
            stream.client.closes_after_eof = class == Idle && !workload.close_idle;
            for application in [&mut stream.client, &mut stream.service] {
                application.stall.end = if class == Stalled { workload.loaded } else { Duration::ZERO };
                application.read_bytes_per_second =
                    workload.transfer_mbit_s.filter(|_| class == Transfer).map(|it| (it * 125e3) as u64);
            }
            stream.client.abort_after = matches!(class, Bulk | Stalled).then_some(workload.loaded);
            let (handle, (keystrokes, keystroke_counts)) = (self.simulation.add_stream(stream), Default::default());
            let (load, size) = (load.into(), up + down);
            Observer {
                load,
                class,
                handle,
                start,
                size,
                read_bytes: 0,
                window_bytes: 0,
                last_read_at: None,
                keystrokes,
                keystroke_counts,
            }
        };
        Ok(plans.into_iter().map(add_stream).collect())
    }

    fn count_circuits(&self, relay: HostId) -> usize {
        self.simulation.get_relay_workers(relay).map(|worker| worker.circuit_count()).sum()
    }

    /// Returns the RTT of the path that a new stream like this one would take, over the best to its site.
    fn get_path_stretch(&self, handle: StreamHandle) -> Option<f64> {
        let plan = &self.simulation.get_stream(handle).plan;
        let client = self.simulation.get_client(plan.client_host)?;
        let path = client.get_ready_path(&weir_sim::get_service_name(plan.site), plan.isolation_key)?;
        let (rtt_ms, best_rtt_ms) = self.paths.get(&plan.client_host)?.get_rtts_ms(path, plan.site)?;
        (best_rtt_ms > 0.0).then(|| rtt_ms / best_rtt_ms)
    }

    /// The names are those of real nodes. All clients together are the node `clients`.
    fn sample_nodes(&self, now: Duration, series: &mut BTreeMap<String, NodeSeries>) {
        let mut samples = BTreeMap::<_, BTreeMap<String, f64>>::new();
        for node in &self.nodes {
            let host = self.hosts[&node.name];
            let mut add_value = |key, name: &str, value| {
                *samples.entry(key).or_default().entry(name.into()).or_default() += value as f64;
            };
            for (index, worker) in self.simulation.get_relay_workers(host).enumerate() {
                let statistics = worker.collect_statistics();
                let values = [
                    ("circuits", statistics.circuit_count as u64),
                    ("queued_cells", statistics.queued_cell_count as u64),
                    ("created_circuits_total", statistics.created_circuit_count),
                    ("shed_circuits_total", statistics.shed_circuit_count),
                    ("forwarded_cells_total", statistics.forwarded_cell_count),
                    ("links.client", statistics.client_link_count as u64),
                    ("degraded_links", statistics.degraded_link_count as u64),
                    ("degraded", (index == 0 && worker.shared().get_impairment().is_degraded()).into()),
                ];
                values.into_iter().for_each(|(name, value)| add_value((node.name.as_str(), "relay"), name, value));
            }
            if node.role == "relay" {
                let (ports, key) = (list_locations(host, None)[0], (node.name.as_str(), "relay"));
                let queue_delay = ports.map(|it| self.simulation.get_queue_delay(it)).into_iter().max();
                add_value(key, "port_queue_ms", queue_delay.unwrap_or_default().as_millis() as u64);
            }
            if let Some(client) = self.simulation.get_client(host) {
                let (statistics, key) = (client.collect_subflow_statistics(), ("clients", "clients"));
                add_value(key, "descriptors", self.simulation.count_sockets(host) as u64);
                add_value(key, "copying_sessions", statistics.copying_session_count as u64);
                for (reason, count) in statistics.move_counts {
                    add_value(key, &format!("path_changes_total.{reason}"), count);
                }
            }
        }
        for ((name, role), values) in samples {
            let series = series.entry(name.into()).or_insert(NodeSeries { role: role.into(), ..NodeSeries::default() });
            series.add_sample(now.as_secs_f32(), values);
        }
    }
}

/// Returns the directions out of and into `host`: of its port, or to each of `peers`.
fn list_locations(host: HostId, peers: Option<&[HostId]>) -> Vec<[LinkLocation; 2]> {
    let Some(peers) = peers else { return vec![[LinkLocation::Uplink(host), LinkLocation::Downlink(host)]] };
    peers
        .iter()
        .filter(|&&peer| peer != host)
        .map(|&peer| [LinkLocation::Pair(host, peer), LinkLocation::Pair(peer, host)])
        .collect()
}

impl Observer {
    fn poll_stream(&mut self, network: &Network, now: Duration, is_steady: bool, measurements: &mut Measurements) {
        let (stream, index) = (network.simulation.get_stream(self.handle), (now - STEP).as_secs() as usize);
        let new_bytes = stream.count_read_bytes() - self.read_bytes;
        if new_bytes == 0 {
            return;
        }
        let second = measurements.get_second_mut(index);
        if let Some(stretch) = (self.read_bytes == 0).then(|| network.get_path_stretch(self.handle)).flatten() {
            second.path_stretch.record_value((stretch * 1e3).round() as u64, 1);
        }
        self.read_bytes += new_bytes;
        self.window_bytes += if is_steady { new_bytes } else { 0 };
        second.bytes.down += new_bytes;
        match (self.class, self.last_read_at.replace(now)) {
            (StreamClass::Request, _) if self.read_bytes == self.size => second.request_time.record(now - self.start),
            (StreamClass::Bulk | StreamClass::Transfer | StreamClass::Video, Some(time)) => {
                second.transfer_pause = second.transfer_pause.max(now - time)
            }
            _ => {}
        }
        for entry in stream.latency_micros.iter_recorded() {
            let (value, count) = (entry.value_iterated_to(), entry.count_at_value());
            let previous_count = self.keystroke_counts.insert(value, count).unwrap_or(0);
            self.keystrokes.extend((previous_count..count).map(|_| (index, value)));
        }
    }

    fn finish_stream(self, simulation: &Simulation, steady_seconds: usize, measurements: &mut Measurements) {
        let stream = simulation.get_stream(self.handle);
        let is_unloaded = |it: &&(usize, u64)| measurements.unloaded.contains(&it.0);
        let mut unloaded: Vec<_> = self.keystrokes.iter().filter(is_unloaded).map(|it| it.1).collect();
        let usual = crate::generator::find_usual_round_trip(&mut unloaded, self.keystrokes.iter().map(|it| it.1));
        for &(index, round_trip) in &self.keystrokes {
            // An echo that arrives after the loaded phase was still scheduled in it.
            let second = measurements.get_second_mut(index.min(measurements.loaded.end - 1));
            second.round_trip.record_value(round_trip, 1);
            second.added.record_value(round_trip.saturating_sub(usual.unwrap_or(0)), 1);
        }
        if matches!(self.class, StreamClass::Bulk | StreamClass::Video) {
            let (window_bytes, goodput_mbit_s) = (
                ByteCounts { down: self.window_bytes, up: 0 },
                self.window_bytes as f64 * 8e-6 / steady_seconds as f64,
            );
            let (class, (client_index, service, longest_pause_ms)) = (self.class, Default::default());
            measurements.streams.push(StreamReport {
                class,
                client_index,
                service,
                window_bytes,
                goodput_mbit_s,
                longest_pause_ms,
            });
        }
        for time in stream.list_one_sided_interruptions(simulation.now()) {
            let second =
                measurements.get_second_mut((simulation.get_elapsed() - (simulation.now() - time)).as_secs() as usize);
            *second.errors.entry("one_sided_interruption".into()).or_default() += 1;
        }
        let (Some(client), mut interrupted_at) = (&stream.client, None) else { return };
        for (time, report) in &client.reports {
            let second = measurements.get_second_mut((self.start + (*time - client.created_at)).as_secs() as usize);
            let reason = report.cause.as_ref().map_or("", |cause| cause.reason.code());
            interrupted_at.take().into_iter().for_each(|start| second.interruption_time.record(*time - start));
            if report.kind == ReportKind::Interrupted {
                interrupted_at = Some(*time);
                *second.interruptions.entry(reason.into()).or_default() += 1;
            } else if matches!(report.kind, ReportKind::Reset | ReportKind::Refused) && !client.is_aborted {
                *second.errors.entry(reason.into()).or_default() += 1;
                second.lost_stream_count += u64::from(client.opened_at.is_some());
                second.lost_keystroke_count += u64::from(self.class == StreamClass::Probe);
            }
        }
    }
}
