# data-14: a reset does not pass a blocked HTTP proxy connection

Status: fixed

Found by a model tester of the client.

**How it showed.** A blocked writer still hung 45 s after the connector's death, and a WebSocket that its application had reset stayed open.

**Cause.** The proxy's copy loops waited in a write, and watched neither the socket nor the stream.

**Fix.** The pump owns both directions ([data-2](data-2.md)). It checks a blocked socket every 2 s, and the end of a stream in mid-exchange resets the socket at once.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::break_fails_a_write_although_both_directions_are_blocked`, which fails without the fix.

**Rerun.** `client/http_reset_never_arrives.py` holds with and without `upgrade=1`: the write failed after 4.1 s. `client/upgraded_stream_leaks.py` holds.

**Cost.** That of [data-2](data-2.md).
