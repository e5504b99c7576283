# A pacer under 500 bytes a second never sent again

Simulator seeds 910107055 and 910145197 failed with `stuck for 935s`. An upload stopped for good after a slow, lossy period, although its
session had working circuits. They were 2 of 200,000 fresh seeds.

**Cause.** The pacer's bucket holds 2 ms of its rate, and a record needs one whole token. Under 500 bytes a second the bucket never held one. With
nothing in flight no report came that could raise the rate. Both seeds had a [crowded link](../crowded-links.md), and one showed a rate of 420.

**Fix.** The bucket holds at least one token, which changes nothing at higher rates. Both seeds are tests, and fail without it.

**Wrong guesses.** Both seeds' relays have only 256 KiB, which suggested lost credit. Then the refusal to repeat a long reply on a queued subflow
was suspected, but less than 6 kB was unacknowledged.
