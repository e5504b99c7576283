# failover-101: streams queue at a connector whose target is unreachable, beside a healthy replica

Status: fixed

Found by a model tester of the clients. It is a remainder of [failover-35](failover-35.md), and cdf109b has it.

**How it showed.** One of two connectors' target stopped answering ARP. At 120 opens a second, 909 and 167 of 5,400 streams failed, and up to half waited over 12 s.

**Cause.** The connector took every error but a timeout for an immediate refusal, and kept trying the target for each stream. These connects failed only after 3 s, 128 at a time.

**Fix.** Only a refusal by the target's host counts so (targets/mod.rs of weir-endpoint). After any other error, streams that have a replica go there first.

**Failed attempts.** None. The connect's duration was not used, because all connects that wait for one ARP request fail together, the last of them at once.

**Test.** `interfaces::connector_state::unreachable_target_is_left_to_a_replica` fails without the fix.

**Rerun.** In two runs of the tester's `unreachable_target_delays.py`, no stream failed or waited over 12 s, and about 170 waited over 1 s.

**Cost.** If a target has no route or no address at every replica, its refusal takes one more round trip for each.
