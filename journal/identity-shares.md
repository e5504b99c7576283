# Shares by identity

**Decision: every circuit carries a random account that its client draws, and every hop divides memory, bandwidth and priority
among accounts before circuits. Nothing is classified as stalled, and no cell is dropped or blocked for exceeding an allowance.**

| Real processes, one run each | `05f4764` | `263609b` |
|---|---|---|
| A download beside a client with 128 circuits that runs for 0.3 s in every 1.8 s, 8 MiB relays: worst 5 s | 23% of its rate alone | 98.5% |
| The same while that client still reads | 8% | 100% |
| Four clients on relays limited to 50 Mbit/s, beside one download | 35.1 Mbit/s | 34.8 |
| Beside 100 downloads on 100 circuits | 5.0 | 34.8 |
| Beside 100 circuits of one-byte writes; what the relay then sent | 0.12; 162 | 34.9; 51 |
| Beside 2,000 slow streams on 400 circuits; what the relay then sent | 0.12; 447 | 34.8; 51 |

The price is that one client alone gets less of a small relay. Those 128 downloads moved 42 to 45 Mbit/s instead of 60.

## Problem

Everything was shared by circuit, and a client may have 1,024. Memory was protected by evicting circuits that had made no progress
for 5 s, which a trickle defeats, and an eviction could reset a sleeping client's streams. The interactive lane had priority without
a limit. A one-byte write costs a whole cell, so 0.16 Mbit/s of them put the bandwidth limit 30 s into debt.

The hard part is that only the entry relay knows the client, while a stalled download fills all three relays.

## Telling later hops whose circuit it is

| Option | Why not, or why |
|---|---|
| Nothing: police at the entry and the connector only | An idle entry passes everything to a full middle relay. The connector cannot know the relays' pools, and an honest client's windows are 7 MB at 300 Mbit/s |
| A weight in `Create`, 1/k for a client's kth circuit | No linkability, but the only active circuit of a hundred would get a hundredth |
| A hash of the client's key | Unforgeable and the same at every entry. But any relay that had once been its entry could recognize the client for good |
| A random value from the entry | An honest client with two entries would get two shares of a middle relay |
| **A random value from the client, pinned by the entry** | Chosen. A dishonest client gains one share of a later relay for each entry that it uses, and none at an entry |

## Memory

A lane's window is a promise that cannot be withdrawn, and 128 initial windows are 20 MB. Dividing a share among the lanes would
need a frame for each whenever one is added. Instead `LinkCredit` carries one `account_window` for all accounts, and **the sender adds
up each account's unfreed cells**, which it already knows. One frame lowers every window. A lane that this blocks needs no wake-up
list, since its floor is then occupied and its own `Credit` will come.

The window must leave room for accounts that have not arrived yet, without taking anything back. With B the pool and f its unused part:

| Window, by calculation | Second account | After 100 that stalled together | After 100 that each took all they could, in turn |
|---|---|---|---|
| B/8 × f, the usual dynamic threshold | B/9 | B/108 | B/5,000,000 |
| B/8 × e^(−8(1−f)), harmonic | B/22 | B/238 | B/800 |
| **B/8 × f³** | B/12 | B/158 | B/1,060 |

The first version took f from all reserved memory. On paper, three links' unspent credit then halved the window on an 8 MiB relay, so f
counts only held cells and the credit that clients could refuse to return. An account with many links has its window divided among them.

Within an account, three rules were tried with 20 clients of 20 uploads each on 4 MiB relays, where a lane has two or three cells:

| Rule | Least that a stream had read after 24 s. It was 19 KiB with sharing by circuit |
|---|---|
| A lane may take 4, 2 or 1 times what it leaves unused | 6 to 8 KiB. **Wrong guess:** the factor. A lane on its floor wakes only when the window is already full again |
| An equal part, rounded up, and more while a quarter is unused | 5 KiB. With 256-byte cells, one stream read nothing for 10 s: the other 19 parts were the whole window. **Wrong guess:** two fast streams had been classed as interactive |
| The same, rounded down, with 256-byte cells | 20 to 21 KiB |

### Silent clients

`263609b` removed eviction altogether. Then 64 clients paused on 8 MiB relays, each within its share. In the simulator, Mbit/s of a
10 Mbit/s download with 40 ms hops:

