# X24: colluding relays lead a client to a revoked connector

Status: partly fixed

Found by a model's reading of docs/security.md.

**How it showed.** Relays that withhold directories could do so until the client's next renewal, up to 18 days later.

**Cause.** Nothing proved that a client's directory was recent.

**Fix.** A connector shows a controller's recent endorsement, and without one the client asks a controller before it sends a stream ([endorsements](../endorsements.md)). Once a connector's keys have left the directory, the client resets its sessions (client/lookups.rs).

**Still open.** The promise is 5 s, and an endorsement lasts 20 to 40 s. If the client reaches no controller, nothing helps: relays that withhold a revocation send exactly what honest relays send while the controllers are down.

**Failed attempts.** A fetch from a controller at the start of each use and every 5 minutes. No stream waited for it, so the first request still reached the revoked connector, and 40,000 clients made 148 requests a second.

**Test.** `revocation::connector_without_an_endorsement_gets_no_stream_after_its_revocation` and the two tests after it on real processes, the simulator's `endpoints::endorsements`, and `renewal::only_a_listed_connector_gets_an_endorsement_and_only_for_its_own_key` of weir-controller. `revocation::known_issues` has the remaining delay as an expected failure.
