//! Reads the kernel's routing state, and plans the device's part of it.
//!
//! The routes of the pool and the subnets are in the table `local`, or for IPv6 behind the first rules, so no other route
//! outranks them and only the helper withdraws one. An open connection does not depend on them: a rule selects the device
//! by its source address.

use std::{
    collections::BTreeSet,
    fs::File,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4},
    path::Path,
};

use ipnet::IpNet;
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, netlink::SocketAddrNetlink};
use tokio::io::unix::AsyncFd;

use super::{
    DEVICE_NAME,
    program::run_program,
    resolver::PLACEHOLDER_SERVER,
    settings::{DEVICE_TABLE, IPV6_TABLE, LOCAL_TABLE, MAIN_TABLE, METRIC, Setting, UNREACHABLE_METRIC, parse_value},
};
use crate::{Pool, device::watch_descriptor, pool::Side};

/// `RTMGRP_LINK`, the groups of addresses, routes and rules for IPv4, and those for IPv6.
const ROUTE_GROUPS: u32 = 0x1 | 0x10 | 0x40 | 0x80 | 0x100 | 0x400 | 1 << (libc::RTNLGRP_IPV6_RULE - 1);
const MAIN_RULE_PRIORITY: u32 = 32_766;

/// The routes and rules of all tables, and the state of the device.
#[derive(Debug, Default)]
pub struct RouteTable {
    pub own_settings: BTreeSet<Setting>,
    /// Those of other links, with their gateways.
    pub other_routes: BTreeSet<(IpNet, Option<IpAddr>)>,
    /// The other links' own addresses.
    local_addresses: BTreeSet<IpAddr>,
    pub broadcast_addresses: BTreeSet<IpAddr>,
    /// With whether the rule is for IPv6.
    other_rule_priorities: BTreeSet<(bool, u32)>,
    /// The tables that every program's packets consult before the main one, each for a range of destinations.
    general_tables: Vec<(u32, IpNet)>,
}

/// What the device's routes and rules are derived from, besides the [`RouteTable`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RouteRequest {
    pub subnets: BTreeSet<IpNet>,
    pub excluded_addresses: Vec<IpAddr>,
    pub flows: BTreeSet<(u16, SocketAddr)>,
    pub direct_connections: BTreeSet<(SocketAddrV4, SocketAddrV4)>,
    /// With an IPv6 address, programs start to ask for and try those of public hosts. Once set, it stays for open connections.
    pub has_ipv6: bool,
}

impl RouteTable {
    pub async fn read() -> io::Result<Self> {
        let mut table = Self::default();
        for (family, any) in [("-4", IpAddr::from(Ipv4Addr::UNSPECIFIED)), ("-6", Ipv6Addr::UNSPECIFIED.into())] {
            if any.is_ipv4() || Path::new("/proc/sys/net/ipv6").exists() {
                // The JSON of some routes repeats a key or is malformed.
                let script = "link show\naddress show\nrule show\nroute show table all\n";
                let output = run_program("ip", &[family, "-Numeric", "-oneline", "-batch", "-"], script).await?;
                table.add_lines(&String::from_utf8_lossy(&output), any);
            }
        }
        Ok(table)
    }

    /// `text` is the output of `ip` for the address family of `any`. The rules precede the routes. A line that
    /// is not understood is skipped.
    pub fn add_lines(&mut self, text: &str, any: IpAddr) {
        for line in text.lines() {
            let words: Vec<_> = line.split([' ', '\t', '\\']).filter(|word| !word.is_empty()).collect();
            let number = words.first().and_then(|word| word.strip_suffix(':')?.parse().ok());
            match (number, words.get(1).copied()) {
                (Some(priority), Some("from" | "not")) => self.add_rule(priority, &words, any),
                (Some(_), Some(DEVICE_NAME)) => {
                    let address = words.get(3).and_then(|word| parse_subnet(word));
                    self.own_settings.extend(address.map(|it| Setting::Address(it.addr())));
                }
                (Some(_), Some(name)) => {
                    if name.strip_suffix(':') == Some(DEVICE_NAME) && Setting::is_link_configured(&words) {
                        self.own_settings.insert(Setting::Link);
                    }
                }
                _ => self.add_route(&words, any),
            }
        }
    }

