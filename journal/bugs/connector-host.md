# connector-host: a client's device on a connector's host breaks that connector's services

Status: fixed, with two conditions

Found by a model reading the code.

**How it showed.** The connector's lookups got synthetic addresses, and its connections entered the device.

**Cause.** The device captures for the whole network namespace.

**Fix.** [The connector's sockets and lookups avoid it](../tun-bypass.md).

**Cost.** It needs a loose `rp_filter` and the C library's `dns` source. A connector no longer reaches a target through a device on its host.

**Test.** `networks::tun::connector_host`, with and without systemd-resolved, for TCP, UDP, IPv6 and a TXT record.
