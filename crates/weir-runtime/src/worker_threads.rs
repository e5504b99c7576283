//! Runs a node's workers on as few threads as their load needs.
//!
//! At light load the cost of a packet is mostly the wakeup, which workers on one thread can share. So all start on the
//! first thread. A full thread hands half of its workers to an idle one, and they return when both loads fit one thread.
//! None runs on the caller's runtime, so its handshakes, scrapes and reports delay no round.

mod placement;

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, Ordering::SeqCst},
    },
    task::Context,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use weir_proto::Instant;

use self::placement::Placement;
use crate::{
    Clock, Handle, ReadyQueue, TokenWaker, Worker, create_channel,
    event_loop::{COMMANDS_PER_ROUND, Command},
    run_worker,
};

/// A thread splits after two consecutive loads of this much, which take 0.1 s. A load includes the wait for a
/// CPU, so that a host which loses CPU time to its hypervisor still uses all its cores.
const SPLIT_PERCENT: u8 = 85;

/// A worker whose sockets can follow it to the runtime of another thread.
pub trait MovableWorker: Worker {
    /// Precedes each round.
    fn enter_thread(&mut self, thread_index: u8);
}

/// Dropping it ends the threads.
pub struct WorkerThreads<W> {
    pool: Arc<Pool<W>>,
    _handles: Vec<Handle<WorkerThread<W>>>,
}

struct Pool<W> {
    slots: Vec<WorkerSlot<W>>,
    shares_threads: AtomicBool,
    /// No worker may run. It changes only while all of them are locked.
    is_stopped: AtomicBool,
    placement: Mutex<Placement>,
}

struct WorkerSlot<W> {
    /// Its thread holds the lock for a round at a time.
    worker: Mutex<W>,
    commands: Mutex<VecDeque<Command<W>>>,
    /// Follows `Pool::placement`.
    thread_index: AtomicU8,
    /// For each thread up to the worker's own.
    wakers: Vec<TokenWaker<u8>>,
}

impl<W> WorkerSlot<W> {
    fn wake(&self) {
        self.wakers[usize::from(self.thread_index.load(SeqCst))].wake();
    }
}

impl<W> Pool<W> {
    fn update_placement(&self, update: impl FnOnce(&mut Placement)) {
        let mut placement = self.placement.lock();
        update(&mut placement);
        for (slot, index) in self.slots.iter().zip(0..=u8::MAX) {
            let thread_index = placement.find_thread(index);
            if slot.thread_index.swap(thread_index, SeqCst) != thread_index {
                slot.wake();
            }
        }
    }
}

impl<W: MovableWorker> WorkerThreads<W> {
    /// Unless `shares_threads` is set, each worker keeps a thread of its own.
    pub fn start(workers: Vec<W>, clock: &Clock, shares_threads: bool) -> io::Result<Self> {
        let queues: Vec<ReadyQueue<u8>> = workers.iter().map(|_| ReadyQueue::default()).collect();
        let create_slot = |(worker, index): (_, u8)| WorkerSlot {
            worker: Mutex::new(worker),
            commands: Mutex::default(),
            thread_index: AtomicU8::new(0),
            wakers: queues[..=usize::from(index)].iter().map(|queue| queue.create_waker(index)).collect(),
        };
        let slots = workers.into_iter().zip(0..=u8::MAX).map(create_slot).collect();
        let placement = Mutex::new(Placement::new(queues.len()));
        let (pool, mut handles) = (
            Arc::new(Pool { slots, shares_threads: shares_threads.into(), is_stopped: false.into(), placement }),
            Vec::new(),
        );
        if !shares_threads {
            pool.update_placement(Placement::split_all);
        }
        pool.slots.iter().for_each(WorkerSlot::wake);
        for (ready, index) in queues.into_iter().zip(0..=u8::MAX) {
            let (handle, commands) = create_channel();
            let thread = WorkerThread {
                index,
                pool: pool.clone(),
                clock: clock.clone(),
                ready,
                tokens: Vec::new(),
                deadlines: vec![Instant::NEVER; pool.slots.len()],
                was_full: false,
            };
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let builder = std::thread::Builder::new().name(format!("weir-worker-{index}"));
            builder.spawn(move || runtime.block_on(run_worker(thread, commands)))?;
            handles.push(handle);
        }
        Ok(Self { pool, _handles: handles })
    }

    pub fn count_workers(&self) -> usize {
        self.pool.slots.len()
    }

