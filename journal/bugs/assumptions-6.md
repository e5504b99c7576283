# assumptions-6: after a laptop's power loss, the next client leaves the old connections open

Status: fixed

Found by a model tester, who cut the power of an ext4 or XFS image 10 s after a client's first stream.

**Cause.** The process's file was never synced, so it was empty afterwards. The next process skipped it, and nothing deleted it.

**Fix.** The file and its directory are synced when the contents change, off the event loop. An empty file that is a minute old and not locked is deleted.

**Tests.** `an_empty_file_is_deleted_only_once_its_process_cannot_be_starting` in `weir-endpoint`. The sync has no test in this repository. It was checked with the tester's disk image.
