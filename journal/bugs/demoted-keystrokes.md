# demoted-keystrokes: in an overload, a typist gets no echo for a minute

Status: fixed

**Found by** a model, [at five times the load](../beyond-target.md), where over 1% of the keystroke streams stayed minutes behind. `scenarios/packet-limit.toml` shows it in the simulator.

**How it showed.** A stream of five keystrokes a second got no byte for 20 to 70 s, without an interruption, while its neighbors' took 3 s.

**Cause.** The lanes told keystrokes by their size: one cell, with at most 2 KiB unsent or in flight. At an RTT of seconds one batch joins more than that, and so does the echo of
what an outage has held up. Those bytes took a paced lane, behind the session's replies and at a share of a few packets a second, and all later keystrokes waited for them.

**Fix.** `endpoint/session/typing.rs` tells keystrokes by their rate: 1 KiB/s for a stream and 2 KiB/s for a session, with 8 KiB saved. Such a backlog is never demoted.

| Keystroke p99 40 to 60 s after the crowd's last request, s | Seeds |
|---|---|
| Before | 72, 66, 55 |
| With [the relays' marks](packet-collapse.md) | 50, 54 |
| Typed bytes are exempt from the limits of size, but not from a full batch | 4, 27 |
| From all, with 4 KiB saved. Echoes after an outage of 15 s exceed that | 3, 4, 4, 72, 63, 28 |
| **With 8 KiB saved** | 4.2, 4.1, 4.4, 4.1, 4.7, 4.8 |

**The first form let an outage fill the lane.** A tester cut off a client with ten writers of 200 B/s for 40 s. Their 80 kB then left unpaced, and at 128 kbit/s new keystrokes waited 8 to 19 s instead of 2 to 4.
The session's allowance now grows only as the far end answers. They then waited 4.1 to 5.3 s in three runs.

**Cost.** A session can add 2 KiB/s and one burst of 8 KiB to the unpaced traffic.

**Test.** `packet_limit::the_response_to_full_hosts_adds_little_load_and_strands_no_keystrokes` in `weir-sim`. Without the fix its slowest keystroke takes 59 to 66 s, and with it 21 to 25.
