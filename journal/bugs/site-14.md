# site-14: a SIGTERM at the end of an upgrade is lost

Status: fixed

**Found by** a model tester. A SIGTERM 1 to 6 ms after `handed_over` left the connector accepting streams.

**Cause.** The runtime's handler only records a signal, and the `exec` of the monitor discarded that record.

**Fix.** From the commit on, the first process's handlers forward each signal themselves. It checks for an earlier one before the `exec`.

**Test.** `faults::upgrade::a_stop_signal_at_the_end_of_an_upgrade_stops_the_successor`.
