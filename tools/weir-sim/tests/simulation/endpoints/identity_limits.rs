//! Neither replays nor a client's own leftovers lock it out, and one relay's refusal fails no stream.

use weir_directory::AdmissionError;
use weir_proto::wire::CloseReason;
use weir_sim::{AccessLink, Expectation, Fault, Source, StreamPlan};

use super::*;

const CIRCUIT_LIMIT: usize = 8;

fn assert_all_complete(simulation: &Simulation, case: impl std::fmt::Debug) {
    for (index, stream) in simulation.streams().iter().enumerate() {
        assert!(stream.is_complete(), "{case:?}: stream {index}: {:?}", stream.client.as_ref().map(|end| end.outcome));
    }
}

#[test]
fn replayed_handshakes_use_none_of_an_identitys_circuits_or_subflows() -> TestResult {
    let mut topology = create_topology(6);
    topology.connector_config.max_circuits_per_identity = CIRCUIT_LIMIT;
    let raw_host = topology.add_client(0, AccessLink::BROADBAND);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let handshakes = record_handshakes(&mut simulation);
    simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 75));
    simulation.run_for(seconds(1))?;
    let (handshake, mut peer) = (handshakes.take().remove(0), RawClient::connect_as_host(&mut simulation, raw_host));
    assert!((0..4 * CIRCUIT_LIMIT).all(|_| replay_handshake(&mut simulation, &mut peer, &handshake)));
    assert_eq!(count_interruptions(&simulation), 0);
    simulation.add_stream(StreamPlan { isolation_key: 1, ..StreamPlan::download(client, 0, 100) });
    // The replayed session needs a new subflow.
    simulation.schedule_fault(seconds(1), Fault::ChangeAddress(client));
    simulation.run_until_closed(seconds(10))?;
    assert_all_complete(&simulation, ());
    Ok(())
}

#[test]
fn half_built_circuits_count_for_no_identity_and_expire() -> TestResult {
    let mut topology = create_topology(3);
    (topology.connector_config.max_circuits_per_identity, topology.connector_config.roaming_timeout) =
        (CIRCUIT_LIMIT, Some(seconds(5)));
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let mut peer = RawClient::connect_as_host(&mut simulation, client);
    let circuits: Vec<_> = (0..4 * CIRCUIT_LIMIT).map(|_| peer.build_full_circuit(&mut simulation).unwrap()).collect();
    simulation.add_stream(StreamPlan::download(client, 0, 100));
    // The peer answers heartbeats meanwhile, so only the connector can end its circuits.
    (0..1200).for_each(|_| peer.await_replies(&mut simulation));
    assert_all_complete(&simulation, ());
    assert!(
        circuits.iter().all(|&circuit| peer.get_destroy_reason(circuit) == Some(weir_proto::wire::Reason::Timeout))
    );
    let connector = get_first_host(&simulation, Role::Connector);
    assert_eq!(simulation.get_connector(connector).unwrap().count_sessions(), 0);
    Ok(())
}

/// Each proxy username is an isolation key.
#[test]
fn finished_streams_with_many_isolation_keys_do_not_lock_a_client_out() -> TestResult {
    for (relay_limit, connector_limit) in [(32, 1024), (1024, 32), (32, 32)] {
        let mut topology = create_topology(6);
        topology.client_config = Default::default();
        topology.relay_config.max_circuits_per_identity = relay_limit;
        topology.connector_config.max_circuits_per_identity = connector_limit;
        let (mut simulation, client) = start_simulation(topology, 1)?;
        for isolation_key in 0..200 {
            let handle = simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::download(client, 0, 100) });
            run_until(&mut simulation, seconds(2), |simulation| simulation.get_stream(handle).is_closed())?;
        }
        assert_all_complete(&simulation, (relay_limit, connector_limit));
    }
    Ok(())
}

/// Relays keep the circuits of each old address until the roaming timeout.
#[test]
fn repeated_address_changes_do_not_lock_a_session_out() -> TestResult {
    for interval in [3, 4, 5, 6, 8, 12, 20] {
        let (mut simulation, client) = start_simulation(create_topology(6), interval)?;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 55 * interval));
        (1..=10).for_each(|index| simulation.schedule_fault(seconds(interval * index), Fault::ChangeAddress(client)));
        simulation.run_until_closed(seconds(5))?;
        assert_all_complete(&simulation, interval);
    }
    Ok(())
}

