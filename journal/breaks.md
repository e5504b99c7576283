# Reporting every break at both ends

**Decision: one function reports a break and writes its `Break` to the interactive channel, which repeats it until it is
acknowledged. Nothing else interrupts an open stream, apart from the far end's `Break` and a reset.** The protocol did not change.
A report can still be late, since the signal needs a path and a running process.

## Problem

Runs with stalls of seconds had interruptions that only one end logged. One at full size on a saturated network had about 150
of one kind: an end logged an interruption and its resumption within 0.13 s, and the other logged nothing.

## Options

| Option | Verdict |
|---|---|
| A break number in every `Progress` | Not built. It costs a byte in every cell, and the channel already repeats a signal |
| A break number for each stream | Not built. It is exact, but changes the snapshot. The session's last limit gives the same reports, and at worst one twice |
| **Keep the numbered signal, and remove each way around it** | Chosen |

## Causes

**Wrong guess: the simulator would show them.** 600 seeds with six bursts of overlapping faults each had none. 27 seeds with stalls
of 1 to 4 s had 4 in 15,552 interruptions, and the far end logged each of those within 6.4 s. Other faults cover a missing report.
A property test of two engines without a network found the first cause in 27 cases. It requires that the far end's report is not
one that the near end already knew of.

| Cause | Fix |
|---|---|
| An end that parked a session logged the streams that it had not reported, alone. A failure is dated up to 4.3 s back, so parking can follow at once | Parking sends a `Break` |
| Such streams exist because the loss of a reported subflow starts an outage without a report. A subflow stayed reported after an answer to an older message, and an idle session sent no newer one | It is probed again |
| A `Break` with a lower number than the receiver's was dropped, although a later break may cover fewer streams | It adds the streams that the last report left out |
| So was one beyond the allowance of two a second | The same |
| A connector canceled its flush on any `Break` of the client | Only if that covers all its streams. The first fix compared the last limits, and the property test refuted it after 1,434 cases |

The property test then passed 2 million cases.

**The session beyond its lease.** An earlier attempt at the first fix left a session at the connector for good, on seed 188.
The wrong guess was that a `Break` over a one-way path ends the connector's outage. Ending it only by a reply changed nothing.
The cause was the dispatcher: it skips a deadline that equals the queued one, and did not forget the one that it had just removed.
A flush that was due at once set that same deadline, and none of the session's timers ran again. A real clock has usually
advanced by then, so the simulator shows it more often. 2 of 600 seeds fail without that fix.

## Breaks that were none

In that run, a rolling restart interrupted 2,013 streams as `finished`, mostly those of clients with seconds of queue on their uplink.
A `Destroy` needs no credit, so it can overtake the `Routing` that prefers another subflow. The connector now takes a finished
subflow for a break only if it has no other that may work. A client that sees a break sends its own `Break`.

## Streams that timed out while closing

A run on starved CPUs had lost 22 streams that way, and a restart of all relays [a few](bugs/failover-30.md).
`restart-storm.toml`, variant `full`, with its 6,000 clients and all other nodes on one CPU, shows both. That CPU is full throughout.
One run each, before the changes above:

| The generator's `timeout` | Its lateness, p99 | Streams that it gave up | Open streams that Weir reset |
|---|---|---|---|
| 30 s, the default | 15 s | 2,942 of 12,200 | 0 |
| 300 s | 12 s | 0 | 0 |

The restart itself lost none. Closing all 12,200 streams within seconds then took a minute, and the generator reset what was left after 30 s.
`stalls.toml`, variant `long`, on two CPUs was 156 s late and lost 1,770 streams, all of them to a reset by an application.
In the simulator, 120 seeds with 120 streams each, and every host in stalls of 1 to 4 s for 10 to 40% of the time, lost no open stream.

## Not reached

- **A report behind a queue is late.** The first of those runs had 2,733 interruptions that the far end had not logged within 5 s. A subflow
  that has not answered for 10 s is a break, and its `Break` waits in the same queues. In the cases that were read, the far end
  logged it when it arrived, or had closed the stream by then.
- On a full CPU, those timeouts destroy and rebuild circuits that are only slow, which adds to the load.

## The notice of a lost standby

[Quiet links](quiet-links.md) have the connector name a lost standby in a `Break`, which first repeated its last `stream_limit`. After a planned move the
client's own last limit can be 0, so it took the notice for further streams, and reported a break alone. The property test missed it, and
`interrupted_drains` of the promise check found it. The notice now has a limit of 0.
