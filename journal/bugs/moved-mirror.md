# moved-mirror: a connect from a privileged port hangs

Status: fixed

Found by a model tester, in the fix of [laptop-22](laptop-22.md).

**How it showed.** Listeners alternated between two mirror ports of one privileged source port, and the service kept closed connections open. A later `connect` timed out.

**Cause.** The search for a free port met the mirror of an earlier connection. The probe and the application's reset went to the port that had been used last instead.

**Fix.** Both go to the mirror that the search has met.

**Test.** `privileged_source_port_returns_to_a_mirror_port_that_an_earlier_connection_holds` in `networks::tun::connections`.
