# data-18: a burst of refused opens ends the session

Status: fixed

**Found by.** A model tester of streams.

**Symptom.** 2,000 opens at an RTT of 600 ms reset the client's open streams with `too many replies left unread`.

**Cause.** One round trip of refusals exceeded the memory for the connector's log, and the client has no such limit.

**Fix.** Refusals that do not fit wait as at most 16 ranges of stream indexes, and take turns with the streams. Only a peer that sends `Open`s without `Progress` messages loses its session.

**Test.** `a_burst_of_refused_opens_leaves_the_other_streams_running` failed before the fix. `deferred_refusals_reach_each_refused_stream_and_no_admitted_one` covers the ranges.

**Rerun.** `streams/refusal_burst.py` holds, also with `limit=16MiB stream_count=12000`.

**Cost.** While memory is used up, waiting refusals beyond 16 changes of reason reach the client as `buffer_limit`. The connector logs the original reason.
