//! How one connection reaches its peer, and which ways have been found to stall.

use std::net::SocketAddr;

use super::{Address, Mode};

const MAX_AVOIDED_COUNT: usize = 64;

/// Where a TCP connection goes. `endpoint` is an address of `target`, or of the proxy.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Hop {
    pub target: Address,
    pub endpoint: SocketAddr,
    pub proxy: Option<Address>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Route {
    pub(super) hop: Hop,
    pub mode: Mode,
    /// The connection's segments fit the smallest MTU, in both directions.
    pub has_small_segments: bool,
}

impl Route {
    pub fn get_target(&self) -> &Address {
        &self.hop.target
    }
}

/// What path checks have found necessary for a connection to carry traffic. Only another check changes it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Workarounds {
    pub needs_websocket: bool,
    pub needs_small_segments: bool,
    /// These are dialed last.
    pub avoided_hops: Vec<Hop>,
}

impl Workarounds {
    /// Records that `route` has carried traffic, and was the best one to do so in a check of `checked_hop`.
    pub fn adopt_route(&mut self, route: &Route, checked_hop: &Hop) {
        (self.needs_websocket, self.needs_small_segments) = (route.mode.uses_websocket(), route.has_small_segments);
        self.avoided_hops.retain(|hop| hop != &route.hop && hop != checked_hop);
        if route.hop != *checked_hop {
            self.avoided_hops.insert(0, checked_hop.clone());
            self.avoided_hops.truncate(MAX_AVOIDED_COUNT);
        }
    }

    pub fn is_refuted(&self, route: &Route) -> bool {
        (self.needs_websocket && !route.mode.uses_websocket())
            || (self.needs_small_segments && !route.has_small_segments)
            || self.avoided_hops.contains(&route.hop)
    }

    pub fn find_avoided_hop(&self, addresses: &[String]) -> Option<&Hop> {
        let targets: Vec<_> = addresses.iter().filter_map(|address| Address::parse(address)).collect();
        self.avoided_hops.iter().rev().find(|hop| targets.contains(&hop.target))
    }
}
