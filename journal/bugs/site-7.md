# site-7: an upgrade with an expired directory resets every stream

Status: fixed

**Found by** a model tester. Without the upgrade, the streams resumed when the controller returned.

**Cause.** A successor applies its directory to every session, with the check for new streams, which fails if the directory has expired.

**Fix.** Open streams are checked against the policy alone. The expiry still ends their circuits, and they wait within their leases.

**Test.** `failure::upgrade::an_upgrade_with_an_expired_directory_resets_no_stream` in the simulator.
