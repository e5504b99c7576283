//! The times that the client and the connector share.

use std::time::Duration;

/// A dial that gets no answer fails after this time, which is the timeout of one step of the dialer.
pub(crate) const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// Assumed for a relay whose region has not been measured.
pub(crate) const UNKNOWN_RTT: Duration = Duration::from_millis(500);

/// How long an acknowledgement waits for data to travel with, since alone it costs a cell. A reported
/// `confirmed_offset` is therefore at most 2 RTT + 200 ms old.
pub(super) fn get_ack_delay(rtt: Duration) -> Duration {
    rtt + Duration::from_millis(170)
}
