# console-test-stall: the console's keyboard test fails on a busy machine

Status: fixed in the test

Found by a test that failed once under load.

**How it showed.** `operator_finds_a_session_and_revokes_its_user_by_keyboard` failed once, without a saved log. It passed 130 runs beside compilers, and about 90 with random pauses of Chromium's processes or the connector. With the client paused for 2 to 7 s, 2 of 10 runs failed.

**Cause.** The test read the person's page once, and expected a session. A connector rightly reports none while its subflows are silent ([rollout-1](rollout-1.md)). That the first failure had this cause is an inference.

**Fix.** The search is repeated if its page has no path, unless `admin sessions` lists the session just before and after it. The first page with a path must be right. At first the check joined the wait for the links' delays, which also excused a wrong path, as a model's review found. Two races that were only read are closed too: a page with the previous page's heading counted as loaded, and a spare connection of Chromium could block the foreign server.

**Test.** The same one.
