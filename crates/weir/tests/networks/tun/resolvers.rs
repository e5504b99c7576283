//! Only Weir answers a service's name, and every other name gets the answer that it gets without the device.

use std::{
    io::{Read, Write},
    net::{TcpListener, UdpSocket},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{names::is_synthetic, *};

const OTHER_NAMES: [&str; 6] = [
    "console.weir.hotel.example",
    "www.example",
    "printer",
    "www.corp.example",
    "www.app.corp.example",
    "plant.example",
];
const SERVICE_NAMES: [&str; 3] = ["app.corp.example", "app.weir", "a.york.plant.example"];

type QueryLog = Arc<Mutex<Vec<String>>>;

/// Starts a server at each of `addresses`, whose last byte selects its behavior and is that of its answers.
fn start_name_servers(client: &HostedNode, addresses: &[&str]) -> QueryLog {
    let log = QueryLog::default();
    for address in addresses {
        let (log, index) = (log.clone(), address.parse::<std::net::Ipv4Addr>().unwrap().octets()[3]);
        crate::targets::serve_dns(client, address, move |name, is_ipv4| {
            let text = name[1..].iter().map(|&byte| if byte < b'-' { '.' } else { byte.into() });
            log.lock().unwrap().push(text.collect());
            thread::sleep(Duration::from_millis(if index == 2 { 700 } else { 0 }));
            Some(match index {
                3 => (3, Vec::new()),
                4 => (2, Vec::new()),
                5 => (5, Vec::new()),
                _ => (0, if is_ipv4 { vec![192, 0, name.len() as u8, index] } else { Vec::new() }),
            })
        });
    }
    log
}

#[track_caller]
fn assert_no_service_name(log: &QueryLog, layout: &str) {
    let is_service = |name: &&String| SERVICE_NAMES.iter().any(|it| name.starts_with(it));
    assert_eq!(log.lock().unwrap().iter().find(is_service), None, "{layout}");
}

fn resolve_other_names(client: &HostedNode) -> [Option<IpAddr>; OTHER_NAMES.len()] {
    thread::scope(|scope| {
        OTHER_NAMES.map(|name| scope.spawn(|| resolve_name(client, name))).map(|it| it.join().unwrap())
    })
}

fn read_resolv_conf(client: &HostedNode) -> Vec<u8> {
    client.host.run(|| fs::read("/etc/resolv.conf").unwrap())
}

fn write_resolv_conf(client: &HostedNode, bytes: &[u8]) {
    client.host.run(|| fs::write("/etc/resolv.conf", bytes).unwrap());
}

#[test]
fn random_resolv_conf_gives_other_names_the_same_answers() {
    require_lab!();
    let (deployment, client) = start_site();
    add_site_hosts(&deployment, &[(SERVICE_NAMES[2], "10.20.0.2")]);
    // 127.0.0.6 has no server.
    let log = start_name_servers(&client, &["127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"]);
    let mut random = StdRng::seed_from_u64(49);
    let create_layout = |index: usize| {
        let servers = (0..index % 5).map(|_| format!("nameserver 127.0.0.{}\n", random.random_range(1..=6)));
        let servers: String = servers.collect();
        let options = ["", "search hotel.example\n", "domain a.example\nsearch b.example c.example\noptions ndots:4\n"];
        [b"# r\xe9seau\n", servers.as_bytes(), options.choose(&mut random).unwrap().as_bytes()].concat()
    };
    let layouts = Vec::from_iter((0..20).map(create_layout));
    let expected = Vec::from_iter(layouts.iter().map(|layout| {
        write_resolv_conf(&client, layout);
        resolve_other_names(&client)
    }));
    let mut helper = start_helper(&client);
    for (layout, expected) in layouts.iter().zip(expected) {
        let text = String::from_utf8_lossy(layout);
        write_resolv_conf(&client, layout);
        wait_until("the helper has edited the file", || read_resolv_conf(&client).len() > layout.len());
        // The client also answers, and learns of the servers from the helper.
        wait_until(&format!("other names give {expected:?} with {text}"), || resolve_other_names(&client) == expected);
        assert_eq!(resolve_other_names(&client), expected, "{text}");
        assert!(SERVICE_NAMES.iter().all(|name| is_synthetic(resolve_name(&client, name))), "{text}");
        // It has no IPv6 address, so the resolver goes on to the search domains.
        client.create_host_command("getent").args(["hosts", SERVICE_NAMES[0], SERVICE_NAMES[1]]).output().unwrap();
        assert_no_service_name(&log, &text);
    }
    helper.send_signal(Signal::KILL);
    wait_until("the file is as it was", || Some(&read_resolv_conf(&client)) == layouts.last());
}

#[test]
fn tcp_resolver_tries_its_next_server_after_an_unreachable_one() {
    require_lab!();
    let (_deployment, client) = start_site();
    start_hotel_dns(&client);
    let (listener, upstream) =
        client.host.run(|| (TcpListener::bind("127.0.0.1:53").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap()));
    let upstream = Arc::new(Mutex::new(upstream));
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let (upstream, mut length, mut buffer) = (upstream.clone(), [0; 2], [0; 512]);
            thread::spawn(move || -> io::Result<()> {
                loop {
                    socket.read_exact(&mut length)?;
                    let query = &mut buffer[..u16::from_be_bytes(length).into()];
                    socket.read_exact(query)?;
                    let upstream = upstream.lock().unwrap();
                    upstream.send_to(query, "127.0.0.1:53")?;
                    let size = upstream.recv(&mut buffer)?;
                    socket.write_all(&[&(size as u16).to_be_bytes(), &buffer[..size]].concat())?;
                }
            });
        }
    });
    // 127.0.0.6 has no server.
    write_resolv_conf(&client, b"nameserver 127.0.0.6\nnameserver 127.0.0.1\noptions use-vc\n");
    assert_eq!(resolve_other_names(&client), OTHER_NAMES.map(|_| Some(HOTEL_ADDRESS.into())));
    let _helper = start_helper(&client);
    assert!(is_synthetic(resolve_name(&client, SERVICE_NAMES[0])));
    assert_eq!(resolve_other_names(&client), OTHER_NAMES.map(|_| Some(HOTEL_ADDRESS.into())));
}

