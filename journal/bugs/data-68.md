# data-68: a second name server's record replaces an alias that does not resolve

Status: fixed

Found by a model tester of the clients and connectors. The fix for [failover-117](failover-117.md) had brought back this part of [data-67](data-67.md).

**How it showed.** The first server returned an alias whose target failed, and the second, with another view, had an address under the alias's name. 50 of 50 streams reached that other host. cdf109b does the same.

**Cause.** Later servers were asked for the search name, and any address that they gave counted.

**Fix.** A later server's addresses count only if its aliases lead through the same target. An alias of itself is its own target, so any address replaces it.

**Failed attempts.** Asking later servers for the target caused [data-69](data-69.md).

**Test.** `networks::targets::later_server_without_the_alias_does_not_replace_it`, which fails without the fix.

**Rerun.** All 50 streams of the finder's script reach the right host. The scripts of data-65 (15 cases), data-67 (60) and failover-117 (2) hold.

**Cost.** As with glibc, a connector with no known address refuses streams while the alias fails, even if a later server has the right address without an alias.
