# state-18: the 680th `rotate-key` makes the controller unreachable

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** Every handshake failed, even after a restart.

**Cause.** The controller presented its whole key chain, and a TLS handshake message holds 64 KiB.

**Fix.** It presents the last 672 rotations. Callers of every release accept that, if it includes the newest key that they know.

**Failed attempts.** None.

**Test.** `enrollment::key_chain_that_exceeds_a_handshake_message_locks_nobody_out` of weir-controller, which fails without the fix.

**Rerun.** `operator/key_chain_outgrows_handshake.py` holds.

**Cost.** A caller that has missed more than 672 rotations, and hears of none from a relay, must enroll again.
