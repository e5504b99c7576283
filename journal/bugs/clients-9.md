# clients-9: with systemd-resolved, the access network answers a service's name that has no dot

Status: fixed

Found by a model tester.

**How it showed.** With `hosts = ["intranet"]`, curl got the hotel's page through its search domain. A query with a space in a label also went there, although a wildcard covered it.

**Cause.** systemd-resolved routes no single label by a link's domains. A name with an unusual byte counted as empty.

**Fix.** Such a name makes the helper edit `resolv.conf`, as a contested domain does. An unusual byte becomes `?`, so the name keeps its domain.

**Cost.** With `resolve` in `nsswitch.conf` it stays open, and the state is `failed`.

**Test.** `name_without_a_dot_is_captured_with_systemd_resolved` in `networks::tun::names`, and two rows of the test of [clients-2](clients-2.md).
