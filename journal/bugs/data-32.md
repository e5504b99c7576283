# data-32: a request to another host hides the loss of an upload that was answered early

Status: fixed

Found by a model tester of the fixes to the local interfaces.

**How it showed.** A service answered a PUT with 202 and later reset. The application had asked another host meanwhile, and read a clean EOF.

**Cause.** The proxy dropped a stream without waiting for its bodies' confirmation. It did so before a CONNECT and its own pages too.

**Fix.** `Upstream::finish_stream` precedes all of those. It waits until the body of each answered request is confirmed, and a loss resets the application's connection.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::lost_upload_is_a_reset_whatever_request_follows_it`, which fails without the fix.

**Rerun.** `proxy_edge_cases.py mode=hidden_loss` holds.

**Cost.** The next request on that connection waits for as long as the first service neither reads its upload nor closes.
