# state-5: an interrupted staff list loses its tokens

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A replica was killed during the reply, or the output disk was full. The repetition said "No changes", and the admin held none of 40,000 tokens.

**Cause.** A request counted as finished at its last commit, before its caller had the tokens.

**Fix.** `weir admin` confirms the delivery after it has written the tokens, and until then a repetition gets them again. A secret is now an HMAC of the name, the generation and a [random seed](security-derived-tokens.md), under a key derived from the signing key. So a repetition gives the same tokens, and a lost confirmation voids nothing. The database still holds only hashes.

**Failed attempts.** The first version listed a name with an undelivered token as `not-invited`, which `operator/admin_load.py` reported. It is `invited`.

**Test.** `interruptions::repeated_command_delivers_the_tokens_of_a_lost_reply` and `repeated_command_delivers_the_tokens_that_could_not_be_written` of weir-controller, which fail with cdf109b.

**Rerun.** Both cases of `operator/staff_list_loses_tokens.py` hold, twice.

**Cost.** One more request for each command that issues tokens. It needs the new `weir admin`.
