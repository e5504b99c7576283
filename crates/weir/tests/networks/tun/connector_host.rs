//! A client's device on the host of a connector captures every program but that connector.

use std::{
    io::{Read, Write},
    net::UdpSocket,
};

use super::{names::is_synthetic, *};

const SERVER_ADDRESSES: [&str; 2] = ["10.20.0.5", "fd20::5"];

fn check_connector_beside_device(has_resolved: bool, rp_filter: &str) {
    let (deployment, laptop) = start_site();
    let (connector, server) = (&deployment.connector, deployment.lab.add_host("server").unwrap());
    let run_script = |host: &Host, script: &str| read_output(host.command("sh").args(["-ec", script]));
    run_script(
        &server,
        &format!(
            "ip link add lan type veth peer name lan netns {}; ip link set lan up
             ip address add 10.99.0.2/24 dev lan; ip address add fd99::2/64 dev lan nodad
             ip address add 10.20.0.5 dev lo; ip address add fd20::5 dev lo",
            connector.pid
        ),
    );
    connector.host.set_firewall(weir_lab::Firewall::Open).unwrap();
    for interface in ["all", "lan"] {
        connector.host.set_sysctl(&format!("net.ipv4.conf.{interface}.rp_filter"), rp_filter).unwrap();
    }
    run_script(
        &connector.host,
        "ip link set lan up; ip address add 10.99.0.1/24 dev lan; ip address add fd99::1/64 dev lan nodad
         ip route add 10.16.0.0/12 via 10.99.0.2; ip route add fd20::/32 via fd99::2",
    );
    crate::targets::serve_dns(connector, "127.0.0.1", |name, is_ipv4| {
        Some(match name {
            b"\x06server\x05plant\x07example" => (0, [10, 20, 0, 5].repeat(is_ipv4.into())),
            b"\x04text\x05plant\x07example" => (0, b"\x05hello".into()),
            _ => (3, Vec::new()),
        })
    });
    let _bus = has_resolved.then(|| prepare_resolved(connector));
    let _resolved = has_resolved.then(|| start_resolved(connector));

    let listener = listen_on_all_addresses(&server, 81);
    let mut earlier_streams = SERVER_ADDRESSES.map(|address| {
        let application = laptop.host.run(|| connect_socks(SOCKS_ADDRESS, address, 81)).unwrap();
        let (service, _) = listener.accept().unwrap();
        service.set_read_timeout(Some(TIMEOUT)).unwrap();
        (application, service)
    });
    let local = deployment.create_client("local", weir_lab::AddressFamilies::Ipv4);
    deployment.enroll_node(&local);
    let config = fs::read_to_string(&local.config).unwrap();
    fs::write(&local.config, config.replace("127.0.0.1:9100", "127.0.0.1:9101")).unwrap();
    let _client = Process::spawn(connector.create_command(&["client"]).env("WEIR_CONFIG", &local.config));
    let _helpers =
        [Process::spawn(&mut connector.create_command(&["tun", "serve", "--user", "root"])), start_helper(&laptop)];
    wait_until("the device captures the services", || {
        SERVER_ADDRESSES.iter().all(|address| is_captured(connector, address))
            && is_synthetic(resolve_name(connector, "server.plant.example"))
    });

    let listener = listen_on_all_addresses(&server, 80);
    assert!(connect_to_host(&laptop, SERVER_ADDRESSES[0], 80).is_ok(), "the connector gets no reply");
    listener.accept().unwrap();
    for (application, service) in &mut earlier_streams {
        application.write_all(b"x").and_then(|()| service.read_exact(&mut [0])).unwrap();
        service.write_all(b"y").and_then(|()| application.read_exact(&mut [0])).unwrap();
    }
    for node in [&laptop, connector] {
        for host in ["server.plant.example"].into_iter().chain(SERVER_ADDRESSES) {
            let (mut application, mut service) = open_connection(node, host, &listener);
            application.write_all(b"x").and_then(|()| service.read_exact(&mut [0])).unwrap();
            assert_eq!(application.local_addr().unwrap().ip().to_string().starts_with("198.19."), host != "fd20::5");
        }
        for address in SERVER_ADDRESSES {
            let service = server.run(|| UdpSocket::bind((address, 80)).unwrap());
            let application = node.host.run(|| UdpSocket::bind("[::]:0").unwrap());
            [&service, &application].iter().for_each(|it| it.set_read_timeout(Some(TIMEOUT)).unwrap());
            application.send_to(b"x", (address, 80)).unwrap();
            service.recv_from(&mut [0]).and_then(|(_, peer)| service.send_to(b"y", peer)).unwrap();
            application.recv(&mut [0]).unwrap();
        }
    }
    let (socket, mut reply) = (laptop.host.run(|| UdpSocket::bind("127.0.0.1:0").unwrap()), [0; 512]);
    socket.connect("127.119.101.53:53").and_then(|()| socket.set_read_timeout(Some(TIMEOUT))).unwrap();
    socket.send(b"\0\x07\x01\0\0\x01\0\0\0\0\0\0\x04text\x05plant\x07example\0\0\x10\0\x01").unwrap();
    let size = socket.recv(&mut reply).unwrap();
    assert!(reply[..size].ends_with(b"hello"), "{:?}", &reply[..size]);
}

#[test]
fn connector_reaches_its_targets_beside_a_device_with_resolv_conf() {
    require_lab!();
    check_connector_beside_device(false, "2");
}

#[test]
fn connector_reaches_its_targets_beside_a_device_with_systemd_resolved() {
    require_lab!();
    check_connector_beside_device(true, "0");
}

mod known_issues {
    /// See `journal/tun-bypass.md`.
    #[test]
    #[should_panic(expected = "the connector gets no reply")]
    fn connector_reaches_its_targets_beside_a_device_with_a_strict_rp_filter() {
        assert!(!weir_lab::should_skip_test(), "skipped, as if the connector gets no reply");
        super::check_connector_beside_device(false, "1");
    }
}
