//! Access networks: address families, NATs, portals, silent addresses, long delays and wrong clocks.

use std::{
    fs,
    io::{Read, Write},
    net::TcpListener,
    time::Duration,
};

use weir_lab::{AddressFamilies, ForgetMode, LinkConfig};

use crate::{
    fixture::*,
    support::{deployment::*, *},
};

#[test]
fn ipv6_only_client_finds_relays_by_name() {
    require_lab!();
    let deployment = start_deployment(6);
    let mut client = deployment.create_client("phone", AddressFamilies::Ipv6);
    deployment.enroll_node(&client);
    client.start();
    let mut stream = open_echo_stream(&client);
    assert_download(&deployment, &client, 4 << 20);
    deployment.get_relay(&client.get_active_path()[0]).kill();
    assert_echo(&mut stream, b"after the kill");
}

#[test]
fn silent_relay_address_is_raced_by_the_next() {
    require_lab!();
    let deployment = start_deployment(3);
    let silent_host = deployment.lab.add_host("silent").unwrap();
    // The kernel completes TCP handshakes for a listener that never accepts.
    let listener = silent_host.run(|| TcpListener::bind("0.0.0.0:443")).unwrap();
    let (path, addresses) =
        (deployment.get_topology_path(), format!("addresses = ['{}:443', ", silent_host.get_address()));
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("addresses = [", &addresses)).unwrap();
    deployment.run_admin(&["apply", path.to_str().unwrap()]);
    let client = deployment.start_client("laptop");
    open_echo_stream(&client);
    listener.set_nonblocking(true).unwrap();
    let mut peers = std::iter::from_fn(|| Some(listener.accept().ok()?.1.ip()));
    assert!(peers.any(|peer| peer == client.host.get_address()), "the client never dialed the silent address");
}

#[test]
fn client_starts_while_relays_accept_and_stay_silent() {
    require_lab!();
    let deployment = start_deployment(6);
    deployment.relays[..2].iter().for_each(|relay| relay.pause());
    let mut client = deployment.start_client("laptop");
    // Each start chooses its first relay at random.
    for _ in 0..5 {
        open_echo_stream(&client);
        client.start();
    }
}

#[test]
fn stream_survives_a_forgetful_nat_and_a_new_address() {
    require_lab!();
    let deployment = start_deployment(6);
    let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    let nat = deployment.lab.add_nat([&client.host]).unwrap();
    deployment.enroll_node(&client);
    client.start();
    let mut stream = open_echo_stream(&client);
    let faults: [&dyn Fn(); 3] =
        [&|| nat.forget_mappings(ForgetMode::Drop), &|| nat.forget_mappings(ForgetMode::Remap), &|| {
            client.host.change_addresses().unwrap()
        }];
    for inject_fault in faults {
        let resumed_count = client.read_events("stream_resumed").len();
        inject_fault();
        assert_echo(&mut stream, b"after the fault");
        client.wait_for_events("stream_resumed", resumed_count + 1);
    }
    // An idle client has not noticed the loss when the next stream opens.
    drop(stream);
    for mode in [ForgetMode::Drop, ForgetMode::Remap] {
        wait_until("no stream is open", || client.read_json(&["status"])["streams"][0].is_null());
        nat.forget_mappings(mode);
        open_echo_stream(&client);
    }
}

#[test]
fn doctor_names_a_captive_portal_and_the_client_works_after_the_login() {
    require_lab!();
    let deployment = start_deployment(3);
    let portal = deployment.lab.add_host("portal").unwrap();
    let listener = portal.run(|| TcpListener::bind("0.0.0.0:443")).unwrap();
    portal.spawn(move || {
        for mut stream in listener.incoming().flatten() {
            _ = stream.read(&mut [0; 4096]);
            _ = stream.write_all(b"HTTP/1.1 302 Found\r\nLocation: http://login.example/\r\n\r\n");
        }
    });
    let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    deployment.enroll_node(&client);
    let names = ["relay-0.example", "relay-1.example", "relay-2.example", "controller.example"];
    client.host.set_hosts_entries(&names.map(|name| (name, portal.get_address()))).unwrap();
    client.start();
    assert_eq!(client.read_json(&["doctor", "echo"])["code"], "captive_portal");
    deployment.publish_names(&client.host);
    open_echo_stream(&client);
    assert_eq!(client.read_json(&["doctor", "echo"])["code"], "ok");
}

