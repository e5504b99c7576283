# fin-timeout-reset: a test's plain close became a reset

Status: fixed in the test

**Found by** CI, in one of three runs. `stream_completes_after_a_close_although_the_other_end_stays_open` had one stream reset as `application_reset`, 2 s after its service's close and without any data.

**Cause, inferred and not reproduced.** If the acknowledgement of a FIN meets an orphaned socket that is still locked, Linux starts the keepalive timer instead of TIME-WAIT, and sends a reset when
`tcp_fin_timeout` ends. The test sets that to 1 s. The connector cannot tell such a reset from the service's own, and passes it on. So the race can also reset a real stream, as it would with plain TCP.

**Fix.** This test and the next close with `SO_LINGER`, so the FIN is acknowledged before the socket is an orphan. Their assertions are unchanged.
