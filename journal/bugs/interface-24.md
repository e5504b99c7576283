# interface-24: `check-config` passes `metrics.listen` on the SOCKS5 port

Status: fixed

Found by a model tester of the fixes.

**How it showed.** The client then could not start.

**Cause.** The check of [interface-4](interface-4.md) compared that address only with the forwards.

**Fix.** With a client's identity, it is compared with every listener.

**Failed attempts.** None.

**Test.** `settings::metrics_on_a_proxy_port_are_refused` of the interface tests.

**Rerun.** The tester's `owner_cases.py mode=metrics` holds.

**Cost.** None.
