# data-35: a reset never reaches a cdf109b endpoint whose application is not reading

Status: fixed

**Found by.** A model tester of the fix for [data-13](data-13.md), which caused it.

**Symptom.** An application behind a new endpoint wrote until it blocked, and reset. The far application, behind a cdf109b endpoint, was still blocked in its write after 75 s, and both ends kept the stream.

**Cause.** The flush timeout had moved from the sender to the receiver. A cdf109b receiver has none, so a mixed pair had none.

**Fix.** A receiver answers `Flush` with the new signal `FlushAck`, which cdf109b skips. Until that arrives, the sender applies the receiver's rule to confirmations: 30 s without one, plus three times the longest recent pause. Time does not count while the stream is opening, its session has an outage, or data is unsent. An unconditional timeout at the sender would have cut the readers that only the receiver knows to be slow or rate-limited.

**Conflict.** cdf109b's 2 s would be prompter, but the sender sees the same thing, no confirmation for 11 s, from a reader of 10 kB/s and from an application that never reads. The data has priority: see [data-37](data-37.md).

**Test.** `sender_times_out_a_flush_without_a_flush_ack` failed before the fix. The other tests in `stream::flush`, and `the_timeout_of_the_receiver_replaces_that_of_the_sender` in the simulator, check when the timeout must not expire.

**Rerun.** `flush_cases.py`, also with `sender=application old_roles=connector`: the write fails and both ends log the reset after 30.2 and 30.1 s. The script allows 10 s, so it still reports a failure. With `mode=duplex old_roles=client` all 250,000 bytes arrive. A cdf109b sender resets a new receiver after 2.0 s, as before.

**Cost.** One signal for each flush. A cdf109b receiver loses the remaining data if it confirms nothing for 30 s, even when its `rate_limit` is the cause. Speed was not measured.
