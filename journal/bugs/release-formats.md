# release-formats: the state and the nodes of a4364f9b stop working

Status: fixed

**Found by** two model testers, in the first hour after 9119623e. An upgraded controller exited with "the directory's contents do not match its signed hash". Relays, connectors and clients ignored their caches, and refused their older peers' directories.

**Cause.** That commit was written while protocol 3 could still change, and no test ran a released binary or read its files. It had five incompatible changes:

| Change | Effect beside the release | Fix |
|---|---|---|
| The trie's hash, and the record kinds 10, 19 and 21 | No directory or log verifies | [Removed](../client-services.md#removed) |
| `held_groups` within two requests, and the packed update | No laptop renews or fetches | Removed |
| The load mark `0x60`, and a new meaning of `0x50` | An overloaded node's runs close its links. Found by reading | `0x50` is unchanged, and `0x60` needs a capability of the link |
| Repeated paced records | A lossy link closes. Found by reading | They need a capability of the link |
| A checksum in the spool | Undelivered access records are discarded | See [operator-2](operator-2.md) |

**Cost.** Each link carries one more frame of six bytes. Laptops hold every service again.

**Test.** The scenario `previous_release` of `scripts/check-promises` starts a network with the released binary, and upgrades it one node at a time under load and faults. In the simulator, `compatibility::a_peer_without_capabilities_gets_no_congested_mark_and_no_repeated_record`.
