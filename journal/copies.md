# Copies of keystrokes on lossy links

**Decision.** A session starts to send copies after a late reply, and keeps them while they mask late replies. They go on
separate circuits through separate entry relays. In the simulator this gives the p99 of always copying (110 ms against
217 ms with hedges alone, at 1% loss on an 80 ms link), and costs nothing on a link without loss.

## Problem

A lost packet costs TCP at least one more round trip, and blocks everything behind it on that connection. A hedge leaves
one timeout after the keystroke, so it cannot beat two RTTs either. Only a copy that is already under way can.

## Options

Commit `44c6aa5` has the alternatives as the features `hedge-only`, `always-copy` and `one-entry`.

Simulator, three relays, keystrokes every 50 ms beside two transfers and a 30 KB request a second, for 90 s. The hotel
link has 5 Mbit/s and 80 ms, the ship link 2 Mbit/s, 700 ms and 0.5% loss. Each cell is the median p99 in ms, and its range, over eight seeds
that nothing was fitted to. Half of them upload. All rows include the rule that subflows start at different relays.

| Design | Hotel, 1% | Hotel, 3% | Hotel, 3% in 20 ms bursts | Ship |
|---|---|---|---|---|
| Hedge only | 217 (212–217) | 246 (215–266) | 277 (257–348) | 1,548 (1,490–3,776) |
| Always copy | 106 (99–107) | 119 (112–122) | 253 (237–303) | 920 (888–1,014) |
| **Adaptive** | 110 (106–111) | 116 (108–127) | 248 (237–303) | 920 (888–1,056) |
| Adaptive, two connections to one entry | 118 (114–124) | 166 (151–191) | 271 (255–345) | Did not run |

- **Always copying** doubles or triples every keystroke's bytes and relay work on healthy links, where the limit is 25% more.
- **One entry** was built as two links to the same relay, each with its own circuit. Merging the copies at the entry would
  save the relays' work but not time. It has no third copy, which is what 3% loss needs, and it does nothing for a fault
  of the entry itself. On the ship link its dial rule flooded the relay, and it was not worth repairing.
- **Bursts** take all copies that leave together, so the last copy is 25 ms late. It helps little: the bursts have a mean
  of 20 ms and a long tail.

With real processes on a busy machine, one run each, before the fixes below: 170, 192 and 253 ms for adaptive, 137, 258
and 258 ms for always copying, and 200, 285 and 269 ms for hedges alone.

## Spacing

Loaded keystroke p99 in ms on real processes, with the fixes below, for two seeds each:

| Delays of the two copies | Random 1% | Random 3% | Bursty 3% |
|---|---|---|---|
| 0 and 25 ms | 116, 112 | 130, 137 | 257, 263 |
| **20 and 55 ms** | 118, 118 | 135, 148 | 243, 232 |

A copy that leaves at once shares every burst with the original. The wider spacing gives up 10 ms under random loss,
which has room, for 20 ms under bursts, which had none.

Used everywhere, it added 42 ms to keystrokes across a relay with 5% loss, where no burst is shared. So it applies only
when every subflow has had a late reply. That case also showed sessions staying on the lossy relay for as long as copies hid
it. The session now moves to an alternative that has had no late reply during four masked ones, or eight on a lossy link.

## What failed

- **With three relays both subflows started at the same one,** since every path shares every relay and the costs were
  equal. One lost packet then delayed both, and the p99 was 238, 297 and 399 ms: worse than hedges on separate links.
- **The third subflow was never built on the ship link.** A new link has no RTT until its first pong, so it looked late,
  the path search passed it over, and it was closed as unused. The p99 was 1,020 ms.
- **A move ended the copies,** and losses caused moves (`subflows.md`): 1,180 ms.
- **A fourth subflow was destroyed as surplus before its first reply,** so a session with three never took a shorter path.
