//! A link for unit tests of what is sent on it.

use std::time::Duration;

use weir_directory::Role;

use super::{LinkId, LinkOptions, LinkTable, Peer, Tuning, credit::CreditPolicy};
use crate::Instant;

/// Returns a client's table, and its one link to a relay.
pub(super) fn create_unpaced_link<T: Copy>(now: Instant) -> (LinkTable<T>, LinkId) {
    let mut table = LinkTable::for_client();
    let peer = Peer { name: "peer".parse().unwrap(), role: Role::Relay, signed_credential: None };
    let options = LinkOptions {
        credit: CreditPolicy::for_endpoint(),
        heartbeat_interval: Duration::from_secs(1),
        silence_grace: Duration::ZERO,
        max_gossip_size: 0,
        tuning: Tuning { pacing: false, ..Tuning::default() },
    };
    let id = table.accept(now, peer, options, (0, 1));
    (table, id)
}
