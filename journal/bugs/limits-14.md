# limits-14: parallel `weir connect` commands get several shares

Status: fixed

Found by a model tester of relay.

**How it showed.** 16 commands got 3 to 5 times another technician's rate.

**Cause.** Each process drew its own account, and only an entry relay merges them.

**Fix.** The account is random, and stored in the state directory's `account` file, on which each process holds a shared lock. A process that finds no other holder replaces it. So concurrent processes have one share, and a restart gives a new account, as in cdf109b.

**Failed attempts.** The first fix derived the account from the private key and the credential's issue time. That let every relay link a client's circuits across restarts, which weakened docs/security.md.

**Test.** `account_lease::tests` in weir-directory, and the simulator's `shares::relays_cannot_link_a_client_across_restarts`. The latter replaces a test that required the opposite, one account across restarts, and passed on the first fix.

**Rerun.** `relay/identity_shares.py`: not rerun yet.

**Cost.** One more state file, which needs no backup. Processes in a read-only state directory, or in copies of one, have separate accounts, and a modified client can choose another account at each entry relay.
