//! Prints the time, handshakes and bytes of dials to its own listener, which has three ports. Linux only.
//!
//! Usage: `measure_dial [LISTEN_IP DIAL_IP [PROXY_URL]]`. The byte count covers every interface, so run it in a
//! network namespace of its own. `delay_packets.py` gives it a slow link.

use std::{
    cell::Cell,
    error::Error,
    net::SocketAddr,
    time::{Duration, Instant},
};

use weir_directory::SigningKey;
use weir_transport::{Dialer, DialerConfig, LinkTls, Listener, ListenerConfig, ModeSetting};

fn read_received_bytes() -> Option<u64> {
    let table = std::fs::read_to_string("/proc/net/dev").ok()?;
    table
        .lines()
        .filter_map(|line| line.split_once(':'))
        .map(|(_, row)| row.split_whitespace().next()?.parse::<u64>().ok())
        .sum()
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let get_ip = |index| std::env::args().nth(index).unwrap_or("127.0.0.1".into()).parse();
    let (listen_ip, dial_ip) = (get_ip(1)?, get_ip(2)?);
    let key = SigningKey::generate(&mut rand::rng());
    let (tls, server_tls) = (LinkTls::new(&key), LinkTls::new(&key));
    let listener = Listener::bind(ListenerConfig::new([SocketAddr::new(listen_ip, 0); 3])).await?;
    let addresses: Vec<_> =
        listener.local_addresses().iter().map(|address| SocketAddr::new(dial_ip, address.port()).to_string()).collect();
    tokio::spawn(listener.serve(move |incoming, _| {
        let tls = server_tls.clone();
        async move { drop(tls.accept(incoming).await) }
    }));
    for mode in [ModeSetting::Auto, ModeSetting::WebSocket] {
        let dialer = Dialer::new(&DialerConfig { mode, proxy: std::env::args().nth(3), ..DialerConfig::default() })?;
        for dial_index in 0..3 {
            let (start, handshake_count) = (Instant::now(), Cell::new(0));
            let initial_bytes = read_received_bytes().ok_or("cannot read /proc/net/dev")?;
            let handshake = |socket| {
                handshake_count.set(handshake_count.get() + 1);
                tls.connect(socket, key.verifying_key())
            };
            dialer.dial(&addresses, handshake).await?;
            let elapsed = start.elapsed();
            tokio::time::sleep(Duration::from_secs(2)).await;
            let bytes = read_received_bytes().ok_or("cannot read /proc/net/dev")? - initial_bytes;
            let (mode, handshake_count) = (dialer.get_mode().ok_or("no mode is known")?, handshake_count.get());
            println!("{mode} dial {dial_index}: {elapsed:.1?}, {handshake_count} handshakes, {bytes} bytes");
        }
    }
    Ok(())
}
