//! Describes the connector for `weir admin`.

use std::ops::Bound;

use weir_directory::{Name, NodeReport, SessionSummary};

use super::Connector;

impl Connector {
    pub fn create_report(&self) -> NodeReport {
        NodeReport {
            is_synchronized: self.is_synchronized(),
            is_draining: self.is_draining,
            is_accepting: self.is_accepting_streams(),
            load_percent: self.get_load_percent(),
            circuit_count: self.engine.circuit_count(),
            linked_relay_count: self.get_attached_relays().len(),
            services: self.list_service_health().map(|(name, health)| (name.clone(), health)).collect(),
        }
    }

    /// Summarizes the sessions of up to `client_count` clients whose names follow `cursor`, so that the caller can serve
    /// traffic between calls. Returns the next cursor, or `None` at the end.
    pub fn summarize_sessions(&self, cursor: Option<Name>, client_count: usize) -> (Vec<SessionSummary>, Option<Name>) {
        let (mut summaries, mut last_name) = (Vec::new(), None);
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        for (name, client) in self.clients.range((start, Bound::Unbounded)).take(client_count) {
            let sessions = client.sessions.values().map(|&key| &self.engine.sessions[key]);
            summaries.extend(sessions.filter(|session| !session.subflows.is_empty()).map(|session| SessionSummary {
                identity: name.clone(),
                relays: session.routing.relays.clone(),
                rtt: session.rtt(),
                stream_count: session.streams.len(),
            }));
            last_name = Some(name);
        }
        (summaries, last_name.cloned())
    }
}
