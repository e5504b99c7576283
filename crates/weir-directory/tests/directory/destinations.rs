//! Compares what random topologies dial with a model of `docs/services.md`.

use std::net::Ipv4Addr;

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use weir_directory::{Contents, Destination, Directory, Name, PortRange, Protocol, Service, TargetAddress};

use crate::support::*;

const SERVICE_NAMES: [&str; 3] = ["s0", "s1", "s2"];
const HOSTS: [&str; 7] = ["corp", "a.corp", "b.corp", "a.plant.corp", "10.20.1.1", "10.20.64.9", "10.21.0.1"];
const PATTERNS: [&str; 9] = [
    "corp",
    "a.corp",
    "b.corp",
    "a.plant.corp",
    "*.corp",
    "*.plant.corp",
    "10.20.0.0/16",
    "10.20.64.0/18",
    "10.20.1.1",
];
/// Only 22 keeps streams by default.
const PORTS: [u16; 4] = [22, 443, 900, 901];

#[derive(Debug)]
struct ModelService {
    name: &'static str,
    /// The first is the service's `port`.
    ports: Vec<u16>,
    /// Each is a pattern with its own port.
    entries: Vec<(&'static str, Option<u16>)>,
    target: Option<TargetAddress>,
}

/// Returns a higher number for a more specific match.
fn rank_match(pattern: &str, host: &str) -> Option<usize> {
    if let Some((network, length)) = pattern.split_once('/') {
        let length: usize = length.parse().unwrap();
        let get_prefix = |text: &str| Some(text.parse::<Ipv4Addr>().ok()?.to_bits() >> (32 - length));
        return (get_prefix(host) == get_prefix(network)).then_some(length);
    }
    match pattern.strip_prefix('*') {
        Some(suffix) => host.ends_with(suffix).then_some(suffix.len()),
        None => (pattern == host).then_some(usize::MAX),
    }
}

impl ModelService {
    fn draw(rng: &mut StdRng, name: &'static str) -> Self {
        let (port_count, entry_count) = (rng.random_range(1..=3), rng.random_range(1..=4));
        let mut ports: Vec<_> = PORTS.into_iter().sample(rng, port_count);
        ports.rotate_left(rng.random_range(0..port_count));
        let draw_entry =
            |_| (*PATTERNS.choose(rng).unwrap(), PORTS.choose(rng).copied().filter(|_| rng.random_bool(0.3)));
        let entries = (0..entry_count).map(draw_entry).collect();
        let target = TargetAddress { host: "target".into(), port: rng.random_bool(0.5).then_some(9000) };
        Self { name, ports, entries, target: rng.random_bool(0.4).then_some(target) }
    }

    /// Lists each pattern with each of its ports, and whether that is the entry's own.
    fn list_claims(&self) -> impl Iterator<Item = (&'static str, u16, bool)> {
        self.entries.iter().flat_map(|&(pattern, own_port)| {
            let ports = own_port.map_or(self.ports.clone(), |port| vec![port]);
            ports.into_iter().map(move |port| (pattern, port, own_port.is_some()))
        })
    }

    /// Returns the rank of the most specific entry, and whether it has its own port.
    fn match_request(&self, host: &str, port: u16) -> Option<(usize, bool)> {
        let claims = self.list_claims().filter(|claim| claim.1 == port);
        claims.filter_map(|(pattern, _, is_entry_port)| Some((rank_match(pattern, host)?, is_entry_port))).max()
    }

    fn predict_address(&self, host: &str, port: u16) -> Option<String> {
        let (host, is_entry_port) = if host.strip_suffix(".weir") == Some(self.name) {
            let is_own_port = self.ports.contains(&port);
            let mut claims = self.list_claims().filter(|claim| claim.1 == port).peekable();
            (is_own_port || claims.peek().is_some()).then_some(())?;
            (claims.find(|claim| !claim.0.contains(['*', '/'])).map(|claim| claim.0), !is_own_port)
        } else {
            (Some(host), self.match_request(host, port)?.1)
        };
        let Some(target) = &self.target else {
            // An entry with its own port serves `NAME.weir` if no single host has the service's ports.
            let first_entry = self.entries.iter().find(|entry| !entry.0.contains(['*', '/']));
            let first_address = first_entry.filter(|_| !is_entry_port).map(|it| (it.0, it.1.unwrap_or(port)));
            return host.map(|host| (host, port)).or(first_address).map(|(host, port)| format!("{host}:{port}"));
        };
        let port = target.port.filter(|_| is_entry_port || port == self.ports[0]).unwrap_or(port);
        Some(format!("{}:{port}", target.host))
    }

