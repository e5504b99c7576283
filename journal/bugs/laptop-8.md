# laptop-8: with systemd-resolved, a name beside a service's goes to the wrong server

Status: fixed

Found by a model tester.

**How it showed.** A name that a VPN's server had answered got the access network's answer.

**Cause.** The helper claims parent domains, and forwarded their other names to a flat list of all servers.

**Fix.** It forwards to the links that systemd-resolved would choose, with their ports. With DNS over TLS or DNSSEC it claims no parent.

**Cost.** In that case, a new name beside a listed one waits for the client's poll.

**Test.** `domains_of_other_links_take_no_service_and_keep_their_own_names` in `networks::tun::resolvers`.
