# failover-104: a second address change during a rebuild delays streams by up to 9 s

Status: fixed

**Found by.** A model tester of the core.

**Symptom.** Streams resumed 5 to 9 s after an address change that came 0.15 s after a relay had admitted the client.

**Cause.** The false overload of [failover-103](failover-103.md), and a link with only a build had the idle heartbeat of 25 s.

**Fix.** That of failover-103, which alone passes the test. The links of an interrupted session's builds also get the heartbeat of 1 s.

**Test.** `failure::roaming::a_stream_resumes_within_5_seconds_of_an_address_change_during_its_rebuild` fails without the fixes.

**Rerun.** The tester's script: all 12 streams resume within 2.3 s.

**Cost.** One ping a second on such links.
