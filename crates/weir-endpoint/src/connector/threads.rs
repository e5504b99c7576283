//! Runs a connector's workers on as few threads as their load needs.
//!
//! At light load the cost of a packet is mostly the wakeup, which workers on one thread can share. So all start on the
//! first thread, the caller's. While that is busy, each of the others runs on the thread that has its index.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, Ordering::SeqCst},
    },
    task::Context,
    thread::ThreadId,
    time::Duration,
};

use parking_lot::Mutex;
use weir_proto::Instant;
use weir_runtime::{Clock, Handle, ReadyQueue, TokenWaker, Worker, create_channel, run_worker};

use super::worker::ConnectorWorker;

/// The first thread hands out the other workers after two consecutive loads of this much, which take 0.1 s.
const SPREAD_PERCENT: u8 = 85;
/// A thread that uses less CPU time meanwhile waits for a busy machine, where more threads would only add wakeups.
const MIN_SPREAD_CPU_PERCENT: u8 = 70;
/// A worker returns if its CPU use and the first thread's add up to less than this over the last second.
const RETURN_CPU_PERCENT: u8 = 65;

/// Dropping it ends the threads.
pub(super) struct WorkerThreads {
    placement: Arc<Placement>,
    _handles: Vec<Handle<WorkerThread>>,
}

struct Placement {
    slots: Vec<WorkerSlot>,
    shares_threads: AtomicBool,
    /// Another process has the sessions, so no worker may run. It changes only while all of them are locked.
    is_retired: AtomicBool,
    /// Its CPU use over the last second, and that of the workers that have returned since.
    first_thread_percent: AtomicU8,
}

struct WorkerSlot {
    /// Its thread holds the lock for a round at a time.
    worker: Mutex<ConnectorWorker>,
    /// 0, or the worker's own index. Only the thread that it names changes it.
    thread_index: AtomicU8,
    /// For the first thread, and for the worker's own.
    wakers: [TokenWaker<u8>; 2],
}

impl WorkerSlot {
    fn get_waker(&self) -> &TokenWaker<u8> {
        &self.wakers[usize::from(self.thread_index.load(SeqCst) > 0)]
    }

    fn move_worker(&self, thread_index: u8) {
        self.thread_index.store(thread_index, SeqCst);
        self.get_waker().wake();
    }
}

impl WorkerThreads {
    pub fn start(workers: Vec<ConnectorWorker>, clock: &Clock, shares_threads: bool) -> io::Result<Self> {
        let queues: Vec<ReadyQueue<u8>> = workers.iter().map(|_| ReadyQueue::default()).collect();
        let create_slot = |(worker, index): (_, u8)| {
            let wakers = [0, usize::from(index)].map(|thread_index| queues[thread_index].create_waker(index));
            let slot = WorkerSlot { worker: Mutex::new(worker), thread_index: AtomicU8::new(0), wakers };
            slot.move_worker(if shares_threads { 0 } else { index });
            slot
        };
        let slots = workers.into_iter().zip(0..=u8::MAX).map(create_slot).collect();
        let (placement, mut handles) = (
            Arc::new(Placement {
                slots,
                shares_threads: shares_threads.into(),
                is_retired: AtomicBool::new(false),
                first_thread_percent: AtomicU8::new(0),
            }),
            Vec::new(),
        );
        for (ready, index) in queues.into_iter().zip(0..=u8::MAX) {
            let (placement, clock, (handle, commands)) = (placement.clone(), clock.clone(), create_channel());
            let deadlines = vec![Instant::NEVER; placement.slots.len()];
            let thread = WorkerThread {
                index,
                placement,
                clock,
                ready,
                tokens: Vec::new(),
                deadlines,
                was_full: false,
                cpu_meter: CpuMeter::default(),
                recent_cpu_meter: CpuMeter::default(),
                had_worker: false,
            };
            if index == 0 {
                tokio::spawn(run_worker(thread, commands));
            } else {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                let builder = std::thread::Builder::new().name(format!("weir-worker-{index}"));
                builder.spawn(move || runtime.block_on(run_worker(thread, commands)))?;
            }
            handles.push(handle);
        }
        Ok(Self { placement, _handles: handles })
    }

    /// Runs `operation` between two of the worker's rounds, on the caller's thread.
    pub fn use_worker<R>(&self, index: usize, operation: impl FnOnce(&mut ConnectorWorker) -> R) -> R {
        let slot = &self.placement.slots[index];
        let result = operation(&mut slot.worker.lock());
        slot.get_waker().wake();
        result
    }

    pub fn use_workers<R>(&self, mut operation: impl FnMut(&mut ConnectorWorker) -> R) -> Vec<R> {
        (0..self.placement.slots.len()).map(|index| self.use_worker(index, &mut operation)).collect()
    }

    /// Stops all workers between two rounds while `operation` runs. If that leaves the flag set, they stay stopped.
    #[cfg(target_os = "linux")]
    pub fn stop_workers<R>(&self, operation: impl FnOnce(Vec<&mut ConnectorWorker>, &AtomicBool) -> R) -> R {
        let Placement { slots, is_retired, .. } = &*self.placement;
        let mut guards: Vec<_> = slots.iter().map(|slot| slot.worker.lock()).collect();
        let result = operation(guards.iter_mut().map(|guard| &mut **guard).collect(), is_retired);
        slots.iter().for_each(|slot| slot.get_waker().wake());
        result
    }

