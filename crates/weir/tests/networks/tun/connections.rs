//! TCP through the device.

use std::{
    io::{ErrorKind, Read, Write},
    net::Shutdown,
    os::unix::process::CommandExt,
    thread,
};

use rustix::net::{AddressFamily, SocketType};

use super::*;

const OTHER_USER_ID: u32 = 65_534;

#[test]
fn names_and_addresses_carry_data_half_closes_and_resets() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    let payload = fs::read(create_payload(deployment.directory(), 4 << 20)).unwrap();
    for (host, expected) in [
        ("app.corp.example", "10.20.0.1"),
        ("App.weir", "10.20.0.1"),
        ("a.plant.example", "10.20.0.2"),
        ("b.plant.example", "fd20::1"),
        ("10.20.0.2", "10.20.0.2"),
        ("fd20::1", "fd20::1"),
    ] {
        let (application, service) = open_connection(&client, host, &listener);
        assert_eq!(service.local_addr().unwrap().ip().to_canonical().to_string(), expected);
        for (mut sender, mut receiver) in [(&application, &service), (&service, &application)] {
            let mut received = Vec::new();
            thread::scope(|scope| {
                scope.spawn(|| sender.write_all(&payload).and_then(|()| sender.shutdown(Shutdown::Write)).unwrap());
                receiver.read_to_end(&mut received).unwrap();
            });
            assert!(received == payload, "{host}");
        }
        for is_service_first in [false, true] {
            let mut ends = <[_; 2]>::from(open_connection(&client, host, &listener));
            ends.rotate_left(is_service_first.into());
            let [sender, mut receiver] = ends;
            weir_transport::platform::disconnect_socket((&sender).into()).unwrap();
            assert_reset(&mut receiver);
        }
    }
}

#[test]
fn handshake_completes_only_once_the_service_has_accepted() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, site) = (start_helper(&client), &deployment.connector.host);
    for (host, port) in
        [("app.corp.example", 80), ("app.corp.example", 82), ("absent.plant.example", 80), ("198.19.0.7", 80)]
    {
        assert_eq!(connect_to_host(&client, host, port).unwrap_err().kind(), ErrorKind::ConnectionRefused, "{host}");
    }
    let listener = listen_on_all_addresses(site, 80);
    site.run_nftables("insert rule inet lab_firewall input tcp dport 80 counter drop").unwrap();
    thread::scope(|scope| {
        let connect = scope.spawn(|| connect_to_host(&client, "app.corp.example", 80).unwrap());
        wait_until("the connector has repeated its SYN", || {
            let rules = read_output(site.command("nft").args(["list", "ruleset"]));
            !rules.contains("packets 0 ") && !rules.contains("packets 1 ")
        });
        assert!(!connect.is_finished());
        site.set_firewall(weir_lab::Firewall::Open).unwrap();
        listener.accept().unwrap().0.write_all(b"greeting").unwrap();
        assert_eq!(io::read_to_string(connect.join().unwrap()).unwrap(), "greeting");
    });
}

/// The service closes first, so that the client's own socket of each connection enters TIME-WAIT.
#[test]
fn source_port_may_be_privileged_and_reused_at_once() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    let address = resolve_address(&client, "app.corp.example", 80);
    thread::spawn(move || listener.incoming().flatten().for_each(|mut stream| drop(stream.write_all(b"reply"))));
    for port in [700, 1724, 40_000].repeat(5) {
        let connect = || {
            let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
            rustix::net::sockopt::set_socket_reuseaddr(&socket, true).unwrap();
            rustix::net::bind(&socket, &SocketAddr::from(([0; 4], port))).unwrap();
            match rustix::net::connect(&socket, &address) {
                // The previous socket has not closed yet.
                Err(rustix::io::Errno::ADDRNOTAVAIL) => None,
                result => Some(result.map(|()| TcpStream::from(socket)).unwrap()),
            }
        };
        let stream = client.host.run(|| wait_for_value("the port is free", connect));
        assert_eq!(io::read_to_string(stream).unwrap(), "reply");
    }
}

/// Connects from `port`, as soon as the previous socket with these addresses has closed.
fn connect_from_port(client: &HostedNode, port: u16, address: SocketAddr) -> TcpStream {
    let connect = || {
        let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        rustix::net::sockopt::set_socket_reuseaddr(&socket, true).unwrap();
        rustix::net::bind(&socket, &SocketAddr::from(([0; 4], port))).unwrap();
        match rustix::net::connect(&socket, &address) {
            Err(rustix::io::Errno::ADDRNOTAVAIL) => None,
            result => Some(result.map(|()| TcpStream::from(socket)).unwrap()),
        }
    };
    client.host.run(|| wait_for_value("the port is free", connect))
}

