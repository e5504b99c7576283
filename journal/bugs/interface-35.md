# interface-35: `weir connect` without a running client ignores `allowed_hosts`

Status: fixed

Found by a model tester of the clients.

**How it showed.** A browser's request for an allowed alias was reset unless a client was running.

**Cause.** The embedded client had the default policy.

**Fix.** It gets the configured one.

**Failed attempts.** None.

**Test.** `interfaces::commands::embedded_client_applies_allowed_hosts`, which fails without the fix.

**Rerun.** `embedded_connect_allowed_hosts.py` holds.

**Cost.** None.
