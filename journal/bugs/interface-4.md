# interface-4: `forward add` saves a duplicate port

Status: fixed

Found by a model tester of the client.

**How it showed.** The client then could not start, and `check-config` passed.

**Cause.** Only binding found a conflict.

**Fix.** Startup, a reload, `check-config` and `forward add` share one check of the listen addresses.

**Failed attempts.** Checking while parsing hid the message about a second client, which an existing test requires, and kept `forward remove` from repairing the file.

**Test.** `settings::addresses_with_which_the_client_cannot_start_are_refused` of the interface tests. It fails with cdf109b.

**Rerun.** `client/forward_add_prevents_start.py` holds.

**Cost.** None.
