# Returning from an outage on the old circuits

**Decision: while a client's link is silent, both of its ends limit TCP's retransmission timeout to about a second.** After an
outage of 50 s at an RTT of 700 ms, a key's echo returns in 1.8 s on real processes, where a dial and a build took 4.8 s or more.

## Problem

TCP doubles its timeout, so after an outage the old connection waits about as long again. The client therefore dialed and built,
which is seven round trips to the echo. No order of dials can beat that floor.

## Options

| Option | Round trips | Verdict |
|---|---|---|
| Dial and build | 7 | It remains for a new address, an outage above 60 s, and other systems |
| Resume the link on a new connection | 3 | Not built. Onion layers count cells, so both ends would keep and repeat every unacknowledged record |
| Keep one link free of data during the outage | 1 | Not built. The connector's `Break` takes that link as soon as the other is silent |
| `TCP_THIN_LINEAR_TIMEOUTS` | | Not built. It covers only six retransmissions |
| `TCP_RTO_MAX_MS` on every link | 1 to 2 | Not built. A full narrowband link has an RTT above the limit, and would repeat every packet |
| **`TCP_RTO_MAX_MS` only while the link is silent** | 1 to 2, and up to 1 s | Chosen. The first byte that arrives removes the limit |

The limit also scales the kernel's own timeout, which would end the connection after 14 s, as in
[shrunken-window-outage](bugs/shrunken-window-outage.md). So `TCP_USER_TIMEOUT` is raised meanwhile, and the link's own 60 s apply.

## Results

Simulator, RTT 700 ms, 30 seeds, from the outage's end to the next echo in seconds.

| Case | Median | Maximum |
|---|---|---|
| The address changes, so the client dials and builds | 4.8 | 5.4 |
| The address stays; outages of 10 to 48 s | 1.0 | 1.4 |

The cost is one packet a second in each direction on a silent link, for at most 60 s.

**A closed socket kept the limit.** A client closes a failed relay's link as soon as its sessions have moved, and the kernel went on for two minutes. At full size, a host with 2,000 clients
retransmitted 3,500 segments a second for a region's whole outage. The limit now ends with the link. With 400 clients and two of eight relays cut off, both sides together
retransmitted 197 segments a second instead of 357, in one run each. The relays' side of each link stays open for 60 s.

**Failed: limiting the bulk connections too.** Toward a relay that was cut off, each repeated a full packet every second, and keystrokes
on the new path waited 28 ms behind them in 3 of 80 seeds. After a pong, the link replaces bulk connections that stay silent.

## Not reached

- Beside a download or typed keys, single runs on a loaded machine had echoes after 2.2 to 7.5 s, and half the rate after 10 to 16 s.
  Even an outage of 2 s makes both links silent, and the streams are interrupted.
- With [a kept rate](kept-rate.md), six seeds on a busy machine had half the rate 4.3 to 12.7 s after an outage of 2 s, 7.0 at the median, against a target of 4.5. Before
  [the damping of long queues](shared-queue.md) they had 4.5 to 18.3, and 6.4. The first echo alone takes 1.4 to 2.7 s, and the rate is measured over 1.4 s. The slow runs were not traced.
  After an outage of 50 s, an idle session has its echo in 1.8 and 1.9 s.
- It needs Linux 6.15 at both ends. Windows and macOS clients still dial and build.
