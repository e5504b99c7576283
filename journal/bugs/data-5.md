# data-5: streams reach the previous service of a moved name

Status: fixed

**Found by** model testers of client and admission. For minutes after `apply`, POSTs succeeded at the previous service, a moved service was unknown, and the PAC file stayed old.

**Cause.** The client resolved a host in its cached directory and sent only the service's name, so the connector could not notice. A connector's `UnknownService` was final.

**Fix.** `Open` carries the host that the application asked for. The connector refuses it if its own directory gives that host to another service, and resets open streams when it does so later, since a connection that is kept alive would carry further requests. The client then fetches the directory and resolves the host again, for up to 5 s while the versions differ. A new directory also moves the streams whose `Open` has not left. A refusal by the last known replica waits for one fetch, and `site_offline` waits for an update that a relay has announced. The PAC file, `ping` and `doctor` fetch first.

What remains is the time until the connector has the change, as for a revocation. The check of hosts needs both ends upgraded.

**Test.** `interfaces::names::every_interface_follows_a_host_to_another_service` fails with cdf109b. The simulator's `routing::a_site_is_not_reported_offline_while_a_newer_directory_is_arriving`, `routing::a_stream_follows_a_service_that_has_moved_to_another_site` and `routing::a_refused_stream_tries_a_replica_that_only_a_newer_directory_lists` fail without the fix.

**Rerun.** All five cases hold: `client/moved_host_reaches_old_service.py` (also `idle=1`), `client/moved_service_refused.py`, `client/pac_file_stays_outdated.py` and `admission/moved_service.py change=host`. `weir connect` works between cdf109b and this version in both directions.

**Cost.** A new field of `Open`. A stream that was opened by a real name is reset when that name moves or is removed. A refusal such as `service_down` takes one more round trip to the entry relay. The first version caused [limits-24](limits-24.md) and [interface-27](interface-27.md).
