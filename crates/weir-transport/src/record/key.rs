//! The AEAD of a record, from whichever library is faster on this CPU. See `journal/tls-records.md`.

use aws_lc_rs::aead as aws_lc;
use ring::aead as ring_aead;

pub(super) const TAG_SIZE: usize = 16;
const KEY_SIZE_INVARIANT: &str = "the key has the algorithm's size";

pub struct RecordKey(Implementation);

enum Implementation {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring_aead::LessSafeKey>),
}

/// aws-lc uses vector AES instructions only with AVX-512, and ring only with AVX2. AMD Zen 3 and Intel's client CPUs
/// since Alder Lake have just the second, and there ring is about twice as fast.
fn is_ring_faster() -> bool {
    cfg_select! {
        target_arch = "x86_64" => {
            is_x86_feature_detected!("vaes") && is_x86_feature_detected!("vpclmulqdq") && !is_x86_feature_detected!("avx512f")
        }
        _ => { false }
    }
}

impl RecordKey {
    /// # Panics
    /// Unless `key` has 16 bytes.
    pub fn new_aes_128_gcm(key: &[u8]) -> Self {
        if is_ring_faster() { Self::new_ring(key) } else { Self::new_aws_lc(&aws_lc::AES_128_GCM, key) }
    }

    pub(super) fn new_chacha20_poly1305(key: &[u8]) -> Self {
        Self::new_aws_lc(&aws_lc::CHACHA20_POLY1305, key)
    }

    fn new_aws_lc(algorithm: &'static aws_lc::Algorithm, key: &[u8]) -> Self {
        let key = aws_lc::UnboundKey::new(algorithm, key).expect(KEY_SIZE_INVARIANT);
        Self(Implementation::AwsLc(aws_lc::LessSafeKey::new(key)))
    }

    fn new_ring(key: &[u8]) -> Self {
        let key = ring_aead::UnboundKey::new(&ring_aead::AES_128_GCM, key).expect(KEY_SIZE_INVARIANT);
        Self(Implementation::Ring(Box::new(ring_aead::LessSafeKey::new(key))))
    }

    /// Encrypts `body` in place, except for its last 16 bytes, which receive the tag.
    pub fn seal(&self, nonce: [u8; 12], header: &[u8], body: &mut [u8]) {
        const SIZE_INVARIANT: &str = "a record is within the AEAD's size limit";
        let (content, tag) = body.split_at_mut(body.len() - TAG_SIZE);
        match &self.0 {
            Implementation::AwsLc(key) => {
                let (nonce, header) = (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(header));
                tag.copy_from_slice(
                    key.seal_in_place_separate_tag(nonce, header, content).expect(SIZE_INVARIANT).as_ref(),
                );
            }
            Implementation::Ring(key) => {
                let (nonce, header) = (ring_aead::Nonce::assume_unique_for_key(nonce), ring_aead::Aad::from(header));
                tag.copy_from_slice(
                    key.seal_in_place_separate_tag(nonce, header, content).expect(SIZE_INVARIANT).as_ref(),
                );
            }
        }
    }

    /// Decrypts `body` in place. Returns the plaintext if the tag at its end is valid.
    pub fn open<'a>(&self, nonce: [u8; 12], header: &[u8], body: &'a mut [u8]) -> Option<&'a mut [u8]> {
        match &self.0 {
            Implementation::AwsLc(key) => {
                key.open_in_place(aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(header), body).ok()
            }
            Implementation::Ring(key) => key
                .open_in_place(ring_aead::Nonce::assume_unique_for_key(nonce), ring_aead::Aad::from(header), body)
                .ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_library_opens_the_records_of_the_other_unless_they_are_altered() {
        let keys = [RecordKey::new_ring(&[7; 16]), RecordKey::new_aws_lc(&aws_lc::AES_128_GCM, &[7; 16])];
        for (sender, length) in (0..2).flat_map(|sender| [1, 31, 1030, 16_385].map(|length| (sender, length))) {
            let (receiver, mut body) = (&keys[1 - sender], vec![3; length + TAG_SIZE]);
            keys[sender].seal([1; 12], b"header", &mut body);
            assert_eq!(receiver.open([1; 12], b"header", &mut body.clone()).as_deref(), Some(&*vec![3; length]));
            assert_eq!(receiver.open([1; 12], b"other", &mut body.clone()), None);
            body[length / 2] ^= 1;
            assert_eq!(receiver.open([1; 12], b"header", &mut body), None);
        }
    }
}
