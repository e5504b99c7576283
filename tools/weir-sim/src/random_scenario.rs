//! Draws a topology, a workload and faults from a seed.

use std::{
    collections::BTreeMap,
    ops::Range,
    panic::catch_unwind,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use weir_directory::Role;
use weir_proto::{Instant, connector::ServiceLimits, endpoint::ReportKind, link::Connection, wire::CpuLoad};

use crate::{
    AccessLink, Application, Degradation, Direction, Expectation, Failure, Fault, HostId, KnownIssue, Simulation,
    Source, StreamHandle, StreamPlan, Topology, create_credit_interceptor, get_service_name,
    partition_scenario::run_partition_scenario, promises::DisturbanceKind,
};

/// Covers the start of a network without a controller.
const WARM_UP: Duration = Duration::from_secs(4);
/// Between one fault's recovery and the next fault, when availability is expected.
const FAULT_SPACING: Duration = Duration::from_secs(16);
/// Beyond the lease. It covers the timeout of an open and the longest stall of a reader.
const STALL_TIMEOUT: Duration = Duration::from_secs(35);
const LONG_OUTAGE_PROBABILITY: f64 = 0.125;

/// The seeds from this one on also upgrade their connectors, at any time.
pub const FIRST_UPGRADE_SEED: u64 = 1_000_000_000_000;
/// The seeds from this one on instead combine a partition between relays with an outage.
pub const FIRST_PARTITION_SEED: u64 = 2_000_000_000_000;

/// What one or more runs did.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Summary {
    pub digest: u64,
    pub step_count: u64,
    pub fault_count: usize,
    pub stream_count: usize,
    pub completed_count: usize,
    pub resumed_count: usize,
    /// The number of runs that showed each known issue.
    pub known_issue_counts: BTreeMap<KnownIssue, usize>,
}

/// Runs the seeds on `thread_count` threads. Returns the sum of the passing runs, and the failures in seed order.
pub fn explore_seeds(seeds: Range<u64>, thread_count: usize) -> (Summary, Vec<(u64, String)>) {
    let (next_seed, results) = (AtomicU64::new(seeds.start), Mutex::new((Summary::default(), Vec::new())));
    let run_seeds = || {
        while let Some(seed) = Some(next_seed.fetch_add(1, Relaxed)).filter(|seed| seeds.contains(seed)) {
            let result = catch_unwind(|| run_seed(seed).map_err(|failure| failure.to_string()));
            let (total, failures) = &mut *results.lock().expect("no thread panics while it holds the lock");
            match result.unwrap_or_else(|_| Err("panicked".into())) {
                Ok(summary) => {
                    total.digest ^= summary.digest;
                    total.step_count += summary.step_count;
                    total.fault_count += summary.fault_count;
                    total.stream_count += summary.stream_count;
                    total.completed_count += summary.completed_count;
                    total.resumed_count += summary.resumed_count;
                    for (issue, count) in summary.known_issue_counts {
                        *total.known_issue_counts.entry(issue).or_default() += count;
                    }
                }
                Err(message) => failures.push((seed, message)),
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_seeds))));
    let (total, mut failures) = results.into_inner().expect("no thread panics while it holds the lock");
    failures.sort();
    (total, failures)
}

/// Even seeds have one fault at a time and expect availability. Odd seeds overlap faults and shrink buffers.
pub fn run_seed(seed: u64) -> Result<Summary, Failure> {
    if seed >= FIRST_PARTITION_SEED {
        return run_partition_scenario(seed).map(|simulation| summarize_run(&simulation));
    }
    let rng = &mut StdRng::seed_from_u64(seed.rotate_left(32));
    let lease = [None, None, Some(5), Some(60)].choose(rng).and_then(|seconds| seconds.map(Duration::from_secs));
    run_scenario(seed, lease, rng.random_bool(LONG_OUTAGE_PROBABILITY))
}

