# site-10: a UDP flow's byte counts include its framing

Status: fixed, except across an upgrade from 0.3.0

Found by a model tester.

**How it showed.** The record had 1,200 bytes for 100 datagrams of 10.

**Cause.** It took the stream's offsets, which count two bytes for each datagram.

**Fix.** The driver counts the framing, and the record subtracts it. The handover's supplement carries those counts to a successor. A process of 0.3.0 has not counted its datagrams, so its framing stays in the row.

**Test.** `access_record_counts_the_datagrams_of_a_flow_without_their_framing` and `access_record_omits_the_framing_from_before_upgrades` in `networks::tun::flows`.
