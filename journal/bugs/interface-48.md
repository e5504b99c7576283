# interface-48: with three connectors, a silent service gives a reset instead of a refusal

Status: fixed

Found by a model tester of the clients. cdf109b has it.

**How it showed.** After 30 s, HTTP got 502 "It may have carried out the request" instead of 504, and SOCKS5 with early data got a reset instead of code 6.

**Cause.** Each connector used its whole `connect_timeout`. The client's open timeout ended during the third attempt, whose result it could not know. A long `connect_timeout` has the same effect with fewer connectors.

**Fix.** `Open` has the time that is left until 2 s before the open timeout, and the connector refuses the stream then. The client starts no further attempt from that time on.

**Failed attempts.** With the new field alone, an attempt whose circuit was ready only after 28 s still ended in a reset at an RTT of 700 ms.

**Test.** The simulator's `routing::a_stream_to_a_silent_service_is_refused_within_the_open_timeout_at_any_replica_count` fails without the fix.

**Rerun.** The tester's `silent_service_refusal.py` passed twice, and also with `connectors=5` and with `delay=0`. Each refusal came after 28.0 s.

**Cost.** Three more bytes in each `Open`, which an earlier connector ignores. A service has 28 s instead of 30 to accept. A connector that does not answer at all still causes a reset.
