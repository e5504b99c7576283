# Fair admission of new streams

**Decision: opens wait at the connector in the order of their identity's recent usage, a worker connects eight in each round, and a
refused client backs off.** In a surge, 200 light users lost 2 to 23 of about 200 opens, where they lost 176, and in three of four runs the
node was normal again within 3 s. A crowd is refused early, and a refused client probes with one open.
**With [a mark for rounds of 1 ms](#the-mark-that-stayed), keystrokes wait 14 to 21 ms at a full relay or connector, against a target of 20.**

## Problem

The [first throttle](overload-control.md#three-times-the-capacity) gave its tokens to whichever open came next. `scenarios/surge.toml`
adds 2,000 clients with 5,000 requests a second, for 10 s, to 200 regular clients with 20. The node has an eighth of a core.

## What each step gave

One run each, on six vCPUs of a busy host. Each row adds to the one before, and the parts of one row were not measured apart. *After*
is 3 to 8 s after the surge. Times are the regular clients' p99 in ms.

| Slow relay | Regular opens refused | Keystroke during | Keystroke after | Request after |
|---|---|---|---|---|
| `de75b2e` | 176 | 782 | 161 | 6,095 |
| Order by usage, eight opens a round, refusal from 1.5 s, client backoff | 7 | 315 | 92 | 3,965 |
| Late replies count as overload, the rate follows closes, sessions without a circuit shed opens | 6 | 239 | 5.7 | 70 |

| Slow connector | Regular opens refused | Keystroke during | Keystroke after | Request after |
|---|---|---|---|---|
| `de75b2e` | 177 | 926 | 356 | 7,766 |
| The second row above | 10 | 204 | 106 | 319 |
| The third | 2 | 184 | 8.7 | 49 |

A repeat at `5f792cf4`, with other changes to the links and on a busier host, was worse. The slow relay gave 23, 319, 232 and 590, so it had not
recovered after 3 s, for a reason that was not traced. The slow connector gave 7, 198, 7.9 and 53.

The price is in the surge's own refusals. At the slow connector they rose from 12,900 to 47,500 of 50,000, and the goodput of the whole run
fell from 55 to 37 Mbit/s; at the slow relay it fell from 138 to 122. Before, the backlog was served for many seconds after the surge.

## Wrong guesses

- **A fair order and a prompt refusal are enough.** An open has priority over its reply, so a relay admitted 3,000 opens a second while it
  delivered far fewer replies. Its rounds stayed short, so it was only marked saturated, and 8,000 streams piled up at the connector. An
  open on a saturated path now counts as overloaded if its session has a short reply that is 0.4 s late.
- **The backlog is at the connector.** With a slow connector most of the crowd had no circuit yet. Each client kept all its opens, and sent
  them together when its handshake came through, for more than 13 s after the surge. Such a session now refuses its own opens after 1.5 s.

## Options

| Option | Why not, or why |
|---|---|
| Count only admitted opens, which is exact max-min fairness | Not built. By estimate a share of 0.2 opens a second is too close to a regular user's 0.1, and 15% of that user's opens would be refused |
| Count every refused open | Not built. The heaviest identity would get nothing |
| **Count up to 16 refused opens** | Chosen. In the unit model without backoff, an identity that offers six times as much as another gets 64% of its share |
| Refuse at once, and let the client retry | Not built. Retries add load, and one large burst would fail |
| Admit at the relay | It cannot tell an open from a keystroke |

## A whole core

`scenarios/sustained-surge.toml` gives the node a core, and the crowd offers 40,000 requests a second for 20 s. Figures are from a quiet 32-vCPU
virtual AMD EPYC Zen 3, without LTO. The last two rows alternated. *Settled* starts 4 s into the surge, and times are the regular clients' added p99 in ms.

| Full connector | Settled | Whole surge | Crowd's opens a second | Regular opens refused |
|---|---|---|---|---|
| Before, one run | 86 | 94 | 285 | 105 |
| **Early refusal, and one open after a backoff** | 25, 22, 45 | 90, 43, 133 | 1,585, 2,033, 1,070 | 0, 0, 0 |
| Also a mark for rounds of 1, 2 and 1 ms | 14, 23, 22 | 55, 76, 83 | 1,888, 1,742, 1,460 | 7, 0, 4 |

| Full relay | Settled | Whole surge | Crowd's opens a second | Regular opens refused |
|---|---|---|---|---|
| Before, one run | 96 | 393 | 3,593 | 1 |
| **Early refusal, and one open after a backoff** | 43, 99, 61 | 56, 96, 158 | 4,067, 4,705, 2,395 | 0, 0, 7 |
| Also a mark for rounds of 1, 2 and 1 ms | 13, 14, 15 | 71, 104, 107 | 3,616, 3,126, 3,012 | 0, 3, 3 |

The host withheld CPU time in the third run of the bold rows. From 3 s after the surge, every run added at most 2.3 ms.

**The connector collapsed under its own refusals.** By estimate 60,000 opens or more piled up before the first was refused at 1.5 s. After each backoff a
client then sent everything for the 0.4 s that a refusal takes. Now a backlog of 2,048 opens from 256 identities, 0.4 s old, refuses at once each identity
with six recent opens. A burst from one client, and a login wave with up to six opens each, still only wait.

**Wrong guess: the client's probe and a better controller are enough.** Without the early refusal, four runs at the connector gave 136 to 260 ms.

### A fourth mark

The last rows are the commit "Limit new streams by a mark for rounds of milliseconds", which the next commit reverts. A node marks cells as *congested*
after three rounds of 1 or 2 ms, without a hold. While opens arrive marked, 400 a second are admitted, and between marks a rate that moves by 15% a tick.

It meets the target at a relay and is the design to finish. It was reverted because two things are open:

- Its rate settles where half of the opens are marked, so two of the unit model's tests fail: it admits outside their range, and refuses four regular opens.
- A relay whose rounds are long because of uploads would limit each connector to 400 opens a second. `crowd.toml` and `stalls.toml` were not run with it.

That throttle oscillated because the overload mark is held for 1 s. The rate fell to its floor, the node idled and lost its mark, and unmarked opens needed no token.

## The mark that stayed

**The same hold caused the [slow opens](packet-cost.md#third-round).** A closed loop's streams arrive in batches, which give a connector three long rounds, and each such mark lowered its own rate for a
second. The slow runs were reproduced on six busy vCPUs, at 1,700 to 2,700 opens a second, while nearly all 512 streams waited for admission. Four alternating runs then gave 3,700 to 5,600 with the old
throttle, and 5,500 to 6,200 with the first version of the new one, in which no open waited for it.

| Rule | Reason |
|---|---|
| A connector's own load counts only after 0.5 s of long rounds | Its rounds admit what they have time for, and never idle |
| While it refuses opens, a round after a long one admits down to 3 | On half a core, a fixed 3 gave 39 ms over the whole surge against 97, and 20% fewer opens. In a closed loop it cost 380 to 400 µs an open against 290 to 360 |
| Congestion leaves 1,000 opens a second, or 1.5 times the usual rate | Uploads that lengthen a relay's rounds then refuse nothing. Only the unit model tests this |
| The rate settles where a quarter of the opens are marked | At one half, any rate above the capacity is an equilibrium |
| An identity's second open raises the rank of its first | Without it the model refused six regular opens, behind the crowd's first ones |
| A worker stays saturated for 3 s after congestion | Otherwise a throttled relay loses its mark, and the crowd passes the throttle |

| Full relay, quiet, settled p99 in ms | | Crowd's opens a second |
|---|---|---|
| Rounds of 2 ms | 30, 34 | 3,879 |
| **Rounds of 1 ms** | 17.8, 18.1, 20.1 | 4,060 to 4,708 |
| 1 ms, and a floor of 400 instead of 1,000 | 17.4 | 4,220 |
| 1 ms, and 100 opens a second at the first overload mark | 25 | 4,103 |
| 1 ms, and a rate that falls while that mark is held | 55 | 3,489 |

A full connector gave 14.0, 16.5, 18.3 and 20.6 ms. The rules were not measured apart, and these variants were chosen on the scenario that reports them.

- **Failed: a connector's own saturation as a reason for a token.** Closed loops with 16 sessions then gave 5,250 to 16,900 opens a second, and without it 10,900 to 11,900. The throttle was not traced in them.
- **A wrong measurement:** `--jobs 2` pins both trials' nodes to the same CPU. Two series therefore ran on half a core, and showed only relative gains.
- The first 4 s still reach 57 to 119 ms. The limit starts only after a tick with marked opens, and the crowd builds its circuits meanwhile.
- A relay with an eighth of a core was normal 3 s after the surge in the one run of the chosen rules, and in three of eight runs of their variants. The other five added 74 to 272 ms then.

## Not reached

- In `surge.toml`, a busy loop stops the node for tens of milliseconds at a time, so it cannot show 20 ms. Three quiet runs before the early refusal gave 215
  to 261 ms at the relay and 214 to 326 at the connector, and at most 10.4 ms from 3 s after the surge.
- Regular users lose opens mostly in the surge's third and fourth second, when the crowd's identities are still as light as they are.
- An open that waits for a circuit in a session with fewer than four opens is not refused after 2 s. It waits, as in a login wave.
- The earlier refusal has a price on a starved host. One of two runs that built 120,000 sessions in a minute had 351 opens refused as `busy`.
- Behind the slow relay the throttle admitted between 88 and 2,028 opens a second.
