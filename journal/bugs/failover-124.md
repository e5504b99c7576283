# failover-124: a draining connector refuses the circuit of a client that it waits for

Status: fixed

Found by a model tester of the clients and connectors. It is a remainder of [failover-6](failover-6.md).

**How it showed.** A client opened a stream just after its address had changed, and its idle connector got SIGTERM 0.5 s later. The connector waited its full 5 s for that client and refused all its builds. The open failed beside a healthy replica.

**Cause.** After its last stream, the connector refused every new circuit, including one that would repeat an unanswered `Open`.

**Fix.** It takes a circuit of a session that has another on which it still awaits a reply, and waits for the new one too. A worker that had finished its drain resumes it.

A client whose outage outlasts the 5 s finds the connector gone. It then repeats the open at a replica, unless data had left with it ([K4](K4.md)).

**Failed attempts.** None.

**Test.** The simulator's `routing::a_drain_refuses_the_open_of_a_client_that_needs_a_new_circuit`, which fails without the fix, and `endpoints::repeated_opens::a_drain_during_the_clients_outage_loses_no_open_without_data`.

**Rerun.** `drain_during_outage.py` has 6 of 6 requests served and a drain of 1.6 s, against none and 5 s before. Both scripts of failover-6 hold.

**Cost.** In those 5 s, the connector starts a handshake before it refuses a circuit, because only that shows the session.
