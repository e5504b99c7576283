//! The times that the client and the connector share.

use std::time::Duration;

use crate::{Instant, wire::Teardown};

/// Counted from the failure, not from its detection. The rest of the promised 5 s covers timers and the teardown's trip.
pub(crate) const RESUME_TIMEOUT: Duration = Duration::from_millis(4500);
/// The time that a client needs to dial and build again, which takes 7 round trips, over a satellite link.
pub(crate) const RECONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// Long enough to discover a proxy over a satellite link.
pub(crate) const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// Assumed for a relay whose region has not been measured.
pub(crate) const UNKNOWN_RTT: Duration = Duration::from_millis(500);
/// A killed process closes its sockets only after its memory is freed, which takes this long on a busy host.
pub(crate) const CLOSE_DELAY: Duration = Duration::from_millis(400);

/// Returns the earliest time of the failure that `teardown`, which arrived at `now`, reports.
pub(crate) fn estimate_failure_time(now: Instant, teardown: &Teardown) -> Instant {
    now - teardown.silence().max(CLOSE_DELAY)
}
