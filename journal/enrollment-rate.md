# Enrollments at 400,000 devices

**Decision.** A controller compresses the public directory's records once, and sends those bytes to every new device. A relay keeps one poll connection while log entries follow each other.

## The problem

With 12,000 services, a controller enrolled about 190 devices a second on two busy cores, against a target of 500, and its memory grew from 0.4 to 1.3 GiB over 6,000 changes.

**Wrong guess: the log's state leaks.** The memory rose with a backlog of enrollments: each waiting reply held its own encoding of the whole directory. A quarter of the controller's CPU time was serde writing those records byte by byte.

## Changes

| Change | Why |
|---|---|
| The records are packed with DEFLATE, and cached by the directory's public hash | The previous cache held decoded records, and was keyed by the head, which every revocation changes |
| Records, signed structures and log blocks encode as byte strings | The format is the same, and each is one copy |
| SQLite's audit rows use unnumbered parameters | Numbered ones took 7% of the controller's time, in a linear search for each |
| A relay's poll that brings only log blocks continues on one connection | Each entry cost three relays a TLS handshake, and its caller those round trips |

The first three were measured together: on one busy core for the controller and its callers, in a test build, the rate rose from 124 to 482 a second. The fourth is for [SCIM](scim.md), and no gain in enrollments was measured for it alone.

Three runs of each version, all at once on separate cores of a quiet AMD EPYC, with three cores for the controller and its callers:

| | Before | After |
|---|---|---|
| Enrollments a second when 500 are offered | 340 to 421 | 498 to 499 |
| Their median and p99 | 0.9 to 2 s, 2 to 4 s | 20 ms, 32 to 37 ms |
| When 1,000 are offered | Not run | 995 to 996 |
| The controller's memory with 400,000 devices | 376 to 398 MiB | 279 to 289 MiB |
| Its peak after the enrollments, 5,700 before and 11,700 after | 601 to 832 MiB | 292 to 304 MiB |
| A keystroke's p99 during revocations | 5.3 to 6.8 ms | 6.1 to 6.6 ms |

The callers share those cores, and no longer decode the directory, which a real device does on its own CPU. Part of the gain in rate is therefore theirs. The services' generated names also compress better than real ones.

## Revocations and memory

The targets are 5 ms for a keystroke and 20 MiB for a relay's directory. These figures are from a machine whose load average was 55 to 115 on 32 vCPUs.

| Change | Its own gain |
|---|---|
| Each table keeps the keys of its last 1,024 changes, so a recent delta needs no scan | Cutting one takes 2 µs at any size. A scan of 12,000 services and 40,000 identities takes 390 µs |
| The cache's writer verifies only the newest change, instead of all since the last whole save | Not measured alone |
| The writer shares the node's copy of the directory, and the heap is trimmed after a large save | With 12,000 services that have a host, a relay's anonymous memory fell from 46 to 23 to 26 MiB |
| A node adopts the directory that its poll has verified, instead of applying the update again, and the index needs fewer temporary buffers | Its heap's peak fell from 39 to 46 MiB to 27 to 38 MiB |
| A decoded table inserts every second key last, which fills its B-tree's nodes | 12,000 such services take 8.6 MiB of heap instead of 10.7, and with 40,000 revocations 16.2 instead of 21.3 |

Before all of this and the service index, that relay had 23.5 to 30.2 MiB, and now has 20.6 to 23.3, of which 2 are there in an empty network.

**Wrong guess: the scans and the second application were a relay's 3 ms.** It still takes 3.1 to 3.3 ms. Applying a revocation takes 0.07 to 0.08 ms, with 120 services and 400 identities as with 12,000 and 40,000. In a profile, 82% of the time was outside the workers and 43% in the kernel: each revocation costs a new TLS connection for the next poll, and synced writes of the directory and the log.

**Keystrokes: missed where all nodes share one core.** Three relays and a connector then do that work ahead of the keystroke, whose p99 is 5.6 to 7.0 ms. With their other threads on other cores it is 2.0 to 3.3 ms, and at most 6.9 ms, against at most 4.7 to 11 ms without updates. Keeping the poll's connection after a revocation was not built.

**Memory: met for the heap, and borderline for resident memory.** A relay with 12,000 services and 12.0 MiB in use had 22.9 MiB resident. `malloc_info` showed the difference as free space in five of glibc's secondary arenas, whose tops `malloc_trim` does not release. With `MALLOC_TRIM_THRESHOLD_` fixed at 1 MiB, a relay had 15.1 MiB instead of 20.3, in one run each. That is not the default, because its effect on the data path's buffers was not measured. The heap itself passes 20 MiB at about 60,000 revoked or regrouped names beside those services.

On that machine, 1,000 enrollments a second failed or fell short in three of three runs, before the service index as after it. A controller took 1.40 to 1.51 ms for each at 500 a second before, and 1.55 to 1.61 ms after. A SCIM import on one connection took 285 to 328 s there, against 145 to 149 s on the quiet machine.

## Not reached

- Above its capacity, a controller closes handshakes, and `weir enroll` fails, and must be run again.
- The log is never compacted. An import of 40,000 users adds about 25 MiB.
