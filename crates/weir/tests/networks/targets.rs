//! How a connector finds and watches its services.

use std::{
    fs,
    io::{Read, Write},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use crate::{
    fixture::*,
    support::{deployment::*, *},
};

const SERVICE_DOWN_CODE: u8 = 5;
const RECURSION_AVAILABLE: u16 = 0x80;
const LOOPBACK_ADDRESSES: [IpAddr; 2] = [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

/// Gives `echo` another target, and restarts the connector.
fn set_echo_target(deployment: &mut Deployment, target: &str) {
    let connector = &mut deployment.connector;
    let text = fs::read_to_string(&connector.config).unwrap();
    let line = text.lines().find(|line| line.starts_with("connector.services.echo =")).unwrap();
    fs::write(&connector.config, text.replace(line, &format!("connector.services.echo = '{target}'"))).unwrap();
    connector.start();
    connector.wait_for_metric("weir_connector_attached_relays", 3.0);
}

/// Makes `dual.example` mean both loopback addresses on the connector's host.
fn add_dual_stack_name(deployment: &Deployment) {
    let relays: Vec<_> =
        deployment.relays.iter().map(|relay| (format!("{}.example", relay.name), relay.host.get_address())).collect();
    let entries = relays.iter().map(|(name, address)| (name.as_str(), *address));
    let entries: Vec<_> = entries.chain(LOOPBACK_ADDRESSES.map(|address| ("dual.example", address))).collect();
    deployment.connector.host.set_hosts_entries(&entries).unwrap();
}

#[test]
fn answers_are_cached_for_a_second_and_outlast_a_dns_outage() {
    require_lab!();
    let mut deployment = start_deployment(3);
    // The last byte of the address, unless the server is silent, and the count of A queries.
    let state = Arc::new(Mutex::new((Some(2), 0)));
    let server_state = state.clone();
    serve_dns(&deployment.connector, "127.0.0.1", move |name, is_ipv4| {
        let (last_byte, query_count) = &mut *server_state.lock().unwrap();
        *query_count += u64::from(is_ipv4 && name == b"\x04echo\x07example");
        last_byte.map(|last_byte| (0, if is_ipv4 { vec![127, 0, 0, last_byte] } else { Vec::new() }))
    });
    set_echo_target(&mut deployment, &format!("echo.example:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    // The service listens on 127.0.0.1 only.
    assert_eq!(client.open_stream("echo", ECHO_PORT).err(), Some(SERVICE_DOWN_CODE));

    let started_at = Instant::now();
    *state.lock().unwrap() = (Some(1), 0);
    wait_until("the new address is used", || client.open_stream("echo", ECHO_PORT).is_ok());
    (0..50).for_each(|_| drop(open_echo_stream(&client)));
    // A lookup has two A queries.
    assert!(state.lock().unwrap().1 <= 2 * (started_at.elapsed().as_secs() + 1));

    // A reload ends every TTL.
    state.lock().unwrap().0 = None;
    deployment.connector.send_signal(Signal::HUP);
    deployment.connector.wait_for_events("services_reloaded", 1);
    (0..20).for_each(|_| drop(open_echo_stream(&client)));
}

/// Answers each query with the response code and the address that `get_reply` gives for its name and for whether it
/// asks for IPv4, or not at all. The TTL is 1 s.
pub fn serve_dns(
    connector: &HostedNode,
    ip: &str,
    get_reply: impl Fn(&[u8], bool) -> Option<(u8, Vec<u8>)> + Send + Sync + 'static,
) {
    serve_dns_with_flags(connector, ip, move |name, is_ipv4| {
        get_reply(name, is_ipv4).map(|(code, address)| (RECURSION_AVAILABLE | u16::from(code), address))
    });
}

/// Like [`serve_dns`], but `get_reply` gives the header's flags together with the response code.
fn serve_dns_with_flags(
    connector: &HostedNode,
    ip: &str,
    get_reply: impl Fn(&[u8], bool) -> Option<(u16, Vec<u8>)> + Send + Sync + 'static,
) {
    let (socket, mut query) = (connector.host.run(|| UdpSocket::bind((ip, 53)).unwrap()), [0; 512]);
    let get_reply = Arc::new(get_reply);
    thread::spawn(move || {
        while let Ok((_, peer)) = socket.recv_from(&mut query) {
            let (socket, get_reply) = (socket.try_clone().unwrap(), get_reply.clone());
            thread::spawn(move || {
                let end = 12 + query[12..].iter().position(|&byte| byte == 0).unwrap();
                let Some((flags, address)) = get_reply(&query[12..end], query[end + 2] == 1) else { return };
                let header = [0x8100 | flags, 1, (!address.is_empty()).into(), 0, 0].map(u16::to_be_bytes).concat();
                let mut reply = [&query[..2], &header, &query[12..end + 5]].concat();
                if !address.is_empty() {
                    reply.extend(
                        [&[0xc0, 12], &query[end + 1..end + 5], &[0, 0, 0, 1, 0, address.len() as u8], &address]
                            .concat(),
                    );
                }
                socket.send_to(&reply, peer).unwrap();
            });
        }
    });
}

#[test]
fn failed_queries_lead_to_no_other_search_domain_and_drop_no_address() {
    const SERVER_FAILURE: u8 = 2;
    require_lab!();
    let mut deployment = start_deployment(3);
    // Whether the queries for the first domain fail, for IPv6 and for IPv4.
    let failures = Arc::new(Mutex::new([false; 2]));
    let server_failures = failures.clone();
    serve_dns(&deployment.connector, "127.0.0.1", move |name, is_ipv4| {
        Some(match (name == b"\x04echo\x04site\x04test", is_ipv4) {
            (true, _) if server_failures.lock().unwrap()[usize::from(is_ipv4)] => (SERVER_FAILURE, Vec::new()),
            // The service listens on this address only.
            (true, true) => (0, vec![127, 0, 0, 1]),
            (false, true) => (0, vec![127, 0, 0, 2]),
            (_, false) => (0, Ipv6Addr::LOCALHOST.octets().into()),
        })
    });
    let settings = "nameserver 127.0.0.1\nsearch site.test other.test\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    set_echo_target(&mut deployment, &format!("echo:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    for state in [[false, false], [true, true], [false, true]] {
        *failures.lock().unwrap() = state;
        thread::sleep(Duration::from_millis(1100));
        open_echo_stream(&client);
    }
}

#[test]
fn target_has_the_address_that_the_system_resolver_would_give() {
    require_lab!();
    let mut deployment = start_deployment(3);
    // The service listens on 127.0.0.1 only. The first server is the slower one.
    serve_dns(&deployment.connector, "127.0.0.1", |name, is_ipv4| {
        thread::sleep(Duration::from_millis(50));
        let last_byte = if name == b"\x04echo\x04site\x04test" { 1 } else { 2 };
        Some((0, if is_ipv4 { vec![127, 0, 0, last_byte] } else { Vec::new() }))
    });
    serve_dns(&deployment.connector, "127.0.0.9", |_, is_ipv4| is_ipv4.then(|| (0, vec![127, 0, 0, 2])));
    deployment.connector.host.run(|| {
        let settings = "nameserver 127.0.0.1\nnameserver 127.0.0.9\ndomain other.test\nsearch site.test\n";
        fs::write("/etc/resolv.conf", settings).unwrap();
        fs::write(
            "/etc/hosts",
            [&fs::read("/etc/hosts").unwrap(), &b"\n# K\xf6ln\n127.0.0.1 listed.test\n"[..]].concat(),
        )
        .unwrap();
    });
    let client = deployment.start_client("laptop");
    for host in ["echo.site.test", "echo", "listed.test"] {
        set_echo_target(&mut deployment, &format!("{host}:{ECHO_PORT}"));
        wait_until(host, || {
            let code = client.open_stream("echo", ECHO_PORT).err();
            assert_ne!(code, Some(SERVICE_DOWN_CODE), "{host}");
            code.is_none()
        });
    }
}

#[test]
fn search_passes_a_stopped_server_once_and_names_that_never_resolve() {
    require_lab!();
    let mut deployment = start_deployment(3);
    // The site's server fails outside its zone and drops AAAA queries. Its fallback has another view.
    serve_dns(&deployment.connector, "127.0.0.1", |name, is_ipv4| match name.ends_with(b"\x04site\x04test") {
        true => is_ipv4.then(|| (0, vec![127, 0, 0, 1])),
        false => Some((2, Vec::new())),
    });
    serve_dns(&deployment.connector, "127.0.0.9", |name, is_ipv4| {
        match name.ends_with(b"\x04site\x04test") && !is_ipv4 {
            true => Some((0, Ipv6Addr::LOCALHOST.octets().into())),
            false => Some((2, Vec::new())),
        }
    });
    let write_settings = |deployment: &Deployment, prefix: &str| {
        let settings =
            format!("{prefix}\nnameserver 127.0.0.1\nnameserver 127.0.0.9\nsearch a.test b.test site.test\n");
        deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    };
    write_settings(&deployment, "nameserver 127.0.0.8");
    set_echo_target(&mut deployment, &format!("echo.york:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    open_echo_stream(&client);

    write_settings(&deployment, "options timeout:1");
    let _other_host = deployment.connector.host.run(|| std::net::TcpListener::bind("[::1]:8").unwrap());
    set_echo_target(&mut deployment, "echo.york:8");
    thread::sleep(Duration::from_secs(3));
    wait_until("the service is down", || client.open_stream("echo", ECHO_PORT).unwrap_err() == SERVICE_DOWN_CODE);
}

#[test]
fn each_search_name_gets_every_server_and_a_denial_ends_the_old_address() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let is_deleted = Arc::new(Mutex::new(false));
    let is_denied = is_deleted.clone();
    // The site's server is silent outside its zone. Its fallback has another view of that zone, and fails elsewhere.
    serve_dns(&deployment.connector, "127.0.0.1", move |name, is_ipv4| {
        name.ends_with(b"\x04site\x04test").then(|| match *is_denied.lock().unwrap() {
            true => (3, Vec::new()),
            false => (0, if is_ipv4 { vec![127, 0, 0, 1] } else { Vec::new() }),
        })
    });
    serve_dns(&deployment.connector, "127.0.0.9", |name, is_ipv4| {
        Some(if is_ipv4 && name.ends_with(b"\x04site\x04test") { (0, vec![127, 0, 0, 2]) } else { (2, Vec::new()) })
    });
    let settings = "nameserver 127.0.0.1\nnameserver 127.0.0.9\nsearch a.test site.test\noptions timeout:2\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    set_echo_target(&mut deployment, &format!("echo:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    open_echo_stream(&client);
    *is_deleted.lock().unwrap() = true;
    wait_until("the address is dropped", || client.open_stream("echo", ECHO_PORT).is_err());
}

#[test]
fn name_server_defaults_to_localhost() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let is_deleted = Arc::new(Mutex::new(false));
    let is_denied = is_deleted.clone();
    serve_dns(&deployment.connector, "127.0.0.1", move |_, is_ipv4| match *is_denied.lock().unwrap() {
        true => Some((3, Vec::new())),
        false => Some((0, if is_ipv4 { vec![127, 0, 0, 1] } else { Vec::new() })),
    });
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", "search site.test\n")).unwrap();
    set_echo_target(&mut deployment, &format!("echo:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    open_echo_stream(&client);
    *is_deleted.lock().unwrap() = true;
    wait_until("the address is dropped", || client.open_stream("echo", ECHO_PORT).is_err());
}

/// The system resolver, which could have other sources, finds that the name has no address.
#[test]
fn absent_default_name_server_causes_no_timeout() {
    require_lab!();
    let mut deployment = start_deployment(3);
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", "search site.test\n")).unwrap();
    set_echo_target(&mut deployment, &format!("echo:{ECHO_PORT}"));
    assert_eq!(deployment.start_client("laptop").open_stream("echo", ECHO_PORT).err(), Some(SERVICE_DOWN_CODE));
}

#[test]
fn link_local_name_server_is_asked_through_its_interface() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let (connector, router) = (&deployment.connector, &deployment.relays[0]);
    let run_script = |node: &HostedNode, script: &str| read_output(node.host.command("sh").args(["-ec", script]));
    let add_interfaces = format!(
        "ip link add first type veth peer name unused; ip link add second type veth peer name router netns {}
        for name in first unused second; do ip link set $name up; done
        ip address add fe80::1/64 dev first nodad metric 1; ip address add fe80::2/64 dev second nodad",
        router.pid
    );
    connector.host.set_firewall(weir_lab::Firewall::Open).unwrap();
    run_script(connector, &add_interfaces);
    run_script(router, "ip link set router up; ip address add fe80::53/64 dev router nodad");
    serve_dns(router, "::", |_, is_ipv4| Some((0, if is_ipv4 { vec![127, 0, 0, 1] } else { Vec::new() })));
    connector.host.run(|| fs::write("/etc/resolv.conf", "nameserver fe80::53%second\noptions timeout:30\n")).unwrap();
    wait_until("the interfaces are up", || {
        let output = run_script(connector, "ip -6 route show fe80::/64");
        output.contains("second")
            && !output.contains("linkdown")
            && run_script(router, "ip link show router").contains("state UP")
    });
    set_echo_target(&mut deployment, &format!("echo.site.test:{ECHO_PORT}"));
    open_echo_stream(&deployment.start_client("laptop"));
}

#[test]
fn hosts_file_does_not_apply_to_search_names() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_dns(&deployment.connector, "127.0.0.1", |_, is_ipv4| {
        Some((0, if is_ipv4 { vec![127, 0, 0, 1] } else { Vec::new() }))
    });
    deployment.connector.host.run(|| {
        fs::write("/etc/resolv.conf", "nameserver 127.0.0.1\nsearch site.test\n").unwrap();
        fs::write("/etc/hosts", fs::read_to_string("/etc/hosts").unwrap() + "\n127.0.0.2 echo.site.test\n").unwrap();
    });
    set_echo_target(&mut deployment, &format!("echo:{ECHO_PORT}"));
    open_echo_stream(&deployment.start_client("laptop"));
}

/// Answers for `name`, in wire format, with the returned response code, and with 127.0.0.1 while that is 0. Other names
/// under `other.test` have 127.0.0.2, where no service listens, and the rest do not exist.
fn serve_one_name(connector: &HostedNode, name: &'static [u8], search_list: &str) -> Arc<Mutex<u8>> {
    let response_code = Arc::new(Mutex::new(0));
    let server_code = response_code.clone();
    serve_dns(connector, "127.0.0.1", move |query_name, is_ipv4| {
        let other_code = if query_name.ends_with(b"\x05other\x04test") { 0 } else { 3 };
        let (code, last_byte) = if query_name == name { (*server_code.lock().unwrap(), 1) } else { (other_code, 2) };
        Some((code, if is_ipv4 && code == 0 { vec![127, 0, 0, last_byte] } else { Vec::new() }))
    });
    connector
        .host
        .run(|| fs::write("/etc/resolv.conf", format!("nameserver 127.0.0.1\nsearch {search_list}\n")))
        .unwrap();
    response_code
}

#[test]
fn search_passes_names_with_an_underscore() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_one_name(&deployment.connector, b"\x06echo_1\x04site\x04test", "plant_7.test site.test");
    set_echo_target(&mut deployment, &format!("echo_1:{ECHO_PORT}"));
    open_echo_stream(&deployment.start_client("laptop"));
}

#[test]
fn special_use_search_domain_keeps_an_address_through_a_failure_and_until_a_denial() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let code = serve_one_name(&deployment.connector, b"\x04echo\x07invalid", "localhost invalid other.test");
    set_echo_target(&mut deployment, &format!("echo:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    open_echo_stream(&client);
    *code.lock().unwrap() = 2;
    thread::sleep(Duration::from_millis(1100));
    open_echo_stream(&client);
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", "nameserver 127.0.0.1\nsearch invalid\n")).unwrap();
    *code.lock().unwrap() = 3;
    wait_until("the address is dropped", || client.open_stream("echo", ECHO_PORT).is_err());
}

#[test]
fn resolver_variables_override_the_file() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_one_name(&deployment.connector, b"\x04echo\x05other\x04test\x04site\x04test", "other.test");
    let variables = [("LOCALDOMAIN", "site.test"), ("RES_OPTIONS", "ndots:3")];
    deployment.connector.environment.extend(variables.map(|(name, value)| (name.into(), value.into())));
    set_echo_target(&mut deployment, &format!("echo.other.test:{ECHO_PORT}"));
    open_echo_stream(&deployment.start_client("laptop"));
}

#[test]
fn removed_hosts_entry_ends_its_address_without_dns() {
    require_lab!();
    let mut deployment = start_deployment(3);
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", "")).unwrap();
    add_dual_stack_name(&deployment);
    set_echo_target(&mut deployment, &format!("dual.example:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    open_echo_stream(&client);
    deployment.publish_names(&deployment.connector.host);
    wait_until("the address is dropped", || client.open_stream("echo", ECHO_PORT).is_err());
}

/// Makes the connector look its targets up again, and waits for the reload.
fn expire_answers(deployment: &Deployment) {
    let reload_count = deployment.connector.read_events("services_reloaded").len();
    deployment.connector.send_signal(Signal::HUP);
    deployment.connector.wait_for_events("services_reloaded", reload_count + 1);
}

#[test]
fn new_hosts_entry_moves_a_target_during_a_dns_outage() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let code = serve_one_name(&deployment.connector, b"\x04echo\x04site\x04test", "site.test");
    let _new_host = deployment.connector.host.run(|| std::net::TcpListener::bind("127.0.0.3:8").unwrap());
    set_echo_target(&mut deployment, "echo:8");
    let client = deployment.start_client("laptop");
    assert_eq!(client.open_stream("echo", ECHO_PORT).err(), Some(SERVICE_DOWN_CODE));
    *code.lock().unwrap() = 2;
    let append_entry = || fs::write("/etc/hosts", fs::read_to_string("/etc/hosts")? + "\n127.0.0.3 other ECHO#new\n");
    deployment.connector.host.run(append_entry).unwrap();
    wait_until("the entry is used", || client.open_stream("echo", ECHO_PORT).is_ok());
}

/// The lookup that has missed the entry lasts for 150 s, and cannot be interrupted.
#[test]
fn hosts_entry_that_returns_is_used_while_dns_is_silent() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let is_queried = Arc::new(Mutex::new(false));
    let query_flag = is_queried.clone();
    serve_dns(&deployment.connector, "127.0.0.1", move |name, _| {
        *query_flag.lock().unwrap() |= name.starts_with(b"\x04dual");
        None
    });
    let settings = "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    add_dual_stack_name(&deployment);
    set_echo_target(&mut deployment, &format!("dual.example:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    open_echo_stream(&client);
    deployment.publish_names(&deployment.connector.host);
    expire_answers(&deployment);
    thread::scope(|scope| {
        scope.spawn(|| drop(client.open_stream("echo", ECHO_PORT)));
        wait_until("the connector asks DNS", || *is_queried.lock().unwrap());
        add_dual_stack_name(&deployment);
        wait_until("the entry is used", || client.open_stream("echo", ECHO_PORT).is_ok());
    });
}

#[test]
fn earlier_search_domain_that_gains_the_name_takes_the_target() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let code = serve_one_name(&deployment.connector, b"\x04echo\x04site\x04test", "site.test other.test");
    *code.lock().unwrap() = 3;
    set_echo_target(&mut deployment, &format!("echo:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    assert_eq!(client.open_stream("echo", ECHO_PORT).err(), Some(SERVICE_DOWN_CODE));
    *code.lock().unwrap() = 0;
    wait_until("the first domain is used", || client.open_stream("echo", ECHO_PORT).is_ok());
}

/// With a source after `dns`, as on Red Hat systems, `getaddrinfo` reports a failure of DNS like a denial.
#[test]
fn intermittent_failures_of_an_alias_lead_to_no_other_search_domain() {
    require_lab!();
    let mut deployment = start_deployment(3);
    // Bit N says whether the next query but N for the alias fails.
    let failure_mask = Arc::new(Mutex::new(0_u8));
    let server_mask = failure_mask.clone();
    let (socket, mut query) = (deployment.connector.host.run(|| UdpSocket::bind("127.0.0.1:53").unwrap()), [0; 512]);
    thread::spawn(move || {
        while let Ok((size, peer)) = socket.recv_from(&mut query) {
            const TARGET: &[u8] = b"\x04real\x04test\0";
            let (question, name) = (&query[12..size], &query[12..size - 4]);
            let (code, records) = match name {
                TARGET => (0, vec![encode_record(name, 1, &[127, 0, 0, 1])]),
                b"\x04echo\x04site\x04test\0" => {
                    let mut mask = server_mask.lock().unwrap();
                    *mask = mask.rotate_right(1);
                    match *mask & 0x80 {
                        0 => (0, vec![encode_record(name, 5, TARGET), encode_record(TARGET, 1, &[127, 0, 0, 1])]),
                        _ => (2, Vec::new()),
                    }
                }
                _ => (0, vec![encode_record(name, 1, &[127, 0, 0, 2])]),
            };
            let header = [0x81, 0x80 | code, 0, 1, 0, records.len() as u8, 0, 0, 0, 0];
            socket.send_to(&[&query[..2], &header, question, &records.concat()].concat(), peer).unwrap();
        }
    });
    install_nss_module(&mut deployment);
    fs::write(deployment.directory().join("nsswitch.conf"), "hosts: files dns mock\n").unwrap();
    let settings = "nameserver 127.0.0.1\nsearch site.test other.test\noptions no-aaaa attempts:1\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    set_echo_target(&mut deployment, &format!("echo:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    open_echo_stream(&client);
    for mask in 0..32 {
        *failure_mask.lock().unwrap() = mask;
        expire_answers(&deployment);
        open_echo_stream(&client);
    }
}

#[test]
fn unanswered_qualified_name_leads_to_no_search_domain() {
    const TIMEOUT_CODE: u8 = 6;
    require_lab!();
    let mut deployment = start_deployment(3);
    // The search domain has a wildcard record.
    serve_dns(&deployment.connector, "127.0.0.1", |name, is_ipv4| {
        name.ends_with(b"\x05other\x04test").then(|| (0, if is_ipv4 { vec![127, 0, 0, 1] } else { Vec::new() }))
    });
    let settings = "nameserver 127.0.0.1\nsearch other.test\noptions timeout:1 attempts:1\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    set_echo_target(&mut deployment, &format!("echo.site.test:{ECHO_PORT}"));
    let code = deployment.start_client("laptop").open_stream("echo", ECHO_PORT).unwrap_err();
    assert!([TIMEOUT_CODE, SERVICE_DOWN_CODE].contains(&code), "{code}");
}

#[test]
fn irregular_resolver_files_give_the_address_of_getent() {
    require_lab!();
    let mut deployment = start_deployment(3);
    // The last byte is the length of the name. The other servers refuse.
    serve_dns(&deployment.connector, "127.0.0.1", |name, is_ipv4| {
        Some((0, if is_ipv4 { vec![127, 0, 1, name.len() as u8] } else { Vec::new() }))
    });
    let listener = deployment.connector.host.run(|| std::net::TcpListener::bind("0.0.0.0:8").unwrap());
    set_echo_target(&mut deployment, "a.b:8");
    let client = deployment.start_client("laptop");
    for settings in [
        "search s.test\noptions retrans:1 retry:1 ndots:2",
        "search ss.test\noptions ndots:2, timeout:1",
        "search s.test\noptions ndots:1",
        "domain sss.test t.test\noptions ndots:2",
    ] {
        let text = format!("nameserver 127.0.0.1 127.0.0.8\n{settings}\n");
        deployment.connector.host.run(|| fs::write("/etc/resolv.conf", text)).unwrap();
        expire_answers(&deployment);
        let expected = read_output(deployment.connector.host.command("getent").args(["ahosts", "a.b"]));
        let _stream = client.open_stream("echo", ECHO_PORT).unwrap();
        let address = listener.accept().unwrap().0.local_addr().unwrap().ip().to_string();
        assert_eq!(expected.split_whitespace().next(), Some(&address[..]), "{settings}");
    }
}

#[test]
fn deleted_record_ends_its_address_while_the_next_search_name_is_unanswered() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let is_deleted = Arc::new(Mutex::new(false));
    let is_denied = is_deleted.clone();
    serve_dns(&deployment.connector, "127.0.0.1", move |name, is_ipv4| {
        name.ends_with(b"\x04site\x04test").then(|| match *is_denied.lock().unwrap() {
            true => (3, Vec::new()),
            false => (0, if is_ipv4 { vec![127, 0, 0, 1] } else { Vec::new() }),
        })
    });
    let settings = "nameserver 127.0.0.1\nsearch site.test other.test\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    set_echo_target(&mut deployment, &format!("echo:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    open_echo_stream(&client);
    *is_deleted.lock().unwrap() = true;
    wait_until("the address is dropped", || client.open_stream("echo", ECHO_PORT).is_err());
}

#[test]
fn lame_reply_leads_to_the_next_server_and_drops_no_address() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let code = serve_one_name(&deployment.connector, b"\x04echo\x04site\x04test", "");
    serve_dns_with_flags(&deployment.connector, "127.0.0.9", |_, _| Some((0, Vec::new())));
    let settings = "nameserver 127.0.0.9\nnameserver 127.0.0.1\nsearch site.test other.test\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    set_echo_target(&mut deployment, &format!("echo:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    open_echo_stream(&client);
    *code.lock().unwrap() = 2;
    thread::sleep(Duration::from_millis(1100));
    open_echo_stream(&client);
}

#[test]
fn refused_search_domain_leads_to_no_other_domain_and_drops_no_address() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let code = serve_one_name(&deployment.connector, b"\x04echo\x04site\x04test", "site.test other.test");
    let _other_host = deployment.connector.host.run(|| std::net::TcpListener::bind("127.0.0.2:8").unwrap());
    *code.lock().unwrap() = 5;
    set_echo_target(&mut deployment, "echo:8");
    let client = deployment.start_client("laptop");
    assert_eq!(client.open_stream("echo", ECHO_PORT).err(), Some(SERVICE_DOWN_CODE));
    *code.lock().unwrap() = 3;
    wait_until("the next domain is used after a denial", || client.open_stream("echo", ECHO_PORT).is_ok());
    *code.lock().unwrap() = 5;
    thread::sleep(Duration::from_millis(1100));
    client.open_stream("echo", ECHO_PORT).unwrap();
}

/// An NSS module that resolves only `listed`, to 127.0.0.1, and is unavailable while `$OUTAGE_PATH` exists.
const NSS_MODULE_SOURCE: &str = r#"
#include <netdb.h>
#include <nss.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum nss_status _nss_mock_gethostbyname2_r(const char *name, int family, struct hostent *result, char *buffer,
                                           size_t size, int *error, int *host_error) {
    static char address[] = {127, 0, 0, 1}, *addresses[] = {address, NULL};
    if (access(getenv("OUTAGE_PATH"), F_OK) == 0) {
        *host_error = TRY_AGAIN;
        return NSS_STATUS_UNAVAIL;
    }
    if (strcmp(name, "listed") != 0 || family != AF_INET) {
        *host_error = HOST_NOT_FOUND;
        return NSS_STATUS_NOTFOUND;
    }
    *result = (struct hostent){"listed", &addresses[1], AF_INET, sizeof address, addresses};
    return NSS_STATUS_SUCCESS;
}
"#;

/// Returns the module's `OUTAGE_PATH`.
fn install_nss_module(deployment: &mut Deployment) -> std::path::PathBuf {
    let directory = deployment.directory().to_owned();
    fs::write(directory.join("mock.c"), NSS_MODULE_SOURCE).unwrap();
    let script = "cd \"$0\"; cc -shared -fPIC -o libnss_mock.so.2 mock.c
        echo 'hosts: files mock dns' >nsswitch.conf; mount --bind nsswitch.conf /etc/nsswitch.conf
        echo 'options timeout:30' >>/etc/resolv.conf";
    read_output(deployment.connector.host.command("sh").args(["-ec", script]).arg(&directory));
    deployment.connector.environment.push(("LD_LIBRARY_PATH".into(), directory.to_str().unwrap().into()));
    let outage_path = directory.join("outage");
    deployment.connector.environment.push(("OUTAGE_PATH".into(), outage_path.to_str().unwrap().into()));
    outage_path
}

#[test]
fn address_outlasts_an_outage_of_both_its_nss_source_and_dns() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_dns(&deployment.connector, "127.0.0.1", |_, _| None);
    let outage_path = install_nss_module(&mut deployment);
    set_echo_target(&mut deployment, &format!("listed:{ECHO_PORT}"));
    let client = deployment.start_client("laptop");
    open_echo_stream(&client);
    fs::write(outage_path, "").unwrap();
    for _ in 0..3 {
        thread::sleep(Duration::from_millis(1100));
        open_echo_stream(&client);
    }
}

#[test]
fn earlier_nss_source_overrides_dns_and_adds_no_dns_timeout() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_dns(&deployment.connector, "127.0.0.1", |name, is_ipv4| {
        is_ipv4.then(|| (0, vec![127, 0, 0, if name.starts_with(b"\x04echo") { 1 } else { 2 }]))
    });
    install_nss_module(&mut deployment);
    for host in ["listed", "echo"] {
        set_echo_target(&mut deployment, &format!("{host}:{ECHO_PORT}"));
        open_echo_stream(&deployment.start_client(&format!("{host}-client")));
    }
}

