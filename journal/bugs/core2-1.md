# core2-1: an upgrade forgets the lease of an owed End

Status: fixed

Found by a model tester on real processes, as a case that [history-6](history-6.md) missed. The network's lease was 5 s and the service's an hour. A stream completed at the connector as its client went offline, and the connector was upgraded. The client returned after 31 s, and reset the stream as `stream_unknown`.

**Cause.** The snapshot had only the session's lease.

**Fix.** While an `End` is unacknowledged, the snapshot has the longer of the two, and the successor holds the session for it. The format is unchanged, so an upgrade from a4364f9b still forgets it.

**Test.** `failure::upgrade::an_upgrade_keeps_the_lease_of_a_service_whose_stream_has_ended` in the simulator.
