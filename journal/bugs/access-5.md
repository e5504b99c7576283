# access-5: one apostrophe stops revocations on 0.1.0 nodes

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** During the upgrade, the revocation of a name with `'` left every 0.1.0 node on its last directory.

**Cause.** 0.1.0 cannot decode such a name, or a service's `hosts`, and the controller published both.

**Fix.** In a network that 0.1.0 created, or may have because an earlier release's network was restored from its key alone, a node that has never sent a report counts as 0.1.0. While one is enrolled, the controller refuses to invite such a name, and refuses any commit that would make a readable directory unreadable. The error names a node to upgrade or revoke. A directory that cdf109b has already made unreadable cannot be repaired, because nodes refuse one that drops a revocation.

**Failed attempts.** Escaping the apostrophe in the directory was considered. cdf109b nodes look the name up literally, and would miss its revocation.

**Test.** `compatibility::entries_that_version_0_1_0_cannot_read_wait_for_the_last_node` of weir-controller. It fails with cdf109b. `restoration_from_the_key_alone_keeps_the_directory_readable` fails with the first version of the fix, which read only the audit log.

**Rerun.** `operator/apostrophe_stops_old_nodes.py` holds.

**Cost.** Such names wait for the end of the upgrade.
