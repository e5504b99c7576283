# failover-131: the lab's cut of a process has no effect

Status: fixed

Found by a model developer, in a run of the fault tests after the repair of [failover-120](failover-120.md).

**How it showed.** `busy_streams_resume_after_an_outbound_cut::at_last` waited for an interruption for 60 s, while 31 MB per stream passed the relay that it had cut off. CI kept no logs, so its failure of that test may have had either cause.

**Cause.** Two races in weir-lab, found by reading. A look-up of a socket's owner that was queued before the rule scanned the old candidates after it, and that scan then counted as one of the new process. And a look-up that ended after the rule change released its packets without an owner. Either exempts a connection from the rule.

**Fix.** A scan counts only for the candidates that it covered, and an overtaken look-up is repeated. No fault test changed.

**Test.** `scan_of_earlier_candidates_does_not_hide_a_new_one` and `lookup_that_a_new_candidate_overtakes_is_repeated` of weir-lab, each of which fails without its fix.

**Rerun.** The failure was seen once, so passing runs of the fault tests prove little.

**Cost.** None for the product.
