//! Decides when a relay or connector that has started may admit clients.
//!
//! Its disk may be older than a revocation. It has caught up once it holds the directory of a controller, of a relay
//! that has caught up, or of more than half of the directory's relays, and no newer version is known to exist. A timer
//! only delays that decision, so that better evidence can arrive. It never replaces the evidence.

use std::{collections::BTreeSet, time::Duration};

use weir_directory::{Directory, KeyChain, Name};

use crate::{
    Instant,
    wire::{CatchUpEvidence, Gossip, HOP_COUNT},
};

/// How long a node waits for a controller or a newer directory before it accepts one peer's confirmation.
const PEER_DELAY: Duration = Duration::from_secs(1);
/// How long a majority waits for the other relays, one of which may hold a revocation that the majority has lost.
pub(crate) const MAJORITY_DELAY: Duration = Duration::from_secs(4);
/// The last hop of a circuit is the connector.
const MIN_RELAY_COUNT: usize = HOP_COUNT - 1;

pub(crate) struct Synchronization {
    started_at: Instant,
    is_synchronized: bool,
    is_confirmed_by_controller: bool,
    /// The lowest version of a relay that has caught up.
    peer_version: Option<u64>,
    /// The highest version whose signature this node has seen.
    known_version: u64,
    reporters: BTreeSet<Name>,
}

impl Synchronization {
    /// `reporter` is the node's own name, if it is a relay that started with a directory. An empty disk has no vote.
    pub fn new(now: Instant, reporter: Option<Name>) -> Self {
        Self {
            started_at: now,
            is_synchronized: false,
            is_confirmed_by_controller: false,
            peer_version: None,
            known_version: 0,
            reporters: reporter.into_iter().collect(),
        }
    }

    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized
    }

    /// Rises whenever [`Self::create_evidence`] has more to say.
    pub fn reporter_count(&self) -> usize {
        self.reporters.len()
    }

    /// A controller that has caught up has nothing newer than `directory`.
    pub fn record_controller(&mut self, directory: Option<&Directory>) {
        self.is_confirmed_by_controller = true;
        self.update(self.started_at, directory);
    }

    /// `gossip` is from a relay, and `directory` includes its update. `chain` is the node's trust anchor.
    pub fn record_gossip(&mut self, gossip: &Gossip, directory: Option<&Directory>, chain: &KeyChain) {
        if self.is_synchronized {
            return;
        }
        if gossip.is_synchronized {
            let version = gossip.directory_version;
            self.peer_version = Some(self.peer_version.map_or(version, |lowest| lowest.min(version)));
        }
        let Some(CatchUpEvidence { head, reporters }) = gossip.catch_up.as_deref() else { return };
        match directory {
            Some(directory) if directory.head() == &head.head => {
                let has_reported =
                    |index: usize| reporters.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1);
                let reported = directory.enrolled_relays().enumerate().filter(|(index, _)| has_reported(*index));
                self.reporters.extend(reported.map(|(_, (name, _))| name.clone()));
            }
            _ if head.head.version > self.known_version
                && head.verify(directory.map_or(chain, |it| &it.head().chain)) =>
            {
                self.record_version(head.head.version);
            }
            _ => {}
        }
    }

    /// The signature of `version` has been verified.
    pub fn record_version(&mut self, version: u64) {
        self.known_version = self.known_version.max(version);
    }

    pub fn create_evidence(&self, directory: &Directory) -> Box<CatchUpEvidence> {
        let flags: Vec<_> = directory.enrolled_relays().map(|(name, _)| self.reporters.contains(name)).collect();
        let pack_byte = |flags: &[bool]| flags.iter().rev().fold(0, |byte, &flag| byte << 1 | u8::from(flag));
        Box::new(CatchUpEvidence {
            head: directory.get_signed_head(),
            reporters: flags.chunks(8).map(pack_byte).collect(),
        })
    }

    pub fn update(&mut self, now: Instant, directory: Option<&Directory>) {
        let Some(directory) = directory.filter(|it| !self.is_synchronized && it.version() >= self.known_version) else {
            return;
        };
        let (version, uptime) = (directory.version(), now - self.started_at);
        let relay_count = directory.enrolled_relays().count();
        let reported_count = directory.enrolled_relays().filter(|(name, _)| self.reporters.contains(*name)).count();
        // A directory with too few relays for a path dates from the network's setup.
        let has_majority = relay_count >= MIN_RELAY_COUNT && 2 * reported_count > relay_count;
        let source = if self.is_confirmed_by_controller {
            "controller"
        } else if uptime >= PEER_DELAY && self.peer_version.is_some_and(|peer_version| peer_version <= version) {
            "peer"
        } else if uptime >= MAJORITY_DELAY && has_majority {
            "majority"
        } else {
            return;
        };
        tracing::info!(event = "synchronized", source, version);
        self.is_synchronized = true;
    }
}