| 8 downloads per client | With eviction | Accounts only | Accounts, and release of silent clients |
|---|---|---|---|
| 16 clients, before and 4 s after they pause together | 2.1, 0.2 to 7.9 | 9.3, 9.1 | 9.3, 9.2 |
| 64 clients, the same, and 8 s after | 0.2, 0.2 to 5.7, 8.7 | 1.9, 1.9, 2.1 | 1.9, 2.2, 9.3 |
| 64 clients that pause in turn | 8.7 | **1.1** | 9.3 |

That was about the share that it would have had beside active clients, but no scheme that never takes memory back can do much better:
64 times what the download needs is the whole pool. So a relay under pressure ends silent clients' largest circuits early. The old
eviction reset streams because it said `BufferLimit`, which the connector took for a failed path. This one says `ClientLinkSilent`, as
the link's timeout would a minute later. Clients that trickle keep their share, and nothing more.

## Priority

| Option | Why not, or why |
|---|---|
| A hard rate at the entry | Acknowledgements of a fast transfer, a burst of opens and a load test on an idle network all exceed any rate that is safe under load |
| Demote the excess at the entry only | See above: the entry may be idle |
| **Demote the excess at every hop** | Chosen. It waits for the account's bulk turn, which pays the pacer and the limit in advance, and then leaves on the interactive connection, since a lane cannot change connections |

Cells within the allowance are charged to the account's later turns, so it gets one share in all.

- **The burst was 64 KiB, and halved everyone's throughput** on a 20 Mbit/s link in the simulator: 0.51 of the fair share, and 21 ms more
  at p99. The pacer probably took each burst for a loss of capacity. With 16 KiB it was 0.91 and 6 ms. Charging the pacer for every interactive byte
  added 0.03, and was left to the new rate controller.
- **Half of a bandwidth limit for priority was not enough.** One client's allowance was that half, and a typist's p99 rose from 18 to 40 ms.
  One account may now take a sixteenth, and the p99 stays at 18.

The limiter grants turns to accounts instead of links (`bandwidth-limit.md`), since an account has links in both directions. Its debt
is at most one burst, because priority has a bucket of its own.

## Not solved: many circuits of tiny writes on a shaped link

On a connector's 50 Mbit/s link, four clients keep 99% of their share beside 100 downloads, but 88% beside 100 circuits of one-byte writes
and 70 to 72% beside 400 circuits or more (one run, on an overloaded host). Under `bandwidth_limit` the same cases cost them nothing. An untested
explanation: an account is charged for cells, but not for the packet and the `Credit` frame that a lone cell causes, which only a real link counts.

## Other limits that a peer could multiply

- A client's links went to workers in turn, and each worker counted its own. Shared counters would have made the limits exact but not the
  shares, since each worker has its own part of `bandwidth_limit`. So the first link chooses the worker for the rest. A hash of the name would
  need no table, but would often put two of a benchmark's four clients on one worker.
- One client could take all of a relay's floors. It now stops when it has as many as it leaves.
- Partial gossip is reserved from the budget, and a large one must leave as much as it takes. A relay or connector may dial 256 links.

## A lone client on a small relay

The 128 downloads on 8 MiB relays had fallen further, to 7 to 12 Mbit/s, where `05f4764` moved 116 on the same day by starving the other
client. Every transfer now starts on the short lane, which had a quarter of the account's window, and the links of idle standbys halved that.

| One run each | Mbit/s | The other client's worst 5 s |
|---|---|---|
| Before | 12 | 100% |
| Short lanes borrow what bulk lanes leave | 25 | 100% |
| Only links with paced cells divide the window, and the window is B/8 × f³ × (1 + f⁸) | 57 | 101% |

The kth active link now starts with 1/k of the window until its next `Credit`, so 60 links can hold 4.7 windows between them. Letting short
lanes take the bulk lanes' last quarter too starved some of 400 uploads on 4 MiB relays, so they stop at one window. That gave 59 and 60 Mbit/s,
and 9 in a run whose two CPUs also ran a second test beforehand; that outlier is not explained.

## Many circuits on a shaped link, again

Four clients kept 57 to 71% of their share beside 100 to 1,000 circuits of tiny writes or 400 of slow streams, with 8 to 70 ms more at p99.
They kept 90% or more in the other five cases. The greedy client's own queue makes its sessions hedge and move, 88 times a second. That probably spreads them
over all three links of the connector, and shares are exact only within a link. No rule of one link can fix it, since the account may be alone
on a link that has a third of the port. It needs one share for each account of the whole port.
