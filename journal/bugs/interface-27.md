# interface-27: a refusal becomes a timeout during a large directory update

Status: partly fixed

**Found by** a model tester of the routing fixes. A stream to a service that was down got SOCKS5 code 5 after 12 s at 128 kbit/s, and code 6 after 30 s at 48 kbit/s. The fix of [data-5](data-5.md) had caused it.

**Cause.** The refusal waited for the newest directory, which might add a replica, and the open timeout discarded its reason.

**Fix.** An entry relay's answer has the statuses of the site's connectors. If the client knows them all, a connector's failure to reach the service is final without the update (client/lookups.rs). A refusal that waits keeps its reason. An unknown name or an offline site still waits, because the update may move the service.

**Test.** The simulator's `routing::a_refusal_does_not_wait_for_an_update_that_adds_no_replica` fails without the fix. `routing::a_refusal_waits_for_an_update_that_adds_a_replica` has the case that must wait.

**Rerun.** `tests/known-issues/streams/open_cases.py case=large_update`: the slowest refusal took 12.5 s before and 2.1 s after. With `rate=48000` it took 30.0 s and 5.3 s, which still exceeds the script's 5 s.

**Cost.** One status query for each such refusal during an update.

**Still open.** With later changes merged, the first refusal took 6.2 to 7.8 s at 128 kbit/s, in 13 of 13 runs. That stream needs a new circuit to the replica and two attempts at each connector, and each round trip waits about 0.5 s behind the update's smallest window of 8 KiB. That window also fills the script's queue: with one ten times as deep, the refusal took 4.8 s instead of 7.6 s. A smaller window was not tried. Its case in tests/known-issues allows 10 s.
