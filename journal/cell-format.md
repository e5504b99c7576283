# Cell format and size

**Decision: a cell is 1,024 bytes of tag slots and body, with no header.** The hop-local fields are in a link frame that
carries a run of up to 15 cells.

## The unauthenticated bit

Each cell began with four bytes: circuit id, lane, and a bit that said whether the floor or link credit paid for it. A
wrong id or lane fails at the next layer. The floor bit is chosen anew on every hop, so no layer can cover it, and the
simulator's tamper test had to skip it. A flip delivered no wrong byte, but it also ended nothing.

| Option | Verdict |
|---|---|
| Let the receiver infer which memory pays | Rejected without building it: the sender decides on credit that is half a round trip old, so the two sides would disagree |
| One header per run of cells | Chosen |

The run header encodes "one cell on the floor" as a count code that is at least three bits from every real count, so a
single flipped header bit ends the circuit or the link too. A relay can still choose either form for a cell that it
sends, as it can choose its credit frames; the next hop checks both against its own accounts. Unit tests flip each of a
cell's 8,192 bits at each hop, in both directions and with each cipher. The simulator flips a bit in every byte of a
cell, and all 40 header bits, on every link, lane and direction.

The change also removed work per cell. Header decoding, the circuit lookup and the check for a link credit refill now
happen once per run: `handle_item` and `read_incoming` fell from 7.5% of a relay's profile to under 2% (Zen 5, 16
downloads, one profile each). The body grew from 956 to 960 bytes. A lone cell costs 5 bytes more, and a full record
holds 15 cells instead of 16.

## Size

Gbit per relay CPU-second, by the method of [forwarding-path.md](forwarding-path.md#method), series A. The largest size
is 2,040 so that eight cells and a header fit in a record. A keystroke's bytes are computed: a cell, the run header, 22
bytes of TLS and 52 of TCP and IPv4, in one direction and without acknowledgements.

| Cell | 16 downloads | 16 uploads | One download | Body share | Keystroke, bytes | At 512 kbit/s |
|---|---|---|---|---|---|---|
| 512 | 3.65 (3.37-4.44) | 3.43 (3.40-3.77) | 4.45 (3.77-4.51) | 87.5% | 591 | 9 ms |
| 1,024 | 4.23 (3.90-4.58) | 4.35 (3.86-4.96) | 4.83 (4.19-5.48) | 93.8% | 1,103 | 17 ms |
| 2,040 | 5.00 (4.38-5.31) | 4.76 (4.44-5.55) | 4.93 (4.60-5.32) | 96.9% | 2,171 in two packets | 34 ms |

Halving the cell costs 8 to 21% of the relay's throughput, and 7% of the goodput of every link. Doubling it gains 2
to 18%, mostly within the spread, and a keystroke no longer fits in one packet. Ten thousand keystrokes and their echoes
are 12, 22 or 43 MB on a metered link. 1,024 stays.
