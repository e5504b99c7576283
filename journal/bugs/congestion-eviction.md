# congestion-eviction: overload evicts the streams of online clients

Status: fixed

**Found by** a model, in the run at [five times the load](../beyond-target.md). 584 streams were lost, 485 of them before any fault.

**Cause.** Full queues silenced online clients for over 4.5 s, so their sessions were parked. Two connectors had streams on 3/4 of their descriptors, and each new open
evicted a parked session. So the overload replaced old streams with new ones, where it should have refused the new ones.

**Fix.** For 4.5 s after a session has returned from an outage of under 30 s, no session that failed within 30 s is evicted. Returns are the connector's own evidence
that silent clients are alive. A fixed minimum age would also delay the eviction of a killed client on a quiet network.

**Failed first.** It also applied to `max_streams`. A model tester showed that three sleeping laptops of another service then kept a live client out for 32 s instead of 4.6.
It now covers only the connector's memory, descriptors and ports.

**Cost.** At those limits, a killed client's streams can keep new ones out for 30 s instead of 4.5.

**What remains.** A client that is silent for longer, or one of a service at `max_streams`, still loses its streams to new ones. The overload has not been run again with the fix.

**Test.** `failure::parking::new_streams_evict_no_client_of_a_congested_network_but_one_that_stays_away` in the simulator. Without the fix it evicts a client that pauses, and keeps the dead one.
