# control-14: a restoration spins if the relays' logs differ in length

Status: fixed

Found by a model tester.

**How it showed.** The controller was ready after 31 s at a full core, instead of 1 to 2 s.

**Cause.** Once a shorter copy was stored, the longer upload counted its next blocks as shared and kept the earlier ones, so it inserted the wrong blocks for ever.

**Fix.** The shared part is computed at the upload's end, and a pass that appends nothing fails. The finder's case takes 1.2 s.

**Test.** `recovery_tests::upload_continues_after_a_shorter_copy_has_been_restored`.
