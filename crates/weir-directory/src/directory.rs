//! The signed, versioned directory, its deltas, and the admission and access rules that it defines.

use std::sync::OnceLock;

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use crate::{
    AdmissionError, Credential, GroupId, KeyChain, Mesh, Name, PublicKeys, Role, Service, Signature, SignedCredential,
    Table, UnixSeconds, resolution::HostIndex,
};

pub(crate) const HEAD_CONTEXT: &str = "weir/1 directory";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    pub region: Name,
    /// `HOST:PORT` entries, where a host is a DNS name or an IP address.
    pub addresses: Vec<String>,
    /// `None` until the relay has enrolled.
    pub keys: Option<PublicKeys>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connector {
    pub site: Name,
    /// `None` until the connector has enrolled.
    pub keys: Option<PublicKeys>,
}

/// What has changed about an identity since credentials were issued for it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdentityOverride {
    /// Credentials of a lower generation are revoked.
    pub minimum_generation: u64,
    /// Replaces the groups in the credential.
    pub groups: Option<Vec<GroupId>>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    pub regions: Table<()>,
    pub sites: Table<()>,
    pub groups: Table<GroupId>,
    pub relays: Table<Relay>,
    pub connectors: Table<Connector>,
    pub services: Table<Service>,
    /// Withheld from clients. It also holds the encrypted [`crate::EnrollmentRecord`]s.
    pub identities: Table<IdentityOverride>,
}

/// Applies one `Table` method to every table, so that the list of tables is written once.
macro_rules! for_each_table {
    ($operation:ident) => {
        $operation!(regions, sites, groups, relays, connectors, services, identities)
    };
}

impl Contents {
    /// Returns whether anything has been edited since the contents were signed.
    pub fn has_edits(&self) -> bool {
        macro_rules! check { ($($table:ident),*) => { $(self.$table.has_edits())||* } }
        for_each_table!(check)
    }

    /// Credentials for `name` of a lower generation are revoked.
    pub fn get_minimum_generation(&self, name: &str) -> u64 {
        self.identities.get(name).map_or(0, |identity| identity.minimum_generation)
    }

    /// Merges in a directory of a lower version that may not be an ancestor, which a restored controller can cause.
    ///
    /// The later edit of each entry wins and every revocation is kept. Once signed, the result is reachable by a delta
    /// from either input. If `older` is an ancestor, nothing is edited. `get_edit_version` maps the version of an
    /// earlier merge to the version that was merged, and any other version to itself.
    pub fn merge_branch(&mut self, older: &Directory, get_edit_version: &dyn Fn(u64) -> u64) {
        let own_identities = self.identities.clone();
        macro_rules! merge { ($($table:ident),*) => {
            $(self.$table.merge_branch(&older.contents.$table, older.version(), get_edit_version);)*
        } }
        for_each_table!(merge);
        for (name, source) in own_identities.iter().chain(older.contents.identities.iter()) {
            let merged = self.identities.get(name.as_str()).cloned().unwrap_or_default();
            let minimum_generation = merged.minimum_generation.max(source.minimum_generation);
            self.identities.insert(name.clone(), IdentityOverride { minimum_generation, ..merged });
        }
    }

    fn drops_revocation_of(&self, previous: &Self) -> bool {
        let mut identities = previous.identities.iter();
        identities.any(|(name, identity)| self.get_minimum_generation(name.as_str()) < identity.minimum_generation)
    }

    pub(crate) fn stamp_edits(&mut self, version: u64) {
        macro_rules! stamp { ($($table:ident),*) => { $(self.$table.stamp_edits(version);)* } }
        for_each_table!(stamp);
    }

    pub(crate) fn select_changes(&self, base_version: u64, scope: Scope) -> Self {
        Self {
            regions: self.regions.select_changes(base_version),
            sites: self.sites.select_changes(base_version),
            groups: self.groups.select_changes(base_version),
            relays: self.relays.select_changes(base_version),
            connectors: self.connectors.select_changes(base_version),
            services: self.services.select_changes(base_version),
            // It has an entry for each technician, which a relay must not scan for each client.
            identities: match scope {
                Scope::Public => Table::default(),
                Scope::Full => self.identities.select_changes(base_version),
            },
        }
    }

