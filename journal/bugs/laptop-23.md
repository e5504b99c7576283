# laptop-23: an opening flow drops its first datagrams beyond 68 KiB

Status: fixed

Found by a model tester.

**How it showed.** Up to the first 103 of 150 datagrams were lost on an idle network.

**Cause.** A flow got its memory budget only when the client's task attached it.

**Fix.** It has the budget from its creation.

**Cost.** None.

**Test.** `opening_flow_keeps_the_first_datagram_of_a_burst` in `networks::tun::flows`.
