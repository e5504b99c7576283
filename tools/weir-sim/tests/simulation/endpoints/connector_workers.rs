//! A connector with several workers is one connector: no limit multiplies, and no decision misses a worker.

use weir_directory::AdmissionError;
use weir_proto::{
    connector::{ConnectorConfig, ServiceLimits},
    wire::{Outcome, Reason},
};
use weir_sim::{AccessLink, Expectation, Failure, Fault, StreamPlan, get_service_name};

use super::*;

const SESSION_COUNT: u64 = 32;

/// Starts one stream in each of a client's `SESSION_COUNT` sessions, and asserts that several workers have circuits.
fn start_sessions(configure: impl FnOnce(&mut ConnectorConfig)) -> Result<(Simulation, HostId), Failure> {
    let mut topology = create_topology(6);
    topology.connector_config.worker_count = 4;
    configure(&mut topology.connector_config);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    simulation.expectation = Expectation::Safety;
    for isolation_key in 0..SESSION_COUNT {
        let plan = StreamPlan::keystrokes(client, 0, seconds(1), 100);
        simulation.add_stream(StreamPlan { isolation_key, accept_delay: seconds(1), ..plan });
    }
    simulation.run_for(millis(1800))?;
    let counts = simulation.count_connector_links(get_first_host(&simulation, Role::Connector));
    assert!(counts.iter().filter(|(_, circuit_count)| *circuit_count > 0).count() >= 3, "{counts:?}");
    Ok((simulation, client))
}

fn count_accepted(simulation: &Simulation) -> usize {
    simulation.streams().iter().filter(|stream| stream.service.is_some()).count()
}

#[test]
fn workers_divide_the_links_that_one_would_have() -> TestResult {
    for (relay_worker_count, expected_counts) in [(1, [2, 2, 1, 1]), (2, [3; 4]), (8, [12; 4])] {
        let mut topology = create_topology(6);
        (topology.relay_config.worker_count, topology.connector_config.worker_count) = (relay_worker_count, 4);
        let (mut simulation, _) = start_simulation(topology, 1)?;
        let [relay, connector] = [Role::Relay, Role::Connector].map(|role| get_first_host(&simulation, role));
        simulation.inject_fault(Fault::Crash(relay))?;
        simulation.schedule_fault(seconds(1), Fault::Recover(relay));
        simulation.run_for(seconds(10))?;
        let link_counts = simulation.count_connector_links(connector).into_iter().map(|(link_count, _)| link_count);
        assert_eq!(link_counts.collect::<Vec<_>>(), expected_counts);
    }
    Ok(())
}

#[test]
fn stream_limits_count_all_workers_together() -> TestResult {
    let limits = ServiceLimits { max_streams: 5, ..ServiceLimits::default() };
    let (simulation, _) = start_sessions(|config| config.services = [(get_service_name(0), limits)].into())?;
    assert_eq!(count_accepted(&simulation), 5);
    let (simulation, _) = start_sessions(|config| config.max_streams_per_identity = 7)?;
    assert_eq!(count_accepted(&simulation), 7);
    Ok(())
}

#[test]
fn a_finished_connect_gives_its_turn_to_a_stream_of_any_worker() -> TestResult {
    let limits = ServiceLimits { max_pending_connects: 8, ..ServiceLimits::default() };
    let (mut simulation, _) = start_sessions(|config| config.services = [(get_service_name(0), limits)].into())?;
    for expected_count in [8, 16, 24, 32] {
        assert_eq!(count_accepted(&simulation), expected_count);
        simulation.run_for(seconds(1))?;
    }
    Ok(())
}

#[test]
fn a_revocation_ends_the_sessions_of_every_worker() -> TestResult {
    let (mut simulation, client) = start_sessions(|_| {})?;
    simulation.inject_fault(Fault::Revoke(client))?;
    simulation.run_for(seconds(2))?;
    for stream in simulation.streams() {
        let expected_outcome = Outcome::Reset(Reason::Refused(AdmissionError::Revoked));
        assert_eq!(stream.service.as_ref().unwrap().outcome, Some(expected_outcome));
    }
    let connector = simulation.get_connector(get_first_host(&simulation, Role::Connector)).unwrap();
    assert_eq!((connector.count_sessions(), connector.count_circuits(), connector.budget().reserved()), (0, 0, 0));
    Ok(())
}

/// Starts `sessions_per_client` sessions at each client, revokes every third client, and checks each stream 5 s later.
fn check_revocation_among_many(client_count: usize, sessions_per_client: u64) -> TestResult {
    let mut topology = create_topology(3);
    topology.connector_config.worker_count = 4;
    (1..client_count).for_each(|_| _ = topology.add_client(0, AccessLink::BROADBAND));
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.expectation = Expectation::Safety;
    let clients = simulation.topology().select_hosts(Role::Client);
    for (isolation_key, &client) in (0..sessions_per_client).flat_map(|key| clients.iter().map(move |it| (key, it))) {
        simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::keystrokes(client, 0, seconds(10), 100) });
    }
    simulation.run_for(seconds(5))?;
    assert_eq!(count_accepted(&simulation), client_count * sessions_per_client as usize);
    let revoked: Vec<_> = clients.into_iter().skip(2).step_by(3).collect();
    revoked.iter().try_for_each(|&client| simulation.inject_fault(Fault::Revoke(client)))?;
    simulation.run_for(seconds(5))?;
    let reset = Outcome::Reset(Reason::Refused(AdmissionError::Revoked));
    for stream in simulation.streams() {
        let expected_outcome = revoked.contains(&stream.plan.client_host).then_some(reset);
        assert_eq!(stream.ends().map(|end| end.outcome).collect::<Vec<_>>(), [expected_outcome; 2]);
    }
    let connector = simulation.get_connector(get_first_host(&simulation, Role::Connector)).unwrap();
    assert_eq!(connector.count_sessions(), (client_count - revoked.len()) * sessions_per_client as usize);
    Ok(())
}

#[test]
fn a_revocation_cuts_the_right_sessions_among_300() -> TestResult {
    check_revocation_among_many(3, 100)
}

/// Each relay has more client links than one batch of its sweep.
#[test]
fn revocations_cut_the_right_clients_among_600() -> TestResult {
    check_revocation_among_many(600, 1)
}

#[test]
fn every_worker_of_a_draining_connector_refuses_new_streams_only() -> TestResult {
    let (mut simulation, client) = start_sessions(|_| {})?;
    simulation.inject_fault(Fault::Drain(get_first_host(&simulation, Role::Connector)))?;
    for isolation_key in 0..SESSION_COUNT {
        simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::download(client, 0, 100) });
    }
    simulation.run_for(seconds(20))?;
    let open_count = simulation.streams().iter().filter(|stream| !stream.is_closed()).count();
    assert_eq!([count_accepted(&simulation), open_count], [SESSION_COUNT as usize; 2]);
    Ok(())
}
