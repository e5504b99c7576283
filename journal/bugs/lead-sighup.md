# lead-sighup: SIGHUP ends a relay or a controller without a drain

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** By reading, and then in the test: the signal that reloads a connector or a client ended the other roles.

**Cause.** They installed no handler.

**Fix.** Every role installs one. A relay and a controller ignore the signal.

**Failed attempts.** None.

**Test.** `administration::sighup_ends_neither_a_relay_nor_a_controller` of weir's `control_plane`, which fails without the fix.

**Rerun.** There was no script. The test runs real processes.

**Cost.** A relay or controller now outlives its terminal, as the other roles do.
