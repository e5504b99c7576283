# limits-11: one client's slow streams lower others' shares

Status: fixed

A model-run test of overload found it: beside 2,000 slow streams on 400 circuits, others kept 79% of their share of a connector's link.

**Cause.** Not isolated. The greedy client's sessions hedge and move over all of the connector's links, and each lone cell costs a packet
that its account is not charged for. The port's queue reached 117 ms at p99, which fits the competition in limits-22.md.

**Fix.** The weights of limits-22.md were tried, and do not fix this case. The scaled target described there raised the slowest client's
mean on 10 seeds from 48 to 69% of a share of 10 Mbit/s, but only from 21 to 26% at 5 Mbit/s, where one seed starved a client. The test
failed with it, also together with the port limit of failover-43.md, so both were left out.

**Tests.** `shares::known_issues::slow_streams_on_many_circuits_gain_nothing_on_a_slow_port` is expected to fail.

**Reruns.** `overload/greedy.py x link`, once, on three CPUs: four clients got 33.2 Mbit/s beside `bulk-1`, 26.0 beside
`slow-2000-streams-400-circuits`, and 37.7 beside `tiny-writes-400-circuits`.

**Cost.** None.

## With one controller for the port

Each client now gets one rate at the connector's port, and its interactive cells beyond 20 a second count against it ([shared-bottleneck.md](../shared-bottleneck.md)). `shares::slow_streams_on_many_circuits_gain_nothing_on_a_slow_port` is no longer an expected failure. The script above was not run again.