#[test]
fn option_use_vc_makes_queries_use_tcp() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let listener = deployment.connector.host.run(|| std::net::TcpListener::bind("127.0.0.1:53").unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let (mut size, mut query) = ([0; 2], [0; 512]);
            while stream.read_exact(&mut size).and_then(|()| stream.read_exact(&mut query[..size[1].into()])).is_ok() {
                let (question, header) = (&query[12..size[1].into()], [0x81, 0x80, 0, 1, 0, 1, 0, 0, 0, 0]);
                let record = [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 1, 0, 4, 127, 0, 0, 1];
                let reply = [&query[..2], &header, question, &record].concat();
                _ = stream.write_all(&[&[0, reply.len() as u8], &reply[..]].concat());
            }
        }
    });
    let settings = "nameserver 127.0.0.1\noptions use-vc no-aaaa timeout:30\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    set_echo_target(&mut deployment, &format!("echo.site.test:{ECHO_PORT}"));
    open_echo_stream(&deployment.start_client("laptop"));
}

fn encode_record(name: &[u8], record_type: u8, data: &[u8]) -> Vec<u8> {
    [name, &[0, record_type, 0, 1, 0, 0, 0, 1, 0, data.len() as u8], data].concat()
}

/// Truncates every reply over UDP, and answers over TCP with the records for the question. Each reply takes `delay`.
fn serve_truncating_dns(connector: &HostedNode, delay: Duration, list_records: fn(&[u8]) -> Vec<Vec<u8>>) {
    serve_dns_with_flags(connector, "127.0.0.1", move |_, _| {
        thread::sleep(delay);
        Some((0x200 | RECURSION_AVAILABLE, Vec::new()))
    });
    let listener = connector.host.run(|| std::net::TcpListener::bind("127.0.0.1:53").unwrap());
    let serve_connection = move |mut stream: std::net::TcpStream| {
        let (mut size, mut query) = ([0; 2], [0; 512]);
        while stream.read_exact(&mut size).and_then(|()| stream.read_exact(&mut query[..size[1].into()])).is_ok() {
            let question = &query[12..size[1].into()];
            let records = list_records(question);
            let header = [0x81, 0x80, 0, 1, 0, records.len() as u8, 0, 0, 0, 0];
            let reply = [&query[..2], &header, question, &records.concat()].concat();
            thread::sleep(delay);
            _ = stream.write_all(&[&[0, reply.len() as u8], &reply[..]].concat());
        }
    };
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|stream| drop(thread::spawn(move || serve_connection(stream))));
    });
}

