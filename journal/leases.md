# Leases

## Problem

Weir lost streams that plain TCP keeps: after 68 s without the client, 4.4 s of closed links, or 5 s without the site or without all relays. Both ends had to prove within 4.5 s that no path existed, each from different information. The rules for that had grown to 758 lines in three files, and 12 bugs came from them.

## The diagnosis

If the verdict was the cause, holding every session for the roaming timeout should save the streams with no other change. One line of `Outage::get_expiry_time` did that, and the simulator's expected failures were run.

| Bug | Before | With the hold alone |
|---|---|---|
| failover-22, both entries lost as a sleep starts | Lost | Passes |
| failover-70, 30 seeds without large packets | Lost | Passes |
| failover-122, -130, -133 | Lost | Pass |
| failover-70, recorded seeds | Lost | The first seed fails on a wait of over 5 s instead |

So the dialer delayed these streams, and the verdict lost them.

## Design

`endpoint/reset_rule.rs` has the rule, as one function from observations to a time and a reason. `endpoint/session/lifecycle.rs` has the states. The hard part was to keep the two early resets without a guess.

**Too few relays.**

| Option | Result |
|---|---|
| An endpoint counts `unreachable_relays`, as before | Not built. The first relay to return from an outage lists all others |
| It trusts only a link that predates the failure | Not built. A client whose only entry has died has none |
| A relay reports a fall that it has witnessed | Chosen. It knows whether it has run and heard a peer throughout |
| One witness suffices | A client that had just come online heard one end of a cut between two of three relays, and reset, on the 32nd seed of a test |
| The other working relays must agree | Chosen. It adds one gossip |

A witness must notice in time, and an idle link between relays has a heartbeat of 5 s. So among few relays each watches all the others every 0.5 s.

- Watching only the link in use missed the deadline in 1 of 3,000 seeds. Relays that dial each other at once have a second link, which took over and was found dead 1.7 s later.
- Watching among up to 8 relays also made the health monitor faster, and a download among 6 relays then moved for 50 ms of extra delay. The limit is 5.

A minority cannot tell the others' failure from its own isolation. A model tester cut off a site together with one or two of six relays, and the connector reset its streams although four relays worked. Resetting for 4 of 6 hung relays and keeping those streams cannot both be had. 8444553 kept the streams, by counting silence only for one or two relays at a time. That broke the promise of a reset within 5 s when no circuit is possible, so it was taken back: an endpoint that is cut off with fewer than three relays is reset. Large networks at first found the shortage [late](bugs/late-shortage.md).

The lease first ended 0.5 s early for every value, so that "5s" met its deadline. An outage just shorter than `roaming_timeout` then lost streams that the previous release kept. Now only the shortest lease ends early, and the others 2 s after the dated failure's lease, since a failure is dated by the last heartbeat before it.

**A closed connector.** Each relay signs how and when it lost a connector's link. If no reachable relay has the connector, the client requires that every loss was a close. Taking only the latest let one RST outvote five silent links, since a silence is dated back. A connector that hears nothing closes its links too, so a close counts only if the link had been answering. Records from before the connector's last status or answer are ignored, since a relay keeps one after the connector has moved elsewhere. This replaces status extension 16.

**A silent connector.** The 30 s count from when the client first sees a replica without its connector. Counted from the failure, the replica that returns first from a site's outage would end the other's sessions.

**A restarted client.** Its identity is not enough, because `weir connect` runs many processes of one identity. A lock on a file proves that a process has ended, and the file names its connectors, so the successor need not open a stream or choose the same replica. A copied state directory defeats the lock, so the connector also probes the sessions, and keeps those that answer.

**Quotas.** A fixed quota below the budget would evict during a site's outage, when nobody needs the memory. So the fixed one is 7/8, and the others apply when a new stream needs room. An eviction takes another session's lock and so runs later. The new stream is admitted at once, from the headroom. What is being evicted must count as free: without that, 20 opens at once evicted 120 streams instead of 12.

## Wrong guesses

