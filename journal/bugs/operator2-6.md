# operator2-6: `status` is `ready` while no access record can be stored

Status: fixed

Found by a model tester.

**How it showed.** With a damaged `access.db`, every batch failed, and only the controller's log said so.

**Cause.** `status` checked only the main database.

**Fix.** It reports the failure of the latest batch, for at most 2 minutes. A damaged file makes the pool retry until the request has timed out, so a request that is dropped after 5 s counts too.

**Test.** `access::status_shows_that_a_batch_cannot_be_stored`.
