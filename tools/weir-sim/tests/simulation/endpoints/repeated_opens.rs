//! An open that no byte has followed outlasts its connector. The simulator fails a run in which an attempt that the client
//! has left delivers a byte.

use std::time::Duration;

use weir_proto::wire::{Outcome, Reason};
use weir_sim::{AccessLink, Direction, Expectation, Failure, Fault, Source, StreamHandle, StreamPlan};

use super::*;

/// Returns the simulation, the session's connector, and streams that start around the present at each stage of an open.
fn start_opens(
    connector_count: usize,
    access: AccessLink,
    is_optimistic: bool,
    seed: u64,
) -> Result<(Simulation, HostId, Vec<StreamHandle>), Failure> {
    let mut topology = create_topology(6);
    (1..connector_count).for_each(|_| _ = topology.add_connector(0, 0));
    topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
    let (mut simulation, client) = start_simulation(topology, seed)?;
    simulation.expectation = Expectation::Safety;
    let plan = StreamPlan { is_optimistic, ..StreamPlan::new(client, 0, Source::Bytes(100), Source::Bytes(100)) };
    let first = simulation.add_stream(plan.clone());
    simulation.run_until_closed(seconds(20))?;
    let connector = simulation.get_stream(first).service.as_ref().unwrap().host;
    let create_plan =
        |index| StreamPlan { start_delay: access.rtt * index / 8, accept_delay: access.rtt / 2, ..plan.clone() };
    let handles: Vec<_> = (0..64).map(|index| simulation.add_stream(create_plan(index))).collect();
    simulation.run_for(2 * access.rtt)?;
    Ok((simulation, connector, handles))
}

fn assert_opens_succeed(
    simulation: &mut Simulation,
    handles: &[StreamHandle],
    timeout: Duration,
    context: &str,
) -> TestResult {
    simulation.run_for(timeout)?;
    for &handle in handles {
        let client = simulation.get_stream(handle).client.as_ref().unwrap();
        assert!(client.opened_at.is_some(), "{context}: {handle:?} has not opened: {:?}", client.outcome);
    }
    Ok(())
}

#[test]
fn opens_without_data_reach_a_replica_whenever_their_connector_fails() -> TestResult {
    let faults: [fn(HostId) -> Fault; 3] = [Fault::Crash, Fault::Pause, |host| Fault::Cut(host, Direction::Both)];
    for (access, timeout) in [(AccessLink::BROADBAND, seconds(6)), (AccessLink::SATELLITE, seconds(15))] {
        for (seed, create_fault) in (0..12).zip(faults.into_iter().cycle()) {
            let (mut simulation, connector, handles) = start_opens(2, access, false, seed)?;
            simulation.inject_fault(create_fault(connector))?;
            assert_opens_succeed(&mut simulation, &handles, timeout, &format!("seed {seed} at {:?}", access.rtt))?;
            // The connector returns, reads the `Open`s that were on their way, and must release their connections.
            simulation.inject_fault(Fault::Recover(connector))?;
            simulation.run_for(seconds(30))?;
            assert_eq!(simulation.get_connector(connector).unwrap().count_open_streams(), 0, "seed {seed}");
        }
    }
    Ok(())
}

#[test]
fn a_connector_releases_withdrawn_opens_after_a_long_outage() -> TestResult {
    for is_inbound_cut in [false, true] {
        let (mut simulation, connector, _) = start_opens(2, AccessLink::BROADBAND, false, 1)?;
        simulation.run_until_closed(seconds(10))?;
        let plan =
            StreamPlan::new(get_first_host(&simulation, Role::Client), 0, Source::Bytes(100), Source::Bytes(100));
        let handle = simulation.add_stream(plan);
        simulation.inject_fault(Fault::Cut(connector, Direction::Outbound))?;
        // The withdrawal reaches a connector that still hears.
        if is_inbound_cut {
            simulation.schedule_fault(millis(200), Fault::Cut(connector, Direction::Inbound));
        }
        assert_opens_succeed(&mut simulation, &[handle], seconds(120), "at the replica")?;
        assert_eq!(simulation.get_connector(connector).unwrap().count_open_streams(), usize::from(is_inbound_cut));
        simulation.inject_fault(Fault::Recover(connector))?;
        run_until(&mut simulation, seconds(90), |it| it.get_connector(connector).unwrap().count_open_streams() == 0)?;
    }
    Ok(())
}

