# Overload control: refuse early, and let clients wait

**Decision: a relay or connector queues handshakes by what they are for, estimates each wait from its measured rate, and
refuses what would time out before it does any cryptography. A client that sees late answers stops racing and defers its
spares. A hot relay asks circuits to move.** When three starved relays restart under 6,000 clients, 2 of 12,200 streams are lost, where about
7,800 were. Service returns after 5 to 8 s.

Each figure here is one run. Each relay shared its core with a busy loop at nice -5. That leaves one thread a quarter of the core,
but a relay's listener and worker together got 35 to 40%. The clients' generator was itself short of CPU.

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

## Not solved

When the same 12,200 streams all close within a second on those relays, about 9,300 closes time out. The relays are 100% busy
and their rounds are long, so lanes wait for link credit, and each client's stall detector then builds a bypass, which adds load.

Beside a loop at nice -8, where a relay got 24% of a core, reconnecting takes about 15 s and 1,713 of 11,850 streams are lost,
because their hold expires. Handshakes keep completing, so it is no livelock. Spare links are refused only while handshakes wait,
and each one admitted adds heartbeats; refusing them by load as well is untested.
