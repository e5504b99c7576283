# data-49: a pooled HTTP/2 connection keeps reaching a real name's previous service

Status: fixed

Found by a model tester of the clients.

**How it showed.** After the name had moved, 10 of 10 POSTs on an open connection without TLS reached the previous service.

**Cause.** The fix of [lead-moved-host](lead-moved-host.md) forgets a stream's name if the service speaks first. An HTTP/2 server sends SETTINGS as it accepts.

**Fix.** The name stays if the service's first bytes are the header of that frame. The application's first bytes are then checked as before.

**Failed attempts.** None.

**Test.** `interfaces::names::http2_stream_whose_service_speaks_first_is_reset_when_its_host_moves`, which fails without the fix.

**Rerun.** `moved_host_http2.py` holds.

**Cost.** None.
