# The layout of weir-proto, and its count of timers

**Problem.** A model's review of 0.2.0 found nine modules of `weir-proto` in one cycle, four types called `Session`, `impl Client` in 19 files, 218 `Duration`
constants and 210 `Instant` fields. quinn-proto has 5 such constants. The targets were no cycle, one `Session`, and a third fewer constants and fields.

**Decision.** The modules have a fixed order, which `src/layering.rs` tests. A time that two roles rely on has one name, in `timeouts.rs`. Constants that
only happen to be equal stay apart.

## The cycle

The redesigns after 0.2.0 removed its cycle, and path diagnosis made a new one, of ten modules. One edge closed it: `wire/message.rs` took `HopSample` from
`diagnosis`, whose monitor drives a `Client`. The samples are a wire format, so their file moved to `wire`. Two tests of the handshake left `wire` too.

| Guard | Verdict |
|---|---|
| A search for cycles | It names a cycle, and not the edge that is wrong |
| A list of the modules in order, checked against each `crate::` path | Chosen. It names the file, and the list documents the layers |
| A crate for each layer | The compiler would enforce it, but every `pub(crate)` item between layers would become public |

The test does not look at the modules inside a role, which share their type's fields.

## Counts

The count is by regular expressions: `const NAME: Duration`, and the fields of structs whose type mentions `Instant`. Without test files and inline test
modules, it gives the review's figures for 0.2.0 exactly.

| Code | `Duration` constants | With tests | `Instant` fields | With tests | Files with `impl Client` |
|---|---|---|---|---|---|
| 0.2.0, `de75b2e` | 218 | 225 | 210 | 212 | 19 |
| Before this change, `a4364f9b` | 226 | 235 | 223 | 228 | 12 |
| After it, `2cda4597` | 220 | 229 | 223 | 228 | 11 |
| With the other changes of 0.3.0, `ea16cbcb` | 219 | 228 | 238 | 243 | 11 |
| Target | 145 | | 140 | | |

**Both targets are missed.** Leases and the health table were expected to remove a third. The client went from 73 constants to 72, and from 61 fields to
58, and the connector from 26 fields to 19. The rest of the crate grew by more, with the port's controller, datagrams, diagnosis and the relays' reports.

These were one quantity under two names:

| Now | Was |
|---|---|
| `CLIENT_LINK_TIMEOUT` | The client's `SILENT_LINK_TIMEOUT`, the connector's `UNJOINED_TIMEOUT`, and a literal in the relay's defaults |
| `HOP_TIMEOUT` | Also the attempt budget's `MAX_DELAY` |
| `SHED_TIME` | Also the relay's `NOTICE_INTERVAL` |
| `window::MIN_RTT` | One each for link credit and for updates |
| `MIN_ROUND_TIME` | Also the handshakes' `MIN_BATCH_TIME` |
| `IDLE_DELAY` | Also `TRIM_DELAY` |

`weir-sim run --level trace` printed the same lines before and after on seeds 1 to 20, of which each has 6,400 to 115,000.

## Why the rest stays

| Measurement | What follows |
|---|---|
| The 220 constants have 55 distinct values, and 121 distinct pairs of a value and a top-level module | Only equal values can merge without a change of behavior. 145 needs 75 more merges, such as the 2 s of a stream's check with the 2 s of a first RTT. Those would tie together what is tuned apart |
| The lints deny a constant that is unused and a private field that is never read | No dead one exists to delete. A rule that runs and never matters would not show there, and no such search was made |
| I read the declaration of every field, and the uses of about 70 that had a similar neighbor | None follows from another. `Stall::found_at` and the fields of `Condition`, `RiskView` and `StatusView` are copies in arguments and results, which hold no state |
| Nine of the 11 files with `impl Client` use all of `network`, `engine`, `circuits` and `sessions`, and the other two all but `circuits` | Free functions would take those four, which is the same type under another name. The backoff of opens needed only its own state and the engine, and has left |

A third fewer needs a third fewer rules, which is a change of behavior that each rule's own entry would have to justify. I rejected replacing `Instant` fields with the existing
`Timer` type, and constants with multiples of each other: both lower the count and remove nothing.

## Code that is written twice

A search for runs of six equal or equally shaped lines found 358 pairs in 956 files. Nine were equal to the letter: the signatures of rustls's verifier
traits and of one trait of ours, whose logic is already shared, other signatures, and the setup of two tests. The others match only in shape, 322 of them as
boilerplate, and I did not open them. Nothing was merged.