    fn merge_changes(&mut self, changes: Self) {
        macro_rules! merge { ($($table:ident),*) => { $(self.$table.merge_changes(changes.$table);)* } }
        for_each_table!(merge);
    }

    pub(crate) fn compute_public_hash(&self) -> [u8; 32] {
        compute_hash(&(&self.regions, &self.sites, &self.groups, &self.relays, &self.connectors, &self.services))
    }

    pub(crate) fn compute_private_hash(&self) -> [u8; 32] {
        compute_hash(&self.identities)
    }
}

pub(crate) fn compute_hash(value: &impl Serialize) -> [u8; 32] {
    digest(&SHA256, &crate::encode(value)).as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
}

/// The signed part of a directory. Its hashes cover the contents.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub version: u64,
    pub issued_at: UnixSeconds,
    pub expires_at: UnixSeconds,
    /// `HOST:PORT` of each controller.
    pub controllers: Vec<String>,
    pub chain: KeyChain,
    /// Credentials signed by a key with a lower index are refused.
    pub oldest_key_index: u32,
    pub public_hash: [u8; 32],
    pub private_hash: [u8; 32],
}

impl Head {
    /// Identifies the directory, even among branches that share a version.
    pub fn compute_digest(&self) -> [u8; 32] {
        compute_hash(self)
    }

    fn verify(&self, trusted: &KeyChain, signature: &Signature) -> bool {
        self.chain.extends(trusted) && self.chain.newest_key().verify(HEAD_CONTEXT, self, signature)
    }
}

/// Proof that a version of the directory exists.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHead {
    /// Not to be trusted until [`SignedHead::verify`] has accepted it.
    pub head: Head,
    signature: Signature,
}

impl SignedHead {
    /// Returns whether it is signed by the newest key of a chain that extends `trusted`.
    pub fn verify(&self, trusted: &KeyChain) -> bool {
        self.head.verify(trusted, &self.signature)
    }
}

/// Which tables a copy of the directory holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// Everything except [`Contents::identities`].
    Public,
    Full,
}

impl From<Role> for Scope {
    fn from(role: Role) -> Self {
        if role == Role::Client { Self::Public } else { Self::Full }
    }
}

/// The entries that changed after `base_version`. With a `base_version` of 0 it is a whole directory.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Update {
    pub head: Head,
    signature: Signature,
    pub base_version: u64,
    changes: Contents,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum DirectoryError {
    #[error("directory version {offered} is not newer than version {current}")]
    NotNewer { offered: u64, current: u64 },
    #[error("the directory update starts at version {base}, but version {current} is held")]
    MissingBase { base: u64, current: u64 },
    #[error("the directory is not signed by this network's newest key")]
    InvalidSignature,
    #[error("the directory's contents do not match its signed hash")]
    HashMismatch,
    #[error("the directory lacks a revocation that an older version has")]
    DroppedRevocation,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    #[error("no such service")]
    UnknownService,
    #[error("policy does not allow access to the service")]
    Denied,
}

/// A directory whose signature and hashes have been verified.
#[derive(Debug, Clone)]
pub struct Directory {
    pub(crate) head: Head,
    pub(crate) signature: Signature,
    pub(crate) contents: Contents,
    pub(crate) mesh: OnceLock<Mesh>,
    pub(crate) host_index: OnceLock<HostIndex>,
}

impl Directory {
    /// Verifies `update` and applies it to `current`. Without a current directory, `chain` is the trust anchor.
    pub fn apply_update(
        current: Option<&Self>,
        chain: &KeyChain,
        scope: Scope,
        update: Update,
    ) -> Result<Self, DirectoryError> {
        let Update { head, signature, base_version, changes } = update;
        let current_version = current.map_or(0, Self::version);
        if head.version <= current_version {
            return Err(DirectoryError::NotNewer { offered: head.version, current: current_version });
        }
        if base_version > current_version {
            return Err(DirectoryError::MissingBase { base: base_version, current: current_version });
        }
        if !head.verify(current.map_or(chain, |directory| &directory.head.chain), &signature) {
            return Err(DirectoryError::InvalidSignature);
        }
        let base = current.filter(|_| base_version > 0);
        let mut contents = base.map(|directory| directory.contents.clone()).unwrap_or_default();
        contents.merge_changes(changes);
        if scope == Scope::Public {
            contents.identities = Table::default();
        }
        if contents.compute_public_hash() != head.public_hash
            || (scope == Scope::Full && contents.compute_private_hash() != head.private_hash)
        {
            return Err(DirectoryError::HashMismatch);
        }
        if scope == Scope::Full && current.is_some_and(|directory| contents.drops_revocation_of(&directory.contents)) {
            return Err(DirectoryError::DroppedRevocation);
        }
        Ok(Self { head, signature, contents, mesh: OnceLock::new(), host_index: OnceLock::new() })
    }

