//! Limits per service and per identity, and the counts that say which limit a lane waits for.

use weir_directory::Role;
use weir_proto::{
    connector::ServiceLimits,
    link::WaitCounts,
    relay::RelayConfig,
    wire::{CloseReason, Hello, Outcome, Purpose, Reason},
};
use weir_sim::{
    AccessLink, Expectation, Failure, Fault, HostId, Simulation, Source, StreamPlan, Topology, get_service_name,
};

use crate::{
    credit::disable_pacing,
    support::{raw_client::RawClient, *},
};

/// Opens one stream from each of `clients` in turn, and returns the outcome of each that has closed.
fn open_streams(simulation: &mut Simulation, clients: &[HostId]) -> Result<Vec<Option<Outcome>>, Failure> {
    simulation.expectation = Expectation::Safety;
    let mut outcomes = Vec::new();
    for &client in clients {
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 100));
        simulation.run_for(seconds(3))?;
        outcomes.push(simulation.get_stream(handle).client.as_ref().unwrap().outcome);
    }
    Ok(outcomes)
}

#[test]
fn a_service_refuses_streams_beyond_max_streams() -> TestResult {
    let mut topology = create_topology(3);
    let limits = ServiceLimits { max_streams: 2, ..ServiceLimits::default() };
    topology.connector_config.services.insert(get_service_name(0), limits);
    let other_client = topology.add_client(0, AccessLink::BROADBAND);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let outcomes = open_streams(&mut simulation, &[client, client, other_client])?;
    assert_eq!(outcomes, [None, None, Some(Outcome::Refused(Reason::ServiceLimit))]);
    Ok(())
}

#[test]
fn streams_beyond_max_pending_connects_wait_their_turn() -> TestResult {
    let mut topology = create_topology(3);
    let limits = ServiceLimits { max_pending_connects: 2, ..ServiceLimits::default() };
    topology.connector_config.services.insert(get_service_name(0), limits);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    for _ in 0..6 {
        simulation.add_stream(StreamPlan { accept_delay: seconds(1), ..StreamPlan::download(client, 0, 1000) });
    }
    simulation.run_for(millis(500))?;
    for expected_count in [2, 4, 6] {
        simulation.run_for(seconds(1))?;
        assert_eq!(simulation.streams().iter().filter(|stream| stream.service.is_some()).count(), expected_count);
    }
    Ok(())
}

#[test]
fn one_identity_at_its_stream_limit_does_not_affect_another() -> TestResult {
    let mut topology = create_topology(3);
    topology.connector_config.max_streams_per_identity = 2;
    let other_client = topology.add_client(0, AccessLink::BROADBAND);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let outcomes = open_streams(&mut simulation, &[client, client, client, other_client])?;
    assert_eq!(outcomes, [None, None, Some(Outcome::Refused(Reason::IdentityLimit)), None]);
    Ok(())
}

#[test]
fn relays_and_connectors_limit_the_circuits_of_one_identity() -> TestResult {
    for (relay_limit, connector_limit) in [(2, 100), (100, 2)] {
        let mut topology = create_topology(3);
        (topology.relay_config.max_circuits_per_identity, topology.relay_config.worker_count) = (relay_limit, 4);
        topology.connector_config.max_circuits_per_identity = connector_limit;
        let other_host = topology.add_client(0, AccessLink::BROADBAND);
        let (mut simulation, host) = start_simulation(topology, 1)?;
        // The identities' own client processes must hold none of the circuits.
        [host, other_host].into_iter().try_for_each(|host| simulation.inject_fault(Fault::Crash(host)))?;
        // The first two links share the identity's limit.
        let mut peers = [host, host, other_host].map(|host| RawClient::connect_as_host(&mut simulation, host));
        let refusals = [0, 1, 1, 2].map(|index: usize| {
            // A circuit counts at the connector from its first cell.
            let circuit = peers[index].build_full_circuit(&mut simulation);
            circuit.map(|circuit| assert!(peers[index].ping_hop(&mut simulation, circuit, 3))).err()
        });
        assert_eq!(refusals, [None, None, Some(Reason::IdentityLimit), None]);
    }
    Ok(())
}

