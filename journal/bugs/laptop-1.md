# laptop-1: an open connection leaves the laptop in plaintext (also reports-1)

Status: fixed

Found by a model tester.

**How it showed.** After the laptop joined a network inside a service's subnet, or an admin removed the subnet, both ends' data appeared on the access link, and the connection hung.

**Cause.** Both sockets of a connection followed the main table. Nothing tied the device's source addresses to the device.

**Fix.** A rule sends every packet from those addresses to the device or refuses it. An unconnected UDP socket has no source address, so the client lists its flows, and the helper adds a rule for each before it withdraws the route. [tun-routes.md](../tun-routes.md) has the options.

**Cost.** Rules outlive a killed helper until `weir tun restore` or the next helper. The client sends its flows up to 10 times a second.

**Test.** `open_connections_and_flows_stay_on_the_device_through_random_network_changes` and `connection_to_a_new_broadcast_address_is_aborted` in `networks::tun::routes`.
