//! Decides which links a packet crosses and whether a black hole drops it.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::ops::Not;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

/// A set of packet sources or destinations. `&Host`, `[&Host; N]` and `&[Host]` convert into one; `!` inverts it.
#[derive(Clone, Debug)]
pub struct Selector(Condition);

#[derive(Clone, Debug)]
enum Condition {
    Any,
    Hosts(Vec<usize>),
    Ports(Vec<u16>),
    Addresses(Vec<IpAddr>),
    Processes(Vec<Arc<AtomicU32>>),
    Not(Box<Selector>),
    Or(Box<[Selector; 2]>),
}

/// The source or destination of one packet.
#[derive(Clone, Copy)]
pub(crate) struct Endpoint {
    pub host_index: usize,
    pub address: SocketAddr,
    /// The socket's owner. Known only on a loopback host.
    pub process_id: Option<u32>,
}

impl Selector {
    pub fn any() -> Self {
        Self(Condition::Any)
    }

    /// Selects sockets by their local TCP or UDP port.
    pub fn from_ports(ports: impl IntoIterator<Item = u16>) -> Self {
        Self(Condition::Ports(ports.into_iter().collect()))
    }

    /// Selects the present and future TCP sockets of processes on a loopback host. Children are not included.
    pub fn from_processes(process_ids: impl IntoIterator<Item = u32>) -> Self {
        Self::from_shared_process_ids(process_ids.into_iter().map(|id| Arc::new(id.into())))
    }

    /// Like [`Self::from_processes`]. Store the new id when a process restarts, before it connects.
    pub fn from_shared_process_ids(process_ids: impl IntoIterator<Item = Arc<AtomicU32>>) -> Self {
        Self(Condition::Processes(process_ids.into_iter().collect()))
    }

    pub fn from_addresses(addresses: impl IntoIterator<Item = IpAddr>) -> Self {
        Self(Condition::Addresses(addresses.into_iter().collect()))
    }

    /// Returns the union of two selectors.
    pub fn or(self, other: impl Into<Self>) -> Self {
        Self(Condition::Or(Box::new([self, other.into()])))
    }

    pub(crate) fn from_host_indices(indices: impl IntoIterator<Item = usize>) -> Self {
        Self(Condition::Hosts(indices.into_iter().collect()))
    }

    fn collect_process_ids(&self, ids: &mut Vec<u32>) {
        match &self.0 {
            Condition::Processes(process_ids) => ids.extend(process_ids.iter().map(|id| id.load(Ordering::Relaxed))),
            Condition::Not(selector) => selector.collect_process_ids(ids),
            Condition::Or(selectors) => selectors.iter().for_each(|selector| selector.collect_process_ids(ids)),
            _ => {}
        }
    }

    fn matches(&self, endpoint: &Endpoint) -> bool {
        match &self.0 {
            Condition::Any => true,
            Condition::Hosts(indices) => indices.contains(&endpoint.host_index),
            Condition::Ports(ports) => ports.contains(&endpoint.address.port()),
            Condition::Addresses(addresses) => addresses.contains(&endpoint.address.ip()),
            Condition::Processes(process_ids) => {
                process_ids.iter().any(|id| endpoint.process_id == Some(id.load(Ordering::Relaxed)))
            }
            Condition::Not(selector) => !selector.matches(endpoint),
            Condition::Or(selectors) => selectors.iter().any(|selector| selector.matches(endpoint)),
        }
    }
}

impl Not for Selector {
    type Output = Self;

    fn not(self) -> Self {
        Self(Condition::Not(Box::new(self)))
    }
}

impl From<&Selector> for Selector {
    fn from(selector: &Selector) -> Self {
        selector.clone()
    }
}

/// Matches packets in one direction.
pub(crate) struct Filter {
    pub source: Selector,
    pub destination: Selector,
}

impl Filter {
    fn matches(&self, source: &Endpoint, destination: &Endpoint) -> bool {
        self.source.matches(source) && self.destination.matches(destination)
    }
}

/// Orders the links of a route, so that it does not matter whether access links are added first or last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Uplink,
    Path,
    Downlink,
}

#[derive(Default)]
pub(crate) struct Rules {
    /// Sorted by stage, then by order of addition.
    hops: Vec<(Stage, Filter, usize)>,
    black_holes: BTreeMap<u64, Vec<Filter>>,
    next_black_hole_id: u64,
}

impl Rules {
    pub fn add_hop(&mut self, stage: Stage, filter: Filter, link_index: usize) {
        let index = self.hops.partition_point(|(other, ..)| *other <= stage);
        self.hops.insert(index, (stage, filter, link_index));
    }

    pub fn remove_hops(&mut self, link_index: usize) {
        self.hops.retain(|hop| hop.2 != link_index);
    }

    pub fn add_black_hole(&mut self, filters: Vec<Filter>) -> u64 {
        self.next_black_hole_id += 1;
        self.black_holes.insert(self.next_black_hole_id, filters);
        self.next_black_hole_id
    }

    pub fn remove_black_hole(&mut self, id: u64) {
        self.black_holes.remove(&id);
    }

    /// Returns the indices of the links to cross, in order.
    pub fn find_route(&self, source: &Endpoint, destination: &Endpoint) -> Vec<usize> {
        self.hops.iter().filter(|(_, filter, _)| filter.matches(source, destination)).map(|hop| hop.2).collect()
    }

    pub fn is_black_holed(&self, source: &Endpoint, destination: &Endpoint) -> bool {
        self.black_holes.values().flatten().any(|filter| filter.matches(source, destination))
    }

    /// Returns whether any link or black hole applies between two endpoints, in either direction.
    pub fn affects_connection(&self, first: &Endpoint, second: &Endpoint) -> bool {
        self.iterate_filters().any(|filter| filter.matches(first, second) || filter.matches(second, first))
    }

    /// Returns the processes that any rule names. No other process's sockets need an owner.
    pub fn list_process_ids(&self) -> Vec<u32> {
        let mut ids = Vec::new();
        self.iterate_filters()
            .flat_map(|it| [&it.source, &it.destination])
            .for_each(|it| it.collect_process_ids(&mut ids));
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    fn iterate_filters(&self) -> impl Iterator<Item = &Filter> {
        self.hops.iter().map(|hop| &hop.1).chain(self.black_holes.values().flatten())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn route_is_ordered_by_stage_then_by_addition() {
        let mut rules = Rules::default();
        let stages = [Stage::Downlink, Stage::Path, Stage::Uplink, Stage::Path];
        for (link_index, stage) in stages.into_iter().enumerate() {
            let destination = !Selector::from_ports([22]).or(Selector::from_processes([7]));
            rules.add_hop(stage, Filter { source: Selector::any(), destination }, link_index);
        }
        let endpoint = Endpoint { host_index: 0, address: ([127, 0, 0, 1], 443).into(), process_id: None };
        assert_eq!(rules.find_route(&endpoint, &endpoint), [2, 1, 3, 0]);
        assert!(rules.find_route(&endpoint, &Endpoint { address: ([127, 0, 0, 1], 22).into(), ..endpoint }).is_empty());
        assert!(rules.find_route(&endpoint, &Endpoint { process_id: Some(7), ..endpoint }).is_empty());
    }
}
