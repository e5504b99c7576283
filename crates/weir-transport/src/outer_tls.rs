//! The ordinary TLS around a WebSocket or HTTPS. For a link it only satisfies middleboxes: link TLS runs inside.

use std::{
    io,
    path::Path,
    pin::Pin,
    sync::{Arc, LazyLock},
    task::{Context, Poll},
};

use rustls::{
    ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs as provider},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::NoServerSessionStorage,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use url::Host;

use crate::{ListenError, MAX_RECORD_SIZE, socket::Prefixed};

const HTTP_ALPN: &[u8] = b"http/1.1";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    use provider::kx_group::{SECP256R1, X25519};
    // A post-quantum key share would add 2 KB to each handshake and protect nothing.
    // P-384 is left out because a rustls server prefers it to the X25519 share, which costs a round trip.
    Arc::new(CryptoProvider { kx_groups: vec![X25519, SECP256R1], ..provider::default_provider() })
});

static CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(|| {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyCertificate))
        .with_no_client_auth();
    config.alpn_protocols = vec![HTTP_ALPN.to_vec()];
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
});

/// The plaintext of an ordinary TLS connection. An HTTPS handler reads it from the first byte of the first request.
#[derive(Debug)]
pub struct HttpsStream(Box<Prefixed<TlsStream<Prefixed<TcpStream>>>>);

impl HttpsStream {
    /// Connects without verifying the server, which may be an interceptor.
    pub(crate) async fn connect(stream: TcpStream, host: &Host) -> io::Result<Self> {
        let name = match host {
            Host::Domain(name) => ServerName::try_from(name.clone()).map_err(io::Error::other)?,
            Host::Ipv4(address) => (*address).into(),
            Host::Ipv6(address) => (*address).into(),
        };
        Ok(Self::new(Box::pin(CONNECTOR.connect(name, Prefixed::new(Vec::new(), stream))).await?.into()))
    }

    pub(crate) async fn accept(acceptor: &TlsAcceptor, stream: TcpStream, received: Vec<u8>) -> io::Result<Self> {
        Ok(Self::new(Box::pin(acceptor.accept(Prefixed::new(received, stream))).await?.into()))
    }

    fn new(mut stream: TlsStream<Prefixed<TcpStream>>) -> Self {
        match &mut stream {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(MAX_RECORD_SIZE)),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(MAX_RECORD_SIZE)),
        }
        Self(Box::new(Prefixed::new(Vec::new(), stream)))
    }

    /// Makes `plaintext` the next bytes to be read.
    pub(crate) fn with_prefix(self, plaintext: Vec<u8>) -> Self {
        Self(Box::new(Prefixed::new(plaintext, self.0.stream)))
    }

    /// The TCP connection, for its addresses and options.
    pub fn tcp_stream(&self) -> &TcpStream {
        &self.0.stream.get_ref().0.stream
    }
}

impl AsyncRead for HttpsStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().0).poll_read(context, buffer)
    }
}

impl AsyncWrite for HttpsStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

/// Builds the server side from PEM files, or from a new self-signed certificate if both are `None`.
pub(crate) fn build_acceptor(
    certificate_file: Option<&Path>,
    key_file: Option<&Path>,
) -> Result<TlsAcceptor, ListenError> {
    let describe = |path: &Path, error| ListenError::Certificate(format!("{}: {error}", path.display()));
    let (chain, key) = match (certificate_file, key_file) {
        (Some(certificate_file), Some(key_file)) => (
            CertificateDer::pem_file_iter(certificate_file)
                .and_then(Iterator::collect)
                .map_err(|error| describe(certificate_file, error))?,
            PrivateKeyDer::from_pem_file(key_file).map_err(|error| describe(key_file, error))?,
        ),
        (None, None) => {
            let generated = rcgen::generate_simple_self_signed(["weir".to_owned()])
                .map_err(|error| ListenError::Certificate(error.to_string()))?;
            (vec![generated.cert.into()], generated.signing_key.into())
        }
        _ => return Err(ListenError::Certificate("certificate_file and key_file must be set together".into())),
    };
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions")
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .map_err(|error| ListenError::Certificate(error.to_string()))?;
    config.alpn_protocols = vec![HTTP_ALPN.to_vec()];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}

#[derive(Debug)]
struct AnyCertificate;

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_dialer_and_the_listener_need_no_hello_retry() {
        let (near, far) = tokio::io::duplex(4096);
        let (name, acceptor) = ("relay.test".try_into().unwrap(), build_acceptor(None, None).unwrap());
        let (client, _server) = tokio::try_join!(CONNECTOR.connect(name, near), acceptor.accept(far)).unwrap();
        assert_eq!(client.get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
    }
}
