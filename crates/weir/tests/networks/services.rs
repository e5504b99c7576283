//! Services with wildcards, subnets, port ranges and targets in the topology.

use std::{
    fs,
    io::{self, Write},
    net::{Ipv4Addr, Ipv6Addr, TcpListener, TcpStream},
    process::Stdio,
    thread,
};

use crate::{
    fixture::*,
    support::{deployment::*, *},
};

const NOT_ALLOWED_CODE: u8 = 2;
const SERVICES: &str = "
    [[service]]
    name = 'plant'
    site = 'site'
    hosts = ['*.plant.example', '10.20.0.0/16', 'fd20::/64']
    ports = [80, '5000-5009']
    [[service]]
    name = 'reports'
    site = 'site'
    hosts = ['reports.example']
    port = 81
    ports = [5001]
    target = '10.20.0.2:5000'
    [[site]]
    name = 'restricted'
    [[service]]
    name = 'safety'
    site = 'restricted'
    hosts = ['safety.plant.example', '10.20.0.9']
    port = 80
";

/// The connector's host has every address of the site, and each of its ports answers with the address that was dialed.
fn start_site(allowed_networks: &str) -> Deployment {
    let deployment = Deployment::start(DeploymentOptions { relay_count: 3, ..Default::default() });
    let names = [
        ("a.plant.example", "10.20.0.1"),
        ("deep.b.plant.example", "10.20.0.2"),
        ("safety.plant.example", "10.20.0.9"),
        ("alias.plant.example", "10.20.0.9"),
        ("listed.example", "10.20.0.9"),
        ("both.plant.example", "10.20.0.9"),
        ("both.plant.example", "10.20.0.2"),
        ("outside.plant.example", "10.30.0.1"),
        ("loopback.plant.example", "127.0.0.1"),
        ("link.plant.example", "169.254.7.7"),
        ("mixed.plant.example", "127.0.0.1"),
        ("mixed.plant.example", "10.20.0.1"),
    ];
    add_site_hosts(&deployment, &names);
    read_output(deployment.connector.host.command("ip").args(["address", "add", "fd20::1", "dev", "lo"]));
    for port in [80, 5000, 5001, 5010] {
        let listener = deployment.connector.host.run(|| TcpListener::bind((Ipv6Addr::UNSPECIFIED, port)).unwrap());
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let address = stream.local_addr().unwrap();
                let body = format!("<{} {}>", address.ip().to_canonical(), address.port());
                _ = write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len());
                _ = stream.shutdown(std::net::Shutdown::Write);
                thread::spawn(move || io::copy(&mut stream, &mut io::sink()));
            }
        });
    }
    allow_networks(&deployment, allowed_networks);
    add_services(&deployment, SERVICES);
    deployment
}

#[track_caller]
fn assert_dialed(reader: impl io::Read, expected: &str) {
    let text = io::read_to_string(reader).unwrap();
    assert!(text.ends_with(&format!("<{expected}>")), "{text}");
}

fn open_socks(client: &HostedNode, host: &str, port: u16) -> Result<TcpStream, u8> {
    client.host.run(|| connect_socks(SOCKS_ADDRESS, host, port))
}

#[test]
fn client_runs_without_a_proxy_whose_default_and_built_in_ports_are_busy() {
    require_lab!();
    let deployment = Deployment::start(DeploymentOptions { relay_count: 3, ..Default::default() });
    // The default for SOCKS5 is also its built-in address.
    add_services(&deployment, "[client]\nsocks = '127.0.0.1:1080'\nhttp = '127.0.0.1:3128'\n");
    let mut client = deployment.create_client("laptop", weir_lab::AddressFamilies::Ipv4);
    deployment.enroll_node(&client);
    let _listeners =
        client.host.run(|| [1080, 3128, 8118].map(|it| std::net::TcpListener::bind(("127.0.0.1", it)).unwrap()));
    client.start();
    let listeners = wait_for_value("the client answers", || {
        Some(client.read_json(&["status"])["listeners"].take()).filter(|it| it["control"].is_string())
    });
    assert!(listeners["socks"].is_null() && listeners["http"].is_null(), "{listeners}");
    assert_eq!(client.read_events("default_not_applied").len(), 3);
}