#[test]
fn alias_without_an_address_leads_to_no_other_search_domain() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_truncating_dns(&deployment.connector, Duration::ZERO, |question| match &question[..question.len() - 4] {
        name @ b"\x07removed\x04site\x04test\0" => vec![encode_record(name, 5, b"\x05empty\x04test\0")],
        name @ b"\x04loop\x04site\x04test\0" => vec![encode_record(name, 5, name)],
        b"\x05empty\x04test\0" | b"\x06absent\x04site\x04test\0" => Vec::new(),
        name => vec![encode_record(name, 1, &[127, 0, 0, 1])],
    });
    // The second server has a view without the aliases.
    serve_dns(&deployment.connector, "127.0.0.9", |_, _| Some((0, Vec::new())));
    let settings = "nameserver 127.0.0.1\nnameserver 127.0.0.9\nsearch site.test other.test\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    for (name, expected) in [("removed", Some(SERVICE_DOWN_CODE)), ("loop", Some(SERVICE_DOWN_CODE)), ("absent", None)]
    {
        set_echo_target(&mut deployment, &format!("{name}:{ECHO_PORT}"));
        assert_eq!(deployment.start_client(name).open_stream("echo", ECHO_PORT).err(), expected, "{name}");
    }
}

#[test]
fn later_server_without_the_alias_does_not_replace_it() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_truncating_dns(&deployment.connector, Duration::ZERO, list_unresolvable_alias);
    // The second server's view has a listening host under the alias's name, and under its target.
    serve_dns(&deployment.connector, "127.0.0.9", |_, is_ipv4| {
        Some((0, if is_ipv4 { vec![127, 0, 0, 1] } else { Vec::new() }))
    });
    let settings = "nameserver 127.0.0.1\nnameserver 127.0.0.9\nsearch site.test\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    set_echo_target(&mut deployment, &format!("echo:{ECHO_PORT}"));
    assert_eq!(deployment.start_client("laptop").open_stream("echo", ECHO_PORT).err(), Some(SERVICE_DOWN_CODE));
}

