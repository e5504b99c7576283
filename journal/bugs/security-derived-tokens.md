# security-derived-tokens: a stolen `network-key` derives unused tokens

Status: fixed

Found by a model's comparison of docs/security.md with that of cdf109b.

**How it showed.** docs/security.md had come to ask for new tokens after the key's theft. They outlived `rotate-key` and `retire-keys --force`.

**Cause.** The fix of [state-5](state-5.md) derived each secret from the signing key, the name and a generation, which is a guessable time.

**Fix.** A random seed is a further input. The database holds it only until `weir admin` confirms the delivery, which is as long as a repetition needs it. The former row of docs/security.md is back.

**Failed attempts.** None.

**Test.** `confidentiality::key_and_database_do_not_give_a_delivered_token` of weir-controller, which fails without the fix.

**Rerun.** Both cases of `operator/staff_list_loses_tokens.py` hold.

**Cost.** Migration 0010, and three more statements for a command that issues tokens; not measured. The key together with a dump still gives the tokens that were undelivered when the dump was made.
