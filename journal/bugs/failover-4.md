# failover-4: clients keep building through a revoked relay

Status: fixed

**Found by** a model tester of admission. New streams failed or stalled for up to 150 s. With a revoked connector they hung.

**Cause.** Cached statuses outlived the node's keys, and the mesh listed connectors without keys. The build then failed locally, which changed nothing about the next choice.

**Fix.** Each new directory removes the statuses of nodes without keys, and the mesh lists only enrolled connectors. That left one case, which the test found: an entry relay that does not know of its own revocation. A build that fails at the entry's next hop therefore asks the other entries for the directory.

**Test.** The simulator's `routing::new_circuits_avoid_a_revoked_relay` and `routing::a_site_whose_only_connector_is_revoked_is_offline` fail without the fix.

**Rerun.** `admission/revoked_relay_paths.py` (also `near=5 fault=drain`) and `admission/revoked_connector.py` hold.

**Cost.** One small query for each other entry after such a build; not measured.