/// Every name is an alias of `real.test`, which therefore does not resolve.
fn list_unresolvable_alias(question: &[u8]) -> Vec<Vec<u8>> {
    vec![encode_record(&question[..question.len() - 4], 5, b"\x04real\x04test\0")]
}

#[test]
fn alias_without_an_address_hides_no_later_nss_source() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_truncating_dns(&deployment.connector, Duration::ZERO, |question| match &question[..question.len() - 4] {
        b"\x05empty\x04test\0" => Vec::new(),
        name => vec![encode_record(name, 5, b"\x05empty\x04test\0")],
    });
    install_nss_module(&mut deployment);
    fs::write(deployment.directory().join("nsswitch.conf"), "hosts: files dns mock\n").unwrap();
    set_echo_target(&mut deployment, &format!("listed:{ECHO_PORT}"));
    open_echo_stream(&deployment.start_client("laptop"));
}

#[test]
fn query_over_tcp_has_its_own_timeout_after_a_truncated_reply() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_truncating_dns(&deployment.connector, Duration::from_millis(2700), |_| {
        vec![encode_record(b"\x01a\x04test\0", 1, &[127, 0, 0, 1])]
    });
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", "nameserver 127.0.0.1\noptions no-aaaa\n")).unwrap();
    set_echo_target(&mut deployment, &format!("a.test:{ECHO_PORT}"));
    open_echo_stream(&deployment.start_client("laptop"));
}

