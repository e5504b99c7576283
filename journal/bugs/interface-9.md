# interface-9: a connect timeout gives 5 and 502, and a service's `Weir-Reason` is passed on

Status: fixed

Found by a model tester of the client.

**How it showed.** An unanswered SYN was refused as `service_down`, and a delivered POST looked refused.

**Cause.** Every connect error of a service had one reason, and the proxy forwarded the header like any other.

**Fix.** A connect that times out is refused as `timeout`, which the client still tries at a replica. The proxy removes `Weir-Reason` from a service's heads.

**Failed attempts.** None.

**Test.** `networks::service_sockets::unanswered_connect_is_refused_as_a_timeout` and `interfaces::http_proxy::service_cannot_claim_that_it_received_nothing`, which both fail without the fix.

**Rerun.** `client/wrong_refusal_codes.py` holds in both modes.

**Cost.** A cdf109b client does not try a replica after an upgraded connector's `timeout`.
