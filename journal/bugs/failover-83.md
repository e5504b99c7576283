# failover-83: a stopped relay's status sends new streams to a stopped connector

Status: fixed

**Found by** a model tester of core. A relay stopped, one replica restarted, and the other stopped. New streams failed although the first replica was healthy.

**Cause.** The relay's last status listed the stopped connector, so it stayed a candidate. It outranked the healthy replica, which had a penalty from its restart.

**Fix.** A connector ranks last if only relays that are draining, or that the entry cannot reach, list it (client/builder.rs). A refusal does not wait for a replica that only draining relays list.

**Test.** The simulator's `routing::the_status_of_a_stopped_relay_sends_no_stream_to_a_stopped_replica` fails without the fix.

**Rerun.** The tester's `dead_replica_selected.py`: 12 of 24 requests failed before the fix, and 1 of 24 with kills instead of drains. None failed after it.

**Cost.** None known.
