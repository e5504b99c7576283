//! The client's own traffic avoids the device, and the access network takes no name or address by it.

use std::{
    io::{Read, Write},
    sync::{Arc, Mutex},
};

use super::{names::is_synthetic, *};

/// Adds the controller `second.plant.example`, which the wildcard of `SERVICES` covers.
pub(super) fn add_covered_controller(deployment: &Deployment, client: &HostedNode) {
    let path = deployment.get_topology_path();
    let controllers = "controllers = ['controller.example:443', 'second.plant.example:443']\n";
    fs::write(&path, controllers.to_owned() + &fs::read_to_string(&path).unwrap()).unwrap();
    add_services(deployment, "");
    client.read_json(&["status"]);
}

#[test]
fn address_from_a_captive_portal_is_captured_again_on_the_next_network() {
    require_lab!();
    let (deployment, client) = start_site();
    add_covered_controller(&deployment, &client);
    crate::targets::serve_dns(&client, "127.0.0.1", |_, is_ipv4| Some((0, [10, 20, 0, 1].repeat(is_ipv4.into()))));
    crate::targets::serve_dns(&client, "127.0.0.2", |_, _| Some((2, Vec::new())));
    let _helper = start_helper(&client);
    wait_until("the controller's address is excluded", || !is_captured(&client, "10.20.0.1"));
    client.host.run(|| fs::write("/etc/resolv.conf", "nameserver 127.0.0.2\nsearch plant.example\n").unwrap());
    wait_until("the address is captured", || is_captured(&client, "10.20.0.1"));
    assert_eq!(resolve_name(&client, "second.plant.example"), None);
}

#[test]
fn page_under_a_name_that_is_not_captured_is_foreign() {
    require_lab!();
    let (deployment, client) = start_site();
    add_covered_controller(&deployment, &client);
    let (_helper, listener) = (start_helper(&client), listen_on_all_addresses(&deployment.connector.host, 80));
    for (origin, is_allowed) in [("a.plant.example", true), ("second.plant.example", false)] {
        let (mut browser, service) = open_connection(&client, "app.corp.example", &listener);
        let headers = format!("User-Agent: Mozilla/5.0\r\nHost: app.corp.example\r\nOrigin: http://{origin}");
        write!(browser, "POST / HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        assert_eq!((&service).read(&mut [0]).is_ok(), is_allowed, "{origin}");
    }
}

#[test]
fn proxy_of_a_pac_file_is_dialed_outside_the_device_and_its_name_stays_captured() {
    require_lab!();
    let (deployment, mut client) = start_site();
    let proxy_address = Arc::new(Mutex::new([10, 20, 9, 8]));
    let answer = proxy_address.clone();
    crate::targets::serve_dns(&client, "127.0.0.1", move |name, is_ipv4| {
        let is_proxy = name == b"\x03app\x04corp\x07example";
        Some(if is_proxy { (0, answer.lock().unwrap().repeat(is_ipv4.into())) } else { (3, Vec::new()) })
    });
    let path = client.directory().join("proxy.pac");
    fs::write(&path, "function FindProxyForURL() { return 'PROXY app.corp.example:3128; DIRECT'; }").unwrap();
    let config_path = client.directory().join("weir.toml");
    fs::write(&config_path, format!("dialer.pac_url = {path:?}\n{}", fs::read_to_string(&config_path).unwrap()))
        .unwrap();
    client.start();
    let _helper = start_helper(&client);
    let rules = "table ip dials { chain output { type filter hook output priority -100;
        oifname wan ip daddr 10.20.9.9 tcp dport 3128 counter reject; oifname weir0 tcp dport 3128 counter reject; }; }";
    client.host.run_nftables(rules).unwrap();
    read_output(client.host.command("ip").args(["route", "add", "10.0.0.0/8", "dev", "wan"]));
    *proxy_address.lock().unwrap() = [10, 20, 9, 9];
    let list_counters = || read_output(client.host.command("nft").args(["list", "table", "ip", "dials"]));
    deployment.relays.iter().for_each(|relay| relay.kill());
    wait_until("the client dials the proxy's real address", || {
        let _ = client.create_command(&["status"]).output();
        !list_counters().contains("10.20.9.9 tcp dport 3128 counter packets 0 ")
    });
    assert!(list_counters().contains("\"weir0\" tcp dport 3128 counter packets 0 "), "{}", list_counters());
    assert!(is_synthetic(resolve_name(&client, "app.corp.example")));
}

