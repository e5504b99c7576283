# state-40: `PGSERVICE` in an admin's shell blocks `weir admin revoke`

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** With a controller's configuration file, the command refused a database that it never opens.

**Cause.** Since the fix of access-14, loading the configuration resolved the URL with libpq's variables and default files.

**Fix.** Loading checks only the URL itself. Opening the database and `check-config` check the rest, and the error names the variable.

**Failed attempts.** None.

**Test.** `replicas::libpq_variables_do_not_affect_a_command_that_opens_no_database` of weir's `control_plane`, which fails without the fix.

**Rerun.** `remaining_cases.py case=environment` holds.

**Cost.** None.
