# starved-beside-tcp: a lone transfer starves beside one CUBIC flow

Status: partly fixed

**Found by** a model tester of links.

**How it showed.** At an RTT of 220 ms a download got 0.7 of 5 Mbit/s, and almost nothing for 15 s. An upload at 600 ms got 2 to 3%.

**Cause.** Losses sent the link to the law for crowded links, its drains counted as service time, and Reno's growth met CUBIC's.

**Fix.** [A link's share beside TCP](../beside-tcp.md) has the rules, their gains and what stays open.

**Test.** `rate_control::competition`.
