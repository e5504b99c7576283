# Acknowledgements on a narrow uplink

**Decision: on a long path a transfer sends four packets in a row on each connection, and a link counts the queue of its own
acknowledgements as queueing delay.** It finds out by one pause whether a reverse queue is its own.

## Problem

At 4 Mbit/s down, 128 kbit/s up and 700 ms, a download delayed keystrokes by seconds ([links-9](bugs/links-9.md)). The first guess was
the number of connections. A packet log showed 260 bare acknowledgements a second for 280 packets, where one connection needs 140. Each
record went to the least loaded of 11 connections, so each connection's packets were 33 ms apart and Linux acknowledged nearly all.
The controller measures only the forward delay, and took the reverse queue for a longer path, which raised its window.

One acknowledgement for two packets is 2% of the rate, so from a ratio of about 35 any TCP fills the uplink. Fewer acknowledgements
alone therefore only move the limit.

## Options

| Option | Result |
|---|---|
| Fewer connections | Three cost a lossy ship 5 points of goodput against eleven, and five cost 2 (simulator, 48 seeds) |
| **Runs of four packets** | 0.52 acknowledgements per packet. The case's added p99 went from 8,679 to 613 ms, and its goodput from 65 to 81% |
| Runs on every path | Not kept. Two tests on short paths failed by one link in twelve: turns show a loss sooner |
| A window from the lowest RTT, as in BBR | Not built. Another program's upload would throttle every download |
| **A pause that tells whose reverse queue it is** | Below |

Simulator, one download beside two keys a second, 60 s, 8 seeds without the test and 16 with it. Both have runs. Each cell is the
seeds with an interruption, the median keystroke's round trip in seconds, and the megabytes downloaded.

| Down and up in Mbit/s, RTT in ms | Without | With |
|---|---|---|
| 4, 0.128, 700 | 0; 0.75; 24.6 | 0; 0.75; 24.6 |
| 8, 0.128, 700 | 8 of 8; 2.72; 34.4 | 0; 0.78; 32.8 |
| 4, 0.064, 700 | 8 of 8; 5.47; 14.4 | **3 of 16**; 0.81; 11.9 |
| 20, 0.256, 600 | 8 of 8; 1.82; 76.8 | 0; 0.67; 74.9 |
| 20, 0.256, 40 | 8 of 8; 1.46; 86.6 | 0; 0.12; 59.4 |
| 50, 0.5, 30 | 4 of 8; 0.81; 191 | 0; 0.10; 149 |
| Beside a CUBIC upload: 4, 0.5, 700 | 1 of 8; 1.14; 20.8 | 0; 1.13; 20.0 |
| 20, 1, 40 | 0; 0.51; 124 | 0; 0.51; **113** |
| 8, 0.256, 80 | 0; 0.54; 45.8 | 0; 0.54; **36.1** |

Beside an upload, a download now keeps its acknowledgements below about half of the uplink, which the last two rows pay for.

## Failures and wrong guesses

1. **A pause of 120 ms** was lost in the noise: a keystroke takes 21 ms of such an uplink, and a report 8. A quarter of the seeds at
   8 Mbit/s took their own queue for another program's. The pause is now as long as the queue, up to 0.4 s.
2. **The age of the queue counted from the last short sample.** On a lossy ship two reports that one retransmission had held back then
   started a test, and its pause counted as service time. Real runs lost a fifth of their rate three or four times a minute.
3. **One pair of reports decided.** A model tester found downloads at 30 to 80% of their former rate beside another program's upload, with jitter or a short
   queue. The likely cause, which was not traced, is a retransmitted report or CUBIC's backoff that passes for the pause's effect. The queue must now shrink by no
   more than the pause, and in two tests in a row if it has been another program's. A link below 700 kbit/s ignores the reverse queue. The table precedes these rules.

Real processes with these rules, in kbit/s of 5,000, each beside a run without the test:

| Another program's upload | Without | With |
|---|---|---|
| Two flows in a queue of 0.3 s | 3,886, 3,908, 3,959 | **3,481**, 3,911, 3,948 |
| One flow in a queue of 1 s, with 60 ms of jitter | 568, 1,101, 3,098 | 801, 958, 1,097 |

The second case varies too much to show or exclude a cost.

## Open

- With 64 kbit/s up, two keys and a request a second take half of the uplink with their copies. The acknowledgements are then under
  45%, the test calls the queue foreign, and on real processes keystrokes took up to 20 s.
- A start doubles its rate for two more rounds before the test answers, so the longest keystroke of a start is 1.3 to 2.2 s at 700 ms.
