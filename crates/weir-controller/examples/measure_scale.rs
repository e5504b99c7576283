//! Times the control plane on both databases, at the target size and at ten times that.
//!
//! `cargo run --release -p weir-controller --example measure_scale [FACTOR]...`

#[allow(dead_code)]
#[path = "../tests/controller/support/mod.rs"]
mod support;

use std::{
    fs,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, future::join_all, stream};
use support::{Network, TOPOLOGY, create_dialer, postgresql::PostgreSql, reserve_address};
use weir_controller::{Controller, MintRequest};
use weir_directory::{Directory, NodeReport, Scope, ServiceHealth, SessionSummary};
use weir_enrollment::{
    api::{ReportRequest, ReportedState},
    poll_directory, send_report,
};

const RELAY_COUNT: usize = 60;
const CONNECTOR_COUNT: usize = 18;
const ENROLLMENT_COUNT: usize = 1000;
const REVOCATION_COUNT: usize = 20;

#[tokio::main]
async fn main() {
    let factors: Vec<usize> = std::env::args().skip(1).map(|text| text.parse().expect("a size factor")).collect();
    for factor in if factors.is_empty() { vec![1, 10] } else { factors } {
        println!("SQLite, {factor}x");
        measure_network(Network::start().await, factor).await;
        println!("PostgreSQL, two replicas, {factor}x");
        let database = PostgreSql::start(reserve_address());
        measure_network(Network::start_with(2, |config| config.database = Some(database.get_url())).await, factor)
            .await;
    }
}

async fn measure_step<T>(label: &str, step: impl Future<Output = T>) -> T {
    let start = Instant::now();
    let value = step.await;
    println!("  {label:<48}{:>8.3} s", start.elapsed().as_secs_f64());
    value
}

async fn measure_network(mut network: Network, factor: usize) {
    let (service_count, technician_count) = (1200 * factor, 40_000 * factor);
    let topology = create_topology(service_count);
    measure_step(&format!("apply {service_count} services"), network.apply_topology(&topology)).await.unwrap();

    let rows: String =
        (0..technician_count).map(|index| format!("{}@example.com,field ops\n", scramble_index(index))).collect();
    fs::write(network.get_path("staff.csv"), format!("name,groups\n{rows}")).unwrap();
    let (staff_path, tokens_path) = (network.get_path("staff.csv"), network.get_path("tokens.csv"));
    let arguments = vec!["invite".into(), "--csv".into(), staff_path, "--output".into(), tokens_path];
    let context = network.create_admin_context();
    let invite = async move { support::run_command(&context, arguments).await };
    let (label, mut longest_delay) = (format!("invite {technician_count}"), Duration::ZERO);
    let revoke_repeatedly = async {
        loop {
            tokio::time::sleep(Duration::from_millis(250)).await;
            let start = Instant::now();
            network.run_admin("revoke --force bystander").await.unwrap();
            longest_delay = longest_delay.max(start.elapsed());
        }
    };
    // The command has its own task, so that its parsing and formatting do not count as a revocation's delay.
    tokio::select! {
        result = measure_step(&label, tokio::spawn(invite)) => result.unwrap().unwrap(),
        never = revoke_repeatedly => never,
    };
    println!("  revocation beside the invitation: maximum {longest_delay:.0?}");
    let table = measure_step("list", network.run_admin("list technicians")).await.unwrap();
    assert_eq!(table.lines().count(), technician_count + 1);

    let tokens = fs::read_to_string(network.get_path("tokens.csv")).unwrap();
    let spawn_enrollment = |row: &str| {
        let (name, token) = (row.split(',').next().unwrap().to_owned(), row.rsplit(',').next().unwrap().to_owned());
        let state_directory = network.get_state_directory(&name);
        tokio::spawn(async move {
            let identity = weir_enrollment::enroll(&create_dialer(), &token, &state_directory).await.unwrap();
            assert_eq!(identity.name().as_str(), name);
        })
    };
    let tasks = stream::iter(tokens.lines().skip(1).take(ENROLLMENT_COUNT)).map(spawn_enrollment).buffer_unordered(16);
    let enrollments = tasks.for_each(async |result| result.unwrap());
    measure_step(&format!("enroll {ENROLLMENT_COUNT}, with the nodes' own file writes"), enrollments).await;

    let controller = Controller::open(network.config.clone(), network.get_state_directory("replica-0")).await.unwrap();
    let requests = create_requests("client", technician_count);
    measure_step(&format!("mint {technician_count}"), controller.mint_identities(requests)).await.unwrap();
    measure_revocations(&network, &controller).await;
    measure_views(&network, &controller, technician_count).await;
    measure_sync(&network, technician_count).await;
    controller.close().await;
    for index in 0..network.addresses.len() {
        network.stop_replica(index).await;
    }
}

/// The file drops the invited names, so they are revoked. Every minted client changes groups, and a tenth as many join.
async fn measure_sync(network: &Network, technician_count: usize) {
    let rows: String = (0..technician_count * 11 / 10).map(|index| format!("client-{index},field\n")).collect();
    fs::write(network.get_path("sync.csv"), format!("name,groups\n{rows}")).unwrap();
    for label in ["sync", "sync again"] {
        let command = "sync @sync.csv --yes --max-revocations 1000000 --max-grants 1000000 --json";
        let reply: serde_json::Value = measure_step(label, network.run_admin(command)).await.unwrap().parse().unwrap();
        println!("    changes: {}", reply["changes"].as_array().unwrap().len());
    }
}

