# scale-2: in an isolated region, clients reset the streams of a working connector

Status: fixed

Found by a model tester with 1,200 clients. Those that reconnected into a region without links to the others reset 2 to 9% of the streams as `connector_silent`.

**Cause.** The entry relay saw a replica and not the session's connector. It counted as cut off only if it reached no connector of the site, so the client tried no other region.

**Fix.** An entry is cut off if it does not reach the session's own connector. Both rows about the connector also wait for a [check](../reset-evidence.md) of the relays that no entry reaches.

**Test.** `failure::evidence::streams_survive_random_partitions_between_relays_with_outages` in the simulator.
