//! Decides when a controller's database is known to be current.
//!
//! A controller cannot tell a restart from a restoration, so after every start it refuses requests until relays have
//! shown it their logs and directories, or until it sees a replica that has done so.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use weir_directory::{Directory, Name, PublicKeys};
use weir_enrollment::api::HeldLog;

use crate::{log_store::StoreStatus, snapshot::Snapshot};

/// A restoration can look like one heartbeat or write, but only a running replica makes two within this time.
const MAX_ACTIVITY_INTERVAL: Duration = Duration::from_secs(3);

/// Replicas of the releases without the log send a heartbeat twice a second.
pub(crate) const EARLIER_REPLICA_TIMEOUT: Duration = Duration::from_secs(2);

/// A node whose log and directory the controller holds.
pub(crate) struct Report {
    pub keys: PublicKeys,
    pub directory_version: u64,
    pub log: HeldLog,
}

pub(crate) struct CatchUp {
    pub started_at: Instant,
    /// The log had entries at the start.
    had_log: bool,
    last_status: StoreStatus,
    /// When the database last showed a heartbeat or a write of a replica that had caught up.
    activity_at: Option<Instant>,
    has_other_replica: bool,
    /// No replica has ever served the database, so no copy can have more.
    is_first_start: bool,
    pub reporters: HashMap<Name, Report>,
    /// Those that the log lacks so far, with their sources. Another relay's log may still bring them.
    pub directories: Vec<(Name, Directory)>,
    /// What the catch-up has added to the log.
    pub restored: Vec<String>,
    pub has_read_own_copy: bool,
    /// The state of an earlier release has been read since its replicas were last active.
    pub has_reloaded_tables: bool,
}

impl CatchUp {
    pub fn new(first_status: StoreStatus, is_first_start: bool) -> Self {
        Self {
            started_at: Instant::now(),
            had_log: first_status.position.sequence > 0,
            last_status: first_status,
            activity_at: None,
            has_other_replica: false,
            is_first_start,
            reporters: HashMap::new(),
            directories: Vec::new(),
            restored: Vec::new(),
            has_read_own_copy: false,
            has_reloaded_tables: false,
        }
    }

    pub fn record_status(&mut self, status: StoreStatus) {
        let previous = std::mem::replace(&mut self.last_status, status);
        if status.heartbeat_count > previous.heartbeat_count
            || (status.is_served && status.position.sequence > previous.position.sequence)
        {
            self.has_reloaded_tables = false;
            let previous_time = self.activity_at.replace(Instant::now());
            // Only a replica of an earlier release serves without a log.
            let is_recent = previous_time.is_some_and(|time| time.elapsed() < MAX_ACTIVITY_INTERVAL);
            self.has_other_replica = is_recent && status.position.sequence > 0;
            if !is_recent && status.position.sequence == 0 {
                tracing::warn!(event = "earlier_replica_running");
            }
        }
    }

    /// Returns for how long no other replica has been active.
    pub fn get_idle_time(&self) -> Duration {
        self.activity_at.unwrap_or(self.started_at).elapsed()
    }

    /// Returns how many of the enrolled relays count towards a majority, and how many there are.
    pub fn count_reports(&self, stored: &Snapshot) -> (usize, usize) {
        let reports = self.list_reports(stored);
        (reports.iter().flatten().filter(|report| self.is_complete(report, stored)).count(), reports.len())
    }

    /// Returns an element for each enrolled relay.
    fn list_reports(&self, stored: &Snapshot) -> Vec<Option<&Report>> {
        let directories = self.directories.iter().map(|(_, directory)| directory).chain([&stored.directory]);
        let newest = directories.max_by_key(|directory| directory.version()).unwrap_or(&stored.directory);
        let is_included = |report: &Report| stored.find_shared_position(report.log.position).is_some();
        let relays = newest.enrolled_relays();
        relays
            .map(|(name, relay)| self.reporters.get(name).filter(|it| Some(it.keys) == relay.keys && is_included(it)))
            .collect()
    }

    /// Returns whether the relay of `report` still has every entry that it has confirmed, if it can have confirmed any.
    fn is_complete(&self, report: &Report, stored: &Snapshot) -> bool {
        let import_version = stored.marks.import.version;
        let is_before_log =
            import_version > 0 && (stored.blocks.is_empty() || report.directory_version < import_version);
        let is_unserved =
            self.is_first_start && self.had_log && self.reporters.values().all(|it| it.log.position.sequence == 0);
        is_before_log || is_unserved || !report.log.details.is_some_and(|it| it.is_partial)
    }

    /// Returns the evidence that ends the catch-up, if there is any. A majority waits `period` for the other relays.
    pub fn find_evidence(&self, stored: &Snapshot, period: Duration) -> Option<&'static str> {
        let (reported_count, relay_count) = self.count_reports(stored);
        let is_new_network = relay_count == 0 && self.is_first_start && stored.directory.version() > 0;
        if !self.has_read_own_copy {
            None
        } else if self.has_other_replica && !stored.blocks.is_empty() {
            Some("replica")
        } else if relay_count > 0 && self.list_reports(stored).iter().all(Option::is_some) {
            Some("all_relays")
        } else {
            let has_majority = is_new_network || 2 * reported_count > relay_count;
            (has_majority && self.started_at.elapsed() >= period).then_some("majority")
        }
    }
}