#[test]
fn privileged_source_port_works_beside_listeners_on_its_mirror_ports() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    let (address, mut local_listeners) = (resolve_address(&client, "app.corp.example", 80), Vec::new());
    for index in 1..4 {
        local_listeners.push(listen_on_all_addresses(&client.host, 859 + 1024 * index));
        let mut application = connect_from_port(&client, 859, address);
        application.write_all(b"request").unwrap();
        let (mut service, mut request) = (listener.accept().unwrap().0, [0; 7]);
        service.read_exact(&mut request).and_then(|()| service.write_all(&request)).unwrap();
        drop(service);
        assert_eq!(io::read_to_string(application).unwrap(), "request");
    }
}

#[test]
fn privileged_source_port_returns_to_a_mirror_port_that_an_earlier_connection_holds() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    let (address, mut services) = (resolve_address(&client, "app.corp.example", 80), Vec::new());
    for index in [1, 2, 1, 2] {
        let _local_listener = listen_on_all_addresses(&client.host, 859 + 1024 * index);
        let started_at = std::time::Instant::now();
        connect_from_port(&client, 859, address).write_all(b"request").unwrap();
        assert!(started_at.elapsed().as_secs() < 12, "connection {}: {:?}", services.len(), started_at.elapsed());
        services.push(listener.accept().unwrap().0);
        assert_eq!(io::read_to_string(services.last().unwrap()).unwrap(), "request");
    }
}

#[test]
fn source_port_of_a_connection_that_its_service_keeps_open_is_reused_before_the_next_probe() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    let (address, mut services) = (resolve_address(&client, "app.corp.example", 80), Vec::new());
    for port in [700, 700, 23_000, 23_000, 23_000] {
        let started_at = std::time::Instant::now();
        connect_from_port(&client, port, address).write_all(b"request").unwrap();
        // The mirror's keepalive probe would end the earlier connection after 20 s.
        assert!(started_at.elapsed().as_secs() < 12, "port {port}: {:?}", started_at.elapsed());
        services.push(listener.accept().unwrap().0);
        assert_eq!(io::read_to_string(services.last().unwrap()).unwrap(), "request");
    }
}

#[test]
fn connections_use_no_more_ephemeral_ports_than_plain_tcp() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, site) = (start_helper(&client), &deployment.connector.host);
    let [listener, other_listener] = [80, 81].map(|port| listen_on_all_addresses(site, port));
    client.host.run(|| fs::write("/proc/sys/net/ipv4/ip_local_port_range", "20000 20099").unwrap());
    // The side that closes first keeps its port, which here is the service's.
    for _ in 0..300 {
        let (application, service) = open_connection(&client, "10.20.0.1", &listener);
        drop(service);
        assert_eq!(io::read_to_string(application).unwrap(), "");
    }
    // Each destination has the whole range.
    let destinations = [("10.20.0.2", &listener), ("10.20.0.2", &other_listener), ("fd20::1", &listener)];
    let open_connections = |(host, listener)| [(); 60].map(|()| open_connection(&client, host, listener));
    let _connections = destinations.map(open_connections);
}

#[test]
fn end_of_the_client_or_the_helper_resets_connections_and_frees_routes_and_dns() {
    require_lab!();
    let (deployment, mut client) = start_site();
    let listener = listen_on_all_addresses(&deployment.connector.host, 80);
    start_hotel_dns(&client);
    let read_resolv_conf = |client: &HostedNode| client.host.run(|| fs::read_to_string("/etc/resolv.conf").unwrap());
    let original = read_resolv_conf(&client);
    for (is_helper, signal) in
        [(false, Signal::KILL), (true, Signal::KILL), (true, Signal::TERM), (false, Signal::TERM)]
    {
        let mut helper = start_helper(&client);
        let mut connections = ["app.corp.example", "fd20::1"].map(|host| open_connection(&client, host, &listener));
        if is_helper {
            helper.send_signal(signal)
        } else {
            client.send_signal(signal)
        }
        connections.iter_mut().for_each(|(application, _)| assert_reset(application));
        wait_until("the device has gone", || !is_captured(&client, "10.20.0.1"));
        for name in ["hotel.example", "app.corp.example"] {
            assert_eq!(resolve_name(&client, name), Some(HOTEL_ADDRESS.into()), "{name}");
        }
        if (is_helper, signal) == (true, Signal::KILL) {
            read_output(&mut client.create_command(&["tun", "restore"]));
        }
        wait_until("resolv.conf is as it was", || read_resolv_conf(&client) == original);
        drop(helper);
        if !is_helper {
            client.wait_for_exit();
            client.start();
        }
        connections.iter_mut().for_each(|(_, service)| assert_reset(service));
        wait_until("the client has no device", || client.read_metric("weir_client_tun_active") == 0.0);
    }
}

