# Who answers a name without systemd-resolved

The helper was the first `nameserver`, and the computer's own came after it. That kept DNS working after a crash, and sent a
service's name to the access network after any other fault ([laptop-7](bugs/laptop-7.md)). Only the chosen option was built.

| Option | Why not, or why |
|---|---|
| Keep the fall-through, and always answer in time with a code that ends the lookup | No such code means a temporary failure, and musl asks all servers at once |
| Intercept port 53 with a rule that ends with the device | It misses a server on loopback, and takes `dig @SERVER` too |
| Comment out the file's servers | Docker drops loopback servers from its copy, and would use public ones |
| A bind mount over the file | A program that renames its new file gets `EBUSY` |
| **Three servers of the helper before the file's own** | Chosen. glibc, musl and Go use only three. The file's text stays whole |

Each address forwards to one server, so the resolver's order, timeouts and `rotate` apply unchanged. With fewer than three
servers, an address that a route refuses fills the list. A repeated address would multiply the timeouts, and one that answers
with an error would change whether glibc goes on to the next search domain.

The fall-through's other job is now that of a shell, which waits for the end of a pipe from the helper and runs
`weir tun restore`. An idle helper also removes its lines, since a VPN may put back a copy of the file. After a power loss, no
name resolves until the helper starts.

With systemd-resolved, a link's domain that equals a wildcard cannot be outranked. The helper then edits the file too. It does
not always do so, because systemd-resolved rewrites that file at each change of the network, and Docker recognizes it by its
only server.
