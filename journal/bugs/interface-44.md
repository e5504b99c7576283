# interface-44: `weir ping NAME.weir` says that a new service does not exist

Status: fixed

Found by a model tester of the clients and connectors. cdf109b has it too.

**How it showed.** 6 s after `apply`, an idle or embedded client answered that there was no such service. The bare name worked.

**Cause.** Only a name that can move made `ping` update the directory.

**Fix.** `ping` and `doctor` update it for every name. The library's `ping` fetches it for a service that it does not know.

**Failed attempts.** None.

**Test.** `interfaces::names::ping_uses_the_newest_directory`, which fails without the fix.

**Rerun.** `ping_new_service.py`: 6 of 6 pings succeed. For the same cause, a running and an embedded client measured a moved service's previous site, and no longer do.

**Cost.** One more round trip for `NAME.weir`, or up to 3 s without a network.
