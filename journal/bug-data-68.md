# data-68: a second name server's record replaces an alias that does not resolve

Status: fixed

Found by a model tester of the clients and connectors. The fix for [failover-117](bug-failover-117.md) had brought back this part of [data-67](bug-data-67.md).

**How it showed.** The first server returned an alias whose target failed, and the second, with another view, had an address under the alias's name. 50 of 50 streams reached that other host. cdf109b does the same.

**Cause.** Later servers were asked for the search name, and any address that they gave counted.

**Fix.** They are asked for the alias's target. If the aliases form a loop, that can still be the search name.

**Test.** `networks::targets::later_server_resolves_the_target_of_an_alias_and_does_not_replace_it`, which fails without the fix.

**Rerun.** All 50 streams of the finder's script reach the right host. The scripts of data-65 (15 cases), data-67 (60) and failover-117 (2) hold.

**Cost.** None.
