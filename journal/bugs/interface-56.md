# interface-56: a running relay or connector does not serve after a new enrollment

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** In `running_node_reenrollment.py`, a running node was revoked and enrolled again. It neither served nor exited until it was restarted.

**Cause.** The node adopts the stored credential, but `set_credential` keeps the previous private keys.

**Fix.** A relay or connector that is no member of the network reads its identity file each second. If that has new keys for the same name, the process exits with status 1, and a connector first resets its streams. The systemd units restart it.

**Test.** `fleet::running_relay_and_connector_exit_after_a_new_enrollment_and_serve_after_a_restart` of weir's `control_plane` covers both roles, with and without `revoke`. It replaces the expected failure, and was not itself run without the fix.

**Rerun.** `running_node_reenrollment.py` fails for both roles without the fix and holds with it. Its log summary had to skip the plain `error:` line of the exit.

**Cost.** A node without a supervisor must still be started by hand.
