# failover-42: parallel `weir connect` commands replace each other's links

Status: fixed

Found by a model tester of clients. With no fault, 8 to 10 of 40 commands were cut.

**Cause.** Each command has its own links. The 17th replaced a link in use, whose process dialed again and replaced the next.

**Fix.** A link over the limit replaces only one without circuits or one that does not answer. Otherwise it is refused for 0.5 s and the
others are pinged, so a client with a new address gets in on a later dial. Refusal alone would fail the later commands, so the default limit
is 256. Beyond 16, an identity's links must leave an eighth of the budget.

**Tests.** The simulator's `limits::a_link_over_the_limit_replaces_one_with_circuits_only_if_that_does_not_answer`, which fails without the
fix.

**Reruns.** `clients/parallel_connects_evict_links.py`: 40 of 40 complete, with no interruption.

**Cost.** A changed default. A client at its limit needs a second dial after a change of address.
