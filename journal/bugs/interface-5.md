# interface-5: a refused reload closes a working forward

Status: fixed

Found by a model tester of the client.

**How it showed.** `check-config` accepted a forward on 0.0.0.0, SIGHUP refused it, and the old port was closed.

**Cause.** The address was checked at bind time, after the old listener had closed.

**Fix.** The check of [interface-4](interface-4.md) comes first. A reload binds free ports before it closes any, and after a later failure binds the previous ones again.

**Failed attempts.** None.

**Test.** `settings::addresses_with_which_the_client_cannot_start_are_refused` of the interface tests. It fails with cdf109b. `settings::failed_reload_keeps_the_working_forwards` covers the reload.

**Rerun.** `client/failed_reload_closes_forward.py` holds.

**Cost.** One port that is taken now refuses the whole reload.
