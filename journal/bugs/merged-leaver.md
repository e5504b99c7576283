# merged-leaver: a merge takes the groups of a staff list's leaver

Status: fixed

Found by the writers' model test. It was changed to accept that, which a model reviewer found.

**How it showed.** One branch's `sync` revoked a technician, and the other changed anything about the name, if only by voiding its token. After the merge, `invite --re-enroll` gave no groups. Without a merge it gives the former ones.

**Cause.** A later list leaves a name that the other branch has reinstated without groups. That rule also ran for a name that stays revoked.

**Fix.** It skips such a name.

**Tests.** `merge::leaver_of_a_merged_staff_list_keeps_its_groups_for_a_reinstatement`, and `writers_model`, which is strict again.

With faults, its seed 6 fails without the fix, and seeds 0 to 25 pass with it.

| It accepted | Now |
|---|---|
| No groups after such a merge | The former groups |
| Any number of 503s, and a 404 for any repeated deletion | At most three in a sequence, each followed by one repetition after the relay has saved the log. That must get the final answer |
| A refused repetition of `revoke`, after which it skipped the abandoned invitation | It predicts the refusal, and runs the case with both names |
