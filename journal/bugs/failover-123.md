# failover-123: small writes that queue during an outage delay keystrokes afterwards

Status: fixed

Found by a model tester of the core.

**How it showed.** Eight streams received 200 bytes every 50 ms over 1 Mbit/s. After an outage of 45 s, another stream's keystrokes stalled for 20 to 30 s, and streams were interrupted again.

**Cause.** Each write was small enough for the interactive lane, which nothing paces, so the whole backlog left at once when the session resumed.

**Failed attempts.** Moving a stream with over 1 KiB of unconfirmed data to a paced lane during an interruption failed two tests of failover at 128 kbit/s. Doing so only after 8 s passed the tester's `feeds_after_outage.py`, but caused [failover-132](failover-132.md) and was undone. [limits-31](limits-31.md) is related.

**Test.** The simulator's `failure::roaming::keystrokes_pass_the_small_writes_that_queued_during_an_outage` was an expected failure on 10 of 12 seeds.

**With [leases](../leases.md).** A connector stops reading a parked stream at 4 KiB, so the backlog waits in the service's socket and is then read as bulk data. The test passes on all 12 seeds. The cost is [failover-132](failover-132.md).
