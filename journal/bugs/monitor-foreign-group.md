# monitor-foreign-group: an orphan of `nsenter` ends an upgraded connector

Status: fixed

Found by a model tester. The fix of [monitor-exit-code](monitor-exit-code.md) caused it.

**How it showed.** In a debug build, the monitor panicked as the first process of a PID namespace, when it inherited a background job of `nsenter`. A release build was not run.

**Cause.** `getpgid` returns 0 for a group outside the namespace. rustix asserts that it is positive, and without that assertion its behavior is undefined.

**Fix.** The monitor calls the C library's `getpgid`.

**Test.** `faults::upgrade::the_monitor_reaps_a_child_whose_process_group_is_outside_its_pid_namespace`.
