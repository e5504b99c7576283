//! The descriptors that are reserved for relays and connectors. The limit is per process, so this binary has one test.
#![cfg(unix)]

mod support;

use std::fs::File;

use support::*;
use weir_transport::{LinkTls, Listener, ListenerConfig, ModeSetting, Priority};

#[tokio::test]
async fn reserved_descriptors_admit_servers_and_refuse_clients_in_every_mode() {
    let limit = libc::rlimit { rlim_cur: 128, rlim_max: 128 };
    // SAFETY: `limit` is valid for reads.
    assert_eq!(unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &raw const limit) }, 0);
    let mut listener = Listener::bind(ListenerConfig::new([get_loopback_address()])).await.unwrap();
    listener.reserve_descriptors(|| 100);
    let addresses = [listener.local_addresses()[0].to_string()];
    tokio::spawn(listener.serve(echo_records));
    let dialers = [ModeSetting::Direct, ModeSetting::WebSocket].map(|mode| build_dialer(mode, None));
    let mut files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    files.truncate(files.len() - 16);

    let tls = LinkTls::new(&get_client_key()).with_priority(Priority::Infrastructure);
    for dialer in dialers {
        let connection = dialer.dial(&addresses, |socket| tls.connect(socket, get_server_key().verifying_key())).await;
        assert_echo(&mut connection.unwrap()).await;
        let error = dial_node(&dialer, &addresses).await.unwrap_err();
        assert!(error.get_retry_after_ms().is_some(), "{error}");
    }
}
