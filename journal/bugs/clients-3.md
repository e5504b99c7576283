# clients-3: the device resets the client's own links to a proxy within a service's subnet

Status: fixed

Found by a model tester.

**How it showed.** With a proxy's name that gives its addresses in turn, one stream was interrupted 47 times in 30 s. With a PAC file's proxy, each new gateway interrupted it.

**Cause.** Only a host's latest addresses were excluded, so the device took those of open links.

**Fix.** An address stays excluded while a socket of the client is connected to it from an address that the computer still has, and for 3 s after a lookup has replaced it.

**Test.** `address_of_a_proxy_stays_outside_the_device_while_a_link_uses_it` in `networks::tun::bypass`.
