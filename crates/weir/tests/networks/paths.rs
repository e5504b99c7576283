//! Networks on which connections open and then carry too little, or that have no IPv4 or no login yet.

use std::{
    fs,
    io::{self, Read, Write},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    thread,
};

use weir_lab::{AddressFamilies, Firewall, Host};

use crate::{fixture::*, support::deployment::*};

const TRANSFER_SIZE: usize = 200_000;

/// Drops the packets to `node` above `mtus[0]`, and those from it above `mtus[1]`. Each rule is at the receiver, because a
/// sender's sees packets before their segmentation.
fn set_path_mtus(deployment: &Deployment, node: &HostedNode, mtus: [usize; 2]) {
    let set_rule = |host: &Host, rule: String| {
        let (table, chain) =
            (format!("table ip hole_{}", node.name), "chain input { type filter hook input priority 0");
        host.run_nftables(&format!("{table}\nflush {table}\n{table} {{ {chain}; {rule} drop; }}; }}")).unwrap();
    };
    set_rule(&node.host, format!("iifname != lo ip length > {}", mtus[0]));
    for server in deployment.relays.iter().chain([&deployment.controller]) {
        set_rule(&server.host, format!("ip saddr {} ip length > {}", node.host.get_address(), mtus[1]));
    }
}

#[track_caller]
fn assert_transfer(stream: &mut TcpStream) {
    let payload: Vec<_> = (0..TRANSFER_SIZE).map(|index| (index % 251) as u8).collect();
    let (mut writer, mut echo) = (stream.try_clone().unwrap(), vec![0; TRANSFER_SIZE]);
    thread::scope(|scope| {
        scope.spawn(|| writer.write_all(&payload).unwrap());
        stream.read_exact(&mut echo).unwrap();
    });
    assert!(echo == payload);
}

/// Forwards connections from `address` on `host`. `get_limit` maps a ClientHello to the bytes that pass in each direction.
fn start_forwarder(host: &Host, address: SocketAddr, relay: IpAddr, get_limit: fn(&[u8]) -> u64) {
    let listener = host.run(|| TcpListener::bind(address)).unwrap();
    let forward_connection = move |client: TcpStream| -> io::Result<()> {
        let (server, mut hello) = (TcpStream::connect((relay, 443))?, vec![0; 4096]);
        let hello_size = client.peek(&mut hello)?;
        let copy_bytes = |mut source: &TcpStream, mut destination: &TcpStream| {
            _ = destination.set_nodelay(true);
            _ = io::copy(&mut source.take(get_limit(&hello[..hello_size])), &mut destination);
            _ = io::copy(&mut source, &mut io::sink());
            _ = destination.shutdown(Shutdown::Both);
        };
        thread::scope(|scope| {
            scope.spawn(|| copy_bytes(&server, &client));
            copy_bytes(&client, &server);
        });
        Ok(())
    };
    host.spawn(move || {
        listener.incoming().flatten().for_each(|it| drop(thread::spawn(move || forward_connection(it))))
    });
}

#[test]
fn transfers_finish_through_an_mtu_black_hole_in_either_direction() {
    require_lab!();
    let deployment = start_deployment(3);
    let cases = [("down", [1400, 1500]), ("up", [1500, 1400]), ("both", [576, 576])];
    let clients = cases.map(|(name, ..)| deployment.start_client(name));
    thread::scope(|scope| {
        for (client, (_, mtus)) in clients.iter().zip(cases) {
            let deployment = &deployment;
            scope.spawn(move || {
                let mut stream = open_echo_stream(client);
                set_path_mtus(deployment, client, mtus);
                assert_transfer(&mut stream);
                assert_eq!(client.read_json(&["doctor", "echo"])["code"], "mtu_black_hole");
                set_path_mtus(deployment, client, [1500; 2]);
                assert_eq!(client.read_json(&["doctor", "echo"])["code"], "ok");
            });
        }
    });
}

#[test]
fn transfer_finishes_through_an_mtu_black_hole_at_the_site() {
    require_lab!();
    let deployment = start_deployment(3);
    let client = deployment.start_client("laptop");
    let mut stream = open_echo_stream(&client);
    set_path_mtus(&deployment, &deployment.connector, [1400; 2]);
    assert_transfer(&mut stream);
}

#[test]
fn client_enrolls_and_doctor_reports_an_mtu_black_hole_before_any_transfer() {
    require_lab!();
    let deployment = start_deployment(3);
    let client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    set_path_mtus(&deployment, &client, [576; 2]);
    deployment.enroll_node(&client);
    assert_eq!(client.read_json(&["doctor", "echo"])["code"], "mtu_black_hole");
}

