# interface-30: `weir connect` has no offset after its client is killed

Status: open

Found by a model tester of the history of requests.

**How it showed.** After SIGKILL of the running client, the command prints `confirmed_offset=unknown`.

**Cause.** The offset is sent only in the stream's final report, which a killed client never writes.

**Fix.** None. The connector's log has the offset.

**Failed attempts.** None was tried.

**Test.** `interface-30` of `tests/known-issues`, which is expected to fail.

**Rerun.** `history/history.py` still reports it.

**Cost.** None.
