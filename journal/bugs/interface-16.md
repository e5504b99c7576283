# interface-16: `weir connect` without a running client reports no break

Status: fixed

Found by a model tester of the clients.

**How it showed.** After a relay's SIGKILL, only the connector logged `stream_interrupted`.

**Cause.** The command started no log, and nothing subscribed to the embedded client's events.

**Fix.** The embedded client writes to `log.file`. Without one, the command prints interruptions and resumptions on standard error.

**Failed attempts.** None.

**Test.** `interfaces::commands::embedded_client_reports_a_break_in_its_log_or_on_standard_error`, which fails with cdf109b.

**Rerun.** `embedded_connect_reports_no_break.py` holds.

**Cost.** Without a running client or a `log.file`, those lines appear in ssh's terminal.