#[test]
fn a_link_beyond_an_identitys_limit_replaces_its_quietest_one() -> TestResult {
    let mut topology = create_topology(3);
    (topology.relay_config.max_links_per_identity, topology.relay_config.worker_count) = (2, 4);
    let (mut simulation, host) = start_simulation(topology, 1)?;
    simulation.inject_fault(Fault::Crash(host))?;
    let mut peers = [(); 3].map(|()| RawClient::connect_as_host(&mut simulation, host));
    peers.iter_mut().for_each(|peer| peer.await_replies(&mut simulation));
    assert_eq!(peers.map(|peer| peer.close_reason), [Some(CloseReason::Replaced), None, None]);
    Ok(())
}

#[test]
fn a_relay_or_connector_has_a_limit_on_its_links_too() -> TestResult {
    let mut topology = create_topology(3);
    topology.relay_config.worker_count = 16;
    let (mut simulation, _) = start_simulation(topology, 1)?;
    let connector = simulation.topology().select_hosts(Role::Connector)[0];
    simulation.inject_fault(Fault::Crash(connector))?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
    let (relay, identity) =
        (simulation.topology().select_hosts(Role::Relay)[0], simulation.enrollment().get_identity(connector).clone());
    let hello = Hello {
        signed_credential: identity.signed_credential.clone(),
        purpose: Purpose::Link { worker_index: Some(5) },
    };
    for _ in 0..20 {
        let socket = simulation.open_raw_socket(connector, relay, identity.keys.signing.verifying_key());
        simulation.write_raw_record(socket, hello.encode());
    }
    simulation.run_for(millis(100))?;
    assert_eq!(simulation.get_relay_workers(relay).nth(5).unwrap().collect_statistics().other_link_count, 16);
    Ok(())
}

/// No client can take more than a small part of the limit at once.
#[test]
fn many_slow_links_share_all_of_a_bandwidth_limit() -> TestResult {
    const LIMIT: u64 = 20_000_000;
    let mut topology = create_topology(3);
    topology.relay_config.bandwidth_limit = Some(LIMIT);
    let clients: Vec<_> = (0..150).map(|_| topology.add_client(0, AccessLink::new(4_000_000, millis(20)))).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.steps_per_conservation_check = 100;
    clients.iter().for_each(|&client| _ = simulation.add_stream(StreamPlan::download(client, 0, 1 << 40)));
    let mut read_counts = |duration| {
        simulation.run_for(duration)?;
        Ok(simulation.streams().iter().map(|stream| stream.count_read_bytes()).collect::<Vec<_>>())
    };
    let (first_counts, last_counts) = (read_counts(seconds(3))?, read_counts(seconds(2))?);
    let rates: Vec<_> = last_counts.iter().zip(first_counts).map(|(last, first)| (last - first) / 2).collect();
    let (total, lowest) = (rates.iter().sum::<u64>(), *rates.iter().min().unwrap());
    // Cells carry 92% payload.
    assert!((LIMIT * 85 / 100..LIMIT).contains(&total), "{total}");
    assert!(lowest > total / 150 / 2, "{lowest} of {total}");
    Ok(())
}

#[test]
fn a_relays_load_includes_its_use_of_the_bandwidth_limit() -> TestResult {
    let mut topology = create_topology(3);
    topology.relay_config.bandwidth_limit = Some(1_000_000);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let source = Source::Periodic { size: 47_000, interval: millis(100), count: 50 };
    simulation.add_stream(StreamPlan::new(client, 0, Source::Bytes(0), source));
    let get_mean_load = |it: &Simulation| sum_over_relays(it, |relay| relay.shared().get_load_percent().into()) / 3;
    simulation.run_for(seconds(4))?;
    assert!((45..60).contains(&get_mean_load(&simulation)), "{}", get_mean_load(&simulation));
    simulation.run_for(seconds(4))?;
    assert!(get_mean_load(&simulation) < 5);
    Ok(())
}

