//! A service's packets leave by the device or are refused, whatever other programs do to links, routes and rules.

use std::{
    io::{Read, Write},
    net::UdpSocket,
    thread,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

const HOSTS: [&str; 3] = ["app.corp.example", "10.20.0.2", "fd20::1"];
const ROUND_COUNT: usize = 24;

fn run_script(client: &HostedNode, script: &str) -> String {
    read_output(client.host.command("sh").args(["-ec", script]))
}

/// Drops and counts each packet for a service's port that would leave by another link than the device.
fn count_leaks(client: &HostedNode) {
    let rules = "table inet leaks { chain output { type filter hook output priority -100;
        oifname != { weir0, lo } meta l4proto { tcp, udp } th dport 80 counter drop; }; }";
    client.host.run_nftables(rules).unwrap();
}

#[track_caller]
fn assert_no_leak(client: &HostedNode, history: &[String]) {
    let rules = run_script(client, "nft list table inet leaks");
    assert!(rules.contains("packets 0 "), "{rules} after {history:#?}");
}

/// Waits until the helper's rules are the first, with the last priority that allows that.
fn wait_for_rule_order(client: &HostedNode) {
    wait_until("the helper's rules are directly before the others", || {
        ["-4", "-6"].iter().all(|family| {
            let rules = run_script(client, &format!("ip {family} rule"));
            let (own, others): (Vec<_>, Vec<_>) = rules.lines().skip(1).partition(|it| it.contains("lookup 3056"));
            let parse_priority = |line: &str| line.split(':').next().unwrap().parse::<u32>().unwrap();
            !own.is_empty() && own.iter().all(|line| parse_priority(line) + 1 == parse_priority(others[0]))
        })
    });
}

fn start_echo_servers(host: &Host) {
    let listener = listen_on_all_addresses(host, 80);
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            thread::spawn(move || io::copy(&mut &stream, &mut &stream));
        }
    });
    for address in ["10.20.0.1", "10.20.0.2", "fd20::1"] {
        let (socket, mut buffer) = (host.run(|| UdpSocket::bind((address, 80)).unwrap()), [0; 64]);
        thread::spawn(move || {
            while let Ok((size, peer)) = socket.recv_from(&mut buffer) {
                let _ = socket.send_to(&buffer[..size], peer);
            }
        });
    }
}

/// A TCP connection, a connected UDP socket and an unconnected one, all to `address`.
struct Sockets {
    address: SocketAddr,
    stream: TcpStream,
    datagram_sockets: [UdpSocket; 2],
}

impl Sockets {
    fn open(client: &HostedNode, host: &str) -> Self {
        let address = resolve_address(client, host, 80);
        let any = if address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" };
        let datagram_sockets = client.host.run(|| [(); 2].map(|()| UdpSocket::bind(any).unwrap()));
        datagram_sockets[0].connect(address).unwrap();
        Self { address, stream: connect_to_host(client, host, 80).unwrap(), datagram_sockets }
    }

    fn assert_echoes(&mut self, round: usize) {
        let (data, mut reply) = (round.to_be_bytes(), [0; size_of::<usize>()]);
        self.stream.write_all(&data).and_then(|()| self.stream.read_exact(&mut reply)).unwrap();
        assert_eq!(reply, data);
        for socket in &self.datagram_sockets {
            socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
            wait_until(&format!("{} returns the datagram of round {round}", self.address), || {
                let sent =
                    if socket.peer_addr().is_ok() { socket.send(&data) } else { socket.send_to(&data, self.address) };
                sent.and_then(|_| socket.recv(&mut reply)).is_ok() && reply == data
            });
        }
    }
}

