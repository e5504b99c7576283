//! Silence is reported within a deadline, and the report is harmless.

use std::time::Duration;

use weir_directory::Role;
use weir_proto::{
    endpoint::ReportKind,
    relay::Relay,
    wire::{Outcome, Reason},
};
use weir_sim::{AccessLink, Direction, Expectation, Fault, LinkConfig, LinkLocation, Simulation, StreamPlan};

use crate::support::*;

#[test]
fn the_lease_of_a_quiet_stream_ends_within_2_seconds_after_its_time_at_both_ends() -> TestResult {
    for seed in 0..40 {
        let (mut topology, lease) = (create_topology(8), seconds(10));
        topology.connector_config.roaming_timeout = Some(lease);
        let access = AccessLink::new(20_000_000, millis(10 + 200 * (seed % 4)));
        topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(3600), 2));
        simulation.run_for(seconds(45) + millis(seed * 379 % 2500))?;
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
        let failed_at = simulation.now();
        simulation.run_for(lease + seconds(5))?;
        for end in simulation.get_stream(handle).ends() {
            let delay = end.closed_at.unwrap() - failed_at;
            let (earliest, latest) = (lease - millis(50), lease + millis(2050) + access.rtt / 2);
            assert!((earliest..=latest).contains(&delay), "seed {seed}: reset at {:?} after {delay:?}", end.host);
        }
    }
    Ok(())
}

fn count_created_circuits(simulation: &Simulation) -> usize {
    sum_over_relays(simulation, |relay| relay.collect_statistics().created_circuit_count as usize)
}

#[test]
fn a_silent_connector_is_reported_keeps_its_circuits_and_refuses_no_open() -> TestResult {
    for seed in 0..24 {
        let mut topology = create_topology(3 + seed as usize % 4);
        topology.relay_config.worker_count = 1 + seed as u8 % 2;
        topology.connector_config.worker_count = 1 + seed as u8 % 3;
        let (mut simulation, client) = start_simulation(topology, seed)?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 60));
        simulation.run_for(seconds(5) + millis(37 * seed))?;
        let circuit_count = sum_over_relays(&simulation, Relay::circuit_count);
        simulation.inject_fault(Fault::Cut(connector, [Direction::Both, Direction::Outbound][seed as usize % 2]))?;
        simulation.run_for(seconds(4))?;
        for end in simulation.get_stream(handle).ends() {
            let causes = end.select_reports(ReportKind::Interrupted).map(|(_, it)| it.cause.clone().unwrap().reason);
            // A connector that still hears takes the client's `Break` for a resumption, and then finds the silence itself.
            let mut causes = Vec::from_iter(causes);
            causes.dedup();
            assert_eq!(causes, [Reason::ConnectorLinkLost], "seed {seed}");
        }
        simulation.add_stream(StreamPlan::download(client, 0, 1000));
        simulation.run_for(millis(300 * seed))?;
        // The relays also have the first hops of new circuits.
        let kept_count = sum_over_relays(&simulation, Relay::circuit_count);
        assert!(kept_count >= 3.max(circuit_count / 2), "seed {seed}: {kept_count} of {circuit_count} hops are left");
        simulation.inject_fault(Fault::Recover(connector))?;
        simulation.run_until_idle(seconds(40))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_site_behind_a_queue_of_seconds_stays_reachable() -> TestResult {
    for seed in 0..12 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        simulation.expectation = Expectation::Safety;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 160));
        simulation.run_for(seconds(5))?;
        let (delay, first_count) = (millis(2000 + 250 * seed), count_created_circuits(&simulation));
        simulation.set_link_config(LinkLocation::Uplink(connector), LinkConfig::default().with_delay(delay));
        for index in 0..12 {
            simulation
                .add_stream(StreamPlan { start_delay: seconds(5 * index), ..StreamPlan::download(client, 0, 100) });
        }
        simulation.run_for(seconds(100))?;
        let outcomes: Vec<_> = simulation.streams().iter().map(|it| it.client.as_ref().unwrap().outcome).collect();
        let longest = Duration::from_micros(simulation.get_stream(handle).latency_micros.max());
        println!(
            "{delay:?}: {} hops built, longest keystroke {longest:?}",
            count_created_circuits(&simulation) - first_count
        );
        assert!(outcomes.iter().all(|&it| it == Some(Outcome::Complete)), "delay = {delay:?}: {outcomes:?}");
        assert!(longest < 2 * delay, "delay = {delay:?}: a keystroke took {longest:?}");
    }
    Ok(())
}
