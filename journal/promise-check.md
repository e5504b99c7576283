# The independent check of the promises

A model that wrote none of the code listed the promises of the brief and of [docs/promises.md](../docs/promises.md), and checked them on real processes: first at a4364f9b, then after each redesign, and last at ea16cbcb and 70b4e880.

**Result.** No run had a wrong byte, a false EOF, a duplicate connection or a wrong admission. One race lost confirmed enrollments, and is fixed. Four misses of the 5 s deadline are open.

All runs used `quick` builds in their own namespaces, on 6 to 12 CPUs of a machine that was also compiling and testing. Those CPUs were often saturated.

## Promises and cases

`scripts/check-promises` has 30 scenarios. The further cases were scripts outside the repository, most of them on its recorder and checks.

| Promise | Further cases |
|---|---|
| Bytes arrive in order, unmodified and once, and both ends report a break with true offsets within 5 s | Clients that are idle for 35 s lose a relay of the active or the standby path. Video crosses 80 ms with 3% loss. The RTT rises to 4 s, and then the address changes. A relay hangs behind another program's queue |
| Streams survive within their lease | Sets of hosts stall for up to 12 s, or all stutter. A minority of the relays is cut off with the client. Each proxy of a PAC file fails |
| With fewer than three relays, streams are reset within 5 s | All but one or two relays are killed or paused |
| A connector's upgrade loses no stream | Clients are offline or asleep, a relay or the controller is down, or six upgrades follow each other. Also through the TUN device |
| Nodes stay within their buffer limits | Stalled readers fill budgets of 2 to 4 MiB, through failures and upgrades |
| A full disk stops neither streams nor a revocation | The state directory of every relay, connector and client is full |
| A datagram arrives whole, in order and at most once, and its flow keeps its source port | Six numbered flows through a forward, SOCKS5 and the TUN device, through 13 faults and a denial |
| Only the policy admits, the most specific service decides, and a client stores only its own services | Random names, wildcards, subnets and groups against a model, with old disks, restorations, expiring grants and no controller |
| A confirmed change survives, and roles hold | Four writers use the JSON API while replicas, PostgreSQL and relays fail. Restorations from an old dump and from `network-key` follow |
| The access record has each stream, or a gap | It is compared with the connector's log through upgrades and a controller's death. A spool file is altered |
| The state, settings and commands of de75b2e keep working | Its upgrade with 320 identities, on SQLite and PostgreSQL, in the documented, the reverse and a random order, and then its backup's restoration |

## Counts

| Check | Commit | Passed | Recorded |
|---|---|---|---|
| `scripts/check-promises`, seed 2394624534 | a4364f9b | 28 of 30. Both degradation scenarios missed deadlines, and passed with spare CPU | 56,551 streams, 15.2 GB, 253 faults |
| Seed 1772514167 | 6512c6c7 | 30 of 30 | 66,736 streams, 16.7 GB |
| Seed 3126864112 | ea16cbcb | **28 of 30**: the first two open findings | 77,057 streams, 17.9 GB |
| Seed 3909005096 | 70b4e880 | **29 of 30**: the fourth open finding | 76,370 streams, 17.7 GB |
| Further scenarios with streams | 6512c6c7 | 16 of 16, and the lossy and the slowing link twice each | 38,762 streams and 11.9 GB in the 16 |
| Eleven of those, and `full_relays` with eight workers | 70b4e880 | 12 of 12 | |
| UDP, services, the API, `init`, the TUN helper and the spool | ea16cbcb | 8 of 8 | 30,442 datagrams, 4,280 opens, 719 confirmed changes |
| The upgrade from de75b2e | a4364f9b, ea16cbcb, 70b4e880 | 4 of 4, 4 of 4, 2 of 2 | One more run ended before its upgrade, when an admin command of de75b2e aborted at exit |
| The regression cases, with the replacements below | ea16cbcb | 208 of 210. The two others exceeded their script's timeout on saturated CPUs, and held when repeated | failover-27 takes 16 minutes, and ran only at a4364f9b |

## Findings

