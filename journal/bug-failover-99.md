# failover-99: streams fail if their connector enrolls again during a large update

Status: open

Found by a model tester of the routing fixes.

**How it showed.** With 3,000 new services on their way at 128 kbit/s, 11 of 18 streams timed out or failed as `network_unavailable`, although all relays were up. cdf109b failed 2 of 24.

**Cause,** from logs and reading. Each build uses the connector's old key, and `client/blame.rs` penalizes all three relays for the failed handshake. The client keeps replacing its entries, which probably restarts the update.

**No fix was tried.** A candidate is to penalize no relay for a connector's failed handshake while the directory is known to be outdated.

**Test.** `open_cases.py case=re_enrollment` of tests/known-issues is an expected failure. It passes with `service_count=1`.
