//! Link TLS: the mutual TLS 1.3 handshake with raw public keys.

pub(crate) mod suites;
#[cfg(test)]
pub(crate) mod tests;
pub(crate) mod verifier;

use std::{io, net::Ipv4Addr, sync::Arc, time::Duration};

use rustls::{
    ClientConfig, CommonState, ServerConfig,
    client::{AlwaysResolvesClientRawPublicKeys, Resumption, UnbufferedClientConnection},
    crypto::{CryptoProvider, aws_lc_rs as provider},
    pki_types::{PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage, UnbufferedServerConnection},
    sign::CertifiedKey,
    time_provider::TimeProvider,
    unbuffered::{ConnectionState, EncodeError, UnbufferedStatus},
    version::TLS13,
};
use tokio::io::AsyncWriteExt;
use weir_directory::{SigningKey, VerifyingKey};

use self::verifier::{AnyKey, PinnedKey, WRONG_KEY, decode_key, encode_key};
use crate::{
    Incoming, KEY_UPDATE_RECORD_SIZE, MAX_RECORD_PLAINTEXT, MAX_RECORD_SIZE, RECORD_HEADER_SIZE, RECORD_TRAILER_SIZE,
    RecordCipher, RecordLayer, Socket,
    listener::{Priority, Stage, decode_refusal},
    record::{KeySchedule, get_record_size},
    socket::read_more,
};

/// The ALPN protocol name of a link.
pub const LINK_ALPN: &[u8] = b"weir/1";

/// Why a handshake on an established socket failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    #[error("{message}")]
    Io { kind: io::ErrorKind, message: String },
    #[error("the peer answered a TLS handshake with plain HTTP")]
    PlainHttp,
    #[error("the peer does not speak link TLS: {0}")]
    Tls(String),
    #[error("the peer's key is not the expected key")]
    WrongKey,
    /// The listener refused before its handshake, so no other mode is tried.
    #[error("the peer is overloaded; retry in {retry_after_ms} ms")]
    Busy { retry_after_ms: u16 },
    /// For the caller's part of a handshake: the authenticated peer refused, so no other mode is tried.
    #[error("{0}")]
    Rejected(String),
}

impl From<io::Error> for HandshakeError {
    fn from(error: io::Error) -> Self {
        Self::Io { kind: error.kind(), message: error.to_string() }
    }
}

impl From<rustls::Error> for HandshakeError {
    fn from(error: rustls::Error) -> Self {
        if error == WRONG_KEY { Self::WrongKey } else { Self::Tls(error.to_string()) }
    }
}

/// A node's TLS identity, for both ends of links.
#[derive(Debug, Clone)]
pub struct LinkTls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl LinkTls {
    pub fn new(key: &SigningKey) -> Self {
        Self::with_ciphers(key, RecordCipher::list_preferred())
    }

    fn with_ciphers(key: &SigningKey, ciphers: &[RecordCipher]) -> Self {
        let provider = Arc::new(CryptoProvider {
            // The server follows the client's order.
            cipher_suites: ciphers.iter().copied().map(suites::get_suite).collect(),
            kx_groups: vec![provider::kx_group::X25519],
            ..provider::default_provider()
        });
        let signer = provider::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(key.to_pkcs8()));
        let signer = signer.expect("a SigningKey is an Ed25519 key");
        let identity = Arc::new(CertifiedKey::new(vec![encode_key(key.verifying_key())], signer));

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedTime))
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3 suites")
            .dangerous()
            // `connect` replaces the pinned key.
            .with_custom_certificate_verifier(Arc::new(PinnedKey(key.verifying_key())))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.clone())));
        client.alpn_protocols = vec![LINK_ALPN.to_vec()];
        client.resumption = Resumption::disabled();
        client.enable_secret_extraction = true;

        let mut server = ServerConfig::builder_with_details(provider, Arc::new(FixedTime))
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3 suites")
            .with_client_cert_verifier(Arc::new(AnyKey))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.alpn_protocols = vec![LINK_ALPN.to_vec()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        server.enable_secret_extraction = true;

        Self { client: Arc::new(client), server: Arc::new(server) }
    }

    /// Sets how soon an overloaded listener should serve this node's dials.
    pub fn with_priority(mut self, priority: Priority) -> Self {
        Arc::make_mut(&mut self.client).alpn_protocols.extend(priority.get_alpn_name().map(Vec::from));
        self
    }

    /// Authenticates the peer as `expected` in one round trip. No other peer learns this node's key.
    pub async fn connect(&self, socket: Socket, expected: VerifyingKey) -> Result<SecureConnection, HandshakeError> {
        let mut config = ClientConfig::clone(&self.client);
        config.dangerous().set_certificate_verifier(Arc::new(PinnedKey(expected)));
        // An IP address as the server name omits SNI.
        let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        run_handshake(Box::new(UnbufferedClientConnection::new(Arc::new(config), name)?), socket, Vec::new()).await
    }

    /// Accepts any peer that proves possession of an Ed25519 key. The caller decides whether to admit `peer_key`.
    pub async fn accept(&self, incoming: Incoming) -> Result<SecureConnection, HandshakeError> {
        let Incoming { socket, received, permit, .. } = incoming;
        let handshake = Box::new(UnbufferedServerConnection::new(self.server.clone())?);
        let connection = run_handshake(handshake, socket, received).await?;
        if let Some(permit) = permit {
            permit.record_progress(Stage::Authenticated);
        }
        Ok(connection)
    }
}

/// A socket on which link TLS is established.
#[derive(Debug)]
pub struct SecureConnection {
    pub socket: Socket,
    pub records: RecordLayer,
    /// Ciphertext that was read from `socket` and not yet opened.
    pub received: Vec<u8>,
    pub peer_key: VerifyingKey,
}