    fn add_rule(&mut self, priority: u32, words: &[&str], any: IpAddr) {
        let parse_flow = || {
            let remote = SocketAddr::new(parse_value(words, "to")?, parse_value(words, "dport")?);
            Some(Setting::FlowRule { priority, port: parse_value(words, "sport")?, remote })
        };
        let parse_source = || Some(Setting::SourceRule { priority, source: parse_value(words, "from")? });
        let parse_direct = || {
            let parse_address = |ip, port| Some(SocketAddrV4::new(parse_value(words, ip)?, parse_value(words, port)?));
            let (local, remote) = (parse_address("from", "sport")?, parse_address("to", "dport")?);
            (parse_value(words, "goto") == priority.checked_add(2)).then_some(Setting::DirectRule {
                priority,
                local,
                remote,
            })
        };
        match parse_value(words, "lookup") {
            None if parse_direct().is_some() => self.own_settings.extend(parse_direct()),
            Some(IPV6_TABLE) if any.is_ipv4() => {
                self.own_settings
                    .extend(parse_value(words, "to").map(|address| Setting::AddressRule { priority, address }));
            }
            Some(DEVICE_TABLE) => self.own_settings.extend(parse_source().or_else(parse_flow)),
            Some(IPV6_TABLE) => {
                // `ip` prints a name, a number or `ipproto-NUMBER`.
                let is_tcp = parse_value::<String>(words, "ipproto").is_some_and(|it| it == "tcp" || it.ends_with('6'));
                let protocol = if is_tcp { libc::IPPROTO_TCP } else { libc::IPPROTO_UDP };
                self.own_settings.insert(Setting::ProtocolRule { priority, protocol });
            }
            Some(LOCAL_TABLE) => {}
            table => {
                self.other_rule_priorities.insert((any.is_ipv6(), priority));
                let destinations = match words[1..words.iter().position(|&word| word == "lookup").unwrap_or(1)] {
                    ["from", "all"] | ["from", "all", "iif", "lo"] | ["not", "from", "all", "fwmark", _] => {
                        IpNet::new(any, 0).ok()
                    }
                    ["from", "all", "to", subnet] => parse_subnet(subnet),
                    _ => None,
                };
                self.general_tables.extend(table.zip(destinations).filter(|_| priority < MAIN_RULE_PRIORITY));
            }
        }
    }

    fn add_route(&mut self, words: &[&str], any: IpAddr) {
        let (route_type, words) = match words.first().and_then(|word| word.parse().ok()) {
            Some(route_type) => (route_type, &words[1..]),
            None => (libc::RTN_UNICAST, words),
        };
        let parse_destination = |&word| if word == "default" { IpNet::new(any, 0).ok() } else { parse_subnet(word) };
        let Some(subnet) = words.first().and_then(parse_destination) else { return };
        let (table, metric) = (parse_value(words, "table").unwrap_or(MAIN_TABLE), parse_value(words, "metric"));
        if route_type == libc::RTN_UNREACHABLE && metric == Some(UNREACHABLE_METRIC) {
            self.own_settings.insert(Setting::UnreachableRoute { table, subnet });
        } else if words.windows(2).any(|pair| pair == ["dev", DEVICE_NAME]) {
            let source = parse_value(words, "src").filter(|_| metric == Some(METRIC));
            self.own_settings.extend(source.map(|source| Setting::DeviceRoute { table, subnet, source }));
        } else if route_type == libc::RTN_BROADCAST {
            self.broadcast_addresses.insert(subnet.addr());
        } else if route_type == libc::RTN_LOCAL && subnet.prefix_len() == subnet.max_prefix_len() {
            self.local_addresses.insert(subnet.addr());
        } else if [libc::RTN_UNICAST, libc::RTN_LOCAL].contains(&route_type) && self.is_consulted(table, subnet) {
            // A gateway of the other address family follows the name of that family.
            let next_hops = words.split(|&word| word == "via").skip(1);
            let gateways = next_hops.filter_map(|words| words.iter().take(2).find_map(|word| word.parse().ok()));
            self.other_routes.extend(gateways.map(Some).chain([None]).map(|gateway| (subnet, gateway)));
        }
    }

    fn is_consulted(&self, table: u32, subnet: IpNet) -> bool {
        [MAIN_TABLE, LOCAL_TABLE].contains(&table)
            || self.general_tables.iter().any(|(it, destinations)| *it == table && destinations.contains(&subnet))
    }

    /// Returns the last priority before all other rules. A rule that is added without one gets the one before the first, so
    /// an earlier priority would change the order of other programs' rules.
    fn select_rule_priority(&self, is_ipv6: bool) -> u32 {
        let first = self.other_rule_priorities.iter().find(|(it, _)| *it == is_ipv6);
        first.map_or(MAIN_RULE_PRIORITY, |&(_, priority)| priority).saturating_sub(1)
    }

    /// Returns the addresses of the pool that lead to no service, because the computer needs them on another link.
    pub fn list_pool_conflicts(&self, pool: Pool, excluded_addresses: &[IpAddr]) -> BTreeSet<IpAddr> {
        let gateways = self.other_routes.iter().filter_map(|(_, gateway)| gateway.as_ref());
        let addresses = gateways.chain(excluded_addresses).chain(&self.local_addresses);
        addresses
            .chain(&self.broadcast_addresses)
            .copied()
            .filter(|it| IpNet::from(pool.subnet()).contains(it))
            .collect()
    }

