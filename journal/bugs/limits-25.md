# limits-25: after a site's outage, full relays hold client links and no circuits

Status: fixed

Found by a model tester of the relay's fixes. Streams fell from 373 to 6, and stayed there.

**Cause.** New client links took the memory of the ended circuits, and nothing kept any for new ones.

**Fix.** A client link is admitted only if two circuits for each link would still fit.

**Tests.** The simulator's `full_relay::links_without_circuits_leave_memory_for_their_circuits`, which fails without the fix.

**Reruns.** `links_exclude_circuits.py`: 353 streams before the outage, and 530 after it.

**Cost.** A 4 MiB relay admits about 320 links without circuits, where it had 488.
