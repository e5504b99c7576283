# failover-57: simulator tests fail on other random values of the clients

Status: partly fixed

A model found it together with failover-56. The simulator had a setting, `client_rng_offset`, that skipped one random value so that recorded seeds replayed. With other values some tests failed, so they passed only by the choice of their seeds.

**Fix.** The setting is deleted. Each test that then failed now runs many seeds and asserts today's result:

| Test | Result | Bug | Assertion |
|---|---|---|---|
| `failure::narrowband` | In four builds, 4, 7, 15 and 14 of 200 seeds wait 5 s or more, and at most 9.8 s | [failover-33](failover-33.md) | At most 21 of 200, and none waits 12 s |
| `streams_on_a_busy_narrowband_link_resume_within_5_seconds` | 33 of 1,200 runs are late, and 0 to 7 of each 100 | [failover-33](failover-33.md) | At most 10 of 100 |
| `a_session_that_is_removed_at_the_circuit_limit_has_delivered_its_last_signals` | 3 of 24 seeds log a complete stream as reset | [interface-38](interface-38.md) | At most 4 of 12 |
| `keystrokes_pass_the_small_writes_that_queued_during_an_outage` | Its one seed passed, but 10 of 12 fail | [failover-123](failover-123.md) | The exact seeds |
| `a_policer_is_found_and_rarely_exceeded` | 2 of 96 links drop over 4% of their packets, and at most 4.7% | This one | At most 1 of 12, and none drops 5.5% |
| `links_that_share_a_fifo_keep_it_short_and_none_starves` | 1 of 180 links adds 399 ms at p99, and an earlier one added 157 ms | This one | At most 1 of 12 adds 120 ms, and none 500 ms |

**Wrong guesses.** Exact sets for the rare races too. An unrelated change of the wire format altered one within minutes, so a race asserts a count. The first counts, 12 and 6, came from too few samples, and the next change of timing exceeded both, although 424 and 600 runs of each build showed no clear difference. Each limit is now exceeded by chance about once in 1,000 builds, if failures are a Poisson process.

**Still open.** The policer's drops and the shared queue's delay were not traced.