/// Returns a script that changes the network around `address` as a DHCP client or a VPN would, and one that undoes it.
fn choose_change(random: &mut StdRng, address: IpAddr) -> (String, String) {
    let (family, max_length) = if address.is_ipv4() { ("-4", 32) } else { ("-6", 128) };
    let subnet = |length| format!("{address}/{length}");
    let length = max_length - random.random_range(0..=16);
    let prefix = match address {
        IpAddr::V4(it) => {
            format!("{}/{length}", std::net::Ipv4Addr::from(it.to_bits() >> (32 - length) << (32 - length)))
        }
        IpAddr::V6(it) => {
            format!("{}/{length}", std::net::Ipv6Addr::from(it.to_bits() >> (128 - length) << (128 - length)))
        }
    };
    let route = format!("ip {family} route VERB {prefix} dev hotel");
    let rule = format!("ip {family} rule VERB priority {} to {prefix} lookup 52", random.random_range(1..9000));
    let script = match random.random_range(0..5) {
        0 => route,
        1 => format!("ip {family} route VERB default dev hotel table 52; {rule}"),
        2 => format!("{route} table 52; {rule}"),
        3 => format!("ip {family} route VERB {} dev hotel metric 9", subnet(max_length)),
        _ => {
            let change = format!("cp /etc/resolv.conf saved; echo nameserver {address} >>/etc/resolv.conf");
            return (change.replace("saved", "/run/saved"), "cat /run/saved >/etc/resolv.conf".into());
        }
    };
    (script.replace("VERB", "add"), script.replace("VERB", "delete"))
}

#[test]
fn open_connections_and_flows_stay_on_the_device_through_random_network_changes() {
    require_lab!();
    let (deployment, client) = start_site();
    start_echo_servers(&deployment.connector.host);
    mount_empty_directory(&client.host, "/run");
    let _helper = start_helper(&client);
    run_script(&client, "ip link add hotel type veth peer name guest; ip link set hotel up; ip link set guest up");
    count_leaks(&client);
    let mut sockets = HOSTS.map(|host| Sockets::open(&client, host));
    sockets.iter_mut().for_each(|it| it.assert_echoes(0));
    // The helper learns of new flows within 0.1 s.
    thread::sleep(Duration::from_secs(2));
    let (mut random, mut history) = (StdRng::seed_from_u64(49), Vec::new());
    for round in 1..=ROUND_COUNT {
        let address = sockets.choose(&mut random).unwrap().address.ip();
        let (change, undo) = choose_change(&mut random, address);
        history.push(change.clone());
        run_script(&client, &change);
        // A rule before the helper's applies until the helper has moved its own.
        wait_for_rule_order(&client);
        for step in 0..3 {
            sockets.iter_mut().for_each(|it| it.assert_echoes(round * 10 + step));
            assert_no_leak(&client, &history);
            thread::sleep(Duration::from_millis(50));
        }
        run_script(&client, &undo);
    }
}

#[test]
fn no_route_or_rule_takes_the_pool_and_no_name_gets_a_name_servers_address() {
    require_lab!();
    let (deployment, client) = start_site();
    start_echo_servers(&deployment.connector.host);
    let _helper = start_helper(&client);
    count_leaks(&client);
    let address = resolve_name(&client, HOSTS[0]).unwrap();
    for script in [
        format!("ip route add {address} dev wan"),
        "ip route add 198.19.0.0/16 dev wan".into(),
        "ip route add 198.19.0.0/16 dev wan table 52; ip rule add priority 0 lookup 52".into(),
        "ip route add 10.0.0.0/8 dev wan table 52".into(),
        "ip route add 10.95.0.0/24 encap ip id 1 dst 10.20.0.2 dev wan".into(),
    ] {
        run_script(&client, &script);
        HOSTS[..2].iter().for_each(|host| Sockets::open(&client, host).assert_echoes(0));
        assert_no_leak(&client, &[script]);
    }
    run_script(&client, &format!("echo nameserver {address} >>/etc/resolv.conf"));
    wait_until("the name has no address", || resolve_name(&client, HOSTS[0]).is_none());
}

