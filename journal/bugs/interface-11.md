# interface-11: `status` and `weir_controller_ready` blame the wrong part

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** With a full SQLite disk the controller counted as ready, and its healthy nodes as offline. During the upgrade a serving site was offline.

**Cause.** A SQLite controller never tested a write. A node without a stored report counted as offline, and 0.1.0 sends none.

**Fix.** SQLite gets a heartbeat too, and `status` names a database that cannot be written. A node that polls this replica is `unreported` if it has never reported or reports cannot be stored, and its services are `unknown`.

**Failed attempts.** None.

**Test.** `storage_faults::status_blames_an_unwritable_database_and_not_the_nodes_that_poll` of weir-controller, which fails without the fix.

**Rerun.** Both cases of `operator/false_health.py` hold.

**Cost.** One SQLite write every 2 s. A cdf109b `weir admin nodes` cannot read the new state.
