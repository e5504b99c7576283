# monitor-exit-code: a connector's first process exits with another child's code

Status: fixed

Found by a model that read the code.

**How it showed.** After an upgrade, a connector that failed could end as a success if a PAC process, `gsettings` or any orphan of its container exited just after it. The children of the first process also inherited its blocked SIGTERM, SIGINT and SIGHUP.

**Cause.** The monitor kept the code of the last child that it reaped. A child inherits the mask of the thread that starts it.

**Fix.** Only a child in the successors' process group sets the code. PAC processes and `gsettings` get groups of their own, and unblock their signals.

**Test.** `faults::upgrade::the_monitor_exits_with_the_code_of_the_connector_and_not_that_of_a_later_child`, and `child_has_no_blocked_signal_and_a_process_group_of_its_own` in weir-transport.
