# laptop-25: one busy default port stops a client

Status: fixed

Found by a model tester.

**How it showed.** The network's `http` port was busy, and so was the built-in SOCKS5 port, which the network had moved. The client exited.

**Cause.** One failure dropped all of the network's defaults.

**Fix.** Only the address that has failed falls back.

**Test.** `interfaces::settings::busy_default_of_one_proxy_leaves_the_default_of_the_other`.
