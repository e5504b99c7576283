//! Soft state: what each relay and connector says about itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Directory, Identity, Name, Role, Signable, Signed, health::Impairment};

/// The largest encoded status that a node signs or accepts.
pub const MAX_STATUS_SIZE: usize = 32 << 10;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub name: Name,
    /// Orders one node's statuses. It starts from the wall clock, so that it also rises across a restart.
    pub sequence: u64,
    /// The share in use of the node's scarcest resource.
    pub load_percent: u8,
    pub is_draining: bool,
    pub body: StatusBody,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatusBody {
    Relay(RelayStatus),
    Connector(ConnectorStatus),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatus {
    /// RTT in microseconds to a relay of each region.
    pub region_rtts: BTreeMap<Name, u32>,
    /// RTT in microseconds to each attached connector.
    pub connector_rtts: BTreeMap<Name, u32>,
    /// The connectors whose last link to this relay has failed.
    pub lost_connectors: BTreeMap<Name, ConnectorLoss>,
    /// The highest recent RTT above the normal one, on most of its nearest links.
    pub jitter_ms: u16,
    /// What all paths through the relay suffer, as far as it can tell, and those through other relays do not.
    pub impairment: Impairment,
    /// The worst of its links to relays and connectors. Healthy links are not listed.
    pub degraded_links: BTreeMap<Name, Impairment>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectorLoss {
    /// The time from the failure to the signing of the status.
    pub age_ms: u32,
    /// The connector's side closed a link that had been answering. Otherwise the link went silent or was refused.
    pub is_closed: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectorStatus {
    /// The start time of the process in microseconds, on the clock of `sequence`. A handover keeps it.
    pub process: u64,
    pub unhealthy_services: Vec<Name>,
}

impl Signable for Status {
    const CONTEXT: &'static str = "weir/1 status";
}

impl Status {
    pub fn count_encoded_bytes(&self) -> usize {
        postcard::serialized_size(self).unwrap_or(usize::MAX)
    }

    /// Shortens the lists until the status fits `MAX_STATUS_SIZE`. They are hints, so part of one beats no status.
    fn truncate_lists(&mut self) {
        while self.count_encoded_bytes() > MAX_STATUS_SIZE {
            let has_removed = match &mut self.body {
                StatusBody::Relay(body) => {
                    body.lost_connectors.pop_last().is_some() || body.connector_rtts.pop_last().is_some()
                }
                StatusBody::Connector(body) => body.unhealthy_services.pop().is_some(),
            };
            if !has_removed {
                return;
            }
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedStatus {
    pub status: Signed<Status>,
}

impl SignedStatus {
    pub fn new(identity: &Identity, mut status: Status) -> Self {
        status.truncate_lists();
        Self { status: Signed::new(&identity.keys.signing, status) }
    }

    pub fn verify(&self, directory: &Directory) -> bool {
        let expected_role = match self.status.body {
            StatusBody::Relay(_) => Role::Relay,
            StatusBody::Connector(_) => Role::Connector,
        };
        directory.get_node(self.status.name.as_str()).is_some_and(|(role, keys)| {
            role == expected_role
                && self.status.bytes().len() <= MAX_STATUS_SIZE
                && self.status.check_records().is_ok()
                && self.status.is_signed_by(keys.signing)
        })
    }
}

/// The newest verified status of each node. Times are offsets on the holder's monotonic clock, and a status travels
/// with its age, so expiry does not depend on any wall clock.
#[derive(Debug, Clone, Default)]
pub struct StatusTable {
    entries: BTreeMap<Name, Entry>,
}

#[derive(Debug, Clone)]
struct Entry {
    signed: Arc<SignedStatus>,
    expires_at: Duration,
}

impl StatusTable {
    /// A status that is this old is dropped. Sources publish several times per lifetime.
    pub const LIFETIME: Duration = Duration::from_secs(150);
    /// An age leaves out the time in transit.
    const AGE_MARGIN: Duration = Duration::from_millis(500);

    /// Stores `signed` if it is new and authentic, and returns whether it did.
    pub fn insert(&mut self, directory: &Directory, signed: Arc<SignedStatus>, age: Duration, now: Duration) -> bool {
        let is_stale =
            self.get(signed.status.name.as_str()).is_some_and(|held| held.sequence >= signed.status.sequence);
        !is_stale && self.replace_status(directory, signed, age, now)
    }

    /// Like [`Self::insert`], for a client. It also takes a younger status with a lower sequence, as a node signs after it
    /// has restarted with its clock set back. Ages are not signed, so a relay, which passes statuses on, must not do this.
    pub fn insert_answer(
        &mut self,
        directory: &Directory,
        signed: Arc<SignedStatus>,
        age: Duration,
        now: Duration,
    ) -> bool {
        let is_younger = self.get_signed(signed.status.name.as_str(), now).is_some_and(|(held, held_age)| {
            held.status.sequence > signed.status.sequence && age + Self::AGE_MARGIN < held_age
        });
        if is_younger {
            self.replace_status(directory, signed, age, now)
        } else {
            self.insert(directory, signed, age, now)
        }
    }

    fn replace_status(
        &mut self,
        directory: &Directory,
        signed: Arc<SignedStatus>,
        age: Duration,
        now: Duration,
    ) -> bool {
        if age >= Self::LIFETIME || !signed.verify(directory) {
            return false;
        }
        let entry = Entry { expires_at: now + Self::LIFETIME - age, signed };
        self.entries.insert(entry.signed.status.name.clone(), entry);
        true
    }

    pub fn remove(&mut self, name: &Name) {
        self.entries.remove(name);
    }

    /// Drops the statuses of the nodes that have no keys in `directory`, as after their revocation.
    pub fn remove_unlisted(&mut self, directory: &Directory) {
        self.entries.retain(|name, _| directory.get_node(name.as_str()).is_some());
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.entries.retain(|_, entry| entry.expires_at > now);
    }

    pub fn get(&self, name: &str) -> Option<&Status> {
        self.entries.get(name).map(|entry| &*entry.signed.status)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Status> {
        self.entries.values().map(|entry| &*entry.signed.status)
    }

    /// Returns a node's status in the form to pass on, and its age.
    pub fn get_signed(&self, name: &str, now: Duration) -> Option<(&Arc<SignedStatus>, Duration)> {
        self.entries.get(name).map(|entry| (&entry.signed, (now + Self::LIFETIME).saturating_sub(entry.expires_at)))
    }
}
