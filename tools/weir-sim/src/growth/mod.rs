//! Runs a network of any size through fixed phases, to show which costs of one relay grow with the network.

mod degradation;
mod meter;

use std::{num::NonZeroUsize, time::Duration};

use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::StdRng,
};
use serde_json::{Value, json};
use weir_directory::Role;
use weir_proto::{
    endpoint::ReportKind,
    relay::{Relay, RelayStatistics},
};

use self::meter::{Meter, ReceivedBytes};
use crate::{AccessLink, Expectation, Failure, Fault, HostId, Simulation, Source, StreamHandle, StreamPlan, Topology};

/// The target network has 9 sites for 60 relays, and a larger one repeats their popularity.
const SITES_PER_60_RELAYS: usize = 9;
const CONNECTORS_PER_SITE: usize = 2;
const CLIENTS_PER_PROBE: usize = 100;
const STARTUP_DURATION: Duration = Duration::from_secs(10);
/// One refresh of every status.
const IDLE_DURATION: Duration = Duration::from_secs(45);
const RAMP_DURATION: Duration = Duration::from_secs(10);
/// For the last streams to open and to get their standby circuits.
const SETTLE_DURATION: Duration = Duration::from_secs(4);
const LOADED_DURATION: Duration = Duration::from_secs(5);
const RECOVERY_DURATION: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, clap::Args)]
pub struct GrowthOptions {
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(6..))]
    pub relays: u16,
    #[arg(long, default_value = "40000")]
    pub clients: NonZeroUsize,
    /// The share of the clients that open a stream. The others only keep a link to one relay
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u8).range(0..=100))]
    pub active_percent: u8,
    #[arg(long, default_value = "12")]
    pub regions: NonZeroUsize,
    /// 1 checks credit and memory after every step, which visits all links of the node that ran
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    pub steps_per_check: u64,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// Calls `report` after each phase: `startup`, `idle`, `ramp`, `loaded`, `crash`, `revocation`, `delay`, `loss`
/// and `mass_crash`.
pub fn measure_growth(options: &GrowthOptions, mut report: impl FnMut(Value)) -> Result<(), Failure> {
    let mut run = Run::start(options);
    report(run.measure_phase("startup", STARTUP_DURATION)?);
    report(run.measure_phase("idle", IDLE_DURATION)?);
    let handles = run.add_streams(options);
    report(run.measure_phase("ramp", RAMP_DURATION + SETTLE_DURATION)?);
    let mut loaded = run.measure_phase("loaded", LOADED_DURATION)?;
    loaded["streams"] = run.describe_streams(&handles);
    report(loaded);
    report(run.measure_crash()?);
    report(run.measure_revocation()?);
    report(run.measure_degradation("delay", |config| config.with_delay(Duration::from_millis(150)))?);
    report(run.measure_degradation("loss", |config| config.with_loss(0.05))?);
    report(run.measure_mass_crash()?);
    Ok(())
}

fn count_sites(options: &GrowthOptions) -> usize {
    (usize::from(options.relays) * SITES_PER_60_RELAYS).div_ceil(60)
}

/// The regions lie on a circle, 20 to 170 ms apart.
fn create_topology(options: &GrowthOptions) -> Topology {
    let (mut topology, region_count) = (Topology::default(), options.regions.get());
    for first in 0..region_count {
        for second in 0..first {
            let distance = (first - second).min(region_count + second - first);
            let rtt_ms = 20 + 300 * (distance - 1) / (region_count - 2).max(1);
            topology.set_region_rtt(first, second, Duration::from_millis(rtt_ms as u64));
        }
    }
    for index in 0..usize::from(options.relays) {
        topology.add_relay(index % region_count);
    }
    for index in 0..count_sites(options) * CONNECTORS_PER_SITE {
        let site = index / CONNECTORS_PER_SITE;
        topology.add_connector(site % region_count, site);
    }
    for index in 0..options.clients.get() {
        topology.add_client(index % region_count, AccessLink::BROADBAND);
    }
    topology
}

