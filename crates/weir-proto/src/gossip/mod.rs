//! The parts of spreading the directory and the statuses that relays share with clients and connectors.

mod synchronization;

use std::time::Duration;

use weir_directory::{Directory, StatusTable};

pub(crate) use self::synchronization::{MAJORITY_DELAY, Synchronization};
use crate::{Instant, wire::Gossip};

pub(crate) const MAX_GOSSIP_SIZE: usize = 64 << 20;
pub(crate) const STATUS_REFRESH_INTERVAL: Duration = Duration::from_secs(45);

pub(crate) fn get_uptime(now: Instant) -> Duration {
    now - Instant::ZERO
}

/// Stores the statuses of a gossip that are new and authentic.
pub(crate) fn insert_statuses(table: &mut StatusTable, directory: &Directory, gossip: &mut Gossip, now: Instant) {
    for (signed, age_ms) in gossip.statuses.drain(..) {
        table.insert_answer(directory, signed, Duration::from_millis(age_ms.into()), get_uptime(now));
    }
}
