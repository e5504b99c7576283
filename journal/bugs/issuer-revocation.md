# issuer-revocation: an invitation outlives the admin who issued it

Status: fixed

Found by a model tester on real processes.

**How it showed.** A help desk admin ran `invite NAME --device DEVICE`, with any `--lifetime`. After that admin's revocation, the token still enrolled a device as NAME, and `revoke` did not list it.

**Cause.** An invitation did not record its issuer.

**Fix.** It records the name and generation of each admin who has received it, since an undelivered token can be repeated to a second admin. A revocation, a replacement of an admin's certificate and each merge void the unused tokens of revoked admins. A lifetime above `token_lifetime` needs an owner.

**Rejected.** Comparing the token's serial number with the admin's minimum generation needs only the name. It fails when one branch of the log revokes the admin, and the other issues a token later.

**Test.** `roles::revoking_an_admin_voids_the_unused_tokens_that_the_admin_has_issued` and `roles::each_command_needs_its_role` of weir-controller, which fail without the fix.

**Cost.** Revoking an admin scans the accounts. Tokens from before this fix have no issuer, and last until they expire.
