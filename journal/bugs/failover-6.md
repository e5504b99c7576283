# failover-6: SIGTERM to an idle connector fails the opens in transit

Status: fixed

**Found by** model testers of connector and history. Opens that left just before the notice arrived failed after 4 s, although a replica was ready.

**Cause.** The connector exited as soon as it had no stream. A client cannot repeat an `Open` that got no answer.

**Fix.** After its last stream the connector refuses new circuits, and asks for a reply on each remaining one. It exits once each has answered a message that followed the notice, and has acknowledged every `End` (connector/drain.rs). This uses no new message.

**Test.** The simulator's `routing::a_drain_ends_only_after_the_opens_in_transit_have_been_refused` fails without the fix.

**Rerun.** `connector/drain_loses_opens.py` (24 of 24 served) and `history/idle_connector_drain.py` (30 of 30) hold.

**Cost.** A connector exits one or two round trips later, and up to 5 s later if a client does not answer.
