# limits-3: stalled uploads of many clients cut another client to 0.03 Mbit/s

Status: fixed

**Found by.** Model testers of streams and connector.

**Symptom.** 320 stalled uploads of 40 clients filled a default connector.

**Cause.** Each window took an eighth of what was left, so free memory fell geometrically. A stream that moved one byte in 2 s kept all its credit.

**Fix.** Identities with transfers get shares that fall with their number and with the square of the spare memory, which therefore falls only logarithmically. Below an RTT of 50 ms a share is smaller in proportion, for the same rate. Within one identity, windows now approach its limit slowly instead of reaching it. Credit beyond four times the last 2 s of traffic is reclaimed. A first version that gave an identity's k-th window 2/(k + 1) of the maximum halved a download beside 250 stalled ones of its own session.

**Test.** `a_client_keeps_half_its_rate_beside_the_stalled_uploads_of_many_others` and `streams_that_continue_slowly_return_their_credit_and_buffer_capacity` failed before the fix.

**Rerun.** `streams/stalled_identities.py` holds with 17.9 and 17.0 of 20 Mbit/s, and 17.0 and 13.7 with `mode=heartbeat`. `connector/stalled_uploads_many_clients.py` holds with 104 of 601 Mbit/s up and 543 of 628 down. The scripts shared four CPUs.

**Cost.** Windows are smaller where many clients transfer at once: about 400 KB each for 1,000 clients on a half-used 1 GiB (calculated). Filled credit cannot be taken back, so thousands of stalled identities still shrink a later one's window.
