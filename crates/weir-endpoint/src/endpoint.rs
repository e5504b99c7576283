//! The event loop that the client and the connector share.

use std::{collections::BTreeMap, sync::Arc, task::Context, time::Duration};

use parking_lot::Mutex;
use weir_directory::{Directory, Name};
use weir_proto::{Instant, budget::Budget, endpoint::EndpointNode, wire::Reason};
use weir_runtime::{Clock, Handle, LinkDriver, LinkDriverOptions, NodeState, ReadyQueue, metrics::Snapshot};
use weir_transport::Dialer;

use crate::pump::StreamPump;

const RESET_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(20);

type RegionRtts = BTreeMap<Name, Duration>;

pub(crate) struct Endpoint<N> {
    pub node: N,
    pub driver: LinkDriver,
    pub pump: StreamPump,
    pub clock: Clock,
    pub state: NodeState,
    pub dialer: Dialer,
    pub has_region_rtts: bool,
    /// Background tasks leave results here and not through a handle, which would keep the worker alive.
    measured_rtts: Arc<Mutex<Option<RegionRtts>>>,
    measurement_wakeups: ReadyQueue<()>,
}

impl<N: EndpointNode> Endpoint<N> {
    pub fn new(mut node: N, clock: Clock, state: NodeState, dialer: Dialer, socket_thread_count: usize) -> Self {
        let driver = LinkDriver::new(LinkDriverOptions {
            dialer: dialer.clone(),
            identity: state.identity.clone(),
            dial_runtime: tokio::runtime::Handle::current(),
            // An endpoint has few links, so their record buffers need no limit of their own.
            reservation: (Budget::new(usize::MAX / 2).create_reservation(), 0),
        });
        let pump = StreamPump::new(socket_thread_count, node.engine().budget().limit());
        let (measured_rtts, measurement_wakeups) = Default::default();
        Self { node, driver, pump, clock, state, dialer, has_region_rtts: false, measured_rtts, measurement_wakeups }
    }

    pub fn create_rtt_reporter(&self) -> impl Fn(RegionRtts) + Send + Sync + use<N> {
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

    /// `handle_event` handles the next event of the node or the pump, and returns whether there was one.
    pub fn run_round(&mut self, mut handle_event: impl FnMut(&mut N, &mut StreamPump, &Clock) -> bool) -> bool {
        let Self { node, driver, pump, clock, .. } = self;
        let mut handle_events = |node: &mut N, pump: &mut StreamPump| {
            std::iter::from_fn(|| handle_event(node, pump, clock).then_some(())).count() > 0
        };
        driver.receive_interactive(node, clock);
        pump.finish_jobs(node.engine(), clock);
        handle_events(node, pump);
        pump.serve_interactive(node.engine(), clock);
        driver.transmit_interactive(node, clock);

        driver.receive_bulk(node, clock);
        let has_deferred_work = node.advance(clock.now());
        handle_events(node, pump);
        pump.serve_interactive(node.engine(), clock);
        let has_stream_work = pump.serve_bulk(node.engine(), clock);
        driver.transmit_interactive(node, clock);
        let has_link_work = driver.transmit_bulk(node, clock);
        handle_events(node, pump) || has_deferred_work || has_stream_work || has_link_work
    }

    pub fn next_deadline(&self) -> Instant {
        self.node.next_deadline().min(self.driver.next_deadline()).min(self.pump.next_deadline())
    }

    pub fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.driver.poll_ready(context) || self.pump.poll_ready(context) || self.measurement_wakeups.poll_ready(context)
    }

    pub fn add_metrics(&mut self, metrics: &mut Snapshot, directory: Option<&Directory>) {
        let engine = self.node.engine();
        let statistics = engine.collect_statistics();
        metrics.add_gauge("streams", "Open streams", statistics.stream_count);
        metrics.add_gauge("interrupted_streams", "Streams that wait to resume", statistics.interrupted_count);
        metrics.add_gauge(
            "credit_blocked_streams",
            "Streams that wait for stream credit",
            statistics.credit_blocked_count,
        );
        metrics.add_gauge("unconfirmed_streams", "Streams with no confirmed byte", statistics.unconfirmed_count);
        metrics.add_gauge(
            "window_blocked_sessions",
            "Sessions with a full bulk window",
            statistics.window_blocked_count,
        );
        metrics.add_gauge("circuits", "Open circuits", engine.circuit_count());
        metrics.add_gauge("buffer_bytes", "Bytes in stream buffers", statistics.buffered_bytes);
        metrics.add_gauge(
            "reserved_bytes",
            "Bytes in stream buffers or promised as credit",
            engine.budget().reserved(),
        );
        metrics.add_gauge("buffer_limit_bytes", "The value of buffer_limit", engine.budget().limit());
        metrics.add_gauge(
            "receive_buffer_growth_bytes",
            "How far the kernel has grown the receive buffers of application sockets",
            self.pump.receive_buffer_budget.reserved(),
        );
        metrics.add_counters("stream_events", "Stream events", "event", self.pump.reporter.counts.clone().into_iter());
        metrics.add_links(&[(self.driver.collect_statistics(), self.node.links().count_waiting())]);
        metrics.add_expiry_times(&self.state.identity.borrow(), directory);
    }
}

/// Resets every stream, and waits briefly until the far ends have acknowledged that.
pub(crate) async fn flush_resets<W: 'static, N: EndpointNode + 'static>(
    handle: &Handle<W>,
    get_endpoint: fn(&mut W) -> &mut Endpoint<N>,
) {
    let reset_streams = move |worker: &mut W| {
        let endpoint = get_endpoint(worker);
        endpoint.node.engine().reset_all_streams(endpoint.clock.now(), Reason::Draining);
        endpoint.node.engine().stream_count()
    };
    let wait_until_empty = async {
        while handle.call(reset_streams).await.is_some_and(|stream_count| stream_count > 0) {
            tokio::time::sleep(SHUTDOWN_POLL_INTERVAL).await;
        }
    };
    let _ = tokio::time::timeout(RESET_FLUSH_TIMEOUT, wait_until_empty).await;
}
