# access-17: a revoked admin keeps writing

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A running `sync` made 29,760 changes after its admin's revocation, and returned valid tokens.

**Cause.** The admin was checked only before the request.

**Fix.** The order of requests (journal/bugs/access-6.md) refuses each later batch, and the repetition is refused as revoked. The tokens of the earlier batches are not delivered.

**Failed attempts.** None.

**Test.** `interruptions::running_command_writes_nothing_after_its_admin_is_revoked` of weir-controller, which fails with cdf109b.

**Rerun.** `revoked_admin_keeps_writing.py` holds.

**Cost.** That of access-6.
