# clients-18: another site's allowed address lifted an exclusion

Status: fixed

**Found by** a model tester, on real processes. York has an allowed wildcard and a denied subnet. Leeds reuses the private range, and allows one address of it. York's restricted host at that address could then be reached by its wildcard name.

**Cause.** The most specific entry of all sites decided about a host that York's connector dials.

**Fix.** The most specific entry of the connector's own site must be allowed too. Another site's entry can still exclude an address, since sites may be routed to each other.

**Test.** `allowed_address_of_another_site_lifts_no_exclusion`.
