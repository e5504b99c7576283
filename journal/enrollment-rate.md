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

## Not reached

- **A client still holds every service.** One hash covers all public records, so a relay cannot prove a subset. The head would need a root for each group beside one for the rest, and a change of a client's groups would need a fetch. Names are the harder part: a host that a hidden service claims must not fall to a visible wildcard, and `denied` must stay distinct from `no such service`.
- **A revocation delays keystrokes by more than 5 ms** where three relays and both endpoints share one core. Each relay takes 3 ms for it, and rewrites its whole cached directory.
- **A relay's memory is 42 to 48 MiB**, against about 22 MiB in an empty network, so the directory's target of 20 MiB is missed or only just met.
- Above its capacity, a controller closes handshakes, and `weir enroll` fails, and must be run again.
- The log is never compacted. An import of 40,000 users adds about 25 MiB.
