//! Describes the connector for `weir admin` and for metrics.

use std::ops::Bound;

use weir_directory::{Name, NodeReport, SessionSummary};

use super::{ConnectorShared, SessionHandle};
use crate::endpoint::EngineStatistics;

impl ConnectorShared {
    pub fn create_report(&self) -> NodeReport {
        NodeReport {
            is_synchronized: self.is_synchronized(),
            is_draining: self.is_draining(),
            is_accepting: self.is_accepting_streams(),
            load_percent: self.get_load_percent(),
            circuit_count: self.count_circuits(),
            linked_relay_count: self.get_attached_relays().len(),
            services: self.list_service_health().into_iter().collect(),
            address_probes: Default::default(),
        }
    }

    /// Visits every stream, so it is for a metrics scrape and not for the event loop.
    pub fn collect_statistics(&self) -> EngineStatistics {
        let add_session = |statistics, handle: &SessionHandle| handle.0.lock().engine.add_statistics(statistics);
        self.list_sessions().iter().fold(EngineStatistics::default(), add_session)
    }

    /// Includes streams that have closed locally and have not told the far end.
    pub fn count_streams(&self) -> usize {
        self.registry.lock().clients.values().map(|client| client.account.count_streams()).sum()
    }

    /// Summarizes the sessions of up to `client_count` clients whose names follow `cursor`, so that the caller can serve
    /// traffic between calls. Returns the next cursor, or `None` at the end.
    pub fn summarize_sessions(&self, cursor: Option<Name>, client_count: usize) -> (Vec<SessionSummary>, Option<Name>) {
        let (mut handles, mut last_name) = (Vec::new(), None);
        let (start, registry) = (cursor.map_or(Bound::Unbounded, Bound::Excluded), self.registry.lock());
        for (name, client) in registry.clients.range((start, Bound::Unbounded)).take(client_count) {
            handles.extend(client.sessions.values().map(|number| registry.sessions[number].clone()));
            last_name = Some(name.clone());
        }
        drop(registry);
        (handles.iter().filter_map(summarize_session).collect(), last_name)
    }
}

fn summarize_session(handle: &SessionHandle) -> Option<SessionSummary> {
    let state = handle.0.lock();
    let session = state.engine.sessions.get(state.key).filter(|session| !session.subflows.is_empty())?;
    Some(SessionSummary {
        identity: state.signed_credential.credential.name.clone(),
        relays: session.routing.relays.clone(),
        rtt: session.rtt(),
        stream_count: session.streams.len(),
    })
}
