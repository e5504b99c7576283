use rustls::CipherSuite;
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpStream},
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::*;

fn get_key(seed: u8) -> SigningKey {
    SigningKey::from([seed; 32])
}

async fn create_stream_pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let server = listener.accept().await.unwrap().0;
    client.set_nodelay(true).and(server.set_nodelay(true)).unwrap();
    (client, server)
}

type HandshakeResult = Result<SecureConnection, HandshakeError>;

/// The client expects key 1.
async fn run_handshakes(client: &LinkTls, server: &LinkTls) -> (HandshakeResult, HandshakeResult) {
    let (near, far) = create_stream_pair().await;
    tokio::join!(client.connect(Socket::Tcp(near), get_key(1).verifying_key()), server.accept(Socket::Tcp(far).into()))
}

/// Has key 1, and accepts every cipher on any CPU.
fn create_universal_server() -> LinkTls {
    LinkTls::with_ciphers(&get_key(1), &RecordCipher::ALL)
}

/// Returns the record layers of a client and of its server.
pub(crate) fn create_record_layers(cipher: RecordCipher) -> (RecordLayer, RecordLayer) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let (client, server) = (LinkTls::with_ciphers(&get_key(2), &[cipher]), create_universal_server());
    let (client, server) = runtime.block_on(run_handshakes(&client, &server));
    (client.unwrap().records, server.unwrap().records)
}

/// Returns an identity that presents the public key of `claimed`, but signs with `actual`.
fn build_impostor(claimed: u8, actual: u8) -> LinkTls {
    let signer = provider::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(get_key(actual).to_pkcs8())).unwrap();
    let identity = Arc::new(CertifiedKey::new(vec![encode_key(get_key(claimed).verifying_key())], signer));
    let mut tls = LinkTls::new(&get_key(actual));
    Arc::make_mut(&mut tls.client).client_auth_cert_resolver =
        Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.clone()));
    Arc::make_mut(&mut tls.server).cert_resolver = Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity));
    tls
}

#[tokio::test]
async fn each_end_learns_the_key_of_the_other() {
    let (client, server) = run_handshakes(&LinkTls::new(&get_key(2)), &LinkTls::new(&get_key(1))).await;
    assert_eq!(client.unwrap().peer_key, get_key(1).verifying_key());
    assert_eq!(server.unwrap().peer_key, get_key(2).verifying_key());
}

#[tokio::test]
async fn a_server_with_another_key_is_rejected() {
    let (client, server) = run_handshakes(&LinkTls::new(&get_key(2)), &LinkTls::new(&get_key(3))).await;
    assert_eq!(client.unwrap_err(), HandshakeError::WrongKey);
    assert!(matches!(server, Err(HandshakeError::Io { .. })), "{server:?}");
}

#[tokio::test]
async fn a_public_key_without_its_private_key_is_rejected() {
    let expected = HandshakeError::from(rustls::Error::from(rustls::CertificateError::BadSignature));
    let (client, _) = run_handshakes(&LinkTls::new(&get_key(2)), &build_impostor(1, 3)).await;
    assert_eq!(client.unwrap_err(), expected);
    let (_, server) = run_handshakes(&build_impostor(2, 3), &LinkTls::new(&get_key(1))).await;
    assert_eq!(server.unwrap_err(), expected);
}

#[tokio::test]
async fn a_peer_without_alpn_is_rejected() {
    let mut client = LinkTls::new(&get_key(2));
    Arc::make_mut(&mut client.client).alpn_protocols.clear();
    let (client, server) = run_handshakes(&client, &LinkTls::new(&get_key(1))).await;
    let expected = HandshakeError::from(rustls::Error::NoApplicationProtocol);
    assert_eq!((client.unwrap_err(), server.unwrap_err()), (expected.clone(), expected));
}

#[tokio::test]
async fn records_that_arrive_with_the_handshake_are_kept() {
    let ((near, far), expected) = (create_stream_pair().await, get_key(1).verifying_key());
    let server = tokio::spawn(async { LinkTls::new(&get_key(1)).accept(Socket::Tcp(far).into()).await.unwrap() });
    // The runtime has one thread, so the server runs again only after both records are written.
    let mut client = LinkTls::new(&get_key(2)).connect(Socket::Tcp(near), expected).await.unwrap();
    client.write_record(b"first").await.unwrap();
    client.write_record(b"second").await.unwrap();
    let mut server = server.await.unwrap();
    assert!(!server.received.is_empty());
    assert_eq!(server.read_record().await.unwrap(), b"first");
    assert_eq!(server.read_record().await.unwrap(), b"second");
    let error = client.write_record(&[0; MAX_RECORD_PLAINTEXT + 1]).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidInput);
}

