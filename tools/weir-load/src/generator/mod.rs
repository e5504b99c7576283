//! Runs a workload: setup, the unloaded phase, the loaded phase, and the drain.

mod stream;
pub(crate) mod traffic;

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::stream::{Request, run_stream};
use self::traffic::Planner;
use crate::executor::Executor;
use crate::report::{ByteCounts, ProbeReport, StreamClass};
use crate::timer::PreciseTimer;
use crate::usage::UsageMeter;
use crate::{Error, History, Report, Target, Workload};

/// The number of streams that the setup opens at once.
const SETUP_CONCURRENCY: u32 = 128;
const MAX_OUTSTANDING_KEYSTROKES: u32 = 1 << 28;
/// Covers the usual timer wakeup latency of a virtual CPU.
const KEYSTROKE_SPIN_DURATION: Duration = Duration::from_micros(200);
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
    if target.clients.is_empty() || target.services.is_empty() {
        return Err(Error::InvalidArgument("the target needs at least one client and one service".into()));
    }
    workload.validate(target.clients.len())?;
    let (probe_executor, bulk_executor) =
        (Executor::start("load-probe", 1)?, Executor::start("load-bulk", workload.threads)?);
    let run = Arc::new(Run {
        target: target.clone(),
        workload: Arc::new(workload.clone()),
        history,
        // Random, so that several generators can share a service; below 2^53, so that JSON tools keep it exact.
        next_stream_id: AtomicU64::new(rand::random::<u64>() >> 12),
        bulk_runtime: bulk_executor.handle.clone(),
        tasks: TaskTracker::new(),
        cutoff: CancellationToken::new(),
        stop: CancellationToken::new(),
        loaded_start: OnceLock::new(),
        report: Mutex::default(),
    });
    let mut phases = probe_executor.handle.spawn(run.clone().run_phases());
    let result = tokio::select! {
        result = &mut phases => result,
        () = cutoff => {
            run.cutoff.cancel();
            phases.await
        }
    };
    result.expect("the phase task does not panic").map_err(Error::from_io("use a timerfd"))?;
    run.history.check_writes()?;
    let mut report = std::mem::take(&mut *run.lock_report());
    let loaded_duration = workload.warmup + Duration::from_secs_f64(report.window_seconds);
    report.bytes_per_second.resize(loaded_duration.as_secs_f64().ceil() as usize, ByteCounts::default());
    for stream in &mut report.streams {
        stream.goodput_mbit_s = stream.window_bytes.count_bits() / 1e6 / report.window_seconds.max(f64::MIN_POSITIVE);
    }
    report.update_summary();
    Ok(report)
}

#[derive(Clone, Copy)]
enum Phase {
    Unloaded,
    Loaded,
}

impl Phase {
    fn select_report(self, report: &mut Report) -> &mut ProbeReport {
        match self {
            Self::Unloaded => &mut report.unloaded,
            Self::Loaded => &mut report.loaded,
        }
    }
}

/// State shared by all the tasks of a run.
struct Run {
    target: Target,
    workload: Arc<Workload>,
    history: History,
    next_stream_id: AtomicU64,
    bulk_runtime: Handle,
    tasks: TaskTracker,
    /// Cancelled to end the loaded phase early.
    cutoff: CancellationToken,
    /// Cancelled at the end of the loaded phase.
    stop: CancellationToken,
    loaded_start: OnceLock<Instant>,
    /// Streams lock this only when they end, so that no probe waits for it.
    report: Mutex<Report>,
}

impl Run {
    async fn run_phases(self: Arc<Self>) -> io::Result<()> {
        let workload = &self.workload;
        let probes = self.open_persistent_streams().await;

        let outstanding = Arc::new(Semaphore::new(MAX_OUTSTANDING_KEYSTROKES as usize));
        self.send_keystrokes(&probes, Phase::Unloaded, Instant::now(), workload.unloaded, &outstanding).await?;
        // An unloaded keystroke that met the load would raise the baseline and so understate the added delay.
        _ = timeout(workload.timeout, outstanding.acquire_many(MAX_OUTSTANDING_KEYSTROKES)).await;

        let start = *self.loaded_start.get_or_init(Instant::now);
        self.lock_report().loaded_started_at = Timestamp::now();
        let run = self.clone();
        let load = self.bulk_runtime.spawn(async move { run.generate_load(start).await });
        self.send_keystrokes(&probes, Phase::Loaded, start, workload.loaded, &outstanding).await?;
        load.await??;

        drop(probes);
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
        Ok(())
    }

    /// Opens the probes and idle streams and waits for one round trip on each. Returns the probes' request queues.
    async fn open_persistent_streams(self: &Arc<Self>) -> Vec<mpsc::UnboundedSender<Request>> {
        let slots = Arc::new(Semaphore::new(SETUP_CONCURRENCY as usize));
        let mut probes = Vec::new();
        for (class, count) in [(StreamClass::Idle, self.workload.idle), (StreamClass::Probe, self.workload.probes)] {
            let mut planner = self.create_planner(class, 0);
            for _ in 0..count {
                let permit = slots.clone().acquire_owned().await.expect("the semaphore is never closed");
                let (sender, receiver) = mpsc::unbounded_channel();
                _ = sender.send(Request { keystroke: None, _permit: Some(permit) });
                let stream = run_stream(self.clone(), planner.plan_stream(), Instant::now(), Some(receiver));
                if class == StreamClass::Probe {
                    self.tasks.spawn(stream);
                    probes.push(sender);
                } else {
                    self.tasks.spawn_on(stream, &self.bulk_runtime);
                }
            }
        }
        _ = slots.acquire_many(SETUP_CONCURRENCY).await;
        probes
    }

