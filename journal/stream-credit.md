# Memory for streams at an endpoint

**Decision.** A stream keeps a small floor, and borrows the rest of its window from its identity's account. An idle stream
is asked to return unused credit. Beside 150 idle or stalled streams a transfer keeps its whole rate
(18 Mbit/s), and with a 16 MiB limit and 250 such streams over 99% of it.

## Problem

Credit that a receiver has granted is memory that it must have. A stream that had once been fast kept its window for
good, and one whose reader had stopped kept it full. A few hundred of either used up `buffer_limit`, and every later
stream ran at its floor.

## Design

- Each identity has an account, and a stream's limit follows the account's free share and the number of streams that hold
  a window. A late stream therefore always finds something left.
- Credit cannot be revoked, because data may be under way. The receiver sends `Reclaim`, the sender answers `Returned`
  with its new limit, and only then is the memory free.
- The session's channel logs draw on the same account, since they hold what the far end has not acknowledged.

## What failed

- **The first formula let stalled streams take the budget one after another,** each a share of what was free. The second
  left no room for the floors of new streams, so opens were refused. A 64th of the limit is now kept for urgent signals.
- **Ended streams kept their floor outside the identity's stream limit** until the far end acknowledged the `End`. One
  identity that never did filled a 16 MiB connector with a limit of 20 streams. They count until their memory is freed.
- **Without the 896-byte head of a reply on the interactive lane,** the first byte waited for the bulk connection's dial.

## Idle streams

A stream's floor was 13 KiB for life, so 1 GiB ended near 78,000 streams. Once a quarter of the budget is reserved, a stream that falls idle now
returns all but 2 KiB of its credit, and its floor drops to 4 KiB. Its next grant restores the floor if a new stream would fit, and otherwise it
continues on the small one. Credit is still granted only against a reservation, which the simulator checks. By calculation 1 GiB now holds
about 195,000 idle streams. A test holds 250 in 2 MiB, where 145 would fit.

| Option | Why not, or why |
|---|---|
| 4 KiB for every idle stream | A request of more than 2 KiB on a kept-alive connection would take one more round trip, to save memory that is not short |
| A static floor of 4 KiB | Streams in use would crawl at 2 KiB a round trip once the budget is full |
| **A floor that follows use, under pressure only** | Chosen. Streams that fell idle before the pressure keep 13 KiB |
