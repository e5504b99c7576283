# site-8: streams whose end is lost stay `open`

Status: fixed

Found by a model tester.

**How it showed.** Ten streams ended during 3 s of a full disk, and stayed `open` with no gap in the query.

**Cause.** `open` required only that the stream's process was the newest.

**Fix.** A stream is `end_unrecorded` if a gap of its connector ends after its start.

**Cost.** A stream that really is open shows the same after a gap, until it ends.

**Test.** `access::sqlite_has_each_stream_once_and_shows_each_gap`.
