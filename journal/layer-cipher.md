# Layer cipher

**Decision: each hop negotiates AEGIS-128X4, X2, 128L or ChaCha20-Poly1305,** whichever is fastest on the weaker of
its two CPUs. The first design used AEGIS-128L alone; [Negotiation](#negotiation) says why that changed. A relay now
uses only that cipher's [keystream](cell-format.md#the-keystream); the figures here are for an AEAD over 1,024-byte cells.

## Problem

A relay does one AEAD operation per cell, with one of up to 60,000 keys (30,000 circuits, two directions). The first
roofline estimate put AES-128-GCM with a cold key at 620 ns per cell, more than the kernel's cost. Both ends of a
circuit must use the same cipher, so it must also be acceptable on clients and on older relays.

## Method

`cargo run --release -p weir-roofline -- cipher --runs 9` at commit `24e8d2a`, on a virtual AMD EPYC (Zen 5) shared
with other work; gcc 12.2, `aegis` 0.9.23, `aws-lc-rs` 1.20. One operation is in place on an unaligned message, with a
16-byte tag and 1 byte of associated data, in batches of 32 cells. Each key is in its own 256-byte structure. Every
tag and the final plaintext are checked. Values are nanoseconds per operation, as median (minimum-maximum) of
alternating runs. Tables show seal; open costs 0 to 20 ns more, and 20 to 70 more with ChaCha20-Poly1305.

## Key count

988 bytes, the middle layer of a 1,024-byte cell. Skewed is log-uniform: 173 circuits carry half of the cells.
Preloaded reads the key structures of all 32 cells before the first operation, so that the cache misses overlap.

| Cipher | One key | 60,000, skewed | 60,000, uniform | Uniform, preloaded | Bytes per key |
|---|---|---|---|---|---|
| AEGIS-128L | 142 (141-163) | 179 (171-209) | 251 (233-285) | 152 (148-176) | 16 |
| AEGIS-128X2 | 127 (122-160) | 163 (161-213) | 240 (230-299) | 135 (130-178) | 16 |
| AEGIS-128X4 | 99 (97-123) | 136 (124-168) | 207 (164-247) | 109 (105-135) | 16 |
| AES-128-GCM | 215 (212-339) | 382 (355-593) | 599 (532-884) | 453 (405-725) | 24 + 608 heap |
| ChaCha20-Poly1305 | 779 (768-866) | 953 (937-1113) | 1184 (1126-1308) | 1007 (982-1105) | 24 + 599 heap |

**Wrong guess: a cold AEGIS key is almost free.** The first estimate had 110 ns hot and 125 ns cold. With keys spread
over 15 MB of circuit structures, the miss costs 110 ns, and an earlier series under more interference gave
332 (246-376) for the uniform case. Preloading recovers 100 ns per cell by itself. It helps aws-lc-rs less, because
its key schedule is behind a pointer that the API does not expose.

## Message length

One key. 476 and 2,012 bytes correspond to cells of 512 and 2,048 bytes.

| Cipher | 476 | 896 | 956 | 960 | 988 | 992 | 1,004 | 1,024 | 2,012 |
|---|---|---|---|---|---|---|---|---|---|
| AEGIS-128L | 105 | 131 | 140 | 136 | 142 | 137 | 142 | 138 | 222 |
| AEGIS-128X2 | 106 | 113 | 124 | 116 | 127 | 127 | 128 | 118 | 165 |
| AEGIS-128X4 | 91 | 80 | 98 | 93 | 99 | 99 | 99 | 82 | 116 |
| AES-128-GCM | 164 | 196 | 213 | 196 | 215 | 207 | 214 | 205 | 278 |
| ChaCha20-Poly1305 | 490 | 736 | 771 | 757 | 779 | 766 | 782 | 775 | 1324 |

These are medians; the worst runs were up to 15% slower for AEGIS-128L and up to 65% slower for AES-128-GCM.

- A multiple of the cipher's rate (32 bytes for 128L, 64 for X2, 128 for X4) avoids a padded copy of the last block.
  That saves 5 ns on seal and 10 on open with 128L, and about 20 with X4: too little to decide the cell layout.
- Per KiB of cells, AEGIS-128L costs 210 ns with 512-byte cells, 142 with 1,024 and 111 with 2,048. Doubling the cell
  saves 3% of the [roofline](event-loop.md#the-roofline) and doubles the cost of a keystroke.

## Instruction sets

gcc 12 compiles the VAES code, and `aegis` selects it at run time. A debugger showed `aegis128x2_avx2` and
`aegis128x4_avx512` in the dispatch pointers. AEGIS-128L has no VAES backend and uses `aegis128l_aesni`.

Each other backend was forced at link time, and confirmed the same way, by replacing a feature test (`avx512f`,
`vaes`, `aesni`) with one that is false on x86:

```sh
F=aegis_runtime_has_vaes Z=aegis_runtime_has_altivec
cargo rustc --release -p weir-roofline -- -C link-arg=-Wl,-u,$Z,--wrap=$F,--defsym=__wrap_$F=$Z
OPENSSL_ia32cap='~0x200000200000000:~0x60000000000' target/release/weir-roofline cipher  # aws-lc without AES
```

988 bytes, one key, mean of seal and open, five alternating runs during heavier interference than above:

| Cipher | VAES, AVX-512 | VAES, AVX2 | AES-NI only | No AES instructions | `pure-rust` feature |
|---|---|---|---|---|---|
| AEGIS-128L | 170 (160-181) | 181 (160-199) | 177 (155-215) | 11738 (8603-14253) | 13550 (12839-14053) |
| AEGIS-128X2 | 163 (156-177) | 171 (154-201) | 270 (190-351) | 16548 (12061-19930) | 18343 (18044-18691) |
| AEGIS-128X4 | 131 (114-153) | 286 (243-332) | 380 (366-637) | 18700 (18135-30430) | 28062 (27538-28808) |
| AES-128-GCM | 342 (310-361) | | | 7309 (6829-8035) | |
| ChaCha20-Poly1305 | 1004 (882-1132) | | | 847 (829-1000) | |

This is one CPU with features disabled, not older hardware. ARM was not measured.

## Why AEGIS-128L at first

- AEGIS-128X4 saves about 45 ns per cell with AVX-512, 4% of the roofline, and costs 1.6 to 2.1 times as much as
  128L without it. AEGIS-128X2 saves about 15 ns with VAES and costs 1.5 times as much without it.
- AES-128-GCM costs 2.4 to 3 times as much with many keys and needs 38 MB for 60,000 of them.
- **Without AES instructions the choice is wrong:** ChaCha20-Poly1305 is 14 times faster there. By the figures above,
  a client with four layers would be limited to about 170 Mbit/s per core and a relay to 0.7 Gbit/s. That seemed
  enough for a client on a hotel or cellular link.
- Never enable the `pure-rust` feature of `aegis`: in a default x86-64 build it uses software AES even on this CPU,
  80 times slower, and Cargo unifies features across the workspace.

## Negotiation

A connector on a Raspberry Pi 4, or in a virtual machine whose CPU model hides AES, would be limited too. The `aegis`
crate also needs AVX for its AES-NI code, which many Celerons and Atoms lack. So the client offers the fastest cipher of
its CPU in each handshake, and the hop answers with the lower of that and its own. That costs one authenticated byte in
each direction and no round trip.

- **Without AES instructions** a layer takes 0.85 µs instead of 11.7, by the table above. With ChaCha20-Poly1305 forced
  on every layer on Zen 3, one stream reached 2.0 to 2.1 Gbit/s. No CPU that really lacks AES was available.
- **The relay pays for a weak client.** Gbit per relay CPU-second for 16 downloads, 16 uploads and one download
  ([series A](forwarding-path.md#method)): 2.92 (2.88-2.95), 2.77 (2.77-3.02), 3.13 (2.98-3.13) with ChaCha20-Poly1305,
  against 4.23 (3.90-4.58), 4.35 (3.86-4.96), 4.83 (4.19-5.48) with AEGIS-128L. Such a circuit's keys also take 1.2 kB
  more.
- **With AVX-512 at both ends** AEGIS-128X4 seals 960 bytes in 97 ns against 139 on Zen 5. Together with the new
  [cell format](cell-format.md) it raised a relay from 4.09 and 4.66 to 5.25 and 5.16 Gbit per CPU-second in two
  alternating runs on a busy machine. The cipher's share of the profile fell from 12.7% to 6.6%.
- AEGIS-128X2 would save about 15 ns with VAES alone, which does not pay for a fourth cipher. Commit `a165d12` added
  it on the guess that Zen 3 would gain 30% per layer. [One stream](endpoint-data-path.md#second-round) was no faster, and
  it was removed. It returned in `b63c687`, because a keystream over 4 KiB gains more: on Zen 5, runs of 63 cells took
  47 ns per KiB against 78 with 128L and 30 with X4, as the best of 30. That would be about 3% of a relay's time. No CPU
  without AVX-512 was measured.
- The relay does not preload keys. Cells arrive in runs under one key, so a run pays for at most one miss.
