//! Promise 5: a failure is reported within 5 s, streams resume, and other circuits keep running.
//!
//! The simulator itself checks the deadlines, and that no stream off the failed relay is interrupted.

mod ambiguity;
mod breaks;
mod degraded;
mod evidence;
mod known_issues;
mod large_update;
mod leases;
mod narrowband;
mod parking;
mod roaming;
mod silence;
mod site_outage;
mod timing;
mod upgrade;
mod worldwide;

use weir_directory::Role;
use weir_proto::{
    endpoint::ReportKind,
    relay::Relay,
    wire::{Outcome, Reason},
};
use weir_sim::{AccessLink, Direction, Failure, Fault, HostId, Simulation, Source, StreamHandle, StreamPlan, Topology};

use crate::support::*;

const RELAY_FAULTS: [fn(HostId) -> Fault; 5] = [
    Fault::Crash,
    Fault::Pause,
    |host| Fault::Cut(host, Direction::Both),
    |host| Fault::Cut(host, Direction::Inbound),
    |host| Fault::Cut(host, Direction::Outbound),
];

/// Starts a busy and an idle stream, and runs until their standby circuit is ready.
fn start_streams(mut topology: Topology, access: AccessLink) -> Result<(Simulation, StreamHandle), Failure> {
    topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let source = Source::Periodic { size: 9000, interval: millis(400), count: 60 };
    let handle = simulation.add_stream(StreamPlan::new(client, 0, source, source));
    simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(24), 2));
    simulation.run_for(seconds(14))?;
    Ok((simulation, handle))
}

/// Fails a relay in each way and position for 8 s, and passes each end's reports, timed from the failure, to `check`.
fn fail_each_relay(
    relay_count: usize,
    access: AccessLink,
    check: impl Fn(&[(ReportKind, u128)]) -> bool,
) -> TestResult {
    for (create_fault, position) in RELAY_FAULTS.into_iter().flat_map(|it| (0..3).map(move |index| (it, index))) {
        let (mut simulation, handle) = start_streams(create_topology(relay_count), access)?;
        let (relay, failed_at) = (simulation.get_path(handle).unwrap()[position], simulation.now());
        simulation.inject_fault(create_fault(relay))?;
        simulation.schedule_fault(seconds(8), Fault::Recover(relay));
        simulation.run_until_idle(seconds(30))?;
        for end in simulation.streams().iter().flat_map(|stream| stream.ends()) {
            let reports: Vec<_> = end.reports.iter().map(|(at, it)| (it.kind, (*at - failed_at).as_millis())).collect();
            assert!(check(&reports), "{:?} in position {position}: {reports:?}", create_fault(relay));
        }
    }
    Ok(())
}

#[test]
fn streams_resume_within_4_seconds_of_any_relay_failure() -> TestResult {
    fail_each_relay(6, AccessLink::new(20_000_000, millis(140)), |reports| {
        matches!(reports, [(ReportKind::Interrupted, _), (ReportKind::Resumed, ..4000), (ReportKind::Completed, _)])
    })
}

#[test]
fn streams_resume_within_5_seconds_over_a_satellite_link() -> TestResult {
    fail_each_relay(6, AccessLink::SATELLITE, |reports| {
        matches!(reports, [(ReportKind::Interrupted, _), (ReportKind::Resumed, ..5000), (ReportKind::Completed, _)])
    })
}

#[test]
fn streams_are_reset_within_5_seconds_when_no_other_path_exists() -> TestResult {
    for access in [AccessLink::BROADBAND, AccessLink::SATELLITE] {
        fail_each_relay(3, access, |it| matches!(it, [(ReportKind::Interrupted, _), (ReportKind::Reset, ..5000)]))?;
    }
    Ok(())
}

#[test]
fn a_crash_interrupts_only_the_circuits_on_that_relay() -> TestResult {
    let mut topology = create_topology(9);
    let clients: Vec<_> = (0..30).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    let handles: Vec<_> =
        clients.iter().map(|&host| simulation.add_stream(StreamPlan::keystrokes(host, 0, millis(200), 25))).collect();
    simulation.run_for(seconds(2))?;
    let relay = simulation.get_path(handles[0]).unwrap()[1];
    let is_affected: Vec<_> = handles.iter().map(|&it| simulation.get_path(it).unwrap().contains(&relay)).collect();
    assert!(is_affected.contains(&false));
    simulation.inject_fault(Fault::Crash(relay))?;
    simulation.run_until_idle(seconds(5))?;
    for (stream, is_affected) in simulation.streams().iter().zip(is_affected) {
        assert!(stream.is_complete());
        assert!(stream.ends().all(|end| count_reports(end, ReportKind::Interrupted) == usize::from(is_affected)));
        assert!(stream.latency_micros.max() < if is_affected { 200_000 } else { 20_000 });
    }
    Ok(())
}

