# site-18: a hung successor pauses the streams for over 5 s

Status: fixed

**Found by** a model tester: with ten stalled uploads the pause was 10.4 s. A model's review had noted the missing bound.

**Cause.** The timeout applied to each read and write of the handover.

**Fix.** The channel has one deadline for all of them, 5 s from the stop. The review proposed 1.5 s, but 450 MB of buffers alone take up to 1.2 s, so a full connector could then never be upgraded.

**Test.** `upgrade::channel::tests::a_peer_that_reads_slowly_does_not_extend_the_timeout`.
