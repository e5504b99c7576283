# data-41: two uploads to a rate-limited service took over 25 s

Status: open

Found by a model tester of the connector, whose load script a model ran after the fixes.

**How it showed.** One run of `connector/fault_load.py`, beside twelve other scripts, reported 2 of 6,379 streams as stuck. Both uploaded about 3 MB to the service with a `rate_limit`, during reloads and relay faults, and had delivered nearly all of it.

**Cause.** Unknown. Since [limits-12](bug-limits-12.md) a client with many streams gets less for each, but four runs with the lowest limit throughout passed.

**Fix.** None.

**Failed attempts.** None was tried.

**Test.** `data-41` of `tests/known-issues`, which usually passes.

**Rerun.** Twelve further runs of the script passed, and three of three with cdf109b.

**Cost.** None.
