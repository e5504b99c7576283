# data-29: the request after a rejected upload gets a reset

Status: fixed

Found by a model tester of the fixes to the local interfaces.

**How it showed.** A service answered a 200 kB POST with 401 and `Connection: close`. The application did not get that header, and its retry was reset. The fixes of [data-22](data-22.md) and [data-25](data-25.md) caused it.

**Cause.** The proxy hid the close once the engine had the body, and then reset the connection because the body was lost. The pump also did not count what a socket had accepted between its last check and its reset, so a body that the service had read could count as lost.

**Fix.** The close is hidden only if the body is confirmed. A head that came on a paced lane may have overtaken the confirmation, so it waits for that, for the service's reset, or for about 8 s. On Linux, the pump counts a failed socket's acknowledged bytes once more.

**Failed attempts.** Without the wait, a response on the bulk lane often overtook the confirmation, and the proxy closed a connection needlessly. `client/interface_load.py` then failed for 41 requests. With a wait of 1 s it failed for one, with `seed=2`, probably because a fault delayed the `Ack`. Repeating the `Ack` on the paced lane is a protocol violation.

**Test.** `interfaces::http_proxy::close_of_a_service_that_lacks_a_part_of_the_upload_is_announced` and `data_that_the_service_read_before_its_reset_is_confirmed`, which both fail without the fix. `connection_stays_open_if_a_closing_service_has_read_each_upload` covers the wait, and was not run without it.

**Rerun.** `retry_after_rejected_upload.py` holds from 1 byte to 500 kB. So do `random_exchanges.py` and `client/interface_load.py`, with seeds 1 to 4.

**Cost.** A response that starts on a paced lane is delayed by about 8 s if its service announces a close, and neither reads the rest of a complete upload nor resets. 8 bytes for each stream, and one more system call for a transfer that both writes and reads. Not measured.