#[test]
fn idle_connections_end_after_the_helper_and_the_client_are_both_killed() {
    require_lab!();
    let (deployment, mut client) = start_site();
    let listener = listen_on_all_addresses(&deployment.connector.host, 80);
    for arguments in [&["tun", "restore"][..], &["tun", "serve", "--user", "root"]] {
        let mut helper = start_helper(&client);
        let connections = ["app.corp.example", "fd20::1"].map(|host| open_connection(&client, host, &listener));
        client.pause();
        helper.send_signal(Signal::KILL);
        drop(helper);
        client.kill();
        wait_until("the device has gone", || !is_captured(&client, "10.20.0.1"));
        let command = Process::spawn(&mut client.create_command(arguments));
        for (mut application, _) in connections {
            application.set_read_timeout(Some(TIMEOUT)).unwrap();
            assert_eq!(application.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::ConnectionAborted);
        }
        drop(command);
        client.start();
    }
}

#[test]
fn connect_completes_after_a_lost_syn_ack() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    let rules = "table ip loss { chain input { type filter hook prerouting priority -400;
        iifname weir0 ip daddr 198.19.0.1 tcp flags & (syn | ack) == syn | ack numgen inc mod 2 == 0 drop; }; }";
    client.host.run_nftables(rules).unwrap();
    for greeting in ["", "greeting"] {
        thread::scope(|scope| {
            let connect = scope.spawn(|| connect_to_host(&client, "10.20.0.1", 80).unwrap());
            let (mut service, _) = listener.accept().unwrap();
            service.write_all(greeting.as_bytes()).unwrap();
            let application = connect.join().unwrap();
            drop(service);
            assert_eq!(io::read_to_string(application).unwrap(), greeting);
        });
    }
    assert_eq!(deployment.connector.wait_for_events("stream_opened", 2).len(), 2);
}

#[test]
fn no_socket_waits_for_a_device_that_has_gone() {
    require_lab!();
    let (deployment, client) = start_site();
    let site = &deployment.connector.host;
    let listener = listen_on_all_addresses(site, 80);
    site.run_nftables("insert rule inet lab_firewall input tcp dport 81 counter drop").unwrap();
    let mut helper = start_helper(&client);
    thread::scope(|scope| {
        let connect = scope.spawn(|| connect_to_host(&client, "10.20.0.1", 81).unwrap_err().kind());
        wait_until("the connector dials", || {
            !read_output(site.command("nft").args(["list", "ruleset"])).contains("packets 0 ")
        });
        helper.send_signal(Signal::KILL);
        assert_eq!(connect.join().unwrap(), ErrorKind::ConnectionRefused);
    });
    wait_until("the client has no device", || client.read_metric("weir_client_tun_active") == 0.0);

    let _helper = start_helper(&client);
    let (mut application, _service) = open_connection(&client, "10.20.0.1", &listener);
    // As if the client were killed between reading its socket's last segment and writing it.
    client.host.run_nftables("insert rule inet lab_firewall output ip saddr 198.19.0.2 drop").unwrap();
    client.kill();
    assert_eq!(application.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionAborted);
}

/// Both cases take longer than a timeout: 30 s for a reader that seems idle, and 45 s for connection tracking.
#[test]
fn slow_reader_and_half_closed_connection_lose_nothing() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    client.host.run(|| fs::write("/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_close_wait", "30").unwrap());
    // With the default, the payload fits on its way only if the kernel happens to grow this buffer.
    deployment.connector.host.set_sysctl("net.ipv4.tcp_rmem", "4096 1048576 6291456").unwrap();
    let [(half_closed, mut late_service), (mut reader, mut service)] =
        [(); 2].map(|()| open_connection(&client, "app.corp.example", &listener));
    half_closed.shutdown(Shutdown::Write).unwrap();
    let payload = fs::read(create_payload(deployment.directory(), 600_000)).unwrap();
    service.write_all(&payload).unwrap();
    wait_until("the connector has the data", || {
        weir_transport::platform::get_unacknowledged_bytes(&service).unwrap() == 0
    });
    weir_transport::platform::disconnect_socket((&service).into()).unwrap();
    let mut received = vec![0; 25_000];
    for chunk in received.chunks_mut(500) {
        reader.read_exact(chunk).unwrap();
        thread::sleep(std::time::Duration::from_secs(1));
    }
    late_service.write_all(b"reply").and_then(|()| late_service.shutdown(Shutdown::Write)).unwrap();
    assert_eq!(reader.read_to_end(&mut received).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert!(received == payload, "{} bytes", received.len());
    assert_eq!(io::read_to_string(half_closed).unwrap(), "reply");
}

