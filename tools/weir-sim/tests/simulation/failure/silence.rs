//! Silence is reported within a deadline, and the report is harmless.

use std::time::Duration;

use weir_directory::Role;
use weir_proto::{
    endpoint::ReportKind,
    relay::Relay,
    wire::{Frame, Item, Notice, Outcome, Reason, read_item},
};
use weir_sim::{
    AccessLink, Direction, Expectation, Failure, Fault, HostId, LinkConfig, LinkLocation, Simulation, StreamHandle,
    StreamPlan,
};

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

/// Starts an idle stream and one with keystrokes, in separate sessions. Returns the hosts of the first one's path.
fn start_idle_and_typing_streams(seed: u64) -> Result<(Simulation, [StreamHandle; 2], Vec<HostId>), Failure> {
    let mut topology = create_topology(4 + seed as usize % 3);
    topology.client_config.standby_circuits = !seed.is_multiple_of(7);
    topology.relay_config.worker_count = 1 + (seed / 5 % 2) as u8;
    let (mut simulation, client) = start_simulation(topology, seed)?;
    simulation.expectation = Expectation::Safety;
    let handles = [(0, seconds(3600)), (1, millis(300))].map(|(isolation_key, interval)| {
        simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::keystrokes(client, 0, interval, 1000) })
    });
    simulation.run_for(seconds(6) + millis(seed * 379 % 1000))?;
    let connector = simulation.topology().select_hosts(Role::Connector)[0];
    let mut hosts = [&[client], simulation.get_path(handles[0]).unwrap().as_slice(), &[connector]].concat();
    hosts.dedup();
    Ok((simulation, handles, hosts))
}

#[test]
fn a_stall_or_a_queue_of_under_3_seconds_at_any_host_interrupts_no_stream() -> TestResult {
    let mut interrupted = Vec::new();
    for seed in 0..200 {
        let (mut simulation, _, hosts) = start_idle_and_typing_streams(seed)?;
        let (host, delay) = (hosts[seed as usize % hosts.len()], millis(1500 + seed * 613 % 1300));
        let kind = seed / 10 % 3;
        if kind == 0 {
            simulation.inject_fault(Fault::Pause(host))?;
            simulation.schedule_fault(delay, Fault::Recover(host));
        } else {
            let location = if kind == 1 { LinkLocation::Uplink(host) } else { LinkLocation::Downlink(host) };
            // After a sudden rise, TCP's timeouts would double the round trip.
            for step in 1..=12 {
                simulation.set_link_config(location, LinkConfig::default().with_delay(delay * step.min(8) / 8));
                simulation.run_for(seconds(2))?;
            }
            simulation.set_link_config(location, LinkConfig::default());
        }
        simulation.run_for(seconds(12))?;
        let ends = simulation.streams().iter().flat_map(|stream| stream.ends());
        let report = ends.flat_map(|end| end.select_reports(ReportKind::Interrupted)).next();
        interrupted
            .extend(report.map(|(_, it)| format!("seed {seed}, {host:?}, kind {kind}, {delay:?}: {:?}", it.cause)));
    }
    assert!(interrupted.is_empty(), "{}", interrupted.join("\n"));
    Ok(())
}

#[test]
fn a_failure_at_any_time_after_a_retracted_silence_is_reported_at_both_ends_within_5_seconds() -> TestResult {
    for seed in 0..150 {
        let (mut simulation, handles, hosts) = start_idle_and_typing_streams(seed)?;
        let stalled_host = hosts[seed as usize % hosts.len()];
        simulation.inject_fault(Fault::Pause(stalled_host))?;
        simulation.run_for(millis(2000 + seed * 613 % 800))?;
        simulation.inject_fault(Fault::Recover(stalled_host))?;
        simulation.run_for(millis(seed * 97 % 1500))?;
        let relay = simulation.get_path(handles[0]).unwrap()[seed as usize / 5 % 3];
        simulation.inject_fault([Fault::Pause(relay), Fault::Cut(relay, Direction::Both)][seed as usize % 2])?;
        simulation.run_for(seconds(5))?;
        for end in simulation.get_stream(handles[0]).ends() {
            assert!(count_reports(end, ReportKind::Interrupted) > 0, "seed {seed}: no report at {:?}", end.host);
        }
    }
    Ok(())
}

