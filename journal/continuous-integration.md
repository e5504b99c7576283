# Continuous integration

**Problem.** `.ci/run` took 19 minutes on 32 CPUs, and had refused two submissions because of tests that fail under load. It ran its stages one after another, and `cargo test` runs one binary at a time. Several checks also passed whatever their result.

All figures are single runs on one machine with 32 CPUs. Those marked *busy* ran beside other builds, at a load average of 50 to 200, so trust their CPU time and not their duration.

## Where the time went

| Work | Sum of durations | CPU time | Longest item |
|---|---|---|---|
| Cold build, *busy* | | 2,990 s | SQLite's C file, then the controller's test binary with 255 s of CPU |
| 967 tests outside the simulator, *busy* | 4,200 s | 1,100 s | 63 s |
| 352 simulator tests, *busy* | 1,400 s | 970 s | 70 s of CPU |
| 18 promise scenarios, *busy* | 1,310 s | 550 s | 189 s |
| `starvation.toml`, *busy* | 281 s | 48 s | 253 s |

So everything after the build mostly waits. A test with real processes uses a quarter of a CPU.

## Changes

| Change | Gain by itself |
|---|---|
| Nextest, with one queue for all binaries | The 967 tests took 151 s with 40 at once, *busy*. With `cargo test`, each binary waits for its own longest test, and those of the six largest add up to about 290 s |
| `starvation.toml`'s link case runs beside the other stages | Its 251 s leave the critical path |
| The lints run beside the build | Their 104 s leave the critical path |
| The known issues and the starved relay run beside the promises, on other CPUs | Their 106 s leave the critical path |
| Load-sensitive tests run on four reserved CPUs instead of locking the machine | About 170 s, which is their summed duration on a busy machine |
| Macros and build scripts are not optimized, SQLite has `opt-level = 1`, and the examples are only checked | 2,990 s of CPU fell to 2,410 s, *busy*. Dependencies fell from 1,136 to 699 s of rustc's time |
| Long tests start first, and simulator tests have the lowest priority | Not measured alone |
| A network namespace for each test | No time. It removes races for ports between processes |

**Result.** 458 s from a fresh clone on the idle machine, with 1,420 tests and 23 scenarios: the build 116 s, the tests 160 s and the promises 181 s. That run had six failures, all from changes of the product in the same hour and none from load. At a load average of 100 to 200 from other work, it took 1,123 s, and three promise scenarios and one test also missed deadlines.

## Options that were not taken

| Option | Reason |
|---|---|
| The promises beside the tests, which might save 100 s | They share the kernel's TCP memory, and `slow_path` failed in both runs beside other work: a new stream took up to 0.56 s before a fault, against a limit of 0.25 s |
| Virtual time for the tests that sleep 30 to 50 s | They wait for a kernel's or a proxy's timer in another process. Started first, they end long before the run does |
| Two workers for each relay in tests | It would test less, and the tests' CPU time is not the limit on 32 CPUs |
| `opt-level = 0` for the controller, whose four targets take 440 s of CPU | Its tests have deadlines with 40,000 names. Not tried |
| Pinning a client's path in fault tests | It needs a setting that only tests would use. A logged move now voids one attempt instead of four, and one fault of a promise scenario if it followed the fault |

## What nextest changed

A lock in a `static` no longer excludes anything. Three were in use: the machine lock, the slots of the fault scenarios and the lock of the two networks of 60 relays. Each has a rule in `.config/nextest.toml`, and stays for `cargo test`. `reserve_machine` asserts that its test is in the right group, because a filter by name fails silently after a rename. PostgreSQL servers, labs and the ports of `weir dev` were already private to a test or locked across processes.

## Two CPUs

No whole run was made there. By the sums above, one test per CPU and one scenario per two CPUs would take over 90 minutes. Four tests and two scenarios at once should take about 75. Four scenarios, two at a time, passed on two CPUs, and were as fast as alone. The restart storm needs four CPUs, and is reported as skipped with fewer.

## Failures and wrong guesses

- `[profile.dev.package."*"]` takes precedence over `build-override`, so macros cannot be exempted from it. The profile's own level is now the dependencies', and each workspace package is named.
- A background job of a script inherits an ignored SIGINT. The runner enables job control while it starts a stage. Left on, that printed a line for each finished job.
- `set -e` ended a failing shell function before `time` reported, so its stage had no duration. `.ci/test-stages` now has that case.
- The fault tests took a session's first path for a move. With two sessions in a client, that voided 9 attempts in one run, in which a bystander had been interrupted.
- Limits for rare races went wrong three times: see [failover-57](bugs/failover-57.md).

## Counts instead of single seeds

**Problem.** One more frame of six bytes on each link failed six of the simulator's 500 tests. Each asserted a property on one seed, or on a few. Run on more seeds, the code before that frame failed them just as often, so they had passed by chance, and each showed an open bug.

| Test | Seeds | Fail at 9119623e | With the frame | Limit | Every seed must |
|---|---|---|---|---|---|
| A download behind an aborted one's backlog, after the link fell from 50 to 0.5 Mbit/s, never pauses for 3 s | 60 | 31 | 24 | 36 | Pause under 12 s |
| A download after a handover to 700 ms takes under 30 s | 60 | 5 | 4 | 9 | Take under 45 s |
| A download at 700 ms leaves a relay with 2% loss, without BBR | 60 | 22 | 22 | 30 | Keep 3% of its rate |
| The same with BBR, unless it keeps half of its rate | 60 | 5 | 6 | 11 | Keep 3% of its rate |
| Twenty uploads behind one router get 60%, with keystroke p99 under 0.5 s | 30 | 11 | 8 | 15 | Get 50%, with p99 under 1 s |
| No stream waits 5 s after a crash at 128 kbit/s | 400 | 2 | 4 | 8 | Wait under 11 s |
| Scenarios that once exceeded their class's bound | 18 | 0 | 1 | 1 | Fail only by a delay |

The column for 9119623e is that commit with the day's first fixes, none of which touch rates. Each limit is about the 99th percentile of a binomial count at the mean of both columns. A limit may only fall.

Two more were converted later. Data leaves two intermittent paths within 5 s in all eight rounds: 33 of 180 seeds failed before a connector's silent links were kept, and 25 after, which is about 2% of the rounds. The test allows 8 of 192, and no end may stop reading for 5 s. Twenty downloads behind one router have 0 to 36 interruptions by seed, so the limit is on the mean of 16.

The handover has since been [fixed](bugs/handover-delay.md), and its limit is 1. A link beside CUBIC flows got under 0.15 of a flow's share in 3 of 72 trials, and in 3 of 186 after [its fixes](beside-tcp.md). Its test allowed none of 12, which a rate of 5.6% passes half of the time. It now allows 5 of 96, and a narrower range for the median.

The classes of known delays have limits too, over 1,200 random seeds and 64 that once failed. They had 15, 19 and 12 runs, and their limits are 19, 24 and 15. Exact sets of failing seeds had been pinned again in nine commits, once for one byte of gossip.

| Option | Verdict |
|---|---|
| Vary the change until the old seeds pass | It tests nothing, and the next change fails others |
| Fix the seven bugs first | The formats of the release were broken meanwhile |

## A fault of another connector

`endpoint_failures` failed once with 88 late reports, resumptions and resets. A client that wakes from a pause of 6 s reports an interruption for a millisecond, and its waiting opens go to the replica. The scenario then counted it among the clients of that replica, and the check expected a report from each of its streams, which all ran through the other connector. The deadlines now apply to the streams of the failed connector, and a scenario takes its path from the session with the most streams. A fault that meets no stream still fails the run.
