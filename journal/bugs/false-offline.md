# false-offline: opens behind a long queue were refused as `network_unavailable`

Status: fixed

**Found by** a run at full size, which refused 763 opens on a host whose links had a queue of 3 to 20 s.

**Cause.** An open that had waited for 4 or 12 s was refused at the first moment at which all links were silent, although they kept delivering bytes.

**Fix.** The refusal needs that long without a byte on any link, and no queue that explains it. Otherwise the open waits for its timeout.

**Test.** `failure::silence::a_client_behind_a_queue_of_seconds_refuses_no_open_as_offline` in the simulator.
