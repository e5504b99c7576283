# site-14: a SIGTERM at the end of an upgrade is lost

Status: fixed

**Found by** a model tester. A SIGTERM 1 to 6 ms after `handed_over` left the connector accepting streams.

**Cause.** The runtime's handler only records a signal, and the `exec` of the monitor discarded that record.

**Fix.** One thread of the first process runs all handlers. It is joined after the commit, so a signal has either been recorded, which the process checks before the `exec`, or stays pending for the monitor.

**Failed first.** Handlers that forwarded each signal themselves lost 1 in 480: the `exec` ended another thread in the middle of its handler. The thread then ended too early, with the first stop signal, so that a second one stayed pending. Three existing tests caught that.

**Test.** `faults::upgrade::a_stop_signal_at_the_end_of_an_upgrade_stops_the_successor`.
