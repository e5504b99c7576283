//! Runs a workload: the ramp, the unloaded phase, the loaded phase, and the drain.

mod frame_meter;
mod pages;
mod stream;
pub(crate) mod traffic;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, SystemTime};

use jiff::Timestamp;
use rand::RngExt;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub(crate) use self::stream::find_usual_round_trip;
use self::stream::run_stream;
use self::traffic::{Planner, StreamPlan};
use crate::check::{BreakEvent, BreakKind};
use crate::deploy::PathModel;
use crate::executor::Executor;
use crate::measurements::{Measurements, Second, StreamClass};
use crate::usage::UsageMeter;
use crate::{Error, History, Report, Target, Workload};

/// The number of opens in flight during the ramp, so that no listen queue overflows.
const SETUP_CONCURRENCY: u32 = 128;
/// The share of the ramp that is left for the last streams to open.
const RAMP_MARGIN: f64 = 0.1;
/// In a deployment, the time over which the videos, bulk streams and stalled streams start.
const LOAD_RAMP: Duration = Duration::from_secs(5);
/// Keeps an open loop from spinning while a client refuses connections.
const OPEN_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Runs `workload` against `target` on private threads. Dropping the future resets the open streams.
pub async fn run_workload(target: &Target, workload: &Workload, history: History) -> Result<Report, Error> {
    run_workload_until(target, workload, history, std::future::pending()).await
}

/// Like [`run_workload`], but the loaded phase ends early, and the drain starts, when `cutoff` resolves.
pub async fn run_workload_until(
    target: &Target,
    workload: &Workload,
    history: History,
    cutoff: impl Future<Output = ()>,
) -> Result<Report, Error> {
    let (probe_executor, bulk_executor) =
        (Executor::start("load-probe", 1)?, Executor::start("load-bulk", workload.threads)?);
    let generator = Generator::new(target.clone(), workload, history, None, bulk_executor.handle.clone())?;
    let mut phases = probe_executor.handle.spawn(generator.clone().run_phases());
    let result = tokio::select! {
        result = &mut phases => result,
        () = cutoff => {
            generator.cutoff.cancel();
            phases.await
        }
    };
    result.expect("the phase task does not panic")
}

/// The place of a generator's clients in a deployment.
pub(crate) struct Shard {
    pub client_indices: Range<usize>,
    pub total_client_count: usize,
    pub paths: Arc<PathModel>,
    /// The start of the ramp, since the Unix epoch.
    pub start_time: Duration,
}

/// State shared by all the tasks of a run.
pub(crate) struct Generator {
    target: Target,
    workload: Workload,
    planner: Planner,
    history: History,
    shard: Option<Shard>,
    next_stream_id: AtomicU64,
    /// Runs all streams but probes, so that a keystroke does not wait for them inside the generator.
    bulk_runtime: Handle,
    tasks: TaskTracker,
    /// Cancelled to end the loaded phase early.
    cutoff: CancellationToken,
    /// Cancelled at the end of the loaded phase.
    stop: CancellationToken,
    /// The start and the length of the ramp. A ramp without a fixed length is known only once it has ended.
    ramp: OnceLock<(Instant, Duration)>,
    measurements: Mutex<Measurements>,
}

impl Generator {
    pub fn new(
        target: Target,
        workload: &Workload,
        history: History,
        shard: Option<Shard>,
        bulk_runtime: Handle,
    ) -> Result<Arc<Self>, Error> {
        if target.clients.is_empty() || target.services.is_empty() {
            return Err(Error::InvalidArgument("the target needs at least one client and one service".into()));
        }
        workload.validate(target.clients.len())?;
        let first_client_index = shard.as_ref().map_or(0, |shard| shard.client_indices.start);
        Ok(Arc::new(Self {
            planner: Planner::new(workload, first_client_index, target.clients.len(), &target.services),
            target,
            workload: workload.clone(),
            history,
            shard,
            // Random, so that several generators can share a service; below 2^53, so that JSON tools keep it exact.
            next_stream_id: AtomicU64::new(rand::random::<u64>() >> 12),
            bulk_runtime,
            tasks: TaskTracker::new(),
            cutoff: CancellationToken::new(),
            stop: CancellationToken::new(),
            ramp: OnceLock::new(),
            measurements: Mutex::default(),
        }))
    }

