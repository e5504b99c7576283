//! The listener's heap use per connection. It excludes the key contexts that AWS-LC allocates in C.

mod support;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    io::Write,
    net::SocketAddr,
    time::Duration,
};

use support::{mock::*, *};
use tokio::{io::AsyncWriteExt, net::TcpStream, time::sleep};
use weir_transport::{MAX_RECORD_SIZE, ModeSetting, PENDING_HANDSHAKE_BYTES};

const CONNECTION_COUNT: usize = 32;

thread_local!(static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) });

struct CountingAllocator;

// SAFETY: both methods pass their arguments unchanged to `System`.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as isize);
        // SAFETY: the caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() - layout.size() as isize);
        // SAFETY: the caller upholds the contract of `dealloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Returns the growth of the listener's thread for each connection that `connect` makes from another thread.
async fn measure_connection<T: Send + 'static>(
    name: &str,
    connect: impl AsyncFn(SocketAddr, &Certificate) -> T + Send + 'static,
) -> usize {
    let certificate = Certificate::generate();
    let node = start_configured_node(|config| certificate.configure_listener(config)).await;
    let (address, initial_bytes) = (node.address, ALLOCATED_BYTES.get());
    let clients = tokio::task::spawn_blocking(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        ((0..CONNECTION_COUNT).map(|_| runtime.block_on(connect(address, &certificate))).collect::<Vec<_>>(), runtime)
    });
    let (_connections, runtime) = clients.await.unwrap();
    sleep(Duration::from_millis(200)).await;
    let bytes = (ALLOCATED_BYTES.get() - initial_bytes) as usize / CONNECTION_COUNT;
    assert_eq!(node.pending.count(), CONNECTION_COUNT, "the listener closed connections");
    println!("{name}: {bytes} bytes");
    runtime.shutdown_background();
    bytes
}

#[tokio::test]
async fn a_silent_connection_has_no_buffers() {
    assert!(measure_connection("silent", async |address, _| TcpStream::connect(address).await.unwrap()).await < 4096);
}

#[tokio::test]
async fn an_idle_tunnel_adds_little_to_a_link() {
    let dial = |setting| async move |address, _: &_| dial_node(&build_dialer(setting, None), &[address]).await.unwrap();
    assert!(measure_connection("idle link", dial(ModeSetting::Direct)).await < 12 * 1024);
    assert!(measure_connection("idle tunnel", dial(ModeSetting::WebSocket)).await < 24 * 1024);
}

#[tokio::test]
async fn an_unfinished_first_record_is_within_the_bound() {
    let bytes = measure_connection("tunnel with an unfinished record", async |address, _| {
        let mut connection = dial_node(&build_dialer(ModeSetting::WebSocket, None), &[address]).await.unwrap();
        let mut record = vec![0; MAX_RECORD_SIZE];
        connection.records.seal(&mut record);
        connection.socket.write_all(&record[..MAX_RECORD_SIZE - 1]).await.and(connection.socket.flush().await).unwrap();
        connection
    });
    // The outer TLS can add one unfinished handshake message to this state, and a slot has 8 overflow connections.
    assert!(bytes.await + 65_536 + 8 * 4096 < PENDING_HANDSHAKE_BYTES);
}

#[tokio::test]
async fn an_unfinished_outer_handshake_message_is_within_the_bound() {
    let bytes = measure_connection("outer TLS 1.2 with an unfinished message", async |address, _| {
        // In TLS 1.2 the client's second flight is not encrypted, so the test can write it directly.
        let config = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let config = config.with_protocol_versions(&[&rustls::version::TLS12]).unwrap();
        let config = config.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
        let mut client = rustls::ClientConnection::new(config.into(), "relay.test".try_into().unwrap()).unwrap();
        let mut stream = std::net::TcpStream::connect(address).unwrap();
        client.write_tls(&mut stream).unwrap();
        let mut message = vec![0; 65_000];
        message[..4].copy_from_slice(&[16, 0, 0xff, 0xff]);
        for fragment in message.chunks(16_000) {
            stream.write_all(&[&[22, 3, 3], &(fragment.len() as u16).to_be_bytes()[..], fragment].concat()).unwrap();
        }
        stream
    });
    assert!((65_000..PENDING_HANDSHAKE_BYTES).contains(&bytes.await));
}