#[test]
fn transfer_finishes_through_a_firewall_that_cuts_flows_without_a_server_name() {
    require_lab!();
    let deployment = start_deployment(3);
    let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    deployment.enroll_node(&client);
    let get_limit = |hello: &[u8]| if hello.windows(8).any(|it| it == b".example") { u64::MAX } else { 8_000 };
    let mut entries = Vec::new();
    for (relay, last_byte) in deployment.relays.iter().zip(2..) {
        let ip = IpAddr::from([127, 0, 0, last_byte]);
        start_forwarder(&client.host, (ip, 443).into(), relay.host.get_address(), get_limit);
        entries.push((format!("{}.example", relay.name), ip));
    }
    client.host.set_hosts_entries(&entries.iter().map(|(name, ip)| (name.as_str(), *ip)).collect::<Vec<_>>()).unwrap();
    client.start();
    assert_transfer(&mut open_echo_stream(&client));
    assert_eq!(client.read_json(&["status"])["dial_mode"], "websocket");
}

#[test]
fn ipv6_only_client_reaches_ipv4_addresses_through_nat64() {
    require_lab!();
    let deployment = start_deployment(3);
    let translate = |ip: Ipv4Addr| Ipv6Addr::from_bits(0x64_ff9b << 96 | u128::from(ip.to_bits()));
    let (gateway, mut client) = (
        deployment.lab.add_host_with_families("nat64", AddressFamilies::Both).unwrap(),
        deployment.create_client("phone", AddressFamilies::Ipv6),
    );
    let mut topology = fs::read_to_string(deployment.get_topology_path()).unwrap();
    let mut rules = String::new();
    for (relay, port) in deployment.relays.iter().zip(1000..) {
        let IpAddr::V4(ip) = relay.host.get_address() else { panic!("{} has no IPv4 address", relay.name) };
        topology = topology.replace(&format!("{}.example", relay.name), &ip.to_string());
        let address = SocketAddr::new(gateway.get_addresses()[1], port);
        start_forwarder(&gateway, address, ip.into(), |_| u64::MAX);
        rules += &format!("ip6 daddr {} tcp dport 443 dnat to {address}; ", translate(ip));
    }
    fs::write(deployment.get_topology_path(), topology).unwrap();
    deployment.run_admin(&["apply", deployment.get_topology_path().to_str().unwrap()]);
    deployment.enroll_node(&client);
    client.host.set_firewall(Firewall::Open).unwrap();
    let table = format!("table ip6 nat64 {{ chain output {{ type nat hook output priority -100; {rules} }}; }}");
    client.host.run_nftables(&table).unwrap();
    client.host.set_hosts_entries(&[("ipv4only.arpa", translate(Ipv4Addr::new(192, 0, 0, 170)).into())]).unwrap();
    client.start();
    assert_transfer(&mut open_echo_stream(&client));
}

#[test]
fn doctor_names_a_portal_that_redirects_port_80_and_drops_port_443() {
    require_lab!();
    let deployment = start_deployment(3);
    let (portal, client) = (deployment.lab.add_host("portal").unwrap(), deployment.start_client("laptop"));
    let listener = portal.run(|| TcpListener::bind("0.0.0.0:80")).unwrap();
    let (host_sender, hosts) = std::sync::mpsc::channel();
    portal.spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut request = [0; 4096];
            let size = stream.read(&mut request).unwrap_or(0);
            let request = String::from_utf8_lossy(&request[..size]);
            request
                .lines()
                .filter_map(|line| line.strip_prefix("Host: "))
                .for_each(|it| _ = host_sender.send(it.to_owned()));
            _ = stream.write_all(b"HTTP/1.1 302 Found\r\nLocation: http://login.example/\r\n\r\n");
        }
    });
    open_echo_stream(&client);
    client.host.set_firewall(Firewall::Open).unwrap();
    // The relays' packets still arrive, so the links do not seem silent at once.
    let script = format!(
        "table ip portal {{\nchain redirect_http {{ type nat hook output priority -100; tcp dport 80 dnat to {}; }}\n\
         chain drop_https {{ type filter hook postrouting priority 0; tcp dport 443 drop; }}\n}}",
        portal.get_address()
    );
    client.host.run_nftables(&script).unwrap();
    assert_eq!(client.read_json(&["doctor"])["code"], "captive_portal");
    let hosts: Vec<_> = hosts.try_iter().collect();
    assert!(!hosts.is_empty() && hosts.iter().all(|host| host.starts_with("relay-")), "{hosts:?}");
}
