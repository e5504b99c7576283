//! A client names the part of the path that limits its transfer.

use std::time::Duration;

use weir_directory::{
    Role,
    diagnosis::{Bottleneck, ClientRelease, ClientReport, DirectionDiagnosis, PathDiagnosis},
};
use weir_proto::diagnosis::PathMonitor;
use weir_sim::{AccessLink, Expectation, HostId, Simulation, Source, StreamPlan};

use crate::support::*;

const STEP: Duration = millis(10);

#[derive(Debug, Clone, Copy)]
enum Limit {
    Port(Role, &'static str),
    /// The site's port is shared with the transfers of this many other clients.
    SharedSitePort(usize),
    RelayBandwidth,
    SlowSender,
    SlowReader,
}

struct Network {
    simulation: Simulation,
    client: HostId,
    monitor: PathMonitor,
}

impl Network {
    fn new((simulation, client): (Simulation, HostId)) -> Self {
        let release = ClientRelease { version: "1.2.3".parse().unwrap(), operating_system: "linux".parse().unwrap() };
        Self { simulation, client, monitor: PathMonitor::new(release) }
    }

    fn start_transfer(limit: Limit, is_download: bool, seed: u64) -> Self {
        let mut topology = create_topology(6);
        topology.relay_config.bandwidth_limit = matches!(limit, Limit::RelayBandwidth).then_some(200_000);
        let other_count = if let Limit::SharedSitePort(count) = limit { count } else { 0 };
        let others: Vec<_> = (0..other_count).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
        let (mut simulation, client) = start_simulation(topology, seed).unwrap();
        simulation.expectation = Expectation::Safety;
        let port = match limit {
            Limit::Port(role, link) => Some((role, link)),
            Limit::SharedSitePort(_) => Some((Role::Connector, "rate=4 queue=100")),
            _ => None,
        };
        if let Some((role, link)) = port {
            for host in simulation.topology().select_hosts(role) {
                simulation.update_port(host, |_| link.parse().unwrap());
            }
        }
        for host in others.into_iter().chain([client]) {
            let mut plan = if is_download { StreamPlan::download } else { StreamPlan::upload }(host, 0, 1 << 40);
            let (sender, reader) =
                if is_download { (&mut plan.service, &mut plan.client) } else { (&mut plan.client, &mut plan.service) };
            match limit {
                Limit::SlowSender => {
                    sender.source = Source::Periodic { size: 10_000, interval: millis(100), count: 9999 }
                }
                Limit::SlowReader => reader.read_bytes_per_second = Some(100_000),
                _ => {}
            }
            simulation.add_stream(plan);
        }
        Self::new((simulation, client))
    }

    /// Returns the measurements that finish within `duration`.
    fn run_monitor(&mut self, duration: Duration) -> Vec<PathDiagnosis> {
        let mut results = Vec::new();
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.simulation
                .edit_client(self.client, |client, now| results.extend(self.monitor.advance(now, client)))
                .unwrap();
            self.simulation.run_for(STEP).unwrap();
        }
        results.into_iter().map(|measurement| measurement.diagnosis).collect()
    }

    fn measure_path(&mut self) -> Option<PathDiagnosis> {
        self.simulation
            .edit_client(self.client, |client, now| self.monitor.start_measurements(now, client, None))
            .unwrap();
        let mut results = Vec::new();
        while self.monitor.is_measuring() {
            results.extend(self.run_monitor(STEP));
        }
        results.pop()
    }
}

/// Checks in both directions that each conclusive measurement names `expected`, and that most pass `check`.
fn check_verdicts(limit: Limit, expected: [Bottleneck; 2], check: impl Fn(&DirectionDiagnosis) -> bool) {
    for (is_download, expected) in [true, false].into_iter().zip(expected) {
        let mut results = Vec::new();
        for seed in 1..=2 {
            let mut network = Network::start_transfer(limit, is_download, seed);
            network.simulation.run_for(seconds(8)).unwrap();
            results.extend((0..20).filter_map(|_| network.measure_path()).filter(PathDiagnosis::is_conclusive).take(3));
        }
        let split = |it: &PathDiagnosis| if is_download { (it.download, it.upload) } else { (it.upload, it.download) };
        let (measured, reverse): (Vec<_>, Vec<_>) = results.iter().map(split).unzip();
        let context = format!("{limit:?}, is_download = {is_download}: {results:?}");
        assert!(measured.len() >= 3 && measured.iter().all(|it| it.bottleneck == expected), "{context}");
        assert!(2 * measured.iter().filter(|it| check(it)).count() >= measured.len(), "{context}");
        assert!(reverse.iter().all(|it| !it.bottleneck.is_conclusive()), "{context}");
    }
}

