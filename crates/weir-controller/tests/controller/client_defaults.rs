//! The topology's `[client]` table.

use weir_settings::client_defaults::read_defaults;

use crate::{merge::restore_and_fork, support::*};

#[tokio::test]
async fn defaults_are_previewed_published_kept_by_a_merge_and_removed() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    network.run_admin("backup @backup").await.unwrap();
    let table = "buffer_limit = '1GiB'\n[client.forwards]\nssh = '127.0.0.1:2222'\n'ssh:22/udp' = '127.0.0.1:2222'\n";
    let topology = format!("{TOPOLOGY}[client]\n{table}");
    let output = network.apply_topology(&topology).await.unwrap();
    assert!(output.starts_with("+ client-default buffer_limit: \"1GiB\"\n+ client-default forwards: {"), "{output}");
    assert_eq!(network.apply_topology(&topology).await.unwrap(), "No changes.\n");
    let expected: toml::Table = table.replace("client.", "").parse().unwrap();
    assert_eq!(read_defaults(network.add_node("ada").await.directory.contents()), expected);

    restore_and_fork(&mut network, &mut relay, Some("backup")).await;
    network.run_admin("revoke --force leaver").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(read_defaults(relay.directory.contents()), expected);

    network.apply_topology(TOPOLOGY).await.unwrap();
    relay.synchronize_directory().await;
    assert!(read_defaults(relay.directory.contents()).is_empty());
}

#[tokio::test]
async fn invalid_or_unsafe_default_is_refused_with_its_line() {
    let network = Network::start().await;
    for (lines, expected) in [
        ("allow_remote = true", "client.allow_remote: the topology cannot set this key"),
        ("allow_other_users = true", "client.allow_other_users: the topology cannot set this key"),
        ("control = 'off'", "client.control: the topology cannot set this key"),
        ("socks = '0.0.0.0:1080'", "client.socks: expected a loopback address"),
        ("forwards.ssh = '127.0.0.1:22'", "client.forwards: expected a loopback address with a port from 1024"),
        ("forwards.shh = '127.0.0.1:2222'", "client.forwards: unknown service \"shh\""),
        ("socks = '127.0.0.1:2222'\nforwards.ssh = '127.0.0.1:2222'", "client.socks: socks and ssh both listen"),
        ("buffer_limit = '1KiB'", "client.buffer_limit: expected a size from 1 MiB"),
        ("idle_circuit_timeout = 5", "client.idle_circuit_timeout: expected a duration"),
        ("allowed_hosts = ['https://a.example']", "client.allowed_hosts: \"https://a.example\" is not a host"),
        ("allowed_hosts = ['*-a.b.example', '*']", "client.allowed_hosts: \"*\" matches anyone's domain"),
        ("allowed_hosts = ['*.b.example', '*.com.']", "client.allowed_hosts: \"*.com.\" matches anyone's domain"),
        ("allowed_hosts = ['*b.example']", "client.allowed_hosts: \"*b.example\" matches anyone's domain"),
        ("allowed_hosts = ['a.b.example.*']", "client.allowed_hosts: \"a.b.example.*\" matches anyone's domain"),
        ("allowed_hosts = ['*.a.co.uk', '*.CO.uk.']", "client.allowed_hosts: \"*.CO.uk.\" matches anyone's domain"),
        ("allowed_hosts = ['*corp.co.uk']", "client.allowed_hosts: \"*corp.co.uk\" matches anyone's domain"),
        ("allowed_hosts = ['a.github.io', '*.github.io']", "client.allowed_hosts: \"*.github.io\" matches anyone's"),
        ("allowed_hosts = ['*.kobe.jp']", "client.allowed_hosts: \"*.kobe.jp\" matches anyone's domain"),
        ("allowed_hosts = ['*.0.1']", "client.allowed_hosts: \"*.0.1\" matches anyone's domain"),
        ("tun = 'no'", "client.tun: invalid type"),
    ] {
        let error = network.apply_topology(&format!("{TOPOLOGY}[client]\n{lines}")).await.unwrap_err();
        assert!(error.contains(&format!("line {}: {expected}", TOPOLOGY.lines().count() + 2)), "{error}");
    }
}
