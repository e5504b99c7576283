# links-6: silent links kept a proxy's connections, so that no dial passed

Status: fixed

**Found by** a model tester, behind a Squid that allows a user 10 connections. After an address change, streams stalled for 65 s.

**Cause.** A download's link had all 10, and a silent link stays until it is replaced or 60 s have passed.

**Fix.** A proxy's 403 or 429 counts like a lack of descriptors: a client or connector closes one link that has delivered nothing for 4.5 s.
A 503 does not, since Squid sends it while its own uplink is down, and the old link is then the first to work again.

**Test.** `proxies::silent_links_give_up_their_connections_at_a_proxy_with_a_limit`.