#[test]
fn every_interface_reaches_the_requested_host_and_port() {
    require_lab!();
    let deployment = start_site("['10.20.0.0/16', 'fd20::/64']");
    let client = deployment.start_client("laptop");
    let cases = [
        ("a.plant.example:80", "10.20.0.1 80"),
        ("deep.b.plant.example:5001", "10.20.0.2 5001"),
        ("10.20.0.9:5000", "10.20.0.9 5000"),
        ("[fd20::1]:80", "fd20::1 80"),
        ("reports.example:81", "10.20.0.2 5000"),
        ("reports.weir:5001", "10.20.0.2 5001"),
    ];
    for (destination, expected) in cases {
        let socks_proxy = format!("socks5h://{SOCKS_ADDRESS}");
        let http_proxy = format!("http://{HTTP_PROXY_ADDRESS}");
        for arguments in [&["-x", &socks_proxy][..], &["-x", &http_proxy], &["-px", &http_proxy]] {
            let mut curl = client.create_host_command("curl");
            assert_dialed(read_output(curl.arg("-sS").args(arguments).arg(destination)).as_bytes(), expected);
        }
        let output = read_output(&mut client.create_command(&["forward", "add", destination, "0"]));
        let forward = output.split(' ').next().unwrap().parse().unwrap();
        assert_dialed(client.host.run(|| connect_tcp(forward).unwrap()), expected);
        assert_dialed(read_output(&mut client.create_command(&["connect", destination])).as_bytes(), expected);
    }
    for (destination, _) in cases {
        wait_until("the access log has the destination of each stream", || {
            let events = deployment.connector.read_events("stream_opened");
            events.iter().filter(|event| event["destination"] == destination).count() == 5
        });
    }

    // The most specific entry decides, and a wider one does not replace its refusal.
    for host in ["safety.plant.example", "10.20.0.9"] {
        assert!(open_socks(&client, host, 80).is_err(), "{host}");
    }
    for (host, port, code) in [("a.plant.example", 5010, 4), ("plant.example", 80, 4), ("10.30.0.1", 80, 8)] {
        assert_eq!(open_socks(&client, host, port).err(), Some(code), "{host}");
    }
    // One absent host says nothing about the others.
    assert_eq!(open_socks(&client, "absent.plant.example", 80).err(), Some(5));
    assert_eq!(open_socks(&client, "a.plant.example", 5002).err(), Some(5));
    assert_eq!(deployment.connector.read_metric("weir_connector_unhealthy_services"), 0.0);
}

#[test]
fn connector_checks_the_resolved_address_against_its_own_file() {
    require_lab!();
    let deployment = start_site("[]");
    let client = deployment.start_client("laptop");
    for host in ["a.plant.example", "reports.example"] {
        let error = read_error(&mut client.create_command(&["connect", host, "5001"]));
        assert!(error.contains("needs a target or `allowed_networks`"), "{error}");
    }
    for (networks, expected) in [
        ("['10.20.0.0/16']", [None, None, None, Some("10.20.0.1")]),
        ("['0.0.0.0/0']", [Some("10.30.0.1"), None, None, Some("10.20.0.1")]),
        ("['127.0.0.1', '169.254.7.0/24']", [None, Some("127.0.0.1"), Some("169.254.7.7"), Some("127.0.0.1")]),
    ] {
        allow_networks(&deployment, networks);
        for (label, expected) in ["outside", "loopback", "link", "mixed"].into_iter().zip(expected) {
            let result = open_socks(&client, &format!("{label}.plant.example"), 80);
            match expected {
                Some(address) => assert_dialed(result.unwrap(), &format!("{address} 80")),
                None => assert_eq!(result.err(), Some(NOT_ALLOWED_CODE), "{label} with {networks}"),
            }
        }
    }
    assert_eq!(open_socks(&client, "reports.example", 81).err(), Some(NOT_ALLOWED_CODE));
    wait_until("the access log has the refusal", || {
        let events = deployment.connector.read_events("stream_refused");
        events.iter().any(|it| it["destination"] == "link.plant.example:80" && it["reason"] == "address_not_allowed")
    });
}

