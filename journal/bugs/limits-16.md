# limits-16: typing clients make a relay exceed its bandwidth limit

Status: fixed

Found by a model tester of relay. It sent 106 to 111%.

**Cause.** Only cells were charged.

**Fix.** Every record is charged whole, with its TLS overhead. Headers and control frames never wait, and are paid for afterwards. They take
at most 45% of the limit, so that cells still move if heartbeats alone exceed it.

**Tests.** The simulator's `bandwidth_limit::headers_and_control_frames_count`, which gives 107% without the fix.

**Reruns.** `relay/bandwidth_limit_overhead.py`: 100%.

**Cost.** Cells got 91% of the limit in that run.
