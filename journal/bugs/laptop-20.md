# laptop-20: a full flow table evicts the flows that wait for a reply

Status: fixed

Found by a model tester.

**How it showed.** At 400 queries a second from new sockets, 70 to 85 replies were lost.

**Cause.** A flow that had received a datagram since the last sweep outranked every other, so the newest flow was the first to go.

**Fix.** One time of last use, for both directions, decides.

**Cost.** A clock read for each received datagram.

**Test.** `full_table_replaces_the_idlest_flow_and_not_one_that_waits_for_its_reply` in `networks::tun::flows`.
