# One scenario runner

**Decision.** Every benchmark is a TOML file that `weir-load scenario` runs, with one generator and one report. It
replaced two benchmark runners, three Python drivers, a second generator and 22 ignored tests, and 32 files hold their
cases and the new ones. **The target of a third less tool code was missed:** it went from 14,590 lines to 14,540, and the
scenario files add 1,060.

## Problem

A case was a Rust constant, a Python function or an ignored test. Each had its own launcher, its own way to pick a relay
and its own definition of added delay, and none could degrade a relay. A new case had no obvious home.

## Where the lines went

| Part | `05f4764` | Now |
|---|---|---|
| `weir-load`, without the runner | 7,160 | 6,550 |
| The runner, of which the simulator back end is 450 | | 2,230 |
| `weir-bench`, the Python drivers and plots | 1,440 | 50 |
| Ignored measurements | 690 | 0 |
| `weir-lab` | 3,400 | 3,530 |
| `check-promises` and the other scripts | 1,900 | 2,170 |

**Wrong guess: the duplicates were a third of the code.** Merging them removed about 2,700 lines. The lab, the checkers,
the wire protocol, the dialers and the deployment writer exist once each, and are over half of the total. What came back
is new: degradations, CPU shares, separate hosts, control probes, limits and the simulator back end.

## One generator

`run` drove other processes' sockets with a spinning `timerfd`, and `fleet` drove library clients with Tokio's timer. The
merged one uses Tokio's, which fires up to 2 ms late. A round trip starts at the actual send, but never more than 2 ms
after the scheduled one, so a late generator still counts against the result. Plain TCP on ten quiet CPUs, two threads at
each end, as the median and range of three alternating runs:

| | Two generators | One |
|---|---|---|
| One download, Gbit/s | 17.4 (13.1-19.9) | 14.2 (13.4-17.9) |
| 16 downloads, Gbit/s | 32.0 (29.1-34.8) | 35.4 (33.3-37.0) |
| Opens per second | 13,900 (13,500-14,100) | 15,700 (13,400-16,600) |
| Idle echo p99, ms | 0.56 (0.52-1.37) | 0.53 (0.42-0.57) |
| Echo p99 beside 8 downloads, ms | 0.97 (0.59-2.41) | 0.58 (0.56-0.92) |

All the ranges overlap, so the precise timer was deleted. Earlier, on eight vCPUs, the old generator had reached 13.4 and
29 Gbit/s, and 55,000 opens a second on 32. A single stream depends on the congestion control: 30 Gbit/s with Reno.

A fleet's thread also does its clients' handshakes, which real clients do on their own machines. After a relay fails
under 10,000 circuits, its p99 lateness was 7 to 800 ms, depending on the build and on the machine's other load. Every
report therefore has that lateness, and a failover figure beside a large one says little.

Added delay now counts from each probe's own unloaded median. Subtracting an unloaded p99 hid loss, and gave negative
figures. A keystroke that is due while its stream is closed counts as lost, and any loss withholds the figure.

## Comparing builds

| Option | Why not, or why |
|---|---|
| Clients inside the runner | They speak only the runner's protocol version |
| Rebuild the tools against each old tree | Breaks with each change of the library's API |
| **Every generator is a process. A launcher's clients are driven over SOCKS5, and a deployment uses the build's own `fleet`** | Chosen. `9f348cb`, `05f4764`, HAProxy and Tor ran `network` files unchanged. The fleet of `05f4764` reports only `excess_ms` |

Nodes that `weir dev` started before the links existed have measured the wrong paths, so the runner restarts them.

## A slow CPU

A cgroup quota stops a process for the rest of each period, which is a stutter, and it changes the machine's cgroup tree.
A busy loop with a 100 µs time slice and a chosen weight left a relay 50.2% of its core when asked for half.

## Separate hosts

Each host runs its own part of the file by its own clock, so that any launcher can start it and no host takes commands.
The price is that `busiest:` cannot compare hosts. The kernel has no netem, so the lab's router also serves a machine's own
network. Rehearsals in namespaces found four faults:

1. No inbound packet reached the router: early demultiplexing attaches the socket before the routing rules are read.
2. Two relays on one host lost their link 2 s into any fault. `lo` carries 64 KB segments, and the TUN device took 1,500
   bytes. Clamping the MSS in nftables fixed that, but on a network with large packets the small device would also have
   lowered the path MTU of every connection between two hosts. The devices now take any size, and the router clamps only
   connections that open across a link. That was run with an MTU of 60,000.
3. Relay hosts stopped when the loaded phase ended, under clients that were still draining elsewhere.
4. With nftables 1.0.6, `sport != X dport != X` exempted every connection when the set had one port.

## The lab was the limit of a large failover

A black hole at a relay with 10,000 active circuits lost hundreds of streams, and a pause lost none. Each new connection
waited for the look-up of its owner, and the runner did not report that wait. It does now. Worst second, on a machine
with a load average of 45 to 80, one run each:

| Look-up | p99 wait |
|---|---|
| Scan all processes, recent owners first, and stop at the match | 1,346 and 4,027 ms |
| **Scan only the processes that a rule names, once for all waiting connections** | 20, 38 and 91 ms |

**Wrong guess: the order of the scan was the problem.** A process that redials reuses low descriptors, so nearly every
connection needed another scan, and `readlink` was half of the profile. With the second look-up, `05f4764` lost no stream.
The remaining wait still adds to the first packet of each new connection during such a fault.
