//! Verification of raw Ed25519 public keys (RFC 7250) for link TLS.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
};
use weir_directory::VerifyingKey;

/// The DER encoding of an Ed25519 SubjectPublicKeyInfo (RFC 8410) up to the key.
const KEY_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

/// What [`PinnedKey`] returns for a well-formed key that is not the expected one.
pub const WRONG_KEY: Error = Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure);

pub fn encode_key(key: VerifyingKey) -> CertificateDer<'static> {
    [&KEY_PREFIX[..], &key.0].concat().into()
}

pub fn decode_key(encoded: &[u8]) -> Result<VerifyingKey, Error> {
    let key = encoded.strip_prefix(&KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(VerifyingKey).ok_or(CertificateError::BadEncoding.into())
}

/// Checks the Ed25519 signature of a TLS 1.3 handshake.
pub fn verify_handshake_signature(
    key: VerifyingKey,
    message: &[u8],
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let key = UnparsedPublicKey::new(&ED25519, key.0);
    if signed.scheme != SignatureScheme::ED25519 || key.verify(message, signed.signature()).is_err() {
        return Err(CertificateError::BadSignature.into());
    }
    Ok(HandshakeSignatureValid::assertion())
}

/// Accepts only this server key.
#[derive(Debug)]
pub struct PinnedKey(pub VerifyingKey);

/// Accepts every client that proves possession of its key. Admission is the caller's decision.
#[derive(Debug)]
pub struct AnyKey;

/// The methods that rustls's two verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_handshake_signature(decode_key(key)?, message, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKey {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if decode_key(key)? == self.0 { Ok(ServerCertVerified::assertion()) } else { Err(WRONG_KEY) }
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for AnyKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        decode_key(key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
