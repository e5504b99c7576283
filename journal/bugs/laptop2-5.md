# laptop2-5: the device's rule reverses the order of two other VPNs' rules

Status: fixed

Found by a model tester.

**How it showed.** wg-quick's rules got 4999 and 4998, ahead of a later VPN's at 5270. The fix of laptop-1 introduced it.

**Cause.** A rule without a priority gets the one before the first rule, which was Weir's at 5000.

**Fix.** Weir's rules have the last priority before all others, and move back when those go.

**Cost.** None.

**Test.** `rules_of_two_other_programs_keep_their_order` in `networks::tun::routes`.