impl SecureConnection {
    /// Sends `plaintext`, at most [`MAX_RECORD_PLAINTEXT`] bytes, as one record. It is not cancel-safe.
    pub async fn write_record(&mut self, plaintext: &[u8]) -> io::Result<()> {
        if plaintext.len() > MAX_RECORD_PLAINTEXT {
            let message = format!("a plaintext of {} bytes exceeds {MAX_RECORD_PLAINTEXT}", plaintext.len());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let record_size = RECORD_HEADER_SIZE + plaintext.len() + RECORD_TRAILER_SIZE;
        let mut output = vec![0; KEY_UPDATE_RECORD_SIZE + record_size];
        let start = self.records.write_key_update(&mut output);
        output.truncate(start + record_size);
        output[start + RECORD_HEADER_SIZE..][..plaintext.len()].copy_from_slice(plaintext);
        self.records.seal(&mut output[start..]);
        self.socket.write_all(&output).await?;
        self.socket.flush().await
    }

    /// Returns the plaintext of the next record that has any. End of stream is an error. It is cancel-safe.
    pub async fn read_record(&mut self) -> io::Result<Vec<u8>> {
        loop {
            let opened = self.records.open(&mut self.received);
            match opened.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))? {
                None => read_more(&mut self.socket, &mut self.received, MAX_RECORD_SIZE).await?,
                Some(record) => {
                    let plaintext = self.received[record.plaintext].to_vec();
                    self.received.drain(..record.consumed);
                    if !plaintext.is_empty() {
                        return Ok(plaintext);
                    }
                }
            }
        }
    }
}

/// Gives rustls one record at a time, so that it never consumes a record that follows the handshake.
async fn run_handshake(
    mut handshake: Box<impl Handshake>,
    mut socket: Socket,
    mut received: Vec<u8>,
) -> Result<SecureConnection, HandshakeError> {
    let mut output = Vec::new();
    // The length of the prefix of `received` that rustls has been given.
    let mut offered = 0;
    loop {
        let (discarded, is_blocked) = handshake.advance(&mut received[..offered], &mut output)?;
        received.drain(..discarded);
        offered -= discarded;
        if !is_blocked {
            continue;
        }
        if !output.is_empty() {
            socket.write_all(&std::mem::take(&mut output)).await?;
            socket.flush().await?;
        }
        if !handshake.state().is_handshaking() {
            break;
        }
        offered += loop {
            let unread = &received[offered..];
            match get_record_size(unread) {
                Some(_) if unread.starts_with(b"HTTP/") => return Err(HandshakeError::PlainHttp),
                Some(_) if unread[1] != 3 => return Err(HandshakeError::Tls("its data is not a TLS record".into())),
                Some(size) if size <= unread.len() => match decode_refusal(&unread[..size]) {
                    Some(retry_after_ms) => return Err(HandshakeError::Busy { retry_after_ms }),
                    None => break size,
                },
                _ => read_more(&mut socket, &mut received, MAX_RECORD_SIZE).await?,
            }
        };
    }
    let state = handshake.state();
    if state.alpn_protocol() != Some(LINK_ALPN) {
        return Err(rustls::Error::NoApplicationProtocol.into());
    }
    let peer_key = state.peer_certificates().and_then(<[_]>::first).ok_or(rustls::Error::NoCertificatesPresented)?;
    let peer_key = decode_key(peer_key)?;
    received.shrink_to_fit();
    Ok(SecureConnection { socket, records: handshake.into_record_layer()?, received, peer_key })
}

/// What rustls's unbuffered client and server have in common.
trait Handshake {
    /// Takes one step. Returns how many bytes of `input` to discard, and whether rustls has no more to do.
    fn advance(&mut self, input: &mut [u8], output: &mut Vec<u8>) -> Result<(usize, bool), HandshakeError>;
    fn state(&self) -> &CommonState;
    fn into_record_layer(self) -> Result<RecordLayer, rustls::Error>;
}

macro_rules! implement_handshake {
    ($connection:ty, $schedule:path) => {
        impl Handshake for $connection {
            fn advance(&mut self, input: &mut [u8], output: &mut Vec<u8>) -> Result<(usize, bool), HandshakeError> {
                handle_status(self.process_tls_records(input), output)
            }

            fn state(&self) -> &CommonState {
                self
            }

            fn into_record_layer(self) -> Result<RecordLayer, rustls::Error> {
                let (secrets, connection) = self.dangerous_into_kernel_connection()?;
                Ok(RecordLayer::new(secrets, $schedule(connection)))
            }
        }
    };
}

implement_handshake!(UnbufferedClientConnection, KeySchedule::Client);
implement_handshake!(UnbufferedServerConnection, KeySchedule::Server);

fn handle_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    output: &mut Vec<u8>,
) -> Result<(usize, bool), HandshakeError> {
    match status.state? {
        ConnectionState::EncodeTlsData(mut record) => {
            let start = output.len();
            if let Err(EncodeError::InsufficientSize(error)) = record.encode(&mut []) {
                output.resize(start + error.required_size, 0);
                record.encode(&mut output[start..]).expect("the space has the required size");
            }
        }
        // The caller transmits `output` before it reads or finishes.
        ConnectionState::TransmitTlsData(transmission) => transmission.done(),
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => return Ok((status.discard, true)),
        state => return Err(HandshakeError::Tls(format!("the handshake reached the state {state:?}"))),
    }
    Ok((status.discard, false))
}

/// Raw keys have no validity period, so a link does not depend on the clock.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::ZERO))
    }
}
