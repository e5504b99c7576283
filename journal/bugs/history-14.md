# history-14: a connector that pauses for 40 s beside a replica loses its streams

Status: a limit of the reset table

Shown by a model tester on real processes, and known before as silent-connector. 4 of 4 streams were reset as `connector_silent` after 32 s.

**Why it stays.** The table resets a silent connector's streams after 30 s beside a replica, so that applications reconnect when its host has died. A host that is suspended or cut off for 40 s, and one that has lost power, both send nothing for those 30 s. No observation separates them before the return.

A stopped process differs, since its kernel still acknowledges the relays' pings. But so does that of a process that hangs for good, or a proxy in front of a dead host, and the row is for those too. It was not built.

**What was done.** The row now needs a replica that has really been attached throughout ([history-2](history-2.md)), and a check that no other relay has the connector ([scale-2](scale-2.md)).

**What holds.** `failure::ambiguity::a_connector_that_is_cut_off_beside_a_replica_looks_like_one_without_power` runs both cases on one seed. All other hosts send records of the same sizes at the same times until the reset. After the return, both ends of each stream have a reset, and a new stream works. Without a replica, `streams_survive_10_minutes_without_their_site` loses none.

**Test.** `failure::leases::a_silent_connector_beside_a_replica_resets_after_30_seconds_and_new_streams_do_not_wait` asserts the reset.