/// Runs the topology, workload and faults of `seed` with the connector's `roaming_timeout`.
pub fn run_scenario(seed: u64, roaming_timeout: Option<Duration>, has_long_outage: bool) -> Result<Summary, Failure> {
    let expectation = if seed.is_multiple_of(2) { Expectation::Availability } else { Expectation::Safety };
    let mut generator = Generator {
        rng: StdRng::seed_from_u64(!seed),
        is_harsh: expectation == Expectation::Safety,
        is_progress_coarse: !seed.is_multiple_of(5),
    };
    let mut topology = generator.draw_topology();
    topology.connector_config.roaming_timeout = roaming_timeout;
    tracing::info!(?expectation, ?topology);
    let mut simulation = Simulation::new(topology, seed);
    simulation.expectation = expectation;
    simulation.known_issues = Some(Default::default());
    if seed % 8 >= 6 {
        let servers = [Role::Relay, Role::Connector].map(|role| simulation.topology.select_hosts(role)).concat();
        let load = if seed % 16 < 8 { CpuLoad::Saturated } else { CpuLoad::Overloaded };
        simulation.cpu_loads.insert(servers[(seed / 16) as usize % servers.len()], load);
    }
    if simulation.topology.has_controller {
        simulation.run_for(Duration::from_secs(1))?;
    } else {
        simulation.run_for(WARM_UP)?;
    }
    if generator.is_harsh && generator.rng.random() {
        let (probability, ends_at) = (generator.choose(&[0.02, 0.2, 0.6]), simulation.now() + Duration::from_secs(12));
        tracing::info!(event = "credit_faults", probability);
        simulation.interceptor = Some(create_credit_interceptor(seed, probability, ends_at));
    }
    if seed >= FIRST_UPGRADE_SEED {
        generator.schedule_upgrades(&mut simulation);
    }
    let mut recovered_at = simulation.now();
    for _ in 0..generator.rng.random_range(1..=2) {
        generator.add_streams(&mut simulation);
        if generator.is_harsh {
            for _ in 0..generator.rng.random_range(1..=4) {
                simulation.run_for(generator.draw_duration(3000))?;
                recovered_at = recovered_at.max(simulation.now() + generator.schedule_fault(&mut simulation));
            }
        } else {
            simulation.run_for(generator.draw_duration(6000))?;
            let duration = generator.schedule_fault(&mut simulation);
            simulation.run_for(duration + FAULT_SPACING)?;
        }
    }
    simulation.run_for(recovered_at - simulation.now())?;
    if generator.rng.random() {
        generator.add_streams(&mut simulation);
        for _ in 0..if generator.is_harsh { generator.rng.random_range(1..=3) } else { 1 } {
            simulation.run_for(generator.draw_duration(6000))?;
            recovered_at = recovered_at.max(simulation.now() + generator.schedule_degradation(&mut simulation));
        }
        simulation.run_for(recovered_at - simulation.now())?;
    }
    if has_long_outage {
        simulation.run_for((recovered_at + FAULT_SPACING).max(simulation.now() + FAULT_SPACING) - simulation.now())?;
        generator.add_streams(&mut simulation);
        simulation.run_for(generator.draw_duration(6000))?;
        generator.run_long_outage(&mut simulation)?;
        recovered_at = simulation.now();
    }
    simulation.run_until_idle(simulation.get_lease() + STALL_TIMEOUT)?;
    simulation.check_break_reports()?;
    check_recovery(&mut simulation, recovered_at)?;
    Ok(summarize_run(&simulation))
}

fn summarize_run(simulation: &Simulation) -> Summary {
    let streams = simulation.streams();
    let client_ends = streams.iter().filter_map(|stream| stream.client.as_ref());
    Summary {
        digest: simulation.get_digest(),
        step_count: simulation.step_count(),
        fault_count: simulation.disturbances.len(),
        stream_count: streams.len(),
        completed_count: streams.iter().filter(|stream| stream.is_complete()).count(),
        resumed_count: client_ends.map(|end| end.select_reports(ReportKind::Resumed).count()).sum(),
        known_issue_counts: simulation.known_issues.iter().flatten().map(|&issue| (issue, 1)).collect(),
    }
}