#[test]
fn a_new_circuit_replaces_the_oldest_standby_of_a_full_session() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    let mut peer = RawClient::connect_as_host(&mut simulation, client);
    let join_session = |_| {
        peer.session_byte = 0;
        let circuit = peer.build_full_circuit(&mut simulation).unwrap();
        assert!(peer.ping_hop(&mut simulation, circuit, 3));
        circuit
    };
    let circuits: Vec<_> = (0..11).map(join_session).collect();
    let destroyed = (0..circuits.len()).filter(|&index| peer.get_destroy_reason(circuits[index]).is_some());
    assert_eq!(destroyed.collect::<Vec<_>>(), [1, 2, 3]);
    Ok(())
}

#[test]
fn the_circuits_of_an_old_address_do_not_hold_a_killed_clients_streams() -> TestResult {
    let mut failures = Vec::new();
    for (interval, delay) in
        [millis(200), seconds(3600)].into_iter().flat_map(|it| [6, 7, 8, 9, 10, 12, 30].map(|delay| (it, delay)))
    {
        let (mut simulation, client) = start_simulation(create_strict_topology(6), delay)?;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, interval, 1000));
        simulation.schedule_fault(seconds(5), Fault::ChangeAddress(client));
        simulation.schedule_fault(seconds(5 + delay), Fault::Crash(client));
        simulation.run_for(seconds(5 + delay + 5))?;
        failures.extend((!simulation.get_stream(handle).is_closed()).then_some((interval, delay)));
    }
    assert_eq!(failures, []);
    Ok(())
}

/// Opens a stream from each of 20 new client processes, which choose their first relay at random.
fn open_after_restarts(simulation: &mut Simulation, client: HostId) -> TestResult {
    simulation.expectation = Expectation::Safety;
    for _ in 0..20 {
        simulation.inject_fault(Fault::Crash(client))?;
        simulation.inject_fault(Fault::Recover(client))?;
        let handle = simulation.add_stream(StreamPlan::download(client, 0, 100));
        run_until(simulation, seconds(2), |simulation| simulation.get_stream(handle).is_closed())?;
    }
    Ok(())
}

#[test]
fn one_relay_with_a_wrong_clock_fails_no_open() -> TestResult {
    for (relay_count, offset_days) in [(4, 8), (6, 8), (6, -8)] {
        let mut topology = create_topology(relay_count);
        topology.set_clock_offset(topology.select_hosts(Role::Relay)[0], offset_days * 86_400);
        let (mut simulation, client) = start_simulation(topology, 1)?;
        let peer = RawClient::connect_as_host(&mut simulation, client);
        assert_eq!(matches!(peer.close_reason, Some(CloseReason::Refused(_))), offset_days > 0);
        open_after_restarts(&mut simulation, client)?;
        assert_all_complete(&simulation, (relay_count, offset_days));
    }
    Ok(())
}

#[test]
fn one_relay_that_refuses_the_credential_fails_no_open() -> TestResult {
    use AdmissionError::*;
    for error in [InvalidSignature, RetiredKey, Expired, Revoked, DirectoryExpired, UnsupportedVersion] {
        let (mut simulation, client) = start_simulation(create_topology(4), 1)?;
        let (relay, refusal_count) = (get_first_host(&simulation, Role::Relay), Rc::new(std::cell::Cell::new(0)));
        let counter = refusal_count.clone();
        simulation.has_forged_cells = true;
        simulation.interceptor = Some(Box::new(move |route, record| {
            if (route.source, route.destination) != (relay, client) {
                return vec![record];
            }
            counter.update(|count| count + 1);
            vec![Frame::Close(CloseReason::Refused(error)).encode_record()]
        }));
        open_after_restarts(&mut simulation, client)?;
        assert!(refusal_count.get() > 0, "the client never dialed the relay");
        assert_all_complete(&simulation, error);
    }
    Ok(())
}

