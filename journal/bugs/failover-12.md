# failover-12: a moved connector locks its clients out of the former site

Status: fixed

**Found by** a model tester of admission. Every stream was refused as an unknown service.

**Cause.** The client kept its session, and `UnknownService` caused neither a fetch nor a retry.

**Fix.** The refusal causes a fetch ([data-5](data-5.md)), and a session whose connector has left its site takes no new streams.

**Test.** The simulator's `routing::streams_leave_a_connector_that_has_moved_to_another_site` fails without the fix.

**Rerun.** `admission/moved_connector.py` holds.

**Cost.** None beyond that of data-5.
