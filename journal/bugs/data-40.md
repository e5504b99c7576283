# data-40: `weir connect` exits with 0 although input was lost

Status: fixed

Found by a model tester of the fixes.

**How it showed.** After a service's close, late writes from a TCP socket were lost with status 0. With no input and a late EOF, the status was 1.

**Cause.** Since [limits-23](limits-23.md), the status depended on the socket's pending error, which a write could consume and a FIN could cause.

**Fix.** The report of a complete stream has `confirmed_offset`, which must equal the size of the input.

**Failed attempts.** None.

**Test.** `service_sockets::connect_fails_exactly_if_input_followed_the_close_of_the_service` of the network tests. It fails with a build of the commit before the fix.

**Rerun.** The tester's `connect_exit_after_complete.py` holds.

**Cost.** One more field in the control API's report.
