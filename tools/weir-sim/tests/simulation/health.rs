//! Relays find degraded relays and links, tell the network within seconds, and blame nothing that is healthy.

use std::{collections::BTreeSet, time::Duration};

use weir_directory::{
    Name, RelayStatus, Role, SignedStatus, Status, StatusBody,
    health::{DEGRADED_DELAY, Impairment},
};
use weir_proto::wire::{Frame, Gossip};
use weir_sim::{
    AccessLink, Expectation, Failure, Fault, HostId, LinkConfig, LinkLocation, Simulation, Source, StreamPlan, Topology,
};

use crate::support::{raw_client::RawClient, *};

const REGION_COUNT: usize = 3;

/// Twelve relays, with a typist, a paced download and a site in each region.
fn start_network(seed: u64) -> Result<Simulation, Failure> {
    let mut topology = Topology::default();
    (0..4 * REGION_COUNT).for_each(|index| _ = topology.add_relay(index % REGION_COUNT));
    (0..REGION_COUNT).for_each(|region| _ = topology.add_connector(region, region));
    let clients: Vec<_> =
        (0..36).map(|index| topology.add_client(index % REGION_COUNT, AccessLink::BROADBAND)).collect();
    let (mut simulation, _) = start_simulation(topology, seed)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
    for (index, client) in clients.into_iter().enumerate() {
        let (site, video) = (
            index / REGION_COUNT % REGION_COUNT,
            Source::Periodic { size: 20_000, interval: millis(500), count: 1 << 30 },
        );
        simulation.add_stream(StreamPlan::keystrokes(client, site, millis(500), 1 << 30));
        simulation.add_stream(StreamPlan::new(client, site, Source::Bytes(0), video));
    }
    simulation.run_for(seconds(5))?;
    Ok(simulation)
}

/// Returns the relays, and the links between relays, that the statuses at `observer` show as degraded.
fn select_degraded(simulation: &Simulation, observer: HostId) -> BTreeSet<Vec<Name>> {
    let topology = simulation.topology();
    let names: Vec<_> = topology.select_hosts(Role::Relay).into_iter().map(|it| topology.get_name(it)).collect();
    let shared = simulation.get_relay_workers(observer).next().unwrap().shared();
    let verdicts = shared.inspect_health(|view| {
        let relays = names.iter().filter(|name| view.is_relay_degraded(name)).map(|&name| vec![name.clone()]);
        let healthy = || names.iter().copied().filter(|name| !view.is_relay_degraded(name));
        let pairs = healthy().flat_map(|first| healthy().filter(move |&it| first < it).map(move |it| (first, it)));
        let links = pairs.filter(|(first, second)| view.estimate_link_delay(first, second) >= DEGRADED_DELAY);
        relays.chain(links.map(|(first, second)| vec![first.clone(), second.clone()])).collect()
    });
    verdicts.unwrap()
}

/// Returns how long it takes until a distant relay blames exactly the degraded ones. That must then last.
fn time_detection(
    seed: u64,
    degraded_count: usize,
    degrade: fn(LinkConfig) -> LinkConfig,
) -> Result<Duration, Failure> {
    let mut simulation = start_network(seed)?;
    let relays = simulation.topology().select_hosts(Role::Relay);
    let (degraded, observer, started_at) = (&relays[..degraded_count], relays[11], simulation.now());
    assert_eq!(select_degraded(&simulation, observer), BTreeSet::new());
    let expected: BTreeSet<_> = degraded.iter().map(|&it| vec![simulation.topology().get_name(it).clone()]).collect();
    degraded.iter().for_each(|&relay| simulation.update_port(relay, degrade));
    run_until(&mut simulation, seconds(30), |it| select_degraded(it, observer) == expected)?;
    let detection_time = simulation.now() - started_at;
    for _ in 0..10 {
        simulation.run_for(seconds(1))?;
        assert_eq!(select_degraded(&simulation, observer), expected, "seed = {seed}");
    }
    Ok(detection_time)
}

fn assert_detection(degraded_count: usize, degrade: fn(LinkConfig) -> LinkConfig, timeout: Duration) -> TestResult {
    let times: Vec<_> = (1..=3).map(|seed| time_detection(seed, degraded_count, degrade)).collect::<Result<_, _>>()?;
    println!("{times:.1?}");
    assert!(times.iter().all(|&time| time <= timeout));
    Ok(())
}

#[test]
fn a_relay_with_300_ms_of_delay_is_known_within_4_seconds() -> TestResult {
    assert_detection(1, |config| config.with_delay(millis(150)), seconds(4))
}

#[test]
fn a_relay_with_5_percent_loss_is_known_within_8_seconds() -> TestResult {
    assert_detection(1, |config| config.with_loss(0.05), seconds(8))
}

