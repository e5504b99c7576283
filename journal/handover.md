# Handing a connector's streams to a new process

## Problem

A connector's restart reset every stream that outlasted its drain: 8,104 of 8,104 when a site's two connectors were upgraded in turn. A replica cannot help, because a stream's socket to its service is in the process. Leases had already made a session independent of its circuits, so only the state and the sockets had to move.

## Design

**What moves.** Offsets, credit, the channels' logs, unsent and undelivered bytes, the token, and the age of an outage. Timers, windows, lanes and estimates start anew, as after any outage. The types in `endpoint/snapshot.rs` are the format, and the conversions destructure the engine's structs exhaustively, so a new field does not compile until it is stored or declared derived. The logs hold encoded signals, so a snapshot is tied to its protocol version.

**How the process is replaced.** Only the chosen option was built. The others were rejected by reasoning, and have no numbers.

| Option | Why not |
|---|---|
| `exec` in place, after a trial run of the new binary | The simplest, and it keeps the process id. But start, directory load and dials fall inside the pause, relays report the connector as lost, and a crash after the trial has no way back |
| systemd's descriptor store, on `systemctl restart` | The old process is gone before the new one has proved anything, and SIGTERM does not say whether a start follows |
| A child takes over, and tells systemd `MAINPID=` | Any other supervisor, and a container, takes the old process's exit for the connector's and loses every stream |
| A child takes over, and the first process stays as a monitor | Chosen. It needs nothing from the supervisor. It costs one idle process, and SIGSTOP and `/proc` need the other id |

**The standby.** The successor attaches to its predecessor's relays before anything stops. A relay gives new circuits to a connector's newest link, so those wait in the standby's handshake queue, and fall back to the old link if it dies. No relay ever loses the connector, so the reset rule needs no exception and the client has no code for upgrades. The announcement is a close reason, which keeps clients from blaming the last relay.

**The announcement** was at first only the old process's `Close`. On a saturated network at full size, 35% of the clients instead learned of a
failed link, up to 6 s later, and the keystroke p99 was 16 s. A `Close` follows the data that its socket holds, and is discarded with that
if the process exits with unread input. The successor's links are empty, so it now tells each relay too, which closes the earlier links.
With every `Close` lost in the simulator, the longest keystroke fell from 456 ms to under 8 times the median of 18 ms.

**Exactly once.** Capturing changes nothing, and the successor does no I/O on a socket before it has `Commit`. The predecessor holds all its workers' locks from before the capture, and after writing `Commit` never runs one again. A failed write cannot have delivered the frame, so it may continue. Nothing is on disk that a later process could read again. Each socket has a linger time of zero, so whichever process closes it last resets it.

**A revocation.** The successor does not take over with an older directory than the predecessor's, and enforces its own if that is newer.

**Pending connects.** The service has been given no byte, so the successor connects again. Waiting for them would add their timeout to everyone's pause. The service may see one empty connection, as it may for a withdrawn open.

**UDP flows.** The first version reset them, since the next datagram starts a new flow. A model tester found two faults in that. A flow that only receives, as RTP video does, sends no next datagram. And the new flow had another source port. Now the socket moves too, with the two datagrams that the stream may have carried in part. Whole datagrams that wait in memory are dropped, as they would be after 50 ms.

**A SIGHUP during the upgrade** was applied and logged by the old process only, after the new one had read the file. The old one now passes it on.

**`reload` and `restart`.** Adding a service should not break every circuit, so `reload` replaces the process only if the binary or a fixed setting has changed. `restart` stays a stop and a start, which a changed unit needs.

## The storm of handshakes

Circuits now [survive the upgrade](circuit-transfer.md). This section describes what happens to those that do not.

Moving 10,000 sockets and their state takes 70 to 140 ms. The pause that users see is the new circuits: every session loses all of its own at once, and the first version rebuilt them all at once. A session that is not in use now waits a random part of 2.25 s, unless it is used meanwhile or has the shortest lease.

All runs have 10,100 streams, 100 of them with keystrokes, six relays and one connector, on three vCPUs of a busy host, in the `quick` profile. The figure is the p99 of the keystrokes sent in the 5 s from the command. None lost a stream.

| Clients | All at once | Idle ones spread |
|---|---|---|
| 1,000, with a CPU of their own; alternate runs | 0.89, 1.10, 1.12 s | 0.30, 0.39, 0.34 s |
| The same with 600 stalled and 4 running downloads | Not run | 0.60 s |
| The same with two replicas, upgraded in turn | Not run | 0.68 s |
| 2,000, with a CPU of their own | Not run | 2.57, 1.45 s |
| 2,000, sharing all three | 2.56 s | 3.21 s; 2.28 s if the delay counts from the dated failure |

The spread first looked like a loss, in the last row. There one thread does the handshakes of all 2,000 clients, and it was itself up to 2.6 s late with its keystrokes, so the runs cannot tell the designs apart. The cost of the spread is that what a service pushes to an idle stream waits up to 2.25 s longer.

With 2,000 clients on an idle machine of 32 cores, the p99 was 0.47, 0.63 and 0.79 s, in alternate runs with the build before the successor's announcement, which had 0.46, 0.51 and 0.80 s.
On three shared vCPUs that earlier build had 0.91 and 2.43 s. All three were full for 4 s, since each session builds two circuits at about 2.5 ms of CPU each, of which the connector has a sixth.

Not built: the last relay could keep a circuit's first three hops, so that the client extends it again. That saves three handshakes and round trips of four, but cells of the old fourth
layer are still in flight on each lane, and would need a boundary.

## Failures

| Case | Result |
|---|---|
| Either process killed at each of the 8 messages, under mixed load | No wrong byte or false EOF. A successor's death before `Commit` loses nothing, and every other case resets within 1.6 s |
| The successor stops while it reads the snapshots | A pause of 5.6 s, and no loss |
| It never answers | No pause, and an error after 30 s |
| The previous release as the new binary | It does not know the subcommand, and exits. With an environment variable instead, it would have started as a second connector and ended every session |
| Three commands at once | Three upgrades in turn, since the control socket is handed over too |
| 1,500 simulator seeds with upgrades among their other faults | No violation |

`scripts/check-systemd` runs the shipped unit under systemd 252, as process 1 of its own namespaces, with only `LimitNOFILE` lowered to the machine's limit.
Two `systemctl reload`s with a replaced binary, and one with a broken binary, lost none of 1,022 streams. The main process stayed the same, and the unit stopped cleanly.

**The announcement still lost a race.** At full size, 29 and 31% of an upgrade's interruptions were `connector_link_lost`. The old process closes all its sockets at once, and the end
of a bulk connection, or a reset, can reach a relay before either announcement. A relay now also takes a closed link for a restart if its connector had opened a later one while it
still answered, which only a standby does. The simulator shows that race and its fix. The full size has not shown that it was the only cause. Keeping the old sockets open for a while
was not built, since the process would also hold its services' sockets.
