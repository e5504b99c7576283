//! A worker thread.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU8, AtomicUsize, Ordering::Relaxed},
    },
    task::Context,
};

use tokio::sync::watch;
use weir_directory::Identity;
use weir_proto::{
    Instant, Node,
    relay::{Relay, RelayShared},
};
use weir_runtime::{Clock, Handle, LinkDriver, LinkDriverOptions, Worker, create_channel, run_worker};
use weir_transport::Dialer;

pub(crate) struct RelayWorker {
    pub relay: Relay,
    pub driver: LinkDriver,
    pub clock: Clock,
    load: Arc<Load>,
}

/// What a worker reports about once a second.
#[derive(Default)]
struct Load {
    cpu_percent: AtomicU8,
    /// Links and circuits.
    object_count: AtomicUsize,
}

pub(crate) struct WorkerHandle {
    pub handle: Handle<RelayWorker>,
    load: Arc<Load>,
}

impl WorkerHandle {
    /// `handshake_bytes` is the part of the budget that the worker must leave for pending handshakes.
    pub fn spawn(
        shared: &Arc<RelayShared>,
        index: u8,
        clock: &Clock,
        dialer: &Dialer,
        identity: &watch::Receiver<Arc<Identity>>,
        handshake_bytes: usize,
    ) -> io::Result<Self> {
        let driver = LinkDriver::new(LinkDriverOptions {
            dialer: dialer.clone(),
            identity: identity.clone(),
            dial_runtime: tokio::runtime::Handle::current(),
            reservation: (shared.budget().create_reservation(), handshake_bytes),
        });
        let (relay, load) = (Relay::new(shared.clone(), index, rand::random()), Arc::<Load>::default());
        let driver = driver.with_send_memory(relay.credit_pool().clone());
        let worker = RelayWorker { relay, driver, clock: clock.clone(), load: load.clone() };
        let (handle, commands) = create_channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let thread = std::thread::Builder::new().name(format!("weir-worker-{index}"));
        thread.spawn(move || runtime.block_on(run_worker(worker, commands)))?;
        Ok(Self { handle, load })
    }

    pub fn get_cpu_percent(&self) -> u8 {
        self.load.cpu_percent.load(Relaxed)
    }

    pub fn get_object_count(&self) -> usize {
        self.load.object_count.load(Relaxed)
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
        let has_handshakes = relay.advance(clock.now());
        driver.transmit_interactive(relay, clock);
        driver.transmit_bulk(relay, clock) || has_handshakes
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
        self.driver.measure_losses(&mut self.relay);
        self.load.cpu_percent.store(cpu_percent, Relaxed);
        self.load.object_count.store(self.driver.link_count() + self.relay.circuit_count(), Relaxed);
    }
}
