# Handshake primitives

**Decision.** aws-lc-rs does X25519 and Ed25519, at 86 µs for a responder's curve operations against 234 with dalek. The
entry relay gets Noise NN instead of NK, which lowers the mean relay CPU per circuit from 197 to 172 µs with a stream. A
build alone costs 0.52 of Tor's, against a target of 0.5.

**Result: use aws-lc-rs for X25519 and Ed25519,** not the curve25519-dalek that `snow` uses by default.

## Problem

A relay failure breaks up to 20,000 circuits, which are rebuilt at once. As a Noise NK responder, a relay generates
one X25519 key and performs two agreements per circuit. The target is half of Tor's 205 to 253 µs of relay CPU per
circuit.

## Results

`cargo run --release -p weir-roofline -- handshake --runs 9` at commit `24e8d2a`, on a virtual AMD EPYC (Zen 5) shared
with other work; `aws-lc-rs` 1.20, curve25519-dalek 5.1. Values are microseconds, as median (minimum-maximum) of
alternating runs. `snow` 0.10 builds dalek without its precomputed tables. The last column adds
`--features x25519-dalek/precomputed-tables` and is a separate series, in which aws-lc-rs took 11.0, 35.2 and 51.3.

| Operation | aws-lc-rs | dalek | dalek with tables |
|---|---|---|---|
| X25519 generate | 11.7 (7.5-11.9) | 57.9 (39.5-59.7) | 26.7 (26.5-26.9) |
| X25519 agree | 37.2 (24.1-38.5) | 88.1 (49.0-91.2) | 85.3 (84.0-86.4) |
| Ed25519 verify, including key parsing | 53.6 (34.8-56.5) | 67.2 (46.1-69.4) | 59.4 (58.7-59.8) |
| NK responder: sum of one generate and two agree | **86** (56-89) | **234** (138-242) | 197 |

With `snow`'s default resolver, the curve operations alone cost as much as Tor's whole circuit. With aws-lc-rs they
leave 15 to 40 µs of the target for everything else, and 20,000 rebuilds take 1.7 CPU-seconds instead of 4.7.

## The whole cost of a circuit

`weir-load bench --case circuits` builds a circuit for each stream and makes one round trip on it, so its figure
includes about ten cells of that stream. With one connector, the connector was the bottleneck at 2,400 circuits a second
(650 µs each, for Noise IK, an Ed25519 check and the stream), and the relays took 281 to 357 µs per circuit because each
message woke them by itself. The figures below use four connectors and eight clients, which saturates the relays.

In the unsaturated profile of a middle relay (Zen 3), X25519 was 32%, the kernel 40%, TLS 4% and SHA-256 1%. `snow`'s
allocations and pattern parsing did not appear. **The roofline of Noise NK is its three curve operations, about 92 µs
there,** so only fewer or faster operations help.

| Option | Result |
|---|---|
| **Noise NN with the entry relay** | Chosen. The link's TLS has authenticated that relay, and the handshake never leaves the link. Mean relay CPU per circuit in three runs: 184, 171 and 172 µs, against 197, 187 and 198 with NK. The client saves the same agreement |
| No curve operation at the entry, like Tor's `CREATE_FAST` | Would save about 17 µs more of the mean. Not built: no library offers it, so the key derivation would be Weir's own |
| X25519 through the Edwards form, which dalek vectorizes | No gain. On a loaded Zen 5, with the AVX-512 IFMA backend, the best of 21 runs was 22 µs per multiplication, 8 to convert the peer's key and 4.5 to convert each result: 61 µs for two agreements, against aws-lc's best of 48. The AVX2 backend took 33 per multiplication. It also needs a compiler flag |
| One agreement with a rotating relay key, as in HPKE | Would save about 50 µs at each hop. Not built: forward secrecy would depend on the rotation, and the keys would have to be gossiped |
| Reusing the relay's ephemeral key | Would save 11 µs. The Noise specification forbids it |

A connector remembers each client's last verified credential until the directory changes, which spares further circuits
the Ed25519 check of about 54 µs. Expiry and revocation are still checked each time. Its gain was not measured by itself.

## Builds alone, beside Tor

Tor's figure has no stream in it, so `weir-load builds` and `scripts/tor-circuit-cost` measure both systems without one,
each with 50 builds in flight per client. Mean of the three relays, in µs per circuit:

| Machine | Weir | Tor | Ratio |
|---|---|---|---|
| Quiet Zen 3, eight clients, three runs | 127, 146, 139 | 263, 259, 267 | 0.48, 0.56, 0.52 |
| Shared Zen 5, six CPUs, four clients, one run | 131 | 251 | 0.52 |

**The target of 0.5 is missed narrowly.** Two more runs of Weir alone on the shared machine gave 140 and 159. Its profile:

| Part | Share |
|---|---|
| X25519 | 53% |
| Kernel | 20% |
| Links, credit and forwarding, with no function above 2.5% | 11% |
| Allocation | 5% |
| `snow`, its ChaCha20-Poly1305 and SHA-256 | 6% |

Giving `snow` aws-lc's ChaCha20-Poly1305 could save 2% at most, and was not built. An entry handshake without a curve
operation would save about 16 µs of the mean and meet the target. It would do nothing for the other two positions, and
would make the entry's layer depend on the link's TLS keys, so it was not built either.
