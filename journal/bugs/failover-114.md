# failover-114: at 128 kbit/s, a stream is interrupted after it has left a draining relay

Status: open

**Found by.** A model developer, in one of about 220,000 simulator seeds. It was not tried on real processes.

**Symptom.** In seed 560017684 a session moves off a draining relay, and 1.8 s later the client reports its new entry link as silent.

**Cause.** Not traced. That entry had been paused until 20 s before, and the link's own queue is another candidate.

**Fix.** None was tried.

**Test.** None shows it. That seed has since passed, by a change of timing, and `seeds::scenarios_that_once_stuck_or_interrupted_a_stream_keep_every_promise` runs it.
