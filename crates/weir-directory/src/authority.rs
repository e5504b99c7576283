//! The holder of a network's signing key.

use serde::{Deserialize, Serialize};

use crate::{
    Contents, Credential, Directory, Head, KeyChain, SignedCredential, SigningKey, UnixSeconds,
    credential::CREDENTIAL_CONTEXT, directory::HEAD_CONTEXT,
};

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
        let signature = self.key.sign(CREDENTIAL_CONTEXT, &credential);
        SignedCredential { credential, key_index: self.chain.newest_index(), signature }
    }

    /// Signs `contents`, which must be the contents of the previous directory, edited.
    pub fn sign_directory(
        &self,
        mut contents: Contents,
        version: u64,
        issued_at: UnixSeconds,
        expires_at: UnixSeconds,
    ) -> Directory {
        contents.stamp_edits(version);
        let head = Head {
            version,
            issued_at,
            expires_at,
            controllers: self.controllers.clone(),
            chain: self.chain.clone(),
            oldest_key_index: self.oldest_key_index,
            public_hash: contents.compute_public_hash(),
            private_hash: contents.compute_private_hash(),
        };
        Directory {
            signature: self.key.sign(HEAD_CONTEXT, &head),
            head,
            contents,
            mesh: Default::default(),
            host_index: Default::default(),
        }
    }
}
