//! What relays keep for a controller whose database is restored: encrypted records of enrollments, and marks.
//!
//! Each is keyed by a fingerprint, so that it names nobody. The directory's signature authenticates it.

use std::collections::BTreeSet;

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use data_encoding::BASE32_DNSSEC;
use serde::Serialize;

use crate::{
    Contents, Credential, Fingerprint, GroupId, IdentityOverride, Name, PublicKeys, SealedEnrollment, Table, decode,
    encode, keys::compute_hash,
};

/// Follows the name in the fingerprint of the entry that holds the generation up to which a token's mark is cleared.
const CLEARED_MARK_LABEL: &str = "cleared";
const ENROLLMENT_FINGERPRINT_BITS: u32 = 60;
const MARK_FINGERPRINT_BITS: u32 = 55;
/// Precedes the fingerprint in the cipher's counter block.
const NONCE_PREFIX: &str = "0+@";
/// The plaintext is padded to a multiple of this, with at least as many bytes. They are the end of the credential's
/// hash, so a record has 140 bits of that hash or more.
const PADDING_SIZE: usize = 10;

fn compute_mark_key(value: &impl Serialize) -> Fingerprint {
    Fingerprint::new(value, MARK_FINGERPRINT_BITS)
}

fn compute_cleared_mark_key(name: &Name) -> Fingerprint {
    compute_mark_key(&(name, CLEARED_MARK_LABEL))
}

/// An AES-256-CTR key that only controllers have.
pub struct RecordKey(EncryptingKey);

impl RecordKey {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(UnboundCipherKey::new(&AES_256, secret).and_then(EncryptingKey::ctr).expect("an AES-256 key has 32 bytes"))
    }

    /// Encrypts or decrypts `bytes`. The last byte of the counter block counts up to 4 KiB, which no record reaches.
    fn apply_keystream(&self, fingerprint: Fingerprint, bytes: &mut [u8]) {
        let nonce = format!("{NONCE_PREFIX}{}", BASE32_DNSSEC.encode(&fingerprint.0));
        let mut counter_block = [0; 16];
        counter_block[..15].copy_from_slice(&nonce.as_bytes()[..15]);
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
    fn compute_fingerprint(&self) -> Fingerprint {
        Fingerprint::new(&self.get_hashed_fields(), ENROLLMENT_FINGERPRINT_BITS)
    }

    fn get_hashed_fields(&self) -> impl Serialize {
        (self.name, self.generation, self.keys)
    }

    fn seal_fields(&self, key: &RecordKey) -> SealedEnrollment {
        let mut bytes = encode(&(self.name, self.groups));
        let (hash, padding_size) =
            (compute_hash(&self.get_hashed_fields()), 2 * PADDING_SIZE - 1 - bytes.len() % PADDING_SIZE);
        bytes.extend(encode(&hash[hash.len() - padding_size..]));
        key.apply_keystream(self.compute_fingerprint(), &mut bytes);
        SealedEnrollment { generation: self.generation, ciphertext: bytes.into() }
    }
}

impl Contents {
    /// The caller adds each record once, because its fingerprint is the cipher's nonce.
    pub fn add_record(&mut self, key: &RecordKey, record: &EnrollmentRecord<'_>) {
        self.enrollments.insert(record.compute_fingerprint(), record.seal_fields(key));
    }

    /// The ciphertext is compared too, so other keys or another name with the same fingerprint do not match.
    pub fn has_record(&self, key: &RecordKey, record: &EnrollmentRecord<'_>) -> bool {
        self.enrollments.get(&record.compute_fingerprint()) == Some(&record.seal_fields(key))
    }

    /// Adds the records that `base` lacks to `enrollments`, which keeps each name's newest.
    pub fn decrypt_records(&self, key: &RecordKey, base: &Self, enrollments: &mut Table<IdentityOverride>) {
        for (&fingerprint, version, sealed) in self.enrollments.iter_differences(&base.enrollments) {
            let Some(&SealedEnrollment { generation, ref ciphertext }) = sealed else { continue };
            let mut bytes = ciphertext.to_vec();
            key.apply_keystream(fingerprint, &mut bytes);
            if let Some((name, groups, _padding)) = decode::<(Name, Vec<GroupId>, &[u8])>(&bytes)
                && enrollments.get_generation(name.as_str()) <= generation
            {
                let entry = IdentityOverride { minimum_generation: generation, groups: Some(groups) };
                enrollments.insert_with_version(name, version, entry);
            }
        }
    }

