//! The device's routes. They are in the main table, so the kernel removes them with the device.

use std::{
    collections::BTreeSet,
    fs::File,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use ipnet::IpNet;
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, netlink::SocketAddrNetlink};
use serde::Deserialize;
use tokio::io::unix::AsyncFd;

use super::{
    DEVICE_NAME,
    program::{run_ip, run_program},
};
use crate::{Pool, device::watch_descriptor, pool::Side};

/// `RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE`.
const ROUTE_GROUPS: u32 = 0x40 | 0x400;
/// No other program's route has this metric, so none is replaced.
const METRIC: u32 = 30_565;

/// The main table, as `ip -json route` prints it.
#[derive(Default)]
pub struct RouteTable {
    pub own_subnets: BTreeSet<IpNet>,
    /// Those of other links, with their gateways.
    pub other_routes: BTreeSet<(IpNet, Option<IpAddr>)>,
}

#[derive(Deserialize)]
struct Route {
    #[serde(default)]
    dst: String,
    dev: Option<String>,
    gateway: Option<IpAddr>,
    #[serde(default)]
    nexthops: Vec<Route>,
}

impl RouteTable {
    pub async fn read() -> io::Result<Self> {
        let mut table = Self::default();
        for (family, any) in [("-4", IpAddr::from(Ipv4Addr::UNSPECIFIED)), ("-6", Ipv6Addr::UNSPECIFIED.into())] {
            let output = run_program("ip", &[family, "-json", "route"], "").await?;
            for route in serde_json::from_slice::<Vec<Route>>(&output)? {
                let subnet = route.dst.parse().or_else(|_| route.dst.parse::<IpAddr>().map(IpNet::from));
                let subnet = subnet.unwrap_or(IpNet::new_assert(any, 0));
                if route.dev.as_deref() == Some(DEVICE_NAME) {
                    table.own_subnets.insert(subnet);
                } else {
                    table.other_routes.extend(route.nexthops.iter().chain([&route]).map(|it| (subnet, it.gateway)));
                }
            }
        }
        Ok(table)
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

    /// Additions come first, so that no packet for a captured address leaves by another link meanwhile.
    pub async fn replace_routes(&self, pool: Pool, routes: &BTreeSet<IpNet>) -> io::Result<()> {
        let mut script = String::new();
        // With an IPv6 address, programs would start to ask for and try those of public hosts.
        let has_ipv6 = |subnets: &BTreeSet<IpNet>| subnets.iter().any(|subnet| subnet.addr().is_ipv6());
        for side in Side::ALL.into_iter().filter(|_| has_ipv6(routes) && !has_ipv6(&self.own_subnets)) {
            script +=
                &format!("address replace {} dev {DEVICE_NAME} nodad noprefixroute\n", pool.get_address(side, true));
        }
        for subnet in routes.difference(&self.own_subnets) {
            let source = pool.get_address(Side::Application, subnet.addr().is_ipv6());
            script += &format!("route replace {subnet} dev {DEVICE_NAME} src {source} metric {METRIC}\n");
        }
        script.extend(self.own_subnets.difference(routes).map(|it| format!("route delete {it} dev {DEVICE_NAME}\n")));
        if script.is_empty() { Ok(()) } else { run_ip(&script).await }
    }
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

/// Tells when any route has changed.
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
