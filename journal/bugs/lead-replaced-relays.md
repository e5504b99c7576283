# lead-replaced-relays: held streams expire if every relay enrolls again during a client's outage

Status: fixed

A model developer reproduced it on real processes, from a lead that had no test.

**How it showed.** Six clients were cut off for 25 to 59 s, while six relays got new keys one after another. All streams were reset at 68 s, although the network had returned.

**Cause.** A client that reached no relay asked a controller only after a new request. Its periodic fetch for open streams came up to 5 minutes later.

**Fix.** While streams have been held without a relay for 15 s, or dials fail after a suspension, the client keeps fetching the directory from a controller. It does not renew for that, because a renewal writes to the database and replaces the client's links.

**Failed attempts.** None.

**Test.** `outdated_clients::held_stream_resumes_through_relays_that_were_all_enrolled_again_during_a_sleep` fails without the fix.

**Rerun.** All six streams resumed, 1.2 to 2.5 s after the network's return.

**Cost.** While all relays are down, each client with held streams connects to a controller every 7.5 to 15 s, from the 15th second until its streams expire. A failed attempt is repeated after 1.5 to 3 s. The request reads no database. That load was not measured.
