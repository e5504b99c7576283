# merged-withdrawal: a merge undoes a confirmed withdrawal that found nothing to withdraw

Status: fixed

Found by a model tester.

**How it showed.** One relay held an unconfirmed grant: a membership, a user, a link or a token. The controller was restored without it, and confirmed the later removal, deletion, `link --none` or re-enrollment. When the relay returned, the access was back, and `recover` listed nothing.

**Cause.** A merge compares each side with the shared state, so a command that leaves that value has no trace. A repeated deactivation, a whole list, a group's deletion and `set-groups` of a SCIM user had the same fault.

**Fix.** The log records the withdrawal itself, also for a request that gets 404. Before two accounts are joined, each loses what the other branch has withdrawn later, and `recover` lists that. A token also voids the earlier ones of the other branch.

| Option | Why not |
|---|---|
| The later write to an account wins | It drops a membership of one group because of a change to another |
| A field of the account | A withdrawal can concern a user that its branch does not have |
| Repeat the withdrawals after the merge | Nodes would enforce the grant in between, and for good after a crash |

**Wrong guess.** The first version applied each withdrawal to all that the other branch held. A user's deletion then also unlinked its successor under the same name, which the writers' model test found. A withdrawal now takes only what the other branch has granted.

**Corrections.** A second model tester found the same for an `externalId` or a group's name that is set back, and for `set-groups` beside a lost takeover by SCIM. A user who was created again after the 404 ended revoked. Those writes are now recorded too. Providers repeat every resource in each cycle and the log only grows, so a resource's is recorded once after each catch-up of the replica and each restoration. The first version waited for a known restoration, and missed one that looks like a restart. `scim::correction_without_an_effect_outlasts_a_mistake_in_another_branch` has all four, and `scim::correction_outlasts_a_mistake_after_a_restoration_that_looks_like_a_restart` that case.

**Cost.** A record of a kind that 0.3.0 skips, and an entry in memory for each removed membership. After each start of a controller, one small entry for each resource that the provider repeats. A whole list also removes a user whom it names but whom only the other branch has.

**Tests.** `scim::withdrawal_without_an_effect_outlasts_an_earlier_grant_in_another_branch`, with eight cases, and `login::unlinking_and_reenrollment_outlast_an_earlier_link_and_token_in_another_branch`.

**Seen and not settled.** The controller's `model` test fails in three batches of other seeds than its own (`WEIR_MODEL_SEEDS` from 24, 32 and 40), before this fix too. By reading, its oracle keeps a token that the merge rightly voids.
