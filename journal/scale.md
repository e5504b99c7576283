# One relay at 30,000 circuits

**Decision.** One relay is tested at its target size on one machine, with clients inside the generator. That found two
storms which no smaller test had. 31,639 opens timed out until a handshake backlog got a share of the relay's time, and
spreading the standbys' rebuilds cut one relay's handshakes after a failure from 116,000 to 23,500. The cases of
`scripts/scale` are now in `scenarios/`: `busy-relay-faults`, `stalled-receivers` and `idle-cost`.

**Result: no stream is lost to a relay failure, and memory stays within its limits. Three targets are missed:** added
delay on other circuits during a failure, CPU per circuit built, and idle CPU with open streams. The figures are in
`docs/testing.md`.

Every figure is one run of `scripts/scale`, on a machine whose load average was 25 to 70 on 32 vCPUs from other work.
Counts and memory can be trusted; delays and CPU times are inflated by an unknown amount. No before-and-after pair below
was run alternately or under equal outside load.

## Handshakes starved in long rounds

15,000 clients started over 25 s, each with two circuits and two streams. With `--close-idle` that worked. With the
streams left open, and so a heartbeat per second on 10,000 links, it collapsed: 31,639 opens timed out, and one relay
destroyed 81,000 circuits for `timeout`. Its handshake queue held 735 entries after 4 s and 8,188 after 36 s.

A round ran four handshakes, however many ready links it had served first. The 3 s hop timeout then made clients build
again and dial other relays. Now a backlog gets a third of the time since the previous round (`handshake_quota.rs`).
The next run opened all 30,000 streams without an error. It also had a 40 s ramp, so the quota's own gain is not
isolated.

## The standby storm

Failover itself was fast: 19,192 streams resumed within 0.61 s of a SIGKILL. But the other relays then stayed saturated
for the remaining 45 s of the run, and added p99 on unaffected circuits was 5.0 s. One relay completed 116,000
handshakes where about 22,000 were needed, and the busiest relay's client links rose from about 1,330 to 2,300. Three
things fed each other:

1. All 40,000 sessions rebuilt a standby between 0.5 and 1 s after the failure.
2. A `busy` refusal of a standby penalized the relay, so clients left it as an entry, which cost a TLS handshake and new
   active circuits.
3. With five relays left, every standby shares a relay with its active circuit, and was rebuilt after 2, 4, 8 s and so
   on in search of a disjoint path.

Now standbys are spread over 10 s, a refused standby blames nobody, and the search waits for 60 s. The three changes
were measured only together. After a SIGSTOP the same relay completed 23,500 handshakes and refused none, and the storm
was over 12 s after the fault. Added p99 was 490 ms there, and 43 ms after a SIGKILL at a quieter moment. The target is
20 ms. The generator's own send delay had a p99 of 127 and 39 ms, so this machine cannot settle it.

The cost: for up to 10 s after a failure, a second one needs a whole build instead of one round trip.

The first attempt had five times the keystroke rate (10,000 a second) at a load average of 69. It was overloaded
before the fault, with a median round trip of 2 s, and lost 5,470 streams. It was not repeated after the fixes.

## Memory outside the budgets

- **glibc kept freed pages.** RSS stayed at 216 MiB after a peak of 224, and at 92 after 104. With `malloc_trim` once
  reservations have been below a quarter of their peak for 5 s, it fell from 98 to 33 MiB. A connector only falls from
  55 to 50 MiB; tables that keep their capacity are the likely reason.
- **Send buffers of application sockets** could grow to 4 MiB each. This was found by reading, and the unbounded case was
  not run. With `TCP_NOTSENT_LOWAT` at 64 KiB, 30,000 stalled uploads held 3.8 GiB in the kernel, service side included.
- **Not fixed: receive buffers of application sockets.** 30,000 downloads to paused clients reached the kernel's
  `tcp_mem` limit of 12 GiB. The relays' link sockets held 12 MiB and the services' buffers were fixed at 32 KiB, which
  leaves the connectors' autotuned receive buffers. A fixed `SO_RCVBUF` would cap throughput from a distant service, so
  it should follow the stream's window.

## Open

`credit.md` follows up on the receive buffers, the evictions, idle credit and the peer that never reads.

- With 30,000 backlogged circuits on 2,000 links, a saturated relay forwards only about 80 MB/s. The profile is flat,
  with no function above 7%, and thousands of lanes wait for link credit. So `stalled-service` had not settled after
  83 s and still had up to 71 MiB queued. Between 53 and 97 circuits per relay ended with `buffer_limit`.
- CPU per circuit is 161 µs in a burst and 192 µs at 1,300 a second, against a target of 102 to 126. The figure includes
  about a dozen forwarded cells, and X25519 alone is 86 µs here (`handshake-primitives.md`). It was not profiled.
- With open streams a relay idles at 24% of a core, against 6% without and a target of 15%. Links that carry a stream
  exchange a heartbeat every second instead of every 25 s.
- A relay reserves about 20 KiB of credit for each client link, so 10,000 idle links take 200 MiB of its budget.
- When the connectors were paused, clients kept building toward them: 100,000 circuits per relay ended with
  `site_offline` in 15 s.
- A peer that grants unlimited credit and never reads is covered only in the simulator. A paused connector is the
  nearest case here, and relays drop its links within seconds. A black hole was not run, only SIGSTOP.

## The whole topology on one machine

`examples/jorvik.toml` on loopback, with 4,000 clients, one connector per site, 60,400 streams and 0.43 Gbit/s. Killing
all five relays of one region interrupted 16,079 streams and lost none, both ends resumed within 0.47 s, and the history
check found nothing. The results of all hosts took 1.0 MB for 67,531 streams and 64,687 events. The busiest connector,
with 18,700 streams, reached 99% of a core, and keystrokes took 2 s at p99 in the 5 s after the ramp. Its CPU rose from
22% to 99% between 14,267 and 14,765 streams, and fell when the opens stopped. That is just past half of the 28,232
ephemeral ports, where Linux's `connect` has used every port of its preferred parity and scans them all on each call.
This was inferred from the threshold and not profiled. The example now has more connectors; the connector still calls
`connect` on its event loop.
