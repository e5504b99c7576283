# history-13: a site that is cut off together with two relays resets its streams

Status: a limit of the reset table

Shown by a model tester on real processes, and known before as shortage-reset. The site and two of six relays were cut off from the rest for 8 s, and 4 of 4 streams were reset as `too_few_relays`.

**Why it stays.** Take two runs that agree until a moment. In one, the four other relays hang for good, and the reset is due within 5 s. In the other, all packets between the group and the rest are dropped for 8 s. The connector [dials the four itself](../reset-evidence.md), and gets no answer in either run.

Only the clients differ: in the first run they still reach the two relays. But they need not. A run in which the four relays hang and the clients are cut off, or are behind a firewall that allows only those four, gives the group exactly the bytes of the second. The table asks for the reset there too. A rule that waited for a client's heartbeat would therefore break that row, and in a large network the two relays still hear other clients. No path exists in either run.

**What holds.** `failure::ambiguity::a_partition_that_leaves_a_site_two_relays_looks_like_the_loss_of_all_other_hosts` runs both cases on one seed. The group sends records of the same sizes at the same times until the reset. After the partition, both ends of each stream have a reset, and a new stream works. With three relays in the group, `streams_survive_a_partition_that_leaves_an_endpoint_three_relays` loses none.

**Test.** `failure::leases::an_endpoint_that_a_partition_leaves_two_relays_resets_within_5_seconds` asserts the reset.
