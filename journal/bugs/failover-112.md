# failover-112: streams leave a recovered service whose name also has an address without a route

Status: fixed

Found by a model tester of the routing fixes. The fix of [failover-101](failover-101.md) caused it.

**How it showed.** After a restart of 0.5 s, 500 of 500 streams waited over 5 s at a replica whose target was silent. The service had an IPv6 address too, and the connector had no IPv6 route.

**Cause.** The connector kept the last address's error, which hid the refusal at the first, and so took the service for unresponsive.

**Fix.** A refusal outranks another address's error, unless that took over 1 s (targets/connect.rs of weir-endpoint).

**Failed attempts.** None.

**Test.** `targets::connect::tests::address_without_a_route_does_not_hide_the_refusal_of_another` fails without the fix.

**Rerun.** The tester's `dual_stack_refusal.py` passes, also with `delay=6`, and so does the script of failover-101.

**Cost.** None known.
