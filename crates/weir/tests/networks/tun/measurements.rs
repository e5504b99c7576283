//! Measurements on an access link, for `docs/performance/tun.md`. They print figures and assert none.

use std::{
    io::{Read, Write},
    net::UdpSocket,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use weir_lab::{AddressFamilies, LinkConfig};

use super::*;

const RUN_TIME: Duration = Duration::from_secs(20);
const WARMUP_TIME: Duration = Duration::from_secs(4);
const KEYSTROKE_INTERVAL: Duration = Duration::from_millis(50);
const DATAGRAM_SIZE: usize = 1200;
const RATE_MBIT: f64 = 5.0;
const SERVICE_ADDRESS: &str = "10.20.0.1";

#[derive(Debug, Clone, Copy, PartialEq)]
enum Load {
    Nothing,
    TcpDownload,
    TcpUpload,
    /// At twice the link's rate.
    UdpDownload,
    UdpUpload,
}

const ALL_LOADS: &[Load] = &[Load::Nothing, Load::TcpDownload, Load::TcpUpload, Load::UdpDownload, Load::UdpUpload];

fn format_delays(mut delays: Vec<Duration>) -> String {
    delays.sort();
    let get_quantile = |percent| delays.get(delays.len() * percent / 100).map_or(0, Duration::as_millis);
    format!("p50 {} ms, p99 {} ms", get_quantile(50), get_quantile(99))
}

fn encode_time(start: Instant) -> [u8; 8] {
    (start.elapsed().as_micros() as u64).to_be_bytes()
}

/// Returns the age of the time that starts `bytes`, unless that is within the warmup.
fn decode_delay(start: Instant, bytes: &[u8]) -> Option<Duration> {
    let sent_at = Duration::from_micros(u64::from_be_bytes(*bytes.first_chunk()?));
    (sent_at >= WARMUP_TIME).then(|| start.elapsed() - sent_at)
}

/// Calls `send` at a fixed `interval`, however long earlier calls have taken.
fn send_open_loop(start: Instant, interval: Duration, mut send: impl FnMut()) {
    for time in (0..).map(|index| interval * index).take_while(|&time| time < RUN_TIME) {
        thread::sleep(time.saturating_sub(start.elapsed()));
        send();
    }
}

/// Returns a line with the keystrokes' round trips, the load's goodput, and the one-way delay of its datagrams.
fn measure_load(laptop: &Host, site: &Host, listener: &TcpListener, load: Load) -> String {
    let connect = || {
        let application = laptop.run(|| connect_tcp((SERVICE_ADDRESS.parse::<IpAddr>().unwrap(), 80).into()).unwrap());
        let ends = [application, listener.accept().unwrap().0];
        ends.iter().for_each(|end| end.set_nodelay(true).unwrap());
        ends
    };
    let ([keyboard, shell], mut streams) = (connect(), connect());
    let mut sockets =
        [laptop.run(|| UdpSocket::bind("0.0.0.0:0")), site.run(|| UdpSocket::bind((SERVICE_ADDRESS, 80)))]
            .map(Result::unwrap);
    sockets[0].connect((SERVICE_ADDRESS, 80)).and_then(|()| sockets[0].send(b"")).unwrap();
    sockets[1].connect(sockets[1].recv_from(&mut []).unwrap().1).unwrap();
    if matches!(load, Load::TcpDownload | Load::UdpDownload) {
        streams.reverse();
        sockets.reverse();
    }
    let (start, byte_count) = (Instant::now(), AtomicU64::new(0));
    let count_bytes = |size| {
        byte_count.fetch_add(if (WARMUP_TIME..RUN_TIME).contains(&start.elapsed()) { size as u64 } else { 0 }, Relaxed)
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            send_open_loop(start, KEYSTROKE_INTERVAL, || (&keyboard).write_all(&encode_time(start)).unwrap())
        });
        scope.spawn(|| io::copy(&mut &shell, &mut &shell));
        if matches!(load, Load::TcpDownload | Load::TcpUpload) {
            scope.spawn(|| io::copy(&mut io::repeat(0), &mut &streams[0]));
            scope.spawn(|| {
                while let Ok(size @ 1..) = (&streams[1]).read(&mut [0; 1 << 16]) {
                    count_bytes(size);
                }
            });
        } else if load != Load::Nothing {
            let interval = Duration::from_secs_f64(8e-6 * DATAGRAM_SIZE as f64 / (2.0 * RATE_MBIT));
            let sender = &sockets[0];
            scope.spawn(move || {
                send_open_loop(start, interval, || drop(sender.send(&encode_time(start).repeat(DATAGRAM_SIZE / 8))))
            });
        }
        let datagrams = scope.spawn(|| {
            let (mut delays, mut buffer) = (Vec::new(), [0; DATAGRAM_SIZE]);
            sockets[1].set_read_timeout(Some(Duration::from_secs(3))).unwrap();
            while let Ok(size) = sockets[1].recv(&mut buffer) {
                count_bytes(size);
                delays.extend(decode_delay(start, &buffer[..size]));
            }
            delays
        });
        let read_echo = |_| {
            let mut bytes = [0; 8];
            (&keyboard).read_exact(&mut bytes).unwrap();
            decode_delay(start, &bytes)
        };
        let round_trips = (0..RUN_TIME.div_duration_f64(KEYSTROKE_INTERVAL) as u32).filter_map(read_echo).collect();
        for socket in streams.iter().chain([&keyboard, &shell]) {
            _ = weir_transport::platform::disconnect_socket(socket.into());
        }
        let goodput = 8e-6 * byte_count.load(Relaxed) as f64 / (RUN_TIME - WARMUP_TIME).as_secs_f64();
        let [keystrokes, datagrams] = [round_trips, datagrams.join().unwrap()].map(format_delays);
        format!("{load:?}: keystrokes {keystrokes}; {goodput:.2} Mbit/s; datagrams {datagrams}")
    })
}

