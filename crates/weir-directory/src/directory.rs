//! The verified directory, and the admission and access rules that it defines.

use std::{
    borrow::Cow,
    sync::{Arc, OnceLock},
    time::Duration,
};

use crate::{
    AdmissionError, Contents, Credential, GroupId, Head, KeyChain, Mesh, Name, PublicKeys, Relay, Role, Scope, Service,
    Signed, SignedCredential, SignedHead, UnixSeconds, UnknownRecordError, Update,
    hash_tree::{HashTree, Leaf},
    head::verify_head,
    migration,
    resolution::HostIndex,
    update::Changes,
};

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
    #[error("a record of kind {kind} in the directory update is malformed")]
    MalformedRecord { kind: u16 },
    #[error("the directory is from a later release: {0}")]
    UpgradeRequired(#[from] UnknownRecordError),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    #[error("no such service")]
    UnknownService,
    #[error("policy does not allow access to the service")]
    Denied,
}

/// Contents with their hash trees.
#[derive(Debug, Clone, Default)]
pub(crate) struct HashedContents {
    pub contents: Contents,
    /// Of the public and of the private records.
    trees: [HashTree; 2],
}

impl HashedContents {
    /// Its cost depends on the size of `changes`, and only logarithmically on that of the contents.
    pub fn merge_changes(&mut self, changes: Contents) {
        let mut leaves = [Vec::new(), Vec::new()];
        changes.visit_records(None, Scope::Full, &mut |version, record| {
            leaves[usize::from(!Scope::Public.includes_kind(record.kind))].push(Leaf::new(version, &record));
        });
        self.trees.iter_mut().zip(leaves).for_each(|(tree, leaves)| tree.insert_leaves(leaves));
        self.contents.merge_changes(changes);
    }

    /// Returns the public and the private hash.
    pub fn compute_hashes(&self) -> [[u8; 32]; 2] {
        self.trees.each_ref().map(HashTree::compute_root)
    }
}

/// A directory whose signature and hashes have been verified.
#[derive(Debug, Clone)]
pub struct Directory {
    head: Signed<Head>,
    pub(crate) contents: Contents,
    trees: [HashTree; 2],
    /// What the head's hashes cover, if an earlier release has signed it.
    format_1: Option<Arc<migration::Contents>>,
    mesh: OnceLock<Mesh>,
    pub(crate) host_index: OnceLock<HostIndex>,
}

impl Directory {
    pub(crate) fn new(head: Signed<Head>, HashedContents { contents, trees }: HashedContents) -> Self {
        Self { head, contents, trees, format_1: None, mesh: OnceLock::new(), host_index: OnceLock::new() }
    }

    pub(crate) fn clone_contents(&self) -> HashedContents {
        HashedContents { contents: self.contents.clone(), trees: self.trees.clone() }
    }

    /// Verifies `update` and applies it to `current`. Without a current directory, `chain` is the trust anchor.
    pub fn apply_update(
        current: Option<&Self>,
        chain: &KeyChain,
        scope: Scope,
        update: Update,
    ) -> Result<Self, DirectoryError> {
        let Update { head, base_version, changes } = update;
        let current_version = current.map_or(0, Self::version);
        if head.version <= current_version {
            return Err(DirectoryError::NotNewer { offered: head.version, current: current_version });
        }
        if base_version > current_version {
            return Err(DirectoryError::MissingBase { base: base_version, current: current_version });
        }
        if !verify_head(&head, current.map_or(chain, |directory| &directory.head.chain)) {
            return Err(DirectoryError::InvalidSignature);
        }
        head.check_records()?;
        let (base, changes, format_1) = match changes {
            Changes::Records(records) => {
                let changes = Contents::decode_records(records, scope);
                let changes = changes.map_err(|kind| DirectoryError::MalformedRecord { kind })?;
                (current.filter(|_| base_version > 0), changes, None)
            }
            Changes::Format1(tables) => {
                let tables = Arc::new(tables.select_scope(scope));
                (None, tables.convert_tables(), Some(tables))
            }
        };
        let record_check = changes.check_unknown_records();
        let mut hashed = base.map(Self::clone_contents).unwrap_or_default();
        hashed.merge_changes(changes);
        let [public_hash, private_hash] =
            format_1.as_ref().map_or_else(|| hashed.compute_hashes(), |tables| tables.compute_hashes());
        if public_hash != head.public_hash || (scope == Scope::Full && private_hash != head.private_hash) {
            return Err(DirectoryError::HashMismatch);
        }
        // After the hashes, so that only a controller can make a node ask for an upgrade.
        record_check?;
        if scope == Scope::Full && current.is_some_and(|it| hashed.contents.drops_revocation_of(&it.contents)) {
            return Err(DirectoryError::DroppedRevocation);
        }
        Ok(Self { format_1, ..Self::new(head, hashed) })
    }

