# limits-14: parallel `weir connect` commands get several shares

Status: fixed

Found by a model tester of relay. 16 commands got 3 to 5 times another technician's rate.

**Cause.** Each process drew its own account, and only an entry relay merges them.

**Fix.** The account is an HMAC of the credential's issue time under the private key, so all processes that start with one credential share
it. The simulator skips the random value that the client used to draw, so that recorded seeds replay their scenarios. The failures without
that are failover-56 and failover-57.

**Tests.** The simulator's `shares::every_process_of_an_identity_uses_the_same_account`, which fails without the fix.

**Reruns.** `relay/identity_shares.py`: 101% of a share.

**Cost.** Relays can link a client's circuits across its restarts, until it renews. A modified client can still choose another account at
each entry relay.
