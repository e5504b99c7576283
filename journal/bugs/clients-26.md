# clients-26: with `options use-vc`, an unreachable first name server makes every public name unknown

Status: fixed

Found by a model tester.

**How it showed.** Without the TUN device, glibc turned to the second server. With it, every lookup failed at once with the permanent `EAI_NONAME`.

**Cause.** Each loopback server stands for one server of `resolv.conf`, and answered REFUSED if that was unreachable. Over UDP glibc then asks its next server. Over TCP it takes any reply as final.

**Fix.** Over TCP, a loopback server closes the connection instead. The device's own address, which only systemd-resolved asks, still answers REFUSED.

**Test.** `tcp_resolver_tries_its_next_server_after_an_unreachable_one` in `networks::tun::resolvers`.
