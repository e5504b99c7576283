# failover-1: a competing download or a short sleep resets streams

Status: fixed

Found by a model tester of transport. One download in a deep queue reset 13 of 24 keystroke streams, and a sleep of 8 s reset streams without a standby.

**Cause.** A reset was the default, 4.5 s after a backdated failure, and a list of special cases extended it. A second link that was merely not overdue disabled them.

**Fix.** The default is now to hold, and a reset needs evidence that no path exists (client/entries/evidence.rs, connector/outages.rs): fewer than three
working relays, or a far end that is gone. Relays supply it, so no fault of the access network can produce it. A client blames a silent entry by itself only
after another link has answered a later ping, and a dial's duration has passed. That matters only where a single failure leaves no path.
The two ends can disagree near the deadline, so a client that resets streams keeps trying for 8 s to tell the connector. One lost link of a connector looks
like its death, so a connector that survives says so in its status.

**Failed attempts.** Reports that counted for only 4.5 s expired just before a late timer, and the session was then held for 68 s. Holding sessions without
streams for the whole roaming timeout failed the simulator's check for leaks.

## The exceptions of "When a stream is reset"

| Exception | Result |
|---|---|
| Reset although a path exists, above 150 ms | Removed. The stream resumes, but without a standby it cannot do so within 5 s: at 700 ms a hang takes 2.6 s to reach the client, and a build 2.8 s |
| 8 to 10 s among overloaded relays | Removed. Those relays are a path, so the stream is held |
| The connector lost all relays and clients are returning | Removed, for the same reason. With fewer than three relays back at the deadline, it resets |
| Another circuit neither answers nor has failed | An instance of the rule: that circuit may be the path |
| 68 s for a silent client | This is the roaming promise. A client that sleeps for 59 s and one that has lost power send the same packets until then, so no rule can reset one sooner |
| Up to 8 s after a client's connection is closed | No design removes it. A killed client and a proxy that closes its connection send the relay the same packet. The survivor's first byte reaches the connector 6.5 RTT later, over 5 s at 800 ms, so one of the two promises must yield |
| A circuit that carries nothing is reported after 10 s | No design removes it. Cells in a queue of 6 s and withheld cells look alike for 6 s, and a report for the first would break the promise that healthy circuits are not interrupted. Data does not wait for the report |

**Changed check.** The simulator let a stream without a standby on a slow path be lost, and required that outcome within 5 s. With more than three relays
it now must not be lost, and must resume within ten further round trips. The report is still due within 5 s.

**Tests.** `failure::roaming` in the simulator. The tests of the deep queue, the sleep and the hung relay failed before the fix. Two further ones check that
a restarted or suspended connector extends no hold.

**Rerun.** `transport/competing_download_resets_streams.py`: 0 of 24 reset. `transport/sleep_resets_streams.py`: 0 of 30.

**Cost.** If an idle client dies in the moment in which its entries crash ([failover-52](failover-52.md)), the service's connection stays for up to 68 s.
A connector signs two more statuses for each lost link, with a new extension. Clients keep building for 8 s after a connector's death. Speed was not measured.
