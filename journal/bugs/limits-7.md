# limits-7: an upload keeps 0.2% of its rate on a relay full of idle clients

Status: fixed

Found by a model tester of relay. Nothing was queued, and nobody else sent.

**Cause.** Admission counted idle links' unspent credit as the pool's eighth, so none was free.

**Fix.** The smallest idle credit of each link counts like a floor, and not as part of the pool. Under pressure, everything above it is
reclaimed.

**Tests.** The simulator's `full_relay::idle_clients_leave_the_credit_pool_to_transfers`, which fails without the fix.

**Reruns.** `relay/full_relay_idle_credit.py`: 74% of the rate.

**Cost.** A relay admits fewer idle clients: in `relay/full_relay_directory_update.py`, 1,612 streams instead of 1,772.
