# A relay's copy of the log

Five bugs lost confirmed entries or counted a copy that lacked them: [control-1](bugs/control-1.md), [control-12](bugs/control-12.md), [control-13](bugs/control-13.md), [control-14](bugs/control-14.md) and [assumptions-3](bugs/assumptions-3.md). Three rules replace their causes.

1. A relay drops a valid block only by renaming a complete replacement over it.
2. A copy that may have lost an entry counts towards no majority.
3. An upload is compared with the stored log once, and the write that merges it checks that the comparison still holds.

## Replacing a merged branch

| Option | Result |
|---|---|
| Truncate once a quorum has the merged log | A relay holds one linear log, so none could get it first |
| Poll with the replacement's position | The replacement would vote, and a second restoration could complete it without the merge |
| A separate request for blocks | A relay with a full disk would get no directory until the transfer ended |
| **Poll with both positions** | Chosen. Each reply comes from one state that has merged the real copy, so the rename is safe whatever happened between two polls |

Version 0.3.0 refuses a longer request body and ignores a URL's query, so the new fields travel there. Their presence also tells the controller that the relay knows the new reply.

## Knowing that a copy is partial

| Option | Result |
|---|---|
| Require a log that leads to the relay's directory | Excludes a relay that only lags, since directories also come by gossip |
| An empty file, or bytes after the last valid block | Misses a cut between two blocks, and takes each torn write for a loss. It remains for files of 0.3.0 |
| Sync a second file at each append | Doubles the syncs of every command |
| **A second file that is not synced** | Chosen. After a power loss it has an earlier end of the same log, which is still a lower bound |

A partial copy may confirm, since the whole copies of any majority overlap the confirming half. When every relay has reported there is nothing to wait for, so partial copies count then. So do relays whose directory precedes the log, during an upgrade.

An image of a relay's whole disk has a matching end, and is not detected.

## Wrong guesses

- **A block that cannot be applied is damaged.** A controller of an older release, or with an older key, would make every relay delete intact entries. Its poll is now refused.
- **Two heartbeats show a running replica.** With writes no longer counted, a replica took a second to start, and the test that stops its peer at once timed out. Two rises of either count.
- **An abandoned upload is harmless.** The model's seed 22 filled all three slots with uploads whose copies another relay had restored.

## Test

`recovery_tests.rs` interleaves single polls with writes, restorations, `skip-catch-up`, restarts and damaged copies, for two to five relays on real files.
