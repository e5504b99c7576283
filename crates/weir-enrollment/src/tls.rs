//! Mutual TLS 1.3 between a caller and a controller.
//!
//! Link TLS needs the peer's exact key, and a caller may not have heard of the latest rotation. So a controller presents
//! the network's key chain in place of a certificate and signs the handshake with the newest key. A caller presents its
//! own key as a chain of one. Neither check involves a clock or a certificate authority.

use std::{io, sync::Arc};

use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    ServerConfig, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::aws_lc_rs::{default_provider, sign::any_eddsa_type},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio_rustls::{TlsAcceptor, TlsConnector, client::TlsStream};
use weir_directory::{Authority, KeyChain, SigningKey, VerifyingKey};
use weir_transport::{HandshakeError, Incoming, LINK_ALPN, Socket};

/// A controller presents only its last rotations, because a TLS handshake message holds at most 64 KiB.
const MAX_ROTATION_COUNT: usize = 672;

/// Connects to a controller whose key chain includes `pinned_key`, and returns that chain.
pub(crate) async fn connect(
    socket: Socket,
    key: &SigningKey,
    pinned_key: VerifyingKey,
) -> Result<(TlsStream<Socket>, KeyChain), HandshakeError> {
    let mut config = ClientConfig::builder_with_provider(Arc::new(default_provider()))
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ChainVerifier { pinned_key: Some(pinned_key) }))
        .with_client_cert_resolver(create_resolver(&KeyChain::new(key.verifying_key()), key));
    config.alpn_protocols = vec![LINK_ALPN.to_vec()];
    // An IP address as the server name omits SNI.
    let server_name = ServerName::from(std::net::Ipv4Addr::UNSPECIFIED);
    let result = TlsConnector::from(Arc::new(config)).connect(server_name, socket).await;
    let stream =
        result.map_err(|error| error.downcast::<Error>().map_or_else(HandshakeError::from, HandshakeError::from))?;
    let chain = get_peer_chain(stream.get_ref().1)?;
    Ok((stream, chain))
}

/// The controller's side of the handshake. Returns the stream and the key that the caller has proved to hold.
pub async fn accept_caller(
    incoming: Incoming,
    authority: &Authority,
) -> io::Result<(impl AsyncRead + AsyncWrite + Unpin + use<>, VerifyingKey)> {
    let mut config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_protocol_versions(&[&TLS13])
        .map_err(io::Error::other)?
        .with_client_cert_verifier(Arc::new(ChainVerifier { pinned_key: None }))
        .with_cert_resolver(create_resolver(
            &authority.chain().get_suffix(MAX_ROTATION_COUNT),
            authority.signing_key(),
        ));
    config.alpn_protocols = vec![LINK_ALPN.to_vec()];
    config.send_tls13_tickets = 0;
    let (reader, writer) = tokio::io::split(incoming.socket);
    let socket = tokio::io::join(io::Cursor::new(incoming.received).chain(reader), writer);
    let stream = TlsAcceptor::from(Arc::new(config)).accept(socket).await?;
    let caller_key = get_peer_chain(stream.get_ref().1).map_err(io::Error::other)?.newest_key();
    Ok((stream, caller_key))
}

fn create_resolver(chain: &KeyChain, key: &SigningKey) -> Arc<SingleCertAndKey> {
    let signer = any_eddsa_type(&PrivatePkcs8KeyDer::from(key.to_pkcs8())).expect("a SigningKey is an Ed25519 key");
    Arc::new(CertifiedKey::new(vec![weir_directory::encode(chain).into()], signer).into())
}

fn get_peer_chain(state: &CommonState) -> Result<KeyChain, Error> {
    decode_chain(state.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoCertificatesPresented)?)
}

fn decode_chain(certificate: &[u8]) -> Result<KeyChain, Error> {
    weir_directory::decode(certificate).ok_or(CertificateError::BadEncoding.into())
}

/// A caller's key has no pin, because it is checked against the credential in each request.
#[derive(Debug)]
struct ChainVerifier {
    pinned_key: Option<VerifyingKey>,
}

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
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            weir_transport::verify_handshake_signature(decode_chain(certificate)?.newest_key(), message, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for ChainVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let chain = decode_chain(certificate)?;
        let is_pinned = self.pinned_key.is_some_and(|key| chain.contains_key(key));
        if is_pinned && chain.extends(&KeyChain::new(chain.root())) {
            return Ok(ServerCertVerified::assertion());
        }
        // The dialer reports this as a wrong key, and any other error as an interceptor that a WebSocket may pass.
        Err(CertificateError::ApplicationVerificationFailure.into())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for ChainVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        decode_chain(certificate).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
