# interface-20: `status` says `ready` for a network that no new client can use

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** `apply` left two relays, or gave every relay a closed address, and `status` listed no problem.

**Cause.** Nothing counted the relays. Open links outlast a change of addresses, so no node dialed the new ones.

**Fix.** `status` reports a topology with fewer than three relays. After a relay's addresses change, its predecessor on the ring tries a TLS handshake with it each second until one succeeds, and reports it as down meanwhile. A controller cannot do this itself, because it need not be able to dial relays.

**Failed attempts.** None.

**Test.** `fleet::status_is_degraded_while_a_topology_leaves_new_clients_no_path` of weir's `control_plane`, which fails without the fix.

**Rerun.** `topology_changes.py` holds with `case=two_relays` and `case=wrong_addresses`.

**Cost.** One handshake for each change of a relay's addresses. The report uses its list of services, which earlier controllers ignore for a relay.
