# interface-21: a forward refuses streams with no log line or event

Status: fixed

Found by a model tester of the clients.

**How it showed.** Once its host had two services, a forward reset each connection silently.

**Cause.** Only the engine reported refusals, and a failed lookup never reaches it.

**Fix.** Every interface reports a failed lookup for a stream as `stream_refused`, with the host as `service`. The HTTP proxy's 403 for a host outside Weir stays unlogged.

**Failed attempts.** None.

**Test.** `interfaces::commands::stream_whose_host_selects_no_service_is_logged_as_refused`, which fails with cdf109b.

**Rerun.** `refusal_without_event.py` holds.

**Cost.** None.
