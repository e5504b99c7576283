//! Links, faults and host settings between separate hosts.
#![cfg(target_os = "linux")]

mod common;

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, ToSocketAddrs, UdpSocket};
use std::time::{Duration, Instant};

use common::*;
use weir_lab::{AddressFamilies, Firewall, ForgetMode, Host, Lab, LabOptions, LinkConfig, should_skip_test};

fn create_pair() -> Option<(Lab, Host, Host)> {
    if should_skip_test() {
        return None;
    }
    let lab = Lab::new().unwrap();
    let (client, server) = (lab.add_host("client").unwrap(), lab.add_host("server").unwrap());
    Some((lab, client, server))
}

fn bind_udp(host: &Host) -> UdpSocket {
    let socket = host.run(|| UdpSocket::bind((host.get_address(), 0))).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

fn receive_byte(socket: &UdpSocket) -> u8 {
    let mut byte = [0];
    socket.recv(&mut byte).unwrap();
    byte[0]
}

#[track_caller]
fn assert_unreachable(host: &Host, listener: &TcpListener) {
    let address = listener.local_addr().unwrap();
    let result = host.run(|| TcpStream::connect_timeout(&address, SILENCE_DURATION));
    assert_eq!(result.unwrap_err().kind(), ErrorKind::TimedOut);
}

#[test]
fn delays_add_up_along_the_route_and_can_change() {
    let Some((lab, client, server)) = create_pair() else { return };
    let config = LinkConfig::default().with_delay(Duration::from_millis(10));
    let path = lab.connect("path", &client, &server, config).unwrap();
    lab.add_access_link("access", &client, config, config).unwrap();
    let connection = open_connection(&client, &listen(&server, 443));
    assert!(measure_round_trip(&connection) >= Duration::from_millis(40));
    path.reverse.set_config(config.with_delay(Duration::from_millis(100))).unwrap();
    assert!(measure_round_trip(&connection) >= Duration::from_millis(130));
}

#[test]
fn access_link_is_shared_and_counts_each_packet() {
    let Some((lab, client, server)) = create_pair() else { return };
    let neighbour = lab.add_host("neighbour").unwrap();
    let config = LinkConfig::default().with_rate_mbit(1.0).with_queue_bytes(100_000);
    let access = lab.add_access_link("access", [&client, &neighbour], config, config).unwrap();
    measure_round_trip(&open_connection(&client, &listen(&neighbour, 443)));

    let (receiver, start_time) = (bind_udp(&server), Instant::now());
    for sender in [bind_udp(&client), bind_udp(&neighbour)] {
        for _ in 0..5 {
            sender.send_to(&[0; 1222], receiver.local_addr().unwrap()).unwrap();
        }
    }
    for _ in 0..10 {
        assert_eq!(receiver.recv(&mut [0; 1500]).unwrap(), 1222);
    }
    assert!(start_time.elapsed() >= Duration::from_millis(100));
    let statistics = access.forward.get_statistics();
    assert_eq!((statistics.packet_count, statistics.byte_count), (10, 12_500));
    assert_eq!(statistics.busy_time, Duration::from_millis(100));
    assert_eq!(access.reverse.get_statistics().packet_count, 0);
    lab.reset_statistics();
    assert_eq!(access.forward.get_statistics().packet_count, 0);
}

#[test]
fn lost_packets_are_counted_and_the_rest_arrive_in_order() {
    let Some((lab, client, server)) = create_pair() else { return };
    let config = LinkConfig::default().with_loss(0.3).with_jitter(Duration::from_millis(5));
    let link = lab.connect("path", &client, &server, config).unwrap().forward;
    let (sender, receiver) = (bind_udp(&client), bind_udp(&server));
    for index in 0..100 {
        sender.send_to(&[index], receiver.local_addr().unwrap()).unwrap();
    }
    wait_until("100 packets are serialized", || link.get_statistics().packet_count == 100);
    let loss_count = link.get_statistics().loss_count;
    assert!((15..45).contains(&loss_count), "{loss_count} packets lost");
    assert!((loss_count..100).map(|_| receive_byte(&receiver)).is_sorted());
    wait_until("the rest are delivered", || lab.get_statistics().delivered_count == 100 - loss_count);
}

#[test]
fn delivery_threads_keep_packets_in_order() {
    if should_skip_test() {
        return;
    }
    let lab = Lab::with_options(LabOptions { delivery_thread_count: 3, ..LabOptions::default() }).unwrap();
    let (client, server) = (lab.add_host("client").unwrap(), lab.add_host("server").unwrap());
    lab.connect("path", &client, &server, LinkConfig::default()).unwrap();
    let (sender, receiver) = (bind_udp(&client), bind_udp(&server));
    for _ in 0..20 {
        for index in 0..50 {
            sender.send_to(&[index], receiver.local_addr().unwrap()).unwrap();
        }
        for expected in 0..50 {
            assert_eq!(receive_byte(&receiver), expected);
        }
    }
    assert_eq!(lab.get_statistics().delivered_count, 1000);
}

#[test]
fn cubic_fills_the_queue() {
    let Some((lab, client, server)) = create_pair() else { return };
    client.set_congestion_control("cubic").unwrap();
    server.set_congestion_control("reno").unwrap();
    let queue_time = Duration::from_millis(20);
    let config = LinkConfig::default().with_rate_mbit(10.0).with_queue_time(queue_time);
    let path = lab.connect("path", &client, &server, config).unwrap();
    let connection = open_connection(&client, &listen(&server, 443));
    assert_eq!([&connection.0, &connection.1].map(get_congestion_control), ["cubic", "reno"]);
    assert_transfer_fills_queue(connection, &path.forward, queue_time);
    assert_eq!(client.get_overload_drop_count().unwrap(), 0);
}

#[test]
fn one_way_black_hole_drops_one_direction_until_removed() {
    let Some((lab, client, server)) = create_pair() else { return };
    let (mut outgoing, mut incoming) = open_connection(&client, &listen(&server, 443));
    let black_hole = lab.add_black_hole(&client, &server).unwrap();
    outgoing.write_all(b"a").unwrap();
    incoming.write_all(b"b").unwrap();
    assert_eq!(read_byte(&mut outgoing), b'b');
    assert_silent(&incoming);
    assert!(lab.get_statistics().black_hole_drop_count > 0);
    lab.remove_black_hole(black_hole);
    assert_eq!(read_byte(&mut incoming), b'a');
}

#[test]
fn isolation_affects_only_the_selected_host() {
    let Some((lab, client, server)) = create_pair() else { return };
    let other = lab.add_host("other").unwrap();
    lab.isolate(&server).unwrap();
    let listener = listen(&other, 443);
    assert_unreachable(&client, &listen(&server, 443));
    assert_unreachable(&server, &listener);
    measure_round_trip(&open_connection(&client, &listener));
}

#[test]
fn firewall_presets_allow_only_their_destination() {
    let Some((lab, client, server)) = create_pair() else { return };
    let other = lab.add_host("other").unwrap();
    let (https, proxy) = (listen(&server, 443), listen(&server, 3128));
    client.set_firewall(Firewall::OutboundHttpsOnly).unwrap();
    measure_round_trip(&open_connection(&client, &https));
    assert_unreachable(&client, &proxy);
    assert_unreachable(&server, &listen(&client, 443));
    measure_round_trip(&open_connection(&client, &listen(&client, 1080)));

    client.set_firewall(Firewall::ProxyOnly(proxy.local_addr().unwrap())).unwrap();
    measure_round_trip(&open_connection(&client, &proxy));
    assert_unreachable(&client, &https);
    assert_unreachable(&client, &listen(&other, 3128));

    client.set_firewall(Firewall::Open).unwrap();
    measure_round_trip(&open_connection(&server, &listen(&client, 22)));
}

#[test]
fn ipv6_only_host_reaches_only_ipv6_addresses() {
    let Some((lab, ..)) = create_pair() else { return };
    let client = lab.add_host_with_families("ipv6", AddressFamilies::Ipv6).unwrap();
    let server = lab.add_host_with_families("dual", AddressFamilies::Both).unwrap();
    lab.connect("path", &client, &server, LinkConfig::default().with_delay(Duration::from_millis(10))).unwrap();
    client.set_congestion_control("cubic").unwrap();
    client.change_addresses().unwrap();
    let listener = server.run(|| TcpListener::bind((server.get_addresses()[1], 443))).unwrap();
    client.set_firewall(Firewall::ProxyOnly(listener.local_addr().unwrap())).unwrap();
    let connection = open_connection(&client, &listener);
    assert!(measure_round_trip(&connection) >= Duration::from_millis(20));
    assert_eq!(get_congestion_control(&connection.0), "cubic");
    let error = client.run(|| TcpStream::connect((server.get_address(), 443))).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::NetworkUnreachable);
}

