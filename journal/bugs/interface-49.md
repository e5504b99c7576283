# interface-49: no log line has the source port of a cancelled open

Status: fixed

Found by a model tester of the connectors.

**How it showed.** Applications reset within 2 ms of their connect. 62 of 487 connections that the service accepted had a `stream_reset` without `local_address`. cdf109b does the same.

**Cause.** The addresses were known only once the connector had seen the handshake complete.

**Fix.** A pending connect records those of its socket, and the stream's last line has them. If it races several addresses, only the latest attempt is recorded.

**Test.** `interfaces::tunnels::connector_logs_the_source_port_of_a_cancelled_open`, which fails without the fix.

**Rerun.** The finder's script holds in two runs, with 968 connections.

**Cost.** One allocation for each connect. Not measured.
