//! Encrypted records of enrollments, which relays keep for a controller whose database is restored.
//!
//! Earlier releases must store and forward them, and must not take them for technicians. So a record is the names of
//! one or more entries without groups in [`Contents::identities`]: [`RESERVED_PREFIX`], a fingerprint of the credential,
//! the entry's index, and a part of the ciphertext. The directory's signature authenticates it.

use std::collections::BTreeSet;

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use data_encoding::BASE32_DNSSEC;
use serde::Serialize;

use crate::{
    Contents, Credential, GroupId, IdentityOverride, Name, PublicKeys, Scope, Table, decode, directory::compute_hash,
    encode,
};

const RESERVED_PREFIX: &str = "0+@";
/// Its minimum generation applies to the clients that have neither an entry nor a record.
const CUTOFF_NAME: &str = "0+@.cutoff";
/// With a name's fingerprint, it holds the cutoff that applies to the name although the name has an entry.
const NAME_CUTOFF_PREFIX: &str = "0+@-";
/// With the fingerprint of a checkpoint of the controllers' audit log, it holds the first sequence number after it.
const CHECKPOINT_PREFIX: &str = "0+@_";
/// With a name's fingerprint, it holds the newest generation at which the name was an admin's.
const ADMIN_PREFIX: &str = "0+@+";
/// With a name's fingerprint, it holds the generation below which the name's tokens may have outdated groups. With
/// the fingerprint of a tag of a name and groups, it holds the newest such generation whose token had those groups.
const TOKEN_GROUPS_PREFIX: &str = "0+@@";
/// Follows the name in the fingerprint of the entry that holds the generation up to which such a mark is cleared.
const CLEARED_MARK_LABEL: &str = "cleared";
/// [`RESERVED_PREFIX`] and a fingerprint of 60 bits.
const RECORD_ID_LENGTH: usize = 15;
/// The ciphertext that fits in a name of 64 characters.
const PART_SIZE: usize = 30;
/// The plaintext is padded to a multiple of this, with at least as many bytes. They are the end of the credential's
/// hash, so a record has 140 bits of that hash or more.
const PADDING_SIZE: usize = 10;

/// Returns whether `name` is one of those that the directory uses for its own entries.
pub fn is_reserved_name(name: &Name) -> bool {
    name.as_str().starts_with(RESERVED_PREFIX)
}

/// An AES-256-CTR key that only controllers have.
pub struct RecordKey(EncryptingKey);

impl RecordKey {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(UnboundCipherKey::new(&AES_256, secret).and_then(EncryptingKey::ctr).expect("an AES-256 key has 32 bytes"))
    }

    /// Encrypts or decrypts `bytes`. The last byte of the counter block counts up to 4 KiB, which no record reaches.
    fn apply_keystream(&self, record_id: &str, bytes: &mut [u8]) {
        let mut counter_block = [0; 16];
        counter_block[..RECORD_ID_LENGTH].copy_from_slice(record_id.as_bytes());
        let context = EncryptionContext::Iv128(counter_block.into());
        self.0.less_safe_encrypt(bytes, context).expect("CTR mode accepts any length");
    }
}

/// A technician's enrollment.
pub struct EnrollmentRecord<'a> {
    pub name: &'a Name,
    pub generation: u64,
    pub keys: &'a PublicKeys,
    pub groups: &'a [GroupId],
}

impl EnrollmentRecord<'_> {
    /// Only a node that has seen the credential can compute it.
    fn compute_id(&self) -> String {
        format_fingerprint(RESERVED_PREFIX, &self.get_hashed_fields())
    }

    fn get_hashed_fields(&self) -> impl Serialize {
        (self.name, self.generation, self.keys)
    }

    /// Returns the names of its entries.
    fn encrypt_parts(&self, key: &RecordKey) -> Vec<String> {
        let (id, mut bytes) = (self.compute_id(), encode(&(self.name, self.groups)));
        let (hash, padding_size) =
            (compute_hash(&self.get_hashed_fields()), 2 * PADDING_SIZE - 1 - bytes.len() % PADDING_SIZE);
        bytes.extend(encode(&hash[hash.len() - padding_size..]));
        key.apply_keystream(&id, &mut bytes);
        let parts = bytes.chunks(PART_SIZE).enumerate();
        parts.map(|(index, part)| format!("{id}{index:x}{}", BASE32_DNSSEC.encode(part))).collect()
    }
}

/// The result is too short to be a part of a record.
fn format_fingerprint(prefix: &str, value: &impl Serialize) -> String {
    let mut text = prefix.to_owned();
    BASE32_DNSSEC.encode_append(&compute_hash(value), &mut text);
    text.truncate(RECORD_ID_LENGTH);
    text
}