#[test]
fn address_change_silences_old_connections() {
    let Some((_lab, client, server)) = create_pair() else { return };
    let (listener, old_address) = (listen(&server, 443), client.get_address());
    let (mut outgoing, mut incoming) = open_connection(&client, &listener);
    client.change_addresses().unwrap();
    outgoing.write_all(b"a").unwrap();
    incoming.write_all(b"b").unwrap();
    assert_silent(&outgoing);
    assert_silent(&incoming);
    assert_ne!(client.get_address(), old_address);
    assert_eq!(open_connection(&client, &listener).1.peer_addr().unwrap().ip(), client.get_address());
}

#[test]
fn nat_translates_and_blocks_inbound_connections() {
    let Some((lab, client, server)) = create_pair() else { return };
    let nat = lab.add_nat([&client]).unwrap();
    let connection = open_connection(&client, &listen(&server, 443));
    measure_round_trip(&connection);
    assert_eq!(connection.1.peer_addr().unwrap().ip(), nat.get_public_address());
    assert_unreachable(&server, &listen(&client, 22));

    let (inside, outside) = (bind_udp(&client), bind_udp(&server));
    inside.send_to(b"request", outside.local_addr().unwrap()).unwrap();
    let (_, public_address) = outside.recv_from(&mut [0; 16]).unwrap();
    assert_eq!(public_address.ip(), nat.get_public_address());
    outside.send_to(b"reply", public_address).unwrap();
    assert_eq!(inside.recv(&mut [0; 16]).unwrap(), 5);
}

