# laptop-5: a captive portal's address stays outside the device on later networks

Status: fixed

Found by a model tester.

**How it showed.** A portal answered the relays' names with 10.20.0.1. On the next network, a connection to the service at that address reached the access network.

**Cause.** The set of excluded addresses only grew.

**Fix.** Each host has only its latest addresses, and all are dropped when the name servers or gateways change.

**Cost.** A link to a relay inside a service's subnet is dialed again if its name moves. While the laptop is on a network, that network can still exclude an address, as it can by a route.

**Test.** `address_from_a_captive_portal_is_captured_again_on_the_next_network` in `networks::tun::bypass`.
