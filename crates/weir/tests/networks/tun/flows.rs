//! UDP flows through the device, a forward and SOCKS5.

use std::{
    io::{ErrorKind, Read, Write},
    net::UdpSocket,
    process::Command,
    thread,
    time::Duration,
};

use rustix::net::{AddressFamily, SocketType};

use super::*;

/// The largest that IPv4 carries, less the header of SOCKS5.
const LARGE_SIZE: usize = 65_470;

/// An application's socket, and the header of each of its datagrams.
struct Application {
    socket: UdpSocket,
    header: Vec<u8>,
    _control: Option<TcpStream>,
}

impl Application {
    fn connect(client: &HostedNode, address: SocketAddr) -> Self {
        let socket =
            client.host.run(|| UdpSocket::bind(if address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).unwrap());
        socket.connect(address).and_then(|()| socket.set_read_timeout(Some(TIMEOUT))).unwrap();
        Self { socket, header: Vec::new(), _control: None }
    }

    fn associate(client: &HostedNode, host: &str, port: u16) -> Self {
        let (mut control, mut reply) = (client.host.run(|| connect_tcp(SOCKS_ADDRESS).unwrap()), [0; 12]);
        control
            .write_all(b"\x05\x01\0\x05\x03\0\x01\0\0\0\0\0\0")
            .and_then(|()| control.read_exact(&mut reply))
            .unwrap();
        assert_eq!(reply[..10], *b"\x05\0\x05\0\0\x01\x7f\0\0\x01");
        let header = [&[0, 0, 0, 3, host.len() as u8], host.as_bytes(), &port.to_be_bytes()].concat();
        let address = (SOCKS_ADDRESS.ip(), u16::from_be_bytes([reply[10], reply[11]])).into();
        Self { header, _control: Some(control), ..Self::connect(client, address) }
    }

    fn send_datagram(&self, data: &[u8]) {
        self.socket.send(&[&self.header, data].concat()).unwrap();
    }

    fn receive_datagram(&self) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; 1 << 16];
        let size = self.socket.recv(&mut buffer)?;
        Ok(buffer[..size].strip_prefix(&self.header[..]).unwrap().into())
    }

    /// Repeats a datagram that is lost, as one is that waits for a busy machine.
    #[track_caller]
    fn assert_echo(&self, data: &[u8]) {
        self.socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
        wait_until("the datagram returns whole", || {
            self.send_datagram(data);
            std::iter::from_fn(|| self.receive_datagram().ok()).any(|reply| reply == data)
        });
    }
}

/// Returns the source and the bytes of each datagram that it has echoed.
fn start_echo(host: &Host, address: &str) -> std::sync::mpsc::Receiver<(SocketAddr, Vec<u8>)> {
    let (socket, (sender, receiver)) = (host.run(|| UdpSocket::bind(address).unwrap()), std::sync::mpsc::channel());
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok((size, source)) = socket.recv_from(&mut buffer) {
            _ = sender.send((source, buffer[..size].to_vec()));
            _ = socket.send_to(&buffer[..size], source);
        }
    });
    receiver
}

fn add_forward(client: &HostedNode, destination: &str) -> SocketAddr {
    let output = read_output(&mut client.create_command(&["forward", "add", destination, "0"]));
    output.split(' ').next().unwrap().parse().unwrap()
}

#[test]
fn every_interface_carries_whole_datagrams_from_the_applications_port() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, site) = (start_helper(&client), &deployment.connector.host);
    let [ipv4_log, ipv6_log] = ["10.20.0.2:80", "[fd20::1]:80"].map(|address| start_echo(site, address));
    for (application, log) in [
        (Application::connect(&client, resolve_address(&client, "a.plant.example", 80)), &ipv4_log),
        (Application::connect(&client, resolve_address(&client, "fd20::1", 80)), &ipv6_log),
        (Application::connect(&client, add_forward(&client, "a.plant.example:80/udp")), &ipv4_log),
        (Application::associate(&client, "10.20.0.2", 80), &ipv4_log),
    ] {
        for size in [1, 0, 1472, LARGE_SIZE] {
            application.assert_echo(&(0..size).map(|index| (index % 251) as u8).collect::<Vec<_>>());
        }
        assert_eq!(log.try_iter().last().unwrap().0.port(), application.socket.local_addr().unwrap().port());
    }
    // Each flow ends soon after its socket.
    let events = deployment.connector.wait_for_events("stream_closed", 4);
    assert_eq!(events.iter().filter(|event| event["destination"] == "a.plant.example:80/udp").count(), 2);

    let application = Application::associate(&client, "10.20.0.2", 80);
    for datagram in [&b"\0\0\x01\x01\x0a\x14\0\x02\0\x50fragment"[..], b"\0\0\0\x03\xff", b""] {
        application.socket.send(datagram).unwrap();
    }
    application.assert_echo(b"valid");
    assert!(ipv4_log.try_iter().all(|(_, data)| data != b"fragment"));
    assert_eq!(
        client.host.run(|| client.read_metrics())[r#"weir_client_dropped_datagrams_total{cause="malformed"}"#],
        3.0
    );
}