#[test]
fn streams_resume_among_60_relays_in_12_regions() -> TestResult {
    let mut topology = Topology::default();
    (0..60).for_each(|index| _ = topology.add_relay(index % 12));
    topology.add_connector(0, 0);
    let clients: Vec<_> = (0..12).map(|region| topology.add_client(region, AccessLink::BROADBAND)).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    let handles: Vec<_> =
        clients.iter().map(|&host| simulation.add_stream(StreamPlan::keystrokes(host, 0, millis(500), 50))).collect();
    for position in 0..3 {
        simulation.run_for(seconds(6))?;
        simulation.inject_fault(Fault::Pause(simulation.get_path(handles[5]).unwrap()[position]))?;
    }
    simulation.run_until_closed(seconds(5))?;
    assert!(simulation.streams().iter().all(|stream| stream.is_complete() && stream.latency_micros.max() < 4_000_000));
    assert!(count_interruptions(&simulation) >= 6);
    Ok(())
}

#[test]
fn a_rolling_restart_of_every_relay_interrupts_nothing() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
    let source = Source::Periodic { size: 20_000, interval: millis(200), count: 150 };
    let handle = simulation.add_stream(StreamPlan::new(client, 0, source, source));
    for relay in simulation.topology().select_hosts(Role::Relay) {
        simulation.run_for(seconds(2))?;
        simulation.inject_fault(Fault::Drain(relay))?;
        run_until(&mut simulation, seconds(3), |it| it.get_relay_workers(relay).map(Relay::circuit_count).eq([0]))?;
        simulation.inject_fault(Fault::Crash(relay))?;
        simulation.schedule_fault(millis(500), Fault::Recover(relay));
    }
    simulation.run_until_idle(seconds(5))?;
    assert!(simulation.get_stream(handle).is_complete());
    assert_eq!(count_interruptions(&simulation), 0);
    Ok(())
}

#[test]
fn an_idle_session_removes_every_circuit_from_a_draining_relay() -> TestResult {
    for (seed, relay_count) in (1..=24).zip([4, 5, 6].into_iter().cycle()) {
        let (mut simulation, client) = start_simulation(create_topology(relay_count), seed)?;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(600), 2));
        simulation.run_for(seconds(10))?;
        for relay in simulation.topology().select_hosts(Role::Relay) {
            simulation.inject_fault(Fault::Drain(relay))?;
            run_until(&mut simulation, seconds(8), |it| it.get_relay_workers(relay).map(Relay::circuit_count).eq([0]))?;
            simulation.inject_fault(Fault::Crash(relay))?;
            simulation.inject_fault(Fault::Recover(relay))?;
            simulation.run_for(millis(500 * seed))?;
        }
        assert_eq!(count_interruptions(&simulation), 0);
    }
    Ok(())
}

#[test]
fn streams_survive_an_outage_a_sleep_and_an_address_change() -> TestResult {
    for create_fault in RELAY_FAULTS[1..].iter().copied().chain([Fault::ChangeAddress as fn(HostId) -> Fault]) {
        for (access, outage) in [(AccessLink::BROADBAND, 10), (AccessLink::BROADBAND, 55), (AccessLink::SATELLITE, 55)]
        {
            let (mut simulation, handle) = start_streams(create_topology(6), access)?;
            let client = simulation.get_stream(handle).plan.client_host;
            simulation.inject_fault(create_fault(client))?;
            simulation.schedule_fault(seconds(outage), Fault::Recover(client));
            simulation.run_until_closed(seconds(90))?;
            assert!(simulation.streams().iter().all(|it| it.is_complete()), "{:?}, {outage} s", create_fault(client));
        }
    }
    Ok(())
}

/// Saturates 128 kbit/s at 600 ms in both directions for 3 minutes. Returns the lower of the two byte counts.
fn saturate_narrowband_link() -> Result<u64, Failure> {
    let mut topology = create_topology(6);
    topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::NARROWBAND);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let handle = simulation.add_stream(StreamPlan::new(client, 0, Source::Bytes(1 << 40), Source::Bytes(1 << 40)));
    let mut read_bytes = [0; 2];
    for _ in 0..18 {
        simulation.run_for(seconds(10))?;
        for (end, read_bytes) in simulation.get_stream(handle).ends().zip(&mut read_bytes) {
            assert!(std::mem::replace(read_bytes, end.read_bytes) < end.read_bytes, "no progress in 10 s");
        }
    }
    assert_eq!(count_interruptions(&simulation), 0);
    Ok(read_bytes[0].min(read_bytes[1]))
}

