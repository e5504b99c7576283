//! The parts of spreading the directory and the statuses that relays share with clients and connectors.

mod synchronization;

use std::time::Duration;

use weir_directory::{Directory, StatusTable};

pub(crate) use self::synchronization::{MAJORITY_DELAY, Synchronization};
use crate::{
    Instant,
    wire::{Gossip, PATH_RELAY_COUNT},
};

pub(crate) const MAX_GOSSIP_SIZE: usize = 64 << 20;
pub(crate) const STATUS_REFRESH_INTERVAL: Duration = Duration::from_secs(45);
/// How often a relay signs its status while a connector of its own is the replica of one that has just gone missing.
pub(crate) const REPLICA_STATUS_INTERVAL: Duration = Duration::from_secs(8);

pub(crate) fn get_uptime(now: Instant) -> Duration {
    now - Instant::ZERO
}

/// Whether a relay that cannot reach `unreachable_count` others is on no path, although those may be.
pub(crate) fn is_relay_isolated(directory: &Directory, unreachable_count: usize) -> bool {
    let relay_count = directory.mesh().relay_count();
    relay_count > PATH_RELAY_COUNT && relay_count < unreachable_count + PATH_RELAY_COUNT
}

/// Stores the statuses of a gossip that are new and authentic.
pub(crate) fn insert_statuses(table: &mut StatusTable, directory: &Directory, gossip: &mut Gossip, now: Instant) {
    for (signed, age_ms) in gossip.statuses.drain(..) {
        table.insert_answer(directory, signed, Duration::from_millis(age_ms.into()), get_uptime(now));
    }
}
