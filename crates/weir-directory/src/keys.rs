//! Key pairs, signatures and the chain of a network's signing keys.

use std::{fmt, sync::Arc};

use aws_lc_rs::{
    agreement,
    digest::{SHA256, digest},
    signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey},
};
use serde::{Deserialize, Serialize};

const ROTATION_CONTEXT: &str = "weir/1 rotation";

/// An Ed25519 public key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VerifyingKey(pub [u8; 32]);

/// An Ed25519 signature, as its two halves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

/// The context keeps a signature on one kind of structure from being valid for another.
fn encode_signed_message(context: &str, value: &impl Serialize) -> Vec<u8> {
    crate::encode(&(context, value))
}

/// Like [`encode_signed_message`], for a value that is already encoded.
pub(crate) fn encode_signed_bytes(context: &str, bytes: &[u8]) -> Vec<u8> {
    [&crate::encode(context), bytes].concat()
}

pub(crate) fn compute_sha256(bytes: &[u8]) -> [u8; 32] {
    digest(&SHA256, bytes).as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
}

pub(crate) fn compute_hash(value: &impl Serialize) -> [u8; 32] {
    compute_sha256(&crate::encode(value))
}

impl VerifyingKey {
    pub fn verify(&self, context: &str, value: &impl Serialize, signature: &Signature) -> bool {
        self.verify_message(&encode_signed_message(context, value), signature)
    }

    pub(crate) fn verify_message(&self, message: &[u8], signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(message, signature.0.as_flattened()).is_ok()
    }
}

/// An Ed25519 private key. It is serialized as its seed.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "[u8; 32]", into = "[u8; 32]")]
pub struct SigningKey {
    seed: [u8; 32],
    pair: Arc<Ed25519KeyPair>,
}

impl SigningKey {
    pub fn generate(rng: &mut impl rand::CryptoRng) -> Self {
        Self::from(generate_secret(rng))
    }

    pub fn verifying_key(&self) -> VerifyingKey {
        VerifyingKey(self.pair.public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes"))
    }

    pub fn sign(&self, context: &str, value: &impl Serialize) -> Signature {
        let mut halves = [[0; 32]; 2];
        halves.as_flattened_mut().copy_from_slice(self.pair.sign(&encode_signed_message(context, value)).as_ref());
        Signature(halves)
    }

    /// Returns the key as a PKCS #8 document, which is how TLS libraries take it.
    pub fn to_pkcs8(&self) -> Vec<u8> {
        self.pair.to_pkcs8v1().expect("an Ed25519 key has a PKCS #8 form").as_ref().to_vec()
    }
}

impl From<[u8; 32]> for SigningKey {
    fn from(seed: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are an Ed25519 seed");
        Self { seed, pair: Arc::new(pair) }
    }
}

impl From<SigningKey> for [u8; 32] {
    fn from(key: SigningKey) -> Self {
        key.seed
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SigningKey").field(&self.verifying_key()).finish()
    }
}

fn generate_secret(rng: &mut impl rand::CryptoRng) -> [u8; 32] {
    let mut secret = [0; 32];
    rng.fill_bytes(&mut secret);
    secret
}

/// A node's public keys: one for TLS and status signatures, one for circuit handshakes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKeys {
    pub signing: VerifyingKey,
    pub agreement: [u8; 32],
}

/// A node's private keys. They never leave the node.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodeKeys {
    pub signing: SigningKey,
    pub agreement: [u8; 32],
}

impl NodeKeys {
    pub fn generate(rng: &mut impl rand::CryptoRng) -> Self {
        Self { signing: SigningKey::generate(rng), agreement: generate_secret(rng) }
    }

    pub fn public_keys(&self) -> PublicKeys {
        let agreement = agreement::PrivateKey::from_private_key(&agreement::X25519, &self.agreement)
            .ok()
            .and_then(|key| key.compute_public_key().ok()?.as_ref().try_into().ok())
            .expect("any 32 bytes are an X25519 private key");
        PublicKeys { signing: self.signing.verifying_key(), agreement }
    }
}

impl fmt::Debug for NodeKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("NodeKeys").field(&self.public_keys()).finish()
    }
}

/// A network's signing keys, oldest first. Each key after the root is signed by the one before it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChain {
    root: VerifyingKey,
    rotations: Vec<(VerifyingKey, Signature)>,
}

impl KeyChain {
    pub fn new(root: VerifyingKey) -> Self {
        Self { root, rotations: Vec::new() }
    }

    /// The key that identifies the network.
    pub fn root(&self) -> VerifyingKey {
        self.root
    }

    pub fn newest_index(&self) -> u32 {
        self.rotations.len() as u32
    }

    pub fn newest_key(&self) -> VerifyingKey {
        self.rotations.last().map_or(self.root, |(key, _)| *key)
    }

    pub fn get_key(&self, index: u32) -> Option<VerifyingKey> {
        match index.checked_sub(1) {
            None => Some(self.root),
            Some(rotation_index) => self.rotations.get(rotation_index as usize).map(|(key, _)| *key),
        }
    }

    pub fn contains_key(&self, key: VerifyingKey) -> bool {
        self.root == key || self.rotations.iter().any(|(other, _)| *other == key)
    }

    /// Returns the chain of the last `rotation_count` rotations, whose root is the key before them.
    pub fn get_suffix(&self, rotation_count: usize) -> Self {
        let (skipped, rotations) = self.rotations.split_at(self.rotations.len().saturating_sub(rotation_count));
        Self { root: skipped.last().map_or(self.root, |(key, _)| *key), rotations: rotations.to_vec() }
    }

    pub(crate) fn append_key(&mut self, current: &SigningKey, next: VerifyingKey) {
        self.rotations.push((next, current.sign(ROTATION_CONTEXT, &next)));
    }

    /// Returns whether this chain is `trusted` followed by zero or more validly signed keys.
    pub fn extends(&self, trusted: &KeyChain) -> bool {
        if self.root != trusted.root || !self.rotations.starts_with(&trusted.rotations) {
            return false;
        }
        let mut signer = trusted.newest_key();
        self.rotations[trusted.rotations.len()..]
            .iter()
            .all(|(key, signature)| std::mem::replace(&mut signer, *key).verify(ROTATION_CONTEXT, key, signature))
    }
}