/// Returns the highest count of each kind at any relay, while one client downloads.
fn sample_wait_counts(topology: Topology) -> Result<WaitCounts, Failure> {
    let (mut simulation, client) = start_simulation(topology, 1)?;
    simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
    simulation.run_for(seconds(3))?;
    let mut peak = WaitCounts::default();
    for relay in simulation.topology().select_hosts(Role::Relay).into_iter().cycle().take(30) {
        simulation.run_for(millis(30))?;
        let counts = simulation.get_relay_workers(relay).next().unwrap().collect_statistics().waiting;
        peak.circuit_credit = peak.circuit_credit.max(counts.circuit_credit);
        peak.pacing = peak.pacing.max(counts.pacing);
        peak.bandwidth_limit = peak.bandwidth_limit.max(counts.bandwidth_limit);
        peak.socket = peak.socket.max(counts.socket);
    }
    Ok(peak)
}

#[test]
fn wait_counts_name_the_limit_that_holds_a_lane() -> TestResult {
    let counts = sample_wait_counts(create_topology(3))?;
    assert_eq!((counts.pacing, counts.bandwidth_limit), (1, 0), "{counts:?}");

    let mut topology = create_topology(3);
    disable_pacing(&mut topology);
    topology.relay_config.circuit_buffer_limit = 32 << 10;
    topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(2_000_000, millis(10)));
    let counts = sample_wait_counts(topology.clone())?;
    assert_eq!((counts.circuit_credit, counts.socket, counts.pacing), (1, 1, 0), "{counts:?}");

    topology.relay_config.bandwidth_limit = Some(100_000);
    let counts = sample_wait_counts(topology)?;
    assert_eq!((counts.bandwidth_limit, counts.pacing), (1, 0), "{counts:?}");
    Ok(())
}

/// Returns how many circuits were asked to leave a relay in 10 s, and its load then. Each of 40 clients has a video.
fn run_hot_relay(relay_count: usize, is_every_relay_limited: bool) -> Result<(u64, u8), Failure> {
    let mut topology = create_topology(relay_count);
    let (hot_relay, config) = (
        topology.select_hosts(Role::Relay)[0],
        RelayConfig { bandwidth_limit: Some(300_000), ..RelayConfig::default() },
    );
    if is_every_relay_limited {
        topology.relay_config = config;
    } else {
        topology.set_relay_config(hot_relay, config);
    }
    let clients: Vec<_> = (0..40).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.steps_per_conservation_check = 100;
    let video = Source::Periodic { size: 10_000, interval: millis(500), count: 1 << 30 };
    clients
        .into_iter()
        .for_each(|client| _ = simulation.add_stream(StreamPlan::new(client, 0, Source::Bytes(0), video)));
    simulation.run_for(seconds(15))?;
    assert_eq!(count_interruptions(&simulation), 0);
    let relay = simulation.get_relay_workers(hot_relay).next().unwrap();
    Ok((relay.collect_statistics().shed_circuit_count, relay.shared().get_load_percent()))
}

#[test]
fn a_hot_relay_sheds_circuits_only_while_another_has_room() -> TestResult {
    let (shed_count, load_percent) = run_hot_relay(6, false)?;
    assert!(shed_count >= 3, "{shed_count} circuits, {load_percent}%");
    // The first seconds pass before the others have published their load.
    let (shed_count, load_percent) = run_hot_relay(3, true)?;
    assert!(shed_count <= 8 && load_percent >= 90, "{shed_count} circuits, {load_percent}%");
    Ok(())
}

#[test]
fn a_link_over_the_limit_replaces_one_with_circuits_only_if_that_does_not_answer() -> TestResult {
    let mut topology = create_topology(3);
    topology.relay_config.max_links_per_identity = 1;
    let (mut simulation, host) = start_simulation(topology, 1)?;
    simulation.inject_fault(Fault::Crash(host))?;
    let mut first = RawClient::connect_as_host(&mut simulation, host);
    let circuit = first.build_full_circuit(&mut simulation).unwrap();
    for is_answering in [true, false] {
        let second = RawClient::connect_as_host(&mut simulation, host);
        assert!(matches!(second.close_reason, Some(CloseReason::Unavailable { .. })), "{:?}", second.close_reason);
        assert!(!is_answering || first.ping_hop(&mut simulation, circuit, 0));
        simulation.run_for(seconds(2))?;
    }
    assert_eq!(RawClient::connect_as_host(&mut simulation, host).close_reason, None);
    Ok(())
}