#[test]
fn slow_ipv6_answer_leads_to_no_other_search_domain() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_dns(&deployment.connector, "127.0.0.1", |name, is_ipv4| {
        match (name.ends_with(b"\x04site\x04test"), is_ipv4) {
            (true, false) => {
                Some((0, Ipv6Addr::LOCALHOST.octets().into())).inspect(|_| thread::sleep(Duration::from_millis(3500)))
            }
            (false, true) => Some((0, vec![127, 0, 0, 2])),
            _ => Some((0, Vec::new())),
        }
    });
    let settings = "nameserver 127.0.0.1\nsearch site.test other.test\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    let _listener = deployment.connector.host.run(|| std::net::TcpListener::bind("[::1]:8").unwrap());
    set_echo_target(&mut deployment, "echo:8");
    deployment.start_client("laptop").open_stream("echo", ECHO_PORT).unwrap();
}

#[test]
fn unanswered_query_of_an_ipv6_only_target_is_repeated() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let first_query_at = std::sync::OnceLock::new();
    serve_dns(&deployment.connector, "127.0.0.1", move |name, is_ipv4| {
        match (name.ends_with(b"\x04site\x04test"), is_ipv4) {
            (true, false) if first_query_at.get_or_init(Instant::now).elapsed() < Duration::from_millis(1800) => None,
            (true, false) => Some((0, Ipv6Addr::LOCALHOST.octets().into())),
            (false, true) => Some((0, vec![127, 0, 0, 2])),
            _ => Some((0, Vec::new())),
        }
    });
    let settings = "nameserver 127.0.0.1\nsearch site.test other.test\noptions timeout:2\n";
    deployment.connector.host.run(|| fs::write("/etc/resolv.conf", settings)).unwrap();
    let _listener = deployment.connector.host.run(|| std::net::TcpListener::bind("[::1]:8").unwrap());
    set_echo_target(&mut deployment, "echo:8");
    deployment.start_client("laptop").open_stream("echo", ECHO_PORT).unwrap();
}

