# data-28: a response loses its last chunk if the request has `Connection: close`

Status: fixed

Found by a model tester of the fixes to the local interfaces.

**How it showed.** Every `urllib` request to a service that sends no `Content-Length` failed with `IncompleteRead`. The fix of [data-2](data-2.md) caused it.

**Cause.** The translator passed the service's FIN on before the proxy's task wrote the last chunk.

**Fix.** If the proxy adds the chunked coding, its task sends the FIN, after the last chunk.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::last_chunk_precedes_the_fin_of_a_connection_that_is_not_persistent`, which fails without the fix. The `http` fuzz target now runs the translator too.

**Rerun.** `last_chunk_lost.py` holds, also with `size=3000000`.

**Cost.** None.
