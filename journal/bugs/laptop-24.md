# laptop-24: a host that needs no login resets the count of rejected logins

Status: fixed

Found by a model tester.

**How it showed.** With a proxy that checked the password for one relay only, 3 logins failed within 160 s.

**Cause.** Any 2xx status counted as an acceptance of the password.

**Fix.** After a rejection, each dial first asks without the password, and only a target that then demands it can clear the count. Asking first for every target was rejected: it adds two round trips to the proxy to each failover.

**Cost.** Before the first rejection, such a host still lets requests overlap for 2 s, and each of them can fail once.

**Test.** `only_a_target_that_demands_a_login_gets_the_retry_of_a_rejected_password` and `targets_that_need_no_login_neither_clear_nor_hide_a_rejection` in weir-transport.
