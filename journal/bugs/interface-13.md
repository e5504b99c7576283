# interface-13: refusals at a limit are missing from `stream_events_total`

Status: fixed

**Found by** a model tester of connector. There were 20 log lines, and the metric was 0.

**Cause.** A stream that is refused before it has any state has no event, and only events were counted.

**Fix.** The connector counts those refusals where it logs them, and adds them to the metric.

**Test.** `interfaces::connector_state::refusals_at_a_limit_and_by_the_service_are_both_counted` fails with cdf109b.

**Rerun.** `connector/refusal_accounting.py` holds.

**Cost.** None.
