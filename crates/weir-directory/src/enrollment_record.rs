//! Reads what releases without the log published for a restored controller: encrypted enrollments, marks and cutoffs.
//!
//! A controller reads them once, when it starts the log. Nodes go on enforcing the cutoffs.

use std::collections::BTreeSet;

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use data_encoding::BASE32_DNSSEC;
use serde::Serialize;

use crate::{Contents, Fingerprint, GroupId, Name, PublicKeys, decode, keys::compute_hash};

const ENROLLMENT_FINGERPRINT_BITS: u32 = 60;
const MARK_FINGERPRINT_BITS: u32 = 55;
/// Precedes the fingerprint in the cipher's counter block.
const NONCE_PREFIX: &str = "0+@";

/// The name, generation and groups.
type Enrollment = (Name, u64, Vec<GroupId>);

fn compute_mark_key(value: &impl Serialize) -> Fingerprint {
    Fingerprint::new(value, MARK_FINGERPRINT_BITS)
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

impl Contents {
    pub fn decrypt_records(&self, key: &RecordKey) -> Vec<Enrollment> {
        let open_record = |(&fingerprint, _)| self.open_record(key, fingerprint).map(|(record, _)| record);
        self.enrollments.iter().filter_map(open_record).collect()
    }

    /// Also returns the record's padding, which is at least the last ten bytes of the hash in its fingerprint.
    fn open_record(&self, key: &RecordKey, fingerprint: Fingerprint) -> Option<(Enrollment, Vec<u8>)> {
        let sealed = self.enrollments.get(&fingerprint)?;
        let mut bytes = sealed.ciphertext.to_vec();
        key.apply_keystream(fingerprint, &mut bytes);
        let (name, groups, padding) = decode(&bytes)?;
        Some(((name, sealed.generation, groups), padding))
    }

    /// It applies to the names that had no entry when it was set. See [`Self::get_name_cutoff`].
    pub fn get_cutoff_generation(&self) -> u64 {
        self.cutoff.get_generation(&())
    }

    /// Client credentials for `name` of a lower generation are refused, unless they have a record.
    pub fn get_name_cutoff(&self, name: &Name) -> u64 {
        match self.identities.get(name.as_str()) {
            Some(_) => self.name_cutoffs.get_generation(&compute_mark_key(name)),
            None => self.get_cutoff_generation(),
        }
    }

    /// Returns the names whose entries have the mark of an admin.
    pub fn list_admins(&self) -> Vec<Name> {
        // Comparing generations first avoids a hash for each revoked name.
        let generations: BTreeSet<_> = self.admins.iter().map(|(_, generation)| *generation).collect();
        let is_admin = |(name, entry): &(&Name, &crate::IdentityOverride)| {
            entry.groups.is_none()
                && generations.contains(&entry.minimum_generation)
                && self.admins.get_generation(&compute_mark_key(name)) == entry.minimum_generation
        };
        self.identities.iter().filter(is_admin).map(|(name, _)| name.clone()).collect()
    }

    /// The padding is compared too, so other keys with the same fingerprint do not match.
    pub fn has_record(&self, key: &RecordKey, name: &Name, generation: u64, keys: &PublicKeys) -> bool {
        let fields = (name, generation, keys);
        let record = self.open_record(key, Fingerprint::new(&fields, ENROLLMENT_FINGERPRINT_BITS));
        record.is_some_and(|(_, padding)| compute_hash(&fields).ends_with(&padding))
    }

    /// Returns whether a cutoff refuses the client credential that has these fields.
    pub fn is_cut_off(&self, name: &Name, generation: u64, keys: &PublicKeys) -> bool {
        // No name's cutoff exceeds the network's, whose comparison needs no hash.
        generation < self.get_cutoff_generation()
            && generation < self.get_name_cutoff(name)
            && self.enrollments.get(&Fingerprint::new(&(name, generation, keys), ENROLLMENT_FINGERPRINT_BITS)).is_none()
    }

    /// Returns the first sequence number after each checkpoint of the audit log.
    pub fn list_checkpoint_bounds(&self) -> BTreeSet<u64> {
        self.checkpoints.iter().map(|(_, bound)| *bound).collect()
    }

    pub fn has_checkpoint(&self, tag: &[u8]) -> bool {
        self.checkpoints.get(&compute_mark_key(&tag)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{VerifyingKey, contents::SealedEnrollment, encode};

    #[test]
    fn record_confirms_no_other_keys_with_its_fingerprint() {
        // A collision search found these keys, whose records have the same fingerprint.
        let keys = [0x42f807b84af202c_u64, 0x59dfc33909bbef9].map(|number| {
            let mut agreement = [0; 32];
            agreement[..8].copy_from_slice(&number.to_le_bytes());
            PublicKeys { signing: VerifyingKey([0; 32]), agreement }
        });
        let (name, record_key): (Name, _) = ("ada".parse().unwrap(), RecordKey::new(&[1; 32]));
        let fields = keys.each_ref().map(|keys| (&name, 1u64, keys));
        let fingerprints = fields.map(|it| Fingerprint::new(&it, ENROLLMENT_FINGERPRINT_BITS));
        assert_eq!(fingerprints[0], fingerprints[1]);

        let mut bytes = encode(&(&name, Vec::<GroupId>::new(), &compute_hash(&fields[0])[22..]));
        record_key.apply_keystream(fingerprints[0], &mut bytes);
        let mut contents = Contents::default();
        contents.enrollments.insert(fingerprints[0], SealedEnrollment { generation: 1, ciphertext: bytes.into() });
        assert_eq!(keys.map(|keys| contents.has_record(&record_key, &name, 1, &keys)), [true, false]);
    }
}
