# needless-eviction: an open evicts sessions although that cannot admit it

Status: fixed

**Found by** a model's review and a model tester. A client at `max_streams_per_identity` evicted another user's session for the service's limit, and was then refused. After a reload had lowered `max_streams`, each open evicted one session and was admitted above the limit.

**Cause.** Each limit evicted one session, whatever the excess and the other limit.

**Fix.** The connector first selects the sessions that satisfy both limits, and evicts them only if they exist.

**Test.** `failure::parking::an_open_that_one_limit_refuses_evicts_no_session_for_another` and `a_lowered_limit_evicts_only_if_that_brings_the_service_below_it` in the simulator.
