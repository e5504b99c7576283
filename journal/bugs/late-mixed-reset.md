# late-mixed-reset: an earlier release's connector reset a stream after 5.2 s

Status: fixed for the documented order of an upgrade

**Found by** a model tester, with a connector of a4364f9b behind new relays, a lease of 5 s and a client that was cut off: 10 of 36 streams, up to 5.21 s.

**Cause.** `ClientSilent` had moved from the first silence to the [report deadline](../report-deadline.md#suspicion-and-report). That connector dates it 3.2 s back, and resets 1.3 s later.

**Fix.** A relay sends it at the first silence on a circuit without `KeepWhileSilent`, whose client is of an earlier release. Laptops are upgraded last, so that covers each old connector.
An entry relay does not know a connector's release, so a new client with an old connector still has that reset up to 0.3 s late.

**Test.** `failure::silence::the_silence_of_a_client_without_keep_while_silent_reaches_its_connector_within_3500_ms` in the simulator.

**The reverse case lost streams.** The same tester found that a new connector dated an old relay's `ClientSilent` 4 s back, and reset 12 of 24 streams in an outage of 2.7 s with that lease.
`ClientSilent` alone has its old meaning again, and `ClientOverdue` precedes one that was sent at the deadline. An old relay further along drops that, which can also make the reset 0.3 s late.
The test above covers the date, and `failure::silence::known_issues` has the late reset as an expected failure.

**On real processes,** at be403150 beside a4364f9b, with a lease of 5 s:

| Of the earlier release | Fault | Result |
|---|---|---|
| The connector and the clients | Clients cut off | 30 of 30 resets within 4.54 s |
| The relays | Clients cut off for 2.7 s | 0 of 24 streams lost |
| The relays | Clients cut off | 24 of 24 resets within 4.51 s |
| Only the connector | Clients cut off | **9 of 30 resets at the connector after 5 s,** at most 5.36 s |