    fn create_entry(&self) -> Service {
        let parse_entry = |&(pattern, port): &(&str, Option<u16>)| {
            port.map_or(pattern.into(), |port| format!("{pattern}:{port}")).parse().unwrap()
        };
        let ports = self.ports.iter().filter(|_| self.ports.len() > 1);
        Service {
            hosts: self.entries.iter().map(parse_entry).collect(),
            ports: ports.map(|&port| PortRange::from_port(Protocol::Tcp, port)).collect(),
            target: self.target.clone(),
            ..Service::new(parse_name("york"), self.ports[0], Vec::new())
        }
    }
}

/// As `apply` requires, no two entries have the same pattern and port.
fn draw_topology(rng: &mut StdRng) -> (Vec<ModelService>, Directory) {
    let (mut services, mut contents) = (Vec::<ModelService>::new(), Contents::default());
    while let Some(name) = SERVICE_NAMES.get(services.len()) {
        services.push(ModelService::draw(rng, name));
        let mut claims: Vec<_> = services.iter().flat_map(|it| it.list_claims()).map(|it| (it.0, it.1)).collect();
        claims.sort_unstable();
        services.truncate(services.len() - usize::from(claims.windows(2).any(|pair| pair[0] == pair[1])));
    }
    services.iter().for_each(|it| contents.services.insert(parse_name(it.name), it.create_entry()));
    (services, sign_contents(&create_authority(), contents, 1))
}

fn predict_service(services: &[ModelService], host: &str, port: u16) -> Option<Name> {
    let matches = services.iter().filter_map(|service| Some((service.match_request(host, port)?.0, service.name)));
    matches.max().map(|(_, name)| parse_name(name))
}

fn list_requests(hosts: &[&'static str]) -> impl Iterator<Item = (&'static str, u16, Destination)> {
    hosts.iter().flat_map(|&host| PORTS.map(|port| (host, port, Destination::new(host, Some(port)).unwrap())))
}

/// It covers every pair of a service and a destination, because any earlier topology can have authorized the open.
#[test]
fn a_service_dials_the_requested_host_and_port_or_nothing() {
    let mut dialed_count = 0;
    for seed in 0..300 {
        let (services, directory) = draw_topology(&mut StdRng::seed_from_u64(seed));
        for (host, port, destination) in list_requests(&HOSTS) {
            let service = directory.find_host(&destination).ok().flatten().cloned();
            assert_eq!(service, predict_service(&services, host, port), "seed {seed}: {destination} in {services:?}");
        }
        for service in &services {
            let (name, entry) = (parse_name(service.name), service.create_entry());
            for (host, port, destination) in list_requests(&HOSTS).chain(list_requests(&["s0.weir", "s1.weir"])) {
                let address = entry.select_address(&name, entry.target.as_ref(), Some(&destination));
                dialed_count += usize::from(address.is_some());
                let expected = service.predict_address(host, port);
                assert_eq!(address.map(|it| it.to_string()), expected, "seed {seed}: {destination} in {service:?}");
            }
        }
    }
    assert!(dialed_count > 3000, "{dialed_count}");
}

#[test]
fn a_stream_outlasts_the_move_of_its_name_only_on_a_session_port() {
    for seed in 0..300 {
        let (services, directory) = draw_topology(&mut StdRng::seed_from_u64(seed));
        for (host, port, destination) in list_requests(&HOSTS) {
            let is_session = port == 22 && destination.get_address().is_none();
            for name in SERVICE_NAMES.map(parse_name) {
                let is_kept = is_session || predict_service(&services, host, port).as_ref() == Some(&name);
                let is_outdated = directory.is_stream_outdated(&destination, &name);
                assert_eq!(is_outdated, !is_kept, "seed {seed}: {destination} to {name} in {services:?}");
            }
        }
    }
}
