# recent-bystander: a test's bystander had left the failing relay 50 ms before its fault

Status: fixed in the test

**Found by** CI, once, in `busy_streams_resume_after_a_black_hole::at_last`. The client that must not be affected logged an interruption and its resumption in the same millisecond.

**Cause.** Its first path crossed the relay, and it made a planned move 45 ms after its start. The test saw the second path, and cut the relay off 50 ms later. A silent link's failure is dated up to 0.5 s early,
so the connector took it for one that began before the move, and reported it as designed. The test repeats after such a race, but its list of paths omits a session's first.

**Fix.** The bystander must avoid the relay at two times 1 s apart. The assertion is unchanged.

**Not chosen.** Adding first paths to that list would also add those of the bystander's earlier processes, which did cross the relay, and excuse any interruption.
