# clients-12: the helper and a local forwarder send queries to each other

Status: open

Found by a model tester.

**How it shows.** `resolv.conf` lists dnsmasq and then the server that dnsmasq reads from it. With `--strict-order`, every lookup takes 5 s.

**Cause.** dnsmasq reads the helper's lines too, and the first of them forwards to dnsmasq.

**Options,** which a model rejected by reasoning and did not build:

| Option | Why not |
|---|---|
| Skip that server, as for [laptop2-6](laptop2-6.md) | Its own records would get other answers |
| Refuse a question that is already pending at that server | Two programs can ask the same, and the helper and the client do not share what is pending |
| Refuse the queries of that server's user | dnsmasq binds as root and asks as another user |

**Test.** `known_issues::local_forwarder_gets_no_query_back` in `networks::tun::resolvers` is expected to fail.
