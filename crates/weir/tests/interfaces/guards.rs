//! What a web page, another user or another machine can do to the client's ports.

use std::{
    fs,
    io::Write,
    net::SocketAddr,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    process::Command,
};

use super::fixture::*;
use crate::support::*;

fn format_browser_request(target: &str, headers: &str) -> String {
    format!("POST {target} HTTP/1.1\r\n{headers}\r\nUser-Agent: Mozilla/5.0\r\nContent-Length: 4\r\n\r\nbody")
}

#[test]
fn proxy_ports_serve_a_page_nothing_but_the_pac_file() {
    let fixture = Fixture::start(&[]);
    let http = fixture.client.http;
    let fetch = |path: &str, host: &str| {
        read_response(&mut send_request(http, format!("GET {path} HTTP/1.1\r\nHost: {host}\r\n\r\n")))
    };
    let (status, script) = fetch("/proxy.pac", "localhost");
    assert!(status == 200 && script.contains(&format!("\"PROXY {http}\"")), "{script}");
    for (path, host) in [("/proxy.pac", "rebound.example"), ("/", "app.weir"), ("//app.weir/", "localhost")] {
        assert_eq!(fetch(path, host).0, 403, "{path} {host}");
    }
    assert_eq!(fetch(&format!("http://{}/", fixture.app.address()), "app.weir").0, 403);
    let mut stream = send_request(fixture.client.socks, format_browser_request("/", "Host: localhost"));
    assert_eq!(read_until_reset(&mut stream), b"");
    assert!(fixture.app.try_accept_connection().is_none());
}

#[test]
fn foreign_page_cannot_send_a_request_through_any_interface() {
    let fixture = Fixture::start(&["--set", "client.allowed_hosts=['login.example']"]);
    let foreign_headers = [
        "Host: app.weir\r\nOrigin: https://page.example",
        "Host: rebound.example",
        "Host: portal",
        "Host: hotel.weir",
        "Host: localhost\r\nOrigin: http://portal",
    ];
    for interface in INTERFACES {
        // The request comes after the service's greeting, as on a connection that a browser has opened in advance.
        let send_late_request = |request: &str| {
            let (mut application, mut service) = fixture.open_tunnel(interface);
            service.write_all(b"greeting").unwrap();
            assert_received(&mut application, "greeting");
            application.write_all(request.as_bytes()).unwrap();
            (application, service)
        };
        for headers in foreign_headers {
            let (mut application, mut service) = send_late_request(&format_browser_request("/", headers));
            assert_eq!((read_until_reset(&mut application), read_until_reset(&mut service)), (vec![], vec![]));
        }
        for headers in
            ["Host: localhost:80\r\nOrigin: http://localhost:80", "Host: localhost\r\nOrigin: https://login.example"]
        {
            let request = format_browser_request("/", headers);
            assert_received(&mut send_late_request(&request).1, request);
        }
    }
    let request = format_browser_request("http://app.weir/", "Origin: https://<b>.example");
    let (status, page) = read_response(&mut send_request(fixture.client.http, request));
    assert!(status == 403 && page.contains("&lt;b&gt;.example"), "{status} {page}");
    assert!(fixture.app.try_accept_connection().is_none());
    fixture.get_client_node().wait_for_events("browser_request_refused", 16);
}

#[test]
fn no_part_of_a_long_or_split_refused_request_reaches_the_service() {
    let fixture = Fixture::start(&[]);
    for path_size in [1, 8100, 500_000] {
        let request = format_browser_request(&format!("/{}", "a".repeat(path_size)), "Host: rebound.example");
        let (mut application, mut service) = fixture.open_tunnel(Interface::Forward);
        let (start, end) = request.split_at(request.find("Host").unwrap());
        application.write_all(start.as_bytes()).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(100));
        application.write_all(end.as_bytes()).unwrap();
        assert_eq!(read_until_reset(&mut service).len(), 0);
    }
    // A program that awaits a reply to a part of a head is only delayed.
    let (mut application, mut service) = fixture.open_tunnel(Interface::Forward);
    for line in ["GET / HTTP/1.1\r\n", "Host: localhost\r\n"] {
        application.write_all(line.as_bytes()).unwrap();
        assert_received(&mut service, line);
    }
}

