# failover-123: small writes that queue during an outage delay keystrokes afterwards

Status: fixed

Found by a model tester of the core.

**How it showed.** Eight streams received 200 bytes every 50 ms over 1 Mbit/s. After an outage of 45 s, another stream's keystrokes stalled for 20 to 30 s, and streams were interrupted again.

**Cause.** Each write was small enough for the interactive lane, which nothing paces, so the whole backlog left at once when the session resumed.

**Fix.** Once a session has had no path for 8 s, a stream with over 1 KiB of unconfirmed data continues on a paced lane (endpoint/stream/application.rs). [limits-31](bug-limits-31.md), which needs no outage, is unchanged.

**Failed attempts.** Pacing from the start of an interruption failed two tests of failover at 128 kbit/s.

**Test.** The simulator's `failure::roaming::keystrokes_pass_the_small_writes_that_queued_during_an_outage` fails without the fix.

**Rerun.** In the tester's `feeds_after_outage.py`, no keystroke waited 5 s after the return, against 11 s without the fix.

**Cost.** Input beyond 1 KiB that is typed during a long outage takes turns with the session's other backlogs.