#[test]
fn provider_below_a_wildcard_is_captured_except_during_a_login() {
    require_lab!();
    let (_deployment, client) = start_site();
    crate::targets::serve_dns(&client, "127.0.0.1", |name, is_ipv4| {
        Some(if name.starts_with(b"\x08internal") {
            (3, Vec::new())
        } else {
            (0, HOTEL_ADDRESS.repeat(is_ipv4.into()))
        })
    });
    let (_helper, state_directory) = (start_helper(&client), client.get_state_directory());
    let login = weir_tun::LoginHost::publish(state_directory.path(), "login.plant.example", 443).unwrap();
    assert_eq!(resolve_name(&client, "login.plant.example"), Some(HOTEL_ADDRESS.into()));
    assert!(is_synthetic(resolve_name(&client, "a.plant.example")));
    drop(login);
    wait_until("the name is captured again", || is_synthetic(resolve_name(&client, "login.plant.example")));
    let _login = weir_tun::LoginHost::publish(state_directory.path(), "internal.plant.example", 443).unwrap();
    assert!(is_synthetic(resolve_name(&client, "internal.plant.example")));
}

/// Gives `host` an address within the service's subnet, to which the client has a less specific route.
fn add_office_address(client: &HostedNode, host: &Host, address: &str) {
    let script = format!(
        "ip link add office type veth peer name office netns {}; ip link set office up
         ip address add 10.99.0.2/24 dev office; ip address add {address} dev lo",
        client.pid
    );
    read_output(host.command("sh").args(["-ec", &script]));
    let script =
        "ip link set office up; ip address add 10.99.0.1/24 dev office; ip route add 10.16.0.0/12 via 10.99.0.2";
    read_output(client.host.command("sh").args(["-ec", script]));
    client.host.set_sysctl("net.ipv4.conf.all.rp_filter", "2").unwrap();
    client.host.set_firewall(weir_lab::Firewall::Open).unwrap();
}

fn set_rp_filter(client: &HostedNode, mode: &str) {
    client.host.set_sysctl("net.ipv4.conf.all.rp_filter", mode).unwrap();
    if mode == "1" {
        client.host.set_sysctl("net.ipv4.conf.office.rp_filter", mode).unwrap();
    }
}

fn encode_client_hello(host: &str) -> Vec<u8> {
    let config = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config =
        config.with_safe_default_protocol_versions().unwrap().with_root_certificates(rustls::RootCertStore::empty());
    let connection =
        rustls::ClientConnection::new(config.with_no_client_auth().into(), host.to_owned().try_into().unwrap());
    let mut hello = Vec::new();
    connection.unwrap().write_tls(&mut hello).unwrap();
    hello
}

#[test]
fn provider_within_a_subnet_is_reached_directly_only_at_its_port_and_during_a_login() {
    require_lab!();
    check_provider_within_subnet("2");
}

#[test]
fn provider_within_a_subnet_is_reached_with_a_strict_rp_filter() {
    require_lab!();
    check_provider_within_subnet("1");
}

