# One owner for each field of an account

Admins, staff lists, SCIM and logins all write accounts. Testers found 13 ways in which one of them undid or bypassed another. They had two causes: groups lived partly in tokens, and each writer found a person's account in its own way.

## Groups

| Option | Result |
|---|---|
| Keep groups in tokens, and copy them at each transition | The design that failed. A login, `revoke --device`, an expiry and a void token were each a transition without a rule |
| Always set the account's groups at `invite` | The simplest. But an owner's `invite --device tablet --group it` then moves the technician's laptop to `it` although the token expires or is voided, which two cases of [identity-2](bugs/identity-2.md) rightly reject. Not built |
| Set them at once, except for one device of an enrolled technician | Chosen. That token keeps the released behavior, and only its use reads its groups. Tokens of earlier releases need this path anyway |

The price is that `invite --re-enroll --group` changes the old credential's groups before the token is used, as `set-groups` would. Four tests asserted the opposite, and now assert the groups of the last command. For a stolen laptop, revoke first.

Earlier records have no `has_own_groups` flag, and are converted when they are read. Without the flag, revoking the last device would have turned a pending token's groups into the account's at the next replay. A network that the previous release wrote, with five kinds of pending token, SCIM users and a login, listed the same technicians after the upgrade, and each token gave the groups of the last command.

## Subjects and names

`scim/ownership.rs` answers which account a subject or a name means, for every writer.

| Conflict | Options | Choice |
|---|---|---|
| A user's new `externalId` or `userName` is another technician's | Join the two accounts, or refuse | 409. Joining would hand one name's policy to the other on a provider's word |
| A list has a SCIM user's email address that is not its `userName` | Treat it as that user, or not | Not. An administrator's second account often has the first one's address, and the row would be skipped in silence |
| A revoked user's `externalId` changes | Replace the subject at once, or at the reinstatement | At the reinstatement. Otherwise a broken mapping frees the revoked person's subject, and a claim creates a new account |

One check over each write's changed accounts was considered. It could refuse, but `sync` must skip a row and a new user must take a suffix, so the writers need the resolution before they write.

`writers_model` interleaves all writers, devices, logins and expiries, and checks every credential at a connector after each step. `model` covers restorations.
