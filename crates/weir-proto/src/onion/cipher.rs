//! The cipher of a layer. The two ends of a hop use the fastest one that both CPUs accelerate.
//! `journal/layer-cipher.md` has the measurements.

use aegis::{aegis128l::Aegis128L, aegis128x2::Aegis128X2, aegis128x4::Aegis128X4};
use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use super::IntegrityError;
use crate::wire::TAG_SIZE;

/// In order of the instructions that each needs. The discriminant is the encoding in a handshake.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cipher {
    /// 14 times faster than AEGIS without AES instructions, and 5 to 8 times slower with them.
    ChaCha20Poly1305,
    Aegis128L,
    Aegis128X2,
    Aegis128X4,
}

impl Cipher {
    pub const ALL: [Self; 4] = [Self::ChaCha20Poly1305, Self::Aegis128L, Self::Aegis128X2, Self::Aegis128X4];

    /// Returns the fastest cipher on this CPU. The conditions are those of the `aegis` crate's own dispatch.
    pub fn detect_fastest() -> Self {
        let (has_aes, has_wide_aes, has_avx512) = cfg_select! {
            any(target_arch = "x86", target_arch = "x86_64") => {(
                is_x86_feature_detected!("aes") && is_x86_feature_detected!("avx"),
                is_x86_feature_detected!("vaes") && is_x86_feature_detected!("avx2"),
                is_x86_feature_detected!("avx512f"),
            )}
            target_arch = "aarch64" => { (std::arch::is_aarch64_feature_detected!("aes"), false, false) }
            _ => { (false, false, false) }
        };
        match (has_aes, has_wide_aes) {
            (false, _) => Self::ChaCha20Poly1305,
            (true, false) => Self::Aegis128L,
            (true, true) if has_avx512 => Self::Aegis128X4,
            (true, true) => Self::Aegis128X2,
        }
    }
}

pub(super) enum Key {
    /// Boxed so that it does not enlarge the circuits that use AEGIS. aws-lc does not return a key's secret.
    ChaCha20Poly1305(Box<(LessSafeKey, [u8; 32])>),
    Aegis128L([u8; 16]),
    Aegis128X2([u8; 16]),
    Aegis128X4([u8; 16]),
}

impl Key {
    pub fn new(cipher: Cipher, secret: &[u8; 32]) -> Self {
        let half = *secret.first_chunk().expect("16 is less than 32");
        match cipher {
            Cipher::ChaCha20Poly1305 => {
                let key = UnboundKey::new(&CHACHA20_POLY1305, secret).expect("a ChaCha20 key has 32 bytes");
                Self::ChaCha20Poly1305(Box::new((LessSafeKey::new(key), *secret)))
            }
            Cipher::Aegis128L => Self::Aegis128L(half),
            Cipher::Aegis128X2 => Self::Aegis128X2(half),
            Cipher::Aegis128X4 => Self::Aegis128X4(half),
        }
    }

    /// Returns arguments with which [`Self::new`] gives this key.
    pub fn export_secret(&self) -> (Cipher, [u8; 32]) {
        let (cipher, half) = match self {
            Self::ChaCha20Poly1305(key) => return (Cipher::ChaCha20Poly1305, key.1),
            Self::Aegis128L(half) => (Cipher::Aegis128L, half),
            Self::Aegis128X2(half) => (Cipher::Aegis128X2, half),
            Self::Aegis128X4(half) => (Cipher::Aegis128X4, half),
        };
        (cipher, std::array::from_fn(|index| half.get(index).copied().unwrap_or(0)))
    }

    /// Encrypts `message` in place and returns its tag. `nonce` must be below 2^96.
    pub fn seal(&self, nonce: u128, message: &mut [u8]) -> [u8; TAG_SIZE] {
        match self {
            Self::ChaCha20Poly1305(key) => {
                let tag = key.0.seal_in_place_separate_tag(shorten_nonce(nonce), Aad::empty(), message);
                tag.expect("a chunk is within the size limit").as_ref().try_into().expect("a Poly1305 tag has 16 bytes")
            }
            Self::Aegis128L(key) => Aegis128L::new(key, &nonce.to_le_bytes()).encrypt_in_place(message, &[]),
            Self::Aegis128X2(key) => Aegis128X2::new(key, &nonce.to_le_bytes()).encrypt_in_place(message, &[]),
            Self::Aegis128X4(key) => Aegis128X4::new(key, &nonce.to_le_bytes()).encrypt_in_place(message, &[]),
        }
    }

    /// XORs `bytes` with the keystream of `nonce`, which must have no other use.
    pub fn apply_keystream(&self, nonce: u128, bytes: &mut [u8]) {
        match self {
            // The AEAD's ciphertext is the plaintext XOR ChaCha20, and aws-lc has no ChaCha20 without the tag.
            Self::ChaCha20Poly1305(_) => _ = self.seal(nonce, bytes),
            Self::Aegis128L(key) => Aegis128L::<TAG_SIZE>::new(key, &nonce.to_le_bytes()).stream_xor_in_place(bytes),
            Self::Aegis128X2(key) => Aegis128X2::<TAG_SIZE>::new(key, &nonce.to_le_bytes()).stream_xor_in_place(bytes),
            Self::Aegis128X4(key) => Aegis128X4::<TAG_SIZE>::new(key, &nonce.to_le_bytes()).stream_xor_in_place(bytes),
        }
    }

    /// Decrypts `message` in place.
    pub fn open(&self, nonce: u128, message: &mut [u8], tag: &[u8; TAG_SIZE]) -> Result<(), IntegrityError> {
        let is_authentic = match self {
            Self::ChaCha20Poly1305(key) => {
                key.0.open_in_place_separate_tag(shorten_nonce(nonce), Aad::empty(), tag, message).is_ok()
            }
            Self::Aegis128L(key) => {
                Aegis128L::new(key, &nonce.to_le_bytes()).decrypt_in_place(message, tag, &[]).is_ok()
            }
            Self::Aegis128X2(key) => {
                Aegis128X2::new(key, &nonce.to_le_bytes()).decrypt_in_place(message, tag, &[]).is_ok()
            }
            Self::Aegis128X4(key) => {
                Aegis128X4::new(key, &nonce.to_le_bytes()).decrypt_in_place(message, tag, &[]).is_ok()
            }
        };
        is_authentic.then_some(()).ok_or(IntegrityError)
    }
}

fn shorten_nonce(nonce: u128) -> Nonce {
    Nonce::assume_unique_for_key(*nonce.to_le_bytes().first_chunk().expect("12 is less than 16"))
}