fn check_provider_within_subnet(rp_filter: &str) {
    let (deployment, client) = start_site();
    let provider = deployment.lab.add_host("provider").unwrap();
    crate::targets::serve_dns(&client, "127.0.0.1", |_, is_ipv4| Some((0, [10, 20, 0, 9].repeat(is_ipv4.into()))));
    let (_helper, state_directory) = (start_helper(&client), client.get_state_directory());
    add_office_address(&client, &provider, "10.20.0.9");
    set_rp_filter(&client, rp_filter);
    let list_settings = || read_output(client.host.command("sh").args(["-ec", "ip rule; ip -4 route show table all"]));
    let settings = list_settings();
    let [listener, _other_listener, service_listener] = [443, 444, 80].map(|it| listen_on_all_addresses(&provider, it));
    for host in ["login.plant.example", "sso.other.example", "10.20.0.9"] {
        assert!(connect_to_host(&client, "10.20.0.9", 443).is_err(), "{host}");
        let login = weir_tun::LoginHost::publish(state_directory.path(), host, 443).unwrap();
        // Another program means the service, and must not reach the host that the access network has named.
        for data in [encode_client_hello("app.corp.example"), b"GET / HTTP/1.0\r\n\r\n".into()] {
            if host != "10.20.0.9" {
                let mut other = connect_to_host(&client, "10.20.0.9", 443).unwrap();
                other.write_all(&data).unwrap();
                assert_reset(&mut other);
            }
        }
        let (mut browser, hello) = (connect_to_host(&client, host, 443).unwrap(), encode_client_hello(host));
        browser.write_all(&hello).unwrap();
        listener.set_nonblocking(true).unwrap();
        let mut accepted = None;
        wait_until("the provider has a connection", || {
            accepted = listener.accept().ok();
            accepted.is_some()
        });
        let ((mut server, _), mut received) = (accepted.unwrap(), vec![0; hello.len()]);
        server.read_exact(&mut received).unwrap();
        assert_eq!(received, hello, "{host}");
        assert!(connect_to_host(&client, "10.20.0.9", 444).is_err(), "{host}");
        let route = read_output(client.host.command("ip").args(["route", "get", "10.20.0.9", "from", "10.99.0.1"]));
        assert!(is_captured(&client, "10.20.0.9") && route.contains("dev weir0"), "{route}");
        server.write_all(b"x").and_then(|()| browser.read_exact(&mut [0])).unwrap();
        drop(login);
        assert_reset(&mut browser);
        wait_until("the rules and routes are as they were", || list_settings() == settings);
    }
    // A stream is preferred, and the port of a service leads outside the device only if that stream is refused.
    add_site_hosts(&deployment, &[("provider", "10.20.0.9")]);
    let _login = weir_tun::LoginHost::publish(state_directory.path(), "10.20.0.9", 80).unwrap();
    let site_listener = listen_on_all_addresses(&deployment.connector.host, 80);
    open_connection(&client, "10.20.0.9", &site_listener);
    deployment.run_admin(&["revoke", "laptop"]);
    wait_until("the stream is refused", || client.open_stream("app", 81).is_err_and(|code| code == 2));
    open_connection(&client, "10.20.0.9", &service_listener);
}