    pub async fn run_phases(self: Arc<Self>) -> Result<Report, Error> {
        let workload = &self.workload;
        let start_time = self.run_ramp().await?;
        let (start, ramp) = *self.ramp.wait();
        let loaded_start = start + ramp + workload.unloaded;
        self.wait_until(loaded_start).await;
        let loaded_started_at = Timestamp::now();
        self.tasks.spawn_on(self.clone().generate_load(loaded_start), &self.bulk_runtime);
        self.wait_until(loaded_start + workload.warmup).await;
        let meter = UsageMeter::start(&self.target.nodes);
        self.wait_until(loaded_start + workload.loaded).await;
        let (loaded, nodes) = (loaded_start.elapsed().min(workload.loaded), meter.finish());
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
        self.history.check_writes()?;

        let [first, second, last] = [start + ramp, loaded_start, loaded_start + loaded - Duration::from_nanos(1)]
            .map(|time| self.get_second_index(time));
        let mut measurements = Measurements {
            start_time,
            unloaded: first..second,
            loaded: second..last + 1,
            window_seconds: loaded.saturating_sub(workload.warmup).as_secs_f64(),
            client_count: self.target.clients.len(),
            ..std::mem::take(&mut *self.lock_measurements())
        };
        for stream in &mut measurements.streams {
            stream.goodput_mbit_s = stream.window_bytes.count_bits() / 1e6 / measurements.window_seconds.max(1e-9);
        }
        Ok(Report::new(measurements, nodes, loaded_started_at))
    }

    /// Starts the clients, opens their probes and idle streams, and returns the Unix time of the ramp's start.
    async fn run_ramp(self: &Arc<Self>) -> Result<Duration, Error> {
        let (ramp, start_at, now) = (self.workload.ramp, self.workload.start_at, get_unix_time());
        let start_time = self.shard.as_ref().map(|shard| shard.start_time).or(start_at.map(Duration::from_secs));
        if start_at.is_some_and(|seconds| Duration::from_secs(seconds) + ramp < now) {
            return Err(Error::InvalidArgument("--start-at plus --ramp is in the past".into()));
        }
        let (is_timed, start_time) = (start_time.is_some() || !ramp.is_zero(), start_time.unwrap_or(now));
        let start = Instant::now() + start_time.saturating_sub(now) - now.saturating_sub(start_time);
        if is_timed {
            self.ramp.get_or_init(|| (start, ramp));
        }
        let mut plans = self.planner.plan_streams(StreamClass::Probe, self.count_share(self.workload.probes));
        plans.extend(self.planner.plan_streams(StreamClass::Idle, self.count_share(self.workload.idle)));
        plans.sort_by_key(|plan| plan.client_index);
        let (mut plans, slots) = (plans.into_iter().peekable(), Arc::new(Semaphore::new(SETUP_CONCURRENCY as usize)));
        let client_interval = ramp.mul_f64((1.0 - RAMP_MARGIN) / self.target.clients.len() as f64);
        for (index, dialer) in self.target.clients.iter().enumerate() {
            self.wait_until(start + client_interval * index as u32).await;
            if let Some(client) = dialer.get_client() {
                tokio::spawn(self.clone().record_events(client.subscribe().await));
            }
            while let Some(plan) = plans.next_if(|plan| plan.client_index == index) {
                // The clients of a deployment are independent, so one that cannot open must not delay the others.
                let permit = if self.shard.is_none() { slots.clone().acquire_owned().await.ok() } else { None };
                self.spawn_stream(plan, Instant::now(), permit);
            }
        }
        if is_timed {
            return Ok(start_time);
        }
        _ = slots.acquire_many(SETUP_CONCURRENCY).await;
        // Everything so far has been counted in second 0.
        let ramp = Duration::from_secs(1);
        self.ramp.get_or_init(|| (Instant::now() - ramp, ramp));
        Ok(get_unix_time() - ramp)
    }

    async fn generate_load(self: Arc<Self>, start: Instant) {
        let workload = &self.workload;
        let load_ramp = if self.shard.is_some() { LOAD_RAMP.min(workload.loaded / 4) } else { Duration::ZERO };
        for (class, total) in [
            (StreamClass::Stalled, workload.stalled),
            (StreamClass::Bulk, workload.bulk),
            (StreamClass::Video, workload.videos),
            (StreamClass::SmallWriter, workload.small_writers),
            (StreamClass::Desktop, workload.desktops),
        ] {
            let mut random = self.planner.create_random(class, 1);
            for mut plan in self.planner.plan_streams(class, self.count_share(total)) {
                // Writers that started together would share their packets.
                let phase = plan.header.frames.map_or(Duration::ZERO, |frames| frames.interval);
                let delay = load_ramp.max(phase).mul_f64(random.random());
                plan.header.service_stall = plan.header.service_stall.saturating_sub(delay);
                self.spawn_stream(plan, start + delay, None);
            }
        }
        for index in 0..self.count_share(workload.open_loops) {
            self.tasks.spawn(self.clone().run_open_loop(index));
        }
        for index in 0..self.count_share(workload.browsers) {
            self.tasks.spawn(self.clone().run_browser(index));
        }
        let slots = Arc::new(Semaphore::new(SETUP_CONCURRENCY as usize));
        for plan in self.planner.plan_streams(StreamClass::EmptyCircuit, self.count_share(workload.empty_circuits)) {
            self.spawn_stream(plan, start, slots.clone().acquire_owned().await.ok());
        }
        let share = self.shard.as_ref().map_or(1.0, |it| it.client_indices.len() as f64 / it.total_client_count as f64);
        for (offset, plan) in self.planner.plan_arrivals(share) {
            if !self.wait_until(start + offset).await {
                return;
            }
            self.spawn_stream(plan, start + offset, None);
        }
    }

