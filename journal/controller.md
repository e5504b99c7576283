# The controller

The problem: enroll and revoke 40,000 technicians with no single point of failure, and never let a revoked identity back in, even when the controller returns with an old or empty database. It is not the hot path, so the aim was few mechanisms. The alternatives below were rejected by reasoning unless a number is given.

## Storage

One set of queries runs on SQLite and PostgreSQL through sqlx's `Any` driver. Every write starts by updating one row, which is a global lock on both. A token race then has one winner with no retry loop and no dependence on isolation levels. The cost is that writes are serial, and that a frozen replica holds the lock until PostgreSQL's idle timeout of 10 s. Only four enrollments or renewals may queue for the lock, so a renewal storm cannot delay a revocation.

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