fn format_cleared_mark(name: &Name) -> String {
    format_fingerprint(TOKEN_GROUPS_PREFIX, &(name, CLEARED_MARK_LABEL))
}

impl Contents {
    /// The caller adds each record once, because its id is the cipher's nonce.
    pub fn add_record(&mut self, key: &RecordKey, record: &EnrollmentRecord<'_>) {
        for name in record.encrypt_parts(key) {
            let entry = IdentityOverride { minimum_generation: record.generation, groups: None };
            self.identities.insert(name.parse().expect("a name and 64 groups fit in 16 parts"), entry);
        }
    }

    /// The ciphertext is compared too, so other keys or another name with the same fingerprint do not match.
    pub fn has_record(&self, key: &RecordKey, record: &EnrollmentRecord<'_>) -> bool {
        record.encrypt_parts(key).iter().all(|name| self.identities.get(name).is_some())
    }

    /// Adds the records that are newer than `base_version` to `enrollments`, which keeps each name's newest.
    pub fn decrypt_records(&self, key: &RecordKey, base_version: u64, enrollments: &mut Table<IdentityOverride>) {
        let entries = self.identities.iter_prefix(RESERVED_PREFIX).filter(|(_, version, _)| *version > base_version);
        let parts: Vec<_> = entries
            .filter_map(|(name, version, entry)| Some((split_part(name)?, version, entry.minimum_generation)))
            .collect();
        for parts in parts.chunk_by(|((first_id, _), ..), ((second_id, _), ..)| first_id == second_id) {
            let ((id, _), version, generation) = parts[0];
            let text: String = parts.iter().map(|((_, text), ..)| *text).collect();
            let mut bytes = BASE32_DNSSEC.decode(text.as_bytes()).unwrap_or_default();
            key.apply_keystream(id, &mut bytes);
            if let Some((name, groups, _padding)) = decode::<(Name, Vec<GroupId>, &[u8])>(&bytes)
                && enrollments.get(name.as_str()).is_none_or(|other| other.minimum_generation <= generation)
            {
                let entry = IdentityOverride { minimum_generation: generation, groups: Some(groups) };
                enrollments.insert_with_version(name, version, entry);
            }
        }
    }

    pub fn clone_without_records(&self) -> Self {
        let identities = self.identities.select_entries(|name| split_part(name).is_none());
        Self { identities, ..self.select_changes(0, Scope::Public) }
    }

    /// It applies to the names that had no entry when it was set. See [`Self::get_name_cutoff`].
    pub fn get_cutoff_generation(&self) -> u64 {
        self.get_minimum_generation(CUTOFF_NAME)
    }

    pub fn set_cutoff_generation(&mut self, generation: u64) {
        self.set_reserved_entry(CUTOFF_NAME, generation);
    }

    /// Client credentials for `name` of a lower generation are refused, unless they have a record.
    pub fn get_name_cutoff(&self, name: &Name) -> u64 {
        match self.identities.get(name.as_str()) {
            Some(_) => self.get_minimum_generation(&format_fingerprint(NAME_CUTOFF_PREFIX, name)),
            None => self.get_cutoff_generation(),
        }
    }

    /// Keeps the entries that `earlier` lacks from readmitting the credentials that its cutoff refuses.
    pub fn preserve_cutoff(&mut self, earlier: &Self) {
        let generation = earlier.get_cutoff_generation();
        if generation == 0 {
            return;
        }
        // An entry with a generation is a revocation or an enrollment, and refuses the name's older credentials itself.
        let entries = self.identities.iter().filter(|(_, entry)| entry.minimum_generation == 0);
        let names = entries.map(|(name, _)| name).filter(|name| earlier.identities.get(name.as_str()).is_none());
        for name in names.cloned().collect::<Vec<_>>() {
            self.raise_name_cutoff(&name, generation);
        }
    }

    /// It applies once the network's cutoff has reached `generation`.
    pub fn raise_name_cutoff(&mut self, name: &Name, generation: u64) {
        self.raise_reserved_entry(&format_fingerprint(NAME_CUTOFF_PREFIX, name), generation);
    }

    pub fn list_checkpoint_bounds(&self) -> BTreeSet<u64> {
        self.list_generations(CHECKPOINT_PREFIX)
    }

    pub fn has_checkpoint(&self, tag: &[u8]) -> bool {
        self.identities.get(&format_fingerprint(CHECKPOINT_PREFIX, &tag)).is_some()
    }

