# data-59: a reset after a half-close never reaches a service that has stopped reading

Status: partly fixed

Found by a model tester of the clients and connectors. The fix of [data-1](data-1.md) caused it.

**How it showed.** An application wrote 200,000 bytes, half-closed, and reset or was killed. 200 s later the stream still had its `max_streams` slot. After EOF and SIGHUP, `weir connect` was still running too.

**Cause.** No failure after a FIN started the flush timeout, because it can follow a clean close. And after SIGHUP the command waited for the stream's report, which follows the flush.

**Fix.** A client starts the flush if the reset answered neither a keepalive probe nor a FIN, so that it is the application's own. A socket shows that only on Linux. After SIGHUP, the command waits 3 s for the report, and otherwise prints its last `confirmed_offset`.

A connector still delivers a response whose FIN it has to any paused reader, because a firewall's reset of a half-closed connection looks like the service's.

**Failed attempts.** None.

**Test.** `interfaces::tunnels::reset_after_a_half_close_reaches_a_service_that_never_reads_and_waits_for_one_that_pauses` and `interfaces::commands::hangup_ends_connect_although_the_service_is_still_reading_its_input`. Both fail without the fix. `tunnels::known_issues::reset_after_a_services_fin_reaches_an_application_that_never_reads` shows the remainder.

**Rerun.** `reset_after_fin_never_arrives.py` gives resets after 34 s, and `hangup_beside_stalled_service.py` exits after 5 s. The four scripts of data-1 hold.

**Cost.** After such a reset, a service that pauses for the whole flush timeout loses the rest of the upload, as without the half-close. After SIGHUP, an embedded client discards the input that the service has not accepted within 5 s.
