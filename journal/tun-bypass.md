# Avoiding the device for one socket

**Decision: a socket that must avoid the device is bound to the link that would carry it otherwise, and a connector's lookups go to
servers of the helper that ignore the device.** The only earlier means was to withdraw the address's route, which sends every
program's packets to that address to the access network ([kdc-exclusion](bugs/kdc-exclusion.md)).

Only the chosen options were built. The others were rejected from the kernel's behavior as a model recalls it.

| For connections | Result |
|---|---|
| A rule by user, mark or port | The routes are in the table `local`, which precedes every rule |
| A `throw` route for one DSCP value | Any program that uses that value leaves the device |
| No device while a connector runs | Every local user could then turn the device off by posing as one |
| No capture of the local connector's site | Another site's wildcard or subnet can cover its targets |
| **`SO_BINDTOIFINDEX`** | Chosen. The kernel skips other links' routes for such a socket, and it needs no privilege since Linux 5.7 |

The link is found by asking the kernel for the route through each interface. The longest prefix wins, then a table other than the main
one, then the metric. That is the order of wg-quick's rules, but no evaluation of arbitrary rules. A host without the device pays one `stat` for each connection.

At first a socket was bound only when it connected, and a model tester showed that a device which started later reset the connector's open streams. Binding every
socket would pin it to its link. So a thread of the connector follows the routes and binds the open sockets whose peers have become captured, and the device drops
instead of resets such a connection's segments for 3 s after a change of its subnets.

| For a connector's lookups | Result |
|---|---|
| Identify the query's socket at the helper | systemd-resolved hides it |
| Repeat a lookup that gave a synthetic address | The first one may ask the site, which is this connector again |
| **Replace the servers in the thread's `_res`** | Chosen. The C library keeps its search list, order and timeouts. Each of the helper's addresses has a twin at port 54 |

## A strict `rp_filter`

With `rp_filter = 1`, the kernel drops the replies, since the route back to their source is the device's.

| Option | Result |
|---|---|
| Withdraw the route | That is the leak |
| Let the helper loosen the link's `rp_filter` | It overrides the administrator's hardening for all traffic, and outlives a crash |
| A rule for every packet from the link's address | WebRTC's sockets have that address |
| **A rule for the connection's four addresses** | Chosen. The kernel's reverse lookup has the ports too. No rule precedes the table `local`, so the helper moves that one address behind a rule, and adds a `goto` past it for the connection |

The client names the connection to the helper and does not wait, so the first SYN-ACK is usually lost. Meanwhile, a new VPN's earlier rule takes that address until the helper has moved its own, as for IPv6.

## What remains

- A connector gets no such rule. It runs as another user, who may not direct the helper, and each of its streams would change the rules. Before the device left it alone, it reached no captured target under any `rp_filter`.
- `nss-resolve` does not read `_res`.
- The dialer still withdraws the routes of the relays and the proxy, so that it works under `rp_filter = 1`.

`known_issues::connector_reaches_its_targets_beside_a_device_with_a_strict_rp_filter` is expected to fail.
