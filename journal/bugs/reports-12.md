# reports-12: the helper misreads four layouts of the resolver (also laptop-21)

Status: fixed

Found by a model tester.

**How it showed.** No public name resolved without a `nameserver` line, no service's with systemd-resolved's stub in second position or a comment in Latin-1, and no sibling with a server on port 5353.

**Cause.** The helper's model of the resolver differed from glibc's and systemd-resolved's.

**Fix.** It reads the file as bytes, assumes 127.0.0.1 without a server, edits the file unless the stub is its only server, and takes systemd-resolved's servers from `resolvectl status`.

**Cost.** With systemd-resolved, `resolvectl` runs every 4 s.

**Test.** `random_resolv_conf_gives_other_names_the_same_answers` in `networks::tun::resolvers`, and `status_gives_the_servers_and_domains_of_each_active_scope` in `weir-tun`.
