# proxy-retry-probe: a rejected password is never sent again

Status: fixed

Found by a model tester. The fix of [laptop-24](laptop-24.md) caused it.

**How it showed.** A proxy rejected the right password once, and redirected requests without one to its login page. A new process still had no connection 32 s later, and version 0.3.0 had.

**Cause.** The retry first asks without the password, and went on only after status 401, 403 or 407.

**Fix.** It goes on after any failure except a timeout.

**Test.** `rejected_password_is_retried_however_the_proxy_refuses_a_request_without_it` in weir-transport.