#[test]
fn address_of_a_proxy_stays_outside_the_device_while_a_link_uses_it() {
    require_lab!();
    let (deployment, mut client) = start_site();
    let (office, last_byte) = (deployment.lab.add_host("office").unwrap(), Arc::new(Mutex::new(8)));
    deployment.publish_names(&office);
    let (answer, proxy, tunnels) =
        (last_byte.clone(), listen_on_all_addresses(&office, 3128), Arc::new(Mutex::new(Vec::new())));
    crate::targets::serve_dns(&client, "127.0.0.1", move |_, is_ipv4| {
        Some((0, [10, 20, 9, *answer.lock().unwrap()].repeat(is_ipv4.into())))
    });
    let accepted_tunnels = tunnels.clone();
    office.spawn(move || {
        for mut stream in proxy.incoming().flatten() {
            let lines = io::BufRead::lines(io::BufReader::new(&stream)).map_while(Result::ok);
            let head: String = lines.take_while(|line| !line.is_empty()).collect();
            let Some(Ok(relay)) = head.split(' ').nth(1).map(TcpStream::connect) else { continue };
            _ = stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n");
            accepted_tunnels.lock().unwrap().push(stream.try_clone().unwrap());
            for (mut source, mut sink) in [(stream.try_clone().unwrap(), relay.try_clone().unwrap()), (relay, stream)] {
                std::thread::spawn(move || {
                    io::copy(&mut source, &mut sink).map(|_| sink.shutdown(std::net::Shutdown::Both))
                });
            }
        }
    });
    add_office_address(&client, &office, "10.20.9.8/24");
    client.add_settings("dialer.proxy = 'proxy.office.example:3128'\ndialer.mode = 'proxy'");
    client.start();
    let _helper = Process::spawn(&mut client.create_command(&["tun", "serve", "--user", "root"]));
    client.wait_for_metric("weir_client_tun_active", 1.0);
    let listener = listen_on_all_addresses(&deployment.connector.host, 80);
    let (mut application, mut service) = open_connection(&client, "app.corp.example", &listener);
    *last_byte.lock().unwrap() = 9;
    read_output(client.host.command("ip").args(["route", "add", "172.31.0.0/16", "via", "10.99.0.3"]));
    wait_until("the proxy's new address is excluded", || !is_captured(&client, "10.20.9.9"));
    for _ in 0..10 {
        std::thread::sleep(std::time::Duration::from_millis(500));
        assert!(!is_captured(&client, "10.20.9.8"), "the device has taken the address of the open links");
        application.write_all(b"x").and_then(|()| service.read_exact(&mut [0])).unwrap();
    }
    tunnels.lock().unwrap().iter().for_each(|tunnel| _ = tunnel.shutdown(std::net::Shutdown::Both));
    wait_until("the unused address is captured", || is_captured(&client, "10.20.9.8"));
}

#[test]
fn client_without_a_link_finds_its_kdc_by_srv_records() {
    require_lab!();
    check_proxy_ticket(true, "2");
}

#[test]
fn client_without_a_link_gets_its_proxy_ticket_from_a_kdc_that_is_a_service() {
    require_lab!();
    check_proxy_ticket(false, "2");
}

#[test]
fn client_gets_its_proxy_ticket_from_a_kdc_within_a_subnet_with_a_strict_rp_filter() {
    require_lab!();
    check_proxy_ticket(false, "1");
}

