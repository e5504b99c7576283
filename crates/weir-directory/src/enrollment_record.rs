//! Encrypted records of enrollments, which relays keep for a controller whose database is restored.
//!
//! Earlier releases must store and forward them, and must not take them for technicians. So a record is the names of
//! one or more entries without groups in [`Contents::identities`]: [`RESERVED_PREFIX`], a fingerprint of the credential,
//! the entry's index, and a part of the ciphertext. The directory's signature authenticates it.

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use data_encoding::BASE32_DNSSEC;

use crate::{
    Contents, Credential, GroupId, IdentityOverride, Name, PublicKeys, Scope, Table, decode, directory::compute_hash,
    encode,
};

const RESERVED_PREFIX: &str = "0+@";
/// Its minimum generation applies to the clients that have neither an entry nor a record.
const CUTOFF_NAME: &str = "0+@.cutoff";
/// Its minimum generation is a sequence number of the controllers' audit log.
const SEAL_BOUND_NAME: &str = "0+@.sealed";
/// [`RESERVED_PREFIX`] and a fingerprint of 60 bits.
const RECORD_ID_LENGTH: usize = 15;
/// The ciphertext that fits in a name of 64 characters.
const PART_SIZE: usize = 30;
/// The plaintext is padded to a multiple of this.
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
        let mut id = RESERVED_PREFIX.to_owned();
        BASE32_DNSSEC.encode_append(&compute_hash(&(self.name, self.generation, self.keys)), &mut id);
        id.truncate(RECORD_ID_LENGTH);
        id
    }
}

impl Contents {
    /// The caller adds each record once, because its id is the cipher's nonce.
    pub fn add_record(&mut self, key: &RecordKey, record: &EnrollmentRecord<'_>) {
        let (id, mut bytes) = (record.compute_id(), encode(&(record.name, record.groups)));
        let padding = vec![0_u8; PADDING_SIZE - 1 - bytes.len() % PADDING_SIZE];
        bytes.extend(encode(&padding));
        key.apply_keystream(&id, &mut bytes);
        for (index, part) in bytes.chunks(PART_SIZE).enumerate() {
            let name = format!("{id}{index:x}{}", BASE32_DNSSEC.encode(part));
            let entry = IdentityOverride { minimum_generation: record.generation, groups: None };
            self.identities.insert(name.parse().expect("a name and 64 groups fit in 16 parts"), entry);
        }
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

    /// Client credentials of a lower generation are refused, unless they have a record or their name has an entry.
    pub fn get_cutoff_generation(&self) -> u64 {
        self.get_minimum_generation(CUTOFF_NAME)
    }

    pub fn set_cutoff_generation(&mut self, generation: u64) {
        self.set_reserved_entry(CUTOFF_NAME, generation);
    }

    /// Audit entries from this sequence number on must have a tag. It is 0 until a controller has set it.
    pub fn get_seal_bound(&self) -> u64 {
        self.get_minimum_generation(SEAL_BOUND_NAME)
    }

    pub fn set_seal_bound(&mut self, sequence: u64) {
        self.set_reserved_entry(SEAL_BOUND_NAME, sequence);
    }

    fn set_reserved_entry(&mut self, name: &'static str, minimum_generation: u64) {
        let name = name.parse().expect("the constant is a valid name");
        self.identities.insert(name, IdentityOverride { minimum_generation, groups: None });
    }

    pub(crate) fn lacks_required_record(&self, Credential { name, generation, keys, groups, .. }: &Credential) -> bool {
        let record = EnrollmentRecord { name, generation: *generation, keys, groups };
        *generation < self.get_cutoff_generation() && self.identities.iter_prefix(&record.compute_id()).next().is_none()
    }
}

/// Returns the record's id and the encoded ciphertext, if `name` is a part of a record.
fn split_part(name: &Name) -> Option<(&str, &str)> {
    let (id, remainder) = name.as_str().split_at_checked(RECORD_ID_LENGTH).filter(|_| is_reserved_name(name))?;
    Some((id, remainder.get(1..)?))
}