#[test]
fn client_needs_no_controller_after_a_crash_and_no_dns_to_redial() {
    require_lab!();
    let deployment = start_deployment(3);
    let mut client = deployment.start_client("laptop");
    open_echo_stream(&client);
    deployment.controller.kill();
    client.kill();
    client.start();
    let mut stream = open_echo_stream(&client);
    client.host.set_hosts_entries(&[]).unwrap();
    client.host.change_addresses().unwrap();
    assert_echo(&mut stream, b"without DNS");
}

/// A route change or a handover adds delay that is not a queue, so no backing off removes it.
#[test]
fn download_proceeds_after_the_path_gets_longer() {
    require_lab!();
    let deployment = start_deployment(3);
    let client = deployment.start_client("laptop");
    let _stream = open_echo_stream(&client);
    add_access_link(&deployment, &client, LinkConfig::default().with_delay(Duration::from_millis(20)));
    assert_download(&deployment, &client, 8 << 20);
}

/// A fixed window would need over 500 KiB to finish within [`TIMEOUT`].
#[test]
fn windows_grow_on_a_satellite_link() {
    require_lab!();
    isolation::reserve_machine();
    check_satellite_download();
}

#[test]
fn windows_grow_on_a_satellite_link_under_cpu_load() {
    require_lab!();
    isolation::run_under_cpu_load(check_satellite_download);
}

fn check_satellite_download() {
    let deployment = start_deployment(6);
    let client = deployment.start_client("ship");
    add_access_link(&deployment, &client, LinkConfig::default().with_rate_mbit(50.0).with_delay(SATELLITE_DELAY));
    assert_download(&deployment, &client, 48 << 20);
}

/// Shifts the wall clock of the node's commands, those that are running included. `offset` is like `+15m`.
fn set_clock_offset(node: &mut HostedNode, offset: &str) {
    let path = node.directory().join("clock-offset");
    fs::write(&path, offset).unwrap();
    let variables = [
        ("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1"),
        ("FAKETIME_TIMESTAMP_FILE", path.to_str().unwrap()),
        ("FAKETIME_NO_CACHE", "1"),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    ];
    node.environment = variables.map(|(name, value)| (name.into(), value.into())).into();
}

#[test]
fn wrong_clock_is_tolerated_and_reported() {
    require_lab!();
    let deployment = start_deployment(3);
    for (index, (offset, direction)) in [("+15m", "ahead"), ("+400d", "ahead"), ("-400d", "behind")].iter().enumerate()
    {
        let mut client = deployment.create_client(&format!("laptop-{index}"), AddressFamilies::Ipv4);
        mount_empty_directory(&client.host, "/dev/shm");
        set_clock_offset(&mut client, offset);
        deployment.enroll_node(&client);
        client.start();
        open_echo_stream(&client);
        let diagnosis = client.read_json(&["doctor", "echo"]);
        assert_eq!(diagnosis["code"], "clock_wrong", "{diagnosis}");
        assert!(diagnosis["message"].as_str().unwrap().contains(direction), "{diagnosis}");
    }
}

#[test]
fn client_wakes_from_sleep_on_another_network() {
    require_lab!();
    let deployment = start_deployment(6);
    let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    mount_empty_directory(&client.host, "/dev/shm");
    set_clock_offset(&mut client, "+0");
    deployment.enroll_node(&client);
    client.start();
    open_echo_stream(&client);
    let outage = deployment.lab.isolate(&client.host).unwrap();
    client.pause();
    client.host.change_addresses().unwrap();
    set_clock_offset(&mut client, "+8h");
    client.resume();
    assert_eq!(client.read_json(&["status"])["connected"], false);
    deployment.lab.remove_black_hole(outage);
    open_echo_stream(&client);
}

#[test]
fn client_links_to_a_nearer_region_that_appears_after_its_start() {
    require_lab!();
    let mut deployment = start_deployment(4);
    let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    let link = deployment.lab.add_link("far", LinkConfig::default().with_delay(Duration::from_millis(200))).unwrap();
    deployment.relays[..3].iter().for_each(|relay| deployment.lab.add_route(&client.host, &relay.host, &link).unwrap());
    deployment.relays[3].kill();
    deployment.enroll_node(&client);
    client.start();
    let list_relays = || client.read_json(&["status"])["relays"].as_array().unwrap().clone();
    wait_until("the client has a link", || !list_relays().is_empty());

    let path = deployment.get_topology_path();
    let topology = fs::read_to_string(&path).unwrap().replace("['main']", "['main', 'near']");
    fs::write(&path, topology.replace("'relay-3'\nregion = 'main'", "'relay-3'\nregion = 'near'")).unwrap();
    deployment.run_admin(&["apply", path.to_str().unwrap()]);
    deployment.relays[3].start();
    wait_until("the client has a link to relay-3", || list_relays().iter().any(|relay| relay["name"] == "relay-3"));
}