/// Returns the median, the mean, the p99 and the maximum, or `null` for no values.
fn summarize_values(values: impl Iterator<Item = f64>) -> Value {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    let Some(&maximum) = values.last() else { return Value::Null };
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    let [median, mean, p99, maximum] = [values[values.len() / 2], mean, values[values.len() * 99 / 100], maximum]
        .map(|value| (value * 10.0).round() / 10.0);
    json!({ "median": median, "mean": mean, "p99": p99, "max": maximum })
}

fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

struct Run {
    simulation: Simulation,
    meter: Meter,
    relays: Vec<HostId>,
    clients: Vec<HostId>,
    degraded_relays: Vec<HostId>,
}

impl Run {
    fn start(options: &GrowthOptions) -> Self {
        let topology = create_topology(options);
        let (relays, clients) = (topology.select_hosts(Role::Relay), topology.select_hosts(Role::Client));
        let mut simulation = Simulation::new(topology, options.seed);
        // Late and lost streams are counted, so that one of them does not end a long run.
        simulation.expectation = Expectation::Safety;
        simulation.steps_per_conservation_check = options.steps_per_check;
        Self { meter: Meter::install(&mut simulation), simulation, relays, clients, degraded_relays: Vec::new() }
    }

    fn select_running_relays(&self) -> impl Iterator<Item = (HostId, &Relay)> {
        self.relays.iter().filter_map(|&host| Some((host, self.simulation.get_relay_workers(host).next()?)))
    }

    fn measure_phase(&mut self, phase: &str, duration: Duration) -> Result<Value, Failure> {
        let (started_at, first_step) = (std::time::Instant::now(), self.simulation.step_count());
        self.meter.reset();
        self.simulation.run_for(duration)?;
        let statistics: Vec<_> = self.select_running_relays().map(|(_, relay)| relay.collect_statistics()).collect();
        let summarize_count = |get_count: fn(&RelayStatistics) -> usize| {
            summarize_values(statistics.iter().map(|relay| get_count(relay) as f64))
        };
        let summarize_rate = |hosts: &[HostId], get_bytes: fn(ReceivedBytes) -> u64| {
            let byte_counts = hosts.iter().map(|&host| get_bytes(self.meter.get_received_bytes(host)));
            summarize_values(byte_counts.map(|byte_count| byte_count as f64 / duration.as_secs_f64()))
        };
        Ok(json!({
            "phase": phase,
            "simulated_seconds": duration.as_secs(),
            "wall_seconds": started_at.elapsed().as_secs(),
            "steps": self.simulation.step_count() - first_step,
            "relay": {
                "infrastructure_links": summarize_count(|it| it.other_link_count),
                "client_links": summarize_count(|it| it.client_link_count),
                "circuits": summarize_count(|it| it.circuit_count),
                "gossip_bytes_s": summarize_rate(&self.relays, |it| it.gossip),
                "heartbeat_bytes_s": summarize_rate(&self.relays, |it| it.heartbeats),
                "client_heartbeat_bytes_s": summarize_rate(&self.relays, |it| it.client_heartbeats),
            },
            "client": {
                "gossip_bytes_s": summarize_rate(&self.clients, |it| it.gossip),
                "heartbeat_bytes_s": summarize_rate(&self.clients, |it| it.heartbeats),
            },
        }))
    }

    /// Each active client opens a stream, exchanges 100 bytes and leaves it open. A few send a keystroke every second.
    fn add_streams(&mut self, options: &GrowthOptions) -> Vec<StreamHandle> {
        let rng = &mut StdRng::seed_from_u64(options.seed);
        let active_count = self.clients.len() * usize::from(options.active_percent) / 100;
        let weights = (0..count_sites(options)).map(|site| 1.0 / (1 + site % SITES_PER_60_RELAYS) as f64);
        let sites = WeightedIndex::new(weights).expect("there is a site, and all weights are positive");
        let add_stream = |(index, &client): (usize, &HostId)| {
            let site = sites.sample(rng);
            let mut plan = if index % CLIENTS_PER_PROBE == 0 {
                StreamPlan::keystrokes(client, site, Duration::from_secs(1), 3600)
            } else {
                StreamPlan::new(client, site, Source::Bytes(100), Source::Echo)
            };
            plan.client.closes_after_eof = true;
            plan.start_delay = RAMP_DURATION.mul_f64(rng.random());
            self.simulation.add_stream(plan)
        };
        self.clients[..active_count].iter().enumerate().map(add_stream).collect()
    }

