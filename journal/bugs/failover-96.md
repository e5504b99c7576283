# failover-96: beside a dead region and a stopped replica, a refusal takes up to 8 s

Status: open

Found by a model tester of the failover fixes. The fix of [failover-92](failover-92.md) caused it.

**How it showed.** At an RTT of 600 ms, `service_down` came after up to 7.6 s instead of 1.2 s, in 3 of 3 runs. The reason was right.

**Cause.** Once the only attached replica has refused, the client takes a third of the relays being unreachable for a partition, and tries other entries.

**No fix was built.** From one entry, a dead region looks like a long partition with a healthy replica behind it. The earlier fix stays, because without it such streams fail after 30 s.

**Test.** The simulator's `routing::known_issues::a_refusal_beside_a_dead_region_is_prompt_over_a_satellite_link` is an expected failure. Its assertion holds if the region stays up.
