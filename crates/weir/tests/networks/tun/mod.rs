//! The TUN device and split DNS. Every device, route and resolver setting is in a lab host's own namespaces.

mod bypass;
mod connections;
mod connector_host;
mod flows;
mod measurements;
mod names;
mod programs;
mod query_filter;
mod resolvers;
mod routes;

use std::{
    fs, io,
    net::{IpAddr, SocketAddr, TcpListener, TcpStream},
    path::Path,
    process::Stdio,
};

use weir_lab::Host;

use crate::{
    fixture::*,
    support::{deployment::*, *},
};

const HOTEL_ADDRESS: [u8; 4] = [192, 0, 2, 80];
const SERVICES: &str = "
    [[service]]
    name = 'app'
    site = 'site'
    hosts = ['app.corp.example', '*.plant.example', '10.20.0.0/16', 'fd20::/64']
    ports = [80, 81, '80-81/udp']
";

/// Returns a deployment whose site has `SERVICES`, and a client that is running without a helper.
fn start_site() -> (Deployment, HostedNode) {
    let deployment = Deployment::start(DeploymentOptions { relay_count: 3, ..Default::default() });
    let entries = [("app.corp.example", "10.20.0.1"), ("a.plant.example", "10.20.0.2"), ("b.plant.example", "fd20::1")];
    add_site_hosts(&deployment, &entries);
    allow_networks(&deployment, "['10.20.0.0/16', 'fd20::/64']");
    add_services(&deployment, SERVICES);
    let client = deployment.start_client("laptop");
    // A namespace's first rule splits its routing tables, and a concurrent `connect` to loopback can fail with `EINVAL`.
    read_output(client.host.command("sh").args(["-ec", "ip rule add priority 9 lookup 9; ip rule delete priority 9"]));
    (deployment, client)
}

/// Gives the client the firewall of a laptop, which admits no inbound connection on any link but loopback.
fn allow_device(client: &HostedNode) {
    let rules = "insert rule inet lab_firewall output oifname weir0 ct state != invalid accept
                 insert rule inet lab_firewall input iifname weir0 ct state established,related accept";
    client.host.run_nftables(rules).unwrap();
}

/// Returns once the client has the device.
fn start_helper(client: &HostedNode) -> Process {
    allow_device(client);
    let helper = Process::spawn(&mut client.create_command(&["tun", "serve", "--user", "root"]));
    client.wait_for_metric("weir_client_tun_active", 1.0);
    helper
}

/// Answers every name with `HOTEL_ADDRESS`, as the computer's own name server.
fn start_hotel_dns(client: &HostedNode) {
    crate::targets::serve_dns(client, "127.0.0.1", |_, is_ipv4| {
        Some((0, if is_ipv4 { HOTEL_ADDRESS.into() } else { Vec::new() }))
    });
}

/// Starts a system bus, and makes the host use systemd-resolved's stub.
fn prepare_resolved(client: &HostedNode) -> Process {
    mount_unpacked_programs(&client.host, client.directory());
    client.host.run(|| {
        ["/run/dbus", "/run/systemd/resolved.conf.d"].iter().for_each(|path| fs::create_dir_all(path).unwrap());
        let settings = "[Resolve]\nDNS=127.0.0.1\nFallbackDNS=\nLLMNR=no\nMulticastDNS=no\nCache=no\n";
        fs::write("/run/systemd/resolved.conf.d/lab.conf", settings).unwrap();
        fs::write("/etc/resolv.conf", "nameserver 127.0.0.53\noptions edns0 trust-ad\n").unwrap();
    });
    let bus = Process::spawn(
        client.create_host_command("dbus-daemon").args(["--system", "--nofork", "--nopidfile"]).stderr(Stdio::null()),
    );
    wait_until("the bus listens", || client.host.run(|| Path::new("/run/dbus/system_bus_socket").exists()));
    bus
}

fn start_resolved(client: &HostedNode) -> Process {
    start_server(
        &client.host,
        client.create_host_command("/usr/lib/systemd/systemd-resolved").stderr(Stdio::null()),
        53,
    )
}

/// Returns the first address that the C library finds.
fn resolve_name(client: &HostedNode, name: &str) -> Option<IpAddr> {
    let output = client.create_host_command("getent").args(["ahosts", name]).output().unwrap();
    String::from_utf8(output.stdout).unwrap().split(' ').next()?.parse().ok()
}

#[track_caller]
fn resolve_address(client: &HostedNode, host: &str, port: u16) -> SocketAddr {
    (host.parse().ok().or_else(|| resolve_name(client, host)).expect(host), port).into()
}

#[track_caller]
fn connect_to_host(client: &HostedNode, host: &str, port: u16) -> io::Result<TcpStream> {
    let address = resolve_address(client, host, port);
    client.host.run(|| connect_tcp(address))
}

fn listen_on_all_addresses(host: &Host, port: u16) -> TcpListener {
    host.run(|| TcpListener::bind(("::", port)).unwrap())
}

/// Returns the application's socket and the service's.
#[track_caller]
fn open_connection(client: &HostedNode, host: &str, listener: &TcpListener) -> (TcpStream, TcpStream) {
    let application = connect_to_host(client, host, listener.local_addr().unwrap().port()).unwrap();
    let (service, _) = listener.accept().unwrap();
    service.set_read_timeout(Some(TIMEOUT)).unwrap();
    (application, service)
}

#[track_caller]
fn assert_reset(stream: &mut TcpStream) {
    assert_eq!(io::copy(stream, &mut io::sink()).map_err(|error| error.kind()), Err(io::ErrorKind::ConnectionReset));
}

fn is_captured(client: &HostedNode, address: &str) -> bool {
    let output = client.host.command("ip").args(["route", "get", address]).output().unwrap();
    String::from_utf8(output.stdout).unwrap().contains("dev weir0")
}
