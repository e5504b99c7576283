//! No query for a service's name leaves by another link, whichever server a program has chosen.

use std::{
    io::{Read, Write},
    net::UdpSocket,
    sync::{Arc, Mutex},
    time::Duration,
};

use super::{names::is_synthetic, *};

const SERVERS: [&str; 2] = ["10.66.0.2", "fd66::2"];
const REFUSED: u8 = 5;

/// A name server on another host, which answers every name with `HOTEL_ADDRESS`.
struct HotelServer {
    node: HostedNode,
    names: Arc<Mutex<Vec<String>>>,
}

impl HotelServer {
    fn start(deployment: &Deployment, client: &HostedNode) -> Self {
        let node = deployment.create_client("hotel", weir_lab::AddressFamilies::Ipv4);
        let server = Self { node, names: Arc::default() };
        server.node.host.set_firewall(weir_lab::Firewall::Open).unwrap();
        let rules = "insert rule inet lab_firewall output oifname hotel accept
                     insert rule inet lab_firewall input iifname hotel meta l4proto icmpv6 accept
                     insert rule inet lab_firewall input iifname hotel ct state established accept";
        client.host.run_nftables(rules).unwrap();
        server.add_link(client);
        for address in SERVERS {
            let names = server.names.clone();
            crate::targets::serve_dns(&server.node, address, move |name, is_ipv4| {
                let text = name.iter().skip(1).map(|&byte| if byte < b'-' { '.' } else { byte.into() });
                names.lock().unwrap().push(text.collect());
                Some((0, HOTEL_ADDRESS.repeat(is_ipv4.into())))
            });
        }
        server
    }

    fn add_link(&self, client: &HostedNode) {
        run_script(&self.node, &format!("ip link add hotel type veth peer name hotel netns {}", client.pid));
        for (node, index) in [(&self.node, 2), (client, 1)] {
            run_script(
                node,
                &format!(
                    "ip link set hotel up; ip address add 10.66.0.{index}/24 dev hotel
                     ip address add fd66::{index}/64 dev hotel nodad"
                ),
            );
        }
    }

    fn list_names(&self, suffix: &str) -> Vec<String> {
        self.names.lock().unwrap().iter().filter(|name| name.contains(suffix)).cloned().collect()
    }
}

fn run_script(node: &HostedNode, script: &str) -> String {
    read_output(node.host.command("sh").args(["-ec", script]))
}

fn encode_query(name: &str) -> Vec<u8> {
    let labels = name.split('.').flat_map(|label| [label.len() as u8].into_iter().chain(label.bytes()));
    [b"\0\x07\x01\0\0\x01\0\0\0\0\0\0", &Vec::from_iter(labels)[..], b"\0\0\x01\0\x01"].concat()
}

/// Returns the response code.
fn send_query(client: &HostedNode, server: &str, name: &str) -> u8 {
    let (socket, query, mut reply) =
        (client.host.run(|| UdpSocket::bind("[::]:0").unwrap()), encode_query(name), [0; 512]);
    socket.connect((server, 53)).and_then(|()| socket.set_read_timeout(Some(TIMEOUT))).unwrap();
    socket.send(&query).and_then(|_| socket.recv(&mut reply)).expect(name);
    assert!(reply[2] & 0x80 != 0 && reply[12..].starts_with(&query[12..]), "{name}");
    reply[3] & 15
}

