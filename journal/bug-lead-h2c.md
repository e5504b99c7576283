# lead-h2c: the HTTP proxy breaks an upgrade to h2c

Status: fixed

A model tester of the clients gave the lead, by reading.

**How it showed.** The proxy forwarded `Upgrade: h2c` without `HTTP2-Settings`, which a server needs for that upgrade.

**Cause.** `Connection` lists that header, so it was removed as hop-by-hop.

**Fix.** It stays with a forwarded upgrade.

**Failed attempts.** None.

**Test.** `http::head::tests::upgrade_to_h2c_keeps_its_settings`, which fails without the fix.

**Rerun.** The lead has no script.

**Cost.** None.
