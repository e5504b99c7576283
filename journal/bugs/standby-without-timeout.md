# standby-without-timeout: a connector that hangs during its upgrade keeps clients from its replica

Status: fixed

**Found by** a model tester. The old process was paused once the new one had started. Of 45 opens, 10 to 24 took over 5 s, and some failed, although a replica ran.

**Cause.** The standby kept the connector attached at its relays, served no handshake, and waited for the handover without a timeout.

**Fix.** It exits 5 s after it has reported that it is ready.

**Test.** `faults::upgrade::a_successor_ends_if_the_old_process_hangs_before_the_handover`.
