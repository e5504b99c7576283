# site-6: an upgrade forgets the sessions that have ended

Status: fixed

**Found by** a model tester. A request was sent into a client's outage, the connector ended the idle session, and was then upgraded. The request was reset as `stream_unknown`, and never delivered.

**Cause.** A client repeats such an open only if the connector says how far the ended session had come. The handover left those records out.

**Fix.** They follow the snapshots, as the data of `End`. A released process sends none and ignores them.

**Test.** `failure::upgrade::an_open_that_was_lost_in_an_outage_is_repeated_after_its_session_has_ended_and_an_upgrade` in the simulator.