#[test]
fn a_saturated_narrowband_link_resets_no_stream() -> TestResult {
    assert!(saturate_narrowband_link()? > 0);
    Ok(())
}

#[test]
fn a_saturated_narrowband_link_delivers_half_its_rate() -> TestResult {
    let read_bytes = saturate_narrowband_link()?;
    assert!(read_bytes > 180 * 16_000 / 2, "only {read_bytes} bytes in 180 s");
    Ok(())
}

#[test]
fn a_killed_endpoint_resets_the_far_application() -> TestResult {
    for role in [Role::Client, Role::Connector] {
        let (mut simulation, _) = start_streams(create_topology(6), AccessLink::BROADBAND)?;
        let host = simulation.topology().select_hosts(role)[0];
        simulation.inject_fault(Fault::Crash(host))?;
        simulation.schedule_fault(millis(300), Fault::Recover(host));
        simulation.run_until_idle(seconds(9))?;
        for end in simulation.streams().iter().flat_map(|stream| stream.ends()).filter(|end| end.host != host) {
            assert!(matches!(end.outcome, Some(Outcome::Reset(_))) && !end.has_received_fin, "{end:?}");
        }
    }
    Ok(())
}

#[test]
fn new_streams_avoid_a_failed_replica() -> TestResult {
    for create_fault in RELAY_FAULTS.into_iter().chain([Fault::Drain as fn(HostId) -> Fault]) {
        let mut topology = create_topology(6);
        topology.add_connector(0, 0);
        let (mut simulation, old_stream) = start_streams(topology, AccessLink::BROADBAND)?;
        let (connector, client) =
            (simulation.get_path(old_stream).unwrap()[3], simulation.streams()[0].plan.client_host);
        simulation.inject_fault(create_fault(connector))?;
        simulation.run_for(seconds(3))?;
        let handle = simulation.add_stream(StreamPlan::download(client, 0, 10_000));
        simulation.run_for(seconds(1))?;
        let stream = simulation.get_stream(handle);
        assert!(
            stream.is_complete() && stream.ends().all(|end| end.host != connector),
            "{:?}",
            create_fault(connector)
        );
    }
    Ok(())
}

#[test]
fn streams_to_an_offline_site_build_no_circuits_until_it_returns() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
    let connector = simulation.topology().select_hosts(Role::Connector)[0];
    simulation.inject_fault(Fault::Crash(connector))?;
    simulation.run_for(seconds(3))?;
    for isolation_key in 0..50 {
        simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::download(client, 0, 1000) });
        simulation.run_for(millis(200))?;
    }
    assert_eq!(sum_over_relays(&simulation, |relay| relay.collect_statistics().created_circuit_count as usize), 1);
    simulation.inject_fault(Fault::Recover(connector))?;
    simulation.run_until_idle(seconds(3))?;
    // The streams of the last second were still waiting when the connector returned.
    let refusal = Some(Outcome::Refused(Reason::SiteOffline));
    assert!(simulation.streams()[..37].iter().all(|stream| stream.ends().any(|end| end.outcome == refusal)));
    assert!(simulation.streams()[45..].iter().all(|stream| stream.is_complete()));
    Ok(())
}

#[test]
fn idle_clients_reconnect_at_different_times_after_every_relay_restarts() -> TestResult {
    let mut topology = create_topology(3);
    let clients: Vec<_> = (0..200).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let relays = topology.select_hosts(weir_directory::Role::Relay);
    let (mut simulation, _) = start_simulation(topology, 1)?;
    for relay in relays {
        simulation.inject_fault(Fault::Crash(relay))?;
        simulation.schedule_fault(seconds(30), Fault::Recover(relay));
    }
    simulation.run_for(seconds(29))?;
    let mut online_counts = Vec::new();
    for _ in 0..40 {
        online_counts.push(clients.iter().filter(|&&host| simulation.get_client(host).unwrap().is_online()).count());
        simulation.run_for(seconds(1))?;
    }
    assert_eq!((online_counts[0], online_counts[39]), (0, clients.len()));
    assert!(online_counts.windows(2).all(|pair| pair[1] <= pair[0] + clients.len() / 4), "{online_counts:?}");
    Ok(())
}
