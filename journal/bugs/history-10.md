# history-10: a quiet session's lease ended early at the client and late at the connector

Status: fixed

**Found by** a model tester. With a lease of 10 s, the streams of a client that had been idle for 28 s were reset after 9.7 s there, and after up to 13.3 s at the connector.

**Cause.** A lease ends 2 s after its time, which covers a failure that is dated up to 2 s too early. A quiet link's heartbeat was 2.5 s.
The connector assumed that the relay had noticed within 3.2 s, and it took up to 4.7 s.

**Fix.** The quiet heartbeat is at most 2 s. The relay reports such a client exactly at its deadline, 4 s after the last byte, and the
connector assumes that for an unused session. On a long path the client moves its date by half an RTT, so that a lease never ends early.
It can then end that much late.

**Cost.** A quarter more heartbeats on a quiet link.

**Test.** `failure::silence::the_lease_of_a_quiet_stream_ends_within_2_seconds_after_its_time_at_both_ends` in the simulator.
