# Overload control: refuse early, and let clients wait

**Decision: a relay or connector queues handshakes by what they are for, estimates each wait from its measured rate, and
refuses what would time out before it does any cryptography. A client that sees late answers stops racing and defers its
spares. A hot relay asks circuits to move.** When three starved relays restart under 6,000 clients, 2 of 12,200 streams are lost, where about
7,800 were. Service returns after 5 to 8 s.

**A full node also [marks](#load-marks) the cells that it forwards, and a connector [defers new streams](#three-times-the-capacity)
whose path is overloaded.** A relay that is offered three times its capacity now keeps its goodput, where it lost more than half.
Keystrokes still miss 20 ms there.

Each figure of the restart is one run. Each relay shared its core with a busy loop at nice -5. That leaves one thread a quarter of the core,
but a relay's listener and worker together got 35 to 40%. The clients' generator was itself short of CPU.

[Fair admission](fair-admission.md) has since replaced the order and the timeouts of those deferred streams.

## Problem

Work arrived first in, first out, and the kernel's backlog hid who had given up. After a restart a relay spent its time on dials
that had timed out. Each timeout made its client dial again, and every client also wanted a second link and a standby circuit
at the moment when its first had not been served. Links between relays waited behind all of these.

## At relays and connectors

| Option | Why not, or why |
|---|---|
| A fixed rate of handshakes | Right for one CPU only. A relay does not know its quota or its neighbors on the host |
| Last in, first out | No wasted work, but an unlucky client starves, and nobody learns when to return |
| Client puzzles | They answer an attack, not a storm of admitted clients, and cost a phone most |
| **Classes, with a bound on the estimated wait** | Chosen. The wait is the queue's length times the measured service time |

A dialer states its urgency in the ClientHello, so the listener sorts and refuses connections without a signature. The hint is
not authenticated. A client that lies gets what every client had before. The refusal is in plaintext too, so a client caps the
retry time at 10 s. Circuits are sorted by account, which is authenticated: an identity has four prompt handshakes at a time.
A later hop precedes a first, since refusing it wastes the handshakes before it.

## What each step gave

| Step | Streams lost | Service returns after |
|---|---|---|
| Before | About 7,800 | 11 to 14 s |
| Queues and refusals at relays only | 8,912 | |
| Sessions over two subflows, with no change for storms | 6,000 to 9,000 | Nearly a livelock |
| Clients defer spares, and a connector keeps its sessions while it recovers its links | 174 to 318 | 9 s |
| One shared poll timer per client, slower when it fires late | 227 | 5 s |
| Batches sized from measured cost, and larger interactive writes between servers | 2 | 5 to 8 s |

The guess that relays alone could fix it was wrong. A refusal is of no use while the client answers it with another dial, or
while the connector expires the session that the client is queueing for.

Two fixed constants fed back on a slow CPU. A round's quota of handshakes was half of the previous round's time divided by a
nominal cost, so on a starved relay each round was longer than the last, up to 200 handshakes. And a link wrote 16 KiB of
interactive cells per round, so long rounds starved the replies to those handshakes.

## Shedding

From 85% load a relay asks a tenth of its busier circuits each second to move, and only while a relay of its region is below
70%. The gap keeps two relays from trading the same circuits. Without the condition, an evenly overloaded network would add
handshakes to its load and gain nothing. A relay asks and never closes: only the client knows whether a better path exists.
This replaces rebalancing by clients, which all reacted to the same status at once.

## Load marks

A client cannot tell a full CPU from a failed path, and the cure for one feeds the other.

| Signal | Why not, or why |
|---|---|
| Infer it from late replies on all subflows | That is also what a lossy access link looks like, where copies help |
| The relay's status | Seconds late, and a client must ask for it |
| A notice on each circuit | A write to each client, from the node that has no time |
| **Three bits of the run header, like ECN** | Chosen. No extra packet, and both ends learn of any hop |

There are two levels because a busy connector marks all of a session's paths. If that stopped hedges, one large download would
cost every session its protection from a slow relay. So *saturated* only makes transfers coarser, and only *overloaded*, three
rounds in a row with 10 ms of work besides bulk I/O, stops hedges, copies and bypasses. A false mark delays a suspicion until 1.5 s
after the last marked cell, and only if every subflow has one. Counting whole rounds made a quarter core overloaded at its normal load.

## Three times the capacity

`scenarios/overload.toml` offers 0.3 to 1.8 Gbit/s of the mix to a quarter core. At the top that is 800 streams a second, and their
17,000 interactive cells took three quarters of the relay. One run each, on a shared host whose speed varied twofold:

| Relay | Best earlier step, Gbit/s | Top step | Keystroke p99, ms | Request p99 5 to 10 s later, ms |
|---|---|---|---|---|
| With marks and [turns](round-priorities.md#turns) | 0.57 | 0.25 | 971 | 14,287 |
| Opens wait at the connector, newest first; advances for short lanes | 0.56 | 0.57 | 136 | 12,976 |
| Bulk I/O does not count as overload | 0.67 | 0.58 | 119 | 15,204 |
| Opens are refused after 2 s, once the overload has lasted 5 s | 0.57 | 0.84 | 64 | 807, at a median of 17 |

A connector went from 0.09 Gbit/s, 4,293 ms and 1,223 lost streams in the first state to 0.26, 63 ms and none in the second, which
also had the sharded connector. In the last it held 0.35 against 0.32 at the first step, at 67 ms, but its
request p99 was still 4.8 s afterwards: the first step already fills it. The price is explicit: 7,788 opens were refused as `busy` in the last row.

- **Wrong guess: serving the newest first is enough.** The 10,000 that waited were then admitted as fast as the relay allowed, which kept it full.
- An entry relay cannot hold opens: it cannot read them, and the session's keystrokes are behind them in the lane.
- A short burst is only delayed, since a program that opens thousands of streams at once expects all of them.
- A scheduler slice of 0.5 ms for the relay changed nothing: the competing loop still stopped it for 12 ms at a time. A keystroke
  crosses it twice, so this scenario cannot show 20 ms. A whole core at four times the load was not measured.

## The mass close, and the restart again

**The mass close collapsed because a neighbor's interactive connection got one read and one write a round.** With rounds of 250 ms
that is 4,000 cells a second, while every client was still read, so cells inside the network waited 9 s. They now get 16. Together with
load marks that defer a client's spares, close and drain timeouts fell from 510 and 4,734 in two runs to 0 and 7. The two were not measured
apart. Closing still takes 10 s, and pings are most of the relay's reads in that time.

A client that got its link quickly after the restart did not count itself offline, and reset its streams at 4.5 s while its builds queued.

| Hold the session for 8 s if the client has seen overload, and | Streams lost on a quarter core | Result |
|---|---|---|
| Never | 220 | |
| Its link was lost | 0 | Broke the 5 s promise in seed 270, where one relay crashed and another was overloaded |
| The same relay has admitted it again | 361 | |
| **All its links have closed** | 0 | Chosen. Interruption p99 10.7 s, against a target of 8 |

Each is one run, and a second harness still lost 38 of 12,200 under the second rule. On 14% of a core, before this rule, 64 streams were
lost and the interruption p99 was 17 s, with no livelock.

## Not solved before load marks

When the same 12,200 streams all close within a second on those relays, about 9,300 closes time out. The relays are 100% busy
and their rounds are long, so lanes wait for link credit, and each client's stall detector then builds a bypass, which adds load.

Beside a loop at nice -8, where a relay got 24% of a core, reconnecting takes about 15 s and 1,713 of 11,850 streams are lost,
because their hold expires. Handshakes keep completing, so it is no livelock. Spare links are refused only while handshakes wait,
and each one admitted adds heartbeats; refusing them by load as well is untested.
