//! The TUN helper reads any output of `ip` and `resolvectl`, and any `/etc/resolv.conf`, without a panic.

use std::net::{Ipv4Addr, Ipv6Addr};

use weir_tun::{
    Pool,
    parsers::{ResolvedState, ResolverState, RouteTable},
};

pub fn run_input(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let mut table = RouteTable::default();
    table.add_lines(&text, Ipv4Addr::UNSPECIFIED.into());
    table.add_lines(&text, Ipv6Addr::UNSPECIFIED.into());
    assert!(!table.plan_settings(Pool::default(), &Default::default()).is_empty());
    let resolved = ResolvedState::parse(&text, [198, 19, 0, 1].into());
    assert!(resolved.scopes.iter().all(|scope| !scope.servers.is_empty()));
    assert!(!ResolverState::parse(&text, "laptop.example").get_upstreams(None).0.is_empty());
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    [
        "2: weir0: <NOARP,UP> mtu 65535 qlen 32767\n2: weir0 inet 198.19.0.1/32\n7 default table 30565 metric 30566\n\
         10.96.0.0/24 \\\tnexthop via 198.19.5.2 dev eth0\n99:\tfrom all to 10.2.0.1 sport 4 dport 5 lookup 30565\n",
        "Global\n DNS Servers [::1]:54 1.2.3.4#a\n\nLink 3 (eth0)\nCurrent Scopes: DNS\n DNS Servers: fe80::1%3\n DNS Domain: ~.\n",
        "search a.example\nnameserver 127.119.101.53\nnameserver fe80::1%lo\n",
    ]
    .map(Vec::from)
    .into()
}