    fn describe_streams(&self, handles: &[StreamHandle]) -> Value {
        let ends = || self.simulation.streams().iter().filter_map(|stream| stream.client.as_ref());
        let get_path_rtt = |&handle: &StreamHandle| {
            let path = self.simulation.get_path(handle)?;
            Some(path.array_windows().map(|&[first, second]| self.simulation.topology.get_rtt(first, second)).sum())
        };
        let open_times = ends().filter_map(|end| Some(end.opened_at? - end.created_at));
        json!({
            "count": handles.len(),
            "echoed": ends().filter(|end| !end.is_closed() && end.read_bytes > 0).count(),
            "open_ms": summarize_values(open_times.map(to_milliseconds)),
            "entry_to_connector_rtt_ms": summarize_values(handles.iter().filter_map(get_path_rtt).map(to_milliseconds)),
        })
    }

    /// Kills the relay with the most circuits.
    fn measure_crash(&mut self) -> Result<Value, Failure> {
        let relays = self.select_running_relays().map(|(host, relay)| (relay.circuit_count(), host));
        let (circuit_count, victim) = relays.max().expect("no relay has failed yet");
        let crashed_at = self.simulation.now();
        self.simulation.inject_fault(Fault::Crash(victim))?;
        let mut figures = self.measure_phase("crash", RECOVERY_DURATION)?;
        let streams = self.simulation.streams();
        let count_streams = |kind| {
            streams.iter().filter(|stream| stream.ends().any(|end| end.select_reports(kind).next().is_some())).count()
        };
        let ends = || streams.iter().flat_map(|stream| stream.ends());
        let resume_times = ends().flat_map(|end| end.select_reports(ReportKind::Resumed)).map(|(time, _)| *time);
        figures["streams"] = json!({
            "broken_circuits": circuit_count,
            "interrupted": count_streams(ReportKind::Interrupted),
            "lost": streams.iter().filter(|stream| stream.ends().any(|end| end.is_closed())).count(),
            "ends_still_interrupted": ends().filter(|end| end.get_interruption_time().is_some()).count(),
            "resume_ms": summarize_values(resume_times.map(|time| to_milliseconds(time - crashed_at))),
        });
        Ok(figures)
    }

    /// Gives a new directory to one relay, and waits until gossip has brought it to all relays and connectors.
    fn measure_revocation(&mut self) -> Result<Value, Failure> {
        let (started_at, connectors) = (self.simulation.now(), self.simulation.topology.select_hosts(Role::Connector));
        self.meter.reset();
        self.simulation.inject_fault(Fault::Revoke(self.clients[0]))?;
        let version = self.simulation.enrollment.directory.version();
        loop {
            let of_relays = self.select_running_relays().filter_map(|(_, relay)| relay.shared().get_directory());
            let of_connectors = connectors.iter().filter_map(|&it| self.simulation.get_connector(it)?.get_directory());
            let stale_count = of_relays.chain(of_connectors).filter(|it| it.version() < version).count();
            if stale_count == 0 {
                break;
            }
            if self.simulation.now() - started_at > PROPAGATION_TIMEOUT {
                let message = format!("{stale_count} nodes lack version {version} after {PROPAGATION_TIMEOUT:?}");
                return Err(self.simulation.create_failure(message));
            }
            self.simulation.run_for(POLL_INTERVAL)?;
        }
        let propagation_time = self.simulation.now() - started_at;
        // Copies of the delta are still on their way to relays that have it.
        self.simulation.run_for(Duration::from_millis(300))?;
        let gossip_bytes = self.relays.iter().map(|&relay| self.meter.get_received_bytes(relay).gossip as f64);
        Ok(json!({
            "phase": "revocation",
            "propagation_ms": to_milliseconds(propagation_time),
            "relay": { "gossip_bytes": summarize_values(gossip_bytes) },
        }))
    }
}
