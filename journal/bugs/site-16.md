# site-16: the names of a service with several hosts lack a target's DNS guarantees

Status: fixed

**Found by** a model tester. With a source after `dns` in nsswitch.conf, a SERVFAIL ended the last answer. And one client's 600 names in a zone that did not answer had another service's name refused.

**Cause.** These names had a lookup of their own, which took the failure for a denial, and 512 threads for all of them.

**Fix.** They use the lookup of targets. The names of one entry of `hosts` get two thirds of the 768 threads that the other entries leave.

**Cost.** A name's refresh takes up to two more queries. Clients of one wildcard still share its 512 threads.

**Test.** `networks::targets::last_answer_serves_a_service_with_several_hosts_through_a_dns_failure`, and `lookups_that_do_not_end_leave_threads_for_other_entries` of weir-endpoint.

**Failed first.** One read of the hosts file decided whether the name got a final dot, so a file that was being rewritten sent streams to the host that DNS names, as a model tester showed. That decision now follows the second read that targets get: `service_with_several_hosts_keeps_its_host_while_the_hosts_file_is_rewritten`.
