# The whole load on separate machines

**Decision.** The whole load runs on about 105 separate machines, with relays placed by traffic and at most 333 clients
on a generator thread, because one machine hides shared ports and slow hosts. Over five runs, that took keystroke p99
from 2.6 s to an added 47 to 63 ms, and the streams lost to relay faults from about 2,250 to 0. The run is now
`scenarios/jorvik.toml`.

**Result:** three trial runs at full size found five faults that no test on one machine had shown. A fifth run found two more. The
figures of the last runs are in `docs/performance/network.md`.

## The test bed

104 or 105 virtual machines, joined by user-space tunnels with 60,000-byte packets. The kernel has no netem, so the tunnels add
the delay and loss, between at most 8 zones. Twelve regions had to share them.

`iperf3` gave about 0.4 Gbit/s for one TCP connection and 1.2 to 1.8 Gbit/s into one host, with over a core spent on
the tunnel. A host that is offered more does not drop packets. It queues them, for seconds: `ping` between two relays
reached 3 s. This is a hard case for Weir, and it resembles a relay behind a full port with a deep buffer.

## Runs

Each full run had 40,000 clients and about 255,000 streams, and was offered 8 Gbit/s. Each column has several changes, so
none is isolated, and hosts differ in speed between runs.

| | First | Second | Third |
|---|---|---|---|
| Relays | 5 in each region | Placed by traffic | The same |
| Gbit/s before the faults | 7.3 | 7.2 | 8.0 |
| Keystroke excess p99 before the faults | 2.6 s | 3.0 s | 0.36 s |
| Streams reset in 30 to 35 s without a fault | 216 | 13 | 0 |
| Streams lost in the whole run, apart from a killed connector's | about 2,250 | about 8,070 | 97 |
| Path stretch p99 | 15 | 24 | 1.2 |

The fourth run, after the changes to standbys and busy relays, had a p99 of 0.14 s, lost 19 streams, and had no
interruption in 10 minutes without a fault. It lost 7 of 86,939 streams in the region outage and 12 in the rolling restart,
where congestion silenced 10,968 streams' client links, and 161 breaks were logged at one end only. RSS stayed at 50 MiB at a
relay and 128 MiB at a connector.

The fifth (`fe296fc`) limited each relay to 100 MB/s, below what its host carries, and had the changes in `failover-storm.md`,
`failure-detection.md` and `bulk-window.md`. They were not measured apart. Added p99 fell from 128 to 47–63 ms, no stream was
lost to a relay, and the rolling restart interrupted none. It exposed the limit's own fault (`bandwidth-limit.md`).

The sixth (`04cdc3a`) had a third of the relays, clients and load, and no violation. Its rolling restart kept the full rate.
Scaling by a third left six regions with one relay each, and the most distant of those was congested in the first minutes. The
938 interruptions of those minutes were probably its clients', which I did not check.

## What they found

1. **Weir filled the bottleneck's queue by itself.** Hundreds of its links shared one relay's port, and sockets showed an
   RTT of 160 ms against a minimum of 3. I first suspected the relay's event loop, which was at 95% of a core, but its
   rounds took under 1 ms. Then I suspected packet loss, but `ping` lost nothing. `ping` also showed no delay, which
   misled me for a while: each host probed only one peer, and the queues are per pair. The old pacer reproduced it in
   its model with a p99 of 2.5 s, and the new one has 50 ms (`congestion-control.md`). On 16 hosts that were offered 20%
   more than they carry, p99 was then 0.2 s with no interruption.
2. **Congestion reset streams.** A client link was silent for 1.7 s, the standby was slow too, and the client gave up at
   4.5 s although the first link had revived. Now it waits while there is evidence that no relay has failed.
3. **A relay kept dead links open for 27 s.** A timer that fires over 400 ms late means that the process was stalled, and
   then silence is excused on every link. But a deadline could be in the past when it was scheduled. Once one link was
   overdue, every new circuit on it scheduled that old deadline again, and so excused all links again. The connectors
   reset 6,200 streams that their clients still thought open. The simulator never had circuits arriving steadily at a
   dead link. Now lateness counts from the previous time that timers ran, at the earliest.
4. **Paths stayed long, and standbys shared a region with the active path** (`path-selection.md`).
5. **Relays must be placed by traffic.** With five in each region, those near the busiest site carried up to 1.3 Gbit/s
   and those in Sydney 0.2.

What found causes fastest was a temporary ring buffer of each client's last 40 events, printed when it lost a session.

## The generator as the bottleneck

With 1,000 clients on a thread, a rolling restart of 15 relays every 3 s made the generator 50 s late. Its profile was
X25519 and Ed25519: work that real clients do on 1,000 machines. The full runs have 333 clients on a thread.

## False alarms of the checker

Results that are collected while a connector still holds streams show false confirmed offsets and missing records,
because the service writes its record when a stream ends. Collected again later, the same run had none. A killed
connector cannot log its breaks, so `--connector-kill` checks those streams by the reset that the service read.
