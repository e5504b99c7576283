# laptop2-7: another VPN's IPv6 route gets weir0 as its device

Status: fixed

Found by a model tester.

**How it showed.** A route through a gateway inside a service's subnet, added right after the link's address, was bound to the device. The fix of reports-2 introduced it.

**Cause.** The kernel looked for the gateway in the table `local`, and IPv6 has no scope that prevents that.

**Fix.** IPv6 subnets are in the main table, and in a table that rules select only for TCP and UDP.

**Cost.** A new VPN's rule outranks them until the helper has moved its own.

**Test.** `another_vpn_finds_its_ipv6_gateway_and_takes_no_service` in `networks::tun::routes`.
