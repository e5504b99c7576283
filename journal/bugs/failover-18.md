# failover-18: a revoked entry relay hides new services from idle clients

Status: fixed

**Found by** a model tester of admission. 40 of 40 streams to a new service were refused as unknown.

**Cause.** One relay's answer made the refusal final, and that relay no longer got directories.

**Fix.** A name is unknown only after two relays' answers. An idle client dials a second entry for that, and closes the first if the new directory revokes it. If no second relay answers within 2 s and six round trips, one answer counts.

**Test.** The simulator's `routing::one_entry_relay_with_an_old_directory_does_not_hide_a_new_service` fails without the fix.

**Rerun.** `admission/revoked_entry_relay.py` holds.

**Cost.** An idle client's lookup of an unknown name, or of the PAC file, costs a dial, and a second link for 10 s.
