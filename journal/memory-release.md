# Memory after a peak

**Decision.** A connector keeps empty sessions in one sorted vector, and every node also trims its heap when its count
of links, circuits and sessions halves. 30 s after a peak of 133 MiB, a connector holds 27 MiB instead of 59. The case
is now `scenarios/memory-release.toml`.

**Result: a connector falls from about 130 MiB to 27 instead of 59, against 18 at the start.** A relay already fell to 23
in the local case and did not improve. What remains above idle is 6 to 12 MiB.

## Problem

90 s after 250,000 streams on separate machines, a connector's RSS was 128 MiB against 16 idle, and a relay's 50 against
17. Boxing a connector's sessions and streams had gained nothing.

`scripts/scale release` reproduces the connector's half. Two causes were found by reading:

- A connector remembers an empty session for three minutes, to recognize a retried `Open`. Each kept its own allocations
  for the session, the credential, the name and the client's maps. They were made during the peak, between buffers and
  streams, so they kept those pages resident.
- The heap was trimmed when reservations fell to a quarter, which is before sessions and links end, and then never again.

## Options

| Option | Why not, or why |
|---|---|
| Forget empty sessions sooner | A retried `Open` could reach the service twice |
| Another allocator | Not tried. Any allocator keeps a page that holds a live object |
| Shrink the slot maps | A new map reuses keys that timers and queues may still hold. Their entries are mostly pointers already |
| **Move empty sessions to one sorted vector, 72 bytes each** | Chosen. The epoch and two stream indexes are all that a retry needs |
| **Trim when the count of links, circuits and sessions halves, too** | Chosen. It repeats as the count falls |

## Results

RSS in MiB before, at the peak and 30 s after the load. Three alternating runs on a shared Zen 5. The old build is
`5b98adc` and the new one `f3f94f5`, which also has other changes to relays. The two changes were measured only together.

| | Before | Peak | After |
|---|---|---|---|
| Connector, old | 17 | 133, 142, 126 | 57, 59, 62 |
| Connector, new | 18 | 133, 142, 123 | 28, 27, 27 |
| Largest relay, old | 17 | 80, 86, 80 | 23, 23, 24 |
| Largest relay, new | 18 | 75, 77, 75 | 27, 25, 30 |

- **The relays ended 2 to 6 MiB higher than before,** from a start 1 MiB higher. The cause was not found.
- The relay's 50 MiB on separate machines was not reproduced. There, idle links between 60 relays kept 46 MiB of credit
  reserved, which hides any later fall in reservations from the trimmer. The second trigger covers that, but only a unit
  test shows it.
- At half the scale, a connector ended with 6.7 MiB of anonymous memory, of which `malloc_stats` counted 2.9 in use, and
  17.6 of mapped files. One more `malloc_trim` from a debugger released 0.3.
- **Wrong guess: the arenas of the socket threads would hold megabytes each.** None had more than 400 KiB resident.