    /// Returns what a node that holds `base_version` needs to reach this version.
    pub fn create_update(&self, base_version: u64, scope: Scope) -> Update {
        let changes = self.contents.select_changes(base_version, scope);
        Update { head: self.head.clone(), signature: self.signature, base_version, changes }
    }

    pub fn head(&self) -> &Head {
        &self.head
    }

    pub fn get_signed_head(&self) -> SignedHead {
        SignedHead { head: self.head.clone(), signature: self.signature }
    }

    pub fn version(&self) -> u64 {
        self.head.version
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// The first call derives it from the contents.
    pub fn mesh(&self) -> &Mesh {
        self.mesh.get_or_init(|| Mesh::new(self))
    }

    /// Iterates over the relays that have enrolled.
    pub fn enrolled_relays(&self) -> impl Iterator<Item = (&Name, &Relay)> {
        self.contents.relays.iter().filter(|(_, relay)| relay.keys.is_some())
    }

    pub fn get_relay_region(&self, name: &Name) -> Option<&Name> {
        self.contents.relays.get(name.as_str()).map(|relay| &relay.region)
    }

    /// Returns the role and keys of an enrolled relay or connector.
    pub fn get_node(&self, name: &str) -> Option<(Role, PublicKeys)> {
        match self.contents.relays.get(name) {
            Some(relay) => Some((Role::Relay, relay.keys?)),
            None => Some((Role::Connector, self.contents.connectors.get(name)?.keys?)),
        }
    }

    /// Decides whether the holder of `signed` may use the network. The caller checks possession of the keys.
    pub fn admit(&self, signed: &SignedCredential, now: UnixSeconds) -> Result<(), AdmissionError> {
        signed.verify(&self.head.chain)?;
        self.admit_verified(signed, now)
    }

    /// Like [`Self::admit`], for a credential whose signature this directory has already accepted.
    pub fn admit_verified(&self, signed: &SignedCredential, now: UnixSeconds) -> Result<(), AdmissionError> {
        if now >= signed.credential.expires_at {
            return Err(AdmissionError::Expired);
        }
        // Relays stay admitted under an expired directory, because they are how a newer one arrives.
        if now >= self.head.expires_at && signed.credential.role == Role::Client {
            return Err(AdmissionError::DirectoryExpired);
        }
        self.check_revocation(signed)
    }

    /// Decides whether an identity that was admitted under an older directory may stay.
    pub fn check_revocation(&self, signed: &SignedCredential) -> Result<(), AdmissionError> {
        let credential = &signed.credential;
        if credential.generation < self.contents.get_minimum_generation(credential.name.as_str())
            || (credential.role == Role::Client && self.contents.lacks_required_record(credential))
        {
            return Err(AdmissionError::Revoked);
        }
        // After the revocation check, because a connector holds the streams of a client that only needs to renew.
        if signed.key_index < self.head.oldest_key_index {
            return Err(AdmissionError::RetiredKey);
        }
        if credential.role != Role::Client
            && self.get_node(credential.name.as_str()) != Some((credential.role, credential.keys))
        {
            return Err(AdmissionError::NotListed);
        }
        Ok(())
    }

    /// Returns the groups that the holder of `credential` is in now.
    pub fn get_groups<'a>(&'a self, credential: &'a Credential) -> &'a [GroupId] {
        let identity = self.contents.identities.get(credential.name.as_str());
        identity.and_then(|identity| identity.groups.as_deref()).unwrap_or(&credential.groups)
    }

    /// Applies the policy, which denies by default.
    pub fn authorize(&self, groups: &[GroupId], service: &str) -> Result<&Service, AccessError> {
        let service = self.contents.services.get(service).ok_or(AccessError::UnknownService)?;
        let is_allowed = service.allowed_groups.iter().any(|group| groups.contains(group));
        if is_allowed { Ok(service) } else { Err(AccessError::Denied) }
    }
}
