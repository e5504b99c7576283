# stalled-status: an earlier process's status resets streams as `stream_unknown`

Status: fixed

**Found by** a model tester on real processes: 61 of 80 streams, and 19 of 40 with a4364f9b. One relay was paused, and the connector drained and started again 7 s later. The relay resumed during an outage of the site, and clients reset their streams within a second.

**Cause.** The old process's last status had waited in the relay's socket, and the relay dated it by its arrival. Clients took a younger status of another process for a restart, which resets at once.

**First fix, in part.** A status showed a restart only if its sequence was above that of the status that the client had at its last handshake, and it was not that of a drain.
A second tester still lost 12 of 58 streams. The client had built from cached statuses, so the sequence that it compared with was the earlier process's own.

**Fix.** The client orders the processes, and not their statuses. A process's id is its start time, on the clock that also gives its sequences. So a status shows a restart only if its `process` is above
the handshake's, and above the sequence that the client had then. The second bound covers a clock that was set back at the restart, because no sequence is below its signer's id, and a connector signs above what the relays hold.
In any other case the next handshake's token decides. The rule about drains is gone.

| Not built | Reason |
|---|---|
| Use the sequence only if that status is the handshake's process's | A clock that was set back still lets the status that has waited outrank it |
| Only the token decides | Every restart would be found four round trips later, which is 2.8 s at an RTT of 700 ms |

The second tester's case then lost 0 of 48 streams on real processes.

**Cost.** A connector whose clock was set back is found restarted one build later.

**What it assumes.** If the clock is set back by more than a process's whole uptime, the client must have a status of that process, or one that was signed above it.

**Tests.** In the simulator, `failure::evidence::a_status_that_has_waited_for_a_paused_relay_resets_no_stream`, in which 9 of 12 seeds lost their stream before the first fix, and
`a_late_status_resets_no_stream_of_a_client_that_has_built_from_cached_statuses`, in which 2 of 16 did before the second. `only_a_later_process_replaces_the_known_one` in `weir-proto` draws histories of clocks.
