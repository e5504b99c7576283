# data-11: a service that greets and resets is connected twice, or its line is lost

Status: fixed

Found by model testers of the connector, the client and streams.

**How it showed.** 400 streams made 555 connections, and some were refused as `service_down` without the greeting.

**Cause.** Tokio's `connect` returns any pending socket error and closes the socket. A reset that followed the handshake therefore counted as a failed connect, which the client retries at a replica.

**Fix.** The connector completes the handshake itself. `ECONNRESET` and `EPIPE` prove that the handshake completed, so the stream opens, the socket is read to its end, and the reset follows. The audit line keeps both addresses.

**Failed attempts.** None.

**Test.** `networks::service_sockets::greeting_arrives_if_the_service_resets_before_the_connector_sees_the_handshake`, which fails without the fix. It completes the handshake by a simultaneous open, so that the connector's pause does not last until a SYN's retransmission, which can exceed its links' timeout.

**Rerun.** `connector/greeting_before_reset.py`, `streams/early_reset.py side=service connectors=2` and `client/greeting_lost_and_dialed_twice.py` hold, once each: 2,700 streams made 2,700 connections, and none lost its line.

**Cost.** None expected. Not measured.
