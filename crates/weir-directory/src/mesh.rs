//! Which relays should link to each other, so that a relay's links do not grow in proportion to the network.
//!
//! Each relay has a position on a ring, the hash of its name. Its peers in a region are that region's relays nearest
//! to its position. Two relays are adjacent if they share a region or one is a peer of the other. Any entry relay then
//! reaches any last relay through a middle relay that is adjacent to both: a peer of one in the region of the other.
//! Every node derives this from the directory, and adding a relay changes the peers of few others.

use std::collections::BTreeMap;

use crate::{Directory, Name, keys::compute_hash};

/// Half of them precede a relay's position and half follow it, so that most peers choose each other.
const PEERS_PER_REGION: usize = 6;

/// Relays in the order of their positions.
#[derive(Debug, Clone, Default)]
struct Ring(Vec<(u64, Name)>);

impl Ring {
    /// Iterates over all relays once, starting `offset` relays before the first one at or after `position`.
    fn rotate(&self, position: u64, offset: usize) -> impl Iterator<Item = &Name> + Clone {
        let index = self.0.partition_point(|(other, _)| *other < position);
        let (before, after) = self.0.split_at((index + offset * self.0.len() - offset) % self.0.len());
        after.iter().chain(before).map(|(_, name)| name)
    }
}

/// A relay's position, and the positions of the relays that have it as a peer.
#[derive(Debug, Clone, Copy)]
pub struct Placement {
    position: u64,
    region_index: usize,
    arc_start: u64,
    arc_length: u64,
}

impl Placement {
    pub fn is_adjacent(&self, other: &Self) -> bool {
        let is_peer_of = |peer: &Self, relay: &Self| relay.position.wrapping_sub(peer.arc_start) <= peer.arc_length;
        self.region_index == other.region_index || is_peer_of(self, other) || is_peer_of(other, self)
    }
}

/// Indexes of the enrolled relays and connectors in one version of the directory.
#[derive(Debug, Clone, Default)]
pub struct Mesh {
    ring: Ring,
    regions: BTreeMap<Name, Ring>,
    placements: BTreeMap<Name, Placement>,
    connectors_by_site: BTreeMap<Name, Vec<Name>>,
}

fn compute_position(name: &Name) -> u64 {
    u64::from_le_bytes(*compute_hash(name).first_chunk().expect("a hash has more than 8 bytes"))
}

impl Mesh {
    pub(crate) fn new(directory: &Directory) -> Self {
        let mut mesh = Self::default();
        let relays = directory.enrolled_relays().map(|(name, relay)| (compute_position(name), name, &relay.region));
        let mut relays: Vec<_> = relays.collect();
        relays.sort_unstable();
        for (position, name, region) in relays {
            mesh.ring.0.push((position, name.clone()));
            mesh.regions.entry(region.clone()).or_default().0.push((position, name.clone()));
        }
        for (region_index, Ring(members)) in mesh.regions.values().enumerate() {
            for (index, (position, name)) in members.iter().enumerate() {
                let mut placement = Placement { position: *position, region_index, arc_start: 0, arc_length: u64::MAX };
                if members.len() > PEERS_PER_REGION {
                    let get_position = |distance: usize| members[(index + distance) % members.len()].0;
                    placement.arc_start = get_position(members.len() - PEERS_PER_REGION / 2).wrapping_add(1);
                    placement.arc_length = get_position(PEERS_PER_REGION / 2).wrapping_sub(placement.arc_start);
                }
                mesh.placements.insert(name.clone(), placement);
            }
        }
        for (name, connector) in directory.contents().connectors.iter().filter(|(_, it)| it.keys.is_some()) {
            mesh.connectors_by_site.entry(connector.site.clone()).or_default().push(name.clone());
        }
        mesh
    }

    /// Returns `None` unless `relay` is an enrolled relay.
    pub fn get_placement(&self, relay: &Name) -> Option<Placement> {
        self.placements.get(relay).copied()
    }

    pub fn relay_count(&self) -> usize {
        self.ring.0.len()
    }

    pub fn get_connectors(&self, site: &Name) -> &[Name] {
        self.connectors_by_site.get(site).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the regions that have an enrolled relay.
    pub fn regions(&self) -> impl Iterator<Item = &Name> {
        self.regions.keys()
    }

    /// Iterates over the peers of `relay` in `region`. It is not its own peer.
    pub fn select_peers<'a>(&'a self, relay: &'a Name, region: &Name) -> impl Iterator<Item = &'a Name> + use<'a> {
        let members = self.regions.get(region).zip(self.get_placement(relay)).into_iter();
        let peers = members.flat_map(|(ring, placement)| {
            let window = ring.rotate(placement.position, PEERS_PER_REGION / 2).take(PEERS_PER_REGION);
            // Those that follow come first, so that a small region's first peer differs among relays.
            window.clone().skip(PEERS_PER_REGION / 2).chain(window.take(PEERS_PER_REGION / 2))
        });
        peers.filter(move |peer| *peer != relay)
    }

    /// Iterates over all other relays, in the order in which they follow `relay` on the ring.
    pub fn select_successors(&self, relay: &Name) -> impl Iterator<Item = &Name> + use<'_> {
        let placement = self.get_placement(relay).into_iter();
        placement.flat_map(|placement| self.ring.rotate(placement.position, 0).skip(1))
    }

    /// Returns up to `count` other relays, chosen by rendezvous hashing: as if at random, but the same on each call.
    pub fn select_random_relays(&self, relay: &Name, count: usize) -> Vec<Name> {
        let others = self.ring.0.iter().map(|(_, name)| name).filter(|name| *name != relay);
        let mut ranked: Vec<_> = others.map(|name| (compute_hash(&(relay, name)), name)).collect();
        ranked.sort_unstable();
        ranked.into_iter().take(count).map(|(_, name)| name.clone()).collect()
    }
}
