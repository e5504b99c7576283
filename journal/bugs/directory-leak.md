# directory-leak: every laptop holds all services

Status: fixed for targets, and open for hosts and groups

Found by a model reviewer.

**Cause.** A client verifies one hash over all public records, and each service is one of them.

**Targets.** A client uses only whether a service has one. The public record now has a target with an empty host, and a private record the real one, so clients and relays of 0.3.0 work unchanged. A connector of 0.3.0 reads only the public record. So a site's targets stay public until each of its connectors has sent a report with the new details, and become so again with a report that lacks them. The directory holds those facts, so that `apply`, a merge and every replica decide alike.

| Option | Why not |
|---|---|
| A command that hides them | The default would leak, and a rollback would need it undone |
| Count a connector that has not reported as old | Each enrollment would publish the site's targets for a moment |
| A placeholder under `.invalid` | A search domain can resolve it. No connector can dial an empty host |
| Let a successor's report count before it serves | A failed upgrade would leave the old process without targets |

A model tester found that a merge made every target private, since it placed them while the connectors had no keys. It now does so last: `confidentiality::merge_keeps_a_target_public_or_private`.

**Cost.** One directory for each connector of 0.3.0, and one at its upgrade. Such a connector that is enrolled or rolled back at a site with private targets refuses those services until a controller has its report: 1.2 s in one run with the released binary, which also kept an open stream and a laptop of 0.3.0 working through the upgrade and the rollback. If the controllers are rolled back first, it needs `apply`. A laptop keeps what it has copied before.

**Hosts and groups.** No addition to the one directory can hide them while a laptop of 0.3.0 must work. It needs every public record for the hash, and the hosts and groups of its own services among them, and all technicians verify the same head. Whoever may fetch that directory can claim to be such a laptop. [client-services.md](../client-services.md#a-compatible-design-not-built) has the design for a step after the last one.

A head of its own for each set of groups would verify on such a laptop. A model assessed that from the protocol, and did not build it:

| Obstacle | Effect |
|---|---|
| Only the controller signs, and a head cannot lie in the directory that it hashes | Each change needs a signature for each distinct set of groups and each technician whom a policy names, and a new kind of gossip to bring them to the relays |
| That laptop decides between `denied` and `unknown_service` from its own list | A denied service becomes unknown, and the attempt gets no row in the access record |
| Its TUN device and PAC file capture the names in that list | A denied host goes to the access network's DNS, or to an allowed wildcard |

The last two break promises for laptops that cannot be changed, so the leak can end only after their upgrade.

**Tests.** `confidentiality::client_gets_a_target_only_while_a_connector_of_its_site_reads_no_private_one`, and the seeded model in `private_targets.rs`, which found that a connector which returns with its old release left the targets private. `known_issues::laptop_holds_only_the_services_of_its_groups` is expected to fail.
