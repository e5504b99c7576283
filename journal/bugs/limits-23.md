# limits-23: a stream whose service has closed keeps its slot until the application closes

Status: fixed

Found by a model tester of the fixes to the local interfaces.

**How it showed.** Four idle pooled connections filled `max_streams=4` for good. The fix of [data-1](data-1.md) caused it. A stream whose application had closed also stayed open while its service was silent, as with cdf109b.

**Cause.** Nothing ended a stream after keepalive had shown that its socket was closed. The client did not probe loopback sockets.

**Fix.** Once such a socket's data and FIN are confirmed, and it has lost nothing, its end sends `Complete` without the other FIN. The far end closes its socket cleanly, so unread data stays readable and a write fails, as with TCP. Data that crosses the `End` makes it a reset there. `weir connect` waits for its input's end, and fails if input followed. On Linux the client probes loopback sockets too.

**Failed attempts.** None.

**Test.** `networks::service_sockets::stream_completes_after_a_close_although_the_other_end_stays_open`, which fails without the fix.

**Rerun.** `closed_service_keeps_slots.py` holds. `closed_peer_keeps_stream.py` holds with `timeout=100`. With its default of 70 s it fails although all three streams have ended, because its own sockets send their second probe only after 80 s.

**Cost.** A protocol change: a cdf109b endpoint resets a stream that gets the early `Complete`, after all data and the FIN. Each idle loopback connection is probed every 15 s or less often. Not measured.
