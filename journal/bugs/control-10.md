# control-10: upgrading one replica before the other loses data

Status: fixed

Found by a model tester.

**How it showed.** The new replica emptied the tables under the old one, which then confirmed a token that was lost.

**Cause.** The old replica's heartbeat passed for that of one that follows the log.

**Fix.** An import on PostgreSQL waits until no heartbeat has come for 2 s, and then reads the tables again.

**Cost.** 2 s, once. A replica that is frozen for that long and then resumes is not detected.

**Test.** `upgrade::import_waits_until_the_replicas_of_the_earlier_release_have_stopped`.