/// c-ares uses every server of the file, and so does the C library just after the file's replacement.
#[test]
fn server_of_another_link_gets_every_name_but_those_of_services() {
    require_lab!();
    let (deployment, client) = start_site();
    let hotel = HotelServer::start(&deployment, &client);
    super::bypass::add_covered_controller(&deployment, &client);
    client.host.run(|| fs::write("/etc/resolv.conf", "nameserver 10.66.0.2\nsearch hotel.example\n").unwrap());
    client.host.set_sysctl("net.ipv4.conf.all.rp_filter", "1").unwrap();
    let mut helper = start_helper(&client);
    let state_directory = client.get_state_directory();
    let login = weir_tun::LoginHost::publish(state_directory.path(), "login.plant.example", 443).unwrap();
    assert_eq!(resolve_name(&client, "login.plant.example"), Some(HOTEL_ADDRESS.into()));
    drop(login);
    add_services(&deployment, "[[service]]\nname = 'db'\nsite = 'site'\nport = 1\nhosts = ['db.corp.example']\n");
    wait_until("the new name is refused", || send_query(&client, SERVERS[0], "db.corp.example") == REFUSED);

    client.pause();
    let [long_service, long_other] = ["plant.example", "other.example"].map(|it| "a.".repeat(120) + it);
    let reverse_name = format!("1{}.0.2.d.f.ip6.arpa", ".0".repeat(27));
    let service_names = [
        "app.corp.example",
        "APP.Corp.eXample",
        "app.weir",
        "a.b.plant.example",
        "_ldap._tcp.app.corp.example",
        "app.corp.example.hotel.example",
        "x.second.plant.example",
        "9.0.20.10.in-addr.arpa",
        &reverse_name,
        &long_service,
    ];
    let other_names = [
        "www.example",
        "plant.example",
        "myapp.corp.example",
        "my_pc.app.corp.example",
        "app.corp.example.other",
        "console.weir.other.example",
        "second.plant.example",
        "9.0.21.10.in-addr.arpa",
        &long_other,
    ];
    for server in SERVERS {
        let list_refused =
            |names: &[&str]| Vec::from_iter(names.iter().map(|it| send_query(&client, server, it) == REFUSED));
        assert_eq!(list_refused(&service_names), [true; 10], "{server}");
        assert_eq!(list_refused(&other_names), [false; 9], "{server}");
    }
    assert_eq!(hotel.list_names("app.corp.example").len(), 3 * SERVERS.len());

    let listener = listen_on_all_addresses(&hotel.node.host, 53);
    for (name, is_passed) in [("app.corp.example", false), ("www.example", true)] {
        let (mut socket, query) = (connect_to_host(&client, SERVERS[0], 53).unwrap(), encode_query(name));
        socket.write_all(&[&[0, query.len() as u8], &query[..]].concat()).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        server.set_read_timeout(Some(if is_passed { TIMEOUT } else { Duration::from_secs(1) })).unwrap();
        assert_eq!(server.read(&mut [0]).is_ok(), is_passed, "{name}");
    }

    run_script(&client, "ip link delete hotel");
    hotel.add_link(&client);
    wait_until("the new link is filtered", || send_query(&client, SERVERS[0], "app.weir") == REFUSED);
    helper.send_signal(Signal::KILL);
    wait_until("the filter has ended", || send_query(&client, SERVERS[0], "app.weir") != REFUSED);
}

#[test]
fn local_forwarder_may_ask_for_a_listed_name() {
    require_lab!();
    let (deployment, client) = start_site();
    let _hotel = HotelServer::start(&deployment, &client);
    let _helper = start_helper(&client);
    for (server, is_refused) in [("10.66.0.2", true), ("127.0.1.1", false), ("fd66::2", true), ("10.66.0.1", false)] {
        client.host.run(|| fs::write("/etc/resolv.conf", format!("nameserver {server}\n")).unwrap());
        wait_until(&format!("the filter follows {server}"), || {
            (send_query(&client, SERVERS[0], "login.plant.example") == REFUSED) == is_refused
        });
    }
}

#[test]
fn connector_on_the_same_host_may_ask_for_a_listed_name() {
    require_lab!();
    let (deployment, client) = start_site();
    let hotel = HotelServer::start(&deployment, &client);
    client.host.run(|| fs::write("/etc/resolv.conf", "nameserver 10.66.0.2\n").unwrap());
    // The name server's link is filtered although many others are older.
    run_script(&client, "for index in $(seq 20); do ip link add type veth; done; ip link delete hotel");
    hotel.add_link(&client);
    let _helper = start_helper(&client);
    assert_eq!(send_query(&client, SERVERS[0], "app.corp.example"), REFUSED);
    deployment.connector.kill();
    let config = fs::read_to_string(&deployment.connector.config).unwrap();
    fs::write(&deployment.connector.config, config.replace("127.0.0.1:9100", "127.0.0.1:9101")).unwrap();
    let connector =
        Process::spawn(client.create_command(&["connector"]).env("WEIR_CONFIG", &deployment.connector.config));
    wait_until("the name passes", || send_query(&client, SERVERS[0], "app.corp.example") != REFUSED);
    drop(connector);
    wait_until("the name is refused again", || send_query(&client, SERVERS[0], "app.corp.example") == REFUSED);
}

#[test]
fn systemd_resolved_gets_no_refusal() {
    require_lab!();
    let (deployment, client) = start_site();
    let _hotel = HotelServer::start(&deployment, &client);
    let _bus = prepare_resolved(&client);
    run_script(&client, "sed -i /^DNS=/d /run/systemd/resolved.conf.d/lab.conf");
    let _resolved = start_resolved(&client);
    run_script(&client, "resolvectl dns hotel 10.66.0.2; resolvectl domain hotel corp.example");
    let _helper = start_helper(&client);
    assert!(is_synthetic(resolve_name(&client, "app.corp.example")));
    assert_ne!(send_query(&client, SERVERS[0], "app.corp.example"), REFUSED);
}
