# limits-15: several workers use a fraction of a bandwidth limit

Status: fixed

Found by a model tester of relay. With 8 workers, a relay used 38%.

**Cause.** Each worker had a fixed part of the limit.

**Fix.** The workers share one pool of tokens, which is divided by the number of accounts that wait at each. The relay's load follows the
total rate.

**Tests.** The simulator's `bandwidth_limit::a_few_clients_use_the_limit_of_many_workers`, which gives 26% without the fix.

**Reruns.** `relay/bandwidth_limit_workers.py`: 100%, and 6.4 Mbit/s for each of six clients.

**Cost.** With a limit, each run and record takes a lock that the workers share. Not measured.
