# interface-41: a cancelled request logs `database_unreachable`

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A controller with a healthy database logged `database_unreachable` with "Broken pipe".

**Cause.** The driver closes a new connection when its request is cancelled, and the tunnel reported that as the server's failure.

**Fix.** Only errors of the server's side are reported.

**Failed attempts.** None.

**Test.** `postgresql::dialing::tests::closed_driver_is_no_failure_of_the_server` of weir-controller.

**Rerun.** It was a lead without a script.

**Cost.** None.