    /// It applies to the names that had no entry when it was set. See [`Self::get_name_cutoff`].
    pub fn get_cutoff_generation(&self) -> u64 {
        self.cutoff.get_generation(&())
    }

    pub fn set_cutoff_generation(&mut self, generation: u64) {
        self.cutoff.insert((), generation);
    }

    /// Client credentials for `name` of a lower generation are refused, unless they have a record.
    pub fn get_name_cutoff(&self, name: &Name) -> u64 {
        match self.identities.get(name.as_str()) {
            Some(_) => self.name_cutoffs.get_generation(&compute_mark_key(name)),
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
        self.name_cutoffs.raise_generation(compute_mark_key(name), generation);
    }

    pub fn list_checkpoint_bounds(&self) -> BTreeSet<u64> {
        self.checkpoints.iter().map(|(_, bound)| *bound).collect()
    }

    pub fn has_checkpoint(&self, tag: &[u8]) -> bool {
        self.checkpoints.get(&compute_mark_key(&tag)).is_some()
    }

    /// `tag` authenticates audit entries below the sequence number `bound`. It must be a MAC, because its fingerprint
    /// is too short to resist an offline search.
    pub fn add_checkpoint(&mut self, tag: &[u8], bound: u64) {
        self.checkpoints.insert(compute_mark_key(&tag), bound);
    }

    /// Tells the entry of `name` at `generation`, which has no groups, from a revocation.
    pub fn mark_admin(&mut self, name: &Name, generation: u64) {
        self.admins.raise_generation(compute_mark_key(name), generation);
    }

    /// Returns the names whose entries have been marked with [`Self::mark_admin`], and not replaced since.
    pub fn list_admins(&self) -> Vec<Name> {
        // Comparing generations first avoids a hash for each revoked name.
        let generations: BTreeSet<_> = self.admins.iter().map(|(_, generation)| *generation).collect();
        let is_admin = |(name, entry): &(&Name, &IdentityOverride)| {
            entry.groups.is_none()
                && generations.contains(&entry.minimum_generation)
                && self.admins.get_generation(&compute_mark_key(name)) == entry.minimum_generation
        };
        self.identities.iter().filter(is_admin).map(|(name, _)| name.clone()).collect()
    }

    /// Records that the groups of the name's token were set at `generation`, although its entry has not changed. `tag`
    /// identifies the name and the groups. It must be a MAC, because nodes could otherwise guess the groups.
    pub fn mark_token_groups(&mut self, name: &Name, generation: u64, tag: &[u8]) {
        let generation = generation.max(self.get_token_groups_generation(name) + 1);
        self.token_groups.insert(compute_mark_key(name), generation);
        self.token_groups.insert(compute_mark_key(&tag), generation);
    }

    /// Returns the newest generation at which a mark for `name` was made or cleared.
    pub fn get_token_groups_generation(&self, name: &Name) -> u64 {
        let generation = self.token_groups.get_generation(&compute_mark_key(name));
        generation.max(self.token_groups.get_generation(&compute_cleared_mark_key(name)))
    }

    /// Returns whether the mark at `generation` was made with `tag`.
    pub fn has_token_groups_tag(&self, generation: u64, tag: &[u8]) -> bool {
        self.token_groups.get_generation(&compute_mark_key(&tag)) == generation
    }

    /// Records that the name's entry has the groups of its token again. It also clears another branch's mark up to
    /// `generation`.
    pub fn clear_token_groups_mark(&mut self, name: &Name, generation: u64) {
        let generation = generation.max(self.find_token_groups_mark(name).unwrap_or(0));
        self.token_groups.raise_generation(compute_cleared_mark_key(name), generation);
    }

    /// Returns the generation of [`Self::mark_token_groups`], unless it is cleared, or precedes an enrollment or revocation.
    pub fn find_token_groups_mark(&self, name: &Name) -> Option<u64> {
        let generation = self.token_groups.get_generation(&compute_mark_key(name));
        let is_current = generation > self.get_minimum_generation(name.as_str())
            && generation > self.token_groups.get_generation(&compute_cleared_mark_key(name));
        is_current.then_some(generation)
    }

    pub(crate) fn lacks_required_record(&self, Credential { name, generation, keys, groups, .. }: &Credential) -> bool {
        let record = EnrollmentRecord { name, generation: *generation, keys, groups };
        // No name's cutoff exceeds the network's, whose comparison needs no hash.
        *generation < self.get_cutoff_generation()
            && *generation < self.get_name_cutoff(name)
            && self.enrollments.get(&record.compute_fingerprint()).is_none()
    }
}
