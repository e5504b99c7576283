//! Sessions survive the loss of a region, and end up on a short path.

use std::time::Duration;

use weir_sim::{AccessLink, Direction, Failure, Fault, HostId, Simulation, StreamHandle, StreamPlan, Topology};

use crate::support::*;

const RELAYS_PER_REGION: usize = 5;

/// Four regions, where region 1 is the nearest to all the others. The site is in region 0 and the client in `region`.
fn create_regions(region: usize) -> (Topology, Vec<HostId>) {
    let mut topology = Topology::default();
    topology.inter_region_rtt = millis(40);
    [0, 2, 3].into_iter().for_each(|other| topology.set_region_rtt(1, other, millis(25)));
    let relays = (0..4 * RELAYS_PER_REGION).map(|index| topology.add_relay(index / RELAYS_PER_REGION)).collect();
    topology.add_connector(0, 0);
    topology.add_client(region, AccessLink::BROADBAND);
    (topology, relays)
}

fn measure_path(simulation: &Simulation, client: HostId, stream: StreamHandle) -> Duration {
    let path = simulation.get_path(stream).expect("the stream has a circuit");
    let sources = [client].into_iter().chain(path);
    sources.zip(path).map(|(source, destination)| simulation.topology().get_rtt(source, destination)).sum()
}

#[test]
fn session_returns_to_the_short_path_after_a_relay_crash() -> TestResult {
    for (seed, position) in (0..12).map(|seed| (seed, seed as usize % 3)) {
        let (mut simulation, client) = start_simulation(create_regions(0).0, seed)?;
        let stream = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 200));
        simulation.run_for(seconds(20))?;
        assert_eq!(measure_path(&simulation, client, stream), millis(18), "seed {seed}");
        simulation.inject_fault(Fault::Crash(simulation.get_path(stream).unwrap()[position]))?;
        simulation.run_for(seconds(40))?;
        assert_eq!(measure_path(&simulation, client, stream), millis(18), "seed {seed}");
        assert_eq!(count_interruptions(&simulation), 2);
        simulation.run_until_closed(seconds(30))?;
    }
    Ok(())
}

/// The simulator itself checks that no stream is lost. A client in region 2 has its standby in region 1.
#[test]
fn session_survives_a_region_outage_and_returns_afterwards() -> TestResult {
    for (client_region, failed_region) in [(0, 0), (1, 0), (1, 1), (2, 0), (2, 1), (2, 2)] {
        for seed in 0..5 {
            let (topology, relays) = create_regions(client_region);
            let (mut simulation, client) = start_simulation(topology, seed)?;
            let stream = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 600));
            simulation.run_for(seconds(20))?;
            let initial_rtt = measure_path(&simulation, client, stream);
            for &relay in relays.chunks(RELAYS_PER_REGION).nth(failed_region).unwrap() {
                simulation.inject_fault(Fault::Cut(relay, Direction::Both))?;
                simulation.schedule_fault(seconds(20), Fault::Recover(relay));
            }
            simulation.run_for(seconds(200))?;
            let final_rtt = measure_path(&simulation, client, stream);
            let case = format!("client in region {client_region}, outage of region {failed_region}, seed {seed}");
            assert!(final_rtt <= initial_rtt * 6 / 5 + millis(5), "{case}: {initial_rtt:?}, then {final_rtt:?}");
            simulation.run_until_closed(seconds(30))?;
        }
    }
    Ok(())
}

#[test]
fn third_entry_returns_to_the_second_nearest_region() -> TestResult {
    let (topology, relays) = create_regions(0);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let second_region = &relays[RELAYS_PER_REGION..2 * RELAYS_PER_REGION];
    for &relay in second_region {
        simulation.inject_fault(Fault::Crash(relay))?;
        simulation.schedule_fault(seconds(10), Fault::Recover(relay));
    }
    simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 200));
    simulation.run_for(seconds(60))?;
    let client_link_count = |relay: &HostId| -> usize {
        simulation.get_relay_workers(*relay).map(|worker| worker.collect_statistics().client_link_count).sum()
    };
    let counts: Vec<usize> =
        relays.chunks(RELAYS_PER_REGION).map(|it| it.iter().map(client_link_count).sum()).collect();
    assert_eq!(counts, [2, 1, 0, 0]);
    Ok(())
}

/// Returns the round trips from the start of a stream to `site` until its first echo.
fn count_round_trips(simulation: &mut Simulation, client: HostId, site: usize, rtt: Duration) -> Result<f64, Failure> {
    let (started_at, handle) =
        (simulation.now(), simulation.add_stream(StreamPlan::keystrokes(client, site, seconds(1), 1)));
    while simulation.get_stream(handle).client.as_ref().is_none_or(|end| end.read_bytes == 0) {
        assert!(simulation.now() - started_at < seconds(30), "site {site} has not answered");
        simulation.run_for(millis(5))?;
    }
    Ok((simulation.now() - started_at).div_duration_f64(rtt))
}

#[test]
fn only_a_client_on_a_long_link_builds_ahead_and_only_to_four_sites() -> TestResult {
    for (rtt, expected_count) in [(millis(700), 3), (millis(250), 3), (millis(80), 0)] {
        let mut topology = Topology::default();
        (0..6).for_each(|_| _ = topology.add_relay(0));
        (0..6).for_each(|site| _ = topology.add_connector(0, site));
        topology.add_client(0, AccessLink::new(2_000_000, rtt));
        let (mut simulation, client) = start_simulation(topology, 1)?;
        count_round_trips(&mut simulation, client, 5, rtt)?;
        simulation.run_for(seconds(20))?;
        let sessions = simulation.get_client(client).unwrap().create_snapshot(simulation.now()).sessions;
        let prebuilt_count = sessions.iter().filter(|it| it.active_path.is_some() && it.standby_path.is_none()).count();
        assert_eq!((prebuilt_count, sessions.len()), (expected_count, expected_count + 1), "{rtt:?}");
        let round_trip_count = count_round_trips(&mut simulation, client, 1, rtt)?;
        assert_eq!(round_trip_count < 3.3, expected_count > 0, "{rtt:?}: {round_trip_count:.2} round trips");
        simulation.run_for(seconds(20))?;
        let sessions = simulation.get_client(client).unwrap().create_snapshot(simulation.now()).sessions;
        assert_eq!(sessions.iter().filter(|it| it.standby_path.is_some()).count(), 2, "{rtt:?}");
    }
    Ok(())
}

#[test]
fn a_restarted_client_has_one_session_to_the_site_that_it_was_using() -> TestResult {
    for open_delay in [Duration::ZERO, seconds(3)] {
        let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
        simulation.expectation = weir_sim::Expectation::Safety;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 100));
        simulation.run_for(seconds(3))?;
        [Fault::Crash, Fault::Recover].into_iter().try_for_each(|fault| simulation.inject_fault(fault(client)))?;
        simulation
            .add_stream(StreamPlan { start_delay: open_delay, ..StreamPlan::keystrokes(client, 0, seconds(1), 100) });
        for _ in 0..2 {
            simulation.run_for(seconds(2))?;
            let sessions = simulation.get_client(client).unwrap().create_snapshot(simulation.now()).sessions;
            assert!(sessions.len() == 1 && sessions[0].active_path.is_some(), "{open_delay:?}: {sessions:?}");
        }
    }
    Ok(())
}