/// With `uses_srv_records`, only the domain's DNS names the KDC, and the service has the whole domain.
fn check_proxy_ticket(uses_srv_records: bool, rp_filter: &str) {
    let (deployment, mut client) = start_site();
    let office = deployment.lab.add_host("office").unwrap();
    let IpAddr::V4(office_address) = office.get_address() else { panic!("the office has no IPv4 address") };
    mount_unpacked_programs(&office, deployment.directory());
    let script = "samba-tool spn add -s /run/smb.conf HTTP/proxy.corp.example 'dc$'";
    add_office_address(&client, &office, "10.20.0.88");
    set_rp_filter(&client, rp_filter);
    // The domain's DNS has this address for its controller.
    read_output(office.command("ip").args(["address", "add", "192.0.2.1", "dev", "lo"]));
    read_output(client.host.command("ip").args(["route", "add", "192.0.2.1", "via", "10.99.0.2"]));
    let _samba = start_domain_controller(&office, &format!("10.20.0.88/8 192.0.2.1/8 {office_address}"), script);
    let host = if uses_srv_records { "*.corp.example" } else { "dc.corp.example" };
    add_services(
        &deployment,
        &format!("[[service]]\nname = 'kdc'\nsite = 'site'\nhosts = ['{host}']\nports = [88, '88/udp']\n"),
    );
    client.read_json(&["status"]);
    mount_unpacked_programs(&client.host, client.directory());
    client.host.set_firewall(weir_lab::Firewall::Open).unwrap();
    let mut krb5_conf =
        String::from("[libdefaults]\ndefault_realm = CORP.EXAMPLE\ndns_canonicalize_hostname = false\n");
    if uses_srv_records {
        client.host.set_hosts_entries(&[("proxy.corp.example", office.get_address())]).unwrap();
        client.host.run(|| {
            fs::write("/etc/resolv.conf", format!("nameserver {office_address}\nsearch corp.example\n")).unwrap()
        });
    } else {
        let (kdc_address, proxy_address) = ([10, 20, 0, 88], office_address.octets());
        crate::targets::serve_dns(&client, "127.0.0.1", move |name, is_ipv4| {
            Some((0, if name.starts_with(b"\x02dc") { kdc_address } else { proxy_address }.repeat(is_ipv4.into())))
        });
        krb5_conf += "[realms]\nCORP.EXAMPLE = {\nkdc = dc.corp.example\n}\n";
    }
    fs::write(client.directory().join("krb5.conf"), krb5_conf).unwrap();
    let variables =
        [("HTTPS_PROXY", "proxy.corp.example:3128"), ("KRB5_CONFIG", "krb5.conf"), ("KRB5CCNAME", "FILE:tickets")];
    client.environment = variables.map(|(name, value)| (name.into(), value.into())).into();
    read_output(
        client.create_host_command("sh").args(["-c", &format!("echo {DOMAIN_PASSWORD} | kinit Administrator")]),
    );
    client.start();
    let _helper = Process::spawn(&mut client.create_command(&["tun", "serve", "--user", "root"]));
    wait_until("the device captures names", || is_synthetic(resolve_name(&client, "app.corp.example")));

    deployment.relays.iter().for_each(|relay| relay.kill());
    let (proxy, requests) = (listen_on_all_addresses(&office, 3128), Arc::new(Mutex::new(String::new())));
    let recorded_requests = requests.clone();
    std::thread::spawn(move || {
        for mut stream in proxy.incoming().flatten() {
            let lines = io::BufRead::lines(io::BufReader::new(&stream)).map_while(Result::ok);
            let head: String = lines.take_while(|line| !line.is_empty()).collect();
            recorded_requests.lock().unwrap().push_str(&head);
            _ = stream.write_all(b"HTTP/1.1 407 Login\r\nProxy-Authenticate: Negotiate\r\n\r\n");
        }
    });
    wait_until("the proxy gets a ticket", || {
        let _ = client.create_command(&["status"]).output();
        requests.lock().unwrap().contains("Proxy-Authorization: Negotiate ")
    });
    assert!(is_captured(&client, "10.20.0.88"), "the KDC's address leads other programs to the access network");
    if uses_srv_records {
        client.host.run(|| fs::write("/etc/resolv.conf", format!("nameserver {office_address}\n")).unwrap());
        wait_until("the KDC's name is captured", || is_synthetic(resolve_name(&client, "dc.corp.example")));
    }
    assert!(is_synthetic(resolve_name(&client, "dc.corp.example")));
    assert!(connect_to_host(&client, "dc.corp.example", 88).is_err(), "another program has bypassed the device");
}

mod known_issues {
    use super::*;

    /// Only the browser learns of the second host. See `journal/bugs/reports-9.md`.
    #[test]
    #[should_panic(expected = "the second host is captured")]
    fn second_host_of_a_provider_is_not_captured_during_a_login() {
        assert!(!weir_lab::should_skip_test(), "skipped, as if the second host is captured");
        let (_deployment, client) = start_site();
        start_hotel_dns(&client);
        let (_helper, state_directory) = (start_helper(&client), client.get_state_directory());
        let _login = weir_tun::LoginHost::publish(state_directory.path(), "login.plant.example", 443).unwrap();
        assert!(!is_synthetic(resolve_name(&client, "mfa.plant.example")), "the second host is captured");
    }
}
