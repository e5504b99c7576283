# Fuzzing state machines, not only parsers

**Decision.** Besides the decoders, fuzz the state machines, by editing a live simulation's records or sealing the
fuzzer's plaintext with real keys. That runs 30 to 440 inputs a second against 98,000 for the decoders alone, but it is
the only option that gets past authentication without a switch in the product.

The decoders are postcard and a few length checks, so a parser fuzzer finds little. The risk is in well-formed frames
that arrive in the wrong state, and almost every such state lies behind a handshake or an authentication tag that a
fuzzer cannot guess.

| Option | Executions per second | Why not, or why |
|---|---|---|
| Decoders alone | 98,000 | Kept as `record`. It reaches no state machine |
| Replay recorded traffic into one node | Not built | One mutation changes the node's random draws or counters, and all later cells fail authentication |
| Disable cryptography under `cfg(fuzzing)` | Not built | Faster, but it puts a switch that disables authentication into the product |
| **Edit a live simulation's records, or seal the fuzzer's plaintext with real keys** | 30 to 440 | Chosen. Every input starts from valid traffic, and the simulator's checks are the oracle |

The price is speed: each input repeats key generation and four handshakes, because no state machine can be cloned. An
input has up to 64 steps to make up for some of that. `link` was still finding new edges after 19 minutes, so it
deserves hours, and `record` and `socks` were nearly flat after 200 s.

No target crashed. Seeded random frames and messages had already been run against the same state machines in
`robustness.rs`, which is the likely reason. That the targets can fail was not checked by planting a bug.

The seeds are generated and not committed, because a stored corpus goes stale with each change of the wire format.

## Plausible signals beside an honest session

Uniformly random signals end a session within a few cells, and in the simulator no service accepted the random peer's
stream. `endpoints/random_signals.rs` therefore drives a real client or connector without the simulator, draws 99% of
its signals from the valid ones, splits them across segments and subflows, and checks a second session after every step.
Over 300 seeds a session lasts about 150 steps at either endpoint. It found no panic and no leak, and it fails when a
violation ends every session instead of one.
