# rollout-8: `doctor` blamed a working service for one host

- **Found by** a model tester, with a mistyped host below a wildcard.
- **Cause:** a connector has one reason for a failed lookup and a failed connect, and the client read it as the state of the whole service.
- **Fix:** for a service with several hosts, the message names the host and both causes. `doctor` also asks for a host if the service has no default one, and blames the service's host for a timeout if the site answers. A new reason was rejected: clients of 0.3.0 would read it as `unknown`, and try no replica.
- **`weir admin show`** listed it as `service_down` too. The controller now applies the same rule to the record's row, which also serves connectors of 0.3.0: for a service with several hosts it lists `host_unavailable HOST:PORT`. `status::failure_of_one_host_is_not_shown_as_that_of_its_service` checks that.
- **Test:** `failure_of_one_host_is_not_blamed_on_its_service`.
