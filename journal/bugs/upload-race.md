# upload-race: a restored controller truncates the relays' logs without reading them

Status: fixed

**Found by** a model tester who ran the case of [state-1](state-1.md) with `source=backup` on a loaded machine. Confirmed enrollments and groups were lost in 11 of 48 runs.

**Cause.** For a copy that is longer than the stored log, a controller first asks for the blocks after its own last one. If those do not continue the stored log, the copy is a fork, and is uploaded from its start. The controller recognized that first request by comparing its position with the end of the stored log. If any entry was written in between, such as the merge of a connector's directory, it took the fork for a damaged copy, and had the relay truncate it. Relays that returned together all did so.

**Fix.** An upload records whether it has verified any block. A mismatch before that restarts it from the first block.

**Test.** The controller's `merge::entry_that_is_written_during_an_upload_truncates_no_copy` gets `TruncateLog` without the fix.
