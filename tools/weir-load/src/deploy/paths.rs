//! Path RTTs according to a deployment's region matrix, and the forwarders along a path.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use weir_directory::Name;
use weir_directory::path::Path;

use crate::deploy::Topology;

/// The paths from one client region.
pub(crate) struct PathModel {
    client_region: usize,
    rtt_ms: Vec<Vec<f64>>,
    node_regions: BTreeMap<Name, usize>,
    /// For each site, over all relays and all its connectors, wherever those are attached.
    best_rtt_ms: Vec<f64>,
    forwarders: BTreeMap<Name, SocketAddr>,
}

impl PathModel {
    pub fn new(topology: &Topology, client_region: usize, needs_forwarders: bool) -> io::Result<Self> {
        let mut forwarders = BTreeMap::new();
        for (name, address) in topology.forwarders.iter().filter(|_| needs_forwarders) {
            forwarders.extend(address.to_socket_addrs()?.find(SocketAddr::is_ipv4).map(|it| (name.clone(), it)));
        }
        let connectors = topology.sites.iter().flat_map(|site| &site.connectors);
        let node_regions = topology.relays.iter().chain(connectors).cloned().collect();
        let mut model =
            Self { client_region, rtt_ms: topology.rtt_ms.clone(), node_regions, best_rtt_ms: Vec::new(), forwarders };
        let mut relay_counts = vec![0; topology.rtt_ms.len()];
        topology.relays.iter().for_each(|&(_, region)| relay_counts[region] += 1);
        let count = relay_counts.len();
        let routes = (0..count.pow(3)).map(|index| [index % count, index / count % count, index / count / count]);
        let routes = routes.filter(|route| {
            route.iter().all(|region| route.iter().filter(|other| *other == region).count() <= relay_counts[*region])
        });
        let find_best = |&(_, connector): &(Name, usize)| {
            let rtts = routes.clone().map(|[entry, middle, last]| model.sum_rtts([entry, middle, last, connector]));
            rtts.fold(f64::INFINITY, f64::min)
        };
        let sites = topology.sites.iter();
        model.best_rtt_ms =
            sites.map(|site| site.connectors.iter().map(find_best).fold(f64::INFINITY, f64::min)).collect();
        Ok(model)
    }

    /// Returns the RTT of `path` and the best to its site, or `None` if the deployment lacks one of its nodes.
    pub fn get_rtts_ms(&self, path: &Path, site_index: usize) -> Option<(f64, f64)> {
        let [entry, middle, last] = path.relays.each_ref().map(|name| self.node_regions.get(name).copied());
        let regions = [entry?, middle?, last?, *self.node_regions.get(&path.connector)?];
        Some((self.sum_rtts(regions), self.best_rtt_ms[site_index]))
    }

    pub fn list_forwarders(&self, path: &Path) -> Vec<SocketAddr> {
        path.relays.iter().chain([&path.connector]).filter_map(|name| self.forwarders.get(name).copied()).collect()
    }

    fn sum_rtts(&self, regions: [usize; 4]) -> f64 {
        let sources = [self.client_region].into_iter().chain(regions);
        sources.zip(regions).map(|(source, destination)| self.rtt_ms[source][destination]).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::deploy::Site;

    #[test]
    fn best_path_has_three_distinct_relays() {
        let parse_name = |name: &str| name.parse::<Name>().unwrap();
        let topology = Topology {
            rtt_ms: vec![vec![1.0, 10.0, 50.0], vec![10.0, 1.0, 45.0], vec![50.0, 45.0, 1.0]],
            relays: [("a", 0), ("b", 0), ("c", 1), ("d", 2)].map(|(name, region)| (parse_name(name), region)).into(),
            sites: vec![Site { connectors: vec![(parse_name("k"), 0)], services: Vec::new() }],
            ..Topology::default()
        };
        let model = PathModel::new(&topology, 0, false).unwrap();
        let relays = ["a", "d", "c"].map(parse_name);
        let path = Path { relays, connector: parse_name("k"), estimated_rtt: Default::default() };
        assert_eq!(model.get_rtts_ms(&path, 0), Some((106.0, 22.0)));
    }
}
