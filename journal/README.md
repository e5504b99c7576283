# Journal

Each entry is one design decision: the problem, every option with its numbers, and what failed. The figures are those of the code at the time. [bugs/](bugs) has the cause, fix and test of each bug, and [docs/known-issues.md](../docs/known-issues.md) ranks the open ones.

## Sessions and failure

- [Leases](leases.md)
- [The report's deadline](report-deadline.md)
- [A silent connector keeps its links](silent-connectors.md)
- [Evidence for an inferred reset](reset-evidence.md)
- [One health table, an order of dials, and a budget](health-table.md)
- [Handing a connector's streams to a new process](handover.md)
- [Circuits that survive a connector's upgrade](circuit-transfer.md)
- [What the slowest sessions wait for](recovery-time.md)
- [Reporting every break at both ends](breaks.md)
- [Returning after an outage](outage-recovery.md)
- [Waiting for a site without polling](site-subscriptions.md)
- [Quiet links, and circuits built ahead](quiet-links.md)
- [Stream resumption](stream-resumption.md)
- [A session over several subflows](subflows.md)
- [Subflows of an address that the client has left](stale-subflows.md)
- [Copies of keystrokes on lossy links](copies.md)
- [Detecting and dating a failure](failure-detection.md)
- [The first seconds after a relay fails](failover-storm.md)
- [Paths that stay short, and standbys that share a region](path-selection.md)
- [How relays find degraded relays and links](link-health.md)
- [Staying calm when every host stalls](stability.md)
- [Many clients behind one long queue](shared-queue.md)
- [Fair admission of new streams](fair-admission.md)
- [Overload control: refuse early, and let clients wait](overload-control.md)

## Credit, queues and rates

- [Per-hop credit](credit.md)
- [Memory for streams at an endpoint](stream-credit.md)
- [Scheduling circuits on a link](scheduler.md)
- [Choosing a lane, and pacing small writes](lanes.md)
- [Shares by identity](identity-shares.md)
- [Sharing a relay's bandwidth limit](bandwidth-limit.md)
- [Rate control](congestion-control.md)
- [Keeping a link's rate](kept-rate.md)
- [Starts that spare keystrokes, and repairs under loss](transfer-start.md)
- [A typist's transfer on a ship](lossy-long-links.md)
- [Acknowledgements on a narrow uplink](acknowledgements.md)
- [One controller for a connector's port](shared-bottleneck.md)
- [Many clients behind one slow router](crowded-links.md)
- [Whose queue a site's port holds, its policer, and its replicas](port-competition.md)
- [Links that compete with each other](confirmed-competition.md)
- [A link's share beside TCP](beside-tcp.md)
- [Access links: 0.3.0 against 0.4.0](access-link-comparison.md)
- [How many TCP connections a link has](bulk-connection.md)
- [Waiting behind a session's own transfers](bulk-window.md)
- [Priorities within a round, and a saturated relay](round-priorities.md)
- [Counting kernel socket memory at a relay](socket-memory.md)
- [Memory after a peak](memory-release.md)
- [What 0.1.0 cost on a slow or metered link](metered-links.md)

## Cells and cryptography

- [Cell format and size](cell-format.md)
- [Layer cipher](layer-cipher.md)
- [Handshake primitives](handshake-primitives.md)
- [TLS records](tls-records.md)

## Relays and endpoints

- [The layout of weir-proto, and its count of timers](layout.md)
- [Event loop and kernel TCP](event-loop.md)
- [The forwarding path](forwarding-path.md)
- [Cost per packet](packet-cost.md)
- [One stream through the endpoints](endpoint-data-path.md)
- [A connector with several workers](connector-workers.md)
- [A connector's dependencies: DNS, services, descriptors and its log](connector-targets.md)
- [Stream opens at a connector](stream-opens.md)
- [Bounded rounds, and threads that workers share](bounded-rounds.md)
- [The TUN device](tun-device.md)
- [The device's routes](tun-routes.md)
- [Avoiding the device for one socket](tun-bypass.md)
- [Who answers a name without systemd-resolved](tun-dns.md)
- [Refusing a service's name on other links](tun-query-filter.md)
- [Local interfaces](local-interfaces.md)
- [Naming the part of a path that limits a transfer](path-diagnosis.md)

## Dialing

- [The dialer and the listener](dialer.md)
- [Routes that complete a handshake and carry nothing](path-checks.md)
- [PAC files](pac-files.md)
- [When to repeat a rejected proxy password](proxy-logins.md)

## Control plane

- [The controller](controller.md)
- [The controllers' log](control-log.md)
- [A relay's copy of the log](log-copies.md)
- [Enrollments at 400,000 devices](enrollment-rate.md)
- [Single sign-on](single-sign-on.md)
- [SCIM](scim.md)
- [One owner for each field of an account](account-ownership.md)
- [Dating a request](request-order.md)
- [The web console, and client defaults](console.md)
- [One access record](access-record.md)
- [Distributing the directory](directory-distribution.md)
- [A client holds only its own services: built, and removed](client-services.md)
- [Signed bytes, typed records and a Merkle trie](signed-records.md)
- [Proving that a connector is not revoked](endorsements.md)
- [Staff lists: a schema instead of guesses](staff-lists.md)

## Tests and measurements

- [Continuous integration](continuous-integration.md)
- [The independent check of the promises](promise-check.md)
- [Simulator](simulator.md)
- [Network emulator](network-emulator.md)
- [One scenario runner](scenario-runner.md)
- [Fuzzing state machines, not only parsers](fuzzing.md)
- [The baseline, its peers and the tuned relay](baseline.md)
- [One relay at 30,000 circuits](scale.md)
- [What grows faster than the network](growth.md)
- [The whole load on separate machines](separate-machines.md)
- [The brief's full size with protocol 3](full-size.md)
- [Where the time goes at full size](time-use.md)
- [Measuring the manual's figures again](remeasurement.md)
- [Beyond the target load](beyond-target.md)
- [What the fixes of 0.2.0 cost](cost-of-fixes.md)
