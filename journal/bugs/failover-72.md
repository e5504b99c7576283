# failover-72: a stream on a long path is lost after an outage of nearly the roaming timeout

Status: fixed

A model found it in the simulator, with an outage of 59 s and a new address on a satellite link.

**Cause.** An offline client replaced only its newest dial, after 3 s and four round trips. At this RTT, the first dial from the new address could start almost 6 s after the network's return.
That dial and a new circuit then took longer than the 8 s for which a session is held beyond `roaming_timeout`.

**Fix.** All dials but the oldest are replaced in turn, at even intervals. Each still gets 3 s and four round trips.

**Test.** `failure::roaming::a_stream_on_a_long_path_survives_an_outage_of_nearly_the_roaming_timeout` fails on 1 of its 60 seeds without the fix.

**Rerun.** It has no script for real processes.

**Cost.** An offline client with sessions starts up to three times as many dials.
