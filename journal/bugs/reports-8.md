# reports-8: a wildcard over a search domain captures other domains' names (also laptop-11)

Status: fixed

Found by a model tester.

**How it showed.** With `*.corp.example` and `search corp.example`, `nas` and, under `ndots:5`, `www.example.org` got synthetic addresses. Beyond a quarter of the pool, names with only an AAAA record, a hosts entry or a `target` were denied.

**Cause.** Every name below a wildcard existed until a quarter of the pool was used. After that, only an A record counted.

**Fix.** The client asks the connector for each name that ends in a search domain, and the connector answers from the lookup that streams use. Asking for every name was built and dropped: each first lookup became a stream in the connector's log, and an older connector denied names that had worked. Another absent name still gets an address, whose connections are refused.

**Cost.** A round trip for such a name's first lookup in each session, and up to 4 s while the site is silent. A connector of 0.3.0 denies it if only its hosts file, an AAAA record or a `target` resolves it.

**Test.** `wildcard_over_a_search_domain_takes_only_the_names_that_its_site_resolves` in `networks::tun::names`.
