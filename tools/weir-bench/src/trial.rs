//! One run of one case on one system.

use std::{
    net::SocketAddr,
    path::Path,
    time::{Duration, SystemTime},
};

use serde::Serialize;
use weir_lab::{DuplexLink, Lab, LabOptions, LinkConfig, Nodes, Selector};
use weir_load::{Access, History, Network, Report, Service, Target, Workload, dial::Transport, run_workload};

use crate::{
    cases::{Case, CompetitorStart, Position, STEP_INTERVAL, Variant},
    competitor::Competitor,
    system::{CLIENT_COUNT, System},
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A spinning emulator occupies three cores. With fewer than this, it would delay the nodes.
const MIN_SPIN_CPU_COUNT: usize = 7;
const CONCURRENT_OPENS: usize = 200;

pub struct Trial<'a> {
    pub case: &'a Case,
    pub variant: Variant,
    pub system: &'a System,
    pub seed: u64,
    pub duration: Duration,
    pub congestion_control: &'a str,
    pub is_traced: bool,
    pub has_control: bool,
    /// Where to keep the nodes' state and logs. Without it they are deleted.
    pub output_directory: Option<&'a Path>,
}

#[derive(Debug, Serialize)]
pub struct TrialResult {
    case: &'static str,
    variant: String,
    system: String,
    seed: u64,
    /// Absent if a keystroke was lost.
    pub added_p99_ms: Option<f64>,
    unloaded_p50_ms: Option<f64>,
    unloaded_p99_ms: Option<f64>,
    pub loaded_p50_ms: Option<f64>,
    loaded_p99_ms: Option<f64>,
    pub busy_percent: f64,
    pub goodput_mbit_s: f64,
    competitor_mbit_s: Option<f64>,
    pub error_count: u64,
    /// What the path and the machine add by themselves: the loaded p99, above the unloaded median, of keystrokes that
    /// cross the same bottleneck at the same time on a plain TCP connection.
    control_p99_ms: Option<f64>,
    /// How late the emulator itself delivered packets.
    lateness_p99_ms: f64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    trace: Vec<TracePoint>,
}

/// Seconds since the transfers started, the bottleneck's busy percentage, and its longest queueing delay in ms.
#[derive(Debug, Serialize)]
struct TracePoint(f32, f32, f32);

struct Reports {
    system: Report,
    control: Option<Report>,
    competitor_mbit_s: Option<f64>,
}

/// The bottleneck during one sample interval.
struct Sample {
    ended_at: SystemTime,
    statistics: weir_lab::LinkStatistics,
}

