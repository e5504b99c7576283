# failover-8: new streams fail as `stream_unknown` after a region is cut off

Status: fixed

**Found by** a model tester of history. 14 s after the cut, 12 of 12 streams failed.

**Cause.** The connector ends an idle session sooner than an idle client notices the failure. The `Open` left on the dead circuit, and the next circuit's token only said that the session was gone.

**Fix.** The connector remembers the token and the next stream index of each ended session, and adds them to its handshake reply. The client repeats the `Open`s from that index on, which never arrived. Confirming each idle session before an open was rejected, because it costs a round trip for most streams.

**Test.** The simulator's `routing::an_open_starts_again_if_the_connector_forgot_the_idle_session_before_it` fails without the fix. `endpoints::duplicates` still shows that no request is repeated.

**Rerun.** `history/forgotten_idle_session.py` holds.

**Cost.** A new field of the handshake reply. The connector keeps one entry for each 16 KiB of `buffer_limit`, outside that limit: under 1% of it by calculation.
