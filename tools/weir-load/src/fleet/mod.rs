//! Runs thousands of real clients in one process. Each thread owns a shard of them and generates their traffic.

mod options;
mod paths;
mod report;
mod stream;
mod traffic;

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::TaskTracker;
use weir_directory::{Directory, Identity, StateDirectory};
use weir_endpoint::{Client, ClientConfig};
use weir_transport::{Dialer, DialerConfig};

pub use self::options::FleetOptions;
use self::paths::PathModel;
pub use self::report::{FleetReport, Second, SparseHistogram, Window};
use self::traffic::Planner;
use crate::History;
use crate::check::{BreakEvent, BreakKind};
use crate::deploy::{BUNDLE_FILE, ClientBundle, Topology};
use crate::payload::hash_pair;
use crate::report::StreamClass;

/// The share of the ramp that is left for the last streams to open.
const RAMP_MARGIN: f64 = 0.1;

/// Runs the clients in `bundle_directory`, which `weir-load deploy` wrote, and blocks until their streams have ended.
pub fn run_fleet(bundle_directory: &Path, options: &FleetOptions, history: History) -> Result<FleetReport> {
    options.validate()?;
    let state = StateDirectory::new(bundle_directory);
    let bundle: Option<ClientBundle> = state.load_file(BUNDLE_FILE)?;
    let bundle = bundle.with_context(|| format!("{} has no client bundle", bundle_directory.display()))?;
    let directory = state.load_directory(bundle.identities.first().context("the client bundle is empty")?)?;
    let directory = Arc::new(directory.context("the client bundle has no directory")?);
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let start_time = options.start_at.map_or(now, Duration::from_secs);
    ensure!(now <= start_time + options.ramp, "--start-at {} plus --ramp is in the past", start_time.as_secs());
    let start = Instant::now() + start_time.saturating_sub(now) - now.saturating_sub(start_time);

    let run_shard = |offset: usize, identities: &[Identity]| -> Result<FleetReport> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let shard = Arc::new(Shard {
            options: options.clone(),
            topology: bundle.topology.clone(),
            paths: PathModel::new(&bundle.topology, bundle.region_index),
            first_client_index: bundle.first_client_index + offset,
            client_count: identities.len(),
            history: history.clone(),
            start,
            // Random, so that ids differ between processes and runs; below 2^53, so that JSON tools keep them exact.
            next_stream_id: AtomicU64::new(rand::random::<u64>() >> 12),
            tasks: TaskTracker::new(),
            report: Mutex::default(),
        });
        runtime.block_on(shard.run_phases(identities, &directory))?;
        Ok(std::mem::take(&mut *shard.lock_report()))
    };
    let mut report = FleetReport::new(start_time, options);
    let shard_size = bundle.identities.len().div_ceil(options.threads);
    std::thread::scope(|scope| -> Result<()> {
        let shards = bundle.identities.chunks(shard_size).enumerate();
        let threads: Vec<_> =
            shards.map(|(index, identities)| scope.spawn(move || run_shard(index * shard_size, identities))).collect();
        for thread in threads {
            report.add_measurements(thread.join().expect("a shard does not panic")?);
        }
        Ok(())
    })?;
    history.check_writes()?;
    Ok(report)
}

/// What the tasks of one thread share.
struct Shard {
    options: FleetOptions,
    topology: Topology,
    paths: PathModel,
    /// Counted over the whole deployment.
    first_client_index: usize,
    client_count: usize,
    history: History,
    start: Instant,
    next_stream_id: AtomicU64,
    tasks: TaskTracker,
    report: Mutex<FleetReport>,
}

impl Shard {
    async fn run_phases(self: &Arc<Self>, identities: &[Identity], directory: &Arc<Directory>) -> Result<()> {
        let options = &self.options;
        let random = StdRng::seed_from_u64(hash_pair(options.seed, self.first_client_index as u64));
        let mut planner = Planner::new(self.clone(), random);
        let config = ClientConfig { standby_circuits: !options.no_standby, ..ClientConfig::default() };
        let (probe_count, idle_count) = (self.count_share(options.probes), self.count_share(options.idle));
        let client_interval = options.ramp.mul_f64((1.0 - RAMP_MARGIN) / identities.len() as f64);
        for (index, identity) in identities.iter().enumerate() {
            sleep_until(self.start + client_interval * index as u32).await;
            let dialer = Dialer::new(&DialerConfig::default())?;
            let client = Client::start_in_memory(Arc::new(identity.clone()), directory.clone(), dialer, config.clone());
            tokio::spawn(self.clone().record_events(client.subscribe().await));
            planner.add_client(client);
            for (class, count) in [(StreamClass::Probe, probe_count), (StreamClass::Idle, idle_count)] {
                let get_boundary = |index: usize| count * index / identities.len();
                (get_boundary(index)..get_boundary(index + 1)).for_each(|_| planner.start_stream(class, Some(index)));
            }
        }
        self.lock_report().client_count = identities.len();

        sleep_until(self.get_loaded_start()).await;
        planner.generate_load().await;
        sleep_until(self.get_loaded_end()).await;
        self.tasks.close();
        self.tasks.wait().await;
        let mut shutdowns = tokio::task::JoinSet::new();
        for client in planner.into_clients() {
            shutdowns.spawn(async move { client.shutdown().await });
        }
        shutdowns.join_all().await;
        Ok(())
    }

    /// Copies one client's break reports to the history, and counts them.
    async fn record_events(self: Arc<Self>, mut events: tokio::sync::mpsc::Receiver<weir_endpoint::Event>) {
        let mut interruption_times = std::collections::HashMap::new();
        while let Some(event) = events.recv().await {
            let Some(kind) = BreakKind::parse_name(&event.event) else { continue };
            self.update_second(Instant::now(), |second| {
                if kind == BreakKind::Interrupted {
                    *second.interruptions.entry(event.reason.unwrap_or_default()).or_default() += 1;
                    interruption_times.insert(event.stream_id.clone(), event.unix_micros);
                } else if let Some(interrupted_at) = interruption_times.remove(&event.stream_id) {
                    second.interruption_time.record(event.unix_micros.saturating_sub(interrupted_at));
                }
            });
            self.history.append_record(&BreakEvent {
                event: kind,
                timestamp: Timestamp::from_microsecond(event.unix_micros as i64).unwrap_or_default(),
                stream_id: event.stream_id.into(),
                confirmed_offset: event.confirmed_offset,
                local_address: None,
                peer_address: None,
                record_key: None,
            });
        }
    }

    /// Returns this shard's part of `total`. The parts of all shards add up exactly.
    fn count_share(&self, total: usize) -> usize {
        let get_boundary = |client_index: usize| total * client_index / self.topology.client_count;
        get_boundary(self.first_client_index + self.client_count) - get_boundary(self.first_client_index)
    }

    fn get_loaded_start(&self) -> Instant {
        self.start + self.options.ramp + self.options.unloaded
    }

    fn get_loaded_end(&self) -> Instant {
        self.get_loaded_start() + self.options.loaded
    }

    fn update_second(&self, time: Instant, update: impl FnOnce(&mut Second)) {
        update(self.lock_report().get_second_mut((time - self.start).as_secs() as usize));
    }

    fn lock_report(&self) -> MutexGuard<'_, FleetReport> {
        self.report.lock().expect("no task panics while it holds the report")
    }
}
