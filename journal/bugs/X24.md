# X24: colluding relays lead a client to a revoked connector

Status: partly fixed

Found by a model's reading of docs/security.md.

**How it showed.** Relays that withhold directories could do so until the client's next renewal, up to 18 days later.

**Cause.** A client whose relays answer asked no controller for a directory. One that did learn of the revocation left it to the relays to cut the connector's open streams, and kept using the session if the name had been enrolled again.

**Fix.** A client fetches the directory from a controller when its use begins, and every 4 to 5 minutes while it has streams (`/v1/public-directory`). No stream waits for that, and its dial does not change the mode that the client uses for relays. An update over 8 KiB is left to the relays until the next fetch, since a second copy would fill a slow link. A client whose directory has expired renews. Once a connector's keys have left the directory, the client resets its sessions (client/lookups.rs).

**Still open.** The promise is 5 s. That would take a standing connection from each of 40,000 clients to a controller. If the client reaches no controller, nothing helps: relays that withhold a revocation send exactly what honest relays send while the controllers are down.

**Failed attempts.** None.

**Test.** Each fails without its part of the fix: `revocation::a_client_in_use_learns_from_a_controller_that_its_connector_is_revoked` on real processes, the simulator's `routing::a_client_ends_the_session_of_a_revoked_connector_that_relays_still_serve`, and `renewal::client_whose_directory_has_expired_gets_one_from_a_controller` of weir-controller. `renewal::client_fetches_a_small_update_at_once_and_a_large_one_at_its_next_request` covers the size limit. `revocation::known_issues` has the remaining delay as an expected failure.

**Rerun.** No script shows it; the first test reproduces it with relays and a connector that hear of no change. With the fetch disabled, that test was seen to time out after 60 s. With the reset of sessions removed, the second was seen to fail.

**Cost.** One TLS connection to a controller per client process and 4.5 minutes of use, which is 148 a second if 40,000 are in use. It reads no database. Controllers learn a client's address whenever it is in use. An earlier controller refuses the request, and logs that.
