# interface-27: a refusal becomes a timeout during a large directory update

Status: partly fixed

**Found by** a model tester of the routing fixes. A stream to a service that was down got SOCKS5 code 5 after 12 s at 128 kbit/s, and code 6 after 30 s at 48 kbit/s. The fix of [data-5](data-5.md) had caused it.

**Cause.** The refusal waited for the newest directory, which might add a replica, and the open timeout discarded its reason.

**Fix.** An entry relay's answer has the statuses of the site's connectors. If the client knows them all, a connector's failure to reach the service is final without the update (client/lookups.rs). A refusal that waits keeps its reason. An unknown name or an offline site still waits, because the update may move the service.

**Test.** The simulator's `routing::a_refusal_does_not_wait_for_an_update_that_adds_no_replica` fails without the fix. `routing::a_refusal_waits_for_an_update_that_adds_a_replica` has the case that must wait.

**Rerun.** `tests/known-issues/streams/open_cases.py case=large_update`: the slowest refusal took 12.5 s before and 2.1 s after. With `rate=48000` it took 30.0 s and 5.3 s, which still exceeds the script's 5 s.

**Cost.** One status query for each such refusal during an update.

**Later results.** With other changes merged, the first refusal took 6.2 to 7.8 s at 128 kbit/s, in 13 of 13 runs, since each round trip waited about 0.5 s behind the update's smallest window of 8 KiB. At a4364f9b the slowest took 2.0 to 2.8 s in six runs; which change did that was not determined. While a client [fetched only its own services](../client-services.md), and might not use the new ones, the slowest refusal took 1.2 to 1.4 s at 128 kbit/s and 1.9 to 2.1 s at 48 kbit/s, in three runs each.

**Still open.** With all services, the slowest took 2.4 to 2.5 s in two runs at 128 kbit/s, and 4.0, 4.3 and 8.4 s at 48 kbit/s. A smaller window was not tried. Its case in tests/known-issues allows 10 s.