#[test]
fn domains_of_other_links_take_no_service_and_keep_their_own_names() {
    require_lab!();
    let (deployment, client) = start_site();
    add_site_hosts(&deployment, &[(SERVICE_NAMES[2], "10.20.0.2")]);
    let _bus = prepare_resolved(&client);
    let _resolved = start_resolved(&client);
    let run_script = |script: &str| read_output(client.host.command("sh").args(["-ec", script]));
    run_script(
        "ip link add vpn0 type veth peer name vpn1; ip link set vpn1 up; ip link set vpn0 up
         ip address add 10.66.0.7/24 dev vpn0; resolvectl dns vpn0 10.66.0.7; resolvectl default-route vpn0 no",
    );
    let log = start_name_servers(&client, &["127.0.0.1", "10.66.0.7"]);
    let domains = ["example", "corp.example", ".", "plant.example", "york.plant.example", "app.corp.example", "other"];
    let expected = domains.map(|domain| {
        run_script(&format!("resolvectl domain vpn0 '~{domain}'"));
        resolve_other_names(&client)
    });
    let _helper = start_helper(&client);
    for (domain, expected) in domains.into_iter().zip(expected) {
        run_script(&format!("resolvectl domain vpn0 '~{domain}'; resolvectl revert weir0"));
        wait_until("the device has its server again", || run_script("resolvectl dns weir0").contains("198.19.0.1"));
        let is_contested = domain.contains("plant") || domain.starts_with("app");
        wait_until("the file has the helper's servers only for a contested domain", || {
            read_resolv_conf(&client).starts_with(b"# Weir") == is_contested
        });
        wait_until(&format!("other names give {expected:?} with {domain}"), || {
            resolve_other_names(&client) == expected
        });
        assert!(SERVICE_NAMES.iter().all(|name| is_synthetic(resolve_name(&client, name))), "{domain}");
        assert_no_service_name(&log, domain);
    }
}