#[cfg(test)]
mod tests {
    use weir_directory::{Authority, Contents, NodeKeys, Relay, SigningKey};

    use super::*;

    const LATE: Duration = Duration::from_secs(86_400);

    fn create_authority(seed: u8) -> Authority {
        Authority::new(SigningKey::from([seed; 32]), Vec::new())
    }

    fn get_name(index: usize) -> Name {
        format!("relay-{index}").parse().unwrap()
    }

    fn create_directory(authority: &Authority, version: u64) -> Directory {
        let keys = Some(NodeKeys { signing: SigningKey::from([0; 32]), agreement: [1; 32] }.public_keys());
        let mut contents = Contents::default();
        for index in 0..20 {
            contents.relays.insert(get_name(index), Relay { region: get_name(0), addresses: Vec::new(), keys });
        }
        authority.sign_directory(contents, version, 0, 0)
    }

    fn create_gossip(sender: &Synchronization, directory: &Directory) -> Gossip {
        let (directory_version, catch_up) = (directory.version(), Some(sender.create_evidence(directory)));
        Gossip { directory_version, is_synchronized: sender.is_synchronized, catch_up, ..Gossip::default() }
    }

    fn is_synchronized_after(node: &mut Synchronization, uptime: Duration, directory: &Directory) -> bool {
        node.update(Instant::ZERO + uptime, Some(directory));
        node.is_synchronized()
    }

    #[test]
    fn more_than_half_of_the_relays_must_report_through_a_chain_of_neighbors() {
        let authority = create_authority(1);
        let directory = create_directory(&authority, 5);
        let mut previous = Synchronization::new(Instant::ZERO, Some(get_name(0)));
        // Relay 3 has an empty disk, so relay 11 is the eleventh of 20 to report.
        for index in 1..=11 {
            assert!(!is_synchronized_after(&mut previous, LATE, &directory), "relay {}", index - 1);
            let mut next = Synchronization::new(Instant::ZERO, (index != 3).then(|| get_name(index)));
            next.record_gossip(&create_gossip(&previous, &directory), Some(&directory), authority.chain());
            previous = next;
        }
        assert!(!is_synchronized_after(&mut previous, MAJORITY_DELAY / 2, &directory));
        assert!(is_synchronized_after(&mut previous, MAJORITY_DELAY, &directory));
    }

    #[test]
    fn only_a_signed_newer_version_outranks_a_confirmation() {
        let authority = create_authority(1);
        let (old, peer) = (create_directory(&authority, 5), Synchronization::new(Instant::ZERO, None));
        for (signer, is_authentic) in [(&authority, true), (&create_authority(2), false)] {
            let mut node = Synchronization::new(Instant::ZERO, None);
            node.record_gossip(&create_gossip(&peer, &create_directory(signer, 6)), Some(&old), authority.chain());
            node.record_controller(Some(&old));
            assert_eq!(is_synchronized_after(&mut node, LATE, &old), !is_authentic);
            assert!(is_synchronized_after(&mut node, LATE, &create_directory(&authority, 6)));
        }
    }

    #[test]
    fn peer_confirms_only_the_version_that_it_holds() {
        let authority = create_authority(1);
        let [old, new] = [5, 6].map(|version| create_directory(&authority, version));
        let mut node = Synchronization::new(Instant::ZERO, None);
        let gossip = Gossip { directory_version: 6, is_synchronized: true, ..Gossip::default() };
        node.record_gossip(&gossip, Some(&old), authority.chain());
        assert!(!is_synchronized_after(&mut node, LATE, &old));
        assert!(is_synchronized_after(&mut node, LATE, &new));
    }
}
