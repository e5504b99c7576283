# links-7: replicas shared a site's link by connector

Status: partly fixed

**Found by** a model tester. Nine clients of one connector got half of the mean, and three of its replica 250%.

**Cause.** Each process has its own controller for the port, and both aimed at the same queueing delay, which any split satisfies.

**Fix.** [The target rises as a client's share falls](../port-competition.md), so one queue gives both the same share. A replica with a single
active link still takes more.

**Test.** `shared_port::clients_of_replicas_behind_one_link_get_equal_shares`.

**Cost.** A full port holds 10 to 35 ms of queue where shares are under 70 kB/s, instead of 4.