fn is_near_one_mbit(direction: &DirectionDiagnosis) -> bool {
    (60_000..130_000).contains(&direction.bytes_per_second)
}

#[test]
fn a_narrow_access_link_is_named() {
    check_verdicts(Limit::Port(Role::Client, "rate=1 delay=10"), [Bottleneck::AccessLink; 2], is_near_one_mbit);
}

#[test]
fn a_satellite_link_is_named() {
    check_verdicts(Limit::Port(Role::Client, "rate=2 delay=350 queue=700"), [Bottleneck::AccessLink; 2], |_| true);
}

#[test]
fn a_lossy_access_link_is_named() {
    check_verdicts(Limit::Port(Role::Client, "rate=1 delay=10 loss=0.08"), [Bottleneck::AccessLink; 2], |_| true);
}

#[test]
fn a_fast_access_link_is_named() {
    check_verdicts(Limit::Port(Role::Client, "rate=20"), [Bottleneck::AccessLink; 2], |it| {
        it.bytes_per_second > 2_000_000
    });
}

#[test]
fn a_bandwidth_limit_at_the_relays_is_named() {
    check_verdicts(Limit::RelayBandwidth, [Bottleneck::Relays; 2], |_| true);
}

#[test]
fn narrow_ports_at_the_relays_are_named() {
    check_verdicts(Limit::Port(Role::Relay, "rate=1"), [Bottleneck::Relays; 2], |_| true);
}

#[test]
fn lossy_ports_at_the_relays_are_named() {
    check_verdicts(Limit::Port(Role::Relay, "rate=100 delay=10 loss=0.03"), [Bottleneck::Relays; 2], |_| true);
}

#[test]
fn a_narrow_site_uplink_is_named() {
    check_verdicts(Limit::Port(Role::Connector, "rate=1"), [Bottleneck::SiteUplink; 2], is_near_one_mbit);
}

#[test]
fn a_lossy_site_uplink_is_named() {
    check_verdicts(Limit::Port(Role::Connector, "rate=10 delay=10 loss=0.04"), [Bottleneck::SiteUplink; 2], |_| true);
}

#[test]
fn a_site_uplink_that_other_clients_fill_is_named() {
    check_verdicts(Limit::SharedSitePort(7), [Bottleneck::SiteUplink; 2], |_| true);
}

#[test]
fn a_slow_sender_is_named() {
    check_verdicts(Limit::SlowSender, [Bottleneck::Service, Bottleneck::Application], is_near_one_mbit);
}

#[test]
fn a_slow_reader_is_named() {
    check_verdicts(Limit::SlowReader, [Bottleneck::Application, Bottleneck::Service], |_| true);
}

#[test]
fn keystrokes_are_measured_only_on_request_and_are_too_little_traffic() {
    let mut network = Network::new(start_simulation(create_topology(6), 1).unwrap());
    network.simulation.add_stream(StreamPlan::keystrokes(network.client, 0, millis(200), 1000));
    assert_eq!(network.run_monitor(seconds(30)), []);
    let diagnosis = network.measure_path().unwrap();
    assert_eq!([diagnosis.download.bottleneck, diagnosis.upload.bottleneck], [Bottleneck::TooLittleTraffic; 2]);
}

#[test]
fn an_idle_client_sends_the_same_bytes_with_and_without_a_monitor() {
    let count_bytes = |has_monitor: bool| {
        let mut network = Network::new(start_simulation(create_topology(6), 1).unwrap());
        if has_monitor {
            network.run_monitor(seconds(60));
        } else {
            network.simulation.run_for(seconds(60)).unwrap();
        }
        network.simulation.get_byte_counts(network.client)
    };
    assert_eq!(count_bytes(true), count_bytes(false));
}

