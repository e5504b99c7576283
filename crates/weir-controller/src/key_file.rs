//! The network's secrets on a replica's disk.

use std::path::Path;

use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey},
    hkdf, hmac,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use weir_directory::{Authority, LogBlock, LogPosition, RecordKey, SigningKey, StateDirectory};

use crate::error::Error;

pub(crate) const FILE_NAME: &str = "network-key";
/// Holds the key until `init` has committed. Only that command reads it.
pub(crate) const STAGED_FILE_NAME: &str = "network-key.new";
const LOG_KEY_CONTEXT: &[u8] = b"weir/3 log";
const SESSION_KEY_CONTEXT: &[u8] = b"weir/3 login session";
/// Starts the storage key of a network that never ran 0.1.0, and leaves 192 random bits.
const AUDIT_TAG_MARKER: &[u8] = b"auditing";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeyFile {
    /// Encrypts the log, and the database's copy of the authority. That copy is how a rotated key reaches the other
    /// replicas, and a database backup alone must not reveal it.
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
        seal_bytes(&self.storage_key, &[], weir_directory::encode(authority))
    }

    pub fn open_authority(&self, sealed: &[u8]) -> Result<Authority, Error> {
        let plaintext = open_bytes(&self.storage_key, &[], sealed).ok_or(Error::WrongNetwork)?;
        weir_directory::decode(&plaintext).ok_or(Error::MalformedRecord("authority"))
    }

    /// Returns the ciphertext of the block that follows `previous`.
    pub fn seal_block(&self, previous: LogPosition, plaintext: &[u8]) -> Vec<u8> {
        seal_bytes(&self.derive_secret(LOG_KEY_CONTEXT), &weir_directory::encode(&previous), plaintext.into())
    }

    pub fn open_block(&self, block: &LogBlock) -> Result<Vec<u8>, Error> {
        let (key, previous) = (self.derive_secret(LOG_KEY_CONTEXT), block.previous);
        open_bytes(&key, &weir_directory::encode(&previous), &block.ciphertext).ok_or(match previous.sequence {
            0 => Error::WrongNetwork,
            sequence => Error::InvalidLog { sequence: sequence + 1, cause: "has been edited" },
        })
    }

    /// `device` identifies the only device for which the result opens.
    pub fn seal_session(&self, device: &[u8], session: Vec<u8>) -> Vec<u8> {
        seal_bytes(&self.derive_secret(SESSION_KEY_CONTEXT), device, session)
    }

    pub fn open_session(&self, device: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        open_bytes(&self.derive_secret(SESSION_KEY_CONTEXT), device, sealed)
    }

    /// Returns whether the network is known to have no audit entry without a tag.
    pub fn requires_audit_tags(&self) -> bool {
        self.storage_key.starts_with(AUDIT_TAG_MARKER)
    }

    pub fn derive_record_key(&self) -> RecordKey {
        RecordKey::new(&self.derive_secret(b"weir/2 enrollment record"))
    }

    pub fn derive_hmac_key(&self, context: &[u8]) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &self.derive_secret(context))
    }

    fn derive_secret(&self, context: &[u8]) -> [u8; 32] {
        let (input, mut secret) = (hkdf::Salt::new(hkdf::HKDF_SHA256, &[]).extract(&self.storage_key), [0; 32]);
        let result = input.expand(&[context], hkdf::HKDF_SHA256).and_then(|output| output.fill(&mut secret));
        result.expect("one hash is within HKDF's limit");
        secret
    }
}

/// Returns the nonce, followed by the ciphertext.
fn seal_bytes(key: &[u8; 32], associated_data: &[u8], mut bytes: Vec<u8>) -> Vec<u8> {
    let nonce = create_cipher(key).seal_in_place_append_tag(Aad::from(associated_data), &mut bytes);
    [nonce.expect("the plaintext is far below the cipher's size limit").as_ref(), &bytes[..]].concat()
}

fn open_bytes(key: &[u8; 32], associated_data: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
    let (nonce, ciphertext) = sealed.split_first_chunk::<NONCE_LEN>()?;
    let mut bytes = ciphertext.to_vec();
    let length =
        create_cipher(key).open_in_place(Nonce::from(nonce), Aad::from(associated_data), &mut bytes).ok()?.len();
    bytes.truncate(length);
    Some(bytes)
}

fn create_cipher(key: &[u8; 32]) -> RandomizedNonceKey {
    RandomizedNonceKey::new(&AES_256_GCM, key).expect("an AES-256 key has 32 bytes")
}

pub(crate) fn split_path(path: &Path) -> Result<(StateDirectory, &str), Error> {
    let parts = path.parent().map(StateDirectory::new).zip(path.file_name().and_then(|name| name.to_str()));
    parts.ok_or_else(|| Error::InvalidConfig(format!("{} is not a valid file name", path.display())))
}