fn measure_loads(name: &str, deployment: &Deployment, client: &HostedNode, loads: &[Load]) {
    let (site, link) = (&deployment.connector.host, add_access_link(deployment, client, LinkConfig::default()));
    let listener = listen_on_all_addresses(site, 80);
    for loss in [0.0, 0.01] {
        let config: LinkConfig = format!("rate={RATE_MBIT} delay=40 queue=500 loss={loss}").parse().unwrap();
        [&link.forward, &link.reverse].iter().for_each(|link| link.set_config(config).unwrap());
        for &load in loads {
            println!("{name}, loss {loss}, {}", measure_load(&client.host, site, &listener, load));
        }
    }
}

#[test]
#[ignore = "a benchmark"]
fn measure_weir_on_a_hotel_link() {
    let (deployment, client) = start_site();
    let _helper = start_helper(&client);
    measure_loads("Weir", &deployment, &client, ALL_LOADS);
}

#[test]
#[ignore = "a benchmark"]
fn measure_only_udp_downloads() {
    let (deployment, client) = start_site();
    let _helper = start_helper(&client);
    measure_loads("Weir", &deployment, &client, &[Load::UdpDownload]);
}

/// It has one hop instead of three relays, and its defaults apart from TCP on port 443 and `tcp-nodelay`.
#[test]
#[ignore = "a benchmark"]
fn measure_openvpn_on_a_hotel_link() {
    let (deployment, _) = start_site();
    let (site, client) = (&deployment.connector, deployment.create_client("peer", AddressFamilies::Ipv4));
    for node in [site, &client] {
        node.host.set_firewall(weir_lab::Firewall::Open).unwrap();
        mount_unpacked_programs(&node.host, node.directory());
    }
    let script = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=lab -keyout ../vpn.key -out ../vpn.crt
                  openssl x509 -in ../vpn.crt -noout -fingerprint -sha256";
    let output = read_output(site.create_host_command("sh").args(["-ec", script]));
    let fingerprint = output.trim().rsplit('=').next().unwrap();
    let create_command = |node: &HostedNode, options: &str| {
        let shared = "--dev tun --port 443 --socket-flags TCP_NODELAY --key ../vpn.key --cert ../vpn.crt --verb 0";
        let mut command = node.create_host_command("openvpn");
        command.args(format!("{shared} --peer-fingerprint {fingerprint} {options}").split(' '));
        command
    };
    let server_options = "--proto tcp4-server --tls-server --dh none --ifconfig 10.20.0.1 10.99.0.2";
    let _server = start_server(&site.host, &mut create_command(site, server_options), 443);
    let options =
        format!("--proto tcp4-client --tls-client --remote {} --ifconfig 10.99.0.2 10.20.0.1", site.host.get_address());
    let _client = Process::spawn(&mut create_command(&client, &options));
    wait_until("the tunnel is up", || read_output(client.host.command("ip").arg("route")).contains(SERVICE_ADDRESS));
    thread::sleep(WARMUP_TIME);
    measure_loads("OpenVPN", &deployment, &client, ALL_LOADS);
}
