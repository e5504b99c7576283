# Evidence for an inferred reset

**Decision: an end resets by inference only after its own dials to the relays that are said to be down have failed, and only on
answers from the time of the reset.** `endpoint/relay_check.rs` is the check for clients and connectors, and `select_reset` the one
place that requires both.

## Problem

Model testers lost streams in all three inferred rows while a path worked: [history-1](bugs/history-1.md), [-2](bugs/history-2.md),
[-11](bugs/history-11.md), [scale-2](bugs/scale-2.md) and [links-2](bugs/links-2.md). Each row acted the instant that one relay's
answer made it true. A relay behind a partition says the same as a survivor, and a queued answer describes the past.

## Options

| Option | Verdict |
|---|---|
| A client that is late draws no conclusion for 13 s | Deleted. It covered one trigger at one end, and delayed true resets after any stall |
| Dial four relays at the first report, and wait 1 s and four RTTs | A trial by a model reviewer. Safe, but 5.3 s on a short path and 6.7 to 8.6 s at an RTT of 700 ms |
| Dial every relay | Not built for clients: 58 handshakes for each client of an isolated relay |
| Relays warn their clients when their own pings are late | Not built. A relay's stall would make thousands of clients dial |
| **Every recent dial counts, and the check starts when the last subflow fails** | Chosen |

A dial has failed after the time that this end's last dial took, within two and five RTTs, and 0.5 s, and three times the longest
recent queue. Five start at once, and four must fail. Up to eight are tried while the deadline leaves time.

The start before any report is limited to where it is needed: a relay's failure has ended every subflow, fewer than three relays are
heard, and less than two dial timeouts are left. On a short path nearly every session has resumed by then.

## Times

All relays but the session's first and last are cut off. The client's reset in the simulator, in seconds, on eight seeds:

| Relays | RTT 40 ms | RTT 700 ms, first version | RTT 700 ms |
|---|---|---|---|
| 3 | 4.0 to 4.1 | 3.8 to 4.2 | 3.8 to 4.2 |
| 6 | 4.0 to 4.1 | 4.1 to 6.7 | 4.1 to 4.4 |
| 8 | 4.0 to 4.1 | 4.1 to 6.5 | 4.1 to 4.4 |
| 12 | 4.0 to 4.7 | 4.1 to 7.7 | 4.1 to 5.3 |
| 30 | 4.0 to 4.2 | 4.0 to 7.8 | 4.6 to 5.1 |

The column for 40 ms is of the first version. That one dialed four, so a survivor among them cost a second round. It also canceled
the dials of its search, waited for a survivor's welcome, and asked for the report only with each build. The connector took 3.8 to 4.2 s throughout.

The shortage's timeout went from 4.5 to 4.2 s after the dated failure, because checks on real processes had 0.5 s of margin and once
missed it. The price: among exactly three relays, one that is away for 3.3 to 4 s can now cost the streams, 0.3 s sooner than before.
A closed connector's row counts 4.1 s from the relays' date of the close. Counted from the session's failure, it took 4.1 s for an idle
stream and 4.5 s for a busy one.

## Wrong guesses

- The latest dial to a relay was taken for its evidence. A client whose entries are isolated redials every 0.5 s, so the check never ended.
- A failed dial was taken for an unanswered one. The simulator's new property found a client that had no free descriptor, and reset its streams.
- The check was thought to be needed only for a reset. Parked sessions also stayed behind a partition once two regions agreed that
  the site was unreachable. They now make the same dials, from the spare part of the budget.

## Results

The simulator's seeds from 2000000000000 on combine isolated relays or a region with failed relays, replicas and outages. Of 7,000, none
lost a stream. Seven had not resumed 10 s and 30 RTTs after the outage ([partition-delay](bugs/partition-delay.md)).

## What remains

Four failed dials are a sample. In a large network, an end can still be misled if its entries are isolated, no connector of theirs reaches
further, and every relay that it dials has failed too. A proxy that refuses all new connections while the old ones work looks the same.