| Finding | State |
|---|---|
| A restored controller had the relays truncate their logs, which lost confirmed enrollments in 11 of 48 runs, and in 2 of 20 at a4364f9b | [Fixed](bugs/upload-race.md): 0 of 64 |
| [A break just after an outage](#a-break-just-after-an-outage) is reported late | Open |
| [One silent connection](#one-silent-connection) of a client's link pauses uploads for over 5 s | Open |
| [Behind another program's queue](#behind-another-programs-queue), a steady stream waits for over 5 s | Open |
| In `brief_stalls`, two outages of 2 to 3 s were 1.6 s apart. Keystrokes resumed as the second ended, and paused again until 5.1 to 5.8 s after its start | Open. Seen in 1 of 5 runs, and the cause is not established |
| An open that had sent nothing logged `stream_resumed` when its session's lease ended, although the client was still offline | Seen once |
| After SIGKILL of `weir-monitor`, the connector keeps its ports for some milliseconds, so an immediate restart fails | 2 of 6 restarts, and none after a wait of 0.5 s |

Some failures on saturated CPUs were not traced. A run of the history checker with 2% loss and overlapping faults had three requests of over 6 s, a drain of 14 s instead of 8, and one more `stream_reset` in a log than in its counter. limits-3 missed its share and limits-4 timed out in an intermediate run, and both held in the last. One connect through the TUN device failed with `ENETUNREACH` in the case that kills its helper and client, and six further runs had none.

A second run of two guards at ea16cbcb failed on starved CPUs: `large_counts` timed out, and `random_faults` had 78 violations. Its log was deleted unread, so their kind is unknown. It held in three further runs at 70b4e880. Six runs that shared two CPUs each had 73 to 94 violations, all from streams that were unfinished at the script's timeout, and no wrong byte.

The fix for [a partition's minority](leases.md#the-minority-of-a-partition) was confirmed: a4364f9b lost 40 streams in that case, and later builds none.

### A break just after an outage

Reproduction: in `roaming`, repeat the 13 s outage and then the address change, which follows it by 1.7 s. Seed 3126864112 has that order.

| Commit | Changes of address | Reports after over 4 s |
|---|---|---|
| a4364f9b | 16 | None. The slowest took 3.5 s |
| 6512c6c7 | 8 | 5.8 s |
| ea16cbcb | 9 | 4.3 and 5.3 s |

The usual time is 1.8 s. In both late cases the session had moved to another entry link as the outage ended, and that link was found silent 3.5 to 4 s after the other one. Data already flowed on a new circuit, 3.8 and 4.2 s after the change, and no stream was lost. The cause is not established, and these runs cannot exclude a regression since a4364f9b. The longer timeout after a slow dial was a wrong guess, since one of the two links was older than the outage.

### One silent connection

Reproduction: `cut_connections`, with connection 1 of link 0. Once, uploads paused for 6.7 s and neither end reported a break. In 24 further cuts on each build, with saturated CPUs, the longest pause was 4.8 s at a4364f9b, 4.5 s at 6512c6c7 and 5.0 s at ea16cbcb. So the margin was as small before. The cause is not established.

### Behind another program's queue

Reproduction: a CUBIC download keeps 250 to 500 ms of queue on a link of 9.6 Mbit/s, three streams of 100 kB/s share it, and a relay hangs eight times.

| Commit | Runs | Slowest report | Longest pause of keystrokes | Longest wait of those streams in each run |
|---|---|---|---|---|
| 6512c6c7 | 3 | 2.7 s | 2.5 s | 4.3, 5.5 and 6.0 s |
| ea16cbcb | 4 | 4.1 s | 1.0 s | 2.9, 5.8, 6.0 and 7.3 s |

One of those waits had no fault.

## The regression cases of 0.2.0

Unedited, 196 of the 211 cases held at a4364f9b. The others:

| Cases | Cause | Replacement |
|---|---|---|
| state-1, state-3, state-18 | Documented: a recovery needs `admin recover`, and a lone controller `skip-catch-up` | The same, with that step |
| state-4, state-5 | Documented: the table `invitations` is unused | The same precondition, read from `audit_log` |
| state-8, interface-11, the upgrade guard | Documented: protocol 3 links to no older node | Four of seven relays are upgraded, and both versions keep running. `status` must call a site offline exactly while an upgraded laptop cannot reach it |
| access-5 | The same | **Weaker.** Old relays and an old connector serve a revoked old laptop until their upgrade. They must not show as `ok`, and must refuse it afterwards, even without a controller |
| data-12 | Documented: a connection that is reset before its owner is known is refused. 224 of 300 arrived | With `allow_other_users`, 300 of 300 |
| failover-27 | Documented: a service connection waits as long as TCP does | A reset within 900 to 1,000 s. It came after 938 s |
| The history checker | Documented: leases and their reasons | A lease of 68 s, within which a paused connector may lose no stream |
| data-13 | The harness: its `shutdown` fails if the reset has already arrived | It ignores that error |
| limits-2 | Saturated CPUs: 9 of 1,610 streams were interrupted | None. It held twice alone |
| failover-24 | The product's [known limit](bugs/failover-24.md) | None. It failed in 2 of 4 further runs, and so did de75b2e |

## Changes of tests

| Change | Verdict |
|---|---|
| a4364f9b, a client's second session | Needed, but it checks no deadline of that session's report or reset. A copy that checks them passed |
| 0ca86257, the parking test's load | As strict: more live streams, under the same bound on evictions |
| 7de30191, the wait between outages | As strict for each fault. It no longer puts a second outage within the first one's deadline |
| b21c18c4, the generator's query of a path | As strict, since it drops no keystroke. Figures of saturated generators do not compare across it |
| 509b2793, the wait for stopped threads | As strict. A lookup that a process has read just before it stops still waits for the resolver's retry |
| The pinned seeds of open bugs | 42318 and 530032276 now fail, and 19610 and 540013934 pass, by timing and not by a fix. On 2,000 fresh seeds none fails before or after, and 26 and 27 runs show a known issue |

## Not covered

- Separate machines, the full size, tampered cells, power loss, Windows and macOS.
- Single sign-on, SCIM, the console, NTLM and Kerberos, packages and systemd.
- The default lease's full 15 minutes, and the eviction of parked sessions.
- Delay and throughput, beyond the deadlines and shares of the scenarios.
- At 70b4e880, which adds two small fixes to ea16cbcb: the regression cases, and the further cases that the table of counts does not list.

## The final check of 0.4.0

A model that wrote none of Weir ran a2942be6 as separate processes, each in its own network namespace, with a new load generator and checker. Sixteen parallel scenarios on ten saturated CPUs had 507 faults and 25,968 streams (11.3 GB) through forwards, SOCKS5, CONNECT, plain HTTP, `weir connect` and the TUN device, beside UDP flows. Nodes were killed, paused, cut off, drained, upgraded and restarted with old or empty disks, singly and three at a time. The checker detected all 11 faults that were planted in a record.

| Promise | Checked | Verdict |
|---|---|---|
| Right bytes, at most once; EOF only after a FIN; data before a reset | 40,086 directions; 30,442 EOFs; 3,380 resets | Held |
| `confirmed_offset`; the status of `weir connect` | 66,994; 3,104 | Held |
| Both ends report a relay's failure within 5 s; an endpoint's outage | 604 streams, 72 of them at 700 ms; 664 | Held: at most 4.07 s; 4.13 s |
| Resets within 5 s with no path; after a connector's kill; leases of 5 and 10 s | 324; 130; 24 ends | Held: at most 4.45 s; 4.30 s; on time. **Broken** at 3 of the 130, by hang-before-kill |
| Other circuits keep running; a drain interrupts nothing | 151; 288 streams | Held |
| No stream is lost without its endpoint, its access or its lease | 20,043 | **Broken** for 57, all by the triggers of history-12, -13 and -14 |
| An application gets an error within 5 s of its client's outage | 3 | **Broken** (lease-no-error) |
| No open, byte, FIN or reset waits 5 s | 50,276 | **Broken** in two incidents, below |
| Datagrams arrive whole, once and in order; a flow keeps its source port | 177,002 | Whole and once. **Broken**: a replica that resumed after 35 s sent old datagrams behind newer ones in 3 flows, and history-12 to -14 changed 14 ports |
| Revocation and group changes, also through old disks | 120 ends; 2,971 later opens | Held: at most 0.25 s, and none admitted |
| Confirmed changes outlast replicas, old and lost databases (SQLite, PostgreSQL) | 544 commands; 516 listings | Held |
| The access record has each stream or a gap, and its bytes | 20,048; 11,270 | Held. 932 streams lay in gaps, about 880 of them after a database's restoration or loss |
| Buffer limits; fair shares; `bandwidth_limit` | 33,196 samples; 13; 12 | Held: at most 87% of a limit; at least 88% of a share; 80 to 99%. With no spare CPU, a run at c0483671 had shares of 33% |
| The documented upgrade from a4364f9b, under load and with its stored state | 2 networks, and 1 partly upgraded under random faults | Held: only the laptops' own restarts cost streams, and tokens, revocations and the audit log stayed |

Neither incident repeated on less loaded CPUs, and neither cause is established:

- After an outage of 14 s, a client's streams resumed at once, and then its uploads paused for 8.2 s with no report, until it reached another entry relay. It resembles [one silent connection](#one-silent-connection). 66 further such outages had no wait over 5 s.
- On full relays of 4 MiB, two streams of a client that had been paused for 8 s stayed interrupted for 63 s more, of which 30 s followed the flood's end. They then completed. Three further runs had none.

At c0483671 the check also found that the HTTP proxy adds the chunked coding to a response that ends with its connection, against the manual of that commit, and that a controller logged the database driver's warnings without `event`. The latter did not recur at a2942be6.

Not checked: separate machines, the full size, power loss, Windows and macOS; tampered cells; links of 2 Mbit/s or less and shared queues; access networks' proxies, DNS and other local users; resets before an accept, and the timeouts for unread data; eviction and the full 15-minute lease; resident memory; single sign-on, SCIM, the console and packages.
