# interface-29: an HTTP/1.0 application gets a chunked body undecoded

Status: open

Found by a model tester of the fixes.

**How it showed.** A service that answers an HTTP/1.0 request in chunks, against RFC 9112, gives the application the chunk framing, as it would without a proxy. cdf109b decoded it.

**Cause.** Since [data-2](bug-data-2.md), a body keeps its framing.

**Fix.** None.

**Failed attempts.** None was tried.

**Test.** `interface-29` of `tests/known-issues`, which is expected to fail.

**Rerun.** The script still fails.

**Cost.** None.
