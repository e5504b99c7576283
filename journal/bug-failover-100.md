# failover-100: a client that stops during a rebuild leaves the service's connection open

Status: open

Found by a model tester of the client's fixes. The fix of [failover-97](bug-failover-97.md) caused it.

**How it showed.** If relays failed 0.2 s before the end of the client's drain, the service was reset 7 to 70.5 s after SIGTERM instead of within 3.6 s, in 7 of 7 runs.

**Cause.** The shutdown waits for no session in an outage, even if a new circuit would be ready within its 1 s.

**No fix was tried.** A candidate is to keep the wait if the shutdown itself has reset a live stream. The earlier fix stays: its bug showed at every lost connector, and this one needs a fault within the last second of a drain.

**Test.** `open_cases.py case=client_stop` of tests/known-issues is an expected failure. It passes with `dead=0`, and before that fix.
