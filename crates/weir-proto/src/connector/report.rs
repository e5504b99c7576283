//! Describes the connector for `weir admin` and for metrics.

use weir_directory::{NodeReport, SessionSummary, access::Accessor};

use super::{ConnectorShared, SessionHandle};

/// Sessions that are listed under one lock of the registry, for which handshakes wait.
const SUMMARY_BATCH_SIZE: usize = 512;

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
            peer_rtts: Default::default(),
            details: None,
        }
    }

    /// Includes streams that have closed locally and have not told the far end.
    pub fn count_streams(&self) -> usize {
        self.registry.lock().clients.values().map(|client| client.account.count_streams()).sum()
    }

    /// Visits every session, so it must not run on a worker's thread.
    pub fn summarize_sessions(&self) -> Vec<SessionSummary> {
        let (mut summaries, mut cursor) = (Vec::new(), Some(0));
        while let Some(number) = cursor {
            let handles;
            (handles, cursor) = self.list_session_batch(number, u64::MAX, SUMMARY_BATCH_SIZE);
            summaries.extend(handles.iter().filter_map(summarize_session));
        }
        summaries.sort_by(|left, right| left.identity.cmp(&right.identity));
        summaries
    }
}

/// Leaves out a session whose client is not known to be reachable, since a report counts as a contact.
fn summarize_session(handle: &SessionHandle) -> Option<SessionSummary> {
    let state = handle.0.lock();
    let session = state.engine.sessions.get(state.key)?;
    let is_reachable = !session.is_parked() && session.subflows.iter().any(|subflow| !subflow.is_suspect());
    is_reachable.then(|| SessionSummary {
        identity: state.signed_credential.credential.name.clone(),
        relays: session.routing.relays.clone(),
        rtt: session.rtt(),
        stream_count: session.streams.len(),
        device: Some(Accessor::format_device(&state.signed_credential.credential.keys)),
    })
}
