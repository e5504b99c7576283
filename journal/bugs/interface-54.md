# interface-54: `status` says `ready` for a relay that was added with a closed address

Status: partly fixed

Found by a model tester of the operator's tools.

**How it showed.** A relay was added with a closed address, enrolled and started. It dialed the other relays, so `nodes` showed `ok`, although no client could reach it.

**Cause.** The probe of [interface-20](interface-20.md) covered only a change of addresses.

**Fix.** A relay's enrollment counts as such a change. A relay still probes only what it has seen change, so an address goes unchecked if the relay's predecessor on the ring enrolled later, as it may in a new network. A relay that is re-enrolled without `revoke` is not probed either, because the directory lists it as enrolled throughout. A probe at each first start was not tried: relays that start together would report each other.

**Failed attempts.** None.

**Test.** `fleet::closed_address_of_a_new_relay_is_reported` of weir's `control_plane`, which fails without the fix. `fleet::known_issues::closed_address_is_reported_by_a_relay_that_enrolled_later` shows the remainder.

**Rerun.** `mistyped_addresses.py case=relay` holds.

**Cost.** One dial each second from a relay's enrollment until its start. `status` can list it until the next dial has succeeded.
