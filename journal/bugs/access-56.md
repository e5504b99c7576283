# access-56: one mistyped address of two drops the healthy replica's address at once

Status: fixed

Found by a model tester of the controller. It was a regression of the fix of access-53.

**How it showed.** `apply` replaced the second of two controller addresses with a mistyped one, and the first replica died. No correction or revocation reached a node.

**Cause.** A new address makes relays and connectors renew at once. The first replica answered at an address that was both listed and stored, so the previous addresses were dropped.

**Fix.** A renewal that brings a new address keeps the previous ones. As before the regression, a later renewal drops them, so a list must be corrected before that.

**Test.** `renewal::renewal_that_brings_a_new_controller_address_keeps_the_replaced_one` of weir-controller, which was not itself run without the fix.

**Rerun.** `cases.py case=one_mistyped_address` fails without the fix and holds with it.

**Cost.** A node keeps a replaced address for one more renewal.
