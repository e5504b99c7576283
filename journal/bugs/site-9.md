# site-9: a service that is down is shown as ok

Status: fixed

**Found by** a model tester. A service that was down got a second host, and `weir admin services` then showed `ok`.

**Cause.** A service with several hosts is not probed, so the connector marked it healthy to clear the failed probe.

**Fix.** Whenever the probed address changes, the health is unknown again.

**Test.** `networks::services::service_that_was_down_has_unknown_health_with_a_second_host`.
