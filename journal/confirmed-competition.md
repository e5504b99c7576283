# Links that compete with each other

**Decision: a competing link tolerates at most 0.5 s more queue than a drain of all links has left. A session sends no copies beside a slow
transfer behind a shared queue.** It costs a lone link a part of its share beside CUBIC, above all in small buffers.

**The tables include a rule that has since been removed:** after a drain had emptied the queue, the next standing one started the
[law for crowded links](crowded-links.md). It [starved a few laptops beside TCP](bugs/crowded-beside-tcp.md).
Without it, over three seeds, no case is interrupted, but long queues stay at about the allowance:

| Router | Goodput, % | Slowest over mean, % | Keystroke p50 and p99, ms |
|---|---|---|---|
| 2 Mbit/s, 20 downloads | 79 | 64 | 154, 408 |
| A queue of 1.5 s | 83 | 46 | 660, 1,594 |
| 10 Mbit/s | 87 | 19 | 128, 262 |
| 40 Mbit/s, 100 clients, a queue of 4 s | 87 | 29 | 341, 911 |
| Eight clients after CUBIC | 87 | 38 | 155, 588 |

## Problem

Independent clients have no common endpoint, and to each of them the others' queue looks like TCP's. Measured again, twenty downloads
through 2 Mbit/s got 35 to 62% on real processes, and not the 15 to 19% of the report. A long queue was worse: 100 clients on 40 Mbit/s
filled 4 s of it and interrupted each other, as hosts did at [full size](full-size.md). Traces of each link's state showed why the drains did not end that:

- Each competing link tolerated four times what the others held, so the queue ratcheted up to the buffer.
- Competing links skip every second drain. Those that did drain then found a queue, and took it for a competitor's.
- A link whose pause ended first refilled the queue before the others had measured it.
- A competing link may always send 20 packets per RTT. Twenty of them are 2.3 s of 2 Mbit/s.
- Crowded links rarely saw the queue below 50 ms, so they took it for TCP's after 8.5 s, and competed too.
- Copies of keystrokes took 20% of the link.

## Results

Simulator, means of four to six seeds, seconds 30 to 60. A model chose the constants on these cases. Each client types twice a second.

| Router | Goodput, % | Slowest over mean, % | Keystroke p50 and p99, ms | Interruptions in those 30 s |
|---|---|---|---|---|
| 2 Mbit/s, 20 downloads | 71 → 78 | 60 → 84 | 196, 408 → 144, 236 | 0 → 0 |
| Uploads | 72 → 74 | 50 → 89 | 241, 376 → 146, 238 | 0 → 0 |
| A queue of 60 ms | 58 → 80 | 30 → 73 | 126, 890 → 116, 352 | 45 → 1 |
| A queue of 1.5 s | 71 → 82 | 22 → 59 | 1,385, 2,948 → 241, 654 | 79 → 0 |
| 10 Mbit/s | 87 → 87 | 12 → 42 | 201, 365 → 98, 209 | 0 → 0 |
| 40 Mbit/s, 100 clients, a queue of 4 s, seconds 15 to 40 | 86 → 88 | 4 → 41 | 2,265, 5,004 → 106, 216 | 568 → 0 |
| Eight clients, from 10 s after CUBIC has left a queue of 1.5 s | 86 → 88 | 19 → 60 | 807, 2,579 → 122, 267 | 5 → 0 |

On real processes both ends type twice a second, which leaves about 70% for payload (calculated). Twenty downloads through 2 Mbit/s got 64 and 71%, uploads 68%, and
downloads beside a key every 2 s 75%, with 0 to 10 interruptions. At 4 Mbit/s with a queue of 1 s they got 79%. **A queue of 60 ms still collapses there:** 25% and 258 interruptions.

A lone link's goodput beside CUBIC fell from 31 to 27% and from 40 to 37% in a queue of 400 ms, from 13 to 9% in one of 100 ms, and from 19 to 11% in one of 40 ms.

## What each change gained

They were added in this order, so compare only within a row.

| Change | Without | With |
|---|---|---|
| No copies beside a slow transfer | 2 Mbit/s: goodput 71%; 58% in a queue of 60 ms | 83%; 76% |
| Only a drain raises the allowance | 100 clients: keystroke p50 2,265 ms | 1,126 |
| Only a common drain does, and a link sends one record until it has the result | 1,126 ms | 302 |
| The law for crowded links after a drain has emptied the queue | 302 ms | 108 |
| A competing link's floor is four packets per RTT, and the ends of drains are aligned | A queue of 1.5 s: 733 ms | 368 |
| Lasting loss with a tiny flight needs no delay, and every loss lowers a crowded link's window | 60 ms and four keys a second: goodput 56%, 47 interruptions | 72%, 8 |
| A competing link's drain lasts while its probes find less queue | A queue of 1.5 s: p50 329 ms | 174 |
| A queue is short below half of its peak, up to 100 ms | 2 Mbit/s: slowest 47%, p50 201 ms | 82%, 145 |

## Failures and wrong guesses

The code of these was behind temporary switches, and is not in the history.

1. **Every standing queue starts the law for crowded links.** It was the best for crowds, and left a lone link 3 to 5% beside CUBIC in a small buffer.
2. **Counting the queue in packets,** from the spacing of trains, did not separate that buffer from a crowd's queue.
3. **Any loss behind 40 ms starts the law.** A lone link with 3% loss and a varying rate fell from 63 to 31%.
4. **An allowance of 100 ms until a drain confirms the competitor** kept a queue of 1.5 s at 170 ms. But a lone link then starved for 8 to 16 s, its session
   moved, and the new link took the full queue for its base: 3% of the link in two of twelve trials.
5. **Longer drains** gained little, and **a drain of 250 ms under lasting loss** nothing alone.

## Open

- **Forty clients on 2 Mbit/s** still collapse: 25% goodput, and 24% of the packets dropped. Sessions move about five times a second, and each new link
  starts with ten packets and a base from the full queue. Only the client knows that its links share a queue, and it cannot tell a relay.
- **A lone link beside CUBIC at an RTT of 220 ms** got 0.4 to 0.6 Mbit/s of 5 on real processes, after 1.0 to 1.6. Without the removed rule, one run had 0.7, and almost nothing for 15 s. [Its causes](beside-tcp.md) have since been fixed.
  In one run each without that rule, three laptops beside CUBIC got 1.7 Mbit/s of 4, after 2.2 to 2.4, and twenty downloads through 2 Mbit/s got 56%, with 12 interruptions.
- **From 5 Mbit/s on,** some links are crowded and others are not, and the latter get twice the rate.
- **A lone link beside CUBIC in a queue of 1 s or more** gets 1 to 2%, as before.
