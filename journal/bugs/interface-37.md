# interface-37: `sessions` shows the sessions of a backup

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After a restoration, `sessions` listed the backup's sessions as current for up to 30 s.

**Cause.** It checked only the age of the connector's last report. A connector with thousands of sessions leaves them out of most reports.

**Fix.** It leaves out a list that is older than 35 s.

**Failed attempts.** None.

**Test.** `merge::sessions_of_a_backup_are_not_listed_as_current` of weir-controller, which fails without the fix.

**Rerun.** It was a lead without a script; the test reproduces it on a real controller.

**Cost.** Such a connector's sessions are missing until its next list.
