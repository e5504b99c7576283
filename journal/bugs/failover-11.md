# failover-11: `mode = "auto"` never connects through a slow proxy

Status: fixed

Found by a model tester of transport, with a proxy whose CONNECT takes 3.6 to 5.2 s.

**Causes.** A block page on the direct route ended the race 2 s later, although a CONNECT was pending. And an endpoint's whole dial had the 10 s of one step.

**Fix.** A diagnosis cancels only direct connects. A client's or connector's dial has no limit beyond those of its steps.

**Test.** `a_block_page_on_the_direct_route_does_not_cancel_a_slow_proxy` failed before the fix. Only the script covers the second cause.

**Rerun.** `transport/dial_abandons_slow_proxy.py` holds with `case=firewall` and `case=interceptor`.

**Cost.** A silent proxy delays the report of a captive portal by up to its step timeouts.
