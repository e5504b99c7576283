//! The AEAD of a record. `journal/tls-records.md` compares the ciphers.

use aegis::{aegis128l::Aegis128L, aegis128x2::Aegis128X2, aegis128x4::Aegis128X4};
use aws_lc_rs::aead::{AES_128_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

pub(crate) const TAG_SIZE: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RecordCipher {
    Aegis128X4,
    Aegis128X2,
    Aegis128L,
    Aes128Gcm,
    ChaCha20Poly1305,
}

impl RecordCipher {
    /// From the cipher that needs the widest AES instructions to the one that needs none.
    pub const ALL: [Self; 5] =
        [Self::Aegis128X4, Self::Aegis128X2, Self::Aegis128L, Self::Aes128Gcm, Self::ChaCha20Poly1305];

    /// Returns the ciphers that this CPU offers and accepts, fastest first. The last two are always present.
    pub fn list_preferred() -> &'static [Self] {
        // The fastest cipher is at the index of the first `true`. These are the `aegis` crate's dispatch conditions.
        let is_accelerated = cfg_select! {
            any(target_arch = "x86", target_arch = "x86_64") => {[
                is_x86_feature_detected!("vaes") && is_x86_feature_detected!("avx512f"),
                is_x86_feature_detected!("vaes") && is_x86_feature_detected!("avx2"),
                is_x86_feature_detected!("aes") && is_x86_feature_detected!("avx"),
                is_x86_feature_detected!("aes") && is_x86_feature_detected!("pclmulqdq"),
            ]}
            target_arch = "aarch64" => { [false, false, std::arch::is_aarch64_feature_detected!("aes")] }
            _ => { [false] }
        };
        match is_accelerated.iter().position(|&is_accelerated| is_accelerated) {
            Some(index) => &Self::ALL[index..],
            None => &[Self::ChaCha20Poly1305, Self::Aes128Gcm],
        }
    }

    pub fn key_size(self) -> usize {
        if self == Self::ChaCha20Poly1305 { 32 } else { 16 }
    }

    pub fn iv_size(self) -> usize {
        if matches!(self, Self::Aes128Gcm | Self::ChaCha20Poly1305) { 12 } else { 16 }
    }
}

/// One direction's key and IV.
pub struct RecordKey {
    key: Key,
    /// The IV as a big-endian number, so that its low bits meet the sequence number (RFC 8446, section 5.3).
    iv: u128,
}

enum Key {
    Aegis128X4([u8; 16]),
    Aegis128X2([u8; 16]),
    Aegis128L([u8; 16]),
    AwsLc(LessSafeKey),
}

impl RecordKey {
    /// # Panics
    /// Unless `key` and `iv` have the sizes of `cipher`.
    pub fn new(cipher: RecordCipher, key: &[u8], iv: &[u8]) -> Self {
        const SIZE_INVARIANT: &str = "the key has the cipher's size";
        assert_eq!(iv.len(), cipher.iv_size(), "IV size of {cipher:?}");
        let expand_key = |algorithm| LessSafeKey::new(UnboundKey::new(algorithm, key).expect(SIZE_INVARIANT));
        let key = match cipher {
            RecordCipher::Aegis128X4 => Key::Aegis128X4(key.try_into().expect(SIZE_INVARIANT)),
            RecordCipher::Aegis128X2 => Key::Aegis128X2(key.try_into().expect(SIZE_INVARIANT)),
            RecordCipher::Aegis128L => Key::Aegis128L(key.try_into().expect(SIZE_INVARIANT)),
            RecordCipher::Aes128Gcm => Key::AwsLc(expand_key(&AES_128_GCM)),
            RecordCipher::ChaCha20Poly1305 => Key::AwsLc(expand_key(&CHACHA20_POLY1305)),
        };
        Self { key, iv: iv.iter().fold(0, |number, &byte| number << 8 | u128::from(byte)) }
    }

    pub(crate) fn compute_nonce(&self, sequence: u64) -> [u8; 16] {
        (self.iv ^ u128::from(sequence)).to_be_bytes()
    }

