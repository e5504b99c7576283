//! How a connector finds and watches its services.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::{fixture::*, support::deployment::*};

const SERVICE_DOWN_CODE: u8 = 5;
const LOOPBACK_ADDRESSES: [IpAddr; 2] = [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

/// Gives `echo` another target, and restarts the connector.
fn set_echo_target(deployment: &mut Deployment, target: &str) {
    let connector = &mut deployment.connector;
    let text = std::fs::read_to_string(&connector.config).unwrap();
    std::fs::write(&connector.config, text.replace(&format!("'127.0.0.1:{ECHO_PORT}'"), &format!("'{target}'")))
        .unwrap();
    connector.start();
    connector.wait_for_metric("weir_connector_attached_relays", 3.0);
}

#[test]
fn dead_service_on_a_host_without_ipv6_is_down() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let host = &deployment.connector.host;
    host.set_sysctl("net.ipv6.conf.all.disable_ipv6", "1").unwrap();
    let relays: Vec<_> =
        deployment.relays.iter().map(|it| (format!("{}.example", it.name), it.host.get_address())).collect();
    let relays = relays.iter().map(|(name, address)| (name.as_str(), *address));
    host.set_hosts_entries(&relays.chain(LOOPBACK_ADDRESSES.map(|it| ("dual.example", it))).collect::<Vec<_>>())
        .unwrap();
    set_echo_target(&mut deployment, "dual.example:9");
    let client = deployment.start_client("laptop");
    assert_eq!(client.open_stream("echo", ECHO_PORT).err(), Some(SERVICE_DOWN_CODE));
    assert!(deployment.connector.read_metric("weir_connector_unhealthy_services") >= 1.0);
}
