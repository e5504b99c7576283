//! Times each page of the web console: `measure_console [USER_COUNT [STREAM_COUNT [serve]]]`.
//!
//! Scripted nodes report for 60 relays in 12 regions, 9 sites and 1,200 services, with two sessions for each user. One
//! relay is offline and one service is down. With `serve`, it then prints a login link and keeps running.

#[allow(dead_code)]
#[path = "../tests/controller/support/mod.rs"]
mod support;

use std::{
    fmt::Write,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_controller::{Controller, MintRequest};
use weir_directory::{
    Directory, Identity, Name, NodeReport, ServiceHealth, SessionSummary,
    access::{AccessBatch, AccessEntry, AccessEvent, Accessor, StreamAccess, StreamEnd},
    diagnosis::{Bottleneck, ClientRelease, ClientReport, DirectionDiagnosis, PathDiagnosis, SegmentMeasurement},
};
use weir_enrollment::{
    api::{REPORT_INTERVAL, ReportRequest, ReportedState},
    get_unix_seconds, send_access_batch, send_report,
};

use crate::support::{Network, console::ConsoleClient, create_dialer, reserve_address};

const REGIONS: [&str; 12] = ["ams", "bom", "dxb", "fra", "gru", "iad", "jnb", "lhr", "nrt", "sfo", "sin", "syd"];
const SITES: [&str; 9] = ["bergen", "cork", "durban", "halifax", "hull", "osaka", "perth", "santos", "york"];
const SERVICE_KINDS: [&str; 4] = ["tickets", "ssh", "files", "video"];
const RELAY_COUNT: usize = 60;
const SERVICE_COUNT: usize = 1200;
const BATCH_LENGTH: usize = 50_000;
const REPETITION_COUNT: usize = 5;

fn parse_name(text: String) -> Name {
    text.parse().unwrap()
}

fn get_relay_name(index: usize) -> Name {
    parse_name(format!("{}-{}", REGIONS[index % REGIONS.len()], index % RELAY_COUNT / REGIONS.len() + 1))
}

fn get_service_name(index: usize) -> Name {
    parse_name(format!("{}-{index}", SERVICE_KINDS[index % SERVICE_KINDS.len()]))
}

fn create_topology() -> String {
    let mut text = format!("regions = {REGIONS:?}\ngroups = {:?}\n", [&SITES[..], &["field"]].concat());
    for index in 0..RELAY_COUNT {
        let (name, region) = (get_relay_name(index), REGIONS[index % REGIONS.len()]);
        _ = writeln!(text, "[[relay]]\nname = '{name}'\nregion = '{region}'\naddresses = ['{name}.example:443']");
    }
    for site in SITES {
        _ = writeln!(text, "[[site]]\nname = '{site}'\nconnectors = ['{site}-1', '{site}-2']");
        _ = writeln!(text, "[[policy]]\ngroups = ['{site}']\nsites = ['{site}']");
    }
    for index in 0..SERVICE_COUNT {
        let (name, site) = (get_service_name(index), SITES[index % SITES.len()]);
        _ = writeln!(
            text,
            "[[service]]\nname = '{name}'\nsite = '{site}'\nport = 443\nhosts = ['{name}.corp.example']"
        );
        if index % SERVICE_KINDS.len() == 0 {
            _ = writeln!(text, "[[policy]]\ngroups = ['field']\nservices = ['{name}']");
        }
    }
    text
}

/// Returns the report of each node but the one that is offline.
fn create_reports(directory: &Directory, nodes: &[Identity], users: &[Identity]) -> Vec<(Identity, ReportRequest)> {
    let (contents, mut rng) = (directory.contents(), StdRng::seed_from_u64(1));
    let create_report = |(index, node): (usize, &Identity)| {
        let site = contents.connectors.get(node.name().as_str()).map(|connector| &connector.site);
        let services = contents.services.iter().filter(|(_, service)| Some(&service.site) == site);
        let get_health =
            |name: &Name| if *name == get_service_name(7) { ServiceHealth::Down } else { ServiceHealth::Healthy };
        let probes = contents.relays.iter().map(|(name, relay)| ((name.clone(), relay.addresses[0].clone()), true));
        let peers = nodes.iter().filter(|_| site.is_none());
        let load_percent = (8.0 + 75.0 * rng.random::<f64>().powi(2)) as u8;
        let report = NodeReport {
            details: Some(Default::default()),
            is_synchronized: true,
            is_draining: false,
            is_accepting: true,
            load_percent,
            circuit_count: usize::from(load_percent) * 200 + rng.random_range(0..900),
            linked_relay_count: 6,
            services: services.map(|(name, _)| (name.clone(), get_health(name))).collect(),
            address_probes: probes.collect(),
            peer_rtts: peers
                .map(|peer| (peer.name().clone(), Duration::from_micros(rng.random_range(1000..9000))))
                .collect(),
        };
        let create_session = |user: &Identity| SessionSummary {
            device: None,
            identity: user.name().clone(),
            relays: [0, 17, 31].map(|offset| get_relay_name(offset + rng.random_range(0..12))).into(),
            rtt: Duration::from_secs_f64(0.03 + 0.7 * rng.random::<f64>().powi(6)),
            stream_count: rng.random_range(1..6),
        };
        let sessions =
            site.map(|_| users.iter().skip(index % SITES.len()).step_by(SITES.len()).map(create_session).collect());
        let state = ReportedState { version: parse_name("0.3.0".into()), directory_version: u64::MAX >> 1, report };
        (node.clone(), ReportRequest { state, sessions })
    };
    nodes.iter().enumerate().filter(|(_, node)| node.name().as_str() != "dxb-4").map(create_report).collect()
}

/// A few users and services are far busier than the rest. The first user also reports a lossy access link.
async fn fill_access_record(connector: &Identity, users: &[Identity], stream_count: usize) {
    let (now, mut rng) = (get_unix_seconds() * 1000, StdRng::seed_from_u64(2));
    let create_entry = |user: &Identity, recorded_at, event| AccessEntry {
        recorded_at,
        accessor: Accessor::from(user.credential()),
        event,
    };
    let mut batch = AccessBatch { process: now * 1000, complete_until: now, ..AccessBatch::default() };
    for start in (0..stream_count).step_by(BATCH_LENGTH) {
        let create_stream = |index: usize| {
            let [user, service] =
                [users.len(), SERVICE_COUNT].map(|it| (it as f64 * rng.random::<f64>().powi(3)) as usize);
            let (is_refused, service) = (index.is_multiple_of(97), get_service_name(service));
            let end = StreamEnd {
                is_refused,
                reason: is_refused.then(|| parse_name("denied".into())),
                uploaded_bytes: if is_refused { 0 } else { rng.random_range(300..9000) },
                downloaded_bytes: if is_refused { 0 } else { 1 << rng.random_range(10..27) },
            };
            let access = StreamAccess {
                session_token: user as u64,
                session_id: user as u64,
                stream_index: index as u64,
                destination: format!("{service}.corp.example:443").parse().ok(),
                service,
                age_ms: rng.random_range(0..9000),
                end: Some(end),
            };
            create_entry(&users[user], now - (stream_count - index) as u64 / 2, AccessEvent::Stream(access))
        };
        batch.first_sequence = batch.get_end_sequence();
        batch.entries = (start..stream_count.min(start + BATCH_LENGTH)).map(create_stream).collect();
        send_access_batch(&create_dialer(), connector, None, &batch).await.unwrap();
    }
    let create_segment = |loss_permille, queue_delay_ms, backlog_ms| SegmentMeasurement {
        bytes_per_second: 97_000,
        loss_permille,
        queue_delay_ms,
        backlog_ms,
    };
    let segments = [(Some(66), 44, 280), (Some(0), 0, 0), (Some(0), 0, 1303), (None, 0, 0)]
        .map(|it| create_segment(it.0, it.1, it.2));
    let download = DirectionDiagnosis { bottleneck: Bottleneck::AccessLink, bytes_per_second: 97_000, segments };
    let upload = DirectionDiagnosis { bottleneck: Bottleneck::TooLittleTraffic, ..download };
    let release = ClientRelease { version: parse_name("0.3.0".into()), operating_system: parse_name("linux".into()) };
    let reports = [ClientReport::Path(PathDiagnosis { rtt_ms: 136, download, upload }), ClientReport::Release(release)];
    (batch.first_sequence, batch.is_final) = (batch.get_end_sequence(), true);
    batch.entries = reports.map(|report| create_entry(&users[0], now, AccessEvent::Client(report))).into();
    send_access_batch(&create_dialer(), connector, None, &batch).await.unwrap();
}

#[tokio::main]
async fn main() {
    let parse_count =
        |index, default| std::env::args().nth(index).map_or(default, |text| text.parse().expect("a count"));
    let (user_count, stream_count, address) = (parse_count(1, 40_000), parse_count(2, 1_000_000), reserve_address());
    let network = Network::start_with(1, |config| config.console_listen = Some(address)).await;
    network.apply_topology(&create_topology()).await.unwrap();
    let token = network.run_admin("add-token operator --role help-desk").await.unwrap();
    let controller = Controller::open(network.config.clone(), network.get_state_directory("replica-0")).await.unwrap();
    let create_user = |index: usize| MintRequest {
        name: parse_name(format!("user-{index}@corp.example")),
        groups: ["field", SITES[index % SITES.len()]].map(|group| parse_name(group.into())).into(),
    };
    let users = controller.mint_identities((0..user_count).map(create_user).collect()).await.unwrap();
    let connectors = (1..=2).flat_map(|number| SITES.map(|site| parse_name(format!("{site}-{number}"))));
    let names = connectors.chain((0..RELAY_COUNT).map(get_relay_name));
    let nodes =
        controller.mint_identities(names.map(|name| MintRequest { name, groups: Vec::new() }).collect()).await.unwrap();
    let reports = create_reports(&controller.load_directory().await.unwrap(), &nodes, &users);
    controller.close().await;
    let client = ConsoleClient::log_in(address, token.trim()).await;
    fill_access_record(&nodes[0], &users, stream_count).await;
    for (node, request) in reports {
        send_report(&create_dialer(), &node, None, &request).await.unwrap();
        let delay = REPORT_INTERVAL.mul_f64(rand::random());
        tokio::spawn(async move {
            let mut interval = tokio::time::interval_at((Instant::now() + delay).into(), REPORT_INTERVAL);
            loop {
                interval.tick().await;
                _ = send_report(&create_dialer(), &node, None, &request).await;
            }
        });
    }
    for target in [
        "",
        "people",
        "people?q=999&state=online",
        "people?service=tickets-0&page=300",
        "people/user-0@corp.example",
        "sessions",
        "sessions?name=ams-1",
        "services",
        "services?user=user-5@corp.example",
        "services/tickets-0",
        "access",
        "access?user=user-0@corp.example&service=tickets-1000",
        "audit",
        "audit?q=no+such+entry",
        "search?q=e",
    ] {
        let mut durations = Vec::new();
        for _ in 0..REPETITION_COUNT {
            let start = Instant::now();
            assert_eq!(client.fetch_page(target).await.status, 200, "{target}");
            durations.push(start.elapsed());
        }
        durations.sort_unstable();
        println!(
            "/console/{target}: median {:.0?}, maximum {:.0?}",
            durations[REPETITION_COUNT / 2],
            durations[REPETITION_COUNT - 1]
        );
    }
    if std::env::args().nth(3).is_some() {
        println!("http://{address}/console/login?token={}", token.trim());
        std::future::pending::<()>().await;
    }
}
