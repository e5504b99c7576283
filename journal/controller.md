# The controller

The [log](control-log.md) has replaced the write lock and the merge that this entry describes.

**Decision.** One set of queries on SQLite or PostgreSQL under one write lock, with the signed directory as the only record of topology and revocations. A starting controller waits for all relays, or more than half after 3 s. A revocation reaches 60 polling relays in under 0.15 s, and waits at most 0.4 s behind an invitation of 40,000. PostgreSQL is reached through an in-process tunnel, which cut a silent failover from 23 s to 2.2 s. The last three sections are newer than the rest, and replace it where they differ.

The problem: enroll and revoke 40,000 technicians with no single point of failure, and never let a revoked identity back in, even when the controller returns with an old or empty database. It is not the hot path, so the aim was few mechanisms. The alternatives below were rejected by reasoning unless a number is given.

## Storage

One set of queries runs on SQLite and PostgreSQL through sqlx's `Any` driver. Every write starts by updating one row, which is a global lock on both. A token race then has one winner with no retry loop and no dependence on isolation levels. The cost is that writes are serial, so whatever holds the lock can delay a revocation; see [below](#what-delayed-a-revocation). Only four enrollments or renewals may queue for the lock, so a renewal storm cannot delay a revocation.

The signed directory is the only record of the topology and of revocations. Mirroring it in tables would give two truths to reconcile after a restoration.

Replicas poll that one row every 100 ms. `LISTEN`/`NOTIFY` would be quicker, but SQLite lacks it, and the target is 5 s.

## A restored controller

A controller cannot tell a restart from a restoration, since any marker is restored with the rest. So it catches up after every start.

| When to start answering | Why not, or why |
|---|---|
| After a fixed delay | Relays that report late are missed, and a revoked identity renews. |
| After the first relay | That relay may have an old disk too. |
| After every relay | One dead relay blocks all administration. |
| **All relays, or half after 3 s, or a caught-up replica's heartbeat; else an admin's override** | Chosen. Without the heartbeat, a replica behind a load balancer would wait for relays whose polls another replica holds. |

No quorum rule is complete, because a revocation may have reached only a minority. Three mechanisms make a late report harmless:

- **Versions and generations are at least the time in milliseconds.** A counter would repeat lost numbers. A token gets its generation when it is issued, so one directory entry revokes the name's credentials and its tokens, including those in a backup.
- **Nodes refuse a directory that lacks a revocation they hold.** Time-based versions made this necessary: the restored branch has the higher version, and a whole copy of it would otherwise be accepted.
- **Branches are merged entry by entry.** The first idea was to stamp every entry of the merge with the new version, so that a delta from either branch applies. But then a second, newer report from the lost branch loses to those stamps, and a withdrawn policy stays in force. So only entries that a delta would miss are stamped, and the database remembers which version each merge absorbed. A property test uploads the lost versions in every order.

Replicas that keep running through a restoration notice it when the database's counters fall below what they have seen. Its test failed once in a hundred runs: a revoked identity renewed. **Wrong guess: the test asked too much**, because the second replica had not seen the revocation. A second reader of the three traces saw that it had seen the lost write before that one, and would have noticed. But the first replica's recovery took two transactions, and the first raised the count again without the directory. Recovery is now one write. A replica that has seen no lost write still cannot notice, so the documented procedure stops the controllers first, and the merge revokes whatever was renewed meanwhile.

Group ids are random for the same reason that versions are times: a restored counter would give a new group the id that old credentials carry. The database refuses any id that it has seen; a collision with a forgotten one has probability 2^-32 per pair.

Enrolling a technician publishes nothing, so a restored database cannot know that a token was used. `backup` therefore expires the tokens in its copy, and any detected loss of writes expires all unused ones. The gap that remains is an offline `pg_dump` restoration with no directory change in between, which is why the documented procedure includes one SQL statement.

## Keys

The signing key must survive the database, and a rotated key must reach the other replicas. Deriving each key from a master secret does both, but a thief of the file would hold every future key. Storing it in clear makes each database backup a secret. So the key file holds the key and an AES-256-GCM key, and the database holds the encrypted copy.

Link TLS pins one exact key, and a laptop may have missed several rotations. The first draft gave the controller a random TLS key and fetched a signed endorsement of it in an extra round trip. Presenting the key chain in place of the certificate does the same within the handshake. A token pins the newest key and not the root, so a stolen older key cannot pose as the controller to a new node.

Admin credentials are signed and revoked like a node's. Rows alone would lock admins out of an empty database, and would bring a revoked admin back with an old one.

The API has four routes and binary bodies, so it uses hyper directly; axum was dropped before it was used.

## Numbers

The current figures are in docs/admin.md.

