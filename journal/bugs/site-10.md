# site-10: a UDP flow's byte counts include its framing

Status: fixed, except across an upgrade

Found by a model tester.

**How it showed.** The record had 1,200 bytes for 100 datagrams of 10.

**Cause.** It took the stream's offsets, which count two bytes for each datagram.

**Fix.** The driver counts the framing, and the record subtracts it. After a connector's upgrade, the counts still include the framing from before it: the handover's format has no room for them, and version 0.3.0 refuses a longer one.

**Test.** `access_record_counts_the_datagrams_of_a_flow_without_their_framing` of the `networks` tests.
