//! Decides when a controller's database is known to be current.
//!
//! A controller cannot tell a restart from a restoration, so after every start it refuses requests until relays have
//! shown it their directories, or until it sees a replica that has done so.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use weir_directory::{Directory, Name};

pub(crate) struct CatchUp {
    pub started_at: Instant,
    /// The nodes whose directories the database includes.
    pub reporters: HashSet<Name>,
    first_heartbeat_count: u64,
    /// The newest directory that this replica has held, until it has been merged.
    pub own_directory: Option<Directory>,
    /// The database was seen to lose writes.
    pub is_rollback: bool,
    /// The database has been served, but not from this disk, so it may be a backup from before the first relay.
    is_from_other_disk: bool,
}

impl CatchUp {
    pub fn new(own_directory: Option<Directory>, first_heartbeat_count: u64, is_rollback: bool) -> Self {
        Self {
            started_at: Instant::now(),
            reporters: HashSet::new(),
            first_heartbeat_count,
            is_from_other_disk: own_directory.is_none() && first_heartbeat_count > 0,
            own_directory,
            is_rollback,
        }
    }

    /// Returns how many of the enrolled relays have reported, and how many there are.
    pub fn count_reports(&self, directory: &Directory) -> (usize, usize) {
        let reported = directory.enrolled_relays().filter(|(name, _)| self.reporters.contains(*name));
        (reported.count(), directory.enrolled_relays().count())
    }

    /// Returns the evidence that ends the catch-up, if there is any. `heartbeat_count` is raised only by replicas that
    /// have caught up. A majority waits `period` for the other relays.
    pub fn find_evidence(&self, directory: &Directory, heartbeat_count: u64, period: Duration) -> Option<&'static str> {
        let (reported_count, relay_count) = self.count_reports(directory);
        let has_majority = (relay_count == 0 && !self.is_from_other_disk) || 2 * reported_count > relay_count;
        if self.own_directory.is_some() || directory.version() == 0 {
            None
        } else if heartbeat_count > self.first_heartbeat_count {
            Some("replica")
        } else if relay_count > 0 && reported_count == relay_count {
            Some("all_relays")
        } else {
            (has_majority && self.started_at.elapsed() >= period).then_some("majority")
        }
    }
}
