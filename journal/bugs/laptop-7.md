# laptop-7: after a fault, the access network answers for a service's name

Status: fixed where the helper has its query filter, and elsewhere for resolvers that use three servers

Found by a model tester.

**How it showed.** With the connector down, a full disk, a stopped client or a newly replaced resolv.conf, programs got the access network's records.

**Cause.** The helper was only the first server, so SERVFAIL or silence sent the C library to the next. The file was polled once a second.

**Fix.** All three servers that the C library uses are the helper's, a service's name with a search domain is denied, and inotify wakes the helper. [tun-dns.md](../tun-dns.md) has the options.

**Cost.** After a crash, no name resolves until the file is restored, which a child process does at once.

**Test.** `failed_lookup_of_a_service_reaches_no_other_server` in `networks::tun::resolvers`.

[A filter](../tun-query-filter.md) covers resolvers with more servers, and the milliseconds after another program has replaced the file: `server_of_another_link_gets_every_name_but_those_of_services` in `networks::tun::query_filter`. `known_issues::resolver_with_more_than_three_servers_gets_no_answer_while_the_client_is_stopped` has a name server on loopback, so no filter, and is expected to fail.