#[test]
fn access_record_counts_the_datagrams_of_a_flow_without_their_framing() {
    require_lab!();
    check_recorded_flow_sizes(0);
}

#[test]
fn access_record_omits_the_framing_from_before_upgrades() {
    require_lab!();
    check_recorded_flow_sizes(2);
}

fn check_recorded_flow_sizes(upgrade_count: usize) {
    let (deployment, client) = start_site();
    let socket = deployment.connector.host.run(|| UdpSocket::bind("10.20.0.2:80").unwrap());
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let (application, mut buffer) = (Application::associate(&client, "10.20.0.2", 80), [0; 64]);
    // A flow keeps its first datagram in each direction, however busy the machine is.
    application.send_datagram(&[0; 10]);
    socket.send_to(&[0; 7], socket.recv_from(&mut buffer).unwrap().1).unwrap();
    application.receive_datagram().unwrap();
    for _ in 0..upgrade_count {
        read_output(&mut deployment.connector.create_command(&["connector", "upgrade"]));
    }
    drop(application);
    let row = wait_for_value("the flow's end is recorded", || {
        let rows: Vec<serde_json::Value> = serde_json::from_str(&deployment.run_admin(&["access", "--json"])).unwrap();
        rows.into_iter().find(|row| row["destination"] == "10.20.0.2:80/udp" && row["ended_at_ms"].is_u64())
    });
    assert_eq!([&row["uploaded_bytes"], &row["downloaded_bytes"]], [10, 7]);
}

#[test]
fn closed_unlisted_and_denied_ports_are_refused() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, site) = (start_helper(&client), &deployment.connector.host);
    let [_unlisted, log] = ["0.0.0.0:82", "10.20.0.1:80"].map(|address| start_echo(site, address));
    let connect = |host, port| Application::connect(&client, resolve_address(&client, host, port));
    let assert_refused = |application: &Application| {
        application.send_datagram(b"refused");
        assert_eq!(application.receive_datagram().unwrap_err().kind(), ErrorKind::ConnectionRefused);
    };
    for (host, port) in [("app.corp.example", 81), ("fd20::1", 81), ("app.corp.example", 82), ("198.19.0.7", 80)] {
        assert_refused(&connect(host, port));
    }

    let script = "exec 3<>/dev/udp/10.20.0.1/80; echo refused >&3; read -r <&3";
    read_error(client.host.command("setpriv").args(["--reuid", "65534", "bash", "-c", script]));
    assert_eq!(client.wait_for_events("other_user_refused", 1)[0]["is_owner_known"], true);

    let application = connect("app.corp.example", 80);
    application.assert_echo(b"allowed");
    deployment.run_admin(&["set-groups", "laptop", "--none"]);
    wait_until("the flow is cut", || {
        application.receive_datagram().is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused)
    });
    application.socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_refused(&application);
    assert!(log.try_iter().all(|(_, data)| data == b"allowed"));
}

/// Returns a socket of root with the port 5000, which it lets other users share.
fn bind_shared_port(client: &HostedNode, ip: [u8; 4]) -> UdpSocket {
    client.host.run(|| {
        let socket = rustix::net::socket(AddressFamily::INET, SocketType::DGRAM, None).unwrap();
        rustix::net::sockopt::set_socket_reuseaddr(&socket, true).unwrap();
        rustix::net::bind(&socket, &SocketAddr::from((ip, 5000))).map(|()| socket.into()).unwrap()
    })
}

/// The command sends a datagram from the port 5000, and closes its socket at the end of its input.
fn create_sender_command(client: &HostedNode, user_id: &str, address: SocketAddr) -> Command {
    let script = format!(
        "from socket import *; s = socket(type=SOCK_DGRAM); s.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1); s.bind(('', 5000)); \
         s.sendto(b'user {user_id}', ('{}', {})); open(0).read()",
        address.ip(),
        address.port()
    );
    let mut command = client.host.command("setpriv");
    command.args(["--reuid", user_id, "/usr/bin/python3", "-c", &script]).stdin(Stdio::null());
    command
}

