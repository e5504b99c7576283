//! The topology's `roaming_timeout`, for the network and for a service.

use crate::{merge::restore_and_fork, support::*};

/// Each argument is a line of the file, or empty.
fn create_topology(network_line: &str, service_line: &str) -> String {
    format!("{network_line}\n{}", TOPOLOGY.replace("port = 22", &format!("port = 22\n{service_line}")))
}

/// Returns the seconds for the network, for `ssh` and for `tickets`.
async fn fetch_timeouts(relay: &mut Node) -> [Option<u64>; 3] {
    relay.synchronize_directory().await;
    let [ssh, tickets] = ["ssh", "tickets"].map(|service| relay.directory.get_service_roaming_timeout(service));
    [relay.directory.get_network_roaming_timeout(), ssh, tickets].map(|timeout| Some(timeout?.as_secs()))
}

#[tokio::test]
async fn timeouts_are_previewed_published_listed_and_removed() {
    let network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let topology = create_topology("roaming_timeout = '1h 30m'", "roaming_timeout = '5s'");
    let expected = "~ service ssh: site york, port 22, groups [ops] -> site york, port 22, roaming_timeout 5s, groups [ops]\n\
                    + setting roaming_timeout: 1h 30m\n";
    let output = network.apply_topology(&topology).await.unwrap();
    assert!(output.starts_with(expected), "{output}");
    assert_eq!(fetch_timeouts(&mut relay).await, [Some(5400), Some(5), None]);
    let listing = network.run_admin("topology").await.unwrap();
    assert!(listing.contains("1h 30m") && listing.contains("roaming_timeout 5s"), "{listing}");
    assert_eq!(network.apply_topology(&topology.replace("1h 30m", "90min")).await.unwrap(), "No changes.\n");

    assert!(network.apply_topology(TOPOLOGY).await.unwrap().contains("- setting roaming_timeout: 1h 30m\n"));
    assert_eq!(fetch_timeouts(&mut relay).await, [None; 3]);
}

#[tokio::test]
async fn invalid_timeout_is_refused_with_its_line() {
    let network = Network::start().await;
    for value in ["900", "\"900\"", "\"4999ms\"", "\"0s\"", "\"-5s\"", "\"7days 1s\"", "\"15M\"", "\"\"", "true"] {
        let line = format!("roaming_timeout = {value}");
        for (topology, number) in [(create_topology(&line, ""), 1), (create_topology("", &line), 23)] {
            let error = network.apply_topology(&topology).await.unwrap_err();
            let expected =
                format!("line {number}: invalid roaming_timeout {value}: expected a duration from 5s to 7days");
            assert!(error.contains(&expected), "{error}");
        }
    }
    network.apply_topology(&create_topology("roaming_timeout = '7days'", "roaming_timeout = '5s'")).await.unwrap();
}

#[tokio::test]
async fn a_merge_keeps_the_timeouts_of_the_latest_file() {
    let lost_topology = create_topology("roaming_timeout = '1h'", "roaming_timeout = '5s'");
    for (later_topology, expected) in [
        (None, [Some(3600), Some(5), None]),
        (Some(TOPOLOGY.into()), [None; 3]),
        (Some(create_topology("roaming_timeout = '1m'", "")), [Some(60), None, None]),
    ] {
        let mut network = Network::start().await;
        let mut relay = network.add_node("relay-0").await;
        network.run_admin("backup @backup").await.unwrap();
        network.apply_topology(&lost_topology).await.unwrap();
        restore_and_fork(&mut network, &mut relay, Some("backup")).await;
        network.run_admin("revoke --force leaver").await.unwrap();
        if let Some(topology) = later_topology {
            network.apply_topology(&topology).await.unwrap();
        }
        assert_eq!(fetch_timeouts(&mut relay).await, expected);
    }
}
