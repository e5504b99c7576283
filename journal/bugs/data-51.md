# data-51: with irregular resolver files, a connector dials another host than the system names

Status: fixed

Found by a model tester of the clients.

**How it showed.** 14 of 42 cases reached another host than `getent` gave, such as a hosts file that lists only `NAME.SEARCH_DOMAIN`, an indented line, or `search . DOMAIN`.

**Cause.** The parser accepts lines that glibc ignores and drops those that are not UTF-8. The search list ignored the root and `no-tld-query`. The DNS library applied the hosts file and its own special-use zones to each search name.

**Fix.** The lines that glibc ignores are left out, and the search list follows its rules. The library uses no hosts file. A search that included `localhost`, `invalid` or `onion` went to the system resolver, which [data-55](data-55.md) replaced.

**Failed attempts.** None.

**Test.** `targets::hosts_file_does_not_apply_to_search_names` of the network tests, which fails without the fix. The tests of `targets::lookup` have the irregular lines.

**Rerun.** `dns_differential.py`: none of 42 cases differs.

**Cost.** A `nameserver` line that glibc ignores, as with an indentation or CRLF, has no effect on the connector either.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