#[test]
fn forgotten_mapping_causes_silence_or_a_reset() {
    let Some((lab, client, server)) = create_pair() else { return };
    let (nat, listener) = (lab.add_nat([&client]).unwrap(), listen(&server, 443));
    let (mut outgoing, mut incoming) = open_connection(&client, &listener);
    nat.forget_mappings(ForgetMode::Drop);
    outgoing.write_all(b"a").unwrap();
    incoming.write_all(b"b").unwrap();
    assert_silent(&outgoing);
    assert_silent(&incoming);

    let (mut outgoing, _incoming) = open_connection(&client, &listener);
    nat.forget_mappings(ForgetMode::Remap);
    outgoing.write_all(b"a").unwrap();
    assert_eq!(outgoing.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn hosts_file_and_sysctls_are_private() {
    let Some((_lab, client, server)) = create_pair() else { return };
    let read_settings =
        || ["/etc/hosts", "/proc/sys/net/ipv4/tcp_syn_retries"].map(|path| std::fs::read(path).unwrap());
    let (machine_settings, server_settings) = (read_settings(), server.run(read_settings));
    client.set_hosts_entries(&[("relay.test", server.get_address())]).unwrap();
    client.set_sysctl("net.ipv4.tcp_syn_retries", "11").unwrap();
    assert_eq!(client.run(read_settings)[1], b"11\n");
    let resolved: Vec<_> = client.spawn(|| "relay.test:443".to_socket_addrs()).join().unwrap().unwrap().collect();
    assert_eq!(resolved, [SocketAddr::new(server.get_address(), 443)]);
    let output = client.command("cat").arg("hosts").current_dir("/etc").output().unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().contains("relay.test"));
    assert_eq!((read_settings(), server.run(read_settings)), (machine_settings, server_settings));
    assert!(matches!(client.set_sysctl("absent.key", "1"), Err(weir_lab::Error::InvalidArgument(_))));
}
