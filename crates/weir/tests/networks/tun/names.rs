//! Split DNS, with and without systemd-resolved.

use std::{
    net::UdpSocket,
    sync::{Arc, Mutex},
};

use super::*;

pub fn is_synthetic(address: Option<IpAddr>) -> bool {
    address.is_some_and(|address| address.to_string().starts_with("198.19."))
}

fn check_split_dns(has_resolved: bool) {
    let (deployment, mut client) = start_site();
    start_hotel_dns(&client);
    let _bus = has_resolved.then(|| prepare_resolved(&client));
    let mut resolved = has_resolved.then(|| start_resolved(&client));
    // More names than systemd-resolved accepts for one link, and a wildcard over the name of a controller.
    let hosts: Vec<_> =
        (0..1200).map(|index| format!("host-{index}.york.example")).chain(["*.lab.example".into()]).collect();
    add_services(&deployment, &format!("[[service]]\nname = 'many'\nsite = 'site'\nport = 1\nhosts = {hosts:?}\n"));
    let path = deployment.get_topology_path();
    let controllers = "controllers = ['controller.example:443', 'second.lab.example:443']\n";
    fs::write(&path, controllers.to_owned() + &fs::read_to_string(&path).unwrap()).unwrap();
    add_services(&deployment, "");
    client.read_json(&["status"]);
    let helper = start_helper(&client);

    let names = ["app.corp.example", "app.weir", "x.y.plant.example", "host-1199.york.example", "first.lab.example"];
    wait_until("the client has the new names", || is_synthetic(resolve_name(&client, names[4])));
    let addresses = names.map(|name| resolve_name(&client, name));
    assert!(addresses.into_iter().all(is_synthetic), "{addresses:?}");
    for name in ["hotel.example", "www.corp.example", "plant.example", "public.york.example", "second.lab.example"] {
        assert_eq!(resolve_name(&client, name), Some(HOTEL_ADDRESS.into()), "{name}");
    }
    assert_eq!(resolve_name(&client, "absent.weir."), None);
    let reverse = read_output(client.create_host_command("getent").args(["hosts", &addresses[2].unwrap().to_string()]));
    assert!(reverse.trim_end().ends_with(names[2]), "{reverse}");

    client.start();
    if resolved.take().is_some() {
        resolved = Some(start_resolved(&client));
    }
    client.wait_for_metric("weir_client_tun_active", 1.0);
    wait_until("the resolver asks the client", || is_synthetic(resolve_name(&client, "new.plant.example")));
    assert_eq!(names.map(|name| resolve_name(&client, name)), addresses);

    let socket = client.host.run(|| UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.send_to(b"\0\0\0\0\0\x01\0\0\0\0\0\0\xc0\x0c", "127.119.101.53:53").unwrap();
    wait_until("the malformed query is counted", || {
        client.host.run(|| client.read_metrics()).get(r#"weir_client_tun_drops_total{cause="malformed_dns"}"#)
            == Some(&1.0)
    });

    drop(helper);
    wait_until("the hotel answers every name", || resolve_name(&client, names[0]) == Some(HOTEL_ADDRESS.into()));
    drop(resolved);
}

#[test]
fn only_the_networks_names_are_captured_through_resolv_conf() {
    require_lab!();
    check_split_dns(false);
}

#[test]
fn only_the_networks_names_are_captured_through_systemd_resolved() {
    require_lab!();
    check_split_dns(true);
}

#[test]
fn stopped_client_does_not_hold_public_names() {
    require_lab!();
    let (_deployment, client) = start_site();
    start_hotel_dns(&client);
    let _helper = start_helper(&client);
    client.send_signal(Signal::STOP);
    let socket = client.host.run(|| UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.connect("127.119.101.53:53").and_then(|()| socket.set_read_timeout(Some(TIMEOUT))).unwrap();
    let send_query =
        |name: &[u8]| socket.send(&[b"\0\x07\x01\0\0\x01\0\0\0\0\0\0", name, b"\x07example\0\0\x01\0\x01"].concat());
    for name in [&b"\x05hotel"[..], b"\x03www\x04corp", b"\x05plant"].repeat(16) {
        // In all, more queries for the network's names than the server has tasks.
        (0..50).try_for_each(|_| send_query(b"\x03app\x04corp").map(drop)).unwrap();
        let mut reply = [0; 512];
        let size = send_query(name).and_then(|_| socket.recv(&mut reply)).unwrap();
        assert!(reply[12..].starts_with(name) && reply[..size].ends_with(&HOTEL_ADDRESS));
    }
    client.send_signal(Signal::CONT);
    wait_until("the client answers again", || is_synthetic(resolve_name(&client, "app.corp.example")));
}

#[test]
fn stopped_helper_holds_no_name() {
    require_lab!();
    let (_deployment, client) = start_site();
    start_hotel_dns(&client);
    let mut helper = start_helper(&client);
    helper.send_signal(Signal::STOP);
    let socket = client.host.run(|| UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.connect("127.119.101.53:53").and_then(|()| socket.set_read_timeout(Some(TIMEOUT))).unwrap();
    socket.send(b"\0\x07\x01\0\0\x01\0\0\0\0\0\0\x05hotel\x07example\0\0\x01\0\x01").unwrap();
    let mut reply = [0; 512];
    let size = socket.recv(&mut reply).unwrap();
    assert!(reply[..size].ends_with(&HOTEL_ADDRESS));
    assert!(is_synthetic(resolve_name(&client, "app.corp.example")));
}

#[test]
fn first_lookup_finds_a_new_name_beside_a_listed_one() {
    require_lab!();
    for has_resolved in [false, true] {
        let (deployment, client) = start_site();
        crate::targets::serve_dns(&client, "127.0.0.1", |_, _| Some((3, Vec::new())));
        let _bus = has_resolved.then(|| prepare_resolved(&client));
        let _resolved = has_resolved.then(|| start_resolved(&client));
        let _helper = start_helper(&client);
        add_services(&deployment, "[[service]]\nname = 'db'\nsite = 'site'\nport = 1\nhosts = ['db.corp.example']\n");
        assert!(is_synthetic(resolve_name(&client, "db.corp.example")), "has_resolved: {has_resolved}");
        assert_eq!(resolve_name(&client, "absent.corp.example"), None);
    }
}

#[test]
fn names_that_the_site_lacks_cannot_exhaust_the_pool() {
    require_lab!();
    let (deployment, client) = start_site();
    crate::targets::serve_dns(&deployment.connector, "127.0.0.1", |name, _| {
        Some(if name.starts_with(b"\x04real") { (0, vec![10, 20, 0, 2]) } else { (3, Vec::new()) })
    });
    let _helper =
        Process::spawn(&mut client.create_command(&["tun", "serve", "--user", "0", "--pool", "198.19.0.0/24"]));
    client.wait_for_metric("weir_client_tun_active", 1.0);
    let names = (0..300).map(|index| format!("made-up-{index}.plant.example."));
    let output = client.create_host_command("getent").arg("ahosts").args(names).output().unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap().matches("STREAM").count(), 62);
    assert!(["real.plant.example", "app.corp.example"].iter().all(|name| is_synthetic(resolve_name(&client, name))));
}

#[test]
fn wildcard_over_a_search_domain_takes_only_the_names_that_its_site_resolves() {
    require_lab!();
    let (deployment, client) = start_site();
    crate::targets::serve_dns(&deployment.connector, "127.0.0.1", |name, _| {
        Some((if name.starts_with(b"\x03nas") { 2 } else { 3 }, Vec::new()))
    });
    start_hotel_dns(&client);
    let settings = "nameserver 127.0.0.1\nsearch plant.example home.example\noptions ndots:5\n";
    client.host.run(|| fs::write("/etc/resolv.conf", settings).unwrap());
    let _helper = start_helper(&client);
    // The site's hosts file has an IPv4 address for `a`, and an IPv6 address for `b`.
    for name in ["a", "b", "b.plant.example", "app.corp.example"] {
        assert!(is_synthetic(resolve_name(&client, name)), "{name}");
    }
    for name in ["printer", "nas", "www.example.org"] {
        assert_eq!(resolve_name(&client, name), Some(HOTEL_ADDRESS.into()), "{name}");
    }
}

/// Nothing here makes the client ask for the directory: the hotel answers the name, and no packet reaches the device.
#[test]
fn idle_client_captures_each_new_name_and_subnet_and_a_granted_one() {
    require_lab!();
    let (deployment, client) = start_site();
    start_hotel_dns(&client);
    let _helper = start_helper(&client);
    for index in 1..=3 {
        let hosts = format!("['db.new-{index}.example', '10.3{index}.0.0/16']");
        add_services(
            &deployment,
            &format!("[[service]]\nname = 'db{index}'\nsite = 'site'\nport = 1\nhosts = {hosts}\n"),
        );
        wait_until("the new subnet is captured", || is_captured(&client, &format!("10.3{index}.0.1")));
        assert!(is_synthetic(resolve_name(&client, &format!("db.new-{index}.example"))));
    }
    for (groups, is_granted) in [("--none", false), ("field", true)] {
        deployment.run_admin(&["set-groups", "laptop", groups]);
        wait_until("the subnet follows the groups", || is_captured(&client, "10.31.0.1") == is_granted);
    }
}

#[test]
fn no_record_of_a_service_and_no_reverse_name_of_a_captured_address_reaches_the_access_network() {
    require_lab!();
    for has_resolved in [false, true] {
        let (_deployment, client) = start_site();
        let queries = Arc::new(Mutex::new(Vec::new()));
        let log = queries.clone();
        crate::targets::serve_dns(&client, "127.0.0.1", move |name, _| {
            log.lock().unwrap().push(name.to_vec());
            Some((3, Vec::new()))
        });
        read_output(client.host.command("ip").args(["route", "add", "10.20.7.0/24", "dev", "wan"]));
        let _bus = has_resolved.then(|| prepare_resolved(&client));
        let _resolved = has_resolved.then(|| start_resolved(&client));
        let _helper = start_helper(&client);
        let socket = client.host.run(|| UdpSocket::bind("127.0.0.1:0").unwrap());
        socket.connect(if has_resolved { "127.0.0.53:53" } else { "127.119.101.53:53" }).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let ipv6_name = |third_label| format!("1.{}{third_label}.0.0.0.0.0.0.0.0.0.2.d.f.ip6.arpa", "0.".repeat(18));
        // The types are URI, HTTPS, A and PTR.
        for (name, record_type, is_forwarded) in [
            ("_kerberos.app.corp.example", 256u16, false),
            ("_8443._https.app.corp.example", 65, false),
            ("_kerberos.app.corp.example", 1, false),
            ("_kerberos.www.corp.example", 256, true),
            ("My Printer._ipp._tcp.a.plant.example", 33, false),
            ("My Printer.plant.example", 1, false),
            ("9.0.20.10.in-addr.arpa", 12, false),
            ("9.7.20.10.in-addr.arpa", 12, true),
            (&ipv6_name(0), 12, false),
            (&ipv6_name(1), 12, true),
        ] {
            let labels = name.split('.').flat_map(|label| [label.len() as u8].into_iter().chain(label.bytes()));
            let (labels, mut reply) = (Vec::from_iter(labels), [0; 512]);
            let header = b"\0\x07\x01\0\0\x01\0\0\0\0\0\0";
            socket.send(&[header, &labels[..], &[0], &record_type.to_be_bytes(), &[0, 1]].concat()).unwrap();
            socket.recv(&mut reply).unwrap();
            let result = (queries.lock().unwrap().contains(&labels), reply[7]);
            assert_eq!(result, (is_forwarded, 0), "{name}, has_resolved: {has_resolved}");
        }
    }
}

#[test]
fn name_without_a_dot_is_captured_with_systemd_resolved() {
    require_lab!();
    let (deployment, client) = start_site();
    start_hotel_dns(&client);
    let _bus = prepare_resolved(&client);
    client.host.run(|| fs::write("/etc/resolv.conf", "nameserver 127.0.0.53\nsearch hotel.example\n").unwrap());
    let (_resolved, _helper) = (start_resolved(&client), start_helper(&client));
    add_services(&deployment, "[[service]]\nname = 'web'\nsite = 'site'\nport = 80\nhosts = ['intranet']\n");
    wait_until("the name is captured", || is_synthetic(resolve_name(&client, "intranet")));
    assert_eq!(resolve_name(&client, "printer"), Some(HOTEL_ADDRESS.into()));
}

#[test]
fn name_that_its_site_cannot_confirm_fails_for_both_address_families() {
    require_lab!();
    let (deployment, client) = start_site();
    client.host.run(|| fs::write("/etc/resolv.conf", "nameserver 127.0.0.1\nsearch plant.example\n").unwrap());
    let _helper = start_helper(&client);
    let socket = client.host.run(|| UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.connect("127.119.101.53:53").and_then(|()| socket.set_read_timeout(Some(TIMEOUT))).unwrap();
    let query_codes = || {
        for record_type in [1, 28] {
            let question = [&b"\x01a\x05plant\x07example\0\0"[..], &[record_type, 0, 1]].concat();
            socket.send(&[&b"\0\x07\x01\0\0\x01\0\0\0\0\0\0"[..], &question].concat()).unwrap();
        }
        [[0; 512]; 2].map(|mut reply| socket.recv(&mut reply).map(|_| reply[3] & 15).unwrap())
    };
    deployment.connector.pause();
    assert_eq!(query_codes(), [2, 2]);
    deployment.connector.send_signal(Signal::CONT);
    wait_until("the site confirms the name", || query_codes() == [0, 0]);
}

#[test]
fn new_names_resolve_after_the_disk_has_filled() {
    require_lab!();
    let (_deployment, client) = start_site();
    let script = "mkdir disk; mount -t tmpfs -o size=1m tmpfs disk; ln -s ../disk/addresses state/tun-addresses";
    read_output(client.create_host_command("sh").args(["-ec", script]));
    let _helper = start_helper(&client);
    let error = read_error(client.create_host_command("cp").env("LC_ALL", "C").args(["/dev/zero", "disk/filler"]));
    assert!(error.contains("No space left"), "{error}");
    // Together they exceed one block of the file.
    let names = (0..60).map(|index| format!("{index:060}.plant.example"));
    for name in names.chain(["app.weir".into(), "app.corp.example".into()]) {
        assert!(is_synthetic(resolve_name(&client, &name)), "{name}");
    }
    assert!(read_output(client.create_host_command("cat").arg("disk/addresses")).ends_with(" app.corp.example;"));
}

/// Open limit: no space can be reserved, and an address that is not saved could later mean another name.
#[test]
fn new_name_fails_if_the_disk_was_full_before_the_first_start() {
    require_lab!();
    let (_deployment, client) = start_site();
    let script = "mkdir disk; mount -t tmpfs -o size=1m tmpfs disk; ln -s ../disk/addresses state/tun-addresses
                  cp /dev/zero disk/filler || true";
    read_output(client.create_host_command("sh").args(["-ec", script]));
    let _helper = start_helper(&client);
    assert_eq!(resolve_name(&client, "app.weir"), None);
    read_output(client.create_host_command("rm").arg("disk/filler"));
    assert!(is_synthetic(resolve_name(&client, "app.weir")));
}
