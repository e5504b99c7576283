# limits-18: a relay short of descriptors refuses a WebSocket connector

Status: fixed

Found by a model tester of transport. The connector attached to 0 of 3 relays.

**Cause.** The outer ClientHello has no priority, so every tunnel counted as a client's.

**Fix.** Outer TLS may use a reserved descriptor until the ClientHello inside shows its priority. A client is then refused with a retry
delay. Such tunnels hold about half of the reserved descriptors at most.

**Tests.** weir-transport's `reserved_descriptors`, which fails without the fix.

**Reruns.** `transport/websocket_connector_refused.py`: 3 of 3 relays.

**Cost.** Such a relay does an outer handshake for a WebSocket client that it then refuses.
