//! A connector's upgrade: a standby process starts beside the running one, and gets its sessions through their snapshots.

use std::collections::BTreeMap;

use weir_directory::Scope;
use weir_proto::{
    Node,
    connector::Connector,
    endpoint::snapshot::{Snapshot, SnapshotError},
};

use crate::{
    Failure, HostId, Side, Simulation,
    process::{Machine, StreamAddress, Task},
};

fn remap_keys<T>(map: &mut BTreeMap<StreamAddress, T>, addresses: &AddressMap) -> BTreeMap<StreamAddress, T> {
    std::mem::take(map).into_iter().filter_map(|(old, value)| Some((*addresses.get(&old)?, value))).collect()
}

/// From each stream's address in the predecessor to that in the successor.
type AddressMap = BTreeMap<StreamAddress, StreamAddress>;

impl Simulation {
    fn get_connector_worker(&mut self, worker: usize) -> &mut Connector {
        let Machine::Connector(connector) = &mut self.workers[worker].machine else { panic!("expected a connector") };
        connector
    }

    /// A connector that is paused or draining takes no request.
    fn can_hand_over(&self, host: HostId) -> bool {
        !self.processes[host.0].is_paused && self.get_connector(host).is_some_and(|it| it.is_accepting_streams())
    }

    pub(crate) fn start_successor(&mut self, host: HostId) {
        self.kill_successor(host);
        if self.can_hand_over(host) {
            self.record_connection_change(host);
            let predecessor = self.get_connector(host).map(|connector| connector.describe_process());
            self.processes[host.0].successor = self.start_workers(host, predecessor);
        }
    }

    pub(crate) fn kill_successor(&mut self, host: HostId) {
        for worker in std::mem::take(&mut self.processes[host.0].successor) {
            self.end_worker(worker);
        }
    }

    fn end_worker(&mut self, worker: usize) {
        self.workers[worker].machine = Machine::Killed;
        std::mem::take(&mut self.workers[worker].sockets).into_values().for_each(|socket| self.close_socket(socket));
    }

    /// Returns the sessions of the connector on `host`, as it would hand them over now.
    pub fn capture_snapshot(&mut self, host: HostId) -> Snapshot {
        let now = self.clock.now;
        let connector = self.get_connector_worker(self.processes[host.0].workers.start);
        let handles = connector.list_sessions();
        let sessions =
            handles.iter().filter_map(|it| connector.use_session(it, |session| session.capture_snapshot(now)));
        Snapshot::new(sessions.collect())
    }

    pub(crate) fn hand_over(&mut self, host: HostId) -> Result<(), Failure> {
        let (old, new) = (self.processes[host.0].workers.clone(), self.processes[host.0].successor.clone());
        if new.is_empty() || !self.can_hand_over(host) {
            self.kill_successor(host);
            return Ok(());
        }
        old.clone().try_for_each(|worker| self.run_worker(worker))?;
        let (now, shared) = (self.clock.now, self.get_connector_worker(old.start).shared().clone());
        let directory = shared.get_directory().expect("every node starts with a directory");
        // The real successor waits for this version. It may have a later one already.
        _ = self.get_connector_worker(new.start).apply_update(now, directory.create_update(0, Scope::Full));
        let Some(addresses) = self.restore_sessions(host)? else {
            self.kill_successor(host);
            return Ok(());
        };
        self.record_connection_change(host);
        for worker in old.clone() {
            self.get_connector_worker(worker).retire();
            while let Some(action) = self.get_connector_worker(worker).links().poll_action() {
                self.perform_action(worker, action)?;
            }
            self.end_worker(worker);
        }
        let [predecessor, successor] = self.workers.get_disjoint_mut([old.start, new.start]).expect("they differ");
        successor.streams = remap_keys(&mut predecessor.streams, &addresses);
        successor.early_reports = remap_keys(&mut predecessor.early_reports, &addresses);
        successor.empty_connections = remap_keys(&mut predecessor.empty_connections, &addresses);
        for (&(session_number, key), &handle) in &successor.streams {
            let (end, _) = self.streams[handle.0].split_ends(Side::Service);
            (end.worker, end.session_number, end.key, end.wake_at) = (new.start, session_number, key, now);
            successor.tasks.push_back(Task::RunApplication(handle, Side::Service));
        }
        (self.processes[host.0].workers, self.processes[host.0].successor) = (new.clone(), 0..0);
        self.get_connector_worker(new.start).take_over(now, directory.version(), shared.is_synchronized());
        new.into_iter().try_for_each(|worker| self.run_worker(worker))
    }

    /// Returns `None` if the successor's budget is too small.
    fn restore_sessions(&mut self, host: HostId) -> Result<Option<AddressMap>, Failure> {
        let (now, process) = (self.clock.now, &self.processes[host.0]);
        let (old, new) = (process.workers.start, process.successor.start);
        let mut snapshot = self.capture_snapshot(host);
        snapshot.sessions.iter_mut().filter(|_| !self.hands_over_circuits).for_each(|session| session.circuits = None);
        let bytes = snapshot.encode();
        let sessions = Snapshot::decode(&bytes).and_then(Snapshot::into_sessions);
        let sessions = sessions.map_err(|error| self.create_failure(error.to_string()))?;
        let mut addresses = AddressMap::new();
        for (snapshot, old_handle) in sessions.iter().zip(self.get_connector_worker(old).list_sessions()) {
            let new_handle = match self.get_connector_worker(new).restore_session(now, snapshot) {
                Err(SnapshotError::BufferLimit) => return Ok(None),
                result => result.map_err(|error| self.create_failure(error.to_string()))?,
            };
            for stream in &snapshot.transport.streams {
                let [old_address, new_address] = [(old, &old_handle), (new, &new_handle)].map(|(worker, handle)| {
                    self.get_connector_worker(worker).use_session(handle, |session| {
                        (session.number(), session.find_stream(stream.index).expect("the snapshot lists it"))
                    })
                });
                addresses.insert(old_address, new_address);
            }
        }
        let ended_sessions = self.get_connector_worker(old).shared().encode_ended_sessions();
        let result = self.get_connector_worker(new).shared().restore_ended_sessions(&ended_sessions);
        result.map_err(|error| self.create_failure(error.to_string()))?;
        Ok(Some(addresses))
    }
}
