# short-second-pause: the promise check ended a pause before its report was due

Status: fixed in the check

**Found by** CI, in one of five runs of `successive_failures_5`. The connector seemed to report neither the break of an idle stream nor its resumption.

**Cause.** The harness resumed the second paused relay as soon as each client had logged any interruption. Here that was the report of the *first* pause, in time at 3.99 s, and 0.9 s after the second had begun.
So the second pause lasted 3.4 s, which need not be reported, and neither end did. The checker took the client's line for that report, and missed the connector's. The same could cut a first pause short.

**Wrong guess.** A change to the connector's reports of a second outage. The logs show both ends' reports of the first pause, and the move off the second after 1.5 s.

**Fix.** Each pause lasts 6 s, as in the other scenarios, and the same reports are due within the same 5 s. Both scenarios then passed eight times each, on five seeds.