/// The dials that began during the outage never complete.
#[test]
fn a_stream_opens_as_soon_as_the_network_returns_with_a_new_address() -> TestResult {
    let mut failures = Vec::new();
    for (relay_count, outage_seconds) in (10..50).flat_map(|it| [(3, it), (6, it)]) {
        failures.extend(
            (!open_after_outage(create_topology(relay_count), outage_seconds)?)
                .then_some((relay_count, outage_seconds)),
        );
    }
    assert_eq!(failures, []);
    Ok(())
}

/// Opens one stream in each of `session_count` sessions, and runs until they have their standbys.
fn start_sessions(
    topology: weir_sim::Topology,
    seed: u64,
    session_count: u64,
) -> Result<weir_sim::Simulation, weir_sim::Failure> {
    let (mut simulation, client) = start_simulation(topology, seed)?;
    for isolation_key in 0..session_count {
        simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::keystrokes(client, 0, millis(500), 80) });
    }
    simulation.run_for(seconds(6))?;
    Ok(simulation)
}

#[test]
fn sessions_at_the_connectors_circuit_limit_survive_a_new_address() -> TestResult {
    for limit in [1, 2, 8] {
        let mut topology = create_topology(6);
        topology.connector_config.max_circuits_per_identity = limit;
        let mut simulation = start_sessions(topology, 1, limit as u64)?;
        simulation.inject_fault(Fault::ChangeAddress(get_first_host(&simulation, Role::Client)))?;
        simulation.run_for(seconds(20))?;
        let connector = simulation.get_connector(get_first_host(&simulation, Role::Connector)).unwrap();
        assert_eq!(connector.count_circuits(), limit);
        let mut ends = simulation.streams().iter().flat_map(|stream| stream.ends());
        assert!(
            ends.all(|end| end
                .reports
                .last()
                .is_some_and(|(_, it)| it.kind == weir_proto::endpoint::ReportKind::Resumed)),
            "limit {limit}"
        );
    }
    Ok(())
}

#[test]
fn a_drain_interrupts_no_session_at_a_circuit_limit() -> TestResult {
    for (seed, limits) in (0..12).flat_map(|seed| [(seed, (1, 1024)), (seed, (1024, 1))]) {
        let mut topology = create_topology(4);
        (topology.relay_config.max_circuits_per_identity, topology.connector_config.max_circuits_per_identity) = limits;
        let mut simulation = start_sessions(topology, seed, 1)?;
        for relay in simulation.topology().select_hosts(Role::Relay) {
            simulation.inject_fault(Fault::Drain(relay))?;
            simulation.schedule_fault(seconds(4), Fault::Crash(relay));
            simulation.schedule_fault(millis(4100), Fault::Recover(relay));
            simulation.run_for(seconds(9))?;
        }
        assert_eq!(count_interruptions(&simulation), 0, "seed {seed}, limits {limits:?}");
    }
    Ok(())
}

#[test]
fn sessions_at_every_relays_circuit_limit_survive_a_new_address() -> TestResult {
    let mut topology = create_topology(3);
    topology.relay_config.max_circuits_per_identity = 2;
    let mut simulation = start_sessions(topology, 1, 6)?;
    assert!(simulation.streams().iter().all(|stream| stream.count_read_bytes() > 0));
    simulation.inject_fault(Fault::ChangeAddress(get_first_host(&simulation, Role::Client)))?;
    simulation.run_for(seconds(15))?;
    let mut ends = simulation.streams().iter().flat_map(|stream| stream.ends());
    assert!(ends.all(|end| count_reports(end, weir_proto::endpoint::ReportKind::Resumed) > 0));
    Ok(())
}

/// Returns whether a stream completes that opens as the client returns with a new address.
fn open_after_outage(topology: weir_sim::Topology, outage_seconds: u64) -> Result<bool, weir_sim::Failure> {
    let (mut simulation, client) = start_simulation(topology, outage_seconds)?;
    simulation.expectation = Expectation::Safety;
    simulation.schedule_fault(millis(48), Fault::Cut(client, weir_sim::Direction::Both));
    simulation.add_stream(StreamPlan::download(client, 0, 100));
    simulation.run_for(seconds(outage_seconds))?;
    open_with_new_address(&mut simulation, client)
}

