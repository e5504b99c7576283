# Rounds whose work does not follow the number of sessions, and threads that workers share

**Decision: a connector recounts only the sessions that were used, and applies changes to 128 sessions in each round. A relay sweeps
256 links or circuits in each round, and a link's housekeeping visits only its active circuits. Workers share threads, and none runs on the
thread that serves scrapes and reports.** With 120,000 idle sessions, keystroke p99 fell from 85 ms to 2.7 in one run.

*Quiet* figures are from a 32-vCPU virtual AMD EPYC Zen 3 that ran nothing else, built without LTO.

## Sessions

At `de75b2e`, keystroke p99 was 85 ms at a connector with 120,000 idle sessions, and the scrape was 62% of its profile.

| Work | Before | Now |
|---|---|---|
| Metrics | Every session, on the first worker's thread | A use marks a session, and a scrape adds the changes of the marked ones to running totals |
| Expiry of credentials | Every circuit, each 5 s | 128 sessions a round, and 4,096 a tick |
| A new directory, or a reason for a reset | Every session at once | 128 sessions a round. A further change extends the pass, so that frequent changes starve no session |
| Session reports | 512 clients between two rounds, each with any number of sessions | On a blocking thread |

Each tick also recounted 512 marked sessions in one round, to release those that had ended. That was 6% of an overloaded connector's
profile. A session is now recounted when it ends, and otherwise only by a scrape.

| `scenarios/idle-sessions.toml`, quiet | Keystroke p99, ms | Slowest, ms | Connector, % of a core |
|---|---|---|---|
| With the changes above, three runs | 5.7, 8.2, 4.8 | 9.7, 12.2, 12.4 | 4.3, 5.4, 4.9 |
| With [the relay's sweeps](#links-and-circuits) and without the tick's recount, one run | 2.7 | 7.9 | 5.1 |

The changes of a row were not measured apart. Two earlier runs on a host with a load average above 100 gave 75 and 88 ms.

| Option | Why not, or why |
|---|---|
| Update the gauges at each change | Not built. Seven counts depend on most of a stream's state, and each new field could miss one |
| Only move the scrape to another thread | Not built. It would still take about 8% of a core |
| **Mark and recount** | Chosen. The simulator compares the totals with a full count at each conservation check |

A pass can be cut short by an upgrade, so a successor always starts one.

## Links and circuits

| Work at a relay | Before | Now |
|---|---|---|
| A scrape | Every link, and every circuit while any cell was queued | 256 links between two rounds, with their active circuits |
| A new directory, expiry, retransmission counts | Every link at once | 256 a round. Revoked relays and connectors are still closed at once |
| Shedding, silent clients' circuits, a drain | Every circuit at once | 256 a round |
| A link's housekeeping, also at a connector | All of its circuits and accounts, each second | Those that have sent lately. Overdue credit scans only if an account with several circuits still lacks a report |
| Forgetting a client's worker | Every client, each 16 s | A queue of the clients whose last link has closed |

A pass starts by copying the table's keys, since a slot map cannot be resumed at an index. That is linear, but reads 16 contiguous bytes for
each entry where the work took a cache miss. A list of active circuits would not serve an evacuation, which must reach typists who pause.

## Threads

Four relay workers took 1.8 times the CPU time of one on 1.6 Gbit/s of the mix. They now use the connector's thread pool, with three changes.

| Change | Reason |
|---|---|
| A full thread hands over half of its workers | Otherwise a load just above one thread pays for all threads |
| A socket moves at its next event | Moving all links at once takes several system calls for each |
| A thread's load includes its wait for a CPU | The former floor of 70% CPU time would keep a host that loses a third of its time on one core |

| `scenarios/shared-threads.toml`, quiet, three runs | Workers | Gbit per relay CPU-second | Added keystroke p99, ms |
|---|---|---|---|
| 0.4 Gbit/s | One | 0.91, 0.91, 0.96 | 2.3, 2.0, 1.9 |
| | Four, on one thread | 0.86, 0.85, 0.89 | 2.5, 2.3, 2.2 |
| 1.6 Gbit/s | One | 1.77, 1.75, 1.77 | 7.1, 5.4, 3.2 |
| | Four, on two threads | 1.14, 1.15, 1.17 | 5.3, 4.0, 2.7 |

**Wrong guess: four workers on one thread delay keystrokes.** One run on a busy host had given 34.8 ms against 6.0, which the quiet runs refute.

The CPU ratio is 1.07 at the lower load. **At the higher one it is 1.52, against a target of 1.1.** One thread is 91% busy there, so it splits,
and each half then pays its own wakeups. A later split would save that CPU time for about 1.4 ms at p99. It was not built, since keystroke delay ranks first.

Placing new clients on the fewest workers was rejected without a build: a circuit keeps its worker index along its path, so a middle relay
could not spread its own load.

## Not reached

- A closed link's circuits are destroyed in one round. Spreading that needs the link's credit to stay reserved until the last has gone.
- A connector's drain visits every circuit in each tick, and `update_spreads` every account of a link while the site's port is full.
- A relay's tick copies the set of its unreachable relays, which matters only when [hundreds are down](growth.md#five-times-the-load).
