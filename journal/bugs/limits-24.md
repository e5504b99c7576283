# limits-24: each directory change stalls a connector

Status: fixed

**Found by** a model tester of the routing fixes. With 16,000 streams that were opened by a real name, keystrokes waited 0.2 to 0.3 s. The fix of [data-5](data-5.md) had caused it.

**Cause.** The check of each stream scanned all hosts.

**Fix.** A directory indexes its hosts.

**Test.** None of its own, since that would be a timed test. `interfaces::names` covers the index's results.

**Rerun.** The tester's `directory_change_stalls_connector.py` shows 0.01 to 0.02 s, as with cdf109b.

**Cost.** A copy of the hosts for each directory; not measured.
