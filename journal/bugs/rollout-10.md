# rollout-10: a service was `down`, and nothing said why

- **Found by** a model tester, with a host outside `allowed_networks`.
- **Cause:** the probe's error was dropped.
- **Fix:** the connector logs each new error as `service_probe_failed`. Its report has a code for it, which `weir admin services`, the JSON API and the console show. The command asks for the codes in a second request, because that of 0.3.0 refuses a longer entry.
- **Rejected:** one more problem in `status` for each cause, which counted one service twice.
- **Cost:** a replica of 0.3.0 beside an upgraded one ignores the stored report of an upgraded connector while one of its services is down.
- **Test:** `failure_of_one_host_is_not_blamed_on_its_service`.
