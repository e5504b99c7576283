# limits-10: WebSocket Ping frames freeze a relay's worker

Status: fixed

Found by a model tester of transport. 11 Mbit/s of them on one link reset other clients' streams.

**Cause.** `Tunnel::poll_read` looped until data arrived. Pongs and empty data frames did the same, and the driver's loop counted only
bytes, so frames of one byte made a long turn.

**Fix.** A read yields after 16 frames without data, and the driver counts each read as at least 1 KiB.

**Tests.** `a_tunnel_yields_between_frames_without_data` in weir-transport, which fails without the fix. The fuzz target's reader now polls
until the tunnel is ready.

**Reruns.** `transport/websocket_pings_freeze_relay.py`: 0 of 6 streams interrupted beside 7.9 Mbit/s.

**Cost.** Not measured.
