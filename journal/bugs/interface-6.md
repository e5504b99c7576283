# interface-6: `forward remove` succeeds and leaves the port open

Status: fixed

Found by a model tester of the client.

**How it showed.** With `control = "off"` the command changed only the file, silently.

**Cause.** A client without the control API looked like none.

**Fix.** If the control API is off and the port is in use, the command fails, changes nothing, and says what to do. `forward add` says that it needs a start or SIGHUP.

**Failed attempts.** Signalling a recorded process id was considered. In another PID namespace it could name another process.

**Test.** `settings::forward_that_cannot_be_closed_without_the_control_api_is_not_removed` of the interface tests. It fails with cdf109b.

**Rerun.** `client/forward_remove_leaves_port_open.py` holds.

**Cost.** None.
