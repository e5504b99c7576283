# When to repeat a rejected proxy password

**Problem.** An idle client with an outdated password sent it 58 times in 60 s, four of them in the first second. Links, region
measurements and the controller's client each had their own retry timer. A proxy that checks a directory locks the account after 3 to 10.

**Constraint.** Active Directory resets its count only after a quiet period that starts at the *last* failure, commonly 10 to 30 minutes.
So a limit on the rate is not enough: a threshold of 3 permits two failures, and then none for 30 minutes.

| Option | Failures in the first 30 minutes | Why not |
|---|---|---|
| Exponential backoff from 1 s (computed) | 11 | Every gap is shorter than the reset period |
| Never repeat | 1 | A restart of the login backend stops an unattended connector for good |
| A record in each process | 1 or 2 for each `weir connect` | Three ssh sessions lock the account |
| Let `doctor` retry | One for each run | People run it repeatedly just when something is wrong |
| **Repeat after 30 s, then every 31 minutes, with a record in the state directory** | 2 (measured over 60 s: at 0 and 35.8 s) | Chosen |

**What else was needed.**
- The first requests leave together, before any answer. So one request at a time carries the password. A proxy that connects to a dead
  relay answers after many seconds, which would block all dials, so an unanswered request delays the next by only 1 s, or 4 s for a new password.
- A dial that the direct route wins cancels its CONNECT, and the proxy counts that failure all the same. A separate task reads the reply.
- Tinyproxy answered a wrong password with 401 until its pull request 549.

**Slow rejections**, measured with a mock proxy and a real client:

| Case | First version | Change | Now |
|---|---|---|---|
| The backend is down for 3 s, and rejects after 2 s | Three overlapping requests counted separately: 31 minutes offline, which is longer than a lease | They count once if the password worked last time | Streams resume after 32 s |
| A wrong password is rejected after 12 s, later than a dial's timeout | Never recorded: 15 failures a minute, and `doctor` said `port_blocked` | The reply is read for 60 s | 4 failures, and `proxy_authentication` |

A rejection is also ignored if the proxy has accepted the password since that request left. The first change costs a password that has
expired, and is rejected in more than 1 s, one more failure.

**Costs.** A login backend that is down for over 30 s costs 31 minutes, and so the streams that were interrupted, unless `proxy-logins` is deleted. The second of two simultaneous
dials waits one CONNECT round trip. A slow rejection looks like an unreachable target, so it adds a failure for each 4 s that it takes, or
each 1 s if the password worked last time. So does one that arrives after the process has exited. A password that expires within 2 s of an accepted login fails in all concurrent requests.
