# failover-23: clients get `site_offline` after relays restart with a corrected clock

Status: fixed

**Found by** a model tester of relay. 17 to 19 of 20 clients were refused, for up to 144 s. A connector's status had the same fault (lead 14), which kept new sessions away from it.

**Cause.** A status's sequence starts from the wall clock, so the last one before the restart, which said that the node was draining, outranked the new ones.

**Fix.** A client also takes a status that is younger by 0.5 s. Relays do not, because ages are not signed and a replay would spread. They already exceed a sequence that another relay still holds, and now show a connector its held status, so that it does the same.

**Test.** `statuses::only_a_client_takes_a_younger_status_with_a_lower_sequence` in weir-directory shows both the former rule and the new one. The simulator's `routing::a_connector_replaces_its_status_from_before_its_clock_was_set_back` fails without the fix.

**Rerun.** `relay/restart_after_clock_step.py` holds: 0 of 20 refused.

**Cost.** One status in each announcement from a relay to a connector. An entry relay can replay an old status to its own client, until another relay answers.