- `ClientSilent` was dated 2 s back, and its heartbeat takes up to 3.2 s. That did not matter with a hold of 68 s, and made a lease of 5 s late.
- A client resumed at the handshake reply, and with a lease of 5 s the connector expired before the circuit's first cell. The client's reset then took another build: 8 s at an RTT of 700 ms. Near the end of a lease it now waits for the connector's reply.
- A parked session first read nothing. A second of echoes is then one read of over 256 bytes, which counts as bulk data. At 128 kbit/s the worst wait of 200 seeds was 11.6 s, against 9.8 s when it fills the 4 KiB that it has reserved anyway.
- The old verdict also ended the streams of a revoked connector, and of an embedded client that got SIGTERM. Nothing else did, so both waited for the lease until the tester found them.
- Three statistical tests at 128 kbit/s changed their counts, and parking, the `Lease` signal and the relays' watch were each suspected and switched off, with no change. Over more seeds the builds are alike: 87 against 83 long waits in 424, and 13 against 20 in 600.

## Results

On real processes, with an unoptimized build on four shared CPUs, one run each. The figures before are those of de75b2e.

| Event | Streams lost before | After |
|---|---|---|
| A hotel link is out for 90 s | All, at 68 s | None. An echo returns 0.96 s after the link |
| The access network answers with RST for 6 s | 4 of 4 | 0 of 4 |
| A firewall allows one region, and both entries are cut off | All such clients' | 0 of 2 |
| A site is cut off for 5, 10 or 40 s | All | 0 of 4 each |
| A site is cut off for 10 s, under load | 8,104 of 8,104 | 0 of 4,104 |
| A connector pauses, under load | 4,082 after 6 s | 0 of 4,104 after 10 s |
| All relays are cut off for 10 s, under load | All | 0 of 4,104, but keystrokes were still slow 20 s later. Optimized: 0 of 8,104, and normal after 20 s |
| All relays are killed for 10 s, under load | Not run | 0 of 4,104 |

In the simulator, `failure::parking::a_hundred_thousand_parked_sessions_return_at_once` cuts off the site of 1,000 clients with 100 sessions each for 30 s. All 100,000 were parked at one connector with 4 workers, reserving 20 KiB each, and none was evicted. All had resumed 4.5 s after its return, in virtual time, which has no cost for CPU. Real processes were not run at that size, because the machine's hard limit is 20,000 descriptors per process.

That test later seemed not to end. It does, after about 900 CPU-seconds on a busy machine, with 11 KiB reserved for each session and all resumed in 3.5 s. A third of
its samples are the key agreements of its circuits. The largest loop over sessions is the client's, over its own 100, with about 5%. No function of the connector is among the first 24, of which the last has 0.5%.

With 14,000 sessions of 500 clients on real processes (`quick` profile, three shared vCPUs, one run), the site was cut off for 30 s and its connector upgraded meanwhile. All were parked, with 21 KB reserved each, 129 MiB resident in all and 1.3% of a core. None was lost. They resumed within 11.7 s of the return, while the one thread that ran all clients was full. From 12 s into the outage the relays still built 2,400 hops a second for sessions whose connector they had lost, which remains to be fixed.

A download and an upload of 4.5 GB each, with every relay cut off for 10 minutes after their first 1.1 GB and the connector upgraded in the middle, flowed again after 0.5 s and had the right hashes (one run).

## Cost

- A killed client keeps its service connections for the lease. failover-32, -52, -53, -90 and -107 became specified behavior.
- A stream of small writes that was parked beside downloads stays behind ([failover-132](bugs/failover-132.md)).
- The code is not smaller. Without tests, the client's went from 5,263 to 5,217 lines, and that of the connector, the engine and the relay grew by 433. Quotas, predecessors, leases for each service and the witness are new.

## The rule and what is observed

Three cases looked like exceptions to the rule: a lone relay that reports nothing, a partition between relays, and an endpoint that is cut off with two relays.
Each follows from the table, whose rows are observations. The manual now lists them with their rows, and `failure::leases` asserts each.

