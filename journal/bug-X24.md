# X24: colluding relays lead a client to a revoked connector

Status: partly fixed

Found by a model's reading of docs/security.md.

**How it showed.** Relays that withhold directories could do so until the client's next renewal, up to 18 days later.

**Cause.** A client whose relays answer asked no controller for a directory, even after its own had expired.

**Fix.** A client whose directory has expired renews, which brings a new one. The bound is now `directory_lifetime`, as for relays and connectors.

It cannot be removed. A client must work without a controller, and relays that withhold a revocation then send exactly what honest relays send while the controllers are down.

**Failed attempts.** None.

**Test.** `renewal::client_whose_directory_has_expired_gets_one_from_a_controller` of weir-controller, which fails without the fix.

**Rerun.** No script shows it; the test reproduces it on a real controller.

**Cost.** One more renewal for a laptop that was off for longer than `directory_lifetime`.
