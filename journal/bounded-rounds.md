# Rounds whose work does not follow the number of sessions, and threads that workers share

**Decision: a connector recounts only the sessions that were used, applies changes to 128 sessions in each round, and runs no worker on
the thread that serves scrapes and reports. A relay's workers share threads as a connector's do.** The gain in keystroke delay is unproven, and a relay still visits all its links or
circuits in several places, which [Open](#open) lists.

## Sessions

At `de75b2e`, keystroke p99 was 85 ms at a connector with 120,000 idle sessions, and the scrape was 62% of its profile.

| Work | Before | Now |
|---|---|---|
| Metrics | Every session, on the first worker's thread | A use marks a session, and a scrape adds the changes of the marked ones to running totals |
| Expiry of credentials | Every circuit, each 5 s | 128 sessions a round, and 4,096 a tick |
| A new directory, or a reason for a reset | Every session at once | 128 sessions a round. A further change extends the pass, so that frequent changes starve no session |
| Session reports | 512 clients between two rounds, each with any number of sessions | On a blocking thread |

**The target of 3 ms is not shown.** Two runs of `scenarios/idle-sessions.toml` gave a p99 of 75 and 88 ms, on a host with a load average
above 100, where the generator itself was 19 and 26 ms late. They cannot tell the connector's stalls from the host's. The connector took 27 and
14% of a core, and about 10% once the ramp had settled. That is more than idle sessions should cost, and it has no profile yet. The former
build was not run beside it, and the four changes were not measured apart.

| Option | Why not, or why |
|---|---|
| Update the gauges at each change | Not built. Seven counts depend on most of a stream's state, and each new field could miss one |
| Only move the scrape to another thread | Not built. It would still take about 8% of a core |
| **Mark and recount** | Chosen. The simulator compares the totals with a full count at each conservation check |

A pass can be cut short by an upgrade, so a successor always starts one.

## Threads

Four relay workers took 1.8 times the CPU time of one on 1.6 Gbit/s of the mix. They now use the connector's thread pool, with three changes.

| Change | Reason |
|---|---|
| A full thread hands over half of its workers | Otherwise a load just above one thread pays for all threads |
| A socket moves at its next event | Moving all links at once takes several system calls for each |
| A thread's load includes its wait for a CPU | The former floor of 70% CPU time would keep a host that loses a third of its time on one core |

`scenarios/shared-threads.toml` at 0.4 Gbit/s, one run each on six vCPUs of a busy host:

| Gbit per relay CPU-second; added keystroke p99 in ms | One worker | Four workers |
|---|---|---|
| A thread for each worker | 1.42; 5.3 | 1.13; 9.2 |
| Shared threads | 1.54; 6.0 | 1.45; 34.8 |

The CPU ratio fell from 1.26 to 1.06, and the two runs with one worker, which should be equal, differ by 8%. **The 34.8 ms is unexplained.** It
may be the host's other load, or four workers' bulk turns on one thread. The load of 1.6 Gbit/s was not measured.

Placing new clients on the fewest workers was rejected without a build: a circuit keeps its worker index along its path, so a middle relay
could not spread its own load.

## Open

| At a relay | Visits |
|---|---|
| A scrape | Every link, and every circuit while any cell is queued |
| `sweep_links`, `measure_losses` | Every link, each 4 s and each second |
| `Link::review_lanes` | Every circuit of a link with an active lane, each second |
| `shed_circuits`, `release_silent_circuits` | Every circuit, each second, while the relay is hot or short of memory |
| A drain, also at a connector | Every circuit |

A list of the circuits that have had cells would serve the scrape, `review_lanes` and the shedding.
