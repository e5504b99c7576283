//! The times that the client and the connector share.

use std::time::Duration;

/// A failover ends within this time of the failure. The rest of the promised 5 s covers timers and the teardown's trip.
pub(crate) const RESUME_TIMEOUT: Duration = Duration::from_millis(4500);
/// The time that a client needs to dial and build again, which takes 7 round trips, over a satellite link.
pub(crate) const RECONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// A killed process closes its sockets only after its memory is freed, which takes this long on a busy host.
pub(crate) const MIN_DETECTION_DELAY: Duration = Duration::from_millis(400);
/// Relays close a silent link between them within this time. A teardown that claims more cannot shorten a lease further.
pub(crate) const MAX_DETECTION_DELAY: Duration = Duration::from_millis(3600);
/// Behind a long queue, an endpoint notices a silence later than that. Its own measurement counts up to this time.
pub(crate) const MAX_MEASURED_SILENCE: Duration = Duration::from_millis(4400);
/// A session may be quiet after this long without use. By then an idle heartbeat has checked the links of its standbys.
pub(crate) const QUIET_DELAY: Duration = Duration::from_secs(28);
/// Assumed for a relay whose region has not been measured.
pub(crate) const UNKNOWN_RTT: Duration = Duration::from_millis(500);

/// How long an acknowledgement waits for data to travel with, since alone it costs a cell. A reported
/// `confirmed_offset` is therefore at most 2 RTT + 200 ms old.
pub(super) fn get_ack_delay(rtt: Duration) -> Duration {
    rtt + Duration::from_millis(170)
}