#[test]
fn unanswered_ipv6_queries_refuse_no_stream() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_dns(&deployment.connector, "127.0.0.1", |_, is_ipv4| is_ipv4.then(|| (0, vec![127, 0, 0, 1])));
    set_echo_target(&mut deployment, &format!("echo.site.test:{ECHO_PORT}"));
    open_echo_stream(&deployment.start_client("laptop"));
}

#[test]
fn streams_that_wait_for_a_silent_resolver_share_one_thread() {
    require_lab!();
    let mut deployment = start_deployment(3);
    serve_dns(&deployment.connector, "127.0.0.1", |_, _| None);
    set_echo_target(&mut deployment, "silent.example:7");
    let (client, connector) = (deployment.start_client("laptop"), &deployment.connector);
    thread::scope(|scope| {
        (0..100).for_each(|_| _ = scope.spawn(|| client.open_stream("echo", ECHO_PORT).unwrap_err()));
        connector.wait_for_metric("weir_connector_streams", 100.0);
        assert_download(&deployment, &client, 1 << 20);
        assert!(connector.read_process_field("Threads").unwrap().parse::<usize>().unwrap() < 20);
    });
}

#[test]
fn either_address_of_a_target_may_be_silent() {
    require_lab!();
    let mut deployment = start_deployment(3);
    add_dual_stack_name(&deployment);
    let _listener = deployment.connector.host.run(|| std::net::TcpListener::bind("[::]:8").unwrap());
    let client = deployment.start_client("laptop");
    for family in ["ipv4", "ipv6"] {
        let chain = format!("type filter hook input priority 0; meta nfproto {family} tcp dport 8 drop;");
        let script = format!(
            "table inet silence\ndelete table inet silence\ntable inet silence {{ chain input {{ {chain} }}; }}"
        );
        deployment.connector.host.run_nftables(&script).unwrap();
        set_echo_target(&mut deployment, "dual.example:8");
        wait_until("a stream opens", || client.open_stream("echo", ECHO_PORT).is_ok());
        assert_eq!(deployment.connector.read_events("service_connect_failed").len(), 0, "{family}");
    }
}

