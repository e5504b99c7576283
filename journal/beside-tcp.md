# A link's share beside TCP

**Decision: a link recognizes TCP's queue sooner, but not while that queue falls or is short and loses nothing. A link with a large flight never
becomes [crowded](crowded-links.md). A competing link's drain is shorter, and is no service time.** The aim of plain TCP's share is missed.

## Problem

A lone transfer got almost nothing for 15 s after a CUBIC flow had started, and 2 to 5% for good on a long path. Traces of the link's state showed:

1. The link backed off to a few packets before it judged the queue. The overflow that ends TCP's slow start then found a small flight, and started the law for crowded links: one packet a second for 13 s.
2. A competing rate is bound to the delivered one, and that counted each drain and its probe as service time. So the rate fell fourfold every 8 s.
3. A drain lasted 1.2 RTTs, although the link's packets leave the queue after its delay alone.
4. A probe that was retransmitted had no usable delay, so the window stayed at one record until another had arrived.
5. Its windows followed Reno even where the kernel had CUBIC, whose growth does not depend on the RTT.

## Results

Simulator, percent of the link from 15 to 60 s after the competitor's start: means of eight seeds, with the worst. A model chose the rules on these cases.
The plain flows start in the transfers' place, 10 s before the competitor.

| Mbit/s, one-way delay and queue in ms | Before | After | Plain CUBIC |
|---|---|---|---|
| 5, 100, 300 | 28, 16 | 43, 37 | 62 |
| 8, 20, 600 | 22, 15 | 38, 30 | 64 |
| 2, 300, 800, an upload | 5, 2 | 22, 15 | 68 |
| 6, 20, 100 | 33, 18 | 44, 35 | 55 |
| 6, 20, 40 | 18, 11 | 29, 14 | 55 |
| 4, 30, 1,500 | 0 | **0** | 71 |
| Three clients on 4, 12, 300 | 53, 46 | 60, 55 | 76 |
| Five uploads on 3, 12, 500 | 51, 35 | 57, 49 | 79 |

Without TCP, over four to twelve seeds. Each cell is goodput and slowest over mean in %, and the keystrokes' p99 in ms.

| Router | Before | After |
|---|---|---|
| 20 downloads on 2 Mbit/s | 82, 68, 270 | 84, **53, 368** |
| 20 uploads | 74, 76, 270 | 76, **57, 380** |
| 20 downloads, a queue of 1.5 s | 90, 42, 2,154 | 87, **31**, 1,389 |
| 30 downloads on 8 Mbit/s, a queue of 4 s | 84, 21, 1,373 | 86, 27, 925 |
| Eight clients, from 10 s after CUBIC | 87, 30, 566 | 88, 46, 371 |

On a link whose rate varies widely, the mean added p99 went from 463 to 514 ms, and the worst from 622 to 1,194. Three other varying or lossy links did not change.

Real processes, in kbit/s from second 25 on. Both builds ran side by side on four vCPUs of a busy host, and the last row's in turn. The earlier one also lacks the [changes for ships](lossy-long-links.md).

| Case | Before | After |
|---|---|---|
| 5, 100, 300 | 344, 1,128, 1,476 | 1,837, 2,016, 2,395 |
| 2, 300, 800, an upload | 27, 34, 52 | 187, 279, 482 |
| Three clients on 4, 12, 300 | 1,694, 1,723, 1,840 | **1,698**, 1,988, 2,091 |
| Twenty downloads on 2 Mbit/s without TCP; interruptions | 975, 1,103; 40, 12 | 1,621, 1,627; 2, 0 |

The last row counts bytes that had waited behind a gap. Over the whole 45 s it is 45 and 52% of the link before, and **63 and 64%** after, against a target of 70%.

## What each change gained

The other rules differed between the rows, so compare only within one.

| Change | Case | Without | With |
|---|---|---|---|
| A drain is no service time | The upload at 600 ms | 5 | 21 |
| A drain lasts for the queue, and not the RTT | 5, 100, 300 | 28 | 38 |
| A backoff to 60% for 0.5 s, and not to 40% for 0.85 s | 6, 20, 40 | 14 | 41 |
| The flight before the backoff counts for crowding | 8, 20, 600: the worst seed | 10 | 30 |
| No second probe | The upload: the worst seed | 5 | 15 |
| CUBIC's window above 250 ms, measured with at most four connections | 8, 20, 600 | 21 | 28 |
| A lead of 1.4 over the delivered rate, and not 2 | Mean queue of eight clients after CUBIC | 427 ms | 252 |
| No competition with under 60 ms and no loss | The same | 252 ms | 110 |

The rule for a falling queue was not measured alone.

## Failures and wrong guesses

The code of these was behind temporary switches, and is not in the history.

1. **Trusting the first verdict** with the full allowance, no crowding and a floor of 12 packets gave three clients 69% beside TCP. But thirty clients then held 2 s of queue, with 242 interruptions.
2. **Allowing for a rising queue** when the rise between two records is judged gained 12 points in a queue of 40 ms. It took fades for competitors, and doubled the p99 of a varying link.
3. **Lowering the rate when a competition ends** was meant to stop clients from competing with each other again. The cause was instead a standing queue of 20 to 50 ms, which each quadrupled.
4. **A lower allowance until a drain confirms the competitor** did help those clients, and cost a lone link 5 to 14 points.
5. **Judging retransmissions by the loaded RTT,** a floor during the observation, a probe of three packets and fewer connections each gained under three points alone, or lost.

## Open

- **A queue of 1.5 s.** A link that has backed off has a few packets on each connection, loses them at the full queue, and waits up to 12 s for timeouts. No variant reached 4%. The link would have to keep its flight from the start, as TCP does, and would then keep it in a fade too.
- **The first 10 s** in a queue of 600 ms have about 3% for the same reason.
- **A link that is dialed behind the full queue** takes that for its base, and gets a tenth of a share. That is 3 of 186 trials, all with a competitor that starts in the same second as the transfer.
