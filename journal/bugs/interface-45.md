# interface-45: `doctor` finds no problem while a forward is denied

Status: fixed

Found by a model tester of the clients and connectors. cdf109b has it too.

**How it showed.** After the policy had withdrawn a forward's service, each connection was reset and `weir doctor` said "No problem found".

**Cause.** It checked only that a forward's service exists, and probed only allowed services.

**Fix.** It first probes a forwarded service that is not allowed.

**Failed attempts.** None.

**Test.** `interfaces::doctor::forward_to_a_denied_service`, which fails without the fix.

**Rerun.** `doctor_denied_forward.py` holds.

**Cost.** The connector logs that probe's refusal.
