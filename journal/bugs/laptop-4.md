# laptop-4: behind a stateful firewall, a late reply to a half-closed connection never arrives

Status: fixed

Found by a model tester.

**How it showed.** A reply 85 s after the application's FIN brought no data, EOF or reset.

**Cause.** Connection tracking forgets that state after 60 s, which was also the interval of the mirror's keepalive probes.

**Fix.** A mirror probes every 20 s.

**Cost.** Three times as many probes, all within the computer. A client that is stopped for 42 minutes instead of 2 hours may find its mirrors ended. One that is stopped for over 40 s loses the firewall's entry, which [the helper restores](clients-8.md).

**Test.** `slow_reader_and_half_closed_connection_lose_nothing` in `networks::tun::connections`.