#[test]
fn another_user_cannot_send_from_a_shared_udp_port() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, log) = (start_helper(&client), start_echo(&deployment.connector.host, "10.20.0.1:80"));
    let (address, socket) = (resolve_address(&client, "10.20.0.1", 80), bind_shared_port(&client, [198, 19, 0, 1]));
    // While the client is stopped, the other user's socket closes before any lookup.
    client.send_signal(Signal::STOP);
    read_output(&mut create_sender_command(&client, "65534", address));
    client.send_signal(Signal::CONT);
    client.wait_for_events("other_user_refused", 1);

    // Nor does the datagram join an open flow.
    socket.connect(address).unwrap();
    let application = Application { socket, header: Vec::new(), _control: None };
    wait_until("the refusal has expired", || application.socket.send(b"root").is_ok() && log.try_recv().is_ok());
    read_output(&mut create_sender_command(&client, "65534", address));
    wait_until("both datagrams are counted", || {
        client.host.run(|| client.read_metrics())[r#"weir_client_tun_drops_total{cause="other_user"}"#] == 2.0
    });
    application.socket.take_error().unwrap();
    application.assert_echo(b"root");

    let _socket = bind_shared_port(&client, [127, 0, 0, 1]);
    let mut sender = create_sender_command(&client, "65534", add_forward(&client, "10.20.0.1:80/udp"));
    let _sender = Process::spawn(sender.stdin(Stdio::piped()));
    client.wait_for_events("other_user_refused", 2);
    assert!(log.try_iter().all(|(_, data)| data == b"root"));
}

#[test]
fn datagram_of_a_closed_socket_arrives() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, log) = (start_helper(&client), start_echo(&deployment.connector.host, "[::]:80"));
    for host in ["app.corp.example", "fd20::1"] {
        let address = resolve_address(&client, host, 80);
        client.send_signal(Signal::STOP);
        Application::connect(&client, address).send_datagram(host.as_bytes());
        client.send_signal(Signal::CONT);
        assert_eq!(log.recv_timeout(TIMEOUT).unwrap().1, host.as_bytes());
    }
}

#[test]
fn helper_admits_its_user_and_the_client_can_admit_all() {
    require_lab!();
    let (deployment, mut client) = start_site();
    let log = start_echo(&deployment.connector.host, "10.20.0.1:80");
    allow_device(&client);
    let _helper = Process::spawn(&mut client.create_command(&["tun", "serve", "--user", "1234"]));
    let send_as_user = |client: &HostedNode, user_id: &str| {
        wait_until("the client has the device", || is_captured(client, "10.20.0.1"));
        read_output(&mut create_sender_command(client, user_id, ([10, 20, 0, 1], 80).into()));
        String::from_utf8(log.recv_timeout(TIMEOUT).unwrap().1).unwrap()
    };
    assert_eq!(send_as_user(&client, "1234"), "user 1234");
    client.add_settings("client.allow_other_users = true\n");
    client.start();
    client.wait_for_metric("weir_client_tun_active", 1.0);
    assert_eq!(send_as_user(&client, "1235"), "user 1235");
}

#[test]
fn flow_survives_a_kill_at_each_hop_with_its_source_port_and_repeats_nothing() {
    require_lab!();
    let mut scenario = crate::programs::Scenario::start();
    add_site_hosts(&scenario.deployment, &[("app.corp.example", "10.20.0.1")]);
    allow_networks(&scenario.deployment, "['10.20.0.0/16']");
    add_services(&scenario.deployment, SERVICES);
    let log = start_echo(&scenario.deployment.connector.host, "10.20.0.1:80");
    let application = Application::associate(&scenario.client, "app.corp.example", 80);
    application.assert_echo(b"");
    thread::scope(|scope| {
        let kills = scope.spawn(|| (0..3).for_each(|hop_index| scenario.kill_relay(hop_index)));
        for index in (0u32..).take_while(|_| !kills.is_finished()) {
            application.send_datagram(&index.to_be_bytes().repeat(100));
            thread::sleep(Duration::from_millis(2));
        }
    });
    application.assert_echo(b"");
    let (sources, mut datagrams): (std::collections::HashSet<_>, Vec<_>) = log.try_iter().unzip();
    datagrams.retain(|data| !data.is_empty());
    assert!(!datagrams.is_empty() && datagrams.iter().all(|data| *data == data[..4].repeat(100)));
    assert!(datagrams.is_sorted_by(|first, second| first < second));
    assert_eq!((sources.len(), scenario.deployment.connector.read_events("stream_opened").len()), (1, 1));
}

