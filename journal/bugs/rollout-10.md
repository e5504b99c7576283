# A service was `down`, and nothing said why

- **Found by** a model tester, with a host outside `allowed_networks`.
- **Cause:** the probe's error was dropped.
- **Fix:** the connector logs each new error as `service_probe_failed`. `weir admin services` does not carry it.
- **Test:** `failure_of_one_host_is_not_blamed_on_its_service`.
