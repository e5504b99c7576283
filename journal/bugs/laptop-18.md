# laptop-18: a PAC script blocks all dials

Status: fixed

Found by a model tester.

**How it showed.** One long call of a built-in function blocked every dial, still 100 s after the file's repair.

**Cause.** QuickJS cannot interrupt its native functions, and the run held a lock.

**Fix.** Each run is a process that exits after 2 s. [pac-files.md](../pac-files.md) has the options.

**Test.** `queued_requests_share_the_timeout_of_a_native_function` in weir-transport.
