# second-restoration: a second restoration ends the catch-up

Status: fixed

Found by a model's review.

**How it showed.** By reading: a later dump, restored while a controller waited for its relays, made it serve.

**Cause.** One rise of the heartbeat count or of the log passed for a running replica.

**Fix.** It takes two rises within 3 s.

**Cost.** A replica that starts beside an idle one waits up to 0.5 s longer, unless the relays answer first.

**Test.** `recovery_tests::second_restoration_is_not_taken_for_another_replica`.
