# state-49: a database with another rotation overwrites `network-key`

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A replica that had missed a rotation served a restored backup, and rotated again. The other replica then replaced its `network-key`, the only copy of the key that the nodes follow.

**Cause.** A replica took the database's keys unless its file had more of them.

**Fix.** A replica refuses a database whose key chain neither extends its own nor is extended by it. The error says which file to copy.

**Failed attempts.** None.

**Test.** `recovery::database_with_another_rotation_does_not_overwrite_the_key_file` of weir-controller, which fails without the fix.

**Rerun.** It was a lead without a script; the test reproduces it on a real controller.

**Cost.** That replica answers no request until an operator has chosen a file.
