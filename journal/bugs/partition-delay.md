# partition-delay: a session can stay interrupted during a partition

Status: open

Simulator seeds 2000000000639 and 2000000001426, of 3,000. The connector has `relay_count = 1`, a region is cut off from the others, and
the client has an RTT of 700 ms. It has not resumed 31 s after the site's outage, although a path exists. No stream is reset.

**Cause.** In the first seed, the entry relay is the only one on its side that has the connector, and the client keeps building from it
to a last relay on the other side. The record that sends it to another entry lasts 3 s, about as long as one such build. In the second, the
client reaches the connector's side only at the connector's own relay, and leaves before it has a second entry there.

Of the next 4,000 seeds, five failed in the same way, and were not traced fully. Four have `relay_count = 1`, and three a short path,
where the limit is 10 s. Most reach the connector's side only at the connector's own relay.

**Test.** `failure::evidence::known_issues` in the simulator.
