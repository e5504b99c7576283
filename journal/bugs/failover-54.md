# failover-54: one refused connect sends streams to a replica that is down

Status: fixed

**Found by** a model tester of the routing fixes. 244 of 500 streams timed out. The fix of [failover-35](failover-35.md) had caused it.

**Cause.** A connect that failed at once made the connector refuse further streams, and the last replica had to try them although it was unhealthy too.

**Fix.** A connector keeps trying a service whose last connect failed at once. If one connector has refused as unhealthy, the last may too, and the stream then returns to them in the original order.

**Test.** The simulator's `routing::a_stream_does_not_leave_its_connector_for_an_equally_unhealthy_replica` fails without the fix.

**Rerun.** The testers' `recovered_service_skipped.py` and `unhealthy_replica_keeps_streams.py` hold: 500 of 500 in each.

**Cost.** One more round trip if all replicas are unhealthy.
