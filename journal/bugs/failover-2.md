# failover-2: a NAT's new address resets streams on a long path

Status: fixed

Found by a model tester of transport. At 800 ms the client reset its streams while it was building the new circuit.

**Cause.** The hold was 4.5 s at any RTT, unless the same relay answered a new dial, and that relay was in backoff.

**Fix.** A closed link is no evidence that no path exists. See [the rule](failover-1.md), which also has the cost.

**Test.** `failure::roaming::a_stream_survives_a_new_nat_address_at_any_rtt` in the simulator, from 20 to 1,500 ms. It failed before the fix.

**Rerun.** `transport/nat_change_resets_streams.py`: 0 of 12 lost.
