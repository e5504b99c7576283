# Network emulator

**Decision.** A userspace router between TUN devices, run as a discrete-event simulation on the real clock, which finds
a connection's processes while it holds the first packet. Benchmarks spin with two delivery threads, for a p99 lateness
of 0.06 ms against 0.72 when sleeping; tests sleep, so that they fit two cores. [scenario-runner.md](scenario-runner.md)
extends it to a machine's own network.

## Problem

The headline figure is a few milliseconds of added p99 delay behind a saturated router queue, and it has to be measured beside Tor and HAProxy. The test kernel has no netem. A qdisc on the sender's own interface stays nearly empty because of TCP Small Queues. Tor has to run in a namespace with no route out, with every node on 127.0.0.1, where no address tells nodes apart.

All numbers are from 8 vCPUs of a 32-vCPU KVM guest with a load average of 6 to 17 from other work.

## Choice

A userspace router between TUN devices, run as a discrete-event simulation that follows the real clock. Each event uses its scheduled time, so only the first read and the last write add error, however many links a packet crosses. A link has a real FIFO and one event per packet. Computing the departure time on arrival would be cheaper, but a rate step would then not affect queued packets, which is the point of the cellular test.

Not built: wirefilter (too coarse for a 5 ms target) and HTB on `ifb` (no delay or loss without netem, and a token-bucket burst).

## Sleeping, spinning and delivery threads

Timing error of UDP probes across four 100 Mbit/s links, p99 in ms, three alternating runs:

| Mode | 1% load | 90% load | Unlimited TCP, Gbit/s |
|---|---|---|---|
| Sleep on a timerfd | 0.47, 0.43, 4.75 | 3.72, 0.18, 0.16 | 1.14, 1.21, 1.60 |
| Spin | 0.11, 0.14, 0.11 | 0.07, 0.07, 0.29 | 1.21, 1.17, 1.12 |
| Spin, 2 delivery threads | 0.14, 0.11, 0.18 | 0.11, 0.04, 0.12 | 1.79, 2.14, 2.14 |

**Wrong guess:** that one spinning thread was enough, because this probe said so. With a real HAProxy chain saturating three links, its p99 lateness was 1.2 ms. The probe delivers each packet once; a relay chain delivers it, and its ACKs, at every hop. `perf` showed 71% of the thread's time in `write`, which runs the receiver's TCP stack inline, and 27% in waking the receiving process alone.

So writes can move to a pool of threads. A packet goes to the least busy thread, unless an earlier packet from the same link to the same host is still with another, which keeps order without pinning two busy links to one thread. Lateness with that HAProxy chain, p99 in ms, three alternating runs:

| Mode | Runs |
|---|---|
| Sleep | 0.72, 0.66, 0.82 |
| Sleep, 3 delivery threads | 0.81, 0.29, 2.36 |
| Spin | 0.82, 0.09, 1.09 |
| Spin, 2 delivery threads | 0.06, 0.07, 0.05 |
| Spin, 3 delivery threads | 0.20, 0.08, 0.05 |

Sleeping delivery threads gain nothing, and a third spinning one gains nothing either. Benchmarks use spinning with two. Both switches are off by default, because tests must pass on two cores. Even in the best mode p99.9 was 0.3 to 1.3 ms and the maximum 2 to 4 ms. The threads run at nice -20; the gain from that alone was not measured.

## Selecting connections on loopback

An nftables mark and a policy route send loopback TCP to a TUN device, and the router writes it back (`route_localnet`, `accept_local`). This was the first mechanism tried and it worked, so `tc mirred` was not tried. One CUBIC stream fills a 100 ms queue to 99.96 ms, the same as between two hosts.

Ways to tell which node owns a connection:

| Option | Verdict |
|---|---|
| Ports only | Offered, but the dialing side's port is ephemeral, so it cannot separate client-to-relay from relay-to-relay traffic |
| cgroup match | Not built: it changes the machine's cgroup tree, leaks when killed, and misses sockets opened before the move |
| Polling `/proc` for port pairs | Not built: a new connection would be unshaped until the next poll, during its slow start |
| Holding the first packet while a thread looks up both owners | Chosen: no packet escapes |

The look-up uses sock_diag for the inode, then tries each process's 16 highest descriptors before it scans them all. `connect` takes 0.16 to 0.30 ms at the median. Opening 5,000 streams one by one through an HAProxy chain took 39.5 ms each for the first 200 and 38.9 ms for the last 200 (medians); without the lab it took 40.3 ms, so that time is HAProxy's. The `connect` benchmark has outliers of 19 to 34 ms that looked like full scans. They are mostly the benchmark's own descriptor table growing: with the table enlarged beforehand, the maximum was 6.5 ms (one run).

Unshaped connections, such as load generator to client, must not share the router's input queue with shaped ones, or their bursts would become timing error. The router returns their first packet through a second TUN device, where nftables sets a conntrack mark that ends the diversion. The mark is a generation number, so a new rule takes such connections back.

Check with both peers, three 100 Mbit/s links of 5 ms and 100 ms of queue, four downloads from another client, one run each. HAProxy filled all three queues, and a closed-loop echo went from 33 to 264 ms at the median. Tor's queues peaked at 14 ms, and its echo went from 32 to 44 ms. Tor chooses the order of its relays, so a benchmark needs a link between every pair.

## Ending processes

`PR_SET_PDEATHSIG` misses grandchildren and fires when the spawning thread exits. A PID namespace would make the ids in `network.json` differ from those that the test sees. Instead each host has a small watchdog that waits for a pipe from the lab to close, then kills whatever is in the namespace.
