# access-53: after a mistyped controller address and a renewal, no revocation reaches the nodes

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** `apply` set a closed address in `controllers`, and credentials were renewed. The corrected file and a later `revoke` reached no node, even after restarts.

**Cause.** Nodes dial the addresses of their directory and of their identity, and a renewal replaced the latter with the same mistyped list. So did an enrollment with an earlier token. After a move of the controllers, no renewal was needed, because only the directory held the new address.

**Fix.** An enrollment or renewal keeps the address that answered, and the previous ones, until an address that is both listed and stored answers. Relays and connectors renew as soon as the directory lists an address that their identity lacks. `status` still does not check the list.

**Failed attempts.** None.

**Test.** `renewal::mistyped_controller_address_can_be_corrected_after_enrollments_and_renewals` of weir-controller and `renewal::mistyped_controller_address_can_be_corrected_after_a_move` of weir's `control_plane`, which fail without the fix.

**Rerun.** `mistyped_addresses.py case=controller` holds, with a key rotation and with scheduled renewals.

**Cost.** A new address costs one renewal of each relay and connector. A node keeps up to 8 former addresses, and a client does so for one more renewal. Nodes of earlier releases are not protected.