impl Trial<'_> {
    pub fn run(&self) -> anyhow::Result<TrialResult> {
        let case = self.case;
        let is_fast = case.rates_mbit.iter().any(|&rate| rate > 50.0);
        let spin = is_fast && std::thread::available_parallelism()?.get() >= MIN_SPIN_CPU_COUNT;
        let lab = Lab::with_options(LabOptions { seed: self.seed, spin, delivery_thread_count: 2 })?;
        let host = lab.add_loopback_host("network")?;
        // Weir chooses the algorithm of its links. BBR would pace the control's keystrokes and pause them every 10 s.
        host.set_congestion_control(if self.system.is_weir() { "reno" } else { self.congestion_control })?;
        let start_service = || host.run(|| Service::start(([127, 0, 0, 1], 0).into(), 1, History::disabled()));
        let (service, control_service) = (start_service()?, start_service()?);
        let competitor = host.run(Competitor::bind)?;
        let (address, control_address) = (service.local_address(), control_service.local_address());
        let directory = self.create_directory()?;
        let settings: &[_] = match case.position {
            Position::Access => &[],
            Position::Site => &["connector.relay_count=1", "client.standby_circuits=false"],
        };
        let launched = self.system.launch(&host, directory.path(), address, settings)?;
        let network_path = launched.as_ref().map(|(_, path)| path.as_path());
        let link = self.add_bottleneck(&lab, network_path, address, [competitor.get_address()?, control_address])?;
        let target = match network_path {
            Some(path) => Network::load(path)?.create_target(Access::Auto)?,
            None => Target::direct(address, CLIENT_COUNT),
        };
        let mut samples = Vec::new();
        let reports = host.run(|| {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                tokio::select! {
                    reports = self.run_traffic(&target, &competitor, control_address) => reports,
                    error = self.drive_link(&link, &mut samples) => Err(error),
                }
            })
        })?;
        let lateness = lab.get_statistics().lateness.get_quantile(0.99);
        drop((link, host, lab));
        if let Some((mut launcher, _)) = launched {
            launcher.wait()?;
        }
        Ok(self.summarize(&reports, &samples, lateness))
    }

    fn create_directory(&self) -> std::io::Result<tempfile::TempDir> {
        let prefix = format!("{}-{}-{}-{}-", self.case.name, self.variant, self.system.name, self.seed);
        let parent = self.output_directory.map_or_else(std::env::temp_dir, Path::to_path_buf);
        std::fs::create_dir_all(&parent)?;
        tempfile::Builder::new().prefix(&prefix).disable_cleanup(self.output_directory.is_some()).tempdir_in(parent)
    }

    fn create_link_config(&self, rate_mbit: f64) -> LinkConfig {
        let case = self.case;
        let highest_rate = case.rates_mbit.iter().copied().fold(0.0, f64::max);
        LinkConfig::default()
            .with_rate_mbit(rate_mbit)
            .with_delay(case.rtt / 2)
            .with_jitter(case.jitter)
            .with_loss(case.loss)
            .with_queue_bytes((highest_rate * 1e6 / 8.0 * case.queue_time.as_secs_f64()) as u64)
    }

    /// The link's forward direction leads toward the service.
    fn add_bottleneck(
        &self,
        lab: &Lab,
        network: Option<&Path>,
        service: SocketAddr,
        plain_servers: [SocketAddr; 2],
    ) -> anyhow::Result<DuplexLink> {
        let select_port = |address: SocketAddr| Selector::from_ports([address.port()]);
        let (near, far) = match (network.map(Nodes::load).transpose()?, self.case.position) {
            (None, _) => (!select_port(service), select_port(service)),
            (Some(nodes), Position::Access) => (nodes.select("client")?, nodes.select("relay")?),
            // Tor has no connector: its last relay dials the service.
            (Some(nodes), Position::Site) => {
                (nodes.select("relay")?, nodes.select("connector").unwrap_or(select_port(service)))
            }
        };
        let link = lab.connect("bottleneck", near, far, self.create_link_config(self.case.rates_mbit[0]))?;
        for server in plain_servers {
            lab.add_route(!select_port(server), select_port(server), &link.forward)?;
            lab.add_route(select_port(server), !select_port(server), &link.reverse)?;
        }
        Ok(link)
    }

    async fn run_traffic(
        &self,
        target: &Target,
        competitor: &Competitor,
        control: SocketAddr,
    ) -> anyhow::Result<Reports> {
        let case = self.case;
        let _idle_streams = open_idle_circuits(target, case.idle_circuit_count).await?;
        let unloaded = (case.probe_interval * 600 / case.probe_count as u32).min(self.duration / 3);
        let common_options = format!(
            "--seed {} --unloaded {}ms --loaded {}ms --warmup {}ms --timeout 60s --threads 1 --direction {} \
             --probes {} --probe-clients 0 --probe-interval {}ms",
            self.seed,
            unloaded.as_millis(),
            self.duration.as_millis(),
            case.warmup.as_millis(),
            if self.variant.is_upload() { "up" } else { "down" },
            case.probe_count,
            case.probe_interval.as_millis(),
        );
        let workload = Workload::parse_arguments(&format!(
            "{common_options} --bulk {} --bulk-clients {}",
            case.bulk_count,
            self.variant.bulk_clients(),
        ))?;
        let run_competitor = async {
            let Some(start) = case.competitor_start else { return Ok(None) };
            let lead_time = unloaded + 3 * case.rtt;
            let warmup = if start == CompetitorStart::Earlier { lead_time } else { Duration::ZERO };
            tokio::time::sleep(lead_time - warmup).await;
            anyhow::Ok(Some(competitor.run_transfer(self.variant.is_upload(), warmup, self.duration).await?))
        };
        let run_control = async {
            if !self.has_control {
                return Ok(None);
            }
            let workload = Workload::parse_arguments(&common_options)?;
            Ok(Some(run_workload(&Target::direct(control, 1), &workload, History::disabled()).await?))
        };
        let run_system = async { Ok(run_workload(target, &workload, History::disabled()).await?) };
        let (system, control, competitor_mbit_s) = tokio::try_join!(run_system, run_control, run_competitor)?;
        Ok(Reports { system, control, competitor_mbit_s })
    }

    /// Steps the rate and samples the loaded direction, until it is cancelled or fails.
    async fn drive_link(&self, link: &DuplexLink, samples: &mut Vec<Sample>) -> anyhow::Error {
        let loaded_link = if self.variant.is_upload() { &link.forward } else { &link.reverse };
        let samples_per_step = STEP_INTERVAL.div_duration_f64(SAMPLE_INTERVAL) as usize;
        let mut interval = tokio::time::interval(SAMPLE_INTERVAL);
        loop {
            interval.tick().await;
            samples.push(Sample { ended_at: SystemTime::now(), statistics: loaded_link.get_statistics() });
            loaded_link.reset_statistics();
            if samples.len().is_multiple_of(samples_per_step) {
                let rates = self.case.rates_mbit;
                let config = self.create_link_config(rates[samples.len() / samples_per_step % rates.len()]);
                if let Err(error) = link.forward.set_config(config).and(link.reverse.set_config(config)) {
                    return error.into();
                }
            }
        }
    }

    fn summarize(
        &self,
        Reports { system: report, control, competitor_mbit_s }: &Reports,
        samples: &[Sample],
        lateness: Duration,
    ) -> TrialResult {
        let started_at =
            SystemTime::UNIX_EPOCH + Duration::from_micros(report.loaded_started_at.as_microsecond() as u64);
        let (mut busy_time, mut elapsed_time) = (Duration::ZERO, Duration::ZERO);
        let mut trace = Vec::new();
        for Sample { ended_at, statistics } in samples {
            let Some(offset) = ended_at.duration_since(started_at).ok().filter(|&offset| offset <= self.duration)
            else {
                continue;
            };
            if offset > self.case.warmup {
                (busy_time, elapsed_time) = (busy_time + statistics.busy_time, elapsed_time + statistics.elapsed_time);
            }
            if self.is_traced {
                let busy_percent = (100.0 * statistics.get_utilization()).round() as f32;
                let delay_ms = statistics.queue_delay.get_maximum().as_micros() as f32 / 1000.0;
                trace.push(TracePoint(offset.as_millis() as f32 / 1000.0, busy_percent, delay_ms));
            }
        }
        let get_figure = |name: &str| report.summary.get(name).copied();
        TrialResult {
            case: self.case.name,
            variant: self.variant.to_string(),
            system: self.system.name.clone(),
            seed: self.seed,
            added_p99_ms: get_figure("added_p99_ms"),
            unloaded_p50_ms: get_figure("unloaded_p50_ms"),
            unloaded_p99_ms: get_figure("unloaded_p99_ms"),
            loaded_p50_ms: get_figure("loaded_p50_ms"),
            loaded_p99_ms: get_figure("loaded_p99_ms"),
            busy_percent: 100.0 * busy_time.div_duration_f64(elapsed_time),
            goodput_mbit_s: get_figure("goodput_gbit_s").map_or(0.0, |gbit| gbit * 1000.0),
            competitor_mbit_s: *competitor_mbit_s,
            control_p99_ms: control.as_ref().and_then(|Report { summary, .. }| {
                Some(summary.get("loaded_p99_ms")? - summary.get("unloaded_p50_ms")?)
            }),
            error_count: report.count_errors(),
            lateness_p99_ms: lateness.as_secs_f64() * 1000.0,
            trace,
        }
    }
}

/// Opens one silent stream on each of `count` circuits, spread over the clients.
async fn open_idle_circuits(target: &Target, count: usize) -> anyhow::Result<Vec<Box<dyn Transport>>> {
    use futures_util::{StreamExt, TryStreamExt, stream};
    let open_stream =
        |index: usize| target.clients[index % target.clients.len()].open_stream(&target.services[0], Some(index));
    Ok(stream::iter(0..count).map(open_stream).buffer_unordered(CONCURRENT_OPENS).try_collect().await?)
}
