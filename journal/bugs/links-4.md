# links-4, satellite-report: queued bytes postponed the report of a failure

Status: fixed

**Found by** CI, where a black-holed entry relay was reported after 5.30 s at an RTT of 700 ms, and by a model tester, who measured up to 11.4 s behind a full queue.

**Cause.** The silence timeout started again with every byte on any of the link's connections, and after every late wakeup.
Queued data and the retransmissions of a hung relay's kernel kept it from expiring, although no ping was answered.

**Fix.** A link that survives its silence is silent 4 s after the last ping that was answered, whatever else has arrived.
[The report's deadline](../report-deadline.md) has the options and the false reports that it costs.

**Test.** `link::table::silence_tests` in `weir-proto`: 1,000 seeds of queues, trickles, margins and late wakeups.

**Still open.** A report that another node sends crosses the client's queue, and so does the query that decides on a reset. With three relays and another program's download in a queue of 1 s, at 500 kbit/s and 800 ms, 8 of 18 resets came after 5 s at afa9a0df, the latest after 7.6 s. The connector's took at most 4.1 s.
