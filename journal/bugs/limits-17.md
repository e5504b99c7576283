# limits-17: 3% loss on a link is not reported

Status: fixed

Found by a model tester of relay. No relay reported it in 30 s, and the control with one worker failed too in later runs.

**Cause.** There were two. Only the first worker measured links. And loss was inferred from late paced records, which a retransmission on a
short path does not cause.

**Fix.** Every worker shares its links' samples with the first. On Linux, a relay also reads the retransmissions of its links to relays and
connectors from `TCP_INFO` once a second, less those that DSACK shows to be needless.

**Tests.** `faults::link_loss`, which fails on the binary of cdf109b.

**Reruns.** `relay/loss_on_other_workers.py`: reported in 29 of 30 s.

**Cost.** One system call a second for each connection of a server link that has bulk connections. Losses at a full queue count too.
