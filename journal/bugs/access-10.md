# access-10: a revocation is confirmed before any relay has it

Status: fixed

Found by a model tester of the request history.

**How it showed.** A controller confirmed a revocation just after its start, died 0.3 s later and returned with an old disk. The revoked client reached the service.

**Cause.** The relays were waiting to repeat the polls that the catch-up had refused, and the reply did not wait for them.

**Fix.** An admin command or enrollment that changes the directory is confirmed once a relay polls with that version, which it has then saved. The wait ends after 3 s, or when no relay is expected to poll, so that administration works without relays. The change is then only on the controller's storage.

**Failed attempts.** None.

**Test.** `recovery::revocation_just_after_a_start_is_confirmed_only_once_a_relay_holds_it` of weir-controller, which fails with cdf109b.

**Rerun.** `history/revocation_after_restart.py` holds.

**Cost.** Such a command takes one more poll of the nearest relay, and up to 3 s just after all relays have failed.