#[test]
fn flow_that_only_receives_survives_upgrades_with_its_source_port() {
    require_lab!();
    let (deployment, client) = start_site();
    let connector = &deployment.connector;
    let service = connector.host.run(|| UdpSocket::bind("10.20.0.1:80").unwrap());
    service.set_read_timeout(Some(TIMEOUT)).unwrap();
    let application = Application::associate(&client, "app.corp.example", 80);
    application.socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    application.send_datagram(b"play");
    let source = service.recv_from(&mut [0; 4]).unwrap().1;
    for index in 0..2 {
        read_output(&mut connector.create_command(&["connector", "upgrade"]));
        wait_until("a datagram from the service arrives", || {
            service.send_to(&[index; 20_000], source).unwrap();
            std::iter::from_fn(|| application.receive_datagram().ok()).any(|data| data == [index; 20_000])
        });
    }
    application.send_datagram(b"stop");
    assert_eq!(service.recv_from(&mut [0; 4]).unwrap().1, source);
    assert_eq!(connector.read_events("stream_opened").len(), 1);
}

#[test]
fn source_port_of_an_ended_flow_passes_only_to_the_same_client() {
    require_lab!();
    let (deployment, client) = start_site();
    let (connector, other) = (&deployment.connector, deployment.start_client("other"));
    let log = start_echo(&connector.host, "10.20.0.1:80");
    let upgrade_connector = || read_output(&mut connector.create_command(&["connector", "upgrade"]));
    let mut flow_count = 0;
    let mut run_flow = |client: &HostedNode, is_upgraded: bool| {
        let mut application = Application::associate(client, "app.corp.example", 80);
        let socket = client.host.run(|| UdpSocket::bind("0.0.0.0:5004").unwrap());
        socket.connect(application.socket.peer_addr().unwrap()).unwrap();
        application.socket = socket;
        application.assert_echo(b"play");
        is_upgraded.then(upgrade_connector);
        drop(application);
        flow_count += 1;
        connector.wait_for_events("stream_closed", flow_count);
        log.try_iter().last().unwrap().0.port()
    };
    assert_eq!(run_flow(&client, true), 5004);
    assert_ne!(run_flow(&other, false), 5004);
    upgrade_connector();
    assert_ne!(run_flow(&other, false), 5004);
    assert_eq!(run_flow(&client, false), 5004);
}

#[test]
fn source_port_stays_held_through_a_restart_of_the_connector() {
    require_lab!();
    let (mut deployment, client) = start_site();
    let log = start_echo(&deployment.connector.host, "10.20.0.1:80");
    let start_flow = |client: &HostedNode, port: u16| {
        let mut application = Application::associate(client, "app.corp.example", 80);
        let socket = client.host.run(|| UdpSocket::bind(("0.0.0.0", port)).unwrap());
        socket.connect(application.socket.peer_addr().unwrap()).unwrap();
        application.socket = socket;
        application.assert_echo(b"play");
        (log.try_iter().last().unwrap().0.port(), application)
    };
    assert_eq!(start_flow(&client, 5004).0, 5004);
    deployment.connector.wait_for_events("stream_closed", 1);
    let open_flow = start_flow(&client, 5006);
    assert_eq!(open_flow.0, 5006);
    deployment.connector.kill();
    deployment.connector.start();
    deployment.connector.wait_for_metric("weir_connector_attached_relays", 3.0);
    let other = deployment.start_client("other");
    let ports = [5004, 5006, 5008].map(|port| start_flow(&other, port).0 == port);
    assert_eq!(ports, [false, false, true], "another client has a held port");
}

#[test]
fn datagrams_beyond_a_rate_limit_are_dropped_instead_of_queued() {
    require_lab!();
    let (deployment, client) = start_site();
    // One datagram takes a second, so the queue of the burst would outlast `TIMEOUT`.
    deployment.connector.add_settings("connector.services.app.rate_limit = '8kbit'");
    allow_networks(&deployment, "['10.20.0.0/16']");
    let log = start_echo(&deployment.connector.host, "10.20.0.1:80");
    let application = Application::associate(&client, "app.corp.example", 80);
    application.assert_echo(b"open");
    for _ in 0..100 {
        application.send_datagram(&[0; 1000]);
        thread::sleep(Duration::from_millis(10));
    }
    let mut burst_count = 0;
    wait_until("a datagram that follows the burst arrives", || {
        application.send_datagram(b"last");
        log.try_iter().inspect(|(_, data)| burst_count += usize::from(data.len() == 1000)).any(|it| it.1 == b"last")
    });
    assert!((1..30).contains(&burst_count), "burst_count = {burst_count}");
}

