# data-3: the HTTP proxy cuts an acknowledged upload whose sender has closed

Status: fixed

Found by a model tester of the client.

**How it showed.** 9 of 20 uploads were cut, and the service read a clean EOF.

**Cause.** A timer dropped a socket that had an error, with its unread input, and hyper then shut the stream down with a FIN.

**Fix.** The pump reads the socket ([data-2](data-2.md)), to its end even after a failure, and passes on a FIN only if the application sent one. The proxy has no such timer.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::acknowledged_upload_reaches_a_slow_service_after_its_sender_has_gone`, which fails without the fix.

**Rerun.** `client/http_upload_cut_after_close.py` holds with `mode=close` and `mode=reset`: 0 of 20 uploads were cut in each.

**Cost.** That of [data-2](data-2.md).