/// A shell that has connected to `address` as descriptor 3 runs `script`.
fn create_shell(user_id: u32, address: SocketAddr, script: &str) -> Command {
    let mut command = Command::new("bash");
    command.uid(user_id).args(["-c", &format!("exec 3<>/dev/tcp/{}/{}; {script}", address.ip(), address.port())]);
    command
}

#[test]
fn other_users_are_refused_unless_they_are_allowed() {
    const OTHER_USER_ID: u32 = 4321;
    if !rustix::process::geteuid().is_root() {
        return eprintln!("Not root: no other user is available.");
    }
    let fixture = Fixture::start(&[]);
    let (client, forward) = (&fixture.client, fixture.client.forwards["app"]);
    let send_as_other = |address, request: &str| {
        create_shell(OTHER_USER_ID, address, &format!("printf '{request}' >&3; head -c 12 <&3"))
            .output()
            .unwrap()
            .stdout
    };
    assert_eq!(send_as_other(client.socks, r"\5\1\0\5\1\0\3\3app\0\0")[..4], [5, 0, 5, 2]);
    assert_eq!(send_as_other(client.http, CONNECT_REQUEST), b"HTTP/1.1 403");
    assert_eq!(send_as_other(client.http, "GET http://app/ HTTP/1.1\r\n\r\n"), b"HTTP/1.1 403");
    assert_eq!(send_as_other(client.http, "GET /proxy.pac HTTP/1.1\r\nHost: localhost\r\n\r\n"), b"HTTP/1.1 200");
    assert_eq!(send_as_other(forward, "request"), b"");

    // Its socket is closed before the client looks for the owner.
    let send_and_close = |user_id| {
        fixture.get_client_node().pause();
        read_output(&mut create_shell(user_id, forward, "printf request >&3; exec 3>&-; sleep 0.1"));
        fixture.get_client_node().resume();
    };
    send_and_close(OTHER_USER_ID);
    fixture.get_client_node().wait_for_events("other_user_refused", 6);
    assert!(fixture.app.try_accept_connection().is_none());

    let fixture = Fixture::start(&["--set", "client.allow_other_users=true"]);
    let mut shell = create_shell(OTHER_USER_ID, fixture.client.forwards["app"], "printf request >&3; cat <&3");
    let _shell = Process::spawn(&mut shell);
    assert_received(&mut fixture.app.accept_connection(), "request");
}

/// Returns the process id of the client's `weir watch-backlogs`.
fn find_watcher(fixture: &Fixture) -> u32 {
    let parent_line = format!("\nPPid:\t{}\n", fixture.get_client_node().pid);
    let is_child =
        |pid: &u32| fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|it| it.contains(&parent_line));
    let mut pids = fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    pids.find(is_child).expect("the client has a child process")
}

#[test]
fn owner_of_a_socket_that_closes_in_the_backlog_is_known() {
    assert_backlog_owners_are_known(0);
}

#[test]
fn killed_backlog_watcher_is_restarted() {
    assert_backlog_owners_are_known(3);
}

fn assert_backlog_owners_are_known(kill_count: usize) {
    const OTHER_USER_ID: u32 = 4321;
    const DAEMON_USER_ID: u32 = 33;
    if !rustix::process::geteuid().is_root() {
        return eprintln!("Not root: no other user is available.");
    }
    let fixture = Fixture::start(&[]);
    for count in 1..=kill_count {
        send_signal(find_watcher(&fixture), Signal::KILL);
        fixture.get_client_node().wait_for_events("backlog_watcher_ended", count);
    }
    fixture.get_client_node().pause();
    for user_id in [OTHER_USER_ID, DAEMON_USER_ID, 0] {
        // The second sleep outlasts the delayed ACK, at which the kernel forgets the owner.
        let script = format!("printf {user_id} >&3; sleep 1; exec 3>&-; sleep 0.3");
        read_output(&mut create_shell(user_id, fixture.client.forwards["app"], &script));
    }
    fixture.get_client_node().resume();
    let refusals = fixture.get_client_node().wait_for_events("other_user_refused", 2);
    assert!(refusals.iter().all(|refusal| refusal["is_owner_known"] == true), "{refusals:?}");
    assert_eq!(read_until_eof(&mut fixture.app.accept_connection()), b"0");
    assert!(fixture.app.try_accept_connection().is_none());
}

