# Detecting and dating a failure

**Decision.** Replies on subflows find a failure within about one RTT, and heartbeats only name it (`subflows.md`). Both ends
give a session up by one function: 4.5 s after the failure, unless something suggests that a path exists. A silence that a
relay reports counts for at most 3.2 s. The client's own measurement counts further, since on a loaded 700 ms link it noticed
a black hole after 4.5 s, and the cap moved the reset to 5.8 s. The rest of this file is about the earlier design.

## Problem

Both ends must reset or resume within 5 s of a failure that they notice only later, so each has to date it. Dating it by
the last byte received failed five of 100,000 seeds at 128 kbit/s: queued data, or a relay that could send but not hear,
made the date up to 1 s late. On real processes one reset took 4.93 s.

## Options

Seeds fail too rarely to compare designs, so the generator was narrowed for these runs, to slow links or to four relays,
with only silent relay faults. The changes are cumulative.

| Change | Slow links | Four relays |
|---|---|---|
| Before | 8 of 2,000 | 10 of 2,000 |
| Ping at a fixed rate, date by the last answered ping, race a stalled build | 6 of 6,000 | 0 of 6,000 |
| Timeout of RTT + minimum RTT, 0.3 s more for an `Activate` in flight, remember a second silent link | 3 of 6,000 | |
| Date an idle link's failure from its first use | 1 of 6,000 | |
| Resume on `Activated` and not on each stream's `Ack`; a pong moves the timer | 0 of 5,000 | |

## What failed

- **Wrong guess: the 4.93 s came from a busy machine.** It was a timer. The ping that a new stream triggers armed the
  1.7 s timeout, and its pong did not bring the next heartbeat forward. A failure in that window was reported at 3.2 s and
  not 2.7 s.
- **An honest date lost streams.** At 128 kbit/s a pong can wait 3.5 s for a retransmission while bulk data arrives. A gap
  in that data then made the link silent with the deadline already past, and the streams were reset in the same
  millisecond with no relay down: 1 of 3 runs. On congested real machines 216 streams were reset while the connector had
  noticed nothing. Silence on a client's link is only a suspicion, so the deadline now moves while congestion explains it.
  After that, 9 of 36 runs were interrupted and none was reset.
- **Holding a congested link for the roaming timeout** went too far. A busy satellite link looks congested, and with no
  other path 1 of 3 runs was not reset at all within 60 s. The hold now ends when another relay reports the failure: 0 of 36.
- **More pings cost a fairness test** its last 0.1% at 1 Mbit/s. Measuring a stable end-to-end RTT every 4 s and not every
  second gave back 0.4%. Not probing streams whose data is unsent took 400 uploads from 6.21 to 6.85 Mbit/s.
- A killed process closes its sockets only after its memory is freed. With five scenarios per core, resets took 5.15 and
  5.45 s, so a closed connection is dated 0.4 s early, and the tests run one scenario per two cores.

## The connector tells the client

The hold for congestion broke the promise in one of 100,000 seeds. At 128 kbit/s a paused entry looked like congestion, no
other relay was watching it, and the client waited for an answer while the connector had already reset the streams.

| Option | Cost | |
|---|---|---|
| The client asks its other entry to probe the suspect | That relay's own 1.7 s timeout starts only then, so the answer can come after 4.8 s | Not built |
| A cell on each standby names its session, and the connector reports on it | One more cell per circuit | Not built |
| The connector's handshake names the session, and the connector reports at once | 16 bytes. In a storm, a cell for every session at the worst time | `302d22c` |
| The same, reported only shortly before the deadline | Nearly every session has resumed by then | Kept |

A narrowed scenario of 144 cases fails without it and passes with it, as does the seed.

The opposite case was 161 breaks that only the connector logged, on 104 machines: the old circuit broke or went silent at
the connector while the client was already moving. The connector now names such a break for each stream. My first version named
it once per session, which gave five streams that the connector had never seen a one-sided report at the client.

Three of 100,000 seeds then failed with "interrupted although no fault touched its path". **Wrong guess: those streams had
already ended at the connector.** Their service had not accepted yet, both ends had reported a real break, and the
simulator learned of the connector's path only from reports after the accept.

## An eviction before the silence

One run of the paused-client fault test lost 2 of 128 streams. A relay evicted circuits that had stalled for 2 s,
and an entry reports a silent client after up to 3.2 s. In between, the connector saw only `buffer_limit`, took it for a relay's
failure, and reset the streams 4.1 s later while the client slept. The simulator's test had a single pause time, at which the report came first.

| Option | Cost | |
|---|---|---|
| The connector holds an evicted session for `roaming_timeout` | A live client that finds no path among full relays gives up after 4.5 s, and the service's reset comes a minute later. The test of a peer that never reads failed for that reason | `0992efc` |
| Extend the hold when another circuit of the client is reported silent | Does nothing for a client with one circuit in use | Not built |
| Evict only after 4 s | See below | `3e1ec15` |
| Evict a circuit 0.5 s after its `ClientSilent` has passed, and any other after 5 s | 8 bytes per circuit. The race remains for a lane that stalled before its client slept | Kept |

**Wrong guess: waiting 4 s would cost the other circuits 2 s.** The independent check paused a client with 128 downloads at 8 MiB
relays, and another client stayed at 6% of its rate for all 22 s. The old threshold had the same fault, less often. Eviction needed stalled
circuits to hold three quarters of the pool. Probably cells that trickled on into socket buffers kept resetting their clocks; I did not trace it. A reported
silence is certain knowledge, so those circuits need no such rule, and are closed until half of the pool is free.

| Rule | Second in which the other client was back above 100 MB/s of about 320, in four runs |
|---|---|
| Stalled for 2 s | 3, 8, 8, 12 |
| Stalled for 4 s | 10, 14, 14, 20 |
| Reported silent | 4, 4, 4, 4 |

## Pauses without a failure

The 3 to 9 s pauses in a rolling restart are not caused by the restart: without it the same load pauses for 2.8 and 2.9 s.
They are head-of-line blocking in a circuit's bulk lane on an overloaded link. At 128 kbit/s a second download got its
first byte only after the first one's 160 KiB window, 32 to 44 s in 7 of 8 runs. The first 896 bytes of a reply now use the
interactive lane. The rest still waits. A smaller first window would cost every fast client a round trip per 100 KB reply.
