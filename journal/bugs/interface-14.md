# interface-14: silent targets delay the probes of healthy ones

Status: fixed

Found by a model tester of the connector.

**How it showed.** Beside 400 silent targets, a healthy one was probed every 20 to 30 s.

**Cause.** All probes shared 128 permits, and a silent target held one for its connect timeout.

**Fix.** Probes may hold a quarter of the descriptor limit, which the connector raises at its start. An interval counts from the start of a probe.

**Failed attempts.** None.

**Test.** `targets::health::tests::silent_targets_do_not_delay_the_probe_of_another` of weir-endpoint. It fails without the fix.

**Rerun.** `connector/limits_and_probes.py case=probes` holds.

**Cost.** Each silent target holds a descriptor all the time.