    /// Checks that it may replace `current`, which need not be the directory that it was verified against.
    pub fn check_successor_of(&self, current: &Self) -> Result<(), DirectoryError> {
        if self.version() <= current.version() {
            Err(DirectoryError::NotNewer { offered: self.version(), current: current.version() })
        } else if !self.head.chain.extends(&current.head.chain) {
            Err(DirectoryError::InvalidSignature)
        } else if self.contents.drops_revocation_of(&current.contents) {
            Err(DirectoryError::DroppedRevocation)
        } else {
            Ok(())
        }
    }

    /// Returns what a node that holds `base_version` needs to reach this version.
    pub fn create_update(&self, base_version: u64, scope: Scope) -> Update {
        self.encode_changes(&self.contents, base_version, scope)
    }

    /// Like [`Self::create_update`] for the holder of `base`. It visits only the entries that the two do not share.
    pub fn create_delta(&self, base: &Self) -> Update {
        let changes = self.contents.stamp_changes(&base.contents, self.version());
        Update { base_version: base.version(), ..self.encode_changes(&changes, 0, Scope::Full) }
    }

    fn encode_changes(&self, contents: &Contents, base_version: u64, scope: Scope) -> Update {
        if let Some(tables) = &self.format_1 {
            let changes = Changes::Format1(tables.select_scope(scope).into());
            return Update { head: self.head.clone(), base_version: 0, changes };
        }
        let mut records = Vec::new();
        contents.visit_records(Some(base_version), scope, &mut |version, record| records.push((version, record)));
        Update::from_records(self.head.clone(), base_version, records)
    }

    /// Returns whether an earlier release has signed it, in which case it has no deltas.
    pub fn is_format_1(&self) -> bool {
        self.format_1.is_some()
    }

    /// Its digest identifies the directory, even among branches that share a version.
    pub fn head(&self) -> &Signed<Head> {
        &self.head
    }

    pub fn get_signed_head(&self) -> SignedHead {
        SignedHead { head: self.head.clone() }
    }

    pub fn version(&self) -> u64 {
        self.head.version
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// Returns the `roaming_timeout` that the topology sets for the whole network.
    pub fn get_network_roaming_timeout(&self) -> Option<Duration> {
        self.contents.get_roaming_timeout()
    }

    /// Returns the `roaming_timeout` that the topology sets for `service` itself, which replaces the network's.
    pub fn get_service_roaming_timeout(&self, service: &str) -> Option<Duration> {
        self.contents.services.get(service)?.roaming_timeout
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
        if self.contents.is_revoked(&credential.name, credential.generation)
            || (credential.role == Role::Client
                && self.contents.is_cut_off(&credential.name, credential.generation, &credential.keys))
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

    /// Returns the ids to pass to [`Self::authorize`]: the groups, and the holder's own id if a policy names the holder.
    pub fn get_policy_groups<'a>(&'a self, credential: &'a Credential) -> Cow<'a, [GroupId]> {
        let groups = self.get_groups(credential);
        match self.contents.users.get(credential.name.as_str()) {
            Some(id) if credential.role == Role::Client => [groups, &[*id]].concat().into(),
            _ => groups.into(),
        }
    }

    /// Applies the policy, which denies by default.
    pub fn authorize(&self, groups: &[GroupId], service: &str) -> Result<&Service, AccessError> {
        let service = self.contents.services.get(service).ok_or(AccessError::UnknownService)?;
        let is_allowed = service.allowed_groups.iter().any(|group| groups.contains(group));
        if is_allowed { Ok(service) } else { Err(AccessError::Denied) }
    }
}
