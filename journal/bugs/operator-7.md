# operator-7: a connector's corrected clock hides a gap and invents a crash

Status: fixed

Found by a model tester.

**How it showed.** A connector started an hour ahead, and its clock was then corrected. Lost streams had no gap, and after a restart the running process counted as crashed. core-4 is the same bug.

**Cause.** The controller kept the highest time of a process, and ordered processes by their own clocks.

**Fix.** The newest batch sets the time, and a time more than 5 s ahead of the controller's counts as the present.

That alone put a process before its predecessor if either clock was behind at its start, which a model tester showed. So a running process that appears follows the known ones, as `access::process_that_started_with_a_slow_clock_follows_its_predecessor` checks.

**Cost.** A clock that stays ahead can give a short false gap at a restart.

**Test.** `access::process_that_started_with_a_fast_clock_hides_no_later_one`.
