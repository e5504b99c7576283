# interface-56: a running relay or connector does not serve after a new enrollment

Status: open

Found by a model tester of the operator's tools.

**How it showed.** In `running_node_reenrollment.py`, a running node was revoked and enrolled again. It neither served nor exited until it was restarted.

**Cause.** The node adopts the stored credential, but `set_credential` keeps the previous private keys.

**No fix was tried.** The node must replace the keys of its listeners, dialers and workers, or exit for its supervisor.

**Test.** `fleet::known_issues::running_connector_attaches_or_exits_after_a_new_enrollment` of weir's `control_plane` is an expected failure.
