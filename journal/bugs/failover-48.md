# failover-48: `successive_failures` reports an unexplained interruption of an idle stream

Status: fixed

Found by a model tester with `scripts/check-promises --seed 1`.

**Cause.** The check was wrong. In both records a relay of the stream's path had been paused 2.2 and 2.6 s earlier, and was still paused. The harness had already closed that
fault's record, because data flowed again.

**Fix.** A fault also explains the interruptions of its own clients within the 5 s in which their report is due.

**Test.** None beyond the scenarios, which fail only by chance. **Cost.** None.