/// A reset removes the socket from the kernel's table, and both processes are stopped until then.
#[test]
fn connection_whose_owner_is_unknown_is_refused() {
    let fixture = Fixture::start(&[]);
    let client = fixture.get_client_node();
    let processes = [client.clone(), Node { pid: find_watcher(&fixture), ..client.clone() }];
    processes.iter().for_each(Node::pause);
    reset_connection(send_request(fixture.client.forwards["app"], "job"));
    processes.iter().for_each(Node::resume);
    wait_until("the client has refused the connection", || {
        assert!(fixture.app.try_accept_connection().is_none(), "the connection reached the service");
        !client.read_events("other_user_refused").is_empty()
    });
    assert_eq!(client.read_events("other_user_refused")[0]["is_owner_known"], false);
}

#[test]
fn owner_of_a_socket_that_is_bound_to_a_device_is_checked() {
    const DAEMON_USER_ID: u32 = 33;
    if !rustix::process::geteuid().is_root() {
        return eprintln!("Not root: no other user is available.");
    }
    let fixture = Fixture::start(&[]);
    let mut curl = Command::new("curl");
    curl.uid(DAEMON_USER_ID).args(["-qsi", "--max-time", "10", "--interface", "lo", "http://app/", "--proxy"]);
    let response = read_output(curl.arg(fixture.client.http.to_string()));
    assert!(response.starts_with("HTTP/1.1 403"), "{response}");
    assert_eq!(fixture.get_client_node().wait_for_events("other_user_refused", 1)[0]["is_owner_known"], true);
}

#[test]
fn control_api_needs_the_token_and_refuses_pages() {
    let fixture = Fixture::start(&[]);
    let (address, token) = fixture.read_control_file();
    let path = fixture.client.config.with_file_name("state").join("control.json");
    assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    let get_status = |request: &str, headers: &str| {
        read_response(&mut send_request(address, format!("{request} HTTP/1.1\r\n{headers}\r\n\r\n"))).0
    };
    let authorization = format!("Authorization: Bearer {token}");
    assert_eq!(get_status("GET /v1/status", &format!("Host: {address}\r\n{authorization}")), 200);
    for request in ["GET /v1/status", "CONNECT app.weir:1"] {
        assert_eq!(get_status(request, "Host: localhost"), 401);
        assert_eq!(get_status(request, &format!("Host: localhost\r\n{authorization}0")), 401);
        assert_eq!(
            get_status(request, &format!("Host: localhost\r\nOrigin: http://localhost\r\n{authorization}")),
            403
        );
        assert_eq!(get_status(request, &format!("Host: rebound.example\r\n{authorization}")), 403);
    }
    assert!(fixture.app.try_accept_connection().is_none());
}

#[test]
fn control_api_accepts_the_standard_host_of_a_connect() {
    let fixture = Fixture::start(&[]);
    let (address, token) = fixture.read_control_file();
    let request = format!("CONNECT app.weir:80 HTTP/1.1\r\nHost: app.weir:80\r\nAuthorization: Bearer {token}\r\n\r\n");
    assert_received(&mut send_request(address, request), "HTTP/1.1 200 ");
}

#[test]
fn client_refuses_a_remote_address_and_a_state_directory_in_use() {
    let fixture = Fixture::start(&[]);
    let config = fixture.client.config.with_file_name("remote.toml");
    fs::write(&config, "state_directory = 'state'\n[client]\nsocks = '0.0.0.0:0'").unwrap();
    let start_client = || read_error(create_command(&["client", "--config"]).arg(&config));
    assert!(start_client().contains("another client is running"));
    fixture.get_client_node().kill();
    assert!(start_client().contains("socks = \"0.0.0.0:0\" is not a loopback address"));
}

mod known_issues {
    use super::*;

    /// See `journal/bugs/regression-3.md`.
    #[test]
    #[should_panic(expected = "the user's own connection was refused")]
    fn request_that_precedes_a_reset_in_the_backlog_arrives() {
        let fixture = Fixture::start(&[]);
        let client = fixture.get_client_node();
        let processes = [client.clone(), Node { pid: find_watcher(&fixture), ..client.clone() }];
        processes.iter().for_each(Node::pause);
        reset_connection(send_request(fixture.client.forwards["app"], "job"));
        processes.iter().for_each(Node::resume);
        wait_until("the connection reaches the service", || {
            assert!(client.read_events("other_user_refused").is_empty(), "the user's own connection was refused");
            fixture.app.try_accept_connection().is_some()
        });
    }
}
