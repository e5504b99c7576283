# failover-109: streams are reset if a region hangs beside a dead one

Status: fixed

Found by a model tester of the core.

**How it showed.** One of three regions had been cut off for 28 s, and a second hung. In each of 8 runs, 1 to 6 of 30 streams were reset, although four relays worked.

**Cause.** Redials of the silent entries took two of the client's four dials, and the dead region took the others. By logs and reading, a client that did reach a working relay penalized it after two failed builds, and closed that link because its list of entries was full.

**Fix.** A client that has lost its entries prefers a region to which no dial is pending. Without a good entry, it keeps one that answers (client/entries/dialing.rs).

**Failed attempts.** The choice of regions alone still lost streams on real processes.

**Test.** The simulator's `failure::roaming::a_stream_survives_a_region_that_hangs_beside_a_dead_one` fails without the choice of regions. No simulator test shows the closed link.

**Rerun.** The tester's `second_region_failure.py` passed 8 of 8 runs with both changes.

**Remainder.** The simulator still lost a stream at the eighth seed of that test, when all four dials hung. [failover-118](failover-118.md) fixed that, and the test has 60 seeds.

**What remained.** With that fix, the tester's script reset 1 of 300 streams in six runs on a busy machine, against none of 270 without it. That run kept no log, and 300 simulated runs lose no stream, so no test shows it.

**Cost.** After the loss of both entries, the second new dial may go to a farther region.

**With [leases](../leases.md).** No dial races a deadline any more, so a badly chosen one delays a stream and cannot reset it. Failed dials and builds are no input of the reset rule. The tester's script was not run again.

**With the [order of dials](../health-table.md).** Silent entries are redialed only after the untried relays of their region. `recovery::a_client_leaves_a_region_that_hangs_beside_a_dead_one` bounds the delay.