    /// Returns every setting that the device needs.
    pub fn plan_settings(&self, pool: Pool, request: &RouteRequest) -> BTreeSet<Setting> {
        let mut settings = list_device_settings(pool, request.has_ipv6);
        for is_ipv6 in [false, true].into_iter().filter(|&is_ipv6| request.has_ipv6 || !is_ipv6) {
            let source = pool.get_address(Side::Application, is_ipv6);
            let (table, subnet) = (DEVICE_TABLE, IpNet::new_assert(source, 0).trunc());
            settings.extend([
                Setting::UnreachableRoute { table, subnet },
                Setting::DeviceRoute { table, subnet, source },
                Setting::SourceRule {
                    priority: self.select_rule_priority(is_ipv6),
                    source: pool.get_device_subnet(is_ipv6),
                },
            ]);
        }
        let routes = self.plan_routes(pool, &request.subnets, &request.excluded_addresses);
        let (priority, mut remaining_routes, mut holes) =
            (self.select_rule_priority(false), BTreeSet::new(), Vec::new());
        // Both rules need a priority of their own, before every other program's.
        for &(local, remote) in request.direct_connections.iter().filter(|_| priority > 1) {
            let (subnet, source) = (IpNet::from(IpAddr::V4(*remote.ip())), pool.get_address(Side::Application, false));
            if routes.iter().any(|route| route.contains(&subnet)) {
                holes.push(subnet);
                settings.extend([
                    Setting::DeviceRoute { table: IPV6_TABLE, subnet, source },
                    Setting::AddressRule { priority, address: *remote.ip() },
                    Setting::DirectRule { priority: priority - 1, local, remote },
                ]);
            }
        }
        routes.iter().for_each(|&route| add_remainder(&mut remaining_routes, route, &holes));
        for subnet in remaining_routes {
            let source = pool.get_address(Side::Application, subnet.addr().is_ipv6());
            let tables: &[_] = if source.is_ipv4() { &[LOCAL_TABLE] } else { &[IPV6_TABLE, MAIN_TABLE] };
            settings.extend(tables.iter().map(|&table| Setting::DeviceRoute { table, subnet, source }));
        }
        let protocols = [libc::IPPROTO_TCP, libc::IPPROTO_UDP].into_iter().filter(|_| request.has_ipv6);
        let priority = self.select_rule_priority(true);
        settings.extend(protocols.map(|protocol| Setting::ProtocolRule { priority, protocol }));
        // They apply while the device is down, and between two clients.
        let pool_routes = self.plan_routes(pool, &BTreeSet::new(), &request.excluded_addresses);
        settings.extend(pool_routes.into_iter().map(|subnet| Setting::UnreachableRoute { table: MAIN_TABLE, subnet }));
        // Another server may listen on all addresses.
        settings
            .insert(Setting::UnreachableRoute { table: LOCAL_TABLE, subnet: IpAddr::from(PLACEHOLDER_SERVER).into() });
        // An unconnected socket has no source address, so its flow needs a rule once its destination has no route.
        let flows = request.flows.iter().filter(|(_, remote)| !routes.iter().any(|it| it.contains(&remote.ip())));
        settings.extend(flows.map(|&(port, remote)| Setting::FlowRule {
            priority: self.select_rule_priority(remote.is_ipv6()),
            port,
            remote,
        }));
        settings
    }

    /// Returns the routes for `pool` and `subnets`, without `excluded_addresses` and the gateways. Within a subnet, another
    /// link keeps a route that is at least as specific.
    pub fn plan_routes(&self, pool: Pool, subnets: &BTreeSet<IpNet>, excluded_addresses: &[IpAddr]) -> BTreeSet<IpNet> {
        let gateways = self.other_routes.iter().filter_map(|(_, gateway)| gateway.as_ref());
        let protected: Vec<IpNet> = gateways.chain(excluded_addresses).map(|&address| address.into()).collect();
        let mut routes = BTreeSet::new();
        add_remainder(&mut routes, pool.subnet().into(), &protected);
        for subnet in subnets {
            let local_subnets = self.other_routes.iter().map(|(other, _)| other).filter(|it| subnet.contains(*it));
            add_remainder(&mut routes, *subnet, &local_subnets.chain(&protected).copied().collect::<Vec<_>>());
        }
        routes
    }
}

/// Returns the settings of the link and its addresses.
pub fn list_device_settings(pool: Pool, has_ipv6: bool) -> BTreeSet<Setting> {
    let addresses = [false, has_ipv6].into_iter().flat_map(|it| Side::ALL.map(|side| pool.get_address(side, it)));
    addresses.map(Setting::Address).chain([Setting::Link]).collect()
}

