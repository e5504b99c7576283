# operator-5: the gap `record_limit` shrinks

Status: fixed

Found by a model tester.

**How it showed.** After a long stream with a deleted row had ended, a query had 20 of 60 rows and no gap.

**Cause.** Each sweep replaced the gap's end.

**Fix.** The end only rises, and [a long stream keeps its row](deleted-open-stream.md).

**Test.** `access::sweep_keeps_an_open_stream_and_deletes_it_after_a_crash`.
