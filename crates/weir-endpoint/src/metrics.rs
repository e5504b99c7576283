//! The metrics that the client and the connector share.

use std::collections::BTreeMap;

use weir_proto::{Node, budget::Budget, endpoint::EngineStatistics, link::WaitCounts};
use weir_runtime::{LinkDriver, LinkStatistics, metrics::Snapshot};

use crate::pump::PumpContext;

pub(crate) struct WorkerStatistics {
    links: (LinkStatistics, WaitCounts),
    pub event_counts: BTreeMap<&'static str, u64>,
    /// Of all workers together.
    receive_buffer_bytes: usize,
}

impl WorkerStatistics {
    pub fn collect(node: &mut impl Node, driver: &mut LinkDriver, context: &PumpContext) -> Self {
        Self {
            links: (driver.collect_statistics(), node.links().count_waiting()),
            event_counts: context.reporter.counts.clone(),
            receive_buffer_bytes: context.receive_buffer_budget.reserved(),
        }
    }
}

pub(crate) fn add_endpoint_metrics(
    metrics: &mut Snapshot,
    statistics: &EngineStatistics,
    circuit_count: usize,
    budget: &Budget,
    workers: Vec<WorkerStatistics>,
) {
    crate::flow::add_flow_metrics(metrics);
    metrics.add_gauge("streams", "Open streams", statistics.stream_count);
    metrics.add_gauge("interrupted_streams", "Streams that wait to resume", statistics.interrupted_count);
    metrics.add_gauge("credit_blocked_streams", "Streams that wait for stream credit", statistics.credit_blocked_count);
    metrics.add_gauge("unconfirmed_streams", "Streams with no confirmed byte", statistics.unconfirmed_count);
    metrics.add_gauge("window_blocked_sessions", "Sessions with a full bulk window", statistics.window_blocked_count);
    metrics.add_gauge("circuits", "Open circuits", circuit_count);
    metrics.add_gauge("buffer_bytes", "Bytes in stream buffers", statistics.buffered_bytes);
    metrics.add_gauge("reserved_bytes", "Bytes in stream buffers or promised as credit", budget.reserved());
    metrics.add_gauge("buffer_limit_bytes", "The value of buffer_limit", budget.limit());
    metrics.add_gauge(
        "receive_buffer_growth_bytes",
        "How far the kernel has grown the receive buffers of application sockets",
        workers[0].receive_buffer_bytes,
    );
    let event_counts = workers.iter().flat_map(|worker| worker.event_counts.clone());
    metrics.add_counters("stream_events", "Stream events", "event", event_counts);
    metrics.add_links(&workers.into_iter().map(|worker| worker.links).collect::<Vec<_>>());
}
