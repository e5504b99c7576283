# lead-4-late-open: an open that had timed out still reached the service

Status: fixed

**Found by** a model tester. It was seen but not isolated.

**Cause.** By reading: the timeout of [failover-20](failover-20.md) ended a stream whose `Open` and data were still in the session's channel, which delivered them after the outage.

**Fix.** That stream now continues. An `Open` that has left can still arrive after its session has expired, as a SYN can after a timeout. If data has left, the application then gets a reset, never a refusal.

**Test.** The simulator's `routing::a_stream_survives_an_outage_between_its_open_and_the_answer` fails without the fix. It includes an outage that starts before the `Open` arrives.

**Rerun.** The lead has no script.

**Cost.** That of failover-20.
