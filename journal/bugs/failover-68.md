# failover-68: on a long path, a stream resumes later than 5 s after a relay fails

Status: open

**Found by.** The simulator, once its checks timed the data itself and no longer excused every loss among three relays.

**Symptom.** Above an RTT of 150 ms, 37 of 6,000 random seeds have a wait beyond 5 s, by up to 2.2 s. No stream is lost. docs/promises.md states the case without a standby; the others wait behind a slow access link's queue.

**Cause.** Detection takes 2 to 3.2 s and a build takes four round trips, which is 2.4 s at 600 ms. Not traced seed by seed.

**Fix.** None was tried. Resetting at 5 s would meet the deadline, and lose streams that have a path.

**Test.** The count of its class in `seeds.rs`. A wait beyond 5 s and ten round trips fails every run.

About 1 in 30,000 seeds fails that way, or outside this class, all at 600 ms or more. `seeds::known_issues::few_delays_exceed_the_bounds_of_their_classes` has five. In 540013934 and 550059076, a stream at 128 kbit/s
waited 11 to 12 s; both now pass, by a change of timing only. In 540012320 and 550044060, a session needs a build although the simulator counted a standby, which was not traced. 550061696 is [failover-69](failover-69.md), with a wait of 17 s.