#[test]
fn failed_lookup_of_a_service_reaches_no_other_server() {
    require_lab!();
    let (deployment, client) = start_site();
    let log = start_name_servers(&client, &["127.0.0.1", "127.0.0.7"]);
    write_resolv_conf(
        &client,
        b"nameserver 127.0.0.1\nnameserver 127.0.0.7\nsearch hotel.example\noptions timeout:1 attempts:1 rotate\n",
    );
    let _helper = start_helper(&client);
    client.pause();
    assert_eq!(resolve_name(&client, "app.corp.example"), None);
    client.send_signal(Signal::CONT);
    assert_no_service_name(&log, "a stopped client");

    deployment.relays.iter().for_each(|relay| relay.pause());
    let socket = client.host.run(|| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.connect("127.119.101.53:53").and_then(|()| socket.set_read_timeout(Some(TIMEOUT))).unwrap();
    socket.send(b"\0\x07\x01\0\0\x01\0\0\0\0\0\0\x03new\x04weir\0\0\x01\0\x01").unwrap();
    let mut reply = [0; 512];
    socket.recv(&mut reply).unwrap();
    assert_eq!(reply[3] & 15, 2, "a name that may be new gets SERVFAIL during an outage");
    assert_eq!(resolve_name(&client, "new.weir.hotel.example."), None);
    assert!(!log.lock().unwrap().iter().any(|name| name.starts_with("new.weir")));
}

#[test]
fn idle_helper_serves_a_copy_of_the_file_and_removes_its_lines_from_a_restored_one() {
    require_lab!();
    let (_deployment, client) = start_site();
    start_hotel_dns(&client);
    let (original, _helper) = (read_resolv_conf(&client), start_helper(&client));
    let copy = read_resolv_conf(&client);
    client.kill();
    wait_until("the file is as it was", || read_resolv_conf(&client) == original);
    fs::write(client.directory().join("copy"), &copy).unwrap();
    let script = "mount -t tmpfs tmpfs /etc; cp copy /etc/resolv.conf; getent ahosts www.example";
    let output = read_output(client.create_host_command("unshare").args(["--mount", "sh", "-ec", script]));
    assert!(output.starts_with("192.0.2.80"), "{output}");
    write_resolv_conf(&client, &copy);
    wait_until("the copy has no line of the helper", || read_resolv_conf(&client) == original);
}

#[test]
fn large_answer_is_truncated_only_if_weir_has_the_tcp_port() {
    require_lab!();
    let (deployment, client) = start_site();
    crate::targets::serve_dns(&deployment.connector, "127.0.0.1", |_, _| {
        Some((0, [&[254][..], &[b'x'; 254]].concat()))
    });
    let labels = [[&[58][..], &[b'a'; 58]].concat().repeat(4), b"\x05plant\x07example\0".into()].concat();
    let query = [b"\0\x07\x01\0\0\x01\0\0\0\0\0\0", &labels[..], b"\0\x10\0\x01"].concat();
    // The flag of truncation, and the response code.
    for (has_other_server, expected) in [(false, (2, 0)), (true, (0, 2))] {
        let _listener = has_other_server.then(|| listen_on_all_addresses(&client.host, 53));
        let (helper, mut reply) = (start_helper(&client), [0; 512]);
        let socket = client.host.run(|| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        socket.connect("127.119.101.53:53").and_then(|()| socket.set_read_timeout(Some(TIMEOUT))).unwrap();
        socket.send(&query).and_then(|_| socket.recv(&mut reply)).unwrap();
        assert_eq!((reply[2] & 2, reply[3] & 15), expected);
        drop(helper);
        wait_until("the client has no device", || client.read_metric("weir_client_tun_active") == 0.0);
    }
}

#[test]
fn resolved_that_reads_resolv_conf_gets_no_query_back() {
    require_lab!();
    let (_deployment, client) = start_site();
    let _bus = prepare_resolved(&client);
    let settings = "[Resolve]\nFallbackDNS=\nLLMNR=no\nMulticastDNS=no\nCache=no\n";
    client.host.run(|| fs::write("/run/systemd/resolved.conf.d/lab.conf", settings).unwrap());
    write_resolv_conf(&client, b"nameserver 127.0.0.53\nnameserver 127.0.0.7\n");
    let (_resolved, _log) = (start_resolved(&client), start_name_servers(&client, &["127.0.0.7"]));
    let _helper = start_helper(&client);
    // Now a loop has no other way out.
    client.host.run_nftables("insert rule inet lab_firewall output ip daddr 127.119.101.55 drop").unwrap();
    client.host.run_nftables("insert rule inet lab_firewall output ip daddr 127.0.0.7 meta skuid != 0 drop").unwrap();
    assert_eq!(resolve_name(&client, "www.example"), Some([192, 0, 12, 7].into()));
}

#[test]
fn systemd_resolved_caches_no_forwarded_answer_beyond_a_new_service_or_a_move() {
    require_lab!();
    let (deployment, client) = start_site();
    let run_script = |script: &str| read_output(client.host.command("sh").args(["-ec", script]));
    let (socket, last_byte) =
        (client.host.run(|| std::net::UdpSocket::bind("127.0.0.1:53").unwrap()), Arc::new(Mutex::new(1)));
    let answer = last_byte.clone();
    // Its addresses have a TTL of 18 hours.
    thread::spawn(move || {
        let mut query = [0; 512];
        while let Ok((_, peer)) = socket.recv_from(&mut query) {
            let end = 17 + query[12..].iter().position(|&byte| byte == 0).unwrap();
            let record = [0xc0, 12, 0, 1, 0, 1, 0, 1, 0, 0, 0, 4, 192, 0, 2, *answer.lock().unwrap()];
            let count = u8::from(query[end - 3] == 1);
            let header = [0x81, 0x80, 0, 1, 0, count, 0, 0, 0, 0];
            _ = socket
                .send_to(&[&query[..2], &header, &query[12..end], &record[..16 * usize::from(count)]].concat(), peer);
        }
    });
    let _bus = prepare_resolved(&client);
    run_script("sed -i s/Cache=no/Cache=yes/ /run/systemd/resolved.conf.d/lab.conf");
    let (_resolved, _helper) = (start_resolved(&client), start_helper(&client));
    for name in ["db.corp.example", "www.corp.example"] {
        assert_eq!(resolve_name(&client, name), Some([192, 0, 2, 1].into()));
    }
    add_services(&deployment, "[[service]]\nname = 'db'\nsite = 'site'\nport = 1\nhosts = ['db.corp.example']\n");
    wait_until("the new name is captured", || is_synthetic(resolve_name(&client, "db.corp.example")));
    assert_eq!(resolve_name(&client, "www.corp.example"), Some([192, 0, 2, 1].into()));
    *last_byte.lock().unwrap() = 2;
    run_script("ip route add 172.31.0.0/16 via 172.30.0.1 dev wan onlink");
    wait_until("the new network answers", || resolve_name(&client, "www.corp.example") == Some([192, 0, 2, 2].into()));
}

mod known_issues {
    use super::*;

    /// The helper's addresses are on the loopback interface of its own network namespace.
    #[test]
    #[should_panic(expected = "the other namespace resolves no name")]
    fn another_network_namespace_resolves_names_with_the_edited_file() {
        assert!(!weir_lab::should_skip_test(), "skipped, as if the other namespace resolves no name");
        let (deployment, client) = start_site();
        let other = deployment.create_client("other", weir_lab::AddressFamilies::Ipv4);
        start_hotel_dns(&other);
        assert!(resolve_name(&other, "www.example").is_some());
        let _helper = start_helper(&client);
        write_resolv_conf(&other, &read_resolv_conf(&client));
        assert!(resolve_name(&other, "www.example").is_some(), "the other namespace resolves no name");
    }

    /// See `journal/bugs/laptop-6.md`.
    #[test]
    #[should_panic(expected = "another link has answered")]
    fn program_that_asks_systemd_resolved_itself_gets_the_device_despite_a_closer_domain() {
        assert!(!weir_lab::should_skip_test(), "skipped, as if another link has answered");
        let (_deployment, client) = start_site();
        start_hotel_dns(&client);
        let _bus = prepare_resolved(&client);
        let run_script = |script: &str| read_output(client.host.command("sh").args(["-ec", script]));
        run_script("echo Domains=~york.plant.example >> /run/systemd/resolved.conf.d/lab.conf");
        let (_resolved, _helper) = (start_resolved(&client), start_helper(&client));
        let output = run_script("resolvectl query -4 a.york.plant.example");
        assert!(!output.contains("192.0.2.80"), "another link has answered");
    }

    /// c-ares uses every server of the file, and one on loopback turns the query filter off. See `journal/bugs/laptop-7.md`.
    #[test]
    #[should_panic(expected = "the file's own server has answered")]
    fn resolver_with_more_than_three_servers_gets_no_answer_while_the_client_is_stopped() {
        assert!(!weir_lab::should_skip_test(), "skipped, as if the file's own server has answered");
        let (_deployment, client) = start_site();
        start_hotel_dns(&client);
        let _helper = start_helper(&client);
        client.pause();
        let text = String::from_utf8(read_resolv_conf(&client)).unwrap();
        for server in text.lines().filter_map(|line| line.strip_prefix("nameserver ")) {
            let socket = client.host.run(|| std::net::UdpSocket::bind("0.0.0.0:0").unwrap());
            socket.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
            let query = b"\0\x07\x01\0\0\x01\0\0\0\0\0\0\x03app\x04corp\x07example\0\0\x01\0\x01";
            let result = socket.send_to(query, (server, 53)).and_then(|_| socket.recv(&mut [0; 512]));
            assert!(result.is_err(), "the file's own server has answered");
        }
    }

    /// A forwarder that reads the file, as dnsmasq does, finds the helper first. See `journal/bugs/clients-12.md`.
    #[test]
    #[should_panic(expected = "the forwarder's query has returned to it")]
    fn local_forwarder_gets_no_query_back() {
        assert!(!weir_lab::should_skip_test(), "skipped, as if the forwarder's query has returned to it");
        let (_deployment, client) = start_site();
        write_resolv_conf(&client, b"nameserver 127.0.0.1\nnameserver 127.0.0.7\n");
        let (_log, _helper) = (start_name_servers(&client, &["127.0.0.7"]), start_helper(&client));
        let forwarder = client.host.run(|| std::net::UdpSocket::bind("127.0.0.1:53").unwrap());
        forwarder.set_read_timeout(Some(TIMEOUT)).unwrap();
        let query = b"\0\x07\x01\0\0\x01\0\0\0\0\0\0\x03www\x07example\0\0\x01\0\x01";
        forwarder.send_to(query, "127.119.101.53:53").unwrap();
        let mut message = [0; 512];
        forwarder.recv(&mut message).unwrap();
        assert!(message[2] & 0x80 != 0, "the forwarder's query has returned to it");
    }

    /// The C library uses only the copy's first three servers, which are the helper's.
    #[test]
    #[should_panic(expected = "the copy resolves no name")]
    fn copy_of_resolv_conf_works_after_the_helper_has_ended() {
        assert!(!weir_lab::should_skip_test(), "skipped, as if the copy resolves no name");
        let (_deployment, client) = start_site();
        start_hotel_dns(&client);
        let mut helper = start_helper(&client);
        let copy = read_resolv_conf(&client);
        helper.send_signal(Signal::TERM);
        helper.0.wait().unwrap();
        write_resolv_conf(&client, &copy);
        assert!(resolve_name(&client, "www.example").is_some(), "the copy resolves no name");
    }
}
