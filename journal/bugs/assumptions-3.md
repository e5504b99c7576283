# assumptions-3: a restarted relay confirms blocks that it never synced

Status: fixed

Found by a model tester.

**How it showed.** A relay was killed between its write and its sync, restarted, confirmed a revocation and lost power. The entry was lost.

**Cause.** Opening the file read the page cache, and reported that position.

**Fix.** Opening writes the blocks after the recorded end again, and syncs the file and its directory.

**Cost.** Two syncs at a start.

**Test.** None in the repository, since it needs a file system that drops unsynced writes. The finder's script on XFS holds.
