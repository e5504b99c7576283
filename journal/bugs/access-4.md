# access-4: a confirmed revocation takes up to 54 s

Status: fixed

Found by a model tester of admission and one of the operator's tools.

**How it showed.** After a firewall forgot the polls, a short outage, or a freeze behind a load balancer, a revoked technician kept access for 10 to 54 s. An isolated node reported `synchronized` for as long.

**Cause.** A poll was held for 25 s and timed out after 55 s, and nothing else showed that its connection was dead.

**Fix.** A poll is held for 2 s. One that is silent for 2.5 s gets another beside it on a new connection, and so on. Arriving reply data postpones that, and the first poll is not cancelled, so a slow link or controller still finishes. A controller that has answered nothing for 8 s no longer counts towards `synchronized`.

No second poll starts once a node uploads its directory to a restored controller, because the progress of an upload is not visible. That one request still has the timeout of 32 s.

**Failed attempts.** None.

**Test.** `revocation::revocation_is_enforced_although_the_open_polls_have_gone_silent` of the control-plane tests. It fails with cdf109b.

**Rerun.** Both cases of `admission/late_revocation.py` and of `operator/load_balancer_delays_revocation.py` hold, with at most 1.6 s. `admission/isolated_node_metric.py` gives 7 s.

**Cost.** Each node makes a TLS handshake with each replica every 2 s instead of every 25 s, and the replica reads one row: 39 a second for 78 nodes. The CPU time was not measured.
