# partition-delay: a session can stay interrupted during a partition

Status: partly fixed

**Found by** a model developer, in the simulator's partition seeds: 6 of the first 7,000. A session had not resumed 10 s and 30 round trips after the last fault, although a path existed. No stream was reset.

**Cause.** In five of them the connector has `relay_count = 1`, and its region is cut off from the others. The client had up to eight links, took turns among entry relays that had all reported
that relay unreachable, and dialed no further one. A link to the connector's own relay did not help, since the entry cannot be the last relay. Nothing asked whether an entry has a path to this session's connector.

**Fix.** An urgent build now asks that. If its entry has none, it takes a link in the region of one of the connector's last relays, and dials one if there is none.

**Still open.** In seed 2000000004672, ten relays of one region lose all their links, also to each other, and the connector is attached to several of them. Each build finds one more at the cost of a dial's timeout,
and the session misses its 10 s.

Seed 4672 now passes, by a change of timing. Of 20,000 further partition seeds, five failed. One was [forgotten-isolation](forgotten-isolation.md). 2000930015979, 2000930055447, 2000930077186 and 2000930079871 were not traced to a cause.

**Test.** `failure::evidence::a_client_dials_the_region_of_its_connectors_only_relay_during_a_partition` in the simulator, and `known_issues::a_session_resumes_within_10_seconds_while_a_partition_leaves_a_path` for those four seeds, which fail at afa9a0df.

A further cause showed in seed 2000000000639 after a change of timing. The links of a relay check displaced the client's only link on the connector's side, so it missed
the connector's return. The links that a check starts from now stay as long as its own.