- A profile of inviting 100,000 on SQLite had 30% of its samples in `sqlite3_bind_parameter_name`, which is linear in the statement's parameters. I expected smaller batches to remove that. Three alternating runs of 40,000 invitations: with 128 rows per statement, SQLite took 1.94, 1.92 and 1.93 s and PostgreSQL 1.85, 1.85 and 1.73 s; with 32 rows, 1.86, 1.66 and 1.91 s against 2.32, 2.34 and 2.44 s. It stays at 128.
- The first measurement of 1,000 enrollments gave 10 s, and 44 to 49 s with ten times the services. The harness ran every node's directory verification and file syncs on one thread. With one task per node it is 2.8 s on SQLite. Enrollment still grows with the directory, since each node receives all of it.
- Five `SIGKILL`s of a SQLite controller under three writers: 283 revocations were confirmed, and all 283 were there afterwards.

## The replica failure test

It first timed out through a fault of its own. After each restart it polled until the controller answered "unchanged", which never happens under four continuous writers. It now waits for a delta that verifies, and polls to "unchanged" once the writers have stopped. Its faults, load and final checks are the same.

It then failed in two of three runs on two cores, and that was the system. A restarted replica waited for its peer's next heartbeat, sent every 500 ms, although the peer was confirming writes. When the peer stopped first, the replica needed relay reports and refused writes until it had them. Now each write of a serving replica is also a heartbeat, and the baseline is read before the port opens.

An independent check found the new wait less strict in one way. Git has only the new version, so the comparison was with `synchronize_directory`, the helper that polls to "unchanged". That helper panics on any error that is not transient. The new wait retried every error, so a delta with a wrong hash or a dropped revocation after a restart would have passed, provided that a later one verified. It now panics on those too, and the test passes. The test stops replicas in an orderly way; `SIGKILL` and `SIGSTOP` inside a transaction are in `crates/weir/tests/control_plane/replicas.rs`.

## Revocation at 60 relays

Real processes on loopback, release build without LTO, 4 cores of a 32-core machine with a load average of 50. Each cell has three runs, in ms from the start of the `weir admin` process. The promise is 5,000.

| Route | Change | Live stream reset | New stream refused | Last of 61 nodes has it |
|---|---|---|---|---|
| Every node polls | `revoke` | 97, 128, 99 | 133, 162, 110 | 99, 112, 113 |
| | `set-groups` | 80, 95, 149 | 117, 153, 232 | 81, 107, 171 |
| | `apply` | 133, 134, 139 | 146, 189, 220 | 95, 126, 146 |
| One relay polls, then gossip | `revoke` | 77, 71, 178 | 91, 78, 198 | 107, 127, 202 |
| | `set-groups` | 149, 372, 186 | 150, 378, 201 | 147, 346, 170 |
| | `apply` | 163, 207, 142 | 170, 209, 148 | 153, 256, 150 |

The worst time seen in any build was 2.65 s: a test build on two cores, shared with a second test of 60 relays.

## What delayed a revocation

| Cause | Before | After, three runs |
|---|---|---|
| A replica is frozen while it holds the write lock | 10.0 s | 1.04, 1.05, 1.07 s |
| One replica restarts, and then the other freezes | 54.0 s | 0.63, 0.81, 0.71 s |
| An invitation of 400,000 rows | Its whole duration, about 20 s | At most 0.43 s, one run |

The first two "before" figures are from one run of a test build.

**The frozen holder.** A shorter idle timeout was the obvious change, but it would also abort a healthy replica's long write on a busy machine when nobody is waiting. So the waiter decides: an admin's write that has not got the lock terminates the session of a holder that has been silent for 1 s. That write was never confirmed, and its caller repeats it. Authentication had to change too, because it refreshed the snapshot under the replica's mutex, behind any renewal that was waiting for the same lock.

**The restarted replica** was not known. A node polled all replicas at once and dropped those that failed until the next round, which is up to 25 s later. If the remaining replica then froze, the node waited out that poll and its 30 s transfer timeout. A rolling restart followed by a power loss is enough. A failed replica is now polled again every second.

**The invitation.** Letting a revocation abort it keeps one transaction, but revocations every 20 s would starve it. A staging table keeps atomicity, but the final copy still holds the lock in proportion to the file. It is now validated whole and committed in batches of 2,048 rows in name order. A crash then leaves tokens that nobody received, and a repeated run would skip those names as invited. So each row has its request's id, and rows of a request that never finished count as absent. What is lost is that `--reissue` may have voided some old tokens before the crash. The invitation took 27.5 s on SQLite and 21.6 s on PostgreSQL, against 22.6 and 17.6 s before, but on 4 cores and beside the revocations, so the cost of batching alone is not known.

## Mistakes that an admin could not see

Each was found by using 05f4764 as an operator would.