#[test]
fn half_closed_connection_gets_its_reply_after_the_firewall_has_forgotten_it_in_a_stall() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    client.host.set_sysctl("net.netfilter.nf_conntrack_tcp_timeout_close_wait", "18").unwrap();
    let connections = ["app.corp.example", "10.20.0.2", "fd20::1"].map(|host| {
        let (application, mut service) = open_connection(&client, host, &listener);
        application.shutdown(Shutdown::Write).unwrap();
        assert_eq!(service.read(&mut [0]).unwrap(), 0);
        (application, service)
    });
    // The acknowledgements of the FINs are delayed.
    wait_until("the connections are half-closed", || {
        read_output(client.host.command("ss").args(["-Htn", "state", "fin-wait-2", "dport = :80"])).lines().count() == 3
    });
    client.pause();
    thread::sleep(std::time::Duration::from_secs(22));
    client.send_signal(Signal::CONT);
    for (application, mut service) in connections {
        service.write_all(b"reply").and_then(|()| service.shutdown(Shutdown::Write)).unwrap();
        assert_eq!(io::read_to_string(application).unwrap(), "reply");
    }
}

#[test]
fn another_user_and_a_foreign_page_are_refused() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    for interface in [&[][..], &["--interface", "weir0"], &["--interface", "198.19.0.2", "--connect-timeout", "1"]] {
        let mut curl = client.host.command("setpriv");
        curl.args(["--reuid", &OTHER_USER_ID.to_string(), "curl", "-qsS", "--noproxy", "*", "http://10.20.0.1/"]);
        read_error(curl.args(interface).process_group(0));
    }
    assert_eq!(client.wait_for_events("other_user_refused", 2)[1]["is_owner_known"], true);
    assert_eq!(deployment.connector.read_events("stream_opened").len(), 0);

    for (headers, is_allowed) in [
        ("Host: app.corp.example\r\nOrigin: http://a.plant.example", true),
        ("Host: app.corp.example\r\nOrigin: http://hotel.example", false),
        ("Host: app.corp.example\r\nOrigin: http://10.20.0.77", false),
        ("Host: rebound.example", false),
        ("Host: app", false),
    ] {
        let (mut browser, service) = open_connection(&client, "app.corp.example", &listener);
        write!(browser, "POST / HTTP/1.1\r\nUser-Agent: Mozilla/5.0\r\n{headers}\r\n\r\n").unwrap();
        assert_eq!((&service).read(&mut [0]).is_ok(), is_allowed, "{headers}");
    }
}

#[test]
fn browser_loads_a_listed_host_without_a_dot() {
    require_lab!();
    let (deployment, client) = start_site();
    add_site_hosts(&deployment, &[("intranet", "10.20.0.2")]);
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    add_services(&deployment, "[[service]]\nname = 'web'\nsite = 'site'\nport = 80\nhosts = ['intranet']\n");
    wait_until("the name is captured", || resolve_name(&client, "intranet").is_some());
    let send_request = |headers: &str| {
        let (mut browser, service) = open_connection(&client, "intranet", &listener);
        write!(browser, "POST / HTTP/1.1\r\nUser-Agent: Mozilla/5.0\r\n{headers}\r\n\r\n").unwrap();
        (&service).read(&mut [0]).is_ok()
    };
    wait_until("the request is allowed", || send_request("Host: intranet\r\nOrigin: http://intranet"));
    for headers in ["Host: intranet\r\nOrigin: http://portal", "Host: web"] {
        assert!(!send_request(headers), "{headers}");
    }
}

