# failover-99: streams fail if their connector enrolls again during a large update

Status: fixed

Found by a model tester of the routing fixes.

**How it showed.** With 3,000 new services on their way at 128 kbit/s, 11 of 18 streams timed out or failed as `network_unavailable`, although all relays were up. cdf109b failed 2 of 24.

**Cause.** Each build used the connector's old key, and the client penalized all three relays for the failed handshake. It kept replacing its entries, and each new one started the update again.

**Fix.** While a newer directory is announced, a failed handshake penalizes only the node that reports it (client/blame.rs).

**Failed attempts.** None.

**Test.** The simulator's `routing::a_stream_reaches_a_connector_whose_new_keys_are_in_a_large_update`. Without the fix, the stream times out in all 12 seeds.

**Rerun.** In three runs each of the tester's `large_update_repairs.py case=replace` and of `tests/known-issues/streams/open_cases.py case=re_enrollment relays=8 service_count=1800`, all 45 streams opened. One run of each before the fix failed 14 of 15.

**Cost.** During an update, a relay that alters a later hop's handshake is not avoided for that. The stream still waits for the update, which has the keys, within the open timeout of 30 s.
