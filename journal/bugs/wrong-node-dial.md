# wrong-node-dial: relays behind one load balancer were unreachable

Status: fixed

**Found by** a model tester, with six relays behind one HAProxy address that routes TLS by SNI and has one relay as its default backend.

**Cause.** A direct dial sends no SNI, so it reached the default relay. The wrong key counted as a node's answer, which ends the dial before the WebSocket, and only that sends SNI.

**Fix.** A wrong key moves the WebSocket attempt to the front. The key is pinned in every mode. It costs one more connection to an address that really has another node.

**Test.** `a_load_balancer_that_routes_by_server_name_is_passed_by_websocket` in `weir-transport`.
