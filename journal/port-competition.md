# Whose queue a site's port holds, its policer, and its replicas

**Decision: the port, and no longer its links, competes with other programs, for 4 s at a time. It then yields for as long as the queue
falls, so a verdict cannot outlive its cause. Lost packets reach the port too, and its queue target rises as a client's share falls.**
This replaces the link's `Baseline` inside [the port's controller](shared-bottleneck.md), and the links' own competition and loss caps there.

## Why the queue stayed full

The first guess was that of the report: links take each other's queue for TCP's. A count of the records on a site's 1 Mbit/s, with 48 links
and six downloads, found four causes. Each alone kept the queue full in the simulator.

1. **Pings multiplied.** Behind an RTT above the heartbeat interval, a link repeats its ping, and each late pong made the next ping due at
   once. So no ping ever left the loop: 96 a second became 400, and with pongs and acknowledgements they took the whole link, while the
   transfers had 10%. That was also the collapse at 512 kbit/s. Fixing only this left the queue full in 6 of 6 seeds.
2. **A drain could not refute a competitor.** It lasted 2 s at most, and heartbeats and keystrokes went on. A third of the queue remained, and
   a competing port tolerated four times that.
3. **The limit ended when it was needed most.** Reports wait in the queue, so fewer than two links counted as active.
4. **The margin for jitter grew with the queue,** to seconds, since the port's load looked light beside its earlier peak.

## Options

| Option | Result |
|---|---|
| Bound the allowance, and keep the drains | Not built. With a third of the link unpaced, its fixed point is a queue of 0.6 s |
| Compete at half of the known capacity, which can hold no queue | Not built. A port that starts behind the queue knows no capacity, and one whose rate has fallen knows a wrong one |
| Measure the port's part of the queue from a short pause | Not built. CUBIC's sawtooth is as large as the signal |
| **Yield until the queue stops falling** | Chosen. It needs neither the capacity nor the unpaced load |
| The link's `LossLimit` for a policer | Not built. It follows single records, which the port does not see |
| Replicas exchange their shares through the relays | Not built. It would spare a single connector the longer queue, for two frames and state in every relay |

## Results

Simulator, means and worst of six seeds. A model chose the constants on these cases. Each client types twice a second.

| Case | Before | After |
|---|---|---|
| 1 Mbit/s with a queue of 3.2 s, 15 s of CUBIC: seconds until the queue stays under 0.25 s | Never | 4 to 5 |
| Keystroke p99 from 10 s after it, ms; interruptions | 5,090, 7,008; 43 | 173, 190; none |
| The same at 2 and 5 Mbit/s, towards the site, and with CUBIC first: seconds | Never | 2 to 6 |
| The rate falls from 10 to 1 Mbit/s: keystroke p99, ms | 2,468, 3,269 | 163, 227 |
| Six downloads on 512 kbit/s: keystroke p99, ms; interruptions | 4,898, 10,904; 90 | 271, 348; none |
| Policer of 5 Mbit/s: slowest over mean; packets dropped | 66%, 34%; 5% | 99%, 98%; 1% |
| Of 20 Mbit/s with 250 kB | 59%, 49%; 27% | 98%, 95%; 1% |
| Of 2 Mbit/s, ten clients | 49%, 30%; 21% | 92%, 90%; **7%** |
| A queue of eight packets | 55%, 18%; 14% | 97%, 95%; 4% |
| Two replicas on 8 Mbit/s: slowest over mean | 67%, 46% | 97%, 94% |
| On 20 Mbit/s | 43%, 23% | 92%, 84% |
| Goodput beside CUBIC with a queue of 200 ms; of 1 s | 46%; 40% | 54%; **27%** |
| Goodput at 2% loss in bursts of 20 ms | 78% | **70%** |
| Keystroke p99 of 30 downloads on 10 Mbit/s; on 2 Mbit/s, ms | 81; 124 | **109; 164** |

Real processes, with the testers' scripts, on four vCPUs of a host with a load average of 60 to 130:

| Case | Before, from the reports | After |
|---|---|---|
| links-5: one-way keystroke p99 from 10 s after the upload | 3.2 to 6.5 s, from 45 s after it | 0.11 to 0.22 s in four runs at 1 to 2 Mbit/s |
| Six downloads on 512 kbit/s | 9 s | 0.24, 0.39 s |
| The rate falls tenfold, from 10 s after it | 5.5 s | 0.12, 1.4 and **4.1 s**, the last with 16 interruptions |
| links-8: slowest over mean | 44 to 58% | 89 to 97% in four runs at 3 to 12 Mbit/s |
| links-7 | 47 to 50% | 83 to 98% in four runs at 5 to 14 Mbit/s |

## Failures and wrong guesses

1. **Links did not follow the port upwards.** Each kept 1.5 times its yielding share as its own estimate, and grew from there: 2% of the link
   beside CUBIC. A link that uses its share now follows a larger one at once, and the port takes its demand as unlimited.
2. **A competing rate of 1.4 times the delivered one** took the clumps after retransmissions for capacity, and lost 25% of its packets.
3. **Three caps in a row as the sign of random loss** left 2% of the link at 3% loss. Bursts became rarer than the hold time, so each lowered
   the cap for good. The loss below a limit now measures the random loss directly.
4. **A target that rises as the share falls absorbs a longer route,** at 2 to 9% of the link. So the port also yields to any queue that a drain has not shortened.
5. **Adding the margin for jitter to the target** left replicas at 74%: one had learned 7 ms from the other's queue. The larger of the two now counts.

## Open

- A replica with a single active link has no port controller, and that link tolerates more queue. With three replicas and nine clients on
  3 Mbit/s, the slowest gets 65% of the mean, after 51%. Replicas behind one policer were not measured.
- After a tenfold fall of the rate, real queues can outlast 10 s. A likely cause, not traced, is a false competition that starts from half of the old peak.
- A relay's port has no such controller. With three ports of 40 Mbit/s, the simulator adds 26 ms at p99 for two clients, as before, and 68 for eight, after 55.
  The median alone is 14 to 29 ms, since a keystroke crosses eight links that each hold their target. The target of 10 ms needs a rate below the port's, and no queue.
- A model tester saw a site stay slow for 20 to 30 s after 25% loss had ended, on an earlier build. It did not recur in seven runs on real processes: each had its full rate from 5 s after the loss.
- Heartbeats take 36% of 512 kbit/s with 48 links, so downloads get 30 to 45% of it.
- Relays of 0.3.0 report no losses, so uploads through them meet a policer one by one.
