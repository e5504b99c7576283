# X24: colluding relays lead a client to a revoked connector

Status: fixed, except for the lifetime of an endorsement, which is a limit

Found by a model's reading of docs/security.md.

**How it showed.** Relays that withhold directories could do so until the client's next renewal, up to 18 days later.

**Cause.** Nothing proved that a client's directory was recent.

**Fix.** A connector shows a controller's recent endorsement, and without one the client asks a controller before it sends a stream ([endorsements](../endorsements.md)). Once a connector's keys have left the directory, the client resets its sessions (client/lookups.rs).

**What remains.** The promise is 5 s, and an endorsement lasts 20 to 40 s. If the client reaches no controller, nothing helps: relays that withhold a revocation send exactly what honest relays send while the controllers are down.

**Failed attempts.** A fetch from a controller at the start of each use and every 5 minutes. No stream waited for it, so the first request still reached the revoked connector, and 40,000 clients made 148 requests a second.

An endorsement of 5 s was built too, as a change of six constants: a lifetime of 4 to 4.5 s, renewal every 0.5 s, a request 1.5 s and a check 0.5 s before its end, 0.5 s for an answer, and checks every 4 s. It cut the revoked connector off within 5 s in one run of the test below. With 20 clients on loopback, each with one idle stream:

| | 20 to 40 s | 5 s |
|---|---|---|
| Bytes a second on a client's links, two runs of 60 s | 127, 163 | 341, 361 |
| Clients that ask a controller after it has paused for 3 s, three pauses | None | None |
| The same for 5 s | None | All, at each pause |

So an idle stream costs 18 MB more a day, and one late controller makes every client in use ask it. The 40,000 clients would need 10,000 checks a second, where a replica schedules 150, and their interval would return to minutes. A client's clock that is behind adds to the 5 s as well. It was not kept: any bound is the age of the last statement of a controller, and each client pays for each statement.

**Test.** `revocation::connector_without_an_endorsement_gets_no_stream_after_its_revocation` and the two tests after it on real processes, the simulator's `endpoints::endorsements`, and `renewal::only_a_listed_connector_gets_an_endorsement_and_only_for_its_own_key` of weir-controller. `revocation::known_issues` has the remaining delay as an expected failure.