Counting a client's heartbeats as proof that a lone relay was not cut off would reset sooner when all other relays hang. It was not built. One relay that loses
its backbone would then report a shortage too, and a client on a long path with no other entry could be reset before its dial refutes that.

A connector's sweep for expired credentials visited every session each 5 s, the parked ones too. It now starts only when a circuit's credential has expired.

## The minority of a partition

At [full size](full-size.md), one relay was cut off from the other 59 and still heard its connectors, so it reported a shortage. A starved client heard only that relay,
its dials to refute the report took longer than their second, and it reset 13 streams.

| Option | Verdict |
|---|---|
| Two relays must report it in a large network | Not built. A lone survivor could then never reset a stream, and a pair can be cut off too |
| A connector must confirm it | Not built. Among 30 relays the survivors often have no connector within 5 s |
| The client waits for its dials to time out | Not built. That ends after the 5 s |
| **A connector's links refute it at the relay** | Chosen. Each connector tells its relays how many it has, up to three. It finds a failure as soon as they do, so this adds no round trip, and it protects every client and connector of the minority |
| **A client that is itself late draws no conclusion** | Chosen, for a minority without a connector. It uses the stall meter and the links' delay, and has no timer |

`relays_report_no_shortage_while_their_connector_reaches_others` and `a_starved_client_keeps_its_streams_while_...` in `failure::leases` each lost every stream before,
and lose none on 12 and 24 seeds. The tests of the 5 s reset among 4 to 30 relays are unchanged.

An endpoint that is cut off *together with* one or two relays and all their connectors still resets. Every byte that it and those relays receive is the same as
if the other relays had hung, so any rule that keeps those streams also misses the 5 s reset.

## A second measurement

The events of the first table, on three shared vCPUs, one run each. Those under load have 2,000 clients and the `quick` profile.

| Event | Streams lost |
|---|---|
| A hotel link is out for 90 s | None. An echo returns 0.82 s after the link |
| The access network answers with RST for 6 s | 0 of 4 |
| A firewall allows one region, and two of its relays are cut off | 0 of 8 |
| A site is cut off for 5 or 10 s; for 10 s under load | 0 of 4 each; 0 of 8,104 |
| A connector pauses for 6 s, under load | 0 of 7,951 |
| All relays are cut off for 10 s, under load | 0 of 8,100, but the keystroke p99 was 7 s at the end, 30 s later. The clients' process was 3.5 s late |

During the site's outage, the relays built 4,190 hops in 10 s, against 10,228 before parked sessions waited for a notification. Both include the first builds after the failure, and new opens.

| Fresh seeds of the simulator | Count | Lost a stream outside the rule | Other failures |
|---|---|---|---|
| cc871e39 | 30,000 | 0 | Delays. Most were the checker's, which allowed no reset after the lease's end |
| With [both ends' reports](breaks.md), on two commits | 18,000 | 0 | 0 |
| The same with upgrades | 18,000 | 0 | 4 floods of dials by a standby, and 2 errors of the checker. Both are fixed |
| dd1e6fc3 | 12,000 | 0 | 1 delay of 16 s |

That is 48,000 after the changes, on four commits. A seed takes about 0.15 CPU-seconds.

Of the 200,000 seeds from 910000000 on, 19 failed at 041b6b7d:

| Seeds | Failure | State |
|---|---|---|
| 2 | [An upload was stuck](bugs/stuck-upload.md) | Fixed |
| 1 | A service got a reset at the lease's end, after its client had closed the stream cleanly | Fixed in 598bfc08 |
| 2 | [A stream was refused after an outage](bugs/stale-overload.md) | Fixed for refused dials |
| 3 | [The far end's report was late](bugs/late-break-report.md) | Open. 910138639 is not traced |
| 2 | An interruption that no fault explains: 910112242 and 910189448 | Open, and not traced |
| 9 | A wait or an interruption of over 5 s, by 0.1 to 12 s | Open, and not traced |
