# Handshake primitives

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
