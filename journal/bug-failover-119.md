# failover-119: nine of 200,000 random scenarios fail outside the known classes

Status: open

Found by a model developer, with the simulator's seeds from 700000000. None was shown on real processes.

| Seeds | Relays | Failure |
|---|---|---|
| 700052862, 700192602, 700158766 | 3 or 4, with a degraded host | A stream is reset |
| 700040292, 700136302 | 3, with a loss of large packets | Data waits 11 s beyond its deadline |
| 700144730, 700176142, 700160966 | 3 or 4 | A deadline is missed by 0.1 to 6.7 s |
| 700090445 | 6 | A connector dials one relay too often |

**Cause.** Not traced, and no fix was tried. Some may be [failover-69](bug-failover-69.md) or [failover-70](bug-failover-70.md).

**Test.** The simulator's `seeds::known_issues::no_random_scenario_fails_outside_the_known_classes` is an expected failure.
