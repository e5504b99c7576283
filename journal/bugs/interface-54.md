# interface-54: `status` says `ready` for a relay that was added with a closed address

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A relay was added with a closed address, enrolled and started. It dialed the other relays, so `nodes` showed `ok`, although no client could reach it.

**Cause.** A relay probed only the changes that it had seen, and the controller took the absence of a failure for success. An address went unchecked in a new network, after a re-enrollment, beside an address that worked, and when a firewall closed it later.

**Fix.** Each relay completes a handshake with every address of the next three relays on the ring, every 10 s, and each second after a failure. It reports the results. `status` is `ready` only if every address of every serving relay has a recent success, and otherwise names the address as unreachable or the relay as unverified. The file of changed relays is gone.

Relays that start together do fail each other's probes. That is not reported, because the controller asks only about relays that are serving.

**Failed attempts.** Treating an enrollment as a change covered only relays whose predecessor had enrolled earlier.

**Test.** In `fleet` of weir's `control_plane`: `closed_address_is_reported_by_a_relay_that_enrolled_later`, which was an expected failure, `closed_address_is_reported_beside_an_open_one_and_when_it_closes_later` and `address_that_no_relay_has_probed_is_reported`.

**Cost.** Three TLS handshakes for each address every 10 s. An address that only clients can reach, such as an IPv6 one among relays without IPv6, is reported.