    pub fn set_sharing(&self, shares_threads: bool) {
        self.placement.shares_threads.store(shares_threads, SeqCst);
    }

    pub fn count_active_threads(&self) -> usize {
        1 + self.placement.slots.iter().filter(|slot| slot.thread_index.load(SeqCst) > 0).count()
    }
}

struct WorkerThread {
    index: u8,
    placement: Arc<Placement>,
    clock: Clock,
    ready: ReadyQueue<u8>,
    tokens: Vec<u8>,
    /// When each worker needs its next round. `NEVER` for those on other threads.
    deadlines: Vec<Instant>,
    /// According to the last recent load.
    was_full: bool,
    cpu_meter: CpuMeter,
    recent_cpu_meter: CpuMeter,
    /// When the current second began.
    had_worker: bool,
}

impl WorkerThread {
    fn select_slots(&self) -> impl Iterator<Item = (&WorkerSlot, u8)> {
        self.placement.slots.iter().zip(0..=u8::MAX).filter(|(slot, _)| slot.thread_index.load(SeqCst) == self.index)
    }
}

impl Worker for WorkerThread {
    fn clock(&self) -> &Clock {
        &self.clock
    }

    fn run_round(&mut self) -> bool {
        let waker_index = usize::from(self.index > 0);
        self.ready.take_tokens(&mut self.tokens);
        for index in self.tokens.drain(..).map(usize::from) {
            self.placement.slots[index].wakers[waker_index].rearm();
            self.deadlines[index] = Instant::ZERO;
        }
        let now = self.clock.now();
        for (slot, deadline) in self.placement.slots.iter().zip(&mut self.deadlines).filter(|(_, it)| **it <= now) {
            if slot.thread_index.load(SeqCst) != self.index {
                *deadline = Instant::NEVER;
                continue;
            }
            let mut worker = slot.worker.lock();
            if self.placement.is_retired.load(SeqCst) {
                *deadline = Instant::NEVER;
                continue;
            }
            worker.enter_thread(self.index);
            let has_more = worker.run_round() || worker.poll_ready(&slot.wakers[waker_index].context());
            *deadline = if has_more { Instant::ZERO } else { worker.next_deadline() };
            // Otherwise a busy worker would take the lock again before a waiting thread has woken.
            parking_lot::MutexGuard::unlock_fair(worker);
        }
        self.deadlines.contains(&Instant::ZERO)
    }

    fn next_deadline(&self) -> Instant {
        self.deadlines.iter().copied().min().unwrap_or(Instant::NEVER)
    }

    fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.ready.poll_ready(context)
    }

    fn record_recent_load(&mut self, busy_percent: u8) {
        self.select_slots().for_each(|(slot, _)| slot.worker.lock().record_recent_load(busy_percent));
        let cpu_percent = self.recent_cpu_meter.take_percent().unwrap_or(busy_percent);
        let is_full = busy_percent >= SPREAD_PERCENT && cpu_percent >= MIN_SPREAD_CPU_PERCENT;
        let was_full = std::mem::replace(&mut self.was_full, is_full);
        if self.index == 0 && ((was_full && is_full) || !self.placement.shares_threads.load(SeqCst)) {
            self.select_slots().skip(1).for_each(|(slot, index)| slot.move_worker(index));
        }
    }

    fn record_load(&mut self, busy_percent: u8) {
        // Workers that share a thread have spare threads to go to.
        let worker_count = self.select_slots().count();
        let worker_percent = busy_percent / worker_count.max(1) as u8;
        self.select_slots().for_each(|(slot, _)| slot.worker.lock().record_load(worker_percent));
        let cpu_percent = self.cpu_meter.take_percent().unwrap_or(busy_percent);
        let first_thread_percent = &self.placement.first_thread_percent;
        if self.index == 0 {
            return first_thread_percent.store(cpu_percent, SeqCst);
        }
        // The interval in which the worker arrived began while this thread was idle.
        let is_whole_interval = std::mem::replace(&mut self.had_worker, worker_count > 0) && worker_count > 0;
        let add_load = |percent: u8| Some(percent.saturating_add(cpu_percent)).filter(|&it| it < RETURN_CPU_PERCENT);
        if is_whole_interval
            && self.placement.shares_threads.load(SeqCst)
            && first_thread_percent.fetch_update(SeqCst, SeqCst, add_load).is_ok()
        {
            self.had_worker = false;
            self.placement.slots[usize::from(self.index)].move_worker(0);
        }
    }
}

/// Measures the share of a CPU that the calling thread uses.
#[derive(Default)]
struct CpuMeter(Option<(ThreadId, std::time::Instant, Duration)>);

impl CpuMeter {
    /// Covers the time since the last call. Returns `None` if a runtime has moved the caller to another thread.
    fn take_percent(&mut self) -> Option<u8> {
        let reading @ (thread, now, cpu_time) =
            (std::thread::current().id(), std::time::Instant::now(), read_cpu_time()?);
        let (_, started_at, initial_time) = self.0.replace(reading).filter(|(previous, ..)| *previous == thread)?;
        Some((100.0 * (cpu_time - initial_time).div_duration_f64(now - started_at)) as u8)
    }
}

fn read_cpu_time() -> Option<Duration> {
    #[cfg(target_os = "linux")]
    return rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().ok();
    #[cfg(not(target_os = "linux"))]
    None
}
