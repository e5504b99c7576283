//! nftables presets for outbound-only networks.

use std::net::SocketAddr;

/// A host's firewall. Blocked packets are dropped silently, and loopback traffic is always allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Firewall {
    Open,
    /// Outbound TCP connections to port 443, and nothing inbound.
    OutboundHttpsOnly,
    /// Outbound TCP connections to this address and port, and nothing inbound.
    ProxyOnly(SocketAddr),
}

impl Firewall {
    /// Returns a script that replaces the previous preset atomically. The rules are stateless, so they treat
    /// existing connections like new ones.
    pub(crate) fn build_script(self) -> String {
        let reset = "table inet lab_firewall\ndelete table inet lab_firewall";
        let (outbound, inbound) = match self {
            Self::Open => return reset.to_owned(),
            Self::OutboundHttpsOnly => ("tcp dport 443".to_owned(), "tcp sport 443".to_owned()),
            Self::ProxyOnly(proxy) => {
                let (family, ip, port) = (if proxy.is_ipv4() { "ip" } else { "ip6" }, proxy.ip(), proxy.port());
                (format!("{family} daddr {ip} tcp dport {port}"), format!("{family} saddr {ip} tcp sport {port}"))
            }
        };
        format!(
            "{reset}
             table inet lab_firewall {{
                 chain output {{
                     type filter hook output priority filter; policy drop
                     oif lo accept
                     {outbound} accept
                 }}
                 chain input {{
                     type filter hook input priority filter; policy drop
                     iif lo accept
                     {inbound} tcp flags & (syn | ack) != syn accept
                 }}
             }}"
        )
    }
}
