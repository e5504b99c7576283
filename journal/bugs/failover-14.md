# failover-14: a new controller address locks out idle or stopped laptops

Status: fixed

**Found by** a model tester of admission. Every renewal went to the old address, also after a restart.

**Cause.** An idle client never fetched the directory, and a relay told an expired client nothing.

**Fix.** An idle client fetches the directory at least ten times in its credential's lifetime. A relay sends the signed head, which has the controllers' addresses, before it refuses an expired or retired credential.

**Test.** `control_plane::outdated_clients::expired_client_renews_at_a_new_controller_address` fails with cdf109b.

**Rerun.** `admission/moved_controller.py` holds with `client=idle` and `client=stopped`.

**Cost.** The new frame `Head`. The holder of an expired credential, even a revoked one, learns the controllers' addresses and the directory's version.
