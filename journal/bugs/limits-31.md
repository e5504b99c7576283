# limits-31: frequent small writes that fill a link delay keystrokes

Status: fixed

**Found by.** A model tester of the core.

**Symptom.** Without a fault, 12 streams that write 200 bytes every 20 ms over 512 kbit/s delay their client's keystrokes by 7 to 29 s. At 256 kbit/s, streams are interrupted and opens time out.
On a site's slow link, other clients are delayed too.

**Cause.** Writes of up to 256 bytes are exempt from the session's limits on the interactive lane, which nothing paces.

**Failed attempt.** A write's cost rose by its size for each 100 ms of queueing delay, and a stream that exceeded its allowance stayed on the paced lanes for 10 s.
On real processes, keystrokes then waited 1.3 to 3.3 s, but requests still took 7 to 17 s, and a run on a site's link had 26 interruptions where it had none before. It was left out.

**Fix.** The sender [paces the interactive lane](../lanes.md) by its queueing delay.

**Test.** `lanes::keystrokes_pass_small_writes_that_fill_the_link`.
