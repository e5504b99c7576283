# access-12: a used, expired token renews an expired credential

Status: fixed

Found by a model tester of admission.

**How it showed.** `weir enroll` with the expired token gave the laptop a new credential, with no audit entry.

**Cause.** The retry of a lost reply checked neither expiry, and only a renewal wrote the entry.

**Fix.** A retry is refused once both token and credential have expired. Every extension of an expired credential writes `renew-expired`.

**Failed attempts.** None.

**Test.** `enrollment::used_token_renews_an_expired_credential_only_while_it_is_valid_and_with_an_audit_entry` of weir-controller, which fails without the fix.

**Rerun.** `admission/used_token.py` holds.

**Cost.** None.