async fn measure_views(network: &Network, controller: &Controller, technician_count: usize) {
    let connectors = controller.mint_identities(create_requests("york", CONNECTOR_COUNT)).await.unwrap();
    let directory = controller.load_directory().await.unwrap();
    // Lets each replica read the new directory.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let report = NodeReport {
        details: Some(Default::default()),
        is_synchronized: true,
        is_draining: false,
        is_accepting: true,
        load_percent: 10,
        circuit_count: 0,
        linked_relay_count: 4,
        address_probes: Default::default(),
        peer_rtts: Default::default(),
        services: directory
            .contents()
            .services
            .iter()
            .map(|(name, _)| (name.clone(), ServiceHealth::Healthy))
            .collect(),
    };
    let state = ReportedState { version: "0".parse().unwrap(), directory_version: directory.version(), report };
    for (connector_index, connector) in connectors.iter().enumerate() {
        let create_summary = |index| SessionSummary {
            device: None,
            identity: format!("{}@example.com", scramble_index(index)).parse().unwrap(),
            relays: (0..3).map(|hop| format!("relay-{}", (index + hop) % RELAY_COUNT).parse().unwrap()).collect(),
            rtt: Duration::from_micros(index as u64),
            stream_count: 6,
        };
        let sessions = Some((connector_index..technician_count).step_by(CONNECTOR_COUNT).map(create_summary).collect());
        let request = ReportRequest { state: state.clone(), sessions };
        send_report(&create_dialer(), connector, Some(&directory), &request).await.unwrap();
    }
    for command in ["status", "nodes", "services", "sessions relay-7", "sessions --json"] {
        measure_step(command, network.run_admin(command)).await.unwrap();
    }
    let table = measure_step("sessions", network.run_admin("sessions")).await.unwrap();
    assert_eq!(table.lines().count(), technician_count + 1);
}

/// Alternates between the admin API and a separate `Controller`, whose change replicas can see only in the database.
async fn measure_revocations(network: &Network, controller: &Controller) {
    let relays = controller.mint_identities(create_requests("relay", RELAY_COUNT)).await.unwrap();
    let (dialer, mut delays) = (create_dialer(), [Vec::new(), Vec::new()]);
    for index in 0..2 * REVOCATION_COUNT {
        let directory = controller.load_directory().await.unwrap();
        let name = format!("client-{index}");
        let polls =
            relays.iter().map(|relay| poll_directory(&dialer, relay, Some(&directory), None, Duration::from_secs(30)));
        let wait_for_polls = async { (join_all(polls).await, Instant::now()) };
        let revoke = async {
            tokio::time::sleep(Duration::from_millis(200 + 7 * index as u64)).await;
            let start = Instant::now();
            if index % 2 == 0 {
                network.run_admin(&format!("revoke {name}")).await.unwrap();
            } else {
                controller
                    .mint_identities(vec![MintRequest { name: name.parse().unwrap(), groups: Vec::new() }])
                    .await
                    .unwrap();
            }
            start
        };
        let ((updates, end), start) = tokio::join!(wait_for_polls, revoke);
        delays[index % 2].push(end - start);
        for update in updates {
            let updated =
                Directory::apply_update(Some(&directory), &relays[0].chain, Scope::Full, update.unwrap().unwrap());
            assert!(updated.unwrap().contents().get_minimum_generation(&name) > 0);
        }
    }
    for (writer, mut delays) in ["the polled replica", "another writer"].into_iter().zip(delays) {
        delays.sort();
        let (median, maximum) = (delays[REVOCATION_COUNT / 2], delays[REVOCATION_COUNT - 1]);
        println!("  revocation by {writer} to {RELAY_COUNT} relays: median {median:.0?}, maximum {maximum:.0?}");
    }
}

fn create_topology(service_count: usize) -> String {
    let relays = (2..RELAY_COUNT).map(|index| {
        format!("[[relay]]\nname = 'relay-{index}'\nregion = 'eu'\naddresses = ['relay-{index}.example:443']\n")
    });
    let services = (2..service_count).map(|index| {
        format!("[[service]]\nname = 's{index}'\nsite = 'york'\nport = 22\n[[policy]]\ngroups = ['field']\nservices = ['s{index}']\n")
    });
    let connectors: Vec<_> = (0..CONNECTOR_COUNT).map(|index| format!("york-{index}")).collect();
    std::iter::once(TOPOLOGY.replace(r#"["york-0"]"#, &format!("{connectors:?}")))
        .chain(relays)
        .chain(services)
        .collect()
}

fn create_requests(prefix: &str, count: usize) -> Vec<MintRequest> {
    (0..count)
        .map(|index| MintRequest { name: format!("{prefix}-{index}").parse().unwrap(), groups: Vec::new() })
        .collect()
}

/// Gives distinct names in no sorted order, as a personnel export has.
fn scramble_index(index: usize) -> String {
    format!("{:08x}", (index as u32).wrapping_mul(0x9e37_79b1))
}