    /// `tag` authenticates audit entries below the sequence number `bound`. It must be a MAC, because its fingerprint
    /// is too short to resist an offline search.
    pub fn add_checkpoint(&mut self, tag: &[u8], bound: u64) {
        self.set_reserved_entry(&format_fingerprint(CHECKPOINT_PREFIX, &tag), bound);
    }

    /// Tells the entry of `name` at `generation`, which has no groups, from a revocation.
    pub fn mark_admin(&mut self, name: &Name, generation: u64) {
        self.raise_reserved_entry(&format_fingerprint(ADMIN_PREFIX, name), generation);
    }

    /// Returns the names whose entries have been marked with [`Self::mark_admin`], and not replaced since.
    pub fn list_admins(&self) -> Vec<Name> {
        // Comparing generations first avoids a hash for each revoked name.
        let generations = self.list_generations(ADMIN_PREFIX);
        let is_admin = |(name, entry): &(&Name, &IdentityOverride)| {
            entry.groups.is_none()
                && generations.contains(&entry.minimum_generation)
                && self.get_minimum_generation(&format_fingerprint(ADMIN_PREFIX, name)) == entry.minimum_generation
        };
        self.identities.iter().filter(is_admin).map(|(name, _)| name.clone()).collect()
    }

    /// Records that the groups of the name's token were set at `generation`, although its entry has not changed. `tag`
    /// identifies the name and the groups. It must be a MAC, because nodes could otherwise guess the groups.
    pub fn mark_token_groups(&mut self, name: &Name, generation: u64, tag: &[u8]) {
        let generation = generation.max(self.get_token_groups_generation(name) + 1);
        self.set_reserved_entry(&format_fingerprint(TOKEN_GROUPS_PREFIX, name), generation);
        self.set_reserved_entry(&format_fingerprint(TOKEN_GROUPS_PREFIX, &tag), generation);
    }

    /// Returns the newest generation at which a mark for `name` was made or cleared.
    pub fn get_token_groups_generation(&self, name: &Name) -> u64 {
        let generation = self.get_minimum_generation(&format_fingerprint(TOKEN_GROUPS_PREFIX, name));
        generation.max(self.get_minimum_generation(&format_cleared_mark(name)))
    }

    /// Returns whether the mark at `generation` was made with `tag`.
    pub fn has_token_groups_tag(&self, generation: u64, tag: &[u8]) -> bool {
        self.get_minimum_generation(&format_fingerprint(TOKEN_GROUPS_PREFIX, &tag)) == generation
    }

    /// Records that the name's entry has the groups of its token again. It also clears another branch's mark up to
    /// `generation`.
    pub fn clear_token_groups_mark(&mut self, name: &Name, generation: u64) {
        let generation = generation.max(self.find_token_groups_mark(name).unwrap_or(0));
        self.raise_reserved_entry(&format_cleared_mark(name), generation);
    }

    /// Returns the generation of [`Self::mark_token_groups`], unless it is cleared, or precedes an enrollment or revocation.
    pub fn find_token_groups_mark(&self, name: &Name) -> Option<u64> {
        let generation = self.get_minimum_generation(&format_fingerprint(TOKEN_GROUPS_PREFIX, name));
        let is_current = generation > self.get_minimum_generation(name.as_str())
            && generation > self.get_minimum_generation(&format_cleared_mark(name));
        is_current.then_some(generation)
    }

    fn list_generations(&self, prefix: &str) -> BTreeSet<u64> {
        self.identities.iter_prefix(prefix).map(|(_, _, entry)| entry.minimum_generation).collect()
    }

    fn raise_reserved_entry(&mut self, name: &str, minimum_generation: u64) {
        self.set_reserved_entry(name, minimum_generation.max(self.get_minimum_generation(name)));
    }

    fn set_reserved_entry(&mut self, name: &str, minimum_generation: u64) {
        let name = name.parse().expect("a reserved name is valid");
        self.identities.insert(name, IdentityOverride { minimum_generation, groups: None });
    }

    pub(crate) fn lacks_required_record(&self, Credential { name, generation, keys, groups, .. }: &Credential) -> bool {
        let record = EnrollmentRecord { name, generation: *generation, keys, groups };
        // No name's cutoff exceeds the network's, whose comparison needs no hash.
        *generation < self.get_cutoff_generation()
            && *generation < self.get_name_cutoff(name)
            && self.identities.iter_prefix(&record.compute_id()).next().is_none()
    }
}

/// Returns the record's id and the encoded ciphertext, if `name` is a part of a record.
fn split_part(name: &Name) -> Option<(&str, &str)> {
    let (id, remainder) = name.as_str().split_at_checked(RECORD_ID_LENGTH).filter(|_| is_reserved_name(name))?;
    Some((id, remainder.get(1..)?))
}
