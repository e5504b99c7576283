# Measuring the manual's figures again

**Problem.** Four pages of docs/performance cited builds that are not in the history and that precede this release's fixes. One table said that a paused relay is reported after 2 s, although
[the report's deadline](report-deadline.md) had made that over 3 s. The choice was to delete the figures or to measure them again, and a quiet machine was free for 20 minutes.

The new runs are of afa9a0df on an otherwise idle virtual AMD EPYC with 32 vCPUs. **The columns do not compare two builds:** the earlier runs had other CPU counts, mostly on busy machines, and the two were not alternated.

| Case | Earlier | afa9a0df |
|---|---|---|
| A paused relay among nine: last report | 1.9 to 2.1 s, on 2 busy vCPUs | 3.1 to 3.6 s |
| A killed relay with 40,000 circuits: last resumption | 1.7 to 2.5 s, on 12 vCPUs | 1.3, 1.3 and 2.0 s, on 16 |
| The same, paused: last report | 3.8, 4.7 and 5.1 s | 4.0, 4.6 and 6.2 s |
| 30,000 stalled circuits: RSS with paused clients; with paused connectors | 178 to 215 MiB; 174 to 185 | 220; 246, in one run each |
| Fair shares: the lowest over a fiftieth of the link, down and up | 80%, and 48 to 64%, on 2 busy vCPUs | 91% and 88% |
| The keystrokes' added p99 there | 241 to 319 ms, and 62 for 0.2.0 | 10 and 8 ms |
| A relay's Gbit per CPU-second for downloads; HAProxy's | 5.4 to 7.3; 3.0 to 3.5, quiet | 5.6 to 8.0; 2.8 to 4.4 |
| The same for twelve slow uploads | 0.34 to 0.39, on 6 busy vCPUs | 0.22, in one run |
| Opens a second at one connector | 16,900, 17,400 and 8,000 | 16,900, 10,300 and 9,000 |
| Keystroke p99 in a surge: full relay; full connector | 17.8 to 20.1 ms; 14.0 to 20.6 | 19.7; 12.9 |
| `relay-share.toml`, offered 5 Gbit/s | 3.4 and 3.6 Gbit/s, at 74 and 57 ms | 2.4 Gbit/s at 532 ms, with 7,017 errors, in one run |
| Keystroke p99 beside 120,000 idle sessions | 1.8 ms | Not run |

The host withheld 8 to 16% of the CPU time during each third run, and during the only runs of the slow uploads and of `relay-share.toml`. Those two are the largest falls, so the runs neither show nor exclude a regression there.
The higher RSS was not traced. It stays below the relay's limit of 256 MiB.

## Not repeated

One run each, of those earlier builds.

| Case | Result |
|---|---|
| `relay-crash.toml`, on 32 quiet vCPUs | 49,590 streams were reported within 0.61 s and resumed within 1.8 s, and none was lost. Keystroke p99 on other circuits was 61 ms, and 16 ms from 3 s after the crash. In the processes that rebuilt 10,000 circuits each it was 2.7 s |
| `growth.toml --variant 60`, on 6 busy vCPUs: the highest relay when idle, and with clients | 81 and 127 links, 33 and 34 MiB of RSS, and 1.6 and 6.4% of a core. A revocation reached the last relay in 0.36 and 1.6 s |
| 1,000 simulated relays without streams | A mean of 32 links, and at most 90 |
