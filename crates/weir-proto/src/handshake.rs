//! Circuit handshakes. The pattern of each hop authenticates no more than is needed, because each key costs an X25519.

use std::sync::Arc;

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use rand::{CryptoRng, Rng, SeedableRng, rngs::StdRng};
use snow::{
    Builder, HandshakeState,
    params::{CipherChoice, DHChoice, HashChoice},
    resolvers::{CryptoResolver, DefaultResolver},
    types::{Cipher, Dh, Hash, Random},
};

use crate::{
    onion::{Cipher as LayerCipher, Layer, MAX_RELAY_MESSAGE_SIZE},
    wire::{HOP_COUNT, Violation},
};

pub const CONNECTOR_HOP_INDEX: u8 = HOP_COUNT as u8 - 1;
/// The longest first message, which leaves room for the rest of an `Extend` in a message to a relay.
pub const MAX_REQUEST_SIZE: usize = 880;
const _: () = assert!(MAX_REQUEST_SIZE + 80 <= MAX_RELAY_MESSAGE_SIZE);
pub const MAX_REPLY_SIZE: usize = 256;

/// A node's X25519 key pair, parsed once, and the fastest cipher that the node offers or accepts.
#[derive(Clone)]
pub struct StaticKey(Arc<KeyPair>, LayerCipher);

struct KeyPair {
    secret: [u8; 32],
    private: PrivateKey,
    public: agreement::PublicKey,
}

impl StaticKey {
    pub fn new(secret: [u8; 32]) -> Self {
        let private = PrivateKey::from_private_key(&X25519, &secret).expect("any 32 bytes are an X25519 private key");
        let public = private.compute_public_key().expect("an X25519 private key has a public key");
        Self(Arc::new(KeyPair { secret, private, public }), LayerCipher::detect_fastest())
    }

    #[cfg(test)]
    pub(crate) fn with_cipher(self, cipher: LayerCipher) -> Self {
        Self(self.0, cipher)
    }
}

/// The client's half of a handshake, waiting for the reply.
pub struct Initiator {
    state: Box<HandshakeState>,
    hop_index: u8,
    offered_cipher: LayerCipher,
}

