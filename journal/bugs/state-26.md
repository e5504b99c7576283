# state-26: `rotate-key` asks for a backup of an outdated `network-key`

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** The command ran on a machine whose replica was stopped, and succeeded through the other one. That machine's `network-key` could not restore the network.

**Cause.** Only a running replica updated its file. A running one could also be 100 ms behind the reply.

**Fix.** After `rotate-key` and `retire-keys`, the command checks the `network-key` of its state directory, and updates it from the PostgreSQL database. If it cannot, it fails and says which file to back up.

**Failed attempts.** None.

**Test.** `admin_files::key_changes_reach_the_key_file_of_a_stopped_local_replica` of weir-controller, which fails without the fix.

**Rerun.** `known_leads.py case=rotation_backup` holds.

**Cost.** None expected; not measured.
