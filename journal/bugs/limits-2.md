# limits-2: a directory update makes a full relay close its links

Status: fixed

Found by a model tester of relay. After an update of 100 kB, 660 of 1,772 streams were reset.

**Cause.** A gossip above 64 KiB had to leave an eighth of the budget and its own size free, which a full relay never has, and the failure
closed the link. A connector's separate gossip budget had the same rule.

**Fix.** When the budget is short, one gossip at a time may grow beside it, like the directory that it becomes. It must start with a validly
signed head that is newer than the relay's. Any other gossip that finds no memory is discarded, and `GossipRequest` has a relay repeat it.
Only a gossip without an update that exceeds 7/16 of the limit still closes its link, since it could never fit. Refusing the update until
memory is free was rejected, because idle clients keep a relay full for hours.

**Tests.** The simulator's `full_relay::updates_of_any_size_pass_full_relays_and_close_no_link` and `a_discarded_update_is_requested_again`.
Both fail without the fix.

**Reruns.** `relay/full_relay_directory_update.py`: 0 of 1,612 streams interrupted. With `limit_mib=64 idle_clients=1500 uploads=1500
ramp=10`: 0 of 3,003. With `limit_mib=4 idle_clients=300 uploads=300 ramp=5 services=8000`: 0 of 603.

**Cost.** A new frame, which cdf109b skips. While a relay is behind, a compromised relay or connector can make it hold up to 64 MiB beside
the limit, and can keep larger updates of other neighbors out until the controller's arrives or its link closes. A connector does not repeat
a discarded status before its next one; that needs an entirely exhausted budget and a status above 1 KiB.
