# Sharing a relay's bandwidth limit

**Decision: waiting links are granted quanta, weighted by their waiting circuits, for as long as there are tokens.** The
limit's use also counts as load, so that clients choose other relays.

Turns now go to accounts instead of links (`identity-shares.md`).

## Problem

The limit had been tested with three clients. On 105 machines, with every relay limited to 100 MB/s, a rolling restart left
three relays with 900 to 3,000 lanes waiting for the limit while they forwarded 19 to 27 MB/s. The backlog never cleared,
and 6,952 streams were still unfinished 30 s after the load had ended.

**Wrong guess: the pacer had collapsed on an overloaded host.** Those workers were 60 to 85% busy, and the tunnels added delay. The
`waiting_lanes` metric showed at once that four lanes at most waited for the pacer.

One link had the turn at a time, until the next timer, which is a millisecond later on a real machine. It could spend
only what its own pacer allowed, 3 ms of its rate. A thousand turns a second of about 20 KB each is the rate that was seen.
The fault sustains itself: once the queue is long, every new link joins it.

## Options

| | Simulator: 150 clients of 4 Mbit/s, limit 20 MB/s | Loopback: 600 clients, limit 50 MB/s, one run |
|---|---|---|
| One turn at a time | 14.8 MB/s of payload | 0.255 Gbit/s. Request p99 5.8 s |
| Grants while there are tokens (`8a693ea`) | At least 17, which the test asserts | 0.336 Gbit/s of a possible 0.35. Request p99 2.8 s |

The loopback load offered 0.52 Gbit/s. Its median request went from 5 to 56 ms, and its keystrokes' added p99 from 1.0 to
3.6 ms. I did not trace either. With the old code most links were probably never in the queue.

- A link keeps its grant while its pacer or socket holds it back. Returning it would send a paced link to the end of the
  queue after each burst.
- Equal turns per link would give a link between relays, with thousands of circuits, the share of one client.