#[test]
fn dead_service_on_a_host_without_ipv6_is_down() {
    require_lab!();
    let mut deployment = start_deployment(3);
    deployment.connector.host.set_sysctl("net.ipv6.conf.all.disable_ipv6", "1").unwrap();
    add_dual_stack_name(&deployment);
    set_echo_target(&mut deployment, "dual.example:9");
    let client = deployment.start_client("laptop");
    assert_eq!(client.open_stream("echo", ECHO_PORT).err(), Some(SERVICE_DOWN_CODE));
    assert!(!is_echo_healthy(&deployment));
}

#[test]
fn dns_failure_hides_no_later_nss_source() {
    require_lab!();
    let mut deployment = start_deployment(3);
    install_nss_module(&mut deployment);
    fs::write(deployment.directory().join("nsswitch.conf"), "hosts: files dns mock\n").unwrap();
    deployment
        .connector
        .host
        .run(|| fs::write("/etc/resolv.conf", "nameserver 127.0.0.1\nsearch site.test\n"))
        .unwrap();
    set_echo_target(&mut deployment, &format!("listed:{ECHO_PORT}"));
    open_echo_stream(&deployment.start_client("stopped-server"));
    serve_truncating_dns(&deployment.connector, Duration::ZERO, list_unresolvable_alias);
    set_echo_target(&mut deployment, &format!("listed:{ECHO_PORT}"));
    open_echo_stream(&deployment.start_client("unresolvable-alias"));
}

