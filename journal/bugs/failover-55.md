# failover-55: with a bandwidth limit, cdf109b clients do not fail over after a large update

Status: fixed

Found by a model tester of the relay's fixes. 169 of 456 interrupted streams had not resumed after 16 s.

**Cause.** The fix of lead-14-gossip.md paced the answer in which such a client gets both the update and the statuses.

**Fix.** Only separate updates wait for the limit.

**Tests.** The simulator's `bandwidth_limit::an_answer_to_a_query_without_an_update_window_does_not_wait`, which fails without the fix.

**Reruns.** `relay_matrix.py set=relay.bandwidth_limit=10Mbit relays=4 fault=SIGKILL old=client,fleet`: 447 streams resumed
within 1.3 s.

**Cost.** Updates to cdf109b clients can exceed the limit, as they did in that release.