**`--re-enroll` erased the groups,** because an invitation always set them, to none by default. Reissuing an unused token did the same. An invitation without groups now keeps them, also across a revocation, since revoke and re-enroll is the documented answer to a stolen laptop. If nothing knows the groups, as after a restoration, it is refused.

**A renamed group or a truncated file** deleted memberships and revoked nodes. Making that reversible by reusing a group's id was rejected: an old credential would gain from a new group with an old name. `apply` now lists the irreversible part and asks. The confirmation carries the list that was shown, and the controller compares it under the lock, so a change in between asks again. Removing a service needs no confirmation, because the old file undoes it and scripts rely on it.

**`First name;Name;Email` invited surnames.** Preferring the email column would silently rename the people of a working `name,email` file, and guessing from the values fails on `Berg`. A `name` column beside another name or email column now needs `--name-column`. That breaks some valid files, with an error that gives the fix.

**A forgotten enrollment.** A technician's first enrollment publishes nothing, so a restored database took a second one for a first, and both laptops worked.

| Option | Why not, or why |
|---|---|
| Publish every enrollment | 40,000 directories during a roll-out, and 1.7 MB on every relay for good |
| Publish only after `--re-enroll` | Misses a plain `invite` or `sync` of the forgotten name |
| Publish for one credential lifetime after a known restoration | Misses a disk snapshot, which nothing reveals |
| **The last two together** | Chosen. After that lifetime, a forgotten credential has expired or been recorded by its renewal |

The same window makes `list` say `unknown` in place of `token-expired`, `expired` or `revoked`. A re-enrollment now publishes its groups, which is how a restored database tells it from a revocation.

**An `init` that was killed before its commit** left `network-key`, which blocked its repetition. A key beside an empty database cannot simply be replaced, since that is also what a lost database looks like. The key is now `network-key.new` until the commit, and a repetition continues with it.

**Half of the relays** ended a catch-up. With three old disks of six and the other three paused, the controller confirmed the old directory to the old relays. It now takes more than half, and a relay without a directory is not counted.

**Admin credentials** never expired and outlived `retire-keys`. An expiry in the database row alone would lock out an active admin after a restoration, so the certificate has a signed issue time and any command renews it. Unlike a node's, it has no grace period and no renewal after retirement. Certificates of 0.1.0 count from the schema's upgrade.

**The audit log** could be edited with the database password. Each entry now has a 64-bit HMAC over its fields and sequence number. A hash chain would add nothing to that: gaps already show, and neither detects a cut tail.

## PostgreSQL's TLS and failover

sqlx 0.9.1 ignores `sslrootcert` under `sslmode=require`, adds it to the public roots otherwise, logs unknown parameters with their values, and takes no custom socket or verifier. Every feature that selects a cipher provider also selects a root store.

| Option | Why not, or why |
|---|---|
| Rewrite the URL | Fixes `require`, and leaves the public roots trusted |
| Verify on a connection of our own first | Says nothing about the driver's next connection |
| Patch `webpki-roots` to be empty, or set `SSL_CERT_FILE` | Process-wide, and lost in another build |
| A ping with a timeout before each acquire | Does not free a query in flight, which holds the replica's mutex |
| **A private Unix socket, forwarded by our own TLS** | Chosen. It also gives one place to drop every connection |

One more connection asks `pg_is_in_recovery()` twice a second, and 2 s of silence drops all. With a proxy that goes silent under a full pool, a revocation succeeded after 2.20, 2.24 and 2.21 s. **Wrong first version:** the monitor slept before it connected, so it reached the new server and saw nothing wrong. That run took 23.1 s, which is also the figure without a monitor.

## The fleet view and staff sync

| How the controller learns of nodes and sessions | Why not, or why |
|---|---|
| From gossiped statuses | Controllers hold no links, and sessions would flood every relay |
| Ask connectors on demand | They only dial out. Waking a poll and a new TLS connection take over 1 s from a distant site |
| Reports kept in each replica's memory | Behind a load balancer, a replica misses three in a row one time in eight, and shows a healthy node as offline |
| **Reports in the database, outside the write lock** | Chosen. The session table is unlogged on PostgreSQL, since it is rewritten all the time |

A connector summarizes 512 clients per round, and sends a long list less often. `sessions` takes 0.3 s at 40,000 sessions.

`set-groups` signs a directory for each name, and one transaction would hold up every revocation. So `sync` plans outside the lock and writes 2,048 names for each directory, revocations first: 83,980 changes take 6.1 to 8.2 s. At ten times the size, fixed batches had not finished after about three minutes, since each signs a longer directory. With at most 40 batches, one run on a busy machine took 87 s on SQLite and 66 s on PostgreSQL, and `sessions` 2 to 3 s. In that run the slowest revocation beside an invitation took about 2 s on SQLite and 0.33 s on PostgreSQL. A listed name stays revoked, because an export can lag a dismissal, and an unattended run has a limit on revocations, because an export can be cut short.
