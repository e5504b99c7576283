# lead-outdated-node: a node is never `outdated` while the directory keeps changing

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** By reading. `status` hid a node that lacked a revocation, if another directory was less than 5 s old.

**Cause.** Only the newest directory's age counted.

**Fix.** A replica remembers its recent versions, and a node is outdated if it lacks any that is overdue.

**Failed attempts.** None.

**Test.** `admin::node_is_outdated_although_the_newest_directory_is_recent` of weir-controller, which fails without the fix.

**Rerun.** No script shows it.

**Cost.** None.
