# The report's deadline

**Decision: a link's first silence, after 1.7 s, is a suspicion. Sessions leave the link then. Their streams are reported at the deadline,
which is 3 s and one heartbeat after the last answered ping and at most 4.4 s, whatever other bytes arrive. A pong before it retracts the suspicion.**

## A bound for the timeout

The timeout used to start again with every byte and every late wakeup, so it had no bound ([links-4](bugs/links-4.md)).

| Option | Result |
|---|---|
| Only a pong ends a silence that the deadline has caused | Not built. The report has been made by then, and a link that delivers bytes would count as offline |
| A new ping always gets the minimum RTT and 0.3 s | Built and removed. Each queued pong then bought time for the next one, and the model test found a report after 5 s |
| One ping at a time | Built and removed. Two round trips of 2 s in a row pass the deadline. Behind one router, 24 seeds had 124 interruptions, and 116 with repeated pings (92 without any deadline) |
| A deadline between relays | Not built at first, since those links closed at their first silence. They now close at the deadline |
| A quiet heartbeat of 1.8 s | Built and removed. On a satellite link it took 4,652 bytes in 25 s, over the limit of 4,500. It is 2 s |

A relay pings a client only when it hears nothing, so its deadline counts from the last byte. The client's own deadline covers the rest.

### Cost

When a policer cuts a download from 20 Mbit/s to 128 kbit/s, all 48 simulator seeds have a false interruption, where about 40 had. None loses a stream.

False interruptions per client in 120 s on real processes, and the share of time interrupted, for four clients each in one run:

| Link | Before | With the deadline |
|---|---|---|
| 500 kbit/s, 0.8 s, another program's download in a queue of 1 s | 2.2 (1%) | 7.0 (9%) |
| The same, 2 s | 7.5 (15%) | 10.5 (33%) |
| The same, 3 s | 6.8 (25%) | 9.5 (42%) |
| 1 Mbit/s, 0.9 s, 3% loss, a download through Weir | 0 | 0.5 (0%) |

No stream was lost. The longest keystrokes took 5.3, 8.6, 12.3 and 8.3 s before, and 5.7, 8.8, 15.2 and 4.4 s after.

`scenarios/shared-queue.toml`, with 600 clients behind a queue of 5 s, had 10,000 to 26,000 interruptions in two runs of a test build, against 4,600 with an
earlier release build, and missed its final p99 in one. The deadline is the likely cause: a link that stays that slow is reported every 4 s, and repeated
pings keep their full rate in the queue. Not tried: one ping at a time while the last round trip took over 3 s.

## Suspicion and report

A run at full size had 92,000 interruptions without a fault, because a silence of 1.7 s was reported. A longer timeout would delay recovery, and
the checks that a reset within 5 s needs. A pause of 2.9 s cannot be told from a failure before it ends, so one time cannot serve both.

| Option | Verdict |
|---|---|
| A timeout of 3 s for everything | Not built. A session without a standby would start its dial and build at 4 s, and the relay check would miss its 4.2 s |
| Defer the report in the session, and cancel it only by a reply on the subflow | Not enough. Behind a queue of 2 s, the probe leaves at 1.7 s and returns after the deadline |
| A second notice at the deadline confirms the failure | Not built. If the relay fails between the two, nobody reports, and each real failure has two notices for each circuit |
| **Defer it in the session, and let a pong retract it** | Chosen. Without a retraction there is a report, and only a false suspicion costs a second notice |
| `ClientSilent` at the first silence too | Not built. The connector has nothing to do before the report, so the relay sends it at the deadline |
| A silent link between relays stays for 20 s | Not built. An earlier release drops the notice, and needs the teardown within 5 s |

The client's planner sees what it saw before: the outage starts, and the subflow counts as failed, at the first silence.

**The price** is that `stream_interrupted` follows a silent failure after 3.5 to 4.4 s instead of 2 to 3, when the session has usually moved already. `stream_resumed`
then follows at once, and no longer measures the recovery. Less of the 5 s is left for the `Break`.

### Measured

Real processes, one run each on four CPUs of a busy machine. Before is ce7f238e.

| Case | Before | After |
|---|---|---|
| `stalls.toml`, `long`, at scale 0.2 for 40 s with long stalls of 1.5 to 2.5 s: interruptions | 1,642 | 10 |
| The same: keystroke p99; request p99 | 6.1 s; 34.6 s | 3.4 s; 18.6 s |
| `shared-queue.toml`, with a queue of 5 s: interruptions; one-sided ones; failed opens | 6,594; 2,220; 0 | 5,033; 26; 7 |
| 5,000 fresh simulator seeds: failed; with a known delay | 0; 61 | 0; 57 |

One ping at a time while the last round trip took 3 s had 5,980 interruptions and 2,206 one-sided ones in `shared-queue.toml`, and was not kept.
The one-sided counts of single runs may differ by chance. Both builds no longer add a ping for each late pong, which multiplied them behind a queue.

At full size, 1,119 of 1,141 one-sided reports were on a host with queues of 5 to 20 s. In those that were read, the connector logged the break when the path delivered again.
A `Break` still needs its lane's credit and its turn, and no order helps it through a queue outside Weir.

### What failed

- **The `Break` was late on a full link of 128 kbit/s,** in 3 of 100 seeds. The session had left the subflow, so the connector took its loss for a standby's. It now
  reports a subflow whose silence began before the move, and needs no `Break` for that.
- **Idle links between relays closed.** A link whose interval had risen from 0.5 to 5 s dated its next ping by the old interval, so its deadline had passed.
  The date now uses the longest interval since the last pong.
- **Wrong guess: a sudden delay of 2 s gives round trips of 2 s.** TCP times out and sends one segment at a time, so the second ping takes twice that, and is reported.
- **A reset on a 700 ms link came 1.3 s late** in one seed. A later answer had moved its time by 0.1 ms beyond what the query confirmed. The query now leaves 37 ms later.

### What stands in the way

A quiet session's heartbeat of 2 s and a round trip of 3 s leave nothing of the 5 s. Its limit is 2.4 s. After a pong that was 1 s late, the link's heartbeat is 1.5 s for
5 minutes, and the limit 2.9 s. A [heartbeat of 1.5 s for all](quiet-links.md) would cost every idle laptop a third more bytes.
