# How many TCP connections a link has

**Decision: one for keystrokes, one for paced records, and up to 11 of those while packets are lost.** On a link of 5 Mbit/s and 80 ms
with 1% loss, one Reno connection can carry about 35% of the capacity by the square-root law. Several carry 79 to 83% on real sockets, and
77 to 81% with CUBIC forced on all of them, as on a system that offers no choice. The earlier design needed BBR for its 80%.

## Several connections under one rate

Records are numbered, and the receiver restores their order in memory that link credit has already reserved. That also gives a loss
signal that needs no system call: a record that is missing after a later one has arrived on another connection.

- The sender follows each kernel's window with Reno's rules and stays within it, so a late record is a lost one. When the windows
  together are the limit, it asks for twice as many connections.
- It uses only as many as its window needs, because a connection with one packet in flight recovers only by a timeout.
- A lossless link keeps one, and copies nothing. Its first loss shows only as a delay of an RTT, which dials three.
- An idle link retires the others. Without that, a relay's descriptors did not return to their idle count.
- Bulk connections use Reno, whose slow start pacing does not end early. The interactive one asks for CUBIC: with Reno the median keystroke
  on the lossy ship took 786 to 810 ms, and with CUBIC 714 to 729, though other things changed between those runs.
- The eighth and later connections ask for BBR, for paths beyond seven Reno windows. I have not measured what that gains.

The cost is a TLS handshake per connection, and three round trips before it carries anything.

The limit was 15, and traces on real sockets showed it reached on a policer within a second and for 30 KB replies beside CUBIC. Seven
handshakes at once also overflowed the policer. A link now asks only during a transfer, never under a cap, and for at most one connection
per four packets of its window. Dials are 20 ms apart. Above 250 ms of RTT it asks without waiting for a loss, which raised the lossless
ship from 79 to 82% in the simulator, together with other changes.

The keepalive was unanswered padding, so a connection that failed while idle was found only by the next transfer. It is now an empty paced
record, which the stall rule covers. A transfer within 20 s of the failure can still meet it.

# One connection or two

## Problem

TCP delivers in order. On one connection, a lost packet of a download holds up every keystroke behind it for a round trip, and a download sends a hundred packets for each keystroke. At 0.1% loss and 20 Mbit/s that is 1.7 stalls a second, so about a tenth of all keystrokes wait.

## Options

1. **One connection.** `bulk_connection = false`. Pacing keeps the kernel's send queue short, so without loss it should be as good.
2. **A second connection for bulk cells**, dialed after 32 of them. It costs a TLS handshake, a socket at each end and a second slow start: on the ship, about 3 s below full rate.

## In the model

`link/congestion/tests/`, 20 Mbit/s and 60 ms, median of 8 seeds. The delay is the queue plus the wait behind lost bulk packets. A keystroke's own loss is the same in both designs and is left out.

| Loss | One connection, p99 | Its utilization | Two connections, p99 | Their utilization |
|---|---|---|---|---|
| 0.1% | 57 ms | 98% | 4.0 ms | 98% |
| 1% | 64 ms | 74% | 4.8 ms | 98% |
| 1%, rate stepping between 2 and 20 Mbit/s | 585 ms | 71% | 587 ms | 92% |

I had expected the delay and not the lost utilization. On one connection the pings wait behind retransmissions too, and the pacer takes that for a queue.

## On real sockets

`weir-bench`, three runs each. The delay is the loaded p99 above the unloaded median, so it includes a keystroke's own loss.

| Case | One connection | Two connections |
|---|---|---|
| Hotel, no loss, other clients | 18 to 22 ms, 3.93 Mbit/s | 15 to 16 ms, 3.86 Mbit/s |
| 20 Mbit/s, 0.1% loss | 60 to 70 ms, 6.2 Mbit/s | 35 to 49 ms, 16.4 Mbit/s |
| Cellular, 1% loss | 115 to 134 ms, 1.2 Mbit/s | 807 to 1,160 ms, 7.6 Mbit/s |

Without loss they are about equal. Under loss one connection loses most of its goodput, and its short delay on the cellular link only reflects that it never fills the link. Part of that is not inherent: a connection that carries keystrokes stays on Reno, because BBR pauses for 200 ms every 10 s. I did not measure one connection on BBR.

## Decision at the time

Two connections. The switch stays, for a proxy that limits connections per user. The second connection also lets the two use different kernel algorithms: Reno stays on the interactive one, and the bulk one moves to BBR after a loss ([congestion-control.md](congestion-control.md)).