fn parse_subnet(word: &str) -> Option<IpNet> {
    word.parse().ok().or_else(|| word.parse::<IpAddr>().ok().map(IpNet::from))
}

/// Adds the fewest subnets that cover `subnet` without `holes`.
fn add_remainder(routes: &mut BTreeSet<IpNet>, subnet: IpNet, holes: &[IpNet]) {
    if holes.iter().any(|hole| hole.contains(&subnet)) {
        return;
    }
    let holes: Vec<_> = holes.iter().copied().filter(|hole| subnet.contains(hole)).collect();
    if holes.is_empty() {
        routes.insert(subnet);
    } else {
        let halves = subnet.subnets(subnet.prefix_len() + 1).expect("a hole is more specific than the subnet");
        halves.for_each(|half| add_remainder(routes, half, &holes));
    }
}

/// Tells when any link, address, route or rule has changed.
pub struct RouteMonitor(AsyncFd<File>);

impl RouteMonitor {
    pub fn open() -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = rustix::net::socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None)?;
        rustix::net::bind(&socket, &SocketAddrNetlink::new(0, ROUTE_GROUPS))?;
        Ok(Self(watch_descriptor(socket)?))
    }

    pub async fn wait_for_change(&self) -> io::Result<()> {
        let mut readiness = self.0.readable().await?;
        // An overflow is an error, and a change too.
        while rustix::net::recv(self.0.get_ref(), &mut [0; 1], RecvFlags::empty()) != Err(rustix::io::Errno::AGAIN) {}
        readiness.clear_ready();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_route_that_programs_use_leaves_its_network_uncaptured() {
        for (rule, route, is_captured) in [
            ("5270:\tfrom all lookup 52", "10.20.5.0/24 dev vpn0 table 52", false),
            ("99:\tnot from all fwmark 0xca6c lookup 52", "10.20.5.0/24 dev vpn0 table 52", false),
            ("99:\tfrom all to 10.20.0.0/16 lookup 52", "10.20.5.0/24 dev vpn0 table 52", false),
            ("99:\tfrom all to 10.21.0.0/16 lookup 52", "10.20.5.0/24 dev vpn0 table 52", true),
            ("99:\tfrom all fwmark 0x7 lookup 52", "10.20.5.0/24 dev vpn0 table 52", true),
            ("99:\tfrom 10.9.0.2 lookup 52", "10.20.5.0/24 dev vpn0 table 52", true),
            ("40000:\tfrom all lookup 52", "10.20.5.0/24 dev vpn0 table 52", true),
            ("", "10.20.5.0/24 dev vpn0 table 52", true),
            ("", "7 10.20.0.0/16 metric 4000", true),
        ] {
            let mut table = RouteTable::default();
            table.add_lines(&format!("{rule}\n{route}\n"), Ipv4Addr::UNSPECIFIED.into());
            let routes = table.plan_routes(Pool::default(), &["10.20.0.0/16".parse().unwrap()].into(), &[]);
            assert_eq!(
                routes.iter().any(|it| it.contains(&IpAddr::from([10, 20, 5, 7]))),
                is_captured,
                "{rule} {route}"
            );
        }
    }

    #[test]
    fn gateways_excluded_addresses_and_narrower_local_networks_are_not_captured() {
        let parse_subnet = |text: &str| text.parse::<IpNet>().unwrap();
        let other_routes = [("0.0.0.0/0", Some("172.16.0.1")), ("10.5.0.0/16", None), ("172.16.0.0/12", None)];
        let other_routes =
            other_routes.map(|(subnet, gateway)| (parse_subnet(subnet), gateway.map(|it| it.parse().unwrap())));
        let table = RouteTable { other_routes: other_routes.into(), ..RouteTable::default() };
        let subnets = ["10.0.0.0/8", "10.5.7.0/24", "172.16.0.0/24"].map(parse_subnet).into();
        let excluded = ["10.9.9.9", "198.19.0.53"].map(|text| text.parse().unwrap());
        let routes = table.plan_routes(Pool::default(), &subnets, &excluded);
        let is_captured = |text: &str| routes.iter().any(|route| route.contains(&text.parse::<IpAddr>().unwrap()));
        assert!(
            ["10.0.0.0", "10.9.9.8", "10.9.9.10", "10.5.7.1", "172.16.0.2", "198.19.0.54"].into_iter().all(is_captured)
        );
        assert!(
            !["10.9.9.9", "10.5.0.1", "172.16.0.1", "172.16.1.1", "198.19.0.53", "11.0.0.0"]
                .into_iter()
                .any(is_captured)
        );
    }
}