#[test]
fn flow_reaches_the_one_address_of_a_name_on_which_its_server_listens() {
    require_lab!();
    let (deployment, client) = start_site();
    add_site_hosts(&deployment, &[("dual.plant.example", "fd20::1"), ("dual.plant.example", "10.20.0.2")]);
    let _logs = ["10.20.0.2:80", "[fd20::1]:81"].map(|address| start_echo(&deployment.connector.host, address));
    let assert_first_datagram_returns = |port| {
        let application = Application::associate(&client, "dual.plant.example", port);
        application.send_datagram(b"first");
        assert_eq!(application.receive_datagram().unwrap(), b"first");
    };
    assert_first_datagram_returns(80);
    Application::associate(&client, "dual.plant.example", 81).assert_echo(b"repeated");
    assert_first_datagram_returns(81);
}

#[test]
fn flow_takes_the_address_of_the_last_stream_to_its_name() {
    require_lab!();
    let (deployment, client) = start_site();
    let site = &deployment.connector.host;
    add_site_hosts(&deployment, &[("dual.plant.example", "fd20::1"), ("dual.plant.example", "10.20.0.2")]);
    let (_listener, log) = (site.run(|| TcpListener::bind("[fd20::1]:80").unwrap()), start_echo(site, "[::]:81"));
    let _stream = client.host.run(|| connect_socks(SOCKS_ADDRESS, "dual.plant.example", 80)).unwrap();
    Application::associate(&client, "dual.plant.example", 81).assert_echo(b"media");
    assert!(log.recv().unwrap().0.ip().to_canonical().is_ipv6());
}

#[test]
fn flow_and_second_stream_ignore_the_streams_of_other_clients_and_names() {
    require_lab!();
    let (deployment, client) = start_site();
    let (site, other) = (&deployment.connector.host, deployment.start_client("other"));
    add_site_hosts(&deployment, &[("dual.plant.example", "10.20.0.1"), ("dual.plant.example", "10.20.0.2")]);
    let connect =
        |client: &HostedNode, host, port| client.host.run(|| connect_socks(SOCKS_ADDRESS, host, port)).unwrap();
    let listeners = ["10.20.0.1:80", "10.20.0.2:81"].map(|address| site.run(|| TcpListener::bind(address).unwrap()));
    let logs = ["10.20.0.1:81", "10.20.0.2:81"].map(|address| start_echo(site, address));
    let _stream = connect(&client, "dual.plant.example", 80);
    let _other_streams = [connect(&other, "dual.plant.example", 81), connect(&client, "a.plant.example", 81)];
    Application::associate(&client, "dual.plant.example", 81).assert_echo(b"media");
    assert_eq!(logs.map(|log| log.try_recv().is_ok()), [true, false]);
    let _listener = site.run(|| TcpListener::bind("10.20.0.2:80").unwrap());
    let _second_stream = connect(&client, "dual.plant.example", 80);
    listeners[0].set_nonblocking(true).unwrap();
    listeners[0].accept().unwrap();
    wait_until("the second stream reaches the first host", || listeners[0].accept().is_ok());
}

#[test]
fn flow_to_another_host_keeps_the_services_own_port_and_follows_a_new_source_address() {
    require_lab!();
    let (deployment, client) = start_site();
    let (site, server) = (&deployment.connector.host, deployment.lab.add_host("server").unwrap());
    let run_script = |host: &Host, script: &str| read_output(host.command("sh").args(["-ec", script]));
    run_script(&server, &format!("ip link add lan type veth peer name lan netns {}", deployment.connector.pid));
    run_script(&server, "ip link set lan up; ip address add 10.20.9.9/24 dev lan");
    run_script(site, "ip link set lan up; ip address add 10.20.9.1/24 dev lan");
    site.set_firewall(weir_lab::Firewall::Open).unwrap();
    add_services(
        &deployment,
        "[[service]]\nname = 'sip'\nsite = 'site'\nhosts = ['10.20.9.9']\nports = ['5060/udp']\n",
    );
    client.read_json(&["status"]);
    let (log, mut application) =
        (start_echo(&server, "10.20.9.9:5060"), Application::associate(&client, "10.20.9.9", 5060));
    let socket = client.host.run(|| UdpSocket::bind("0.0.0.0:5060").unwrap());
    socket.connect(application.socket.peer_addr().unwrap()).unwrap();
    application.socket = socket;
    application.assert_echo(b"register");
    assert_eq!(log.try_iter().last().unwrap().0.to_string(), "10.20.9.1:5060");
    run_script(site, "ip address flush dev lan; ip address add 10.20.9.2/24 dev lan");
    application.assert_echo(b"invite");
    assert_eq!(log.try_iter().last().unwrap().0.ip().to_string(), "10.20.9.2");
}

