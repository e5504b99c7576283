//! The holder of a network's signing key.

use serde::{Deserialize, Serialize};

use crate::{Contents, Credential, Directory, Head, KeyChain, Signed, SignedCredential, SigningKey, UnixSeconds};

/// Signs credentials and directories with the newest key of its chain.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Authority {
    key: SigningKey,
    chain: KeyChain,
    /// Credentials signed by a key with a lower index are refused, from the next directory on.
    pub oldest_key_index: u32,
    /// `HOST:PORT` of each controller, published in the next directory.
    pub controllers: Vec<String>,
}

impl Authority {
    /// Creates a network whose root is `key`.
    pub fn new(key: SigningKey, controllers: Vec<String>) -> Self {
        Self { chain: KeyChain::new(key.verifying_key()), key, oldest_key_index: 0, controllers }
    }

    pub fn chain(&self) -> &KeyChain {
        &self.chain
    }

    pub fn signing_key(&self) -> &SigningKey {
        &self.key
    }

    pub fn rotate_key(&mut self, next: SigningKey) {
        self.chain.append_key(&self.key, next.verifying_key());
        self.key = next;
    }

    pub fn sign_credential(&self, credential: Credential) -> SignedCredential {
        SignedCredential { credential: Signed::new(&self.key, credential), key_index: self.chain.newest_index() }
    }

    /// Signs `contents`, which must be the contents of the previous directory, edited.
    pub fn sign_directory(
        &self,
        contents: Contents,
        version: u64,
        issued_at: UnixSeconds,
        expires_at: UnixSeconds,
    ) -> Directory {
        self.sign_changes(None, &contents, version, issued_at, expires_at)
    }

    /// Like [`Self::sign_directory`], but it hashes only the entries that differ from those of `base`.
    pub fn sign_changes(
        &self,
        base: Option<&Directory>,
        contents: &Contents,
        version: u64,
        issued_at: UnixSeconds,
        expires_at: UnixSeconds,
    ) -> Directory {
        let mut hashed = base.map(Directory::clone_contents).unwrap_or_default();
        hashed.merge_changes(contents.stamp_changes(&hashed.contents, version));
        let [public_hash, private_hash] = hashed.compute_hashes();
        let head = Head {
            version,
            issued_at,
            expires_at,
            controllers: self.controllers.clone(),
            chain: self.chain.clone(),
            oldest_key_index: self.oldest_key_index,
            public_hash,
            private_hash,
        };
        Directory::new(Signed::new(&self.key, head), hashed)
    }
}
