# A silent connector keeps its links

**Decision: a link between a relay and a connector survives its silence for 20 s. Its circuits stay, and both ends report the break.
New circuits avoid it, and an open that has no alternative waits instead of being refused.**

Closing at the first silence made a slow site an offline one ([links-1](bugs/links-1.md)), and the [report's deadline](report-deadline.md) would have made that more frequent.

| Option | Result |
|---|---|
| A grace period, but circuits are destroyed | In an earlier trial with the deadline, a keystroke waited 110 s |
| A silent connector stays attached in the relay's status | In that trial, new streams no longer avoided a hung replica. The status now lists it as lost and not closed, as before, and the client waits on that |
| Circuits that are still being built are destroyed | Built and removed. Behind a delay of 3.75 s the link is silent every 4 s, so no build finished. The client now abandons only its first four |
| Every circuit stays | Not built. An earlier release drops the new notice, so its client would learn of a hung connector after 20 s. A circuit stays only if the client's `KeepWhileSilent` has passed every hop |
| The same between relays | Not built. A queue of seconds between relays is a reason to leave, and every circuit through a hung relay would hold its queued cells |

## Measured

One plain upload in a queue of 3 s on 1 Mbit/s, on real processes, one run each:

| | Before | After | Plain TCP |
|---|---|---|---|
| Open streams lost | 3 of 3 | 0 | 0 |
| New streams refused, of 72 | 61 | 0 | |
| Longest keystroke | | 10.0 s | 10.8 s |

In the simulator, a site's delay of 2 to 4.75 s loses and refuses nothing. From 3.5 s on, each link is reported every 4 s, and a client builds about 270 hops instead of 50.

## Cost

An open to a site that has lost its power is refused up to 20 s after that failure, where it took 2 s. Each circuit has one more frame of 5 bytes.

## Wrong guess

A link's first ping was dated from the start of its dial. After a slow dial the link was silent at once.