#[test]
fn a_client_behind_a_queue_of_seconds_refuses_no_open_as_offline() -> TestResult {
    for seed in 0..12 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 200));
        simulation.run_for(seconds(5))?;
        for step in 1..=30 {
            let delay = millis(4000 + 400 * seed) * step.min(10) / 10;
            simulation.set_link_config(LinkLocation::Downlink(client), LinkConfig::default().with_delay(delay));
            simulation.add_stream(StreamPlan { isolation_key: step.into(), ..StreamPlan::download(client, 0, 100) });
            simulation.run_for(seconds(3))?;
        }
        let mut ends = simulation.streams().iter().filter_map(|stream| stream.client.as_ref());
        assert!(ends.all(|end| end.outcome != Some(Outcome::Refused(Reason::NetworkUnavailable))), "seed {seed}");
    }
    Ok(())
}

/// Drops a notice, as a node of an earlier release does that does not know it.
fn create_notice_filter(dropped: Notice) -> weir_sim::Interceptor {
    Box::new(move |_, record| {
        let (mut scratch, mut output) = (record.clone(), Vec::new());
        let mut rest = scratch.as_mut_slice();
        while !rest.is_empty() {
            let start = record.len() - rest.len();
            let item = read_item(&mut rest).unwrap();
            if !matches!(item, Item::Frame(Frame::Notice { notice, .. }) if notice == dropped) {
                output.extend(&record[start..record.len() - rest.len()]);
            }
        }
        Vec::from_iter((!output.is_empty()).then_some(output))
    })
}

/// A connector of release 0.3.0 resets a stream with the shortest lease 1.3 s after `ClientSilent`.
#[test]
fn the_silence_of_a_client_without_keep_while_silent_reaches_its_connector_within_3500_ms() -> TestResult {
    for seed in 0..12 {
        let (mut simulation, client) = start_simulation(create_strict_topology(6), seed)?;
        simulation.interceptor = Some(create_notice_filter(Notice::KeepWhileSilent));
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 1000));
        simulation.run_for(seconds(6) + millis(90 * seed))?;
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
        simulation.run_for(millis(3500))?;
        let end = simulation.get_stream(handle).service.as_ref().unwrap();
        assert_eq!(count_reports(end, ReportKind::Interrupted), 1, "seed {seed}");
        // Dating that notice by the report deadline would end the lease after 3.7 s.
        simulation.run_for(millis(600))?;
        assert!(!simulation.get_stream(handle).service.as_ref().unwrap().is_closed(), "seed {seed}");
    }
    Ok(())
}

mod known_issues {
    use super::*;

    /// A node of release 0.3.0 ignores `ClientOverdue`. See `journal/bugs/late-mixed-reset.md`.
    #[test]
    #[should_panic(expected = "is still open")]
    fn a_connector_that_gets_no_client_overdue_resets_within_the_shortest_lease() {
        for seed in 0..12 {
            let (mut simulation, client) = start_simulation(create_strict_topology(6), seed).unwrap();
            simulation.expectation = Expectation::Safety;
            simulation.interceptor = Some(create_notice_filter(Notice::ClientOverdue));
            let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 1000));
            simulation.run_for(seconds(6) + millis(90 * seed)).unwrap();
            simulation.inject_fault(Fault::Cut(client, Direction::Both)).unwrap();
            simulation.run_for(seconds(5)).unwrap();
            let end = simulation.get_stream(handle).service.as_ref().unwrap();
            assert!(end.is_closed(), "seed {seed}: the service's connection is still open");
        }
    }
}
