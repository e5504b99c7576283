//! The network's secrets on a replica's disk.

use std::path::Path;

use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey},
    hkdf, hmac,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use weir_directory::{Authority, RecordKey, SigningKey, StateDirectory};

use crate::error::Error;

pub(crate) const FILE_NAME: &str = "network-key";
/// Starts the storage key of a network that never ran 0.1.0, and leaves 192 random bits.
const AUDIT_TAG_MARKER: &[u8] = b"auditing";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeyFile {
    /// Encrypts the database's copy of the authority. That copy is how a rotated key reaches the other replicas, and
    /// a database backup alone must not reveal it.
    storage_key: [u8; 32],
    pub authority: Authority,
}

impl KeyFile {
    pub fn generate(controllers: Vec<String>) -> Self {
        let rng = &mut rand::rng();
        let mut storage_key: [u8; 32] = rng.random();
        storage_key[..AUDIT_TAG_MARKER.len()].copy_from_slice(AUDIT_TAG_MARKER);
        Self { storage_key, authority: Authority::new(SigningKey::generate(rng), controllers) }
    }

    pub fn load(state_directory: &StateDirectory) -> Result<Self, Error> {
        state_directory.load_file(FILE_NAME)?.ok_or_else(|| Error::NoNetwork(state_directory.path().into()))
    }

    /// A symbolic link is followed, because its target is the file that the operator keeps and backs up.
    pub fn save(&self, state_directory: &StateDirectory) -> Result<(), Error> {
        let path = state_directory.path().join(FILE_NAME);
        if !path.is_symlink() {
            return Ok(state_directory.save_file(FILE_NAME, self)?);
        }
        let target = path.canonicalize().map_err(Error::from_io(format!("cannot access {}", path.display())))?;
        let (directory, file_name) = split_path(&target)?;
        // A command that root runs must not replace a file of another kind.
        directory.load_file::<Self>(file_name)?;
        Ok(directory.save_file(file_name, self)?)
    }

    pub fn seal_authority(&self, authority: &Authority) -> Vec<u8> {
        let mut bytes = weir_directory::encode(authority);
        let nonce = self.create_cipher().seal_in_place_append_tag(Aad::empty(), &mut bytes);
        [nonce.expect("an authority is far below the cipher's size limit").as_ref(), &bytes[..]].concat()
    }

    pub fn open_authority(&self, sealed: &[u8]) -> Result<Authority, Error> {
        let (nonce, ciphertext) = sealed.split_first_chunk::<NONCE_LEN>().ok_or(Error::MalformedRecord("authority"))?;
        let mut bytes = ciphertext.to_vec();
        let plaintext = self.create_cipher().open_in_place(Nonce::from(nonce), Aad::empty(), &mut bytes);
        weir_directory::decode(plaintext.map_err(|_| Error::WrongNetwork)?).ok_or(Error::MalformedRecord("authority"))
    }

    /// Returns whether the network is known to have no audit entry without a tag.
    pub fn requires_audit_tags(&self) -> bool {
        self.storage_key.starts_with(AUDIT_TAG_MARKER)
    }

    pub fn derive_audit_key(&self) -> hmac::Key {
        self.derive_key(b"weir/2 audit")
    }

    pub fn derive_seal_key(&self) -> hmac::Key {
        self.derive_key(b"weir/2 audit seal")
    }

    pub fn derive_checkpoint_key(&self) -> hmac::Key {
        self.derive_key(b"weir/2 audit checkpoint")
    }

    pub fn derive_token_groups_key(&self) -> hmac::Key {
        self.derive_key(b"weir/2 token groups")
    }

    pub fn derive_record_key(&self) -> RecordKey {
        RecordKey::new(&self.derive_secret(b"weir/2 enrollment record"))
    }

    fn derive_key(&self, context: &[u8]) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &self.derive_secret(context))
    }

    fn derive_secret(&self, context: &[u8]) -> [u8; 32] {
        let (input, mut secret) = (hkdf::Salt::new(hkdf::HKDF_SHA256, &[]).extract(&self.storage_key), [0; 32]);
        let result = input.expand(&[context], hkdf::HKDF_SHA256).and_then(|output| output.fill(&mut secret));
        result.expect("one hash is within HKDF's limit");
        secret
    }

    fn create_cipher(&self) -> RandomizedNonceKey {
        RandomizedNonceKey::new(&AES_256_GCM, &self.storage_key).expect("an AES-256 key has 32 bytes")
    }
}

pub(crate) fn split_path(path: &Path) -> Result<(StateDirectory, &str), Error> {
    let parts = path.parent().map(StateDirectory::new).zip(path.file_name().and_then(|name| name.to_str()));
    parts.ok_or_else(|| Error::InvalidConfig(format!("{} is not a valid file name", path.display())))
}
