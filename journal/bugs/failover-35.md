# failover-35: streams go to a connector whose service is down

Status: fixed

**Found by** a model tester of clients. With one replica's packets to the service dropped, 500 streams waited 10 to 30 s, and 116 failed.

**Cause.** Health only ranked a client's existing sessions, by a status that could be minutes old.

**Fix.** An `Open` says whether the client has another replica. If so, a connector whose last probe or connect failed refuses at once, also when a waiting stream gets its turn. The client returns to that connector last, so a wrong probe refuses nothing.

**Test.** The simulator's `routing::a_connector_whose_service_is_unhealthy_is_the_last_resort` fails without the fix.

**Rerun.** The tester's `unhealthy_replica_keeps_streams.py` holds, also with `streams=3 connect_timeout=30s`.

**Cost.** A new field of `Open` and a new reason. If the service is down at every replica, its refusal takes more round trips.
