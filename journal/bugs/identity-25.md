# identity-25: `weir admin` can abort after printing its result

Status: fixed

Found by a model tester.

**How it showed.** Once in plain use, and in 9 of 10 runs with the threads ordered by a debugger.

**Cause.** A detached thread seeded AWS-LC, and could run after the library's destructor.

**Fix.** The first dial joins that thread when it ends.

**Test.** None in the repository, since only a debugger can order the threads. With that order, the main thread now waits for the other in 5 of 5 runs.

**Cost.** A first dial that fails at once waits for the seeding, about 60 ms.
