# limits-35: behind a proxy, a relay keeps exceeding a policer

Status: fixed

Found by a model tester of the second fix for [limits-27](limits-27.md), which caused it.

**How it showed.** A client downloaded through an HTTP proxy, with a policer of 0.5 Mbit/s between the two. Retransmissions rose from 308 to 6,532, the download stalled, and a stream was interrupted.

**Cause.** A relay lifted every cap while its kernel had retransmitted nothing. Behind a proxy, the proxy's kernel retransmits.

**Fix.** A link lifts only its first cap, and only above an RTT of 250 ms.

**Test.** `only_the_first_cap_on_a_long_path_is_reverted` of weir-proto, which fails without the fix.

**Rerun.** The finder's script, once for each version at an RTT of 80 ms: without the fix it failed with a pause of 7.6 s and 2,091 retransmissions, and with it passed with 2.8 s and 686. Before limits-27's second fix, it had 1.2 s and 352.

**Cost.** On a long path behind a proxy, each link must find its policer twice. At 600 ms, one run had 877 retransmissions instead of 544, with the same goodput and pause. Other spurious caps stay.
