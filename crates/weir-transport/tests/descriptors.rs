//! Descriptor exhaustion. The limit is per process, so this binary has one test.
#![cfg(unix)]

mod support;

use std::{
    fs::File,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use support::*;
use tokio::{net::TcpStream, time::sleep};
use weir_transport::{LinkTls, Listener, ListenerConfig, Socket, platform};

static POLL_COUNT: AtomicUsize = AtomicUsize::new(0);

#[tokio::test]
async fn exhaustion_costs_only_new_connections() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: `limit` is valid for writes.
    assert_eq!(unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &raw mut limit) }, 0);
    limit.rlim_cur = 128;
    // SAFETY: `limit` is valid for reads.
    assert_eq!(unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &raw const limit) }, 0);

    let listener = Listener::bind(ListenerConfig::new([get_loopback_address()])).await.unwrap();
    let address = listener.local_addresses()[0];
    let mut serve = Box::pin(listener.serve(echo_records));
    tokio::spawn(std::future::poll_fn(move |context| {
        POLL_COUNT.fetch_add(1, Ordering::Relaxed);
        serve.as_mut().poll(context)
    }));
    let (tls, expected) = (LinkTls::new(&get_client_key()), get_server_key().verifying_key());
    let mut established = tls.connect(Socket::Tcp(TcpStream::connect(address).await.unwrap()), expected).await.unwrap();
    assert_echo(&mut established).await;

    // The calls are blocking, so the listener runs again only when no descriptor is left.
    let mut waiting: Vec<_> = (0..40).map(|_| std::net::TcpStream::connect(address).unwrap()).collect();
    let mut files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    POLL_COUNT.store(0, Ordering::Relaxed);
    sleep(Duration::from_millis(500)).await;
    assert!((1..30).contains(&POLL_COUNT.load(Ordering::Relaxed)));
    assert_echo(&mut established).await;

    // With 8 descriptors, the last connection is accepted only if the silent ones before it are evicted.
    files.truncate(files.len() - 8);
    let last = waiting.pop().unwrap();
    last.set_nonblocking(true).unwrap();
    let handshake = tls.connect(Socket::Tcp(TcpStream::from_std(last).unwrap()), expected);
    assert_echo(&mut tokio::time::timeout(Duration::from_secs(5), handshake).await.unwrap().unwrap()).await;

    assert!(platform::raise_descriptor_limit().unwrap() > 128);
    assert!((0..64).map(|_| File::open("/dev/null")).collect::<Result<Vec<_>, _>>().is_ok());
}