#[test]
fn alias_below_a_wildcard_does_not_reach_an_excluded_address() {
    require_lab!();
    let deployment = start_site("['10.20.0.0/16']");
    let services = "
        [[service]]
        name = 'listed'
        site = 'site'
        hosts = ['listed.example']
        port = 80
        [[service]]
        name = 'sensors'
        site = 'site'
        hosts = ['*.plant.example']
        ports = ['80/udp', 6000]
        [[service]]
        name = 'alarms'
        site = 'restricted'
        hosts = ['10.20.0.8/30']
        ports = ['80/udp']
    ";
    add_services(&deployment, services);
    let (client, site) = (deployment.start_client("laptop"), &deployment.connector);
    assert_eq!(open_socks(&client, "alias.plant.example", 80).err(), Some(NOT_ALLOWED_CODE));
    for (host, port, expected) in [
        ("alias.plant.example", 5000, "10.20.0.9 5000"),
        ("both.plant.example", 80, "10.20.0.2 80"),
        ("listed.example", 80, "10.20.0.9 80"),
    ] {
        assert_dialed(open_socks(&client, host, port).unwrap(), expected);
    }

    let output = read_output(&mut client.create_command(&["forward", "add", "alias.plant.example:80/udp", "0"]));
    let socket = client.host.run(|| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.send_to(b"a", output.split(' ').next().unwrap()).unwrap();
    let refusal = &site.wait_for_events("stream_refused", 2)[1];
    assert_eq!(refusal["destination"], "alias.plant.example:80/udp");
    assert_eq!(refusal["reason"], "address_not_allowed");

    // A later exclusion ends an open stream, whichever process of the connector has dialed it.
    let _listener = site.host.run(|| TcpListener::bind("0.0.0.0:6000").unwrap());
    let inherited = open_socks(&client, "alias.plant.example", 6000).unwrap();
    read_output(&mut site.create_command(&["connector", "upgrade"]));
    let streams = [inherited, open_socks(&client, "alias.plant.example", 6000).unwrap()];
    add_services(
        &deployment,
        "[[service]]\nname = 'valves'\nsite = 'restricted'\nhosts = ['10.20.0.9']\nport = 6000\n",
    );
    for stream in streams {
        assert_eq!(io::read_to_string(stream).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
}

fn replace_in_topology(deployment: &Deployment, old_text: &str, new_text: &str) {
    let path = deployment.get_topology_path();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(old_text, new_text)).unwrap();
    add_services(deployment, "");
}

#[test]
fn listed_name_and_target_do_not_reach_an_address_that_a_denied_service_lists() {
    require_lab!();
    let deployment = start_site("['10.20.0.0/16']");
    let create_service = |name: &str, site: &str, port: u16, settings: &str| {
        format!("[[service]]\nname = '{name}'\nsite = '{site}'\nports = [{port}, '{port}/udp']\n{settings}\n")
    };
    let services = [
        create_service("listed", "site", 5000, "hosts = ['listed.example', 'both.plant.example']"),
        create_service("by-address", "site", 5000, "hosts = ['10.40.0.1']\ntarget = '10.20.0.9'"),
        create_service("by-name", "site", 5000, "hosts = ['*.front.example']\ntarget = 'listed.example'"),
        create_service("bare", "site", 5000, "target = '10.20.0.9'"),
        create_service("valves", "site", 5000, "hosts = ['10.20.0.8/30']"),
    ];
    add_services(&deployment, &services.concat());
    let allowed = "['listed', 'by-address', 'by-name', 'bare']";
    replace_in_topology(&deployment, "sites = ['site']", &format!("services = {allowed}"));
    let (client, site) = (deployment.start_client("laptop"), &deployment.connector);
    let hosts = ["listed.example", "listed.weir", "10.40.0.1", "a.front.example", "by-name.weir", "bare.weir"];
    // One host is more specific than a subnet.
    hosts.iter().for_each(|host| assert_dialed(open_socks(&client, host, 5000).unwrap(), "10.20.0.9 5000"));

    replace_in_topology(&deployment, "10.20.0.8/30", "10.20.0.9");
    for host in hosts {
        assert_eq!(open_socks(&client, host, 5000).err(), Some(NOT_ALLOWED_CODE), "{host}");
    }
    assert_dialed(open_socks(&client, "both.plant.example", 5000).unwrap(), "10.20.0.2 5000");
    let output = read_output(&mut client.create_command(&["forward", "add", "bare.weir:5000/udp", "0"]));
    let socket = client.host.run(|| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.send_to(b"a", output.split(' ').next().unwrap()).unwrap();
    assert_eq!(site.wait_for_events("stream_refused", hosts.len() + 1)[hosts.len()]["reason"], "address_not_allowed");

    let config = fs::read_to_string(&site.config).unwrap();
    fs::write(&site.config, config + "connector.services.bare = '10.20.0.9:5000'\n").unwrap();
    allow_networks(&deployment, "['10.20.0.0/16']");
    assert_eq!(open_socks(&client, "bare.weir", 5000).err(), Some(NOT_ALLOWED_CODE));

    // Another site may have its own host at that address.
    let [at_own_site, at_other_site] = ["site", "restricted"].map(|it| format!("name = 'valves'\nsite = '{it}'"));
    replace_in_topology(&deployment, &at_own_site, &at_other_site);
    hosts.iter().for_each(|host| assert_dialed(open_socks(&client, host, 5000).unwrap(), "10.20.0.9 5000"));
    replace_in_topology(&deployment, &at_other_site, &at_own_site);
    replace_in_topology(&deployment, allowed, "['listed', 'by-address', 'by-name', 'bare', 'valves']");
    hosts.iter().for_each(|host| assert_dialed(open_socks(&client, host, 5000).unwrap(), "10.20.0.9 5000"));
}

#[test]
fn exclusion_of_a_single_address_resets_the_streams_of_listed_names_and_targets() {
    require_lab!();
    let deployment = start_site("['10.20.0.0/16']");
    let services = "
        [[service]]
        name = 'listed'
        site = 'site'
        hosts = ['listed.example']
        port = 6000
        keep_streams = true
        [[service]]
        name = 'targeted'
        site = 'site'
        target = '10.20.0.9'
        port = 6000
    ";
    add_services(&deployment, services);
    let (client, site) = (deployment.start_client("laptop"), &deployment.connector);
    let listener = site.host.run(|| TcpListener::bind("0.0.0.0:6000").unwrap());
    let open_streams = || ["listed.example", "listed.weir", "targeted.weir"].map(|it| open_socks(&client, it, 6000));
    let inherited = open_streams();
    read_output(&mut site.create_command(&["connector", "upgrade"]));
    let mut streams = Vec::from_iter([inherited, open_streams()].into_iter().flatten().map(Result::unwrap));
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            thread::spawn(move || io::copy(&mut &socket, &mut &socket));
        }
    });
    replace_in_topology(&deployment, "sites = ['site']", "services = ['listed', 'targeted']");
    add_services(
        &deployment,
        "[[service]]\nname = 'valves'\nsite = 'restricted'\nhosts = ['10.20.0.9']\nport = 6000\n",
    );
    streams.iter_mut().for_each(|stream| assert_echo(stream, b"the address is listed at another site"));
    replace_in_topology(&deployment, "name = 'valves'\nsite = 'restricted'", "name = 'valves'\nsite = 'site'");
    for stream in streams {
        assert_eq!(io::read_to_string(stream).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
}

#[test]
fn exclusion_resets_the_streams_that_were_opened_by_address() {
    require_lab!();
    let deployment = start_site("['10.20.0.0/16']");
    let create_service = |name: &str, site: &str, hosts: &str, rest: &str| {
        format!("[[service]]\nname = '{name}'\nsite = '{site}'\nhosts = [{hosts}]\n{rest}\n")
    };
    let services = [
        create_service("kept", "site", "'10.20.0.0/24'", "port = 6000\nkeep_streams = true"),
        create_service("feed", "site", "'10.20.0.0/24'", "port = 6001"),
    ];
    add_services(&deployment, &services.concat());
    let (client, site) = (deployment.start_client("laptop"), &deployment.connector);
    let listeners = [6000, 6001].map(|port| site.host.run(|| TcpListener::bind(("0.0.0.0", port)).unwrap()));
    let assert_carries_data = |(stream, service_end): &mut (TcpStream, TcpStream)| {
        service_end.write_all(b"a").and_then(|()| io::Read::read_exact(stream, &mut [0])).unwrap();
    };
    let open_streams = |host: &str| {
        listeners.each_ref().map(|listener| {
            let stream = open_socks(&client, host, listener.local_addr().unwrap().port()).unwrap();
            let mut ends = (stream, listener.accept().unwrap().0);
            assert_carries_data(&mut ends);
            ends
        })
    };
    let [single, in_subnet, mut moved] = ["10.20.0.2", "10.20.0.9", "10.20.0.1"].map(open_streams);

    let services = [
        create_service("valves", "restricted", "'10.20.0.2', '10.20.0.8/30'", "ports = [6000, 6001]"),
        create_service("allowed", "site", "'10.20.0.1'", "ports = [6000, 6001]"),
    ];
    add_services(&deployment, &services.concat());
    for (stream, _service_end) in single.into_iter().chain(in_subnet) {
        assert_eq!(io::read_to_string(stream).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
    moved.iter_mut().for_each(assert_carries_data);
}

#[test]
fn address_of_an_open_stream_is_checked_whenever_its_name_is_not_listed() {
    require_lab!();
    let deployment = start_site("['10.20.0.0/16']");
    let create_service = |name: &str, site: &str, hosts: &str, port: u16| {
        format!(
            "[[service]]\nname = '{name}'\nsite = '{site}'\nhosts = [{hosts}]\nport = {port}\nkeep_streams = true\n"
        )
    };
    let services = [
        create_service("listing", "site", "'alias.plant.example', '*.plant.example'", 6000),
        create_service("valves", "restricted", "'10.20.0.8/30'", 6000),
        create_service("wildcard", "site", "'*.example'", 6001),
    ];
    add_services(&deployment, &services.concat());
    let (client, site) = (deployment.start_client("laptop"), &deployment.connector);
    let listeners = [6000, 6001].map(|port| site.host.run(|| TcpListener::bind(("0.0.0.0", port)).unwrap()));
    let mut streams = [6000, 6001].map(|port| open_socks(&client, "alias.plant.example", port).unwrap());
    let mut service_ends = listeners.map(|listener| listener.accept().unwrap().0);

    replace_in_topology(&deployment, "['*.example']", "['*.other.example']");
    read_output(&mut site.create_command(&["connector", "upgrade"]));
    for (stream, service_end) in streams.iter_mut().zip(&mut service_ends) {
        service_end.write_all(b"a").and_then(|()| io::Read::read_exact(stream, &mut [0])).unwrap();
    }
    replace_in_topology(&deployment, "'alias.plant.example', ", "");
    add_services(&deployment, &create_service("pumps", "restricted", "'10.20.0.9'", 6001));
    for stream in streams {
        assert_eq!(io::read_to_string(stream).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
}

#[test]
fn upgrade_keeps_whether_a_stream_was_dialed_at_a_target() {
    require_lab!();
    let deployment = start_site("['10.20.0.0/16']");
    let create_service = |name: &str, site: &str, host: &str, port: u16, target: &str| {
        format!("[[service]]\nname = '{name}'\nsite = '{site}'\nhosts = ['{host}']\nport = {port}\n{target}\n")
    };
    let services = [
        create_service("targeted", "site", "*.example", 6000, "keep_streams = true\ntarget = '10.20.0.9'"),
        create_service("resolved", "site", "*.example", 6001, "keep_streams = true\n# no target"),
        create_service("valves", "restricted", "10.20.0.8/30", 6000, ""),
    ];
    add_services(&deployment, &services.concat());
    let (client, site) = (deployment.start_client("laptop"), &deployment.connector);
    let listeners = [6000, 6001].map(|port| site.host.run(|| TcpListener::bind(("0.0.0.0", port)).unwrap()));
    let [mut targeted, resolved] = [6000, 6001].map(|port| open_socks(&client, "listed.example", port).unwrap());
    let mut service_ends = listeners.map(|listener| listener.accept().unwrap().0);

    replace_in_topology(&deployment, "target = '10.20.0.9'", "");
    replace_in_topology(&deployment, "# no target", "target = '10.20.0.2'");
    read_output(&mut site.create_command(&["connector", "upgrade"]));
    add_services(&deployment, &create_service("pumps", "restricted", "10.20.0.9", 6001, ""));
    assert_eq!(io::read_to_string(resolved).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    service_ends[0].write_all(b"a").and_then(|()| io::Read::read_exact(&mut targeted, &mut [0])).unwrap();
}

#[test]
fn service_that_was_down_has_unknown_health_with_a_second_host() {
    require_lab!();
    let deployment = start_site("['10.20.0.0/16']");
    add_services(&deployment, "[[service]]\nname = 'down'\nsite = 'site'\nhosts = ['10.20.0.1']\nport = 6000\n");
    let has_health = |expected: &str| {
        deployment
            .run_admin(&["services"])
            .lines()
            .any(|line| line.starts_with("down ") && line[4..].contains(expected))
    };
    wait_until("the service is down", || has_health("down"));
    replace_in_topology(&deployment, "['10.20.0.1']", "['10.20.0.1', '10.20.0.2']");
    wait_until("the service's health is unknown", || has_health("unknown"));
}

#[test]
fn pac_file_routes_wildcards_subnets_and_port_ranges() {
    require_lab!();
    let deployment = start_site("['10.20.0.0/16']");
    let client = deployment.start_client("laptop");
    let port = client.host.run(|| start_file_server(0, client.directory()));
    let urls = ["deep.b.plant.example:5001", "10.20.0.1", "reports.example:5001", "a.plant.example:5010", "10.30.0.1"];
    let frames = urls.map(|url| format!("<iframe src='http://{url}/'></iframe>")).concat();
    fs::write(client.directory().join("index.html"), format!("<html>{frames}</html>")).unwrap();
    let mut chromium = create_chromium_command(&client, &format!("http://{}:{port}/index.html", Ipv4Addr::LOCALHOST));
    let _chromium = Process::spawn(chromium.stdout(Stdio::null()));
    for expected in ["deep.b.plant.example:5001", "10.20.0.1:80", "reports.example:5001"] {
        wait_until("the browser has used the proxy", || {
            deployment.connector.read_events("stream_opened").iter().any(|event| event["destination"] == expected)
        });
    }
    assert_eq!(client.read_events("port_refused").len(), 0);
}

#[test]
fn example_topology_is_valid() {
    require_lab!();
    let deployment = Deployment::start(DeploymentOptions { relay_count: 3, ..Default::default() });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/topology.toml");
    let output = deployment.run_admin(&["apply", "--dry-run", path]);
    assert!(output.contains("ports [21, 50000-50099]") && output.contains("target 10.20.1.15:6432"), "{output}");
}

#[test]
fn allowed_address_of_another_site_lifts_no_exclusion() {
    require_lab!();
    let deployment = start_site("['10.20.0.0/16']");
    let services = "
        [[service]]
        name = 'valves'
        site = 'site'
        hosts = ['10.20.0.0/30']
        port = 5000
        [[service]]
        name = 'namesake'
        site = 'restricted'
        hosts = ['10.20.0.2', '10.20.0.9']
        port = 5000
    ";
    replace_in_topology(&deployment, "sites = ['site']", "services = ['plant', 'reports']");
    fs::write(deployment.get_topology_path(), fs::read_to_string(deployment.get_topology_path()).unwrap() + services)
        .unwrap();
    replace_in_topology(&deployment, "services = ['plant', 'reports']", "services = ['plant', 'namesake']");
    let client = deployment.start_client("laptop");
    assert_dialed(open_socks(&client, "alias.plant.example", 5000).unwrap(), "10.20.0.9 5000");
    for host in ["a.plant.example", "deep.b.plant.example"] {
        assert_eq!(open_socks(&client, host, 5000).err(), Some(NOT_ALLOWED_CODE), "{host}");
    }
}

#[test]
fn connects_to_a_silent_port_delay_no_other_port_of_the_host() {
    require_lab!();
    let deployment = start_site("['10.20.0.0/16']");
    add_services(
        &deployment,
        "[[service]]\nname = 'host'\nsite = 'site'\nhosts = ['listed.example']\nports = [80, 6000]\n",
    );
    let (client, site) = (deployment.start_client("laptop"), &deployment.connector.host);
    let rules = "add table ip test; add chain ip test input { type filter hook input priority 0; }; \
                 add rule ip test input tcp dport 6000 drop";
    read_output(site.command("nft").arg(rules));
    let list_pending = || read_output(site.command("ss").args(["-Htn", "state", "syn-sent", "dport", "6000"]));
    thread::scope(|scope| {
        (0..130).for_each(|_| _ = scope.spawn(|| open_socks(&client, "listed.example", 6000)));
        wait_until("max_pending_connects is reached", || list_pending().lines().count() == 128);
        let pending = list_pending();
        assert_dialed(open_socks(&client, "listed.example", 80).unwrap(), "10.20.0.9 80");
        assert_eq!(list_pending(), pending, "a connect has timed out");
        read_output(site.command("nft").args(["flush", "ruleset"]));
    });
}
