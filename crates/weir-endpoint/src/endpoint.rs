//! A client's round, and the parts of starting and stopping that the connector shares.

use std::{collections::BTreeMap, sync::Arc, task::Context, time::Duration};

use parking_lot::Mutex;
use weir_directory::Name;
use weir_proto::{Instant, Node, budget::Budget, client::Client};
use weir_runtime::{Clock, LinkDriver, LinkDriverOptions, NodeState, ReadyQueue, metrics::Snapshot};
use weir_transport::Dialer;

use crate::{
    metrics::{WorkerStatistics, add_endpoint_metrics},
    pump::{BULK_BYTES_PER_ROUND, PumpContext, StreamPump},
};

const RESET_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(20);

type RegionRtts = BTreeMap<Name, Duration>;

pub(crate) struct Endpoint {
    pub node: Client,
    pub driver: LinkDriver,
    pub pump: StreamPump,
    pub context: PumpContext,
    pub state: NodeState,
    pub dialer: Dialer,
    pub has_region_rtts: bool,
    /// Background tasks leave results here and not through a handle, which would keep the worker alive.
    measured_rtts: Arc<Mutex<Option<RegionRtts>>>,
    measurement_wakeups: ReadyQueue<()>,
}

impl Endpoint {
    pub fn new(mut node: Client, state: NodeState, dialer: Dialer) -> Self {
        let budget = PumpContext::create_receive_buffer_budget(node.engine().budget().limit());
        let (driver, context) = (create_link_driver(&state, &dialer), PumpContext::new(Clock::default(), budget));
        let (pump, measured_rtts, measurement_wakeups) = Default::default();
        Self { node, driver, pump, context, state, dialer, has_region_rtts: false, measured_rtts, measurement_wakeups }
    }

    pub fn create_rtt_reporter(&self) -> impl Fn(RegionRtts) + Send + Sync + use<> {
        let (slot, waker) = (self.measured_rtts.clone(), self.measurement_wakeups.create_waker(()));
        move |rtts| {
            *slot.lock() = Some(rtts);
            waker.rearm();
            waker.wake();
        }
    }

    pub fn take_region_rtts(&mut self) -> Option<RegionRtts> {
        self.measurement_wakeups.take_tokens(&mut Vec::new());
        self.measured_rtts.lock().take().filter(|rtts| !rtts.is_empty()).inspect(|_| self.has_region_rtts = true)
    }

    /// Returns whether there were any.
    fn handle_events(&mut self) -> bool {
        let mut has_had_events = false;
        while let Some(event) = self.node.poll_stream_event() {
            self.pump.handle_event(&mut self.context, self.node.engine(), event);
            has_had_events = true;
        }
        has_had_events
    }

    fn serve_interactive(&mut self) {
        self.handle_events();
        self.pump.serve_interactive(&mut self.context, self.node.engine());
    }

    pub fn run_round(&mut self) -> bool {
        self.driver.receive_interactive(&mut self.node, &self.context.clock);
        self.serve_interactive();
        self.driver.transmit_interactive(&mut self.node, &self.context.clock);

        self.driver.receive_bulk(&mut self.node, &self.context.clock);
        let has_deferred_work = self.node.advance(self.context.clock.now());
        self.serve_interactive();
        let mut cost = 0;
        while cost < BULK_BYTES_PER_ROUND && self.pump.has_bulk_work() {
            cost += self.pump.serve_bulk(&mut self.context, self.node.engine());
        }
        self.driver.transmit_interactive(&mut self.node, &self.context.clock);
        let has_link_work = self.driver.transmit_bulk(&mut self.node, &self.context.clock);
        self.handle_events() || has_deferred_work || self.pump.has_bulk_work() || has_link_work
    }

    pub fn next_deadline(&self) -> Instant {
        self.node.next_deadline().min(self.driver.next_deadline())
    }

    pub fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.driver.poll_ready(context) || self.pump.poll_ready(context) || self.measurement_wakeups.poll_ready(context)
    }

    pub fn add_metrics(&mut self, metrics: &mut Snapshot) {
        let worker = WorkerStatistics::collect(&mut self.node, &mut self.driver, &self.context);
        let engine = self.node.engine();
        add_endpoint_metrics(
            metrics,
            &engine.collect_statistics(),
            engine.circuit_count(),
            engine.budget(),
            vec![worker],
        );
        metrics.add_expiry_times(&self.state.identity.borrow(), Some(self.node.directory()));
    }
}

/// Waits briefly until the far ends have acknowledged the resets. `reset_streams` returns how many streams are left.
pub(crate) async fn flush_resets<F: Future<Output = usize>>(reset_streams: impl Fn() -> F) {
    let wait_until_empty = async {
        while reset_streams().await > 0 {
            tokio::time::sleep(SHUTDOWN_POLL_INTERVAL).await;
        }
    };
    let _ = tokio::time::timeout(RESET_FLUSH_TIMEOUT, wait_until_empty).await;
}

pub(crate) fn create_link_driver(state: &NodeState, dialer: &Dialer) -> LinkDriver {
    LinkDriver::new(LinkDriverOptions {
        dialer: dialer.clone(),
        identity: state.identity.clone(),
        dial_runtime: tokio::runtime::Handle::current(),
        // An endpoint has few links, so their record buffers need no limit of their own.
        reservation: (Budget::new(usize::MAX / 2).create_reservation(), 0),
    })
}
