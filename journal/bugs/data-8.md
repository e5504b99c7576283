# data-8: a session deadlocks while its endpoint's memory is short

Status: fixed

**Found by.** A model tester of streams.

**Symptom.** With over 15/16 of a connector's `buffer_limit` reserved, 200 of 200 replies never arrived. The simulator shows the same at a client.

**Cause.** The interactive log could not grow, and filled with `Ack`s, which ask for no reply. Only a `Progress` unblocked it, and the peer had no reason to send one. A `Break` that found the log full was dropped.

**Fix.** A log that blocks becomes urgent as a whole and asks for a reply, so the reply timer and hedges cover it. A `Break` or `Routing` waits for room. Logs may also use a 64th of the budget beyond the headroom. Without that, 300 streams shared 2 KiB per round trip, and one got nothing for 30 s in the simulator.

**Test.** `endpoints::full_budget` in the simulator, at each end, and `a_break_waits_for_memory_and_covers_earlier_ones`. The first two were stuck before the fix. The third fails when the deferral is removed.

**Rerun.** `streams/blocked_channel.py` holds in its three cases, and with `stream_count=40 request_size=300000`.

**Cost.** A session's floor is 7 KiB instead of 3. A blocked log costs one reply per round trip. No format changes.
