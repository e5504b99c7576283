# interface-15: usage errors exit with 2

Status: fixed

Found by a model tester of the client.

**How it showed.** `weir connect 127.0.0.1` exited with 2.

**Cause.** That is clap's status.

**Fix.** A usage error exits with 1.

**Failed attempts.** None.

**Test.** `settings::usage_errors_exit_with_status_1` of the interface tests. It fails with cdf109b.

**Rerun.** `client/usage_error_status.py` holds.

**Cost.** None.
