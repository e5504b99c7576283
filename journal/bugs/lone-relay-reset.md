# lone-relay-reset: a starved client that hears one isolated relay resets its streams

Status: fixed

Seen at [full size](../full-size.md), where 13 streams were lost among 60 working relays.

**Cause.** The dials that would refute the relay's report had a second, however late the client was. An interim rule suspended the row for 13 s after a stall.

**Fix.** Under [the rule on evidence](../reset-evidence.md), a stall invalidates the dials and answers before it, and a queue lengthens the check. The interim rule is deleted.

**Test.** `failure::leases::a_starved_client_keeps_its_streams_while_its_entry_relays_are_cut_off_from_the_others` in the simulator.
