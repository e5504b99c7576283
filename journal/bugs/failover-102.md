# failover-102: a connector resets a stream after its client has left a silent entry

Status: fixed

**Found by.** A model developer, in a search of 60,000 simulator seeds.

**Symptom.** Seed 510018452: one of four relays loses 30% of its packets, and the connector resets a stream as `finished` while the client is building its next circuit.

**Cause.** A client destroys a subflow on a silent link without waiting for the connector to acknowledge the move. If the link revives, that `Finished` can overtake the `Routing`.
The connector took it for a client that had given up, and reset after 4.5 s.

**Fix.** The client gives the true reason, `ClientLinkSilent`, for which every release of the connector holds the session.

**Test.** That seed, in `seeds::scenarios_that_once_failed_keep_every_promise`. It and 530014980 failed just before this change and lose no stream after it. It was not reproduced on real processes.

**Cost.** If the client dies before the session resumes, its streams can be held for the roaming timeout.
