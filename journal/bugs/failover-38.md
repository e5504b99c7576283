# failover-38: with several workers, relays do not tell clients of dead relays

Status: fixed

Found by a model tester of core. A first stream took up to 8.8 s.

**Cause.** `unreachable_relays` came from the client's own worker, and only the first worker keeps links without circuits.

**Fix.** An answer adds the first worker's list.

**Tests.** The simulator's `health::every_worker_tells_clients_of_unreachable_relays`, which fails without the fix.

**Reruns.** `core/fault_matrix.py target=site_region relays=15 states=cold,idle set=relay.workers=4`: slowest request 0.5 s.

**Cost.** One lock for each answer. Not measured.
