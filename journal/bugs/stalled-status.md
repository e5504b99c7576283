# stalled-status: an earlier process's status resets streams as `stream_unknown`

Status: partly fixed

**Found by** a model tester on real processes: 61 of 80 streams, and 19 of 40 with a4364f9b. One relay was paused, and the connector drained and started again 7 s later. The relay resumed during an outage of the site, and clients reset their streams within a second.

**Cause.** The old process's last status had waited in the relay's socket, and the relay dated it by its arrival. Clients took a younger status of another process for a restart, which resets at once.

**Fix.** A status shows a restart only if its sequence is above that of the status that the client had at its last handshake, and it is not that of a drain. In any other case the next handshake's token decides.

The tester's case now loses 0 of 40 streams, and that of [stalled-close](stalled-close.md) 0 of 9.

**Cost.** A connector whose clock was set back, or that drains as soon as it has started, is found restarted one build later.

**Still open.** A second tester lost 12 of 58 streams this way with `idle_circuit_timeout = "1s"`, and none of 60 with the default. The client has seen no status of the running process, and the one that waited is not a drain's. Only a sequence in the handshake's reply would exclude that.

**Test.** `failure::evidence::a_status_that_has_waited_for_a_paused_relay_resets_no_stream` in the simulator. 9 of its 12 seeds lost their stream before.
