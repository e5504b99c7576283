# lead-5-uploaders: 300 uploaders on 4 MiB relays lose links and streams

Status: fixed

A model tester saw it once, and did not isolate it.

**Cause.** Probably that of limits-1: 300 partial records need more than 4 MiB, after which no link was read.

**Fix.** That of limits-1.

**Tests.** `faults::full_relay::partial_records_leave_memory_for_open_streams`, which fails on the binary of cdf109b.

**Reruns.** `relay/full_relay_directory_update.py limit_mib=4 idle_clients=300 uploads=300 ramp=5 services=8000`: no link closed, and 0 of
603 streams interrupted. The binary of cdf109b also passes that load with `services=2`, so the tester's own case was not reproduced.

**The rest.** In the simulator, 300 uploaders on 4 MiB relays made a link of a 10 Mbit/s site go silent in one seed of three. The cause was the site's port ([shared-bottleneck.md](../shared-bottleneck.md)). `shared_port::many_uploaders_on_small_relays_interrupt_no_stream` now requires that none does.

**Cost.** See limits-1.md.