    /// Encrypts `body` in place, except for its last 16 bytes, which receive the tag. `sequence` must not repeat.
    pub fn seal(&self, sequence: u64, header: &[u8], body: &mut [u8]) {
        let (content, tag) = body.split_last_chunk_mut::<TAG_SIZE>().expect("the body has space for a tag");
        let nonce = &self.compute_nonce(sequence);
        *tag = match &self.key {
            Key::Aegis128X4(key) => Aegis128X4::new(key, nonce).encrypt_in_place(content, header),
            Key::Aegis128X2(key) => Aegis128X2::new(key, nonce).encrypt_in_place(content, header),
            Key::Aegis128L(key) => Aegis128L::new(key, nonce).encrypt_in_place(content, header),
            Key::AwsLc(key) => {
                let tag = key.seal_in_place_separate_tag(shorten_nonce(nonce), Aad::from(header), content);
                tag.expect("a record is within the size limit").as_ref().try_into().expect("the tag has 16 bytes")
            }
        };
    }

    /// Decrypts `body` in place. Returns the plaintext if the tag at its end is valid.
    pub fn open<'a>(&self, sequence: u64, header: &[u8], body: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let (content, tag) = body.split_last_chunk_mut::<TAG_SIZE>()?;
        let nonce = &self.compute_nonce(sequence);
        let is_authentic = match &self.key {
            Key::Aegis128X4(key) => Aegis128X4::new(key, nonce).decrypt_in_place(content, tag, header).is_ok(),
            Key::Aegis128X2(key) => Aegis128X2::new(key, nonce).decrypt_in_place(content, tag, header).is_ok(),
            Key::Aegis128L(key) => Aegis128L::new(key, nonce).decrypt_in_place(content, tag, header).is_ok(),
            Key::AwsLc(key) => {
                key.open_in_place_separate_tag(shorten_nonce(nonce), Aad::from(header), tag, content).is_ok()
            }
        };
        is_authentic.then_some(content)
    }
}

fn shorten_nonce(nonce: &[u8; 16]) -> Nonce {
    Nonce::assume_unique_for_key(*nonce.last_chunk().expect("12 is less than 16"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Compares the first 16 bytes of the ciphertext, and the tag. The IV is chosen so that record 5 has `nonce`.
    fn assert_known_answer(
        cipher: RecordCipher,
        [key, nonce]: [u128; 2],
        header: &[u8],
        plaintext: &[u8],
        expected: [u128; 2],
    ) {
        let key = RecordKey::new(cipher, &key.to_be_bytes(), &(nonce ^ 5).to_be_bytes());
        let mut body = [plaintext, &[0; TAG_SIZE]].concat();
        key.seal(5, header, &mut body);
        let actual = [body.first_chunk(), body.last_chunk()].map(|bytes| u128::from_be_bytes(*bytes.unwrap()));
        assert_eq!(actual, expected, "{cipher:?}");
        assert_eq!(key.open(5, header, &mut body).as_deref(), Some(plaintext), "{cipher:?}");
    }

    /// The values are test vector 3 of AEGIS-128L and test vector 2 of the others, in draft-irtf-cfrg-aegis-aead.
    #[test]
    fn aegis_records_match_the_published_vectors() {
        let (counter, secrets) = (Vec::from_iter(0..32), [0x1001 << 112, 0x100002 << 104]);
        let expected = [0x79d94593d8c2119d7e8fd9b8fc77845c, 0xcc6f3372f6aa1bb82388d695c3962d9a];
        assert_known_answer(RecordCipher::Aegis128L, secrets, &counter[..8], &counter, expected);
        let secrets = [0x000102030405060708090a0b0c0d0e0f, 0x101112131415161718191a1b1c1d1e1f];
        for (cipher, expected) in [
            (RecordCipher::Aegis128X2, [0x5795544301997f93621b278809d6331b, 0x1aebc200804f405cab637f2adebb6d77]),
            (RecordCipher::Aegis128X4, [0xe836118562f4479c9d35c17356a83311, 0x0e56ab94e2e85db80f9d54010caabfb4]),
        ] {
            assert_known_answer(cipher, secrets, &[1, 2, 3, 4].repeat(2), &[4, 5, 6, 7].repeat(30), expected);
        }
    }
}
