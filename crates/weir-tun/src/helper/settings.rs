//! The kernel's settings that the helper maintains, in the syntax of `ip`.

use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4},
};

use ipnet::IpNet;

use super::{DEVICE_NAME, program::run_program};
use crate::packet::MAX_PACKET_SIZE;

/// Holds a reset for each connection of a client that was killed. Linux accepts no more.
const QUEUE_LENGTH: usize = 32_767;
/// No other program's route has these metrics, so none is replaced.
pub const METRIC: u32 = 30_565;
pub const UNREACHABLE_METRIC: u32 = METRIC + 1;
pub const MAIN_TABLE: u32 = 254;
/// The kernel consults it before every rule that a program can add.
pub const LOCAL_TABLE: u32 = 255;
/// It sends every packet to the device, or refuses it.
pub const DEVICE_TABLE: u32 = 30_565;
/// It has the routes of the IPv6 subnets. In `LOCAL_TABLE`, the kernel would use them to find a new route's gateway.
/// It also has the address of each [`Setting::AddressRule`].
pub const IPV6_TABLE: u32 = DEVICE_TABLE + 1;

/// The order is that in which they can be added.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Setting {
    /// The device is up, with its MTU and queue length.
    Link,
    Address(IpAddr),
    UnreachableRoute {
        table: u32,
        subnet: IpNet,
    },
    DeviceRoute {
        table: u32,
        subnet: IpNet,
        source: IpAddr,
    },
    /// Selects `DEVICE_TABLE` for the packets from `source`.
    SourceRule {
        priority: u32,
        source: IpNet,
    },
    /// Selects `IPV6_TABLE` for the packets of an IP protocol. The lookup of a gateway has none.
    ProtocolRule {
        priority: u32,
        protocol: i32,
    },
    /// Selects `DEVICE_TABLE` for the datagrams from `port` to `remote`.
    FlowRule {
        priority: u32,
        port: u16,
        remote: SocketAddr,
    },
    /// Selects `IPV6_TABLE` for an address that has left `LOCAL_TABLE`, so that a `DirectRule` can precede its route.
    AddressRule {
        priority: u32,
        address: Ipv4Addr,
    },
    /// Skips the next priority, and so the device's rules, for one TCP connection and for the `rp_filter` of its replies.
    DirectRule {
        priority: u32,
        local: SocketAddrV4,
        remote: SocketAddrV4,
    },
}

impl Setting {
    fn is_ipv6(self) -> bool {
        match self {
            Self::Link | Self::AddressRule { .. } | Self::DirectRule { .. } => false,
            Self::ProtocolRule { .. } => true,
            Self::Address(address) | Self::DeviceRoute { source: address, .. } => address.is_ipv6(),
            Self::UnreachableRoute { subnet, .. } | Self::SourceRule { source: subnet, .. } => subnet.addr().is_ipv6(),
            Self::FlowRule { remote, .. } => remote.is_ipv6(),
        }
    }

    /// Returns the line of `ip -batch` that adds or deletes it.
    fn format_command(self, is_addition: bool) -> String {
        let (verb, rule_verb) = if is_addition { ("replace", "add") } else { ("delete", "delete") };
        // systemd-networkd deletes the rules of any other protocol.
        let format_rule = |priority, table, selector| {
            format!("rule {rule_verb} priority {priority} {selector} lookup {table} protocol kernel\n")
        };
        match self {
            Self::Link => format!("link set {DEVICE_NAME} mtu {MAX_PACKET_SIZE} txqueuelen {QUEUE_LENGTH} up\n"),
            Self::Address(address) => {
                let flags = if address.is_ipv6() { " nodad noprefixroute" } else { "" };
                format!("address {verb} {address} dev {DEVICE_NAME}{flags}\n")
            }
            Self::UnreachableRoute { table, subnet } => {
                format!("route {verb} unreachable {subnet} table {table} metric {UNREACHABLE_METRIC}\n")
            }
            // With the scope `link`, the kernel would look for a new route's gateway on the device.
            Self::DeviceRoute { table, subnet, source } => format!(
                "route {verb} unicast {subnet} dev {DEVICE_NAME} src {source} table {table} metric {METRIC} scope global\n"
            ),
            Self::SourceRule { priority, source } => format_rule(priority, DEVICE_TABLE, format!("from {source}")),
            Self::ProtocolRule { priority, protocol } => {
                format_rule(priority, IPV6_TABLE, format!("ipproto {protocol}"))
            }
            Self::AddressRule { priority, address } => format_rule(priority, IPV6_TABLE, format!("to {address}")),
            Self::DirectRule { priority, local, remote } => format!(
                "rule {rule_verb} priority {priority} from {} to {} ipproto 6 sport {} dport {} goto {} protocol kernel\n",
                local.ip(),
                remote.ip(),
                local.port(),
                remote.port(),
                priority.saturating_add(2)
            ),
            Self::FlowRule { priority, port, remote } => format_rule(
                priority,
                DEVICE_TABLE,
                format!("to {} ipproto 17 sport {port} dport {}", remote.ip(), remote.port()),
            ),
        }
    }

    /// Whether `words`, of a line of `ip link`, show [`Self::Link`].
    pub fn is_link_configured(words: &[&str]) -> bool {
        words.get(2).is_some_and(|flags| flags.split(['<', ',', '>']).any(|flag| flag == "UP"))
            && parse_value(words, "mtu") == Some(MAX_PACKET_SIZE)
            && parse_value(words, "qlen") == Some(QUEUE_LENGTH)
    }
}

/// Returns the word after the first `key`.
pub fn parse_value<T: std::str::FromStr>(words: &[&str], key: &str) -> Option<T> {
    words.iter().skip_while(|&&word| word != key).nth(1)?.parse().ok()
}

/// Turns `present` into `expected`, and continues after a failure. Additions come first, so that no packet for a captured
/// address leaves by another link meanwhile. The link and its addresses stay until the device is closed.
pub async fn replace_settings(present: &BTreeSet<Setting>, expected: &BTreeSet<Setting>) -> io::Result<()> {
    let deletions = present.difference(expected).filter(|it| !matches!(it, Setting::Link | Setting::Address(_)));
    let changes = expected.difference(present).map(|it| (it, true)).chain(deletions.map(|it| (it, false)));
    let mut result = Ok(());
    for (family, is_ipv6) in [("-4", false), ("-6", true)] {
        let changes = changes.clone().filter(|(setting, _)| setting.is_ipv6() == is_ipv6);
        let script: String = changes.map(|(setting, is_addition)| setting.format_command(is_addition)).collect();
        if !script.is_empty() {
            result = result.and(run_program("ip", &[family, "-force", "-batch", "-"], &script).await.map(drop));
        }
    }
    result
}
