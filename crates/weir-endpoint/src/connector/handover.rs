//! Both sides of a connector's handover. The caller carries the snapshots and descriptors between the processes.

use std::{
    io,
    os::fd::{BorrowedFd, OwnedFd},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use serde::{Deserialize, Serialize};
use weir_directory::{PublicKeys, Trailing};
use weir_proto::{
    connector::ConnectorShared,
    endpoint::snapshot::{SessionSnapshot, Snapshot, SnapshotError},
};

use super::{Connector, worker::ConnectorWorker};
use crate::flow::HoldTable;

/// A snapshot ends with the session that reaches either limit, so that the successor restores one while the next is made.
const BATCH_SESSION_COUNT: usize = 128;
const BATCH_SIZE: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum HandoverError {
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error("cannot register a service's socket: {0}")]
    Socket(#[from] io::Error),
}

/// The directory that a connector has enforced. Its successor must have that version or a later one.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DirectoryState {
    pub version: u64,
    pub is_synchronized: bool,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct HandoverCounts {
    pub session_count: usize,
    pub socket_count: usize,
}

/// A connector whose workers are all stopped. Unless it has retired, they continue when this is dropped.
pub struct StoppedConnector<'a, 'b> {
    workers: Vec<&'a mut ConnectorWorker>,
    is_retired: &'b AtomicBool,
}

impl Connector {
    pub fn shared(&self) -> &ConnectorShared {
        &self.shared
    }

    pub fn get_public_keys(&self) -> PublicKeys {
        self.state.identity.borrow().credential().keys
    }

    /// Saves the directory, from which a successor starts.
    pub async fn flush_directory(&self) {
        self.control_plane.flush_directory().await;
    }

    /// Leaves the last entries in the spool, for a successor that has taken over.
    pub async fn close_access_record(&self) {
        self.access_recorder.close_spool().await;
    }

    /// No socket or link is served while `operation` runs.
    pub fn stop_workers<R>(&self, operation: impl FnOnce(StoppedConnector<'_, '_>) -> R) -> R {
        self.threads.stop_workers(|workers, is_retired| operation(StoppedConnector { workers, is_retired }))
    }
}

impl StoppedConnector<'_, '_> {
    pub fn get_directory_state(&mut self) -> DirectoryState {
        let shared = self.workers[0].node().shared();
        DirectoryState { version: shared.get_directory_version(), is_synchronized: shared.is_synchronized() }
    }

    /// Calls `send` with each encoded snapshot and its sockets. A successor that lacks `accepts_circuits` cannot decode
    /// a snapshot that has any.
    pub fn export_sessions<E>(
        &mut self,
        accepts_circuits: bool,
        mut send: impl FnMut(&[u8], &[BorrowedFd<'_>]) -> Result<(), E>,
    ) -> Result<HandoverCounts, E> {
        self.workers.iter_mut().for_each(|worker| worker.prepare_capture());
        let (worker, mut counts) = (&mut *self.workers[0], HandoverCounts::default());
        let mut handles = worker.node().list_sessions().into_iter();
        while handles.len() > 0 {
            let (mut sessions, mut descriptors, mut size) = (Vec::new(), Vec::new(), 0);
            while sessions.len() < BATCH_SESSION_COUNT
                && size < BATCH_SIZE
                && let Some(handle) = handles.next()
            {
                let mut session = worker.capture_session(&handle, &mut descriptors);
                session.iter_mut().filter(|_| !accepts_circuits).for_each(|session| session.circuits = None);
                size += session.as_ref().map_or(0, count_buffered_bytes);
                sessions.extend(session);
            }
            counts.session_count += sessions.len();
            counts.socket_count += descriptors.len();
            // SAFETY: only a worker closes a session's sockets, and `self` holds all workers.
            let borrow = |descriptor| unsafe { BorrowedFd::borrow_raw(descriptor) };
            send(&Snapshot::new(sessions).encode(), &Vec::from_iter(descriptors.into_iter().map(borrow)))?;
        }
        Ok(counts)
    }

    /// Returns what the snapshots lack: the ended sessions, which streams lead to a target, the flows' framing, and the
    /// ports of ended flows.
    pub fn export_supplement(&mut self) -> Vec<u8> {
        let holds = Some(self.workers[0].get_port_holds().export_holds()).filter(|table| !table.is_empty());
        let node = self.workers[0].node();
        let framing_sizes = Some(node.collect_framing_sizes()).filter(|table| !table.is_empty() || holds.is_some());
        let (ended_sessions, target_flags) = (node.shared().encode_ended_sessions(), node.collect_target_flags());
        weir_directory::encode(&(ended_sessions, target_flags, Trailing(framing_sizes), Trailing(holds)))
    }

    /// Call it after the last snapshot. The supplement is optional, so `bytes` may be empty.
    pub fn import_supplement(&mut self, bytes: &[u8]) -> Result<(), HandoverError> {
        let supplement = if bytes.is_empty() { Some(Default::default()) } else { weir_directory::decode(bytes) };
        let (ended_sessions, target_flags, Trailing(framing_sizes), Trailing(holds)): (
            Vec<u8>,
            _,
            _,
            Trailing<HoldTable>,
        ) = supplement.ok_or(SnapshotError::Malformed)?;
        self.workers[0].get_port_holds().import_holds(holds.unwrap_or_default());
        let node = self.workers[0].node();
        node.restore_target_flags(&target_flags);
        framing_sizes.inspect(|table| node.restore_framing_sizes(table));
        Ok(node.shared().restore_ended_sessions(&ended_sessions)?)
    }

    /// Call it once the successor may take over. This process then never uses a session or socket again, and should end.
    pub fn retire(mut self) {
        self.is_retired.store(true, SeqCst);
        self.workers.iter_mut().for_each(|worker| worker.retire());
    }

    /// Restores one snapshot in a standby. Until [`Self::take_over`], the process may end without any effect on the
    /// sockets, and its workers do not run again.
    pub fn import_sessions(&mut self, bytes: &[u8], descriptors: Vec<OwnedFd>) -> Result<(), HandoverError> {
        self.is_retired.store(true, SeqCst);
        let mut descriptors = descriptors.into_iter();
        for session in Snapshot::decode(bytes)?.into_sessions()? {
            self.workers[0].restore_session(&session, &mut descriptors)?;
        }
        descriptors.next().map_or(Ok(()), |_| Err(SnapshotError::Invalid("number of sockets").into()))
    }

    /// Call it once the predecessor has promised to retire.
    pub fn take_over(mut self, DirectoryState { version, is_synchronized }: DirectoryState) {
        let now = self.workers[0].context.clock.now();
        self.workers[0].node().take_over(now, version, is_synchronized);
        self.is_retired.store(false, SeqCst);
    }
}

fn count_buffered_bytes(SessionSnapshot { transport, .. }: &SessionSnapshot) -> usize {
    let received = transport.streams.iter().flat_map(|stream| &stream.receive.parts).map(|(_, data)| data);
    let unsent = transport.streams.iter().map(|stream| &stream.send.unsent_data);
    transport.channels.iter().map(|channel| &channel.log).chain(unsent).chain(received).map(|data| data.len()).sum()
}
