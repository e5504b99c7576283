# lead-h2c: the HTTP proxy breaks an upgrade to h2c

Status: fixed

A model tester of the clients gave the lead, by reading.

**How it showed.** The proxy forwarded `Upgrade: h2c` without `HTTP2-Settings`, which a server needs for that upgrade.

**Cause.** `Connection` lists that header, so it was removed as hop-by-hop.

**Fix.** The proxy removes both, so the service gets a valid request and answers in HTTP/1.1.

**Failed attempts.** Forwarding both caused [data-53](data-53.md).

**Test.** Those of data-53.

**Rerun.** The lead has no script.

**Cost.** That of data-53.