#[test]
fn flows_return_from_a_silent_address_once_the_server_has_restarted() {
    require_lab!();
    let (deployment, client) = start_site();
    let site = &deployment.connector.host;
    add_site_hosts(&deployment, &[("dual.plant.example", "fd20::1"), ("dual.plant.example", "10.20.0.2")]);
    let silent_server = site.run(|| UdpSocket::bind("[fd20::1]:81").unwrap());
    silent_server.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let application = Application::associate(&client, "dual.plant.example", 81);
    wait_until("a datagram reaches the second address", || {
        application.send_datagram(b"refused");
        silent_server.recv(&mut [0; 8]).is_ok()
    });
    let _log = start_echo(site, "10.20.0.2:81");
    application.assert_echo(b"same socket");
    Application::associate(&client, "dual.plant.example", 81).assert_echo(b"new socket");
}

#[test]
fn flow_that_only_sends_leaves_an_unlisted_address_only_after_an_error() {
    require_lab!();
    let (deployment, client) = start_site();
    let site = &deployment.connector.host;
    let (first_server, second_log) =
        (site.run(|| UdpSocket::bind("10.20.0.2:81").unwrap()), start_echo(site, "10.20.0.1:81"));
    first_server.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let application = Application::associate(&client, "a.plant.example", 81);
    wait_until("a datagram reaches the first address", || {
        application.send_datagram(b"first");
        first_server.recv(&mut [0; 8]).is_ok()
    });
    let replace_address = |text: String| text.replace("10.20.0.2 a.plant.example", "10.20.0.1 a.plant.example");
    site.run(|| fs::write("/etc/hosts", replace_address(fs::read_to_string("/etc/hosts")?))).unwrap();
    // The connector resolves the name again after 5 s without a reply.
    for _ in 0..80 {
        application.send_datagram(b"upload");
        thread::sleep(Duration::from_millis(100));
    }
    assert!(second_log.try_recv().is_err(), "the flow has changed its host");
    drop(first_server);
    application.assert_echo(b"moved");
}

#[test]
fn only_a_flow_without_replies_follows_its_service_to_another_host() {
    require_lab!();
    let (deployment, client) = start_site();
    let (connector, site) = (&deployment.connector, &deployment.connector.host);
    let service = "[[service]]\nname = 'log'\nsite = 'site'\nports = ['90-92/udp']\ntarget = '10.20.0.1'\n";
    add_services(&deployment, service);
    let [closed, _silent] = [90, 91].map(|port| site.run(|| UdpSocket::bind(("10.20.0.1", port)).unwrap()));
    let _old_log = start_echo(site, "10.20.0.1:92");
    let new_logs = [90, 91, 92].map(|port| start_echo(site, &format!("10.20.0.2:{port}")));
    // The proxy fetches the directory for a name that it does not know.
    let applications = [90, 91, 92].map(|port| Application::associate(&client, "log.weir", port));
    wait_until("the flows are open", || {
        applications.iter().for_each(|application| application.send_datagram(b"first"));
        connector.read_events("stream_opened").len() == 3
    });
    read_output(&mut connector.create_command(&["connector", "upgrade"]));

    drop(closed);
    let path = deployment.get_topology_path();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("target = '10.20.0.1'", "target = '10.20.0.2'"))
        .unwrap();
    add_services(&deployment, "");
    for log in &new_logs[..2] {
        wait_until("a datagram reaches the new host", || {
            applications.iter().for_each(|application| application.send_datagram(b"later"));
            log.try_recv().is_ok()
        });
    }
    applications[2].assert_echo(b"last");
    assert!(new_logs[2].try_recv().is_err());
}

