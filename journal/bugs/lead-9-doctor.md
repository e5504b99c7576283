# lead-9-doctor: the probes of `doctor` keep `max_streams` slots

Status: fixed

A model tester gave the lead, as a part of lead 9, and the test reproduced it.

**How it showed.** Each run left a stream open to every service that does not close at EOF.

**Cause.** A probe was dropped, which sends a FIN and waits for the service's.

**Fix.** A probe that has not closed 1 s after its FIN is reset, and `doctor` waits for its end.

**Failed attempts.** None.

**Test.** `interfaces::doctor::probe_of_a_service_that_ignores_eof_leaves_no_stream`, which fails without the fix.

**Rerun.** The lead has no script.

**Cost.** `doctor` takes about 2 s longer with such a service, whose probe is logged as reset.
