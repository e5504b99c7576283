# history-2: a dead relay's old status turns a site's outage into connector_silent

Status: fixed

Found by a model tester on real processes. Relays that had only the replica failed with the site. When the replica returned 2 s before the streams' connector, 32 of 76 streams were reset at once.

**Cause.** The 30 s started with any status that listed a replica, however old, and the first new status of any relay confirmed them.

**Fix.** A period belongs to one relay. It starts with a status signed after the failure, and counts while that relay's last status is under 12 s old. So that the row keeps its time, a relay signs every 8 s for 45 s after a replica of one of its connectors goes missing.

**Cost.** About six more statuses from each such relay. With relays of a4364f9b, the reset can take two of their periods of 45 s longer.

**Tests.** `a_failed_relays_status_of_a_replica_resets_no_stream` and `a_silent_connector_resets_after_30_seconds_whenever_the_replicas_relays_last_signed` in `failure::evidence`.
