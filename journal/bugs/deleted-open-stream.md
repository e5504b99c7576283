# deleted-open-stream: an open stream whose row was deleted has no gap

Status: fixed

Found by a model tester.

**How it showed.** After the fix of [console-3](console-3.md), `access --since 3s` was empty beside an open stream whose row the limit or the retention had deleted.

**Cause.** The sweep and its gap still went by starts.

**Fix.** A stream of 10 s or more stays for as long as its end would. One without a recorded end goes once its connector has restarted or been removed. The gap covers the ends of the shorter ones.

**Cost.** Such rows can exceed `max_access_records`.

**Test.** `access::sweep_keeps_an_open_stream_and_deletes_it_after_a_crash`.