#[test]
fn a_relay_with_a_throttled_port_is_known_within_8_seconds() -> TestResult {
    assert_detection(1, |config| config.with_rate_mbit(0.5).with_queue_time(millis(500)), seconds(8))
}

#[test]
fn two_degraded_relays_do_not_make_a_healthy_one_look_degraded() -> TestResult {
    assert_detection(2, |config| config.with_delay(millis(150)), seconds(4))
}

#[test]
fn a_slow_route_is_blamed_on_the_link_until_it_recovers() -> TestResult {
    let mut simulation = start_network(1)?;
    let relays = simulation.topology().select_hosts(Role::Relay);
    let (location, observer) = (LinkLocation::Pair(relays[0], relays[3]), relays[11]);
    let link: Vec<_> = [0, 3].map(|index| simulation.topology().get_name(relays[index]).clone()).into();
    let healthy_config = simulation.get_link_config(location);
    simulation.set_link_config(location, healthy_config.with_delay(millis(200)));
    simulation.run_for(seconds(10))?;
    assert_eq!(select_degraded(&simulation, observer), [link].into());
    simulation.set_link_config(location, healthy_config);
    simulation.run_for(seconds(10))?;
    assert_eq!(select_degraded(&simulation, observer).len(), 1, "the verdict is not damped");
    run_until(&mut simulation, seconds(40), |it| select_degraded(it, observer).is_empty())
}

#[test]
fn a_full_port_is_reported_without_a_bandwidth_limit_but_not_for_one_client() -> TestResult {
    for (client_count, expected) in [(1, false), (24, true)] {
        let mut topology = create_topology(3);
        let relay = topology.select_hosts(Role::Relay)[0];
        topology.set_access_link(relay, AccessLink::new(20_000_000, millis(2)));
        let clients: Vec<_> = (0..client_count).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
        let (mut simulation, _) = start_simulation(topology, 1)?;
        simulation.steps_per_conservation_check = 1000;
        clients.into_iter().for_each(|client| _ = simulation.add_stream(StreamPlan::download(client, 0, 1 << 40)));
        simulation.run_for(seconds(8))?;
        let observer = simulation.topology().select_hosts(Role::Relay)[1];
        let verdicts = select_degraded(&simulation, observer);
        let expected = expected.then(|| vec![simulation.topology().get_name(relay).clone()]);
        assert_eq!(verdicts, expected.into_iter().collect());
    }
    Ok(())
}

#[test]
fn a_flood_of_one_relays_statuses_is_cut_to_its_quota() -> TestResult {
    let mut topology = create_topology(3);
    let raw_host = topology.add_relay(0);
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.inject_fault(Fault::Crash(raw_host))?;
    let peer = RawClient::connect_as_host(&mut simulation, raw_host);
    let mut publish_delay = |extra_delay_ms: u16, wait| {
        let body =
            RelayStatus { impairment: Impairment { extra_delay_ms, ..Default::default() }, ..Default::default() };
        let (name, sequence) = (peer.identity.name().clone(), u64::MAX / 2 + u64::from(extra_delay_ms));
        let status = Status { name, sequence, load_percent: 0, is_draining: false, body: StatusBody::Relay(body) };
        let statuses = vec![(SignedStatus::new(&peer.identity, status).into(), 0)];
        let fragment = &weir_directory::encode(&Gossip { statuses, ..Gossip::default() });
        peer.send_frame(&mut simulation, &Frame::Gossip { is_last: true, fragment });
        simulation.run_for(wait).unwrap();
        let relay = simulation.get_relay_workers(simulation.topology().select_hosts(Role::Relay)[0]).next().unwrap();
        relay.shared().inspect_health(|view| view.estimate_relay_delay(peer.identity.name())).unwrap()
    };
    (1..1000).for_each(|index| _ = publish_delay(index, Duration::ZERO));
    let last_accepted = publish_delay(1000, millis(500));
    assert!((millis(100)..millis(140)).contains(&last_accepted), "{last_accepted:?}");
    assert_eq!(publish_delay(1001, millis(10)), millis(1001));
    Ok(())
}

#[test]
fn every_worker_tells_clients_of_unreachable_relays() -> TestResult {
    let mut topology = Topology::default();
    topology.relay_config.worker_count = 4;
    let relays: Vec<_> = (0..8).map(|index| topology.add_relay(usize::from(index < 3))).collect();
    topology.add_connector(1, 0);
    let clients: Vec<_> = (0..8).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.run_for(seconds(5))?;
    relays[..3].iter().try_for_each(|&relay| simulation.inject_fault(Fault::Pause(relay)))?;
    simulation.run_for(seconds(25))?;
    clients.into_iter().for_each(|client| _ = simulation.add_stream(StreamPlan::download(client, 0, 1)));
    run_until(&mut simulation, seconds(2), |it| it.streams().iter().all(|stream| stream.is_complete()))
}