/// Echoes through buffered rustls, with key updates from both ends and then a close_notify.
async fn assert_interoperation(mut connection: SecureConnection, mut peer: TlsStream<TcpStream>, suite: CipherSuite) {
    assert_eq!(peer.get_ref().1.negotiated_cipher_suite().unwrap().suite(), suite);
    for (round, length) in [1, 100, MAX_RECORD_PLAINTEXT].into_iter().cycle().take(12).enumerate() {
        match (round % 4, &mut peer) {
            (1, TlsStream::Client(stream)) => stream.get_mut().1.refresh_traffic_keys().unwrap(),
            (1, TlsStream::Server(stream)) => stream.get_mut().1.refresh_traffic_keys().unwrap(),
            (3, _) => connection.records.request_key_update(),
            _ => {}
        }
        let (sent, mut echoed) = (vec![round as u8; length], vec![0; length]);
        let echo = async {
            let mut received = Vec::new();
            while received.len() < length {
                received.extend(connection.read_record().await?);
            }
            let mut update = [0; KEY_UPDATE_RECORD_SIZE];
            let update_size = connection.records.write_key_update(&mut update);
            assert_eq!(update_size > 0, round % 2 == 1);
            connection.socket.write_all(&update[..update_size]).await?;
            connection.write_record(&received).await
        };
        let exchange = async {
            peer.write_all(&sent).await?;
            peer.flush().await?;
            peer.read_exact(&mut echoed).await
        };
        tokio::try_join!(echo, exchange).unwrap();
        assert_eq!(echoed, sent);
    }
    peer.shutdown().await.unwrap();
    let error = connection.read_record().await.unwrap_err();
    assert_eq!(error.downcast::<crate::RecordError>().unwrap(), crate::RecordError::Alert(0));
}

/// The client's cipher, the expected suite, and the peer's record size limit, which fragments its handshake.
const INTEROPERATION_CASES: [(RecordCipher, CipherSuite, Option<usize>); 7] = [
    (RecordCipher::Aegis128X4, CipherSuite::Unknown(0xff03), None),
    (RecordCipher::Aegis128X2, CipherSuite::Unknown(0xff01), None),
    (RecordCipher::Aegis128L, CipherSuite::Unknown(0x1307), None),
    (RecordCipher::Aegis128L, CipherSuite::Unknown(0x1307), Some(40)),
    (RecordCipher::Aes128Gcm, CipherSuite::TLS13_AES_128_GCM_SHA256, None),
    (RecordCipher::Aes128Gcm, CipherSuite::TLS13_AES_128_GCM_SHA256, Some(40)),
    (RecordCipher::ChaCha20Poly1305, CipherSuite::TLS13_CHACHA20_POLY1305_SHA256, None),
];

#[tokio::test]
async fn the_less_capable_cpu_decides_the_cipher() {
    let all = &RecordCipher::ALL;
    for (client_index, server_index) in (0..all.len()).flat_map(|client| (0..all.len()).map(move |it| (client, it))) {
        let client = LinkTls::with_ciphers(&get_key(2), &all[client_index..]);
        let server = TlsAcceptor::from(LinkTls::with_ciphers(&get_key(1), &all[server_index..]).server);
        let (near, far) = create_stream_pair().await;
        let (_, peer) = tokio::join!(client.connect(Socket::Tcp(near), get_key(1).verifying_key()), server.accept(far));
        let expected = suites::get_suite(all[client_index.max(server_index)]);
        assert_eq!(peer.unwrap().get_ref().1.negotiated_cipher_suite(), Some(expected));
    }
}

#[tokio::test]
async fn a_client_interoperates_with_buffered_rustls() {
    for (cipher, suite, max_fragment_size) in INTEROPERATION_CASES {
        let mut config = ServerConfig::clone(&create_universal_server().server);
        config.max_fragment_size = max_fragment_size;
        // Tickets are ignored, unless one spans records.
        config.session_storage = rustls::server::ServerSessionMemoryCache::new(8);
        config.send_tls13_tickets = if max_fragment_size.is_none() { 2 } else { 0 };
        let (client, (near, far)) = (LinkTls::with_ciphers(&get_key(2), &[cipher]), create_stream_pair().await);
        let (connection, peer) = tokio::join!(
            client.connect(Socket::Tcp(near), get_key(1).verifying_key()),
            TlsAcceptor::from(Arc::new(config)).accept(far)
        );
        assert_interoperation(connection.unwrap(), peer.unwrap().into(), suite).await;
    }
}

#[tokio::test]
async fn a_server_interoperates_with_buffered_rustls() {
    for (cipher, suite, max_fragment_size) in INTEROPERATION_CASES {
        let mut config = ClientConfig::clone(&LinkTls::with_ciphers(&get_key(2), &[cipher]).client);
        config.max_fragment_size = max_fragment_size;
        config.dangerous().set_certificate_verifier(Arc::new(PinnedKey(get_key(1).verifying_key())));
        let (server, (near, far)) = (create_universal_server(), create_stream_pair().await);
        let (connection, peer) = tokio::join!(
            server.accept(Socket::Tcp(far).into()),
            TlsConnector::from(Arc::new(config)).connect(Ipv4Addr::LOCALHOST.into(), near)
        );
        assert_interoperation(connection.unwrap(), peer.unwrap().into(), suite).await;
    }
}
