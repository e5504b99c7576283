# regression-3: what a program writes just before its reset is lost

Status: open, as a limit

Found by a model tester.

**How it shows.** A program connects to a forward, writes, and resets before the client has accepted. On a loaded machine 272 of 300 such lines arrived, and 300 over plain TCP.

**Cause.** The reset removes the program's socket from the kernel's table, and the accepted socket says nothing of its peer's user. Delivering the data would let every local user send as the technician ([data-34](data-34.md)).

**An attempt,** on Linux 7.3. An unprivileged listener accepted a connection that its own user, and then another, had opened, written to and reset.

| The listener's means | Result |
|---|---|
| `SO_PEERCRED` of the accepted socket | No user, for both |
| The notices of destroyed sockets from `sock_diag` | User 0 and inode 0, for both |
| `TCP_TX_DELAY`, `SO_MAX_PACING_RATE` or `TCP_DEFER_ACCEPT`, to delay the handshake until a lookup | `connect` returned within 0.11 ms with each |
| A socket filter, to drop the SYN or the reset | `SO_ATTACH_FILTER` was refused with `EPERM` |

**Other options,** which a model rejected by reasoning and did not build:

| Option | Why not |
|---|---|
| Let no handshake finish until the owner is known | An unprivileged listener can only drop a SYN, which delays every connection by a second |
| A zero window in the SYN-ACK | The reset then discards the data in the program's own buffer |
| Trust an unknown owner while no other user has a process | The rule before data-34. A daemon, or a process that has exited, passed it |
| A hook on the sender's side | It needs `CAP_BPF` |

So the owner's connection and another user's look the same, and one rule must serve both. Refusing is the safe one, and TCP promises nothing for data before a reset.

**Test.** `interfaces::guards::connection_whose_owner_is_unknown_is_refused` asserts the refusal, and `known_issues::request_that_precedes_a_reset_in_the_backlog_arrives` beside it is expected to fail.