#[test]
fn routes_follow_the_policy_and_spare_the_local_network() {
    require_lab!();
    let (deployment, client) = start_site();
    let _helper = start_helper(&client);
    let relay = deployment.relays[0].host.get_address().to_string();
    add_services(
        &deployment,
        "[[service]]\nname = 'lab'\nsite = 'site'\nport = 1\nhosts = ['198.18.0.0/24', '*.example']\n",
    );
    client.read_json(&["status"]);
    wait_until("the new subnet is captured", || is_captured(&client, "198.18.0.200"));
    assert!(!is_captured(&client, &relay) && !is_captured(&client, "10.21.0.1"));

    let script = "route add 10.20.7.0/24 dev wan\nroute add 203.0.113.0/24 via 10.20.8.1 dev wan onlink\n";
    fs::write(client.directory().join("routes"), script).unwrap();
    read_output(client.create_host_command("ip").args(["-batch", "routes"]));
    client.host.run(|| fs::write("/etc/resolv.conf", "nameserver 10.20.9.53\n").unwrap());
    for address in ["10.20.7.1", "10.20.8.1", "10.20.9.53"] {
        wait_until("the address is not captured", || !is_captured(&client, address));
    }
    assert!(["10.20.0.1", "10.20.8.2", "10.20.9.52"].iter().all(|address| is_captured(&client, address)));
    wait_until("the new resolv.conf has the device", || resolve_name(&client, "app.corp.example").is_some());

    deployment.run_admin(&["set-groups", "laptop", "--none"]);
    client.read_json(&["status"]);
    wait_until("the subnet is no longer captured", || !is_captured(&client, "10.20.0.1"));
}

#[test]
fn status_and_doctor_show_the_state_of_the_device() {
    require_lab!();
    let (_deployment, client) = start_site();
    let wait_for_line = |expected: &str| {
        for command in ["status", "doctor"] {
            wait_until(&format!("`weir {command}` shows {expected}"), || {
                String::from_utf8(client.create_command(&[command]).output().unwrap().stdout)
                    .unwrap()
                    .contains(expected)
            });
        }
    };
    wait_for_line("\nTUN device: off; after `sudo weir tun install`");
    let helper = start_helper(&client);
    wait_for_line("\nTUN device: active, with names in 198.19.0.0/16\n");
    assert_eq!(client.read_json(&["status"])["tun"]["state"], "active");
    drop(helper);
    wait_for_line("\nTUN device: off");
    let _helper = Process::spawn(client.create_command(&["tun", "serve", "--user", "0"]).env("PATH", "/nonexistent"));
    wait_for_line("\nTUN device: failed: the helper has refused this client: `ip` failed");
}

#[test]
fn install_starts_a_protected_copy_and_uninstall_removes_it() {
    require_lab!();
    let (_deployment, client) = start_site();
    for directory in ["/etc/systemd/system", "/usr/local", "/run"] {
        mount_empty_directory(&client.host, directory);
    }
    // The lab host has no service manager.
    let systemctl = r#"#!/bin/sh
        get_setting() { sed -n "s/^$1=//p" /etc/systemd/system/weir-tun.service; }
        capabilities() { get_setting CapabilityBoundingSet | tr 'A-Z ' 'a-z,' | sed 's/cap_/+/g'; }
        case $1 in
          restart) setpriv --bounding-set "-all,$(capabilities)" $(get_setting ExecStart) >/run/log 2>&1 & echo $! >/run/pid ;;
          disable) kill "$(cat /run/pid)"; $(get_setting ExecStopPost) ;;
        esac"#;
    client.host.run(|| fs::write("/run/systemctl", systemctl).unwrap());
    read_output(client.host.command("chmod").args(["+x", "/run/systemctl"]));
    let run_command = |arguments: &[&str]| {
        read_output(client.create_command(arguments).env("PATH", "/run:/usr/sbin:/usr/bin").env("SUDO_USER", "nobody"))
    };
    assert!(run_command(&["tun", "install", "--pool", "100.99.0.0/20"]).contains("65534"));
    client.wait_for_metric("weir_client_tun_active", 1.0);
    assert!(resolve_name(&client, "app.corp.example").unwrap().to_string().starts_with("100.99."));
    assert!(!client.host.run(|| fs::read_to_string("/run/log").unwrap()).contains("filter_unavailable"));
    let list_files =
        || read_output(client.host.command("find").args(["/etc/systemd/system", "/usr/local", "-type", "f"]));
    assert_eq!(list_files(), "/etc/systemd/system/weir-tun.service\n/usr/local/libexec/weir-tun\n");
    run_command(&["tun", "uninstall"]);
    wait_until("the device has gone", || !is_captured(&client, "10.20.0.1"));
    assert_eq!((list_files().as_str(), resolve_name(&client, "app.corp.example")), ("", None));
}
