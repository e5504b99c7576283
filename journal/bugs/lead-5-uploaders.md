# lead-5-uploaders: 300 uploaders on 4 MiB relays lose links and streams

Status: partly fixed

A model tester saw it once, and did not isolate it.

**Cause.** Probably that of limits-1: 300 partial records need more than 4 MiB, after which no link was read.

**Fix.** That of limits-1.

**Tests.** `faults::full_relay::partial_records_leave_memory_for_open_streams`, which fails on the binary of cdf109b.

**Reruns.** `relay/full_relay_directory_update.py limit_mib=4 idle_clients=300 uploads=300 ramp=5 services=8000`: no link closed, and 0 of
603 streams interrupted. The binary of cdf109b also passes that load with `services=2`, so the tester's own case was not reproduced.

**Still open.** In the simulator, 300 uploaders on 4 MiB relays make a link of a 10 Mbit/s site go silent, which interrupts streams. `slow_ports::known_issues::many_uploaders_on_small_relays_interrupt_no_stream` shows it. Whether the cause is the relays' memory or the shared port of [failover-45](failover-45.md) was not isolated.

**Cost.** See limits-1.md.
