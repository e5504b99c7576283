//! The relay's Prometheus metrics.

use prometheus_client::registry::Registry;
use weir_proto::{link::credit::CELL_COST, relay::RelayStatistics, wire::CELL_SIZE};
use weir_runtime::metrics::Snapshot;

use crate::Relay;

pub(crate) async fn collect_metrics(relay: &Relay) -> Registry {
    let mut results = Vec::new();
    for index in 0..relay.workers.loads.len() {
        results.extend(relay.workers.collect_statistics(index).await);
    }
    let (links, workers): (Vec<_>, Vec<_>) = results.into_iter().map(|(it, links)| ((links, it.waiting), it)).unzip();
    let sum = |get_value: fn(&RelayStatistics) -> usize| workers.iter().map(get_value).sum::<usize>();
    let (budget, queued_bytes) = (relay.shared.budget(), sum(|it| it.queued_cell_count) * CELL_COST);
    let handshake_count = relay.pending_handshakes.count() + relay.pending_handshakes.count_waiting();
    let transport_bytes =
        links.iter().map(|(links, _)| links.buffer_bytes).sum::<usize>() + relay.pending_handshakes.count_bytes();
    let largest_circuit = workers.iter().map(|it| it.largest_circuit_cell_count).max().unwrap_or(0) * CELL_COST;

    let mut metrics = Snapshot::new("weir_relay");
    metrics.add_gauge("circuits", "Open circuits", sum(|it| it.circuit_count));
    metrics.add_gauge(
        "buffer_bytes",
        "Bytes in cell queues, TLS buffers and handshakes",
        queued_bytes + transport_bytes,
    );
    metrics.add_gauge("buffer_limit_bytes", "The value of relay.total_buffer_limit", budget.limit());
    metrics.add_gauge("reserved_bytes", "Bytes in buffers or promised as credit", budget.reserved());
    metrics.add_gauge("link_reserved_bytes", "Reserved bytes that no circuit holds", sum(|it| it.link_reserved_bytes));
    metrics.add_gauge("queued_bytes", "Bytes in cell queues", queued_bytes);
    metrics.add_gauge("largest_circuit_bytes", "The most bytes that one circuit has queued", largest_circuit);
    let forwarded_cells: u64 = workers.iter().map(|it| it.forwarded_cell_count).sum();
    metrics.add_counter("forwarded_bytes", "Bytes of cells forwarded", forwarded_cells * CELL_SIZE as u64);
    metrics.add_counter(
        "created_circuits",
        "Circuit handshakes completed",
        workers.iter().map(|it| it.created_circuit_count).sum(),
    );
    let shed_count = workers.iter().map(|it| it.shed_circuit_count).sum();
    metrics.add_counter("shed_circuits", "Circuits whose clients were asked to move them to another relay", shed_count);
    let refused = workers.iter().flat_map(|it| it.refused_circuit_counts.clone());
    metrics.add_counters("refused_circuits", "Circuits refused", "reason", refused);
    let destroyed = workers.iter().flat_map(|it| it.destroyed_circuit_counts.clone());
    metrics.add_counters("destroyed_circuits", "Circuits ended", "reason", destroyed);
    let link_counts = [("client", sum(|it| it.client_link_count)), ("infrastructure", sum(|it| it.other_link_count))];
    metrics.add_gauges("links", "Open links", "peer", &link_counts);
    let handshakes = [("tls", handshake_count), ("circuit", sum(|it| it.pending_handshake_count))];
    metrics.add_gauges("pending_handshakes", "Handshakes in progress or queued", "kind", &handshakes);
    let find_maximum = |get_value: fn(&RelayStatistics) -> usize| workers.iter().map(get_value).max().unwrap_or(0);
    let unreachable_count = find_maximum(|it| it.unreachable_relay_count);
    metrics.add_gauge("unreachable_relays", "Relays whose last link or dial failed", unreachable_count);
    metrics.add_gauge(
        "degraded",
        "1 while the relay finds itself degraded",
        relay.shared.get_impairment().is_degraded(),
    );
    let extra_delay_ms = relay.shared.get_measured_impairment().extra_delay_ms;
    metrics.add_gauge("extra_delay_milliseconds", "The p95 of the extra RTT on most near links", extra_delay_ms);
    let degraded_link_count = find_maximum(|it| it.degraded_link_count);
    metrics.add_gauge("degraded_links", "Relays and connectors whose link is slow, lossy or full", degraded_link_count);
    let attachment_count = find_maximum(|it| it.known_attachment_count);
    metrics.add_gauge("known_attachments", "Attachments of connectors to relays, as gossip reports", attachment_count);
    let is_member = relay.control_plane.is_member(sum(|it| it.linked_relay_count) > 0);
    let is_synchronized = relay.shared.is_synchronized() && is_member;
    metrics.add_gauge("synchronized", "1 while the directory is known to be current", is_synchronized);
    let has_other_relays = relay.shared.get_directory().is_some_and(|directory| directory.mesh().relay_count() > 1);
    let is_isolated = has_other_relays && sum(|it| it.linked_relay_count) == 0;
    metrics.add_gauge("isolated", "1 while none of the other relays has a link to this one", is_isolated);
    metrics.add_gauge("draining", "1 while the relay shuts down", relay.shared.is_draining());
    let cpu_percent = relay.workers.get_cpu_percent();
    metrics.add_gauge("worker_busy_percent", "How busy the busiest worker was in the last second", cpu_percent);
    metrics.add_gauge("active_threads", "Threads that run a worker", relay.workers.threads.count_active_threads());
    metrics.add_links(&links);
    metrics.add_expiry_times(&relay.state.identity.borrow(), relay.shared.get_directory().as_deref());
    metrics.into_registry()
}
