# lead-11-upgrade: an upgraded connection's remaining direction gets only 5 s

Status: fixed

Found by a model tester, by reading, as a part of lead 11; a model tester of the request history saw the loss as a case of data-13.

**How it showed.** A reader that never paused lost up to 2 MB before the service's reset.

**Cause.** `finish_copy` and `reset_after_delivery` ran 5 s timers over data that the proxy had already confirmed.

**Fix.** Both are gone. An upgraded connection is served by the pump, like a tunnel ([data-2](data-2.md)).

**Failed attempts.** None.

**Test.** `interfaces::differential::http_upgrade_matches_tcp`, which fails without the fix. It fails on another difference of the same copy loop; only the script below covers the timers.

**Rerun.** `history/upgrade_data_before_reset.py` holds.

**Cost.** That of [data-2](data-2.md).
