# interface-31: the browser guard refuses a new service's `NAME.weir`

Status: fixed

Found by a model tester of the clients.

**How it showed.** After `apply` added a service, Chromium was refused `http://wiki.weir:8080/` until something else fetched the directory.

**Cause.** The guard looked the `Host` up in the cached directory, and its refusal opened no stream that would have fetched a newer one.

**Fix.** `NAME.weir` is trusted as the `Host` of a stream to `NAME`, as the bare name already was.

**Failed attempts.** None.

**Test.** `interfaces::names::browser_reaches_a_service_that_the_clients_directory_lacks`, which fails without the fix.

**Rerun.** `browser_new_service.py mode=curl` holds.

**Cost.** None.
