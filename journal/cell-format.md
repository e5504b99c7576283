# Cell format and size

**Decision: a cell has 256 bytes. Relays apply a keystream to whole runs, and the endpoints seal chunks of 1 to 16 cells
under one AEAD** (`1f04124`). A keystroke takes 336 bytes on the wire instead of 1,103, a transfer's body share is 99.2%
instead of 93.8%, and one stream was 12 to 20% faster by this change alone. The price is that only the endpoints detect tampering.

## The second format

A keystroke and its echo took 2,240 bytes, a quarter of a slow cellular link at 20 a second, and copies on a second
circuit were about to add to that. The 64 bytes of tags also capped every link's goodput. The two pull the size in opposite
directions for as long as each cell carries its own tags.

Five builds differed only in `CELL_SIZE` and `MAX_CHUNK_LENGTH`. They ran in turn with the first format, three times each
for 2 s, on 10 vCPUs of a busy Zen 5, as median (minimum-maximum). The first two columns are computed: a keystroke has a
cell, the run header, 22 bytes of TLS and 52 of TCP and IPv4.

| Cell | Tags | Keystroke, bytes | Body share | One download, Gbit/s | 16 downloads, Gbit per relay CPU-second |
|---|---|---|---|---|---|
| 1,024, the first format | One per hop | 1,103 | 93.8% | 7.07 (6.53-9.36) | 9.66 (9.00-12.4) |
| 512 | One per hop | 591 | 87.5% | [8 to 21% slower](#size) | |
| 256 | One per hop | 335 | 75.0% | Not built | |
| 1,024 | One per cell | 1,104 | 98.3% | 7.11 (6.99-9.55) | 9.91 (9.23-12.6) |
| 512 | One per cell | 592 | 96.7% | 6.19 (5.89-6.66) | 9.93 (9.69-11.4) |
| 256 | One per cell | 336 | 93.4% | 4.98 (4.86-6.17) | 8.22 (7.96-10.3) |
| 512 | Two per 4 KiB chunk | 592 | 99.2% | 7.81 (7.36-8.14) | 10.6 (9.87-11.9) |
| **256** | **Two per 4 KiB chunk** | **336** | **99.2%** | **8.47 (7.70-9.55)** | **10.1 (9.91-11.5)** |

- **Stream-cipher layers alone** gain 4.5 points of body share and nothing measurable in speed.
- **Small cells alone** cost 30% of a stream's speed, because the endpoints pay for an AEAD call, a message header and a
  stream lookup in each.
- **Chunks alone** gain 70% at 256 bytes. The size of a cell then hardly matters for transfers, so keystrokes decide it.
- **128 bytes** was not built. It leaves 111 for the body, so a keystroke with an acknowledgement would barely fit, and
  an `Extended` or a teardown with two names would not. Every message would need a way to be split.
- **Runs that relays keep whole,** with a tag per hop and run, would keep detection at the next hop. They were not built,
  because they are cells of variable size under another name: credit, floors and turns could no longer divide them.

### The keystream

Nanoseconds per call on Zen 5, with a fresh key schedule, from one series of nine runs:

| Bytes | AEGIS-128X4 keystream | Its AEAD | AEGIS-128L keystream | AES-128-CTR, `ctr` 0.10 | ChaCha20, `chacha20` 0.10 |
|---|---|---|---|---|---|
| 256 | 39 | 80 | 53 | 177 | 237 |
| 1,024 | 52 | 99 | 110 | 357 | 860 |
| 4,096 | 112 | 167 | 339 | 1,066 | 3,400 |

**Wrong guess: AES-CTR is the obvious choice,** since it can seek. The `aes` crate has VAES code, but the mode still took
ten times as long as AEGIS. The AEGIS keystream cannot seek, so one covers 16 cells, and a run that starts inside it
produces the skipped part again. No dependency was added: without AES instructions the keystream is
ChaCha20-Poly1305 with its tag discarded, which is no slower than that crate's ChaCha20.

### Details that the promise forced

- **The count has its own tag.** With a single tag at the end of a chunk, a flipped count would make the receiver wait
  for cells that never come, and a tampered cell would end nothing. The second AEAD call costs 80 ns per 4 KiB.
- **A relay recognizes its own cells by 16 zero bytes,** as Tor does by two. Only those cells pay for the marker, and only
  the interactive lane is checked. An `Extend` with the largest credential takes five such cells.
- **What is given up:** a hostile relay can alter a cell without being identified, and two can mark a circuit for each
  other. Weir is not an anonymity network, and the backward direction was already like this beyond the next relay.

## The short lane

A 30 KB reply waited behind its own session's downloads in the FIFO bulk lane of every hop. The third lane has its own
queue, credit and counter, and shares its circuit's place in the scheduler, so it takes nothing from another circuit and
needs no policing. Serving it before all the bulk lanes of its account would have been simpler, but one circuit of endless
short transfers could then starve the same client's other circuits. With smaller cells, a circuit's floors still fell from
4.1 to 1.7 KiB.

# The first format

A cell was 1,024 bytes of tag slots and body, with no header. The hop-local fields moved to a link frame that carried a run
of up to 15 cells.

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
