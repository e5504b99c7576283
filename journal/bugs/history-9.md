# history-9, scale-6: parked sessions keep a live client out by their descriptors or ports

Status: fixed

**Found by** two model testers. At the descriptor limit, an open evicted a session and was refused all the same. With every local port towards a service held by parked sessions, every open was refused and none was evicted.

**Cause.** The eviction ran after the connect, and ports had no quota.

**Fix.** A connect that lacks a descriptor or a port claims one socket of an evicted session, and is repeated after 100 ms. If none is left to claim, the oldest parked session is evicted: for a port, the oldest with a socket to that address. The stream is refused only if there is no such session.

**Cost.** The connector keeps each stream's address.

**Test.** `networks::targets::connect_that_lacks_a_port_or_a_descriptor_takes_it_from_a_parked_session`.
