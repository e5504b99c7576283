# The first second after a relay fails

## Problem

Circuits that avoid a failed relay may gain 20 ms at p99. On a quiet 32-core machine, a kill of a relay with 20,000
active circuits added 40 ms over the next 15 s (one run, commit 09d430a). By second it was 281, 7, 8 and then 1 ms, so
the standby rebuilds, already spread over 10 s, were not the cause. The failover was: all sessions resumed within 0.39 s.

A profile of that burst at 30% scale was flat. A connector spent about 36 µs per session, on two log lines, tables and
allocation, which is 0.18 s for its 5,000 sessions. Activations share the interactive lane with keystrokes, so no faster
code would make that fit. They have to arrive more slowly than they are served.

## Design

- A session that has been idle for 2 s moves within 0.9 s, or a third of its remaining time. It moves as soon as its
  application writes. The cost is that a service's first push after the failure can wait that long.
- The connector interrupts 32 sessions per round.
- A lost entry is dialed again within 1.5 s, unless a session needs a build.
- A drain spreads moves and standbys as a failure does.

## Result

The changes were measured only together, once, at 30% scale on 6 busy vCPUs. After a kill, the added p99 fell from 202 to
97 ms and the p99 pause of streams in use from 0.47 to 0.23 s. The last idle stream resumed at 1.2 s and not 0.55 s. The
two runs were 90 minutes and many other commits apart, and the generator's own send delay had a p99 of 82 and 24 ms. So
the target is still missed here, and whether it is met with a CPU for each node is not known.
