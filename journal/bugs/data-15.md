# data-15: a stream to a stopped local service gets its own bytes back

Status: fixed

Found by a model tester of the connector.

**How it showed.** A stream to a stopped service on an ephemeral port succeeded and echoed the client's data.

**Cause.** The kernel chose the target's port as the source port, and the socket completed a simultaneous open with itself.

**Fix.** A socket whose source is its target is reset at once, and counts as a refused connect. Health probes use the same code.

**Failed attempts.** None.

**Test.** `networks::service_sockets::socket_that_connects_to_itself_is_no_service`, which fails with cdf109b.

**Rerun.** `connector/self_connect.py` holds: all 120,003 streams were refused.

**Cost.** One system call for each connect. Not measured.