    /// `permit` is released once the stream has made a round trip or has failed.
    fn spawn_stream(self: &Arc<Self>, plan: StreamPlan, start: Instant, permit: Option<OwnedSemaphorePermit>) {
        let is_probe = matches!(plan.class, StreamClass::Probe | StreamClass::Control);
        let runtime = if is_probe { &Handle::current() } else { &self.bulk_runtime };
        self.tasks.spawn_on(run_stream(self.clone(), plan, start, permit), runtime);
    }

    async fn run_open_loop(self: Arc<Self>, index: usize) {
        let mut random = self.planner.create_random(StreamClass::OpenLoop, index);
        while !self.stop.is_cancelled() {
            let plan = self.planner.plan_stream(&mut random, StreamClass::OpenLoop, None, None);
            if !run_stream(self.clone(), plan, Instant::now(), None).await {
                sleep(OPEN_RETRY_DELAY).await;
            }
        }
    }

    /// Copies the break reports of a client inside this process to the history, and counts them.
    async fn record_events(self: Arc<Self>, mut events: tokio::sync::mpsc::Receiver<weir_endpoint::Event>) {
        let mut interruption_times = HashMap::new();
        while let Some(event) = events.recv().await {
            let Some(kind) = BreakKind::parse_name(&event.event) else { continue };
            self.update_second(Instant::now(), |second| {
                if kind == BreakKind::Interrupted {
                    *second.interruptions.entry(event.reason.unwrap_or_default()).or_default() += 1;
                    interruption_times.insert(event.stream_id.clone(), event.unix_micros);
                } else if let Some(interrupted_at) = interruption_times.remove(&event.stream_id) {
                    second.interruption_time.record_value(event.unix_micros.saturating_sub(interrupted_at), 1);
                }
            });
            self.history.append_record(&BreakEvent {
                event: kind,
                timestamp: Timestamp::from_microsecond(event.unix_micros as i64).unwrap_or_default(),
                stream_id: event.stream_id.into(),
                detail: event.detail.map(Into::into),
                confirmed_offset: event.confirmed_offset,
                local_address: None,
                peer_address: None,
                record_key: None,
            });
        }
    }

    /// Returns false, at once, after the cutoff.
    async fn wait_until(&self, time: Instant) -> bool {
        !self.cutoff.is_cancelled()
            && (time <= Instant::now() || self.cutoff.run_until_cancelled(sleep_until(time)).await.is_some())
    }

    /// Returns this generator's part of `total`. The parts of all generators add up exactly.
    fn count_share(&self, total: usize) -> usize {
        self.shard.as_ref().map_or(total, |Shard { client_indices, total_client_count, .. }| {
            total * client_indices.end / total_client_count - total * client_indices.start / total_client_count
        })
    }

    /// Each phase starts a new second, so that no second mixes two phases.
    fn get_second_index(&self, time: Instant) -> usize {
        let Some(&(start, ramp)) = self.ramp.get() else { return 0 };
        let (mut offset, mut index) = (time - start, 0);
        for length in [ramp, self.workload.unloaded, self.workload.loaded] {
            let Some(remainder) = offset.checked_sub(length) else { break };
            (offset, index) = (remainder, index + length.as_secs_f64().ceil() as usize);
        }
        index + offset.as_secs() as usize
    }

    /// Returns the time since the start of the unloaded phase, or `None` during the ramp.
    fn get_offset(&self, time: Instant) -> Option<Duration> {
        self.ramp.get().and_then(|&(start, ramp)| time.checked_duration_since(start + ramp))
    }

    fn is_in_window(&self, time: Instant) -> bool {
        let Workload { unloaded, warmup, loaded, .. } = self.workload;
        let is_inside = |offset| (unloaded + warmup..unloaded + loaded).contains(&offset);
        self.get_offset(time).is_some_and(is_inside) && !self.cutoff.is_cancelled()
    }

    fn update_second(&self, time: Instant, update: impl FnOnce(&mut Second)) {
        update(self.lock_measurements().get_second_mut(self.get_second_index(time)));
    }

    fn lock_measurements(&self) -> MutexGuard<'_, Measurements> {
        self.measurements.lock().expect("no task panics while it holds the measurements")
    }
}

pub(crate) fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
