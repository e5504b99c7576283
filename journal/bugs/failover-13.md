# failover-13: a client never finds the relays that replaced its own

Status: fixed

**Found by** a model tester of admission. Every stream failed until a restart.

**Cause.** An idle client never fetched the directory, and asked a controller only at startup.

**Fix.** An idle client fetches it every 15 minutes. One that is in use renews, which brings a directory, once three dials have failed or it has heard no relay for 15 s, and at most every 15 s.

**Test.** `control_plane::outdated_clients::sleeping_client_finds_the_relays_that_have_replaced_all_of_its_own` fails with cdf109b. The simulator's `routing::an_idle_client_fetches_a_new_directory_within_15_minutes` covers the periodic fetch.

**Rerun.** `admission/replaced_relays.py` holds with `client=idle` and `client=asleep`, at the first stream.

**Cost.** One query in 15 minutes, and one renewal for an outage of the access network in which the client was used. The load on the controllers was not measured.