/// The connector has acknowledged the `Open`, which waits for its service. Only the withdrawal is then undelivered.
#[test]
fn a_connector_releases_a_withdrawn_open_that_it_had_acknowledged() -> TestResult {
    for outage in [8, 25, 60].map(seconds) {
        let (mut simulation, connector, _) = start_opens(2, AccessLink::BROADBAND, false, 1)?;
        simulation.run_until_closed(seconds(10))?;
        let plan =
            StreamPlan::new(get_first_host(&simulation, Role::Client), 0, Source::Bytes(100), Source::Bytes(100));
        let handle = simulation.add_stream(StreamPlan { accept_delay: seconds(2), ..plan });
        simulation.run_for(millis(200))?;
        // Its reply carries the acknowledgement.
        simulation.add_stream(StreamPlan::download(get_first_host(&simulation, Role::Client), 0, 100));
        simulation.run_for(millis(800))?;
        simulation.inject_fault(Fault::Cut(connector, Direction::Both))?;
        assert_opens_succeed(&mut simulation, &[handle], outage + seconds(4), "at the replica")?;
        assert_eq!(simulation.get_connector(connector).unwrap().count_open_streams(), 1);
        simulation.inject_fault(Fault::Recover(connector))?;
        run_until(&mut simulation, seconds(90), |it| it.get_connector(connector).unwrap().count_open_streams() == 0)?;
    }
    Ok(())
}

#[test]
fn opens_without_data_reach_an_only_connector_that_restarts() -> TestResult {
    for seed in 0..8 {
        let (mut simulation, connector, handles) = start_opens(1, AccessLink::BROADBAND, false, seed)?;
        simulation.inject_fault(Fault::Crash(connector))?;
        simulation.schedule_fault(millis(100), Fault::Recover(connector));
        assert_opens_succeed(&mut simulation, &handles, seconds(6), &format!("seed {seed}"))?;
    }
    Ok(())
}

#[test]
fn opens_with_data_are_reset_and_not_refused_as_offline() -> TestResult {
    let (mut simulation, connector, handles) = start_opens(2, AccessLink::BROADBAND, true, 1)?;
    simulation.inject_fault(Fault::Crash(connector))?;
    simulation.run_until_closed(seconds(10))?;
    let outcomes: Vec<_> = handles.iter().flat_map(|&it| simulation.get_stream(it).client.as_ref()?.outcome).collect();
    let expected = [Outcome::Complete, Outcome::Reset(Reason::ConnectorClosed)];
    assert!(
        outcomes.iter().all(|it| expected.contains(it)) && expected.iter().all(|it| outcomes.contains(it)),
        "{outcomes:?}"
    );
    Ok(())
}

#[test]
fn an_open_without_data_does_not_wait_for_the_lease() -> TestResult {
    let (mut simulation, _, handles) = start_opens(1, AccessLink::BROADBAND, false, 1)?;
    simulation.inject_fault(Fault::Cut(get_first_host(&simulation, Role::Client), Direction::Both))?;
    simulation.run_for(seconds(125))?;
    let clients = handles.iter().map(|&handle| simulation.get_stream(handle).client.as_ref().unwrap());
    assert_eq!(clients.filter(|client| client.opened_at.is_none() && !client.is_closed()).count(), 0);
    Ok(())
}

#[test]
fn a_drain_during_the_clients_outage_loses_no_open_without_data() -> TestResult {
    for seed in 0..4 {
        let (mut simulation, connector, _) = start_opens(2, AccessLink::BROADBAND, false, seed)?;
        simulation.run_until_closed(seconds(10))?;
        let client = get_first_host(&simulation, Role::Client);
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
        let handle = simulation.add_stream(StreamPlan::new(client, 0, Source::Bytes(100), Source::Bytes(100)));
        simulation.schedule_fault(millis(500), Fault::Drain(connector));
        simulation.schedule_fault(millis(5500), Fault::Crash(connector));
        simulation.schedule_fault(seconds(10), Fault::Recover(client));
        assert_opens_succeed(&mut simulation, &[handle], seconds(25), &format!("seed {seed}"))?;
    }
    Ok(())
}
