//! The names by which a service can be asked for.

use std::{fs, io::Write, net::TcpStream};

use super::fixture::*;
use crate::support::*;

fn edit_topology(fixture: &Fixture, edit: impl FnOnce(&mut Vec<toml::Value>)) {
    let path = &fixture.network.topology;
    let mut topology: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
    edit(topology["service"].as_array_mut().unwrap());
    fs::write(path, topology.to_string()).unwrap();
    fixture.network.run_admin(&["apply", path.to_str().unwrap()]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn ping_uses_the_newest_directory() {
    let fixture = Fixture::start(&[]);
    let library_client = fixture.start_library_client().await;
    library_client.fetch_directory().await.unwrap();
    fixture.get_client_node().kill();
    let rename_service = |old_name: &str, new_name: &str| {
        edit_topology(&fixture, |services| {
            services.iter_mut().find(|it| it["name"].as_str() == Some(old_name)).unwrap()["name"] = new_name.into();
        });
        let version = fixture.network.get_node("controller-0").read_metric("weir_controller_directory_version");
        for relay in fixture.network.select_nodes("relay") {
            wait_until("the relay has the directory", || relay.read_metric("weir_relay_directory_version") >= version);
        }
    };
    let run_ping = |host| fixture.client.create_command(&["ping", host]).output().unwrap().status.success();
    rename_service("other", "added");
    library_client.ping(&"added".parse().unwrap()).await.unwrap();
    rename_service("added", "renamed");
    assert_eq!(["added.weir", "renamed.weir"].map(run_ping), [false, true]);
}

#[test]
fn every_interface_resolves_hosts_by_port() {
    let fixture = Fixture::start(&[]);
    edit_topology(&fixture, |services| {
        for (name, hosts) in [
            ("app", ["www.corp.example:443", "App.corp.example:80"]),
            ("other", ["www.corp.example:80", "other.example"]),
        ] {
            let service = services.iter_mut().find(|service| service["name"].as_str() == Some(name)).unwrap();
            service.as_table_mut().unwrap().insert("hosts".into(), hosts.to_vec().into());
        }
    });
    let client = &fixture.client;
    // The client has not been asked for its status, which would fetch the directory.
    wait_until("a relay has the directory", || connect_socks(client.socks, "app.corp.example", 80).is_ok());
    fixture.app.accept_connection();
    for (port, service) in [(443, &fixture.app), (80, &fixture.other)] {
        let destination = format!("WWW.corp.example.:{port}");
        let expect_data = |mut application: Box<dyn Write>| {
            application.write_all(b"data").unwrap();
            assert_received(&mut service.accept_connection(), "data");
        };
        expect_data(Box::new(connect_socks(client.socks, "www.corp.example", port).unwrap()));
        expect_data(Box::new(send_request(client.http, format!("CONNECT {destination} HTTP/1.1\r\n\r\n"))));
        let output = read_output(&mut client.create_command(&["forward", "add", &destination, "0"]));
        expect_data(Box::new(connect_tcp(output.split(' ').next().unwrap().parse().unwrap()).unwrap()));
        let mut command = client.create_command(&["connect", "www.corp.example", &port.to_string()]);
        let mut process = Process::spawn(command.stdin(std::process::Stdio::piped()));
        expect_data(Box::new(process.0.stdin.take().unwrap()));
    }
    let _application = send_request(client.http, "GET http://www.corp.example/ HTTP/1.1\r\n\r\n");
    assert!(read_head(&mut fixture.other.accept_connection()).contains("www.corp.example"));

    assert_eq!(connect_socks(client.socks, "www.corp.example", 81).err(), Some(4));
    assert_eq!(
        read_response(&mut send_request(client.http, "GET http://www.corp.example:81/ HTTP/1.1\r\n\r\n")).0,
        404
    );
    assert!(read_error(&mut client.create_command(&["ping", "www.corp.example"])).contains("the ports [443, 80]"));

    let status = read_output(&mut client.create_command(&["status"]));
    let rows = status.lines().skip_while(|line| !line.starts_with("SERVICE")).skip(1);
    let names: Vec<_> = rows.flat_map(str::split_whitespace).chain(["app.corp.example"]).collect();
    assert_eq!(names.len(), 11, "{status}");
    names.iter().for_each(|name| drop(read_output(&mut client.create_command(&["ping", name]))));
}

#[test]
fn every_interface_refuses_a_port_that_the_service_does_not_have() {
    let fixture = Fixture::start(&[]);
    let (client, port) = (&fixture.client, fixture.app.address().port());
    for host in ["app", "app.weir"] {
        let (destination, advice) = (format!("{host}:{}", port - 1), format!("use {host}:{port}"));
        assert_eq!(connect_socks(client.socks, host, port - 1).err(), Some(4));
        for request in [format!("CONNECT {destination}"), format!("GET http://{destination}/")] {
            let (status, page) = read_response(&mut send_request(client.http, format!("{request} HTTP/1.1\r\n\r\n")));
            assert!(status == 404 && page.contains(&advice), "{request}: {status} {page}");
        }
        let error = read_error(&mut client.create_command(&["connect", host, &(port - 1).to_string()]));
        assert!(error.contains(&advice), "{error}");
        let output = read_output(&mut client.create_command(&["forward", "add", &destination, "0"]));
        let forward = connect_tcp(output.split(' ').next().unwrap().parse().unwrap());
        assert_eq!(forward.map(|mut it| read_until_reset(&mut it)).unwrap_or_default(), b"");
        wait_until("the log names the port", || {
            let events = fixture.get_client_node().read_events("port_refused");
            events.iter().any(|event| event["error"].as_str().unwrap().contains(&advice))
        });
    }
    assert!(fixture.app.try_accept_connection().is_none());
    for port in [port, 22, 80] {
        let _application = connect_socks(client.socks, "app.weir", port).unwrap();
        fixture.app.accept_connection();
    }
}

/// Returns when every relay and connector has the change. The client is not told.
fn publish_topology(fixture: &Fixture, edit: impl FnOnce(&mut Vec<toml::Value>)) {
    let nodes =
        fixture.network.nodes.iter().filter(|node| node.name.starts_with("relay") || node.name == "connector-0");
    let count_updates = |node: &Node| node.read_events("directory_updated").len();
    let update_counts: Vec<_> = nodes.map(|node| (node, count_updates(node))).collect();
    edit_topology(fixture, edit);
    wait_until("all have the directory", || update_counts.iter().all(|&(node, count)| count_updates(node) > count));
}

fn assign_host(fixture: &Fixture, host: &str, name: &str) {
    publish_topology(fixture, |services| {
        for service in services {
            let hosts = Vec::from_iter((service["name"].as_str() == Some(name)).then_some(host));
            service.as_table_mut().unwrap().insert("hosts".into(), hosts.into());
        }
    });
}

#[test]
fn every_interface_follows_a_host_to_another_service() {
    const HOST: &str = "tickets.example:80";
    const REQUEST: &str = "POST http://tickets.example/ HTTP/1.1\r\nContent-Length: 0\r\n\r\n";
    let fixture = Fixture::start(&[]);
    let client = &fixture.client;
    assign_host(&fixture, HOST, "app");
    let mut pac_request = send_request(client.http, "GET /proxy.pac HTTP/1.1\r\nHost: localhost\r\n\r\n");
    assert!(read_response(&mut pac_request).1.contains(HOST));
    let output = read_output(&mut client.create_command(&["forward", "add", HOST, "0"]));
    let forward = output.split(' ').next().unwrap().parse().unwrap();
    let interfaces: [&dyn Fn() -> TcpStream; 4] = [
        &|| connect_socks(client.socks, "tickets.example", 80).unwrap(),
        &|| send_request(client.http, format!("CONNECT {HOST} HTTP/1.1\r\n\r\n")),
        &|| connect_tcp(client.http).unwrap(),
        &|| connect_tcp(forward).unwrap(),
    ];
    let mut previous = None;
    let services = [("other", &fixture.other), ("app", &fixture.app)].into_iter().cycle();
    for (connect, (name, service)) in interfaces.into_iter().zip(services) {
        assign_host(&fixture, HOST, name);
        // A connection that is kept alive would carry further requests to the previous service.
        previous.iter_mut().for_each(|(_, connection)| drop(read_until_reset(connection)));
        let mut application = connect();
        application.write_all(REQUEST.as_bytes()).unwrap();
        let mut connection = service.accept_connection();
        assert!(read_head(&mut connection).starts_with("POST"));
        previous = Some((application, connection));
    }
    assert!(fixture.app.try_accept_connection().or(fixture.other.try_accept_connection()).is_none());
    for (command, name) in [("ping", "other"), ("doctor", "app")] {
        assign_host(&fixture, HOST, name);
        let output = read_output(&mut client.create_command(&[command, HOST, "--json"]));
        assert!(output.contains(name), "{output}");
    }
}

#[test]
fn stream_on_the_port_of_ssh_outlives_its_host() {
    let fixture = Fixture::start(&[]);
    assign_host(&fixture, "shell.example:22", "app");
    let mut streams = [false, true].map(|is_service_first| {
        let application = connect_socks(fixture.client.socks, "shell.example", 22).unwrap();
        let mut ends = [application, fixture.app.accept_connection()];
        ends.rotate_left(is_service_first.into());
        ends
    });
    for name in [None, Some("other"), Some("no-service")] {
        name.into_iter().for_each(|name| assign_host(&fixture, "shell.example:22", name));
        for [sender, receiver] in &mut streams {
            sender.write_all(b"SSH-2.0-test\r\n").unwrap();
            assert_received(receiver, "SSH-2.0-test\r\n");
        }
    }
}

#[test]
fn stream_that_only_receives_outlives_its_host_until_its_application_sends() {
    let fixture = Fixture::start(&[]);
    assign_host(&fixture, "feed.example:80", "app");
    let [(mut feed, mut feed_service), (mut download, mut download_service), (mut unused, _unused_service)] = [(); 3]
        .map(|()| (connect_socks(fixture.client.socks, "feed.example", 80).unwrap(), fixture.app.accept_connection()));
    download.write_all(b"GET /").and_then(|()| download.shutdown(std::net::Shutdown::Write)).unwrap();
    assert_eq!(std::io::read_to_string(&download_service).unwrap(), "GET /");
    let mut send_samples = || {
        for (service, application) in [(&mut feed_service, &mut feed), (&mut download_service, &mut download)] {
            service.write_all(b"\0\0").unwrap();
            assert_received(application, b"\0\0");
        }
    };
    send_samples();
    assign_host(&fixture, "feed.example:80", "other");
    assert_eq!(read_until_reset(&mut unused), b"");
    send_samples();
    feed.write_all(b"PRI * HTTP/2.0\r\n").unwrap();
    assert_eq!([&mut feed, &mut feed_service].map(read_until_reset), [b"", b""]);
}

#[test]
fn keep_streams_overrides_the_port() {
    let fixture = Fixture::start(&[]);
    let publish_hosts = |has_hosts: bool| {
        publish_topology(&fixture, |services| {
            for (name, host, is_kept) in [("app", "db.example:80", true), ("other", "db.example:22", false)] {
                let service = services.iter_mut().find(|it| it["name"].as_str() == Some(name)).unwrap();
                let table = service.as_table_mut().unwrap();
                table.insert("hosts".into(), Vec::from_iter(has_hosts.then_some(host)).into());
                table.insert("keep_streams".into(), is_kept.into());
            }
        });
    };
    publish_hosts(true);
    let [(mut kept, mut service), (mut reset, _other)] =
        [(80, &fixture.app), (22, &fixture.other)].map(|(port, server)| {
            (connect_socks(fixture.client.socks, "db.example", port).unwrap(), server.accept_connection())
        });
    publish_hosts(false);
    assert_eq!(read_until_reset(&mut reset), b"");
    kept.write_all(b"query").unwrap();
    assert_received(&mut service, "query");
}

#[test]
fn new_port_applies_to_a_client_with_an_older_directory_and_resets_no_stream() {
    let fixture = Fixture::start(&[]);
    let (socks, port) = (fixture.client.socks, fixture.app.address().port());
    let mut streams =
        ["app", "app.weir"].map(|it| (connect_socks(socks, it, port).unwrap(), fixture.app.accept_connection()));
    publish_topology(&fixture, |services| services.iter_mut().for_each(|service| service["port"] = 21.into()));
    assert_eq!(connect_socks(socks, "app.weir", port).err(), Some(4));
    for (application, service) in &mut streams {
        application.write_all(b"data").unwrap();
        assert_received(service, "data");
    }
}

#[test]
fn http2_stream_whose_service_speaks_first_is_reset_when_its_host_moves() {
    let fixture = Fixture::start(&[]);
    assign_host(&fixture, "grpc.example:80", "app");
    let mut application = connect_socks(fixture.client.socks, "grpc.example", 80).unwrap();
    let mut service = fixture.app.accept_connection();
    // SETTINGS, then WINDOW_UPDATE.
    for frame in [&b"\0\0\x06\x04\0\0\0\0\0\0\x03\0\0\0\x64"[..], b"\0\0\x04\x08\0\0\0\0\0\0\x01\0\0"] {
        service.write_all(frame).unwrap();
        assert_received(&mut application, frame);
    }
    application.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
    assert_received(&mut service, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
    assign_host(&fixture, "grpc.example:80", "other");
    assert_eq!(read_until_reset(&mut application), b"");
}

#[test]
fn browser_reaches_a_service_that_the_clients_directory_lacks() {
    let fixture = Fixture::start(&[]);
    let rename_service = |old_name: &str, name: &str| {
        publish_topology(&fixture, |services| {
            services.iter_mut().find(|service| service["name"].as_str() == Some(old_name)).unwrap()["name"] =
                name.into();
        })
    };
    rename_service("app", "previous");
    wait_until("the client has the change", || fixture.client.get_status()["services"][0]["name"] != "app");
    rename_service("previous", "app");
    let port = fixture.app.address().port();
    let request = format!("GET http://app.weir:{port}/ HTTP/1.1\r\nUser-Agent: Mozilla/5.0\r\n\r\n");
    let _browser = send_request(fixture.client.http, request);
    wait_until("the service has the request", || {
        assert_eq!(fixture.get_client_node().read_events("browser_request_refused").len(), 0);
        fixture.app.try_accept_connection().is_some()
    });
}

#[test]
fn pac_file_has_the_bare_names_of_the_allowed_services() {
    let fixture = Fixture::start(&[]);
    let has_name = || {
        let mut request = send_request(fixture.client.http, "GET /proxy.pac HTTP/1.1\r\nHost: localhost\r\n\r\n");
        read_response(&mut request).1.contains(r#""app":1"#)
    };
    assert!(has_name());
    fixture.remove_client_groups();
    assert!(!has_name());
}

#[test]
fn page_under_a_bare_name_is_trusted_only_if_the_pac_file_routes_it() {
    const REQUEST: &str = "POST http://app/ HTTP/1.1\r\nUser-Agent: Mozilla/5.0\r\nOrigin: http://other\r\n\r\n";
    let fixture = Fixture::start(&[]);
    let _browser = send_request(fixture.client.http, REQUEST);
    wait_until("the service has the request", || {
        assert_eq!(fixture.get_client_node().read_events("browser_request_refused").len(), 0);
        fixture.app.try_accept_connection().is_some()
    });
    fixture.remove_client_groups();
    let (status, page) = read_response(&mut send_request(fixture.client.http, REQUEST));
    assert!(status == 403 && page.contains("allowed_hosts"), "{status} {page}");
}

#[test]
fn status_summarizes_many_services() {
    let fixture = Fixture::start(&[]);
    edit_topology(&fixture, |services| {
        for index in 0..1197 {
            let mut service = services[0].clone();
            service["name"] = format!("service-{index}").into();
            services.push(service);
        }
    });
    let read_status =
        |options: &[&str]| read_output(&mut fixture.client.create_command(&[&["status"], options].concat()));
    let status =
        wait_for_value("the client has them", || Some(read_status(&[])).filter(|it| it.contains("1200 services")));
    assert!(status.starts_with("client-0: connected") && status.lines().count() < 24, "{status}");
    assert!(read_status(&["--all"]).contains("service-1196.weir"));
}

mod known_issues {
    use super::*;

    /// See `journal/client-services.md`.
    #[test]
    #[should_panic(expected = "the client has saved a service of another group")]
    fn client_saves_only_the_services_of_its_groups() {
        let fixture = Fixture::start(&[]);
        let path = &fixture.network.topology;
        let mut topology: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
        topology["policy"] = vec![toml::toml! { groups = ["technicians"] services = ["app"] }].into();
        fs::write(path, topology.to_string()).unwrap();
        assign_host(&fixture, "pay.example", "other");
        fixture.client.get_status();
        let state = weir_directory::StateDirectory::new(fixture.client.config.with_file_name("state"));
        let load_directory = || state.load_directory(&state.load_identity().unwrap().unwrap()).unwrap().unwrap();
        let version = fixture.network.get_node("controller-0").read_metric("weir_controller_directory_version");
        wait_until("the client has saved the directory", || load_directory().version() >= version as u64);
        let has_service = load_directory().contents().services.get("other").is_some();
        assert!(!has_service, "the client has saved a service of another group");
    }
}
