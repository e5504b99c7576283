//! The times that the client and the connector share.

use std::time::Duration;

/// Counted from the failure, not from its detection. The rest of the promised 5 s covers timers and the teardown's trip.
pub(crate) const RESUME_TIMEOUT: Duration = Duration::from_millis(4500);
/// The time that a client needs to dial and build again, which takes 7 round trips, over a satellite link.
pub(crate) const RECONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// Long enough to discover a proxy over a satellite link.
pub(crate) const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// Assumed for a relay whose region has not been measured.
pub(crate) const UNKNOWN_RTT: Duration = Duration::from_millis(500);