#[test]
fn settings_that_another_program_removes_return_and_none_outlives_the_helper() {
    require_lab!();
    let (deployment, mut client) = start_site();
    start_echo_servers(&deployment.connector.host);
    let read_settings = |client: &HostedNode| {
        let script = "for family in -4 -6; do ip $family rule; ip $family route show table all; done | grep -v fe80::";
        let mut lines: Vec<_> = run_script(client, script).lines().map(String::from).collect();
        lines.sort();
        lines
    };
    let original = read_settings(&client);
    let mut helper = start_helper(&client);
    let (mut sockets, expected) = (HOSTS.map(|host| Sockets::open(&client, host)), read_settings(&client));
    for (round, script) in [
        "ip address flush dev weir0",
        "ip link set weir0 down",
        "ip route flush dev weir0 table local type unicast; ip -6 route flush table 30565",
        "ip rule delete lookup 30565; ip -6 rule delete lookup 30565",
    ]
    .into_iter()
    .enumerate()
    {
        helper.send_signal(Signal::STOP);
        run_script(&client, script);
        helper.send_signal(Signal::CONT);
        wait_until(&format!("`{script}` is undone"), || read_settings(&client) == expected);
        sockets.iter_mut().for_each(|it| it.assert_echoes(round));
    }
    count_leaks(&client);
    client.kill();
    wait_until("the device has gone", || !is_captured(&client, "10.20.0.1"));
    assert!(sockets[0].datagram_sockets[1].send_to(b"data", sockets[0].address).is_err());
    sockets.iter().for_each(|it| assert!(it.datagram_sockets[0].send(b"data").is_err()));
    assert_no_leak(&client, &[]);
    helper.send_signal(Signal::TERM);
    wait_until("the helper has removed its settings", || read_settings(&client) == original);
    drop(helper);
    client.start();
    drop(start_helper(&client));
    read_output(&mut client.create_command(&["tun", "restore"]));
    wait_until("`restore` has removed the settings", || read_settings(&client) == original);
}

#[test]
fn connection_to_a_new_broadcast_address_is_aborted() {
    require_lab!();
    let (deployment, client) = start_site();
    add_site_hosts(&deployment, &[("c.plant.example", "10.20.0.7")]);
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    let (mut application, mut service) = open_connection(&client, "10.20.0.7", &listener);
    run_script(&client, "ip address add 10.20.0.5/29 dev wan");
    assert_eq!(application.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::ConnectionAborted);
    assert_reset(&mut service);
}

#[test]
fn rules_of_two_other_programs_keep_their_order() {
    require_lab!();
    let (_deployment, client) = start_site();
    let _helper = start_helper(&client);
    for script in ["ip rule add priority 5270 lookup 52", "ip rule delete lookup 52", "ip rule add lookup 51"] {
        run_script(&client, script);
        wait_for_rule_order(&client);
    }
    let rules = run_script(&client, "ip rule add priority 5270 lookup 52; ip rule");
    assert!(rules.find("lookup 52").unwrap() < rules.find("lookup 51").unwrap(), "{rules}");
}

#[test]
fn another_vpn_finds_its_ipv6_gateway_and_takes_no_service() {
    require_lab!();
    let (deployment, client) = start_site();
    start_echo_servers(&deployment.connector.host);
    let mut helper = start_helper(&client);
    count_leaks(&client);
    helper.send_signal(Signal::STOP);
    let script = "ip address add fd20::7:2/112 dev wan nodad; ip -6 route add default via fd20::7:1 table 52
                  ip -6 rule add priority 52 to fd00::/8 lookup 52; ip -6 route show table 52";
    let routes = run_script(&client, script);
    assert!(routes.contains("dev wan"), "{routes}");
    helper.send_signal(Signal::CONT);
    wait_for_rule_order(&client);
    Sockets::open(&client, "fd20::1").assert_echoes(0);
    assert_no_leak(&client, &[]);
}
