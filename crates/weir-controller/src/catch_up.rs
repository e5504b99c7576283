//! Decides when a controller's database is known to be current.
//!
//! A controller cannot tell a restart from a restoration, so after every start it refuses requests until relays have
//! shown it their logs and directories, or until it sees a replica that has done so.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use weir_directory::{Directory, Name, PublicKeys};

use crate::log_store::StoreStatus;

pub(crate) struct CatchUp {
    started_at: Instant,
    first_status: StoreStatus,
    /// No replica has ever served the database, so no copy can have more.
    is_first_start: bool,
    /// The nodes whose logs and directories the controller holds.
    pub reporters: HashMap<Name, PublicKeys>,
    /// Those that the log lacks so far, with their sources. Another relay's log may still bring them.
    pub directories: Vec<(Name, Directory)>,
    /// What the catch-up has added to the log.
    pub restored: Vec<String>,
    pub has_read_own_copy: bool,
}

impl CatchUp {
    pub fn new(first_status: StoreStatus, is_first_start: bool) -> Self {
        Self {
            started_at: Instant::now(),
            first_status,
            is_first_start,
            reporters: HashMap::new(),
            directories: Vec::new(),
            restored: Vec::new(),
            has_read_own_copy: false,
        }
    }

    /// Returns how many of the enrolled relays have reported, and how many there are. `stored` is the log's directory.
    pub fn count_reports(&self, stored: &Directory) -> (usize, usize) {
        let directories = self.directories.iter().map(|(_, directory)| directory).chain([stored]);
        let newest = directories.max_by_key(|directory| directory.version()).unwrap_or(stored);
        let reported =
            newest.enrolled_relays().filter(|(name, relay)| self.reporters.get(*name) == relay.keys.as_ref());
        (reported.count(), newest.enrolled_relays().count())
    }

    /// Returns the evidence that ends the catch-up, if there is any. A majority waits `period` for the other relays.
    pub fn find_evidence(&self, stored: &Directory, status: StoreStatus, period: Duration) -> Option<&'static str> {
        let (reported_count, relay_count) = self.count_reports(stored);
        let is_new_network = relay_count == 0 && self.is_first_start && stored.version() > 0;
        let has_other_replica = status.heartbeat_count > self.first_status.heartbeat_count
            || (status.is_served && status.position.sequence > self.first_status.position.sequence);
        if !self.has_read_own_copy {
            None
        } else if has_other_replica && stored.version() > 0 {
            Some("replica")
        } else if relay_count > 0 && reported_count == relay_count {
            Some("all_relays")
        } else {
            let has_majority = is_new_network || 2 * reported_count > relay_count;
            (has_majority && self.started_at.elapsed() >= period).then_some("majority")
        }
    }
}
