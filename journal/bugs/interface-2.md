# interface-2: the connector logs complete streams of an embedded client as reset

Status: fixed

Found by model testers of the client and the request history.

**How it showed.** 44 of 100 `weir connect` commands that exited with 0 were logged as `stream_reset`.

**Cause.** A stream is forgotten once its `End` is in the session's channel, so the process could exit before that had left.

**Fix.** `Client::shutdown` also waits, for up to 1 s, until the far end has acknowledged the streams' last signals.

**Failed attempts.** None.

**Test.** `interfaces::commands::embedded_client_tells_the_connector_that_its_stream_is_complete`, which fails with cdf109b.

**Rerun.** `client/complete_stream_logged_as_reset.py` and `history/embedded_connect_exit.py` hold: 0 of 160 streams were logged as reset.

**Cost.** A command with an embedded client exits about one round trip and 20 ms later. Not measured.
