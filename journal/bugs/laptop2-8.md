# laptop2-8: lookups that are pending when the client stops fail (also laptop2-3)

Status: fixed while the helper runs, and in its network namespace

Found by a model tester.

**How it showed.** Five of five pending lookups failed, and so did all lookups of a container with a copy of the file. The fix of laptop-7 introduced it.

**Cause.** The helper's servers closed with the session, and the C library had no other.

**Fix.** They run until the helper ends, which waits up to 4 s for pending queries.

**Cost.** Still open: a copy of the file has no working server once the helper has ended, or in another network namespace. Leaving the computer's servers among the first three would bring back laptop-7's wrong answers.

No text of the file serves both. In another namespace, the C library finds the helper's addresses refused and must go on to the computer's server. In the helper's own namespace after a crash, it finds the same and must not, or a service's name reaches the access network. A fix must leave the file alone and intercept port 53, which [tun-dns.md](../tun-dns.md) rejects. It was not built.

**Test.** `idle_helper_serves_a_copy_of_the_file_and_removes_its_lines_from_a_restored_one` in `networks::tun::resolvers`. `known_issues::copy_of_resolv_conf_works_after_the_helper_has_ended` and `known_issues::another_network_namespace_resolves_names_with_the_edited_file` are expected to fail.
