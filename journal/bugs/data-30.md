# data-30: a close behind surplus input never reaches a silent service

Status: fixed

Found by a model tester of the fixes to the local interfaces.

**How it showed.** After a POST, a surplus CRLF and a close, the service read no EOF in 40 s. The fix of [data-2](data-2.md) caused it.

**Cause.** The proxy passed a FIN on only if no input preceded it.

**Fix.** After a complete request, the FIN overtakes unread input, except the early data of an upgrade. Pipelined requests then get new streams. A FIN behind data that the kernel still holds is found within 2 s, and only on Linux.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::close_behind_surplus_input_reaches_a_silent_service`, which fails without the fix. `fin_does_not_overtake_the_early_data_of_an_upgrade` covers the exception.

**Rerun.** `proxy_edge_cases.py mode=hidden_fin` holds.

**Cost.** A timer for each exchange, and two system calls every 2 s while it lasts. Not measured.
