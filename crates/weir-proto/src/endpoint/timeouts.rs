//! The times that the client and the connector share.

use std::time::Duration;

/// Long enough to discover a proxy over a satellite link.
pub(crate) const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// Assumed for a relay whose region has not been measured.
pub(crate) const UNKNOWN_RTT: Duration = Duration::from_millis(500);

/// How long an acknowledgement waits for data to travel with, since alone it costs a cell. A reported
/// `confirmed_offset` is therefore at most 2 RTT + 200 ms old.
pub(super) fn get_ack_delay(rtt: Duration) -> Duration {
    rtt + Duration::from_millis(170)
}
