//! The cipher suites of link TLS, including the AEGIS suites of draft-denis-tls-aegis, which rustls lacks.
//!
//! Those suites have a 16-byte IV, and rustls 0.23 derives only 12-byte IVs. So they declare a 32-byte key, and their
//! HKDF answers the request for it with the standard write key followed by the standard write IV.

use std::sync::LazyLock;

use rustls::{
    CipherSuite, ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion, SupportedCipherSuite, Tls13CipherSuite,
    crypto::{
        CipherSuiteCommon,
        aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256},
        cipher::{
            AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter,
            OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm,
            UnsupportedOperationError, make_tls13_aad,
        },
        hmac::Tag,
        tls13::{Hkdf, HkdfExpander, OkmBlock, OutputLengthError},
    },
};

use crate::{RECORD_TRAILER_SIZE, RecordCipher, RecordKey, record::TAG_SIZE};

const AEGIS_KEY_SIZE: usize = 16;
/// `HkdfLabel` structures (RFC 8446, section 7.1): the output size, the label and an empty context.
const KEY_AND_IV_LABEL: &[u8] = b"\x00\x20\x09tls13 key\x00";
const KEY_LABEL: &[u8] = b"\x00\x10\x09tls13 key\x00";
const IV_LABEL: &[u8] = b"\x00\x10\x08tls13 iv\x00";

/// IANA has assigned the last identifier. The others are from the range for private use.
static AEGIS_SUITES: LazyLock<[Tls13CipherSuite; 3]> = LazyLock::new(|| {
    [
        create_aegis_suite(0xff03, &AegisAlgorithm(RecordCipher::Aegis128X4)),
        create_aegis_suite(0xff01, &AegisAlgorithm(RecordCipher::Aegis128X2)),
        create_aegis_suite(0x1307, &AegisAlgorithm(RecordCipher::Aegis128L)),
    ]
});

pub(super) fn get_suite(cipher: RecordCipher) -> SupportedCipherSuite {
    match cipher {
        RecordCipher::Aegis128X4 => (&AEGIS_SUITES[0]).into(),
        RecordCipher::Aegis128X2 => (&AEGIS_SUITES[1]).into(),
        RecordCipher::Aegis128L => (&AEGIS_SUITES[2]).into(),
        RecordCipher::Aes128Gcm => TLS13_AES_128_GCM_SHA256,
        RecordCipher::ChaCha20Poly1305 => TLS13_CHACHA20_POLY1305_SHA256,
    }
}

/// Converts what rustls exports for a connection that uses `suite`.
pub(crate) fn import_key(suite: SupportedCipherSuite, secrets: &ConnectionTrafficSecrets) -> RecordKey {
    let cipher = RecordCipher::ALL.into_iter().find(|&cipher| get_suite(cipher) == suite);
    let cipher = cipher.expect("link TLS enables only the suites of RecordCipher");
    match secrets {
        ConnectionTrafficSecrets::Aes128Gcm { key, iv } | ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => {
            RecordKey::new(cipher, key.as_ref(), iv.as_ref())
        }
        ConnectionTrafficSecrets::Aes256Gcm { key, .. } => split_aegis_key(cipher, key),
        _ => unreachable!("no suite of RecordCipher exports another variant"),
    }
}

fn split_aegis_key(cipher: RecordCipher, key_and_iv: &AeadKey) -> RecordKey {
    let (key, iv) = key_and_iv.as_ref().split_at(AEGIS_KEY_SIZE);
    RecordKey::new(cipher, key, iv)
}

fn get_sha256_suite() -> &'static Tls13CipherSuite {
    TLS13_AES_128_GCM_SHA256.tls13().expect("the suite is for TLS 1.3")
}

fn create_aegis_suite(identifier: u16, algorithm: &'static AegisAlgorithm) -> Tls13CipherSuite {
    let (suite, hash_provider) = (CipherSuite::from(identifier), get_sha256_suite().common.hash_provider);
    Tls13CipherSuite {
        common: CipherSuiteCommon { suite, hash_provider, confidentiality_limit: 1 << 48 },
        hkdf_provider: &AegisHkdf,
        aead_alg: algorithm,
        quic: None,
    }
}

/// HKDF with SHA-256. rustls expands traffic secrets through `expander_for_okm`.
struct AegisHkdf;

impl Hkdf for AegisHkdf {
    fn extract_from_zero_ikm(&self, salt: Option<&[u8]>) -> Box<dyn HkdfExpander> {
        get_sha256_suite().hkdf_provider.extract_from_zero_ikm(salt)
    }

    fn extract_from_secret(&self, salt: Option<&[u8]>, secret: &[u8]) -> Box<dyn HkdfExpander> {
        get_sha256_suite().hkdf_provider.extract_from_secret(salt, secret)
    }

