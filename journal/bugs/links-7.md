# links-7: replicas shared a site's link by connector

Status: partly fixed

**Found by** a model tester. Nine clients of one connector got half of the mean, and three of its replica 250%.

**Cause.** Each process has its own controller for the port, and both aimed at the same queueing delay, which any split satisfies.

**Fix.** [The target rises as a client's share falls](../port-competition.md), so one queue gives both the same share. A replica with a single
active link still takes more.

**Test.** `shared_port::clients_of_replicas_behind_one_link_get_equal_shares`. `shared_port::known_issues::clients_of_three_replicas_behind_a_slow_link_usually_get_equal_shares` bounds the rest: in 6 of its 16 seeds, the slowest of nine clients gets 44 to 64% of the mean.

**Cost.** A full port holds 10 to 35 ms of queue where shares are under 70 kB/s, instead of 4.