impl Initiator {
    /// Returns the first message. `payload` goes only to a connector.
    pub fn start(
        hop_index: u8,
        local_key: &StaticKey,
        remote_key: &[u8; 32],
        payload: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<(Self, Vec<u8>), Violation> {
        let (mut state, offered_cipher) = (create_state(hop_index, local_key, Some(remote_key), rng)?, local_key.1);
        let request = write_message(&mut state, offered_cipher, payload, MAX_REQUEST_SIZE)?;
        Ok((Self { state: Box::new(state), hop_index, offered_cipher }, request))
    }

    /// Returns the layer and the reply's payload.
    pub fn finish(mut self, reply: &[u8]) -> Result<(Layer, Vec<u8>), Violation> {
        let (cipher, payload) = read_message(&mut self.state, reply)?;
        if cipher > self.offered_cipher {
            return Err(Violation::HandshakeFailed);
        }
        let (forward_key, backward_key) = self.state.dangerously_get_raw_split();
        Ok((Layer::new(self.hop_index, cipher, &forward_key, &backward_key), payload))
    }
}

/// A hop's half of a handshake, after the first message.
pub struct Responder {
    state: HandshakeState,
    hop_index: u8,
    cipher: LayerCipher,
}

impl Responder {
    /// Returns the request's payload.
    pub fn start(
        hop_index: u8,
        local_key: &StaticKey,
        request: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<(Self, Vec<u8>), Violation> {
        let mut state = create_state(hop_index, local_key, None, rng)?;
        let (offered_cipher, payload) = read_message(&mut state, request)?;
        Ok((Self { state, hop_index, cipher: offered_cipher.min(local_key.1) }, payload))
    }

    /// The client's static key, which only a connector learns.
    pub fn remote_key(&self) -> Option<&[u8]> {
        self.state.get_remote_static()
    }

    /// Returns the layer and the reply.
    pub fn finish(mut self, payload: &[u8]) -> Result<(Layer, Vec<u8>), Violation> {
        let reply = write_message(&mut self.state, self.cipher, payload, MAX_REPLY_SIZE)?;
        let (forward_key, backward_key) = self.state.dangerously_get_raw_split();
        Ok((Layer::new(self.hop_index, self.cipher, &backward_key, &forward_key), reply))
    }
}

/// Creates an initiator if `remote_key` is given, and otherwise a responder.
fn create_state(
    hop_index: u8,
    local_key: &StaticKey,
    remote_key: Option<&[u8; 32]>,
    rng: &mut impl CryptoRng,
) -> Result<HandshakeState, Violation> {
    let (pattern, authenticates_hop, authenticates_client) = match hop_index {
        // This handshake travels only inside the client's link, whose TLS has authenticated the entry relay.
        0 => ("Noise_NN_25519_ChaChaPoly_SHA256", false, false),
        CONNECTOR_HOP_INDEX => ("Noise_IK_25519_ChaChaPoly_SHA256", true, true),
        _ => ("Noise_NK_25519_ChaChaPoly_SHA256", true, false),
    };
    let prologue = [b"weir/2 hop ".as_slice(), &[hop_index]].concat();
    let mut seed = [0; 32];
    rng.fill_bytes(&mut seed);
    let build_state = || {
        let resolver = Box::new(Resolver { static_key: local_key.clone(), seed });
        let mut builder = Builder::with_resolver(pattern.parse()?, resolver).prologue(&prologue)?;
        let is_authenticated = if remote_key.is_some() { authenticates_client } else { authenticates_hop };
        if is_authenticated {
            builder = builder.local_private_key(&local_key.0.secret)?;
        }
        match remote_key {
            Some(key) if authenticates_hop => builder.remote_public_key(key)?.build_initiator(),
            Some(_) => builder.build_initiator(),
            None => builder.build_responder(),
        }
    };
    build_state().map_err(|_| Violation::HandshakeFailed)
}

fn write_message(
    state: &mut HandshakeState,
    cipher: LayerCipher,
    payload: &[u8],
    max_size: usize,
) -> Result<Vec<u8>, Violation> {
    let mut buffer = [0; MAX_REQUEST_SIZE];
    let payload = [&[cipher as u8], payload].concat();
    let length = state.write_message(&payload, &mut buffer[..max_size]).map_err(|_| Violation::HandshakeFailed)?;
    Ok(buffer[..length].to_vec())
}

fn read_message(state: &mut HandshakeState, message: &[u8]) -> Result<(LayerCipher, Vec<u8>), Violation> {
    let mut buffer = [0; MAX_REQUEST_SIZE];
    let length = state.read_message(message, &mut buffer).map_err(|_| Violation::HandshakeFailed)?;
    let (&index, payload) = buffer[..length].split_first().ok_or(Violation::HandshakeFailed)?;
    let cipher = LayerCipher::ALL.get(usize::from(index)).ok_or(Violation::HandshakeFailed)?;
    Ok((*cipher, payload.to_vec()))
}

/// Gives snow the caller's randomness and aws-lc's X25519, which is faster than its default.
struct Resolver {
    static_key: StaticKey,
    seed: [u8; 32],
}

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SeededRandom(StdRng::from_seed(self.seed))))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(self.static_key.clone()))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

struct SeededRandom(StdRng);

impl Random for SeededRandom {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}

/// Both of snow's key slots start as the static key. It calls `generate` on the ephemeral one before any use.
impl Dh for StaticKey {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, secret: &[u8]) {
        if secret != self.0.secret {
            *self = Self::new(secret.try_into().expect("snow checks the length against priv_len"));
        }
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), snow::Error> {
        let mut secret = [0; 32];
        rng.try_fill_bytes(&mut secret)?;
        *self = Self::new(secret);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        self.0.public.as_ref()
    }

    fn privkey(&self) -> &[u8] {
        &self.0.secret
    }

    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        let public_key = UnparsedPublicKey::new(&X25519, &public_key[..32]);
        agreement::agree(&self.0.private, public_key, snow::Error::Dh, |shared_secret| {
            output[..32].copy_from_slice(shared_secret);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests;
