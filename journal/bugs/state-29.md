# state-29: enrollments fail and delay streams among 40,000 names

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** Half of 600 simultaneous enrollments timed out, and three a second raised an echo's p95 to between 26 and 40 ms.

**Cause.** Since the fix of access-7 each enrollment signed a directory, which every node hashes and saves whole.

**Fix.** Waiting enrollments share one transaction and directory. The interval between two is 25 µs for each published name, at most 5 s. An update for a client no longer scans the names.

**Failed attempts.** None.

**Test.** `enrollment::simultaneous_enrollments_share_their_directories` of weir-controller, which fails without the fix.

**Rerun.** `enrollment_burst.py count=600` took 11 s with no failure. `enrollment_delays_streams.py` holds twice, with a p95 of 7.0 and 3.2 ms and maxima of 44 and 72 ms, on three shared cores.

**Cost.** Among 40,000 names an enrollment waits up to 1 s after the previous batch, so one caller enrolls about one laptop a second. Each node still hashes and saves each batch's directory whole.

Each batch also writes the whole directory to PostgreSQL. With 40,000 names and 10 Mbit/s for each connection, a model tester's 30 enrollments took 27 s, against 2.1 s with cdf109b. At 3 Mbit/s, access ended 9.2 s after a `revoke` that started beside 10 of them (one run each of `enrollment_faults.py`).
