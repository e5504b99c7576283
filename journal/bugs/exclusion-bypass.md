# exclusion-bypass: a listed name or a target reaches an excluded address

Status: open

Found by a model reading the code.

**How it shows.** A narrow service lists an address that a technician may not use. Another service that the technician may use has a name in `hosts`, or a `target`, that leads to the same address and port. The stream is admitted.

**Cause.** The connector applies the policy only to the address of a name that matches nothing but a wildcard.

**Why it is open.** The released manual describes this as the way to make a name work within a restricted subnet. Checking every address would cut off those services at a connector's upgrade. A rule that tells that use from an alias needs a way to say so in the topology.

**Test.** `networks::services::alias_below_a_wildcard_does_not_reach_an_excluded_address` asserts today's behavior for a listed name. No test is marked as expected to fail.