#[test]
fn full_table_replaces_the_idlest_flow_and_not_one_that_waits_for_its_reply() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, site) = (start_helper(&client), &deployment.connector.host);
    let (_log, server) = (start_echo(site, "10.20.0.2:80"), site.run(|| UdpSocket::bind("10.20.0.2:81").unwrap()));
    server.set_read_timeout(Some(TIMEOUT)).unwrap();
    let connect = |port| Application::connect(&client, ([10, 20, 0, 2], port).into());
    weir_transport::platform::raise_descriptor_limit().unwrap();
    let open_flow = |_| Some(connect(80)).inspect(|application| application.assert_echo(b"query"));
    let _answered = Vec::from_iter((0..1024).map(open_flow));
    for _ in 0..20 {
        let waiting = connect(81);
        waiting.send_datagram(b"query");
        let (_, peer) = server.recv_from(&mut [0; 8]).unwrap();
        let _next = open_flow(0);
        server.send_to(b"reply", peer).unwrap();
        assert_eq!(waiting.receive_datagram().unwrap(), b"reply");
    }
}

#[test]
fn opening_flow_keeps_the_first_datagram_of_a_burst() {
    require_lab!();
    let (deployment, client) = start_site();
    let (_helper, site) = (start_helper(&client), &deployment.connector.host);
    let log = start_echo(site, "10.20.0.2:80");
    let application = Application::connect(&client, ([10, 20, 0, 2], 80).into());
    client.pause();
    (0..150).for_each(|index| application.send_datagram(&[index; 1400]));
    client.send_signal(Signal::CONT);
    assert_eq!(log.recv_timeout(TIMEOUT).unwrap().1[0], 0);
}

/// While the client is stopped, the user 65534 sends `header` and its name to `address` from 127.0.0.1:`port`, and exits.
/// Its socket is at another address, so the owner of that port need not share it.
fn send_from_port_of_another_socket(client: &HostedNode, port: u16, address: SocketAddr, header: &[u8]) {
    let script = format!(
        "from socket import *; s = socket(type=SOCK_DGRAM); s.bind(('127.0.0.2', {port})); IP_PKTINFO = 8; \
         source = (SOL_IP, IP_PKTINFO, bytes(4) + inet_aton('127.0.0.1') + bytes(4)); \
         s.sendmsg([bytes({header:?}), b'user 65534'], [source], 0, ('{}', {}))",
        address.ip(),
        address.port()
    );
    client.pause();
    read_output(client.host.command("setpriv").args(["--reuid", "65534", "/usr/bin/python3", "-c", &script]));
    client.send_signal(Signal::CONT);
}

#[test]
fn another_user_cannot_send_from_the_port_of_a_listener() {
    require_lab!();
    let (deployment, client) = start_site();
    let log = start_echo(&deployment.connector.host, "10.20.0.1:80");
    let address = add_forward(&client, "10.20.0.1:80/udp");
    // The client's own ports are open whenever there is one to send to.
    let associated = Application::associate(&client, "10.20.0.1", 80);
    let association = associated.socket.peer_addr().unwrap();
    let targets = [(address, &[][..]), (association, &associated.header)];
    for (index, (target, header)) in targets.into_iter().enumerate() {
        send_from_port_of_another_socket(&client, address.port(), target, header);
        send_from_port_of_another_socket(&client, association.port(), target, header);
        client.wait_for_events("other_user_refused", 2 + 2 * index);
    }
    associated.assert_echo(b"root");
    assert!(log.try_iter().all(|(_, data)| data == b"root"));
}

#[test]
fn forward_accepts_the_users_own_sockets() {
    require_lab!();
    let (deployment, client) = start_site();
    let _log = start_echo(&deployment.connector.host, "10.20.0.1:80");
    let address = add_forward(&client, "10.20.0.1:80/udp");
    for (local, is_shared, is_connected) in [
        ("0.0.0.0:0", false, false),
        ("0.0.0.0:0", true, false),
        ("127.0.0.1:0", true, false),
        ("0.0.0.0:5001", false, false),
        ("127.0.0.1:5002", false, false),
        ("0.0.0.0:5003", true, true),
        ("0.0.0.0:5004", true, false),
        ("127.0.0.1:5060", true, false),
        ("0.0.0.0:123", true, false),
    ] {
        let socket: UdpSocket = client.host.run(|| {
            let socket = rustix::net::socket(AddressFamily::INET, SocketType::DGRAM, None).unwrap();
            rustix::net::sockopt::set_socket_reuseaddr(&socket, is_shared).unwrap();
            rustix::net::bind(&socket, &local.parse::<SocketAddr>().unwrap()).map(|()| socket.into()).unwrap()
        });
        if is_connected {
            socket.connect(address).unwrap();
        }
        socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
        wait_until(local, || socket.send_to(b"root", address).and_then(|_| socket.recv(&mut [0; 4])).is_ok());
    }
    assert!(client.read_events("other_user_refused").is_empty());
}