#[test]
fn a_transfer_is_measured_unasked_and_reported_to_the_connector() {
    let mut network = Network::start_transfer(Limit::Port(Role::Connector, "rate=1"), true, 1);
    let results = network.run_monitor(seconds(40));
    assert!((2..=4).contains(&results.len()), "{results:?}");
    let connector = network.simulation.topology().select_hosts(Role::Connector)[0];
    let reports = network.simulation.get_connector(connector).unwrap().take_client_reports().next().unwrap().reports;
    let [(_, ClientReport::Release(release)), (_, ClientReport::Path(path))] = &reports[..] else {
        panic!("{reports:?}")
    };
    assert_eq!((release.version.as_str(), path.download.bottleneck), ("1.2.3", Bottleneck::SiteUplink));
}

#[test]
fn a_release_that_a_failing_circuit_has_lost_is_reported_again() -> TestResult {
    let mut network = Network::new(start_simulation(create_topology(9), 1)?);
    let stream = network.simulation.add_stream(StreamPlan::keystrokes(network.client, 0, millis(100), 1 << 20));
    network.simulation.run_for(seconds(3))?;
    let [_, middle, _, connector] = network.simulation.get_path(stream).unwrap();
    network.simulation.inject_fault(weir_sim::Fault::Pause(middle))?;
    network.run_monitor(seconds(8));
    let reports = network.simulation.get_connector(connector).unwrap().take_client_reports().next().unwrap().reports;
    assert!(matches!(reports[..], [(_, ClientReport::Release(_))]), "{reports:?}");
    Ok(())
}

/// Returns a verdict for an endpoint's link, although one relay's port is the limit. With a short queue, the relay's other
/// links show nothing.
fn find_endpoint_verdict() -> Option<PathDiagnosis> {
    let ports = ["rate=10 queue=10", "rate=5 queue=10", "rate=20 queue=5"];
    let trials = (0..3).flat_map(|index| [(index, true), (index, false)]);
    ports.into_iter().flat_map(|port| trials.clone().map(move |it| (port, it))).find_map(
        |(port, (index, is_download))| {
            let (mut simulation, client) = start_simulation(create_topology(3), 1).unwrap();
            simulation.expectation = Expectation::Safety;
            let relay = simulation.topology().select_hosts(Role::Relay).into_iter().nth(index).unwrap();
            // Only what the relay sends is limited, as by a provider's cap.
            simulation.set_link_config(weir_sim::LinkLocation::Uplink(relay), port.parse().unwrap());
            simulation.add_stream(if is_download { StreamPlan::download } else { StreamPlan::upload }(
                client,
                0,
                1 << 40,
            ));
            simulation.run_for(seconds(8)).unwrap();
            let mut network = Network::new((simulation, client));
            (0..2).filter_map(|_| network.measure_path()).find(|diagnosis| {
                let bottleneck = if is_download { diagnosis.download } else { diagnosis.upload }.bottleneck;
                matches!(bottleneck, Bottleneck::AccessLink | Bottleneck::SiteUplink)
            })
        },
    )
}

#[test]
fn verdict_does_not_rule_out_the_one_relay_whose_port_is_narrow() {
    let mut diagnosis = find_endpoint_verdict().expect("a narrow relay port gives an endpoint's verdict");
    assert!(diagnosis.to_string().contains("relay's port, and it is unknown which"), "{diagnosis}");
    for (bottleneck, earlier_code, code) in [
        (Bottleneck::AccessLink, "access_link", "access_link_or_entry_relay"),
        (Bottleneck::SiteUplink, "site_uplink", "site_uplink_or_last_relay"),
    ] {
        (diagnosis.download.bottleneck, diagnosis.upload.bottleneck) = (bottleneck, Bottleneck::TooLittleTraffic);
        assert!(diagnosis.to_string().contains("relay's port, and it is unknown which"), "{diagnosis}");
        let labels = diagnosis.format_rows().into_iter().map(|[_, label, ..]| label);
        let marked: Vec<_> = labels.filter(|label| label.ends_with("(limit)")).collect();
        assert_eq!(marked, [code.replace('_', " ") + " (limit)"]);
        assert_eq!(serde_json::to_value(diagnosis).unwrap()["download"]["bottleneck"], code);
        assert_eq!(serde_json::from_value::<Bottleneck>(earlier_code.into()).unwrap(), bottleneck);
    }
}