    fn expander_for_okm(&self, secret: &OkmBlock) -> Box<dyn HkdfExpander> {
        Box::new(AegisExpander(get_sha256_suite().hkdf_provider.expander_for_okm(secret)))
    }

    fn hmac_sign(&self, key: &OkmBlock, message: &[u8]) -> Tag {
        get_sha256_suite().hkdf_provider.hmac_sign(key, message)
    }
}

struct AegisExpander(Box<dyn HkdfExpander>);

impl HkdfExpander for AegisExpander {
    fn expand_slice(&self, info: &[&[u8]], output: &mut [u8]) -> Result<(), OutputLengthError> {
        if !info.iter().copied().flatten().eq(KEY_AND_IV_LABEL) {
            return self.0.expand_slice(info, output);
        }
        let (key, iv) = output.split_at_mut(AEGIS_KEY_SIZE);
        self.0.expand_slice(&[KEY_LABEL], key)?;
        self.0.expand_slice(&[IV_LABEL], iv)
    }

    fn expand_block(&self, info: &[&[u8]]) -> OkmBlock {
        self.0.expand_block(info)
    }

    fn hash_len(&self) -> usize {
        self.0.hash_len()
    }
}

struct AegisAlgorithm(RecordCipher);

impl Tls13AeadAlgorithm for AegisAlgorithm {
    fn encrypter(&self, key_and_iv: AeadKey, _: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(HandshakeKey(split_aegis_key(self.0, &key_and_iv)))
    }

    fn decrypter(&self, key_and_iv: AeadKey, _: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(HandshakeKey(split_aegis_key(self.0, &key_and_iv)))
    }

    fn key_len(&self) -> usize {
        self.0.key_size() + self.0.iv_size()
    }

    /// rustls has no variant for AEGIS. Link TLS never uses AES-256-GCM, so that variant carries the 32 bytes.
    fn extract_keys(&self, key: AeadKey, iv: Iv) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Ok(ConnectionTrafficSecrets::Aes256Gcm { key, iv })
    }
}

/// Protects the records that rustls handles itself.
struct HandshakeKey(RecordKey);

impl MessageEncrypter for HandshakeKey {
    fn encrypt(&mut self, message: OutboundPlainMessage<'_>, sequence: u64) -> Result<OutboundOpaqueMessage, Error> {
        let size = self.encrypted_payload_len(message.payload.len());
        let mut body = PrefixedPayload::with_capacity(size);
        body.extend_from_chunks(&message.payload);
        body.extend_from_slice(&[message.typ.into()]);
        body.extend_from_slice(&[0; TAG_SIZE]);
        self.0.seal(sequence, &make_tls13_aad(size), body.as_mut());
        Ok(OutboundOpaqueMessage::new(ContentType::ApplicationData, ProtocolVersion::TLSv1_2, body))
    }

    fn encrypted_payload_len(&self, plaintext_size: usize) -> usize {
        plaintext_size + RECORD_TRAILER_SIZE
    }
}

impl MessageDecrypter for HandshakeKey {
    fn decrypt<'a>(
        &mut self,
        mut message: InboundOpaqueMessage<'a>,
        sequence: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let header = make_tls13_aad(message.payload.len());
        let size = self.0.open(sequence, &header, &mut message.payload).ok_or(Error::DecryptError)?.len();
        message.payload.truncate(size);
        message.into_tls13_unpadded_message()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn join_halves(high: u128, low: u128) -> Vec<u8> {
        [high.to_be_bytes(), low.to_be_bytes()].concat()
    }

    /// The values are the draft's example for `TLS_AEGIS_128L_SHA256`.
    #[test]
    fn the_write_key_and_iv_match_the_draft() {
        let secret = join_halves(0x6e60b228fdd7c8b08ac50e5018fa79ec, 0x3f8cd2ee023386111b0d7a2027e5c1b8);
        let suite = get_suite(RecordCipher::Aegis128L).tls13().unwrap();
        let expander = suite.hkdf_provider.expander_for_okm(&OkmBlock::new(&secret));
        let mut actual = vec![0; suite.aead_alg.key_len()];
        expander.expand_slice(&[&[0, 32, 9], b"tls13 ", b"key", &[0]], &mut actual).unwrap();
        assert_eq!(actual, join_halves(0x2474bdcd8e8c8dff18af9e169e4470ea, 0x42fe48bd086cc5ddaf43be4500d0c7f2));
    }

    #[test]
    fn the_nonce_matches_the_draft() {
        let iv = 0xcc421814028367299508e120a7cb3ad2_u128.to_be_bytes();
        let nonce = RecordKey::new(RecordCipher::Aegis128L, &[0; 16], &iv).compute_nonce(0x0102030405);
        assert_eq!(u128::from_be_bytes(nonce), 0xcc421814028367299508e121a5c83ed7);
    }
}
