# Dating a request

A replica that resumes after a pause finds requests whose callers have given up, repeated them elsewhere, and since undone them. Only `weir admin` dated its request before the pause. The JSON API, the console, SCIM, the key commands and a renewal's groups did not.

A caller sends its request after the TLS handshake, so the log's version from before the handshake precedes every later command. A write that changes something newer is refused, and only a caller that still waits repeats it.

## False refusals

That version can also precede an earlier command that this replica has not read yet, or a provider's parallel request. `weir admin` repeats by itself, and other clients may not.

| Option | Result |
|---|---|
| Read the database before each handshake | Exact for earlier commands, but anonymous connections would use the pool, and parallel requests still collide. Not built |
| Skip the check for the first 5 s, as SCIM did | Misses a caller with a timeout of 2 s |
| Skip it for 1 s | Chosen. The other write's version, which is a time, must be within that second too, because a paused virtual machine's own clock stops |

## Reused connections

| Option | Result |
|---|---|
| Date a request by the previous response | The design that failed: an idle period made a deactivation look old ([identity-8](bugs/identity-8.md)) |
| Advance the date while the connection is idle | A resumed host gets the old request only after it has advanced the date |
| Close idle connections after 2 s | False refusals remain within those 2 s, and the close races a request that clients do not repeat. Not built |
| One request for each connection | Chosen |

With one release build on three loaded vCPUs, a Python client looked up and created 500 users, three times each way in turn. A user took 2.2, 2.5 and 3.0 ms on one connection, and 7.7, 7.8 and 9.9 ms with a connection for each request, the client's handshakes included.

A later run looked for a way back to that speed: 1,000 users, six times, on three vCPUs at a load average of 70 to 90. A user took 11.9 to 14.3 ms, of which the two handshakes were 5.9 to 7.5, the look-up 0.9 to 1.2 and the creation 4.8 to 6.0. RSA added about 1 ms over P-256. The controller's profile was flat: apart from context switches, no function had over 4%. So only fewer handshakes would help, and none of these was built:

| Option | Why not |
|---|---|
| Keep a connection after an empty look-up, or during a run of creations | The server cannot choose the next request. A pool can leave that connection idle and then use it for a deactivation, which is identity-8 again |
| In a conflict, redirect with 307, or close without a response | A client that repeats no `PATCH` by itself delays the deactivation until its next cycle |
| In a conflict, send `100 Continue` and wait for TCP's acknowledgement | It shows an open socket, and not a caller that still waits |

## What has no version of its own

| Write | Its date |
|---|---|
| A SCIM removal that finds nothing | It stores the resource unchanged, and the snapshot derives a write version from that. No format changes, and a merge sees no change |
| A key command | The two key indexes at the request's start |
| A renewal's groups | The version before the provider was asked. After a later change of the groups, the device renews again |

The console on `console_listen` has no handshake, so its request is dated when the connection is accepted, and a pause before that goes unnoticed.
