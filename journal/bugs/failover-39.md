# failover-39: a connector waits seconds to redial relays with many workers

Status: fixed

Found by a model tester of core. After the site's NAT forgot its connections, the connector attached again after 5 s, and every stream was reset.

**Cause.** Each of a relay's eight links counted a failure on that relay's one backoff.

**Fix.** A failure during the backoff does not count again.

**Test.** `failure::roaming::a_connector_redials_as_soon_after_losing_many_links_to_a_relay_as_after_losing_one` in the simulator. It failed before the fix.

**Rerun.** `core/connector_backoff_workers.py`: attached after 2.1 s, and 0 of 6 streams reset.

**Cost.** None.
