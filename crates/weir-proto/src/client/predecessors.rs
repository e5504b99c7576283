//! Ends the sessions that an earlier process of this client has left at connectors.

use weir_directory::Name;

use super::{Client, Route};
use crate::{Instant, endpoint::Session, wire::Lease};

/// What the successor of a client process needs to end its sessions.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ProcessRecord {
    pub process: u64,
    /// In order, and each once.
    pub connectors: Vec<Name>,
}

impl Client {
    /// Sets the random id by which a successor names this process. The driver calls it before the first stream.
    pub fn set_process(&mut self, process: u64) {
        self.process = process;
    }

    /// Returns the record if it, or the result of [`Self::has_predecessors`], may have changed since the last call.
    pub fn take_changed_record(&mut self) -> Option<ProcessRecord> {
        std::mem::take(&mut self.is_record_changed).then(|| self.create_process_record())
    }

    /// Whether a connector has yet to learn of an [`Self::end_predecessor`].
    pub fn has_predecessors(&self) -> bool {
        self.sessions.values().any(|state| state.predecessor.is_some())
    }

    /// Like [`Self::create_process_record`], without the connectors that have acknowledged the end of every stream.
    pub fn create_final_record(&self) -> ProcessRecord {
        self.create_record(|session| !session.streams.is_empty() || session.has_unacknowledged_stream_signals())
    }

    pub fn create_process_record(&self) -> ProcessRecord {
        self.create_record(|_| true)
    }

    fn create_record(&self, is_included: impl Fn(&Session) -> bool) -> ProcessRecord {
        let sessions =
            self.engine.sessions.iter().filter(|(key, it)| self.sessions[*key].token.is_some() && is_included(it));
        let mut connectors: Vec<_> = sessions.filter_map(|(_, session)| session.peer.clone()).collect();
        connectors.sort_unstable();
        connectors.dedup();
        ProcessRecord { process: self.process, connectors }
    }

    /// Builds a circuit to each connector of `record`, whose handshake says that the process has ended.
    pub fn end_predecessor(&mut self, now: Instant, record: ProcessRecord) {
        self.is_record_changed = true;
        for connector in record.connectors {
            let Some(entry) = self.directory.contents().connectors.get(connector.as_str()) else { continue };
            let route = Route { site: entry.site.clone(), isolation_key: 0 };
            let Some(key) = self.create_session(now, route, Vec::new()) else { return };
            self.engine.sessions[key].peer = Some(connector);
            let state = &mut self.sessions[key];
            (state.predecessor, state.is_accepting) = (Some((record.process, now + Lease::DEFAULT.duration())), false);
        }
    }
}
