# data-22: after an early response, the HTTP proxy discards the rest of an upload

Status: fixed

Found by a model tester of the clients.

**How it showed.** A service answered 202 and then half-closed, reset, or lost its connector. The application's write of 100 MB succeeded, and it read a clean EOF.

**Cause.** hyper dropped the body once the response had ended, and the proxy then drained the input and closed cleanly.

**Fix.** An exchange ends only when its request has ended too. The service's FIN passes while the upload continues, and a cut is a reset. The proxy sends its own FIN only once the body is confirmed, and resets an idle connection whose last body is lost.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::upload_that_is_answered_early_arrives_whole_or_is_reset`, which fails with cdf109b.

**Rerun.** `early_response_cuts_upload.py` holds in its three modes.

**Cost.** After a request with a body and `Connection: close`, the FIN waits for the body's confirmation, which usually comes with the response.
