# kdc-exclusion: the client's request for a ticket sends every program's packets for the KDC's host to the access network

Status: fixed

Found by a model reading the code.

**How it showed.** Once the client had asked a KDC within a service's subnet for the proxy's ticket, that address was routed outside the device, on all ports, until the next network. The fix of [laptop-17](laptop-17.md) introduced it.

**Cause.** The direct connection withdrew the address's route. Besides, a connection counted as the client's own by its local address and port alone, which connections to different destinations can share.

**Fix.** [Only that socket avoids the device](../tun-bypass.md), and the socket's cookie identifies it.

**Cost.** With `rp_filter = 1`, such a KDC was then unreachable, and so was an identity provider. [A rule for that one connection](../tun-bypass.md#a-strict-rp_filter) now admits its replies.

**Test.** `client_without_a_link_gets_its_proxy_ticket_from_a_kdc_that_is_a_service` in `networks::tun::bypass`, and the two there that end in `with_a_strict_rp_filter`.
