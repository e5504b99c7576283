# failover-0: `endpoint_failures` loses a request during a connector's drain

Status: fixed

**Found by** a model-run repetition of `.ci/run`. With the debug build of cdf109b, `scripts/check-promises --seed 1 --scenarios endpoint_failures` failed in 4 of 49 runs, three or four at a time on four CPUs.

**Cause.** The scenario kills one connector, restarts it, and drains the other 9 s later. A client's cached statuses can lack the restarted one, so its next session went to the draining connector again. Only circuits that existed at the start of a drain got the `Draining` notice, and a refusal as `draining` did not close the session to new streams. In all four failures the connector logged 126 to 154 refusals, up to its exit, and an `Open` in transit at the exit was reset 4.5 s later. The client did log it. The checker shows no line because it finds a stream's lines through the service's socket.

**Fix.** A circuit that joins during a drain gets the notice, and a refusal as `draining` has the same effect. The statuses are fetched again as in [failover-5](failover-5.md), and the connector exits as in [failover-6](failover-6.md). The check is unchanged.

**Test.** The simulator's `routing::a_drain_ends_only_after_the_opens_in_transit_have_been_refused` fails without the fix.

**Rerun.** The scenario passed in 24 of 24 runs, and in 30 of 30 with the later fixes of routing, three at a time on the same CPUs.

**Cost.** See failover-5 and failover-6.
