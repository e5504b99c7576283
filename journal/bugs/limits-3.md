# limits-3: stalled uploads of many clients cut another client to 0.03 Mbit/s

Status: fixed

**Found by.** Model testers of streams and connector.

**Symptom.** 320 stalled uploads of 40 clients filled a default connector.

**Cause.** Each window took an eighth of what was left, so free memory fell geometrically. A stream that moved one byte in 2 s kept all its credit.

**Fix.** Identities with transfers get shares that fall with the root of their number and the square of the spare memory, which therefore falls only with that root. Dividing by the number itself left a new upload 7% of its rate beside 40 stalled clients at 64 MiB, with 45% free. Below an RTT of 50 ms a share is smaller in proportion, for the same rate. Within one identity, windows now approach its limit slowly instead of reaching it. Credit beyond four times the last 2 s of traffic is reclaimed. A first version that gave an identity's k-th window 2/(k + 1) of the maximum halved a download beside 250 stalled ones of its own session.

**Test.** `a_client_keeps_half_its_rate_beside_the_stalled_uploads_of_many_others` and `streams_that_continue_slowly_return_their_credit_and_buffer_capacity` failed before the fix.

**Rerun.** `streams/stalled_identities.py` holds with 18.3 and 17.8 of 20 Mbit/s, and with `limit=128MiB`. With `mode=heartbeat` it held in three of four runs, with 52 MiB reserved. The other shared its CPUs with a simulator sweep and a second script, and downloaded at 5.5 Mbit/s; that cause was not isolated. `connector/stalled_uploads_many_clients.py` holds with 194 of 787 Mbit/s up and the full rate down, and also with `clients=40 streams=6` and `clients=6 streams=16 limit_mib=32`.

**Cost.** Windows are smaller where many clients transfer at once: about 3 MB each for 1,000 clients on a half-used 1 GiB (calculated). Filled credit cannot be taken back, so thousands of stalled identities still shrink a later one's window.
