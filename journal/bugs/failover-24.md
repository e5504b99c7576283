# failover-24: behind a policer, a client's own download interrupts its streams

Status: partly fixed

Found by a model tester of transport.

**Cause.** A bulk connection counted as dead 2 s after its oldest record was sent, although its backlog was still arriving. The resets were those of [failover-1](failover-1.md).

**Fix.** That timer starts again while records of the same flight arrive, and grows to 10 s once a record has needed TCP's timeouts. It closes the link as silent, so the
connector does not take the client for dead.

**Still open.** The policer can starve a whole link for over 1.7 s, which must be reported like a hung relay. The streams then resume.

**Failed attempt.** Timing a record's delivery by its report included the report's own delay, and a dead connection then outlasted the 5 s of its test.

**Tests.** `a_connection_is_stalled_only_if_its_backlog_stops_arriving`, written after the fix. `known_issues::a_policer_that_starts_during_a_download_interrupts_no_stream` shows the rest. `the_interruptions_behind_a_policer_lose_no_stream` checks that they are harmless.

**Rerun.** `transport/throttle_breaks_streams.py`: 0 and 2 interruptions, where it had 6 and 10. At 128 kbit/s with 16 clients there are 74, and 44 behind Squid, but no reset.

**Cost.** A dead bulk connection of a lossy link can take 10 s to close it. Sessions with a standby move sooner.