/// Whatever happened before, each client that was not revoked must be able to use a service again.
fn check_recovery(simulation: &mut Simulation, recovered_at: Instant) -> Result<(), Failure> {
    simulation.run_for((recovered_at + FAULT_SPACING) - simulation.now())?;
    let (first_index, directory) = (simulation.streams.len(), simulation.enrollment.directory.clone());
    for host in simulation.topology.select_hosts(Role::Client) {
        if directory.check_revocation(&simulation.enrollment.get_identity(host).signed_credential).is_ok() {
            simulation.add_stream(StreamPlan::new(host, 0, Source::Bytes(10_000), Source::Echo));
        }
    }
    simulation.run_until_closed(STALL_TIMEOUT)?;
    match (first_index..simulation.streams.len()).find(|&index| !simulation.streams[index].is_complete()) {
        Some(index) => Err(simulation.create_stream_failure(StreamHandle(index), "failed after all faults had ended")),
        None => Ok(()),
    }
}

struct Generator {
    rng: StdRng,
    /// Only safety is expected.
    is_harsh: bool,
    /// Without it, a stall can outlast the flush timeout.
    is_progress_coarse: bool,
}

impl Generator {
    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).expect("options is not empty")
    }

    /// Half of the draws are scaled down, so that races at every time scale occur.
    fn draw_duration(&mut self, max_milliseconds: u64) -> Duration {
        let shift = self.choose(&[0, 0, 0, 2, 4, 6]);
        Duration::from_micros(self.rng.random_range(0..max_milliseconds * 1000) >> shift)
    }

    fn draw_topology(&mut self) -> Topology {
        let mut topology = Topology::default();
        let region_count = self.rng.random_range(1..=3);
        topology.inter_region_rtt = Duration::from_millis(self.choose(&[5, 20, 40]));
        topology.has_controller = self.rng.random_bool(0.8);
        topology.relay_config.worker_count = self.choose(&[1, 1, 1, 2]);
        topology.relay_config.circuit_buffer_limit = self.choose(&[8 << 10, 64 << 10, 16 << 20, 16 << 20]);
        topology.relay_config.client_link_timeout = Duration::from_secs(self.choose(&[15, 15, 15, 60]));
        topology.connector_config.worker_count = 1 + topology.hosts.len() as u8 % 4;
        topology.client_config.idle_circuit_timeout = Duration::from_secs(self.choose(&[2, 6, 20]));
        if self.is_harsh {
            topology.relay_config.total_buffer_limit = self.choose(&[256 << 10, 1 << 20, 512 << 20]);
            topology.client_config.buffer_limit = self.choose(&[64 << 10, 1 << 20, 256 << 20]);
            topology.connector_config.buffer_limit = self.choose(&[64 << 10, 1 << 20, 256 << 20]);
            topology.client_config.standby_circuits = self.rng.random_bool(0.8);
            topology.relay_config.bandwidth_limit = self.rng.random_bool(0.2).then_some(400_000);
            topology.relay_config.max_circuits_per_identity = self.choose(&[2, 1024, 1024, 1024]);
            topology.connector_config.max_streams_per_identity = self.choose(&[2, 4096, 4096, 4096]);
            topology.connector_config.relay_count = self.choose(&[1, 2, 4, 4]);
            let limits =
                ServiceLimits { max_streams: self.choose(&[3, 100]), max_pending_connects: self.choose(&[1, 100]) };
            topology.connector_config.services.insert(get_service_name(0), limits);
        }
        for index in 0..self.choose(&[3, 4, 4, 5, 6, 6, 7]) {
            topology.add_relay(index % region_count);
        }
        for site in self.choose(&[[0].as_slice(), &[0], &[0, 0], &[0, 1]]) {
            topology.add_connector(self.rng.random_range(0..region_count), *site);
        }
        for _ in 0..self.rng.random_range(1..=2) {
            let cellular = AccessLink::new(2_000_000, Duration::from_millis(60));
            let (broadband, satellite) = (AccessLink::BROADBAND, AccessLink::SATELLITE);
            let access = self.choose(&[broadband, broadband, broadband, cellular, satellite, AccessLink::NARROWBAND]);
            topology.add_client(self.rng.random_range(0..region_count), access);
        }
        topology
    }

    fn draw_application(&mut self, max_bytes: u64) -> Application {
        let source = match self.rng.random_range(0..5) {
            0 => Source::Bytes(self.choose(&[0, 1, 8192])),
            1 | 2 => Source::Bytes(self.rng.random_range(0..max_bytes)),
            _ => {
                let (size, count) = (self.choose(&[1, 32, 700, max_bytes / 16]), self.rng.random_range(1..16));
                Source::Periodic { size, interval: Duration::from_millis(self.choose(&[40, 500, 1000])), count }
            }
        };
        let mut application = Application { is_progress_coarse: self.is_progress_coarse, ..source.into() };
        application.read_bytes_per_second = self.rng.random_bool(0.2).then_some(max_bytes / 6);
        if self.rng.random_bool(0.25) {
            let start = self.draw_duration(2000);
            application.stall = start..start + self.draw_duration(12_000);
        }
        application.abort_after = self.rng.random_bool(0.08).then(|| self.draw_duration(8000));
        application
    }

    fn add_streams(&mut self, simulation: &mut Simulation) {
        let sites: Vec<_> = simulation.topology.hosts.iter().filter_map(|host| host.site).collect();
        for _ in 0..self.rng.random_range(1..=5) {
            let client_host = self.choose(&simulation.topology.select_hosts(Role::Client));
            let max_bytes = simulation.topology.hosts[client_host.0].access.uplink_bits_per_second.min(1_500_000) / 4;
            let (mut client, mut service) = (self.draw_application(max_bytes), self.draw_application(max_bytes));
            match self.rng.random_range(0..4) {
                0 => client.closes_after_eof = true,
                1 => service.closes_after_eof = true,
                2 => (service.source, service.closes_after_eof) = (Source::Echo, true),
                _ => {}
            }
            let plan = StreamPlan {
                client_host,
                site: self.choose(&sites),
                isolation_key: self.choose(&[0, 0, 0, 1]),
                start_delay: self.draw_duration(8000),
                client,
                service,
                is_optimistic: self.rng.random(),
                accept_delay: if self.rng.random_bool(0.2) { self.draw_duration(4000) } else { Duration::ZERO },
                refusal_count: if self.rng.random_bool(0.1) { self.rng.random_range(1..=2) } else { 0 },
            };
            tracing::info!(stream = simulation.streams.len(), ?plan);
            simulation.add_stream(plan);
        }
    }

    /// Prefers the relays that carry streams.
    fn draw_relay(&mut self, simulation: &Simulation) -> HostId {
        let paths = (0..simulation.streams.len()).filter_map(|index| simulation.get_path(StreamHandle(index)));
        let mut relays: Vec<_> = paths.flat_map(|path| path.into_iter().take(3)).collect();
        relays.push(self.choose(&simulation.topology.select_hosts(Role::Relay)));
        self.choose(&relays)
    }

    /// Degrades a relay, or with only safety expected any host. Returns the time until its recovery.
    fn schedule_degradation(&mut self, simulation: &mut Simulation) -> Duration {
        let host = match self.choose(&[Role::Relay, Role::Relay, Role::Client, Role::Connector]) {
            role @ (Role::Client | Role::Connector) if self.is_harsh => {
                self.choose(&simulation.topology.select_hosts(role))
            }
            _ => self.draw_relay(simulation),
        };
        let degradation = match self.rng.random_range(0..6) {
            0 => Degradation::Loss { percent: self.choose(&[1, 5, 30]) },
            1 => Degradation::Delay(Duration::from_millis(self.choose(&[60, 300, 1500]))),
            2 => Degradation::Rate { bits_per_second: self.choose(&[64_000, 500_000]) },
            3 => Degradation::Stutter(Duration::from_millis(self.choose(&[100, 400, 1500]))),
            4 => Degradation::LargePacketLoss,
            _ => Degradation::ConnectionLoss(self.choose(&[Connection::Interactive, Connection::Bulk(0)])),
        };
        let duration = self.draw_duration(12_000) + Duration::from_secs(2);
        simulation.schedule_fault(Duration::ZERO, Fault::Degrade(host, degradation));
        simulation.schedule_fault(duration, Fault::Recover(host));
        duration
    }

    /// A successor gets up to 2 s to attach, and may be killed instead of taking over.
    fn schedule_upgrades(&mut self, simulation: &mut Simulation) {
        for host in simulation.topology.select_hosts(Role::Connector) {
            let mut delay = Duration::ZERO;
            for _ in 0..self.rng.random_range(1..=4) {
                delay += self.draw_duration(3000);
                simulation.schedule_fault(delay, Fault::StartSuccessor(host));
                let max_attach_ms = self.choose(&[100, 2000]);
                delay += self.draw_duration(max_attach_ms);
                let fault = if self.rng.random_bool(0.2) { Fault::KillSuccessor(host) } else { Fault::HandOver(host) };
                simulation.schedule_fault(delay, fault);
            }
        }
    }

    /// Fails a client, a connector, a whole site or all relays for up to 10 minutes. The hosts return one by one.
    fn run_long_outage(&mut self, simulation: &mut Simulation) -> Result<(), Failure> {
        let role = self.choose(&[Role::Client, Role::Connector, Role::Relay]);
        let mut hosts = simulation.topology.select_hosts(role);
        if role != Role::Relay && self.rng.random() {
            hosts = vec![self.choose(&hosts)];
        }
        let create_fault: fn(HostId) -> Fault = match (self.rng.random_range(0..3), role) {
            (0, _) => Fault::Pause,
            (1, Role::Relay) => Fault::Crash,
            (1, Role::Client) => Fault::StopProxy,
            _ => |host| Fault::Cut(host, Direction::Both),
        };
        // Without any relay, every client has an outage.
        let clients = if role == Role::Relay { simulation.topology.select_hosts(Role::Client) } else { Vec::new() };
        clients.iter().for_each(|&client| simulation.record_disturbance(client, DisturbanceKind::Silence));
        hosts.iter().try_for_each(|&host| simulation.inject_fault(create_fault(host)))?;
        simulation.run_for(Duration::from_secs(self.choose(&[6, 10, 20, 40, 40, 90, 90, 600])))?;
        hosts.shuffle(&mut self.rng);
        for host in hosts {
            simulation.run_for(self.draw_duration(6000))?;
            simulation.inject_fault(Fault::Recover(host))?;
        }
        clients.into_iter().try_for_each(|client| simulation.inject_fault(Fault::Recover(client)))
    }

    /// Starts one fault now, and returns the time until its recovery.
    fn schedule_fault(&mut self, simulation: &mut Simulation) -> Duration {
        let role = self.choose(&[Role::Relay, Role::Relay, Role::Relay, Role::Relay, Role::Client, Role::Connector]);
        let host = match role {
            Role::Relay => self.draw_relay(simulation),
            _ => self.choose(&simulation.topology.select_hosts(role)),
        };
        let mut duration = if self.rng.random() { self.draw_duration(12_000) } else { Duration::from_secs(6) };
        if self.is_harsh && self.rng.random_bool(0.1) {
            duration += Duration::from_secs(20);
        }
        let fault = match (self.rng.random_range(0..9), role) {
            _ if self.is_harsh && self.rng.random_bool(0.15) => Fault::ResetConnection(host),
            (0 | 1, _) => Fault::Crash(host),
            (2 | 3, _) => Fault::Pause(host),
            (4, _) => Fault::Cut(host, Direction::Both),
            (5 | 6, _) => Fault::Cut(host, self.choose(&[Direction::Inbound, Direction::Outbound])),
            (7, Role::Client) => Fault::Revoke(host),
            (_, Role::Client) => Fault::ChangeAddress(host),
            (7, _) if self.is_harsh => Fault::CutPair(host, self.draw_relay(simulation)),
            _ => Fault::Drain(host),
        };
        simulation.schedule_fault(Duration::ZERO, fault);
        if fault == Fault::Drain(host) {
            simulation.schedule_fault(duration, Fault::Crash(host));
            duration += self.draw_duration(2000);
        }
        simulation.schedule_fault(duration, Fault::Recover(host));
        duration
    }
}
