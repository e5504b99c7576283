# failover-47: a 35 s outage of the service's link resets a stream with data in flight

Status: fixed

Found by a model tester of the fixes to the local interfaces.

**How it showed.** A stream that had been idle for 27 s was reset 33 s into the outage. The fix of [failover-27](failover-27.md) caused it.

**Cause.** The 60 s were counted from the service's last segment, so they included idle time.

**Fix.** They are counted from the first check that finds an unanswered retransmission or probe.

**Failed attempts.** None.

**Test.** `local_socket::tests::idle_time_before_a_write_does_not_count_toward_the_timeout`, which fails without the fix.

**Rerun.** `short_service_outage.py` holds. `connector/vanished_host_with_data.py` holds, with the reset after 61.0 s.

**Cost.** 16 bytes for each stream. A host that vanishes just before an idle time and a write is found after up to 90 s. Keepalive still ends an idle stream 30 to 60 s into an outage.

**Later.** The timeout and its test were removed, since a stream must survive what plain TCP does. See [shrunken-window-outage](shrunken-window-outage.md).
