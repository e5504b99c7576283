//! Writes packets to their destination's device, on the router thread or on a pool of threads.
//!
//! A write to a TUN device runs the receiver's TCP stack and wakes its process, which is most of a packet's cost.

use std::collections::HashMap;
use std::fmt;
use std::fs::File;
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use crate::affinity::spawn_priority_thread;
use crate::error::{IoContext, Result};
use crate::link::DelayHistogram;

/// The router blocks when a thread has this many packets to write.
const QUEUE_LENGTH: usize = 4096;

/// Counters for the whole lab, since its creation or last reset.
#[derive(Clone, Debug, Default)]
pub struct RouterStatistics {
    pub delivered_count: u64,
    pub black_hole_drop_count: u64,
    /// Packets with an unknown destination, or refused by a NAT or by the destination's device.
    pub unroutable_count: u64,
    /// How long after its scheduled time each packet was delivered. A large value invalidates a latency measurement.
    pub lateness: DelayHistogram,
    /// How long the first packet of each diverted connection waited for the look-up of its owners.
    pub lookup_time: DelayHistogram,
}

impl fmt::Display for RouterStatistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { delivered_count, black_hole_drop_count, unroutable_count, lateness, .. } = self;
        write!(
            formatter,
            "{delivered_count} delivered, {black_hole_drop_count} black-holed, {unroutable_count} unroutable, \
             lateness {lateness}"
        )
    }
}

pub(crate) struct Delivery {
    pub device: Arc<File>,
    pub bytes: Vec<u8>,
    pub scheduled_time: Instant,
}

/// Packets with the same key are written in order.
#[derive(PartialEq, Eq, Hash)]
pub(crate) struct OrderingKey {
    pub host_index: usize,
    pub last_link_index: Option<usize>,
}

#[derive(Default)]
pub(crate) struct DeliveryPool {
    workers: Vec<Worker>,
    /// The worker that took each key's latest packet, and its `submitted_count` at that time.
    assignments: HashMap<OrderingKey, (usize, u64)>,
}

struct Worker {
    queue: SyncSender<Delivery>,
    submitted_count: u64,
    shared: Arc<WorkerShared>,
}

#[derive(Default)]
struct WorkerShared {
    completed_count: AtomicU64,
    statistics: Mutex<RouterStatistics>,
}

impl DeliveryPool {
    pub fn start(thread_count: usize, spin_cpus: &[usize]) -> Result<Self> {
        let start_worker = |index: usize| {
            let spin_cpu = spin_cpus.get(index).copied();
            let (queue, receiver) = mpsc::sync_channel(QUEUE_LENGTH);
            let shared = Arc::new(WorkerShared::default());
            let thread_shared = shared.clone();
            spawn_priority_thread("lab-delivery", spin_cpu, move || {
                run_worker(&receiver, &thread_shared, spin_cpu.is_some())
            })
            .with_operation("start a delivery thread")?;
            Ok(Worker { queue, submitted_count: 0, shared })
        };
        Ok(Self { workers: (0..thread_count).map(start_worker).collect::<Result<_>>()?, assignments: HashMap::new() })
    }

    /// Hands `delivery` to the least busy worker, unless another still holds a packet with the same `key`.
    /// Without workers, writes it and counts it in `statistics`.
    pub fn submit(&mut self, key: OrderingKey, delivery: Delivery, statistics: &mut RouterStatistics) {
        let get_completed_count = |index: usize| self.workers[index].shared.completed_count.load(Ordering::Acquire);
        let get_backlog = |index: &usize| self.workers[*index].submitted_count - get_completed_count(*index);
        let Some(least_busy_index) = (0..self.workers.len()).min_by_key(get_backlog) else {
            return delivery.write(statistics);
        };
        let index = match self.assignments.get(&key) {
            Some(&(index, submitted_count)) if get_completed_count(index) < submitted_count => index,
            _ => least_busy_index,
        };
        let worker = &mut self.workers[index];
        worker.submitted_count += 1;
        self.assignments.insert(key, (index, worker.submitted_count));
        worker.queue.send(delivery).expect("a delivery thread panicked");
    }

    /// Moves the workers' counters into `total`.
    pub fn collect_statistics(&self, total: &mut RouterStatistics) {
        for worker in &self.workers {
            let statistics = std::mem::take(&mut *worker.shared.lock_statistics());
            total.delivered_count += statistics.delivered_count;
            total.unroutable_count += statistics.unroutable_count;
            total.lateness.merge(&statistics.lateness);
        }
    }
}

impl Delivery {
    fn write(self, statistics: &mut RouterStatistics) {
        statistics.lateness.record(self.scheduled_time.elapsed());
        match (&*self.device).write_all(&self.bytes) {
            Ok(()) => statistics.delivered_count += 1,
            Err(_) => statistics.unroutable_count += 1,
        }
    }
}

impl WorkerShared {
    fn lock_statistics(&self) -> MutexGuard<'_, RouterStatistics> {
        self.statistics.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn run_worker(queue: &Receiver<Delivery>, shared: &WorkerShared, spin: bool) {
    loop {
        match if spin { queue.try_recv() } else { queue.recv().map_err(TryRecvError::from) } {
            Ok(delivery) => {
                delivery.write(&mut shared.lock_statistics());
                shared.completed_count.fetch_add(1, Ordering::Release);
            }
            Err(TryRecvError::Empty) => std::hint::spin_loop(),
            Err(TryRecvError::Disconnected) => return,
        }
    }
}
