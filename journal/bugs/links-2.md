# links-2: streams are reset as connector_closed although the connector is back

Status: fixed

Found by a model tester on real processes. A site's proxy restarted in 2 s, and clients behind a queue of 1 to 2 s lost a third of their streams.

**Cause.** An answer counted for 2 s from its arrival, however long it had been queued.

**Fix.** An answer counts from when its query was sent, for one RTT without queues and 0.3 s. The client asks every heard relay when the reset is due. **Cost.** Behind a queue, the reset of a killed connector's streams comes that queue's delay later.

**Test.** `failure::evidence::streams_survive_a_restart_of_the_sites_proxy_behind_a_clients_queue` in the simulator.
