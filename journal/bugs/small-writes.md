# small-writes: streams of small writes delay keystrokes and interrupt streams at 128 kbit/s

Status: partly fixed

Found by a model developer of the [write pacer](../lanes.md).

**How it showed.** Three streams that each write 40 bytes every 20 ms need a third of the link. In the simulator they interrupted streams in 16 of 32 seeds, and a keystroke took up to 17 s.

**Cause.** Late replies started copies, which tripled the load behind the session's own queue. The pacer's interval is bounded, because a queue may be another program's, so the batches stayed above the link's rate. And the pacer needs two RTTs to start, in which eight such streams write seconds of cells.

**Fix.** Once the longest interval leaves a queue, writes beyond a typist's 2 kB/s take a paced lane, under the link's controller, and the session sends no copies. 32 unanswered messages that are 40 ms late start the pacer at once. A stream with fewer than four writes in quick succession keeps its lane.

| Streams | Seeds of 32 with an interruption, before | After | Longest keystroke in s, median before | After |
|---|---|---|---|---|
| 1 | 6 | 0 | 1.3 | 1.2 |
| 3 | 16 | 3 | 2.8 | 1.8 |
| 8 | 18 | 2 | 3.8 | 1.7 |

**Failed attempt.** Sending such writes to the paced lane without batching them gave each a cell there too. The short lane then held a minute of cells, and keystrokes that had fallen into it waited 30 s.

**The first form took loss for an overload.** On a hotel link with 3% loss, a key that repeats every 30 ms beside transfers lost its copies, and its added p99 rose from 62 to 136 ms to 247 to 1,040.
No test showed it. `scenarios/access-link.toml` did, as `hotel-loss-3`, and switching off one rule at a time found this one.

| Real processes, downloads and uploads | Runs above 170 ms |
|---|---|
| be403150 | 0 of 14 |
| The first form | 13 of 14 |
| An overload needs a queue of 0.3 s; of 0.7 s | 1 of 6; 4 of 12 |
| 0.3 s, and a fast transfer in either direction excludes it | 1 of 12 |
| **0.7 s, and that** | 0 of 16, at 58 to 142 ms |

The seeds in the first table were not counted again.

**The count of unanswered messages still took loss for an overload.** It needed no queue of 0.7 s. Three streams that write every 25 ms have 32 messages unanswered behind one retransmission.
Such a count now only starts the batches, until its oldest message is 0.7 s late too.

Simulator. The middle columns are median p99 round trips in ms of eight seeds, on the hotel link with 3% loss. The last counts new seeds at 128 kbit/s, with 2, 3 and 5 streams.

| The count starts an overload | 3 streams | 5 streams | Seeds of 192 with an interruption |
|---|---|---|---|
| Always | 627 | 1,441 | 9 |
| Only while the session sends no copies | 165 | 410, and over 1,300 in three seeds | Not run |
| Once no subflow has answered for 0.35 s | 165 | 255; with bursty loss over 1,500 in two seeds | Not run |
| **Once the oldest message is 0.7 s late** | 165 | 255 | 6, with [the other fix of copies](reply-stops-copies.md) |

Deleting that path, or the whole overload rule, cured the lossy link too, and failed this bug's first test.

**Still open.** 30 such streams, which offer four times the link's rate, interrupt streams in half of the seeds during their first seconds. The first flight of a paced lane takes the interactive connection, and overflows a queue of six packets. 64 opens with data are unchanged.

**Tests.** `slow_ports::small_writes_at_128_kbit_s_rarely_interrupt_a_stream`, `rate_control::access_link::random_loss_is_not_taken_for_an_overload_by_small_writes`.
