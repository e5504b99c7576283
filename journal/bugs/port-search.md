# port-search: a connector without free local ports stops serving its links

Status: fixed

**Found by** a model, in the `crash` variant of [beyond-target](../beyond-target.md). After an upgrade, eight connectors resumed in 2 to 3 s. Two lost their links and took up to 12 s.

**Cause.** Those two shared a host whose ports towards one address were all in use. A `connect` then searches every port, for about 3 ms. The backoff of 100 ms was kept for each service, and
80 services had that address, so it never applied: each connector spent a core in the kernel. The successor then started 2,000 inherited opens in one round, which had no bound and lasted 7 s.

**Fix.** The backoff is kept for each address, and is set and read at the system call. A round serves ready sessions for 10 ms at a time, and then its links.

One machine, four CPUs, 18,000 streams on all ports, 240 services at one address and 2,500 opens a second. The runs alternated.

| | ce7f238e | With the fix | be403150 |
|---|---|---|---|
| The connector's cores before the upgrade | 1.3 to 1.6 | 0.3 to 0.4 | 1.3 |
| Keystroke p50 and p99 then, ms | 28 to 44; 209 to 235 | 4; 37 to 57 | 17 to 43; 130 to 200 |
| Streams resumed after the command, median and last, s | 3.9; 10.6 | 0.8; 1.4 | 1.8; 2.3 |
| Links reported as silent | Some | None | Not counted |

**Cost.** A port that becomes free is used up to 100 ms later by all services of its address, and not only by the one that had failed.

**The upgrade that timed out.** At five times the load, one upgrade on that host failed after its 5 s, and the old process went on. That is the limit of [site-18](site-18.md), and is right: both
connectors of the host copied their state at once on full CPUs. They were also searching for ports, but the host's records were lost, so the share of that is unknown.

**Test.** `exhaustion::services_at_one_address_share_a_failed_search_for_a_local_port`. The bound on a round has no test of its own.
