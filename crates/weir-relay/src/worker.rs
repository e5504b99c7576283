//! A worker: one relay state machine and its links.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, AtomicUsize, Ordering::Relaxed},
    },
    task::Context,
};

use tokio::sync::watch;
use weir_directory::Identity;
use weir_proto::{
    Instant, Node, SWEEP_BATCH_SIZE,
    relay::{Relay, RelayShared, RelayStatistics},
};
use weir_runtime::{Clock, LinkDriver, LinkDriverOptions, LinkStatistics, MovableWorker, Worker, WorkerThreads};
use weir_transport::Dialer;

pub(crate) struct RelayWorker {
    pub relay: Relay,
    pub driver: LinkDriver,
    pub clock: Clock,
    pub load: Arc<Load>,
}

/// What a worker reports about once a second.
#[derive(Default)]
pub(crate) struct Load {
    cpu_percent: AtomicU8,
    /// Links and circuits.
    object_count: AtomicUsize,
}

pub(crate) struct Workers {
    pub threads: WorkerThreads<RelayWorker>,
    /// By worker.
    pub loads: Vec<Arc<Load>>,
}

impl Workers {
    /// Returns each worker's result of `operation`.
    pub async fn call_all<R: Send + 'static>(&self, operation: fn(&mut RelayWorker) -> R) -> Vec<R> {
        let mut results = Vec::new();
        for index in 0..self.loads.len() {
            results.extend(self.threads.call_worker(index, operation).await);
        }
        results
    }

    /// Visits a batch of links in each round. Returns `None` if the worker has stopped.
    pub async fn collect_statistics(&self, index: usize) -> Option<(RelayStatistics, LinkStatistics)> {
        let start = |it: &mut RelayWorker| {
            (it.relay.list_links(), (it.relay.collect_worker_statistics(), it.driver.get_statistics()))
        };
        let (ids, mut statistics) = self.threads.call_worker(index, start).await?;
        for batch in ids.chunks(SWEEP_BATCH_SIZE).map(Vec::from) {
            let add_batch = move |worker: &mut RelayWorker| {
                worker.relay.add_link_statistics(&batch, &mut statistics.0);
                worker.driver.add_link_statistics(&batch, &mut statistics.1);
                statistics
            };
            statistics = self.threads.call_worker(index, add_batch).await?;
        }
        Some(statistics)
    }

    /// Of the busiest worker.
    pub fn get_cpu_percent(&self) -> u8 {
        self.loads.iter().map(|load| load.cpu_percent.load(Relaxed)).max().unwrap_or(0)
    }

    pub fn count_objects(&self) -> usize {
        self.loads.iter().map(|load| load.object_count.load(Relaxed)).sum()
    }
}

impl RelayWorker {
    /// `handshake_bytes` is the part of the budget that the worker must leave for pending handshakes.
    pub fn new(
        shared: &Arc<RelayShared>,
        index: u8,
        clock: &Clock,
        dialer: &Dialer,
        identity: &watch::Receiver<Arc<Identity>>,
        handshake_bytes: usize,
    ) -> Self {
        let driver = LinkDriver::new(LinkDriverOptions {
            dialer: dialer.clone(),
            identity: identity.clone(),
            dial_runtime: tokio::runtime::Handle::current(),
            reservation: (shared.budget().create_reservation(), handshake_bytes),
        });
        let relay = Relay::new(shared.clone(), index, rand::random());
        let driver = driver.with_send_memory(relay.credit_pool().clone());
        Self { relay, driver, clock: clock.clone(), load: Arc::default() }
    }
}

impl MovableWorker for RelayWorker {
    fn enter_thread(&mut self, thread_index: u8) {
        self.driver.enter_thread(thread_index);
    }
}

impl Worker for RelayWorker {
    fn clock(&self) -> &Clock {
        &self.clock
    }

    fn run_round(&mut self) -> bool {
        let Self { relay, driver, clock, .. } = self;
        driver.receive_interactive(relay, clock);
        driver.transmit_interactive(relay, clock);
        driver.receive_bulk(relay, clock);
        let has_deferred_work = driver.measure_losses(relay) | relay.advance(clock.now());
        driver.transmit_interactive(relay, clock);
        driver.transmit_bulk(relay, clock) || has_deferred_work
    }

    fn next_deadline(&self) -> Instant {
        self.relay.next_deadline().min(self.driver.next_deadline())
    }

    fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.driver.poll_ready(context)
    }

    fn record_recent_load(&mut self, cpu_percent: u8) {
        self.relay.links().record_cpu_load(cpu_percent);
    }

    fn record_load(&mut self, cpu_percent: u8) {
        self.driver.request_loss_measurement();
        self.load.cpu_percent.store(cpu_percent, Relaxed);
        self.load.object_count.store(self.driver.link_count() + self.relay.circuit_count(), Relaxed);
    }
}
