# Refusing a service's name on other links

**Decision: an eBPF program on each other link turns a query for a service's name into its refusal.** The resolver's settings
reach only the programs that follow them ([laptop-6](bugs/laptop-6.md), [laptop-7](bugs/laptop-7.md)). Only the chosen options were built. The
others were rejected from the behavior of the kernel and systemd as a model recalls it.

| Where | Verdict |
|---|---|
| Remove the other link's domain | It changes another program's settings, which a crash would leave, and does nothing for c-ares |
| Route port 53 into the device | Every lookup of every program would depend on the client |
| nftables | It cannot match a suffix at a variable offset, in any case of letters |
| A cgroup's egress hook | The root cgroup covers every network namespace, and it can only drop |
| A classifier of `tc` | It works before Linux 6.6, but outlives a killed helper, which would leave the names refused |
| **A tcx link for each interface** | Chosen. It ends with the helper's descriptor |

| What | Verdict |
|---|---|
| Drop the query | After a timeout, systemd-resolved degrades the server for all names and turns to TCP |
| **Swap its addresses, set REFUSED and redirect it to the link's ingress** | Chosen. It passes a stateful firewall and `rp_filter = 1`.  |

The map is a longest-prefix trie of reversed names, so an exception is an entry like any other. Both loops are unrolled, because the
helper has no `CAP_PERFMON`, without which the verifier refuses a variable offset into the stack. A packet to another port takes about 40 instructions.

The helper and the client must still ask for listed names: a relay's, the identity provider's and a KDC's. Their sockets
have `SO_PRIORITY` 4, since `SO_MARK` needs a privilege. Any program can set it. The filter protects programs from the network, and not the reverse.

A model tester found two faults before it landed:

| Fault | Change |
|---|---|
| clients-29: a connector in a container with the host's network and its own `resolv.conf` resolved no target. The C library's sockets take no option | A connector beside a device binds a UDP port on loopback, and there is no filter while one does. Any local user can do the same |
| clients-30: closing each link waits 32 ms for RCU, so with 100 links the resets after a client's kill took 3.2 s | At most eight links, and another thread closes them |

## With systemd-resolved

In 2c3fea97 the filter also ran there, and the device got the other link's contested domain, since systemd-resolved asks equal domains together and takes the first
success. The access network then answered 0 of 40 lookups instead of 27 and 32. A model tester found three regressions, so that part was withdrawn:

| Find | Effect |
|---|---|
| review2-1 | The links' search domains race, so a short name reached the service's host instead of the one that the search order selects, 30 of 30 times |
| review2-2 | A search domain is added only on its own link, where the filter refused it, so a listed host's short name failed |
| review2-3 | Each refusal selects the link's next server for all names. With a silent one, the next public lookup took 5.2 s |

`systemd_resolved_gets_no_refusal` in `networks::tun::query_filter` covers the withdrawal.

## What remains

- A local forwarder repeats such a query from its own socket. So there is no filter while one of the computer's servers is local, or behind a
  point-to-point link, as Tailscale's is. A DHCP server can name 127.0.0.1 and so turn the filter off. An exception for each pending query would need the
  helper's confirmation before each, and a stopped helper would then keep the client offline.
- Only the first query of a TCP segment is read, and none after an IPv6 extension header. A dropped segment stalls its connection.
- A new link is unfiltered until the helper has seen it, which is usually before it has an address.
- A container that shares or copies `resolv.conf` ([laptop2-8](bugs/laptop2-8.md)) still needs the computer's servers among the first three. The filter would make that safe only
  while the helper runs, and the file outlives it. [clients-12](bugs/clients-12.md) has a local forwarder, and so no filter.
