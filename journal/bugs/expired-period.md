# expired-period: an export of an expired period says that nobody had access

Status: fixed

Found by a model tester.

**How it showed.** A period before `access_retention` had no row and no gap, also after the retention was raised.

**Cause.** The query moved its start silently, and only the row limit stored a gap.

**Fix.** The time from the first connector's enrollment to the retention's start is the gap `expired`. Each sweep stores how far it has deleted. A query without a start shows it only beyond the present retention, since every export would have a gap otherwise.

**Test.** `access::expired_period_is_a_gap_also_after_the_retention_is_raised`, on both databases.
