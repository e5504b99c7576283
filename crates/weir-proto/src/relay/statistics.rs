//! What a worker reports for a metrics scrape.

use std::collections::BTreeMap;

use weir_directory::{Status, StatusBody};

use super::{Relay, neighbors};
use crate::link::{LinkId, WaitCounts, credit::CELL_COST};

#[derive(Debug, Clone, Default)]
pub struct RelayStatistics {
    pub circuit_count: usize,
    pub client_link_count: usize,
    pub other_link_count: usize,
    /// Relays that have admitted this one and answer on their link.
    pub linked_relay_count: usize,
    /// Relays whose last link or dial failed.
    pub unreachable_relay_count: usize,
    /// Pairs of a relay and an attached connector, in the statuses that all workers share.
    pub known_attachment_count: usize,
    /// Links to relays and connectors. Only the first worker counts them.
    pub degraded_link_count: usize,
    pub queued_cell_count: usize,
    /// The most cells that any one circuit holds now.
    pub largest_circuit_cell_count: usize,
    /// What links reserve with or without circuits: unspent link credit and their smallest writes.
    pub link_reserved_bytes: usize,
    pub pending_handshake_count: usize,
    pub forwarded_cell_count: u64,
    pub created_circuit_count: u64,
    /// Circuits whose clients were asked to move them.
    pub shed_circuit_count: u64,
    /// By [`crate::wire::Reason::code`].
    pub refused_circuit_counts: BTreeMap<&'static str, u64>,
    pub destroyed_circuit_counts: BTreeMap<&'static str, u64>,
    pub waiting: WaitCounts,
}

impl Relay {
    pub fn list_links(&self) -> Vec<LinkId> {
        self.link_states.keys().collect()
    }

    /// Visits every link at once. A driver uses [`Self::collect_worker_statistics`] instead.
    pub fn collect_statistics(&self) -> RelayStatistics {
        let mut statistics = self.collect_worker_statistics();
        self.add_link_statistics(&self.list_links(), &mut statistics);
        statistics
    }

    /// Leaves out what [`Self::add_link_statistics`] adds.
    pub fn collect_worker_statistics(&self) -> RelayStatistics {
        let count_attachments = |status: &Status| match &status.body {
            StatusBody::Relay(relay) => relay.connector_rtts.len(),
            StatusBody::Connector(_) => 0,
        };
        let known_attachment_count = self.shared.statuses.lock().iter().map(count_attachments).sum();
        RelayStatistics {
            known_attachment_count,
            linked_relay_count: self.count_linked_relays(),
            degraded_link_count: self.publication.monitor.select_degraded_links().count(),
            link_reserved_bytes: self.count_update_cache_bytes(),
            unreachable_relay_count: self
                .directory
                .as_ref()
                .map_or(0, |directory| neighbors::select_unreachable_relays(&self.neighbors, directory).count()),
            circuit_count: self.circuits.len(),
            client_link_count: self.link_states.len() - self.infrastructure_links.len(),
            other_link_count: self.infrastructure_links.len(),
            queued_cell_count: self.forwarder.queued_cell_count,
            pending_handshake_count: self.handshakes.len(),
            forwarded_cell_count: self.forwarder.forwarded_cell_count,
            ..self.statistics.clone()
        }
    }

    /// Skips the links that have closed, and each link's idle circuits.
    pub fn add_link_statistics(&self, ids: &[LinkId], statistics: &mut RelayStatistics) {
        for (id, link) in ids.iter().filter_map(|&id| Some((id, self.links.get(id)?))) {
            let unspent_bytes = link.get_credit_balance().outstanding as usize * CELL_COST;
            statistics.link_reserved_bytes += unspent_bytes + self.count_overhead_bytes(id);
            link.count_waiting(&mut statistics.waiting);
            let circuits = link.list_active_circuits().filter_map(|side| self.circuits.get(side.key));
            let counts = circuits.map(|circuit| circuit.count_queued_cells());
            statistics.largest_circuit_cell_count = counts.fold(statistics.largest_circuit_cell_count, usize::max);
        }
    }
}
