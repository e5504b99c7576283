# interface-28: restarting the relays clears the report of a closed address

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** `status` said `ready` after a rolling restart, although the address was still closed.

**Cause.** The fix of interface-20 kept the names of the changed relays only in memory.

**Fix.** A relay saves them in its file `changed-relays`, and resumes its probes at its start.

**Failed attempts.** None.

**Test.** `fleet::closed_address_is_still_reported_after_the_relays_restart` of weir's `control_plane`, which fails without the fix.

**Rerun.** `remaining_cases.py case=address` holds.

**Cost.** One state file.
