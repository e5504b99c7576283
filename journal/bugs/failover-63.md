# failover-63: a connector never redials a lost link to one worker of a relay

Status: fixed

**Found by** the simulator, during work on [failover-37](failover-37.md).

**Symptom.** New streams were refused as `site_offline` long after all faults had ended.

**Cause.** A connector keeps a relay that it no longer selects while that has circuits, but redialed only selected relays. The relay's status lists the connector while any worker has a link, so builds that reached another worker failed with `connector_not_attached`.

**Fix.** The connector redials the missing links of every relay to which it has a usable one (connector/attachments.rs).

**Failed attempts.** None recorded.

**Test.** The simulator's `routing::a_connector_is_attached_to_all_workers_of_a_relay_or_to_none` fails without the fix.

**Rerun.** The random scenario with seed 62002795 failed before the fix, and passes.

**Cost.** One dial for each such link.