fn open_with_new_address(simulation: &mut Simulation, client: weir_sim::HostId) -> Result<bool, weir_sim::Failure> {
    simulation.inject_fault(Fault::ChangeAddress(client))?;
    simulation.inject_fault(Fault::Recover(client))?;
    let handle = simulation.add_stream(StreamPlan::download(client, 0, 100));
    simulation.run_until_closed(seconds(40))?;
    Ok(simulation.get_stream(handle).is_complete())
}

/// A `cut_delay` of zero leaves the client without an RTT.
#[test]
fn a_stream_opens_after_an_outage_whatever_the_age_of_the_pending_dials() -> TestResult {
    use weir_sim::{AccessLink, Direction};
    let mut failures = Vec::new();
    for (access, cut_delay) in
        [(AccessLink::BROADBAND, seconds(5)), (AccessLink::SATELLITE, seconds(5)), (AccessLink::BROADBAND, seconds(0))]
    {
        for seed in 0..60 {
            let mut topology = create_topology(3 + seed as usize % 3);
            let client = topology.select_hosts(Role::Client)[0];
            topology.set_access_link(client, access);
            let mut simulation = Simulation::new(topology, seed);
            simulation.expectation = Expectation::Safety;
            simulation.run_for(cut_delay)?;
            simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
            simulation.add_stream(StreamPlan::download(client, 0, 100));
            simulation.run_for(seconds(14) + millis(570 * seed))?;
            if !open_with_new_address(&mut simulation, client)? {
                failures.push((access.rtt, cut_delay, seed));
            }
        }
    }
    assert_eq!(failures, []);
    Ok(())
}

#[test]
fn a_session_that_is_removed_at_the_circuit_limit_has_delivered_its_last_signals() -> TestResult {
    for seed in 0..24 {
        let mut topology = create_topology(6);
        topology.client_config = Default::default();
        topology.connector_config.max_circuits_per_identity = 64;
        topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(50_000_000, millis(60)));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        // The connector refuses a circuit at its first cell, which interrupts the stream that is opening.
        simulation.expectation = Expectation::Safety;
        for isolation_key in 0..300 {
            let reply = Source::Periodic { size: 1000, interval: millis(100 + isolation_key % 200), count: 2 };
            let mut plan = StreamPlan { isolation_key, ..StreamPlan::new(client, 0, Source::Bytes(100), reply) };
            (plan.client.closes_after_eof, plan.service.closes_after_eof) = (false, true);
            simulation.add_stream(plan);
            // A relay that reads a teardown together with the cells before it drops those.
            if isolation_key % 3 == 0 {
                let relay = simulation.topology().select_hosts(Role::Relay)[isolation_key as usize / 3 % 6];
                simulation.inject_fault(Fault::Pause(relay))?;
                simulation.schedule_fault(millis(50), Fault::Recover(relay));
            }
            let count_open = |it: &Simulation| it.streams().iter().filter(|stream| !stream.is_closed()).count();
            run_until(&mut simulation, seconds(20), |it| count_open(it) < 30)?;
        }
        simulation.run_until_closed(seconds(20))?;
        assert_all_complete(&simulation, seed);
    }
    Ok(())
}

/// The connector's `End` answers the client's, and asks for no acknowledgement.
#[test]
fn a_session_that_its_client_has_finished_is_not_held_for_the_lease() -> TestResult {
    for idle_ms in [1, 10, 30, 100, 1000] {
        let mut topology = create_topology(3);
        topology.client_config.idle_circuit_timeout = millis(idle_ms);
        let (mut simulation, client) = start_simulation(topology, 1)?;
        let mut plan = StreamPlan::upload(client, 0, 1 << 30);
        (plan.client.abort_after, plan.service.stall) = (Some(seconds(1)), seconds(0)..seconds(1000));
        simulation.add_stream(plan);
        simulation.run_until_closed(seconds(40))?;
        simulation.run_for(seconds(30))?;
        let connector = simulation.get_connector(get_first_host(&simulation, Role::Connector)).unwrap();
        assert_eq!((connector.count_sessions(), connector.budget().reserved()), (0, 0), "idle_ms = {idle_ms}");
    }
    Ok(())
}
