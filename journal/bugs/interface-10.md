# interface-10: valid HTTP fails through the proxy and the control API

Status: fixed

Found by a model tester of the client.

**How it showed.** A download was cut after 16 KiB of chunk extensions, a HEAD response with a repeated length was reset, and curl's CONNECT to the control API got 403.

**Cause.** hyper's limits, and a check of `Host` that did not expect a CONNECT's target there.

**Fix.** Bodies pass unchanged ([data-2](data-2.md)). The control API accepts a CONNECT whose `Host` is its target; no page can send that method.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::chunk_extensions_trailers_and_repeated_lengths_pass` and `interfaces::guards::control_api_accepts_the_standard_host_of_a_connect`, which both fail without the fix.

**Rerun.** `client/valid_http_refused.py` holds in its three modes.

**Cost.** That of [data-2](data-2.md).