    /// Runs `operation` between two of the worker's rounds, on the caller's thread.
    pub fn use_worker<R>(&self, index: usize, operation: impl FnOnce(&mut W) -> R) -> R {
        let slot = &self.pool.slots[index];
        let result = operation(&mut slot.worker.lock());
        slot.wake();
        result
    }

    pub fn use_workers<R>(&self, mut operation: impl FnMut(&mut W) -> R) -> Vec<R> {
        (0..self.count_workers()).map(|index| self.use_worker(index, &mut operation)).collect()
    }

    /// Runs `operation` before one of the worker's rounds, on the worker's thread. The queue is unbounded, so each caller
    /// bounds its own use.
    pub async fn call_worker<R: Send + 'static>(
        &self,
        index: usize,
        operation: impl FnOnce(&mut W) -> R + Send + 'static,
    ) -> Option<R> {
        let (slot, (sender, receiver)) = (&self.pool.slots[index], oneshot::channel());
        slot.commands.lock().push_back(Box::new(move |worker| drop(sender.send(operation(worker)))));
        slot.wake();
        receiver.await.ok()
    }

    /// Stops all workers between two rounds while `operation` runs. If that leaves the flag set, they stay stopped.
    pub fn stop_workers<R>(&self, operation: impl FnOnce(Vec<&mut W>, &AtomicBool) -> R) -> R {
        let mut guards: Vec<_> = self.pool.slots.iter().map(|slot| slot.worker.lock()).collect();
        let result = operation(guards.iter_mut().map(|guard| &mut **guard).collect(), &self.pool.is_stopped);
        self.pool.slots.iter().for_each(WorkerSlot::wake);
        result
    }

    pub fn set_sharing(&self, shares_threads: bool) {
        self.pool.shares_threads.store(shares_threads, SeqCst);
        if !shares_threads {
            self.pool.update_placement(Placement::split_all);
        }
    }

    pub fn count_active_threads(&self) -> usize {
        self.pool.placement.lock().count_active_threads()
    }
}

struct WorkerThread<W> {
    index: u8,
    pool: Arc<Pool<W>>,
    clock: Clock,
    ready: ReadyQueue<u8>,
    tokens: Vec<u8>,
    /// When each worker needs its next round. `NEVER` for those on other threads.
    deadlines: Vec<Instant>,
    /// According to the last recent load.
    was_full: bool,
}

impl<W> WorkerThread<W> {
    fn select_slots(&self) -> impl Iterator<Item = &WorkerSlot<W>> {
        self.pool.slots.iter().filter(|slot| slot.thread_index.load(SeqCst) == self.index)
    }
}

impl<W: MovableWorker> Worker for WorkerThread<W> {
    fn clock(&self) -> &Clock {
        &self.clock
    }

    fn run_round(&mut self) -> bool {
        let thread_index = usize::from(self.index);
        self.ready.take_tokens(&mut self.tokens);
        for index in self.tokens.drain(..).map(usize::from) {
            self.pool.slots[index].wakers[thread_index].rearm();
            self.deadlines[index] = Instant::ZERO;
        }
        let now = self.clock.now();
        for (slot, deadline) in self.pool.slots.iter().zip(&mut self.deadlines).filter(|(_, it)| **it <= now) {
            let mut worker = slot.worker.lock();
            if slot.thread_index.load(SeqCst) != self.index || self.pool.is_stopped.load(SeqCst) {
                *deadline = Instant::NEVER;
                continue;
            }
            worker.enter_thread(self.index);
            let commands = std::iter::from_fn(|| slot.commands.lock().pop_front()).take(COMMANDS_PER_ROUND);
            let has_commands = commands.map(|command| command(&mut worker)).count() == COMMANDS_PER_ROUND;
            let has_more =
                worker.run_round() || has_commands || worker.poll_ready(&slot.wakers[thread_index].context());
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
        self.select_slots().for_each(|slot| slot.worker.lock().record_recent_load(busy_percent));
        let is_full = busy_percent >= SPLIT_PERCENT;
        if std::mem::replace(&mut self.was_full, is_full) && is_full {
            self.was_full = false;
            self.pool.update_placement(|placement| placement.split_thread(self.index));
        }
    }

    fn record_load(&mut self, busy_percent: u8) {
        // Workers that share a thread have spare threads to go to.
        let worker_percent = busy_percent / self.select_slots().count().max(1) as u8;
        self.select_slots().for_each(|slot| slot.worker.lock().record_load(worker_percent));
        self.pool.update_placement(|placement| {
            placement.record_load(self.index, busy_percent, self.pool.shares_threads.load(SeqCst));
        });
    }
}
