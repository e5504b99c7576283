# failover-57: simulator tests fail on other random values of the clients

Status: open

A model found it together with failover-56. With `Topology::client_rng_offset` at 0, `no_stream_waits_5_s_for_data` waited 10.2 s on seed
123, `scenarios_that_once_failed_keep_every_promise` had an interruption above 5 s, and
`links_that_share_a_fifo_keep_it_short_and_none_starves` added 157 ms at p99. In an earlier run,
`a_short_request_does_not_wait_for_its_clients_long_turn` failed instead; it passed after the fix of limits-20.

**Cause.** Not traced. Another offset is in effect another seed.

**Fix.** None was tried.

**Tests.** `failure::narrowband::known_issues` runs the first case on up to 200 seeds, and prints its result.

**Reruns.** Seed 123 passes now. Among the first 200, another waits 6.2 s, and with the default offset one waits 5.9 s, so this case is probably [failover-33](failover-33.md). The other cases were not rerun.

**Cost.** None.