#[test]
fn last_answer_serves_a_service_with_several_hosts_through_a_dns_failure() {
    require_lab!();
    let deployment = start_deployment(3);
    let response_code = serve_one_name(&deployment.connector, b"\x01a\x04site\x04test", "other.test");
    let script = "cd \"$0\"; echo 'hosts: dns files' >nsswitch.conf; mount --bind nsswitch.conf /etc/nsswitch.conf";
    read_output(deployment.connector.host.command("sh").args(["-ec", script]).arg(deployment.directory()));
    allow_networks(&deployment, "['127.0.0.0/8']");
    let service = format!("[[service]]\nname = 'all'\nsite = 'site'\nhosts = ['*.site.test']\nport = {ECHO_PORT}\n");
    add_services(&deployment, &service);
    let client = deployment.start_client("laptop");
    let open_stream = || client.host.run(|| connect_socks(SOCKS_ADDRESS, "a.site.test", ECHO_PORT));
    for code in [0, 2, 2] {
        *response_code.lock().unwrap() = code;
        thread::sleep(Duration::from_millis(1100));
        open_stream().unwrap();
    }
    *response_code.lock().unwrap() = 3;
    wait_until("the denial ends the address", || open_stream().err() == Some(SERVICE_DOWN_CODE));
}

/// The streams of a paused client hold every local port towards the service, or every descriptor that streams may have.
#[test]
fn connect_that_lacks_a_port_or_a_descriptor_takes_it_from_a_parked_session() {
    require_lab!();
    for lacks_ports in [true, false] {
        let deployment = start_deployment(3);
        let (connector, clients) = (&deployment.connector, ["first", "second"].map(|it| deployment.start_client(it)));
        clients.iter().for_each(|client| drop(open_echo_stream(client)));
        if lacks_ports {
            connector.host.run(|| fs::write("/proc/sys/net/ipv4/ip_local_port_range", "20000 20099")).unwrap();
        } else {
            read_output(
                std::process::Command::new("prlimit").args(["--nofile=250", &format!("--pid={}", connector.pid)]),
            );
        }
        let streams: Vec<_> = (0..300).map_while(|_| clients[0].open_stream("echo", ECHO_PORT).ok()).collect();
        assert!((50..300).contains(&streams.len()), "{}", streams.len());
        clients[0].send_signal(Signal::STOP);
        connector.wait_for_metric("weir_connector_parked_sessions", 1.0);
        let _streams = [(); 20].map(|()| open_echo_stream(&clients[1]));
        assert_eq!(connector.read_metric("weir_connector_evicted_sessions_total"), 1.0);
    }
}

#[test]
fn service_with_several_hosts_keeps_its_host_while_the_hosts_file_is_rewritten() {
    require_lab!();
    let deployment = start_deployment(3);
    let site = &deployment.connector.host;
    serve_one_name(&deployment.connector, b"", "site.test");
    add_site_hosts(&deployment, &[("a.other.test", "127.0.0.1")]);
    allow_networks(&deployment, "['127.0.0.0/8']");
    let service = format!("[[service]]\nname = 'all'\nsite = 'site'\nhosts = ['*.other.test']\nport = {ECHO_PORT}\n");
    add_services(&deployment, &service);
    let (client, text) = (deployment.start_client("laptop"), site.run(|| fs::read("/etc/hosts")).unwrap());
    let open_stream = || client.host.run(|| connect_socks(SOCKS_ADDRESS, "a.other.test", ECHO_PORT));
    // A busy machine can stretch the rewrite beyond the connector's 250 ms, and such a trial says nothing.
    let result = wait_for_value("a rewrite has taken less than 200 ms", || {
        wait_until("the hosts file applies", || open_stream().is_ok());
        thread::sleep(Duration::from_millis(1100));
        let started_at = std::time::Instant::now();
        site.run(|| fs::write("/etc/hosts", "")).unwrap();
        thread::scope(|scope| {
            let stream = scope.spawn(open_stream);
            thread::sleep(Duration::from_millis(80));
            site.run(|| fs::write("/etc/hosts", &text)).unwrap();
            let is_valid = started_at.elapsed() < Duration::from_millis(200);
            Some(stream.join().unwrap().and_then(|_| open_stream())).filter(|_| is_valid)
        })
    });
    result.unwrap();
}