mod known_issues {
    use super::*;

    /// See `journal/bugs/clients-31.md`.
    #[test]
    #[should_panic(expected = "the first client has the second one's datagram")]
    fn datagram_to_a_port_that_two_clients_have_announced_reaches_no_other_client() {
        assert!(!weir_lab::should_skip_test(), "skipped, as if the first client has the second one's datagram");
        let (deployment, client) = start_site();
        let other = deployment.start_client("other");
        let server = deployment.connector.host.run(|| UdpSocket::bind("10.20.0.1:80").unwrap());
        server.set_read_timeout(Some(TIMEOUT)).unwrap();
        let [first, _second] = [&client, &other].map(|client| {
            let mut application = Application::associate(client, "app.corp.example", 80);
            let socket = client.host.run(|| UdpSocket::bind("0.0.0.0:5004").unwrap());
            socket.connect(application.socket.peer_addr().unwrap()).unwrap();
            socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
            application.socket = socket;
            application.send_datagram(b"client_port=5004");
            server.recv(&mut [0; 32]).unwrap();
            application
        });
        for _ in 0..20 {
            server.send_to(b"video of the second", "10.20.0.1:5004").unwrap();
            assert!(first.receive_datagram().is_err(), "the first client has the second one's datagram");
        }
    }

    /// See `journal/bugs/clients-22.md`.
    #[test]
    #[should_panic(expected = "the second stream has reached another host")]
    fn second_stream_stays_with_a_host_that_the_next_dns_answer_lacks() {
        assert!(!weir_lab::should_skip_test(), "skipped, as if the second stream has reached another host");
        let (deployment, client) = start_site();
        let site = &deployment.connector.host;
        let listener = site.run(|| TcpListener::bind("0.0.0.0:80").unwrap());
        let open_stream = || {
            let stream = client.host.run(|| connect_socks(SOCKS_ADDRESS, "a.plant.example", 80)).unwrap();
            (listener.accept().unwrap().0, stream)
        };
        let first = open_stream();
        let replace_address = |text: String| text.replace("10.20.0.2 a.plant.example", "10.20.0.1 a.plant.example");
        site.run(|| fs::write("/etc/hosts", replace_address(fs::read_to_string("/etc/hosts")?))).unwrap();
        for _ in 0..60 {
            let addresses = [&first.0, &open_stream().0].map(|it| it.local_addr().unwrap());
            assert_eq!(addresses[0], addresses[1], "the second stream has reached another host");
            thread::sleep(Duration::from_millis(500));
        }
    }

    /// See `journal/bugs/udp-owner.md`.
    #[test]
    #[should_panic(expected = "another user's datagram has arrived")]
    fn forward_refuses_the_datagram_of_another_user_from_a_shared_port() {
        assert!(!weir_lab::should_skip_test(), "skipped, as if another user's datagram has arrived");
        let (deployment, client) = start_site();
        let log = start_echo(&deployment.connector.host, "10.20.0.1:80");
        let (address, _socket) = (add_forward(&client, "10.20.0.1:80/udp"), bind_shared_port(&client, [127, 0, 0, 1]));
        client.pause();
        read_output(&mut create_sender_command(&client, "65534", address));
        client.send_signal(Signal::CONT);
        assert!(log.recv_timeout(TIMEOUT).is_err(), "another user's datagram has arrived");
    }

    /// See `journal/bugs/udp-owner.md`.
    #[test]
    #[should_panic(expected = "another user's datagram has arrived")]
    fn forward_refuses_the_datagram_of_another_users_closed_socket() {
        assert!(!weir_lab::should_skip_test(), "skipped, as if another user's datagram has arrived");
        let (deployment, client) = start_site();
        let log = start_echo(&deployment.connector.host, "10.20.0.1:80");
        let address = add_forward(&client, "10.20.0.1:80/udp");
        let application = Application::connect(&client, address);
        send_from_port_of_another_socket(&client, application.socket.local_addr().unwrap().port(), address, &[]);
        let data = log.recv_timeout(TIMEOUT).map(|(_, data)| data);
        assert!(!data.is_ok_and(|data| data == b"user 65534"), "another user's datagram has arrived");
    }
}
