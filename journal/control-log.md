# The controllers' log

**Decision.** The controller's state is one log of encrypted, signed, hash-chained entries. Each replica replays it into memory. Every relay keeps a copy on disk, and a restored controller fetches what it lacks. A write is one `INSERT`, and the primary key decides between replicas.

## The problem

A restored controller rebuilt lost commands by comparing two directories. The directory therefore had to hold every enrollment, in encrypted records, and marks for tokens, admins and audit checkpoints. 70,000 enrollments raised a relay's peak memory from 21 to 160 MiB. About forty bugs came from the comparison, and four stayed open because two states do not determine a history.

## Options

None of the rejected ones was built.

| Question | Rejected | Chosen |
|---|---|---|
| What an entry holds | The command, run again at each replay. A later release could then compute another directory for the same version | Its effects: whole accounts, audit entries, and the signed directory update as bytes. The writer applies its own entry by the replay's code before it stores it |
| Where the state is | SQL tables, updated in the entry's transaction. That needs the write lock, and with it the heartbeats and the termination of frozen writers | Persistent maps in memory. Commands became synchronous functions, and `sync` atomic, which deleted its progress table and three tables of the retry protocol |
| Who holds copies | A few witnesses with the tail since a checkpoint. A recovery from `network-key` alone would need checkpoints, and the choice of witnesses would need agreement | All relays, the whole log, on disk only. Three are woken for each enrollment batch, since each poll is a TLS handshake |
| When a change is confirmed | By a majority of relays. Then nothing works before the relays run, or while most are down | By the database and one relay. Without any relay the command warns, and a credential lasts an hour |
| Renewals | In the log: about ten million entries a year at 400,000 devices | A table of their own. A stale row can only make `retire-keys` wait |
| A fork | Replay only withdrawals. After `skip-catch-up` on an empty database that loses every relay's enrollment | A three-way merge against the last shared state, with a list of what it dropped |

The private signing key is not in the log. In the first sketch it was, as in the database. The storage key never rotates, so a thief of an old `network-key` and any relay's disk would have had every later key.

Without a lock, a replica that commits enrollments every 20 ms would starve another replica's long command. The loser of a conflict adds twice its duration to a counter, and the others delay enrollments by that much.

## Wrong guesses

- **Where both branches set a name, intersect the groups.** It needs no clock and never widens access. But it drops the later of two confirmed commands, which the seeded model of the old merge forbids. Entries have versions, so the later setting counts, and the model runs unchanged.
- **The shared prefix is the merge base.** The model's seed 0 restored a backup of a branch that the relay's log had already merged, and a group was created twice. The base is now the newest state that either log has merged from the other.
- **Leave a retired key's branch entirely to the admin.** Relays refuse a directory that lacks one of their revocations, so they would miss every later revocation until the admin acts. Revocations that most relays hold are taken at once.
- **The heartbeat alone shows a current replica.** Each write used to raise it. With a heartbeat only every 500 ms, a replica that started just before its peer stopped waited for relays, and one fault test timed out. Rows of the log now say whether a replica that had caught up wrote them.

## Limits

The log is never compacted, since it is also the audit log. A start replays all of it.