    /// Sends keystrokes as a Poisson process, whatever the state of earlier ones, and returns after `duration`.
    async fn send_keystrokes(
        &self,
        probes: &[mpsc::UnboundedSender<Request>],
        phase: Phase,
        start: Instant,
        duration: Duration,
        outstanding: &Arc<Semaphore>,
    ) -> io::Result<()> {
        let mut timer = PreciseTimer::new(KEYSTROKE_SPIN_DURATION)?;
        let mut planner = self.create_planner(StreamClass::Probe, 1 + phase as usize);
        let rate = probes.len() as f64 / self.workload.probe_interval.as_secs_f64();
        let (mut offset, mut scheduled_count) = (Duration::ZERO, 0);
        while planner.advance_arrival(&mut offset, rate, duration)
            && self.wait_until(&mut timer, start + offset).await?
        {
            let request = Request {
                keystroke: Some((phase, start + offset)),
                _permit: outstanding.clone().try_acquire_owned().ok(),
            };
            // A failed probe drops its keystrokes, which then count as lost.
            _ = probes[planner.draw_index(probes.len())].send(request);
            scheduled_count += 1;
        }
        self.wait_until(&mut timer, start + duration).await?;
        phase.select_report(&mut self.lock_report()).scheduled = scheduled_count;
        Ok(())
    }

    async fn generate_load(self: &Arc<Self>, start: Instant) -> io::Result<()> {
        let workload = &self.workload;
        let counts = [
            (StreamClass::Stalled, workload.stalled),
            (StreamClass::Bulk, workload.bulk),
            (StreamClass::Video, workload.videos),
        ];
        for (class, count) in counts {
            let mut planner = self.create_planner(class, 0);
            for _ in 0..count {
                self.tasks.spawn(run_stream(self.clone(), planner.plan_stream(), start, None));
            }
        }
        for index in 0..workload.open_loops {
            self.tasks.spawn(self.clone().run_open_loop(index));
        }
        tokio::try_join!(
            self.start_arrivals(StreamClass::Request, workload.request_rate, start),
            self.start_arrivals(StreamClass::Transfer, workload.transfer_rate, start),
            async {
                self.cutoff.run_until_cancelled(sleep_until((start + workload.warmup).into())).await;
                let meter = UsageMeter::start(&self.target.nodes);
                self.cutoff.run_until_cancelled(sleep_until((start + workload.loaded).into())).await;
                let window = start.elapsed().min(workload.loaded).saturating_sub(workload.warmup);
                let nodes = meter.finish();
                let mut report = self.lock_report();
                (report.nodes, report.window_seconds) = (nodes, window.as_secs_f64());
                Ok(())
            },
        )?;
        Ok(())
    }

    async fn start_arrivals(self: &Arc<Self>, class: StreamClass, rate: f64, start: Instant) -> io::Result<()> {
        let (mut timer, mut planner) = (PreciseTimer::new(Duration::ZERO)?, self.create_planner(class, 0));
        let mut offset = Duration::ZERO;
        while planner.advance_arrival(&mut offset, rate, self.workload.loaded)
            && self.wait_until(&mut timer, start + offset).await?
        {
            self.tasks.spawn(run_stream(self.clone(), planner.plan_stream(), start + offset, None));
        }
        Ok(())
    }

    async fn run_open_loop(self: Arc<Self>, index: usize) {
        let mut planner = self.create_planner(StreamClass::OpenLoop, index);
        while !self.stop.is_cancelled() {
            if !run_stream(self.clone(), planner.plan_stream(), Instant::now(), None).await {
                tokio::time::sleep(OPEN_RETRY_DELAY).await;
            }
        }
    }

    /// Returns false, at once, after the cutoff.
    async fn wait_until(&self, timer: &mut PreciseTimer, time: Instant) -> io::Result<bool> {
        Ok(self.cutoff.run_until_cancelled(timer.sleep_until(time)).await.transpose()?.is_some())
    }

    fn create_planner(&self, class: StreamClass, index: usize) -> Planner {
        Planner::new(self.workload.clone(), class, index, (self.target.clients.len(), self.target.services.len()))
    }

    /// Returns the time since the loaded phase began, or `None` if `time` is outside that phase.
    fn get_loaded_offset(&self, time: Instant) -> Option<Duration> {
        time.checked_duration_since(*self.loaded_start.get()?).filter(|offset| *offset < self.workload.loaded)
    }

    fn is_in_window(&self, time: Instant) -> bool {
        self.get_loaded_offset(time).is_some_and(|offset| offset >= self.workload.warmup)
    }

    fn lock_report(&self) -> MutexGuard<'_, Report> {
        self.report.lock().expect("no task panics while it holds the report")
    }
}
