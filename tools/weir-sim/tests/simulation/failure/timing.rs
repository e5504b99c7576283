//! Failures whose outcome depends on their timing. Each test repeats its fault at many phases of the protocol's timers.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use weir_directory::Role;
use weir_proto::{
    Instant,
    endpoint::ReportKind,
    wire::{Frame, Item, read_item},
};
use weir_sim::{
    AccessLink, Direction, Expectation, Failure, Fault, HostId, Interceptor, Simulation, Source, StreamHandle,
    StreamPlan, Topology,
};

use crate::support::*;

const PHASE_COUNT: u32 = 12;
/// With [`PHASE_COUNT`], this covers a client's heartbeat interval.
const PHASE_STEP: Duration = millis(90);

fn start_client(mut topology: Topology, access: AccessLink, seed: u32) -> Result<(Simulation, HostId), Failure> {
    topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
    start_simulation(topology, seed.into())
}

/// Deals the relays to the regions in turn. The connector is in the last region and the client in the first.
fn create_regions(relay_count: usize, region_count: usize) -> Topology {
    let mut topology = Topology::default();
    topology.inter_region_rtt = millis(20);
    (0..relay_count).for_each(|index| _ = topology.add_relay(index % region_count));
    topology.add_connector(region_count - 1, 0);
    topology.add_client(0, AccessLink::BROADBAND);
    topology
}

fn cut_inbound(host: HostId) -> Fault {
    Fault::Cut(host, Direction::Inbound)
}

/// Fails the relay at `position` of the stream's path, and runs past the deadline that the simulator checks.
fn fail_relay(
    simulation: &mut Simulation,
    handle: StreamHandle,
    position: usize,
    create_fault: fn(HostId) -> Fault,
) -> TestResult {
    let relay = simulation.get_path(handle).unwrap()[position];
    simulation.inject_fault(create_fault(relay))?;
    simulation.run_for(seconds(6))
}

fn count_resets(simulation: &Simulation) -> usize {
    let ends = simulation.streams().iter().flat_map(|stream| stream.ends());
    ends.map(|end| count_reports(end, ReportKind::Reset)).sum()
}

/// Queued data keeps arriving after the failure, and the data of one session delays the resumption of the other.
fn check_busy_narrowband_failover(seed: u64) -> TestResult {
    let (phase, create_fault) = (seed as u32 / 2, [Fault::Pause, cut_inbound][seed as usize % 2]);
    let (mut simulation, client) = start_client(create_topology(6), AccessLink::NARROWBAND, phase)?;
    let source = Source::Periodic { size: 2000, interval: millis(500), count: 100 };
    let plan = StreamPlan::new(client, 0, source, source);
    let handles = [0, 1].map(|isolation_key| simulation.add_stream(StreamPlan { isolation_key, ..plan.clone() }));
    simulation.run_for(seconds(25) + PHASE_STEP * phase)?;
    fail_relay(&mut simulation, handles[0], 0, create_fault)?;
    assert!(count_interruptions(&simulation) > 0 && count_resets(&simulation) == 0, "phase {phase}");
    Ok(())
}

/// About three seeds in 100 show failover-33. `journal/bugs/failover-57.md` derives the limit.
#[test]
fn few_streams_on_a_busy_narrowband_link_wait_5_seconds_for_data() {
    assert_failure_count(0..100, 8, "waited for data for more than 5 s", check_busy_narrowband_failover);
}

/// No other relay watches the entry, and the standby is ready only after the connector's deadline has begun. The
/// simulator checks that both ends have resumed or reset in time.
#[test]
fn a_congested_client_learns_from_the_connector_that_its_entry_has_failed() -> TestResult {
    for (phase, size) in (0..4 * PHASE_COUNT).flat_map(|phase| [(phase, 500), (phase, 3000), (phase, 8000)]) {
        let (mut simulation, client) = start_client(create_regions(6, 3), AccessLink::NARROWBAND, phase)?;
        // Data can follow the reports late on this link, which is `KnownIssue::DelayOnLongPath`.
        simulation.known_issues = Some(Default::default());
        let source = Source::Periodic { size, interval: millis(500), count: 100 };
        let plan = StreamPlan::new(client, 0, source, source);
        let handles = [0, 1].map(|isolation_key| simulation.add_stream(StreamPlan { isolation_key, ..plan.clone() }));
        run_until(&mut simulation, seconds(10), |it| it.get_stream(handles[0]).service.is_some())?;
        simulation.run_for(PHASE_STEP * phase)?;
        fail_relay(&mut simulation, handles[0], 0, Fault::Pause)?;
        assert!(count_interruptions(&simulation) > 0, "phase {phase}");
    }
    Ok(())
}

/// The failed relay blames its neighbors, and no standby avoids it.
#[test]
fn streams_resume_among_four_relays_when_one_cannot_hear() -> TestResult {
    for (phase, position) in (0..4 * PHASE_COUNT).flat_map(|phase| (0..3).map(move |position| (phase, position))) {
        let mut topology = create_regions(4, 1 + phase as usize % 3);
        topology.add_connector(0, 1);
        let (mut simulation, client) = start_client(topology, AccessLink::BROADBAND, phase)?;
        let handles = [0, 1].map(|site| simulation.add_stream(StreamPlan::keystrokes(client, site, millis(500), 100)));
        simulation.run_for(millis(400) + PHASE_STEP * phase)?;
        fail_relay(&mut simulation, handles[0], position, cut_inbound)?;
        assert!(count_interruptions(&simulation) > 0 && count_resets(&simulation) == 0, "phase {phase}");
    }
    Ok(())
}

/// A second entry that replaces a failed one can be on the active paths already. Its idle link would show its failure
/// too late for a build over a 150 ms path.
#[test]
fn streams_resume_within_3600_ms_when_their_standby_starts_at_the_failed_relay() -> TestResult {
    let mut exposed_count = 0;
    for seed in 0..2 * PHASE_COUNT {
        let mut topology = create_topology(5);
        for (index, relay) in (0..).zip(topology.select_hosts(Role::Relay)) {
            topology.set_access_link(relay, AccessLink::new(1 << 30, millis(1) * index / 4));
        }
        topology.set_access_link(topology.select_hosts(Role::Connector)[0], AccessLink::new(1 << 30, millis(50)));
        let (mut simulation, client) = start_client(topology, AccessLink::new(1 << 26, millis(90)), seed)?;
        let plan = StreamPlan { start_delay: seconds(2), ..StreamPlan::keystrokes(client, 0, seconds(60), 2) };
        let add_stream = |isolation_key| simulation.add_stream(StreamPlan { isolation_key, ..plan.clone() });
        let handles: Vec<_> = (0..10).map(add_stream).collect();
        simulation.run_for(seconds(6))?;
        simulation.inject_fault(Fault::Crash(find_second_entry(&simulation, handles[0])))?;
        simulation.run_for(seconds(16) + PHASE_STEP * seed)?;
        let relay = find_second_entry(&simulation, handles[0]);
        let exposed: Vec<_> = handles.iter().filter(|&&it| simulation.get_path(it).unwrap().contains(&relay)).collect();
        let paused_at = simulation.now();
        simulation.inject_fault(Fault::Pause(relay))?;
        simulation.run_for(millis(3600))?;
        exposed_count += exposed.len();
        let sessions = simulation.get_client(client).unwrap().create_snapshot(simulation.now()).sessions;
        assert!(sessions.iter().all(|session| !session.is_interrupted), "seed {seed}");
        assert!(exposed.iter().all(|&&it| !simulation.get_path(it).unwrap().contains(&relay)), "seed {seed}");
        // The reports wait for the silent link's deadline.
        simulation.run_for(millis(600))?;
        for &handle in exposed {
            let end = simulation.get_stream(handle).client.as_ref().unwrap();
            let resumptions =
                end.reports.iter().filter(|(time, it)| *time > paused_at && it.kind == ReportKind::Resumed);
            assert_eq!(resumptions.count(), 1, "seed {seed}");
        }
    }
    assert!(exposed_count > 0);
    Ok(())
}

/// The only path left is through relays that failed seconds ago and are back, some of them on the silent circuit.
#[test]
fn streams_resume_through_relays_that_have_just_returned() -> TestResult {
    for seed in 0..4 * PHASE_COUNT {
        let (mut simulation, client) = start_client(create_topology(5), AccessLink::BROADBAND, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 100));
        for (position, downtime) in [(1, seconds(1)), (2, seconds(1)), (1 + seed as usize % 2, seconds(20))] {
            simulation.run_for(seconds(4))?;
            let relay = simulation.get_path(handle).unwrap()[position];
            simulation.inject_fault(Fault::Crash(relay))?;
            simulation.schedule_fault(downtime, Fault::Recover(relay));
        }
        simulation.run_for(millis(1800))?;
        fail_relay(&mut simulation, handle, 0, Fault::Pause)?;
        assert!(count_interruptions(&simulation) > 0 && count_resets(&simulation) == 0, "seed {seed}");
    }
    Ok(())
}

fn has_client(simulation: &Simulation, relay: HostId) -> bool {
    simulation.get_relay_workers(relay).any(|it| it.collect_statistics().client_link_count > 0)
}

fn find_second_entry(simulation: &Simulation, handle: StreamHandle) -> HostId {
    let relays = simulation.topology().select_hosts(Role::Relay);
    relays
        .into_iter()
        .find(|&relay| has_client(simulation, relay) && relay != simulation.get_path(handle).unwrap()[0])
        .unwrap()
}

#[test]
fn an_entry_that_fails_just_after_the_first_open_is_left_within_2800_ms_and_reported_within_4100_ms() -> TestResult {
    for phase in 1..=PHASE_COUNT {
        let mut topology = create_topology(6);
        topology.client_config.idle_circuit_timeout = seconds(60);
        let start_delay = seconds(10) + millis(400) * phase;
        let (mut simulation, client) = start_client(topology, AccessLink::BROADBAND, phase)?;
        let handle =
            simulation.add_stream(StreamPlan { start_delay, ..StreamPlan::keystrokes(client, 0, seconds(30), 2) });
        simulation.add_stream(StreamPlan::download(client, 0, 1));
        simulation.run_for(start_delay + millis(100))?;
        let entry = simulation.get_path(handle).unwrap()[0];
        simulation.inject_fault(Fault::Pause(entry))?;
        simulation.run_for(millis(2800))?;
        assert_ne!(simulation.get_path(handle).unwrap()[0], entry, "phase {phase}");
        simulation.run_for(millis(1300))?;
        let end = simulation.get_stream(handle).client.as_ref().unwrap();
        assert_eq!(count_reports(end, ReportKind::Interrupted), 1, "phase {phase}");
    }
    Ok(())
}

/// Without a second entry, the crash first looks like an outage of the client's own network.
#[test]
fn a_stream_is_reset_within_5_seconds_when_its_only_entry_crashes_and_no_path_is_left() -> TestResult {
    for seed in 0..PHASE_COUNT {
        let (mut simulation, client) = start_simulation(create_topology(3), seed.into())?;
        for relay in simulation.topology().select_hosts(Role::Relay) {
            if !has_client(&simulation, relay) {
                simulation.inject_fault(Fault::CutPair(client, relay))?;
            }
        }
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 100));
        simulation.run_for(millis(300))?;
        simulation.inject_fault(Fault::Crash(simulation.get_path(handle).unwrap()[0]))?;
        simulation.schedule_fault(millis(100), Fault::Recover(client));
        simulation.run_for(seconds(5))?;
        assert_eq!(count_resets(&simulation), 2, "seed {seed}");
    }
    Ok(())
}

/// No path starts at that relay, so the client may have to dial two others.
#[test]
fn a_slow_client_reaches_a_connector_that_is_attached_only_to_its_entry() -> TestResult {
    for seed in 0..8 * PHASE_COUNT {
        let mut topology = create_regions(3, 2);
        topology.connector_config.relay_count = 1;
        let (mut simulation, client) = start_client(topology, AccessLink::SATELLITE, seed)?;
        simulation.run_for(seconds(5))?;
        let handle = simulation.add_stream(StreamPlan::download(client, 0, 1000));
        simulation.run_until_closed(seconds(30))?;
        assert!(simulation.get_stream(handle).is_complete(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_client_chooses_the_replica_that_its_entry_has_a_path_to() -> TestResult {
    for seed in 0..PHASE_COUNT {
        let mut topology = create_regions(4, 2);
        topology.add_connector(0, 0);
        topology.connector_config.relay_count = 1;
        let (mut simulation, client) = start_client(topology, AccessLink::NARROWBAND, seed)?;
        simulation.run_for(seconds(3))?;
        let handle = simulation.add_stream(StreamPlan::download(client, 0, 100));
        simulation.run_until_closed(seconds(20))?;
        assert!(simulation.get_stream(handle).is_complete(), "seed {seed}");
        let site_offline_count = sum_over_relays(&simulation, |relay| {
            relay.collect_statistics().destroyed_circuit_counts.get("site_offline").map_or(0, |&count| count as usize)
        });
        assert_eq!(site_offline_count, 0, "seed {seed}");
    }
    Ok(())
}

/// Relays that dial each other at once have two links. A short pause closes only the one with circuits, and the redial
/// then gets no answer.
#[test]
fn a_relay_counts_as_reachable_while_its_second_link_works() -> TestResult {
    for phase in 0..4 * PHASE_COUNT {
        let (mut simulation, client) = start_simulation(create_topology(3), phase.into())?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 100));
        simulation.run_for(seconds(2) + PHASE_STEP * phase)?;
        let (relay, restored_at) = (simulation.get_path(handle).unwrap()[1], simulation.now() + seconds(3));
        simulation.inject_fault(Fault::Pause(relay))?;
        simulation.schedule_fault(millis(2500), Fault::Recover(relay));
        let mut lost_sockets = Vec::new();
        simulation.interceptor = Some(Box::new(move |route, record| {
            let is_welcome = matches!(read_item(&mut &mut *record.clone()), Ok(Item::Frame(Frame::Welcome { .. })));
            lost_sockets.extend((is_welcome && route.now < restored_at).then_some(route.socket));
            if lost_sockets.contains(&route.socket) { Vec::new() } else { vec![record] }
        }));
        simulation.run_for(seconds(15))?;
        assert_eq!(sum_over_relays(&simulation, |it| it.collect_statistics().unreachable_relay_count), 0, "{phase}");
    }
    Ok(())
}

#[test]
fn a_site_that_returns_is_found_although_the_polled_entry_hangs() -> TestResult {
    for seed in 0..PHASE_COUNT {
        let (mut simulation, client) = start_client(create_topology(6), AccessLink::SATELLITE, seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.run_for(seconds(5))?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.inject_fault(Fault::Crash(connector))?;
        for index in 0..180 {
            simulation
                .add_stream(StreamPlan { start_delay: millis(100) * index, ..StreamPlan::download(client, 0, 10) });
        }
        simulation.run_for(seconds(9) + PHASE_STEP * seed)?;
        let relays = simulation.topology().select_hosts(Role::Relay);
        let entry = relays.iter().filter(|&&it| has_client(&simulation, it)).cycle().nth(seed as usize).unwrap();
        simulation.inject_fault(Fault::Pause(*entry))?;
        simulation.schedule_fault(millis(200), Fault::Recover(connector));
        simulation.run_for(seconds(25))?;
        // These opened at least 0.8 s after the connector's restart.
        assert!(simulation.streams()[110..].iter().all(|stream| stream.is_complete()), "seed {seed}");
    }
    Ok(())
}

/// The simulator fails a node that dials one relay more than 25 times in 10 s.
#[test]
fn a_client_with_many_silent_links_does_not_flood_relays_with_dials() -> TestResult {
    for seed in 0..PHASE_COUNT {
        let mut topology = create_topology(7);
        topology.relay_config.max_circuits_per_identity = 2;
        let (mut simulation, client) = start_client(topology, AccessLink::BROADBAND, seed)?;
        simulation.expectation = Expectation::Safety;
        for isolation_key in 0..4 {
            simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::keystrokes(client, 0, millis(500), 60) });
        }
        (1..5).for_each(|index| simulation.schedule_fault(seconds(4) * index, Fault::ChangeAddress(client)));
        simulation.run_for(seconds(25))?;
        assert!(count_interruptions(&simulation) > 0);
    }
    Ok(())
}

/// The connector sees the old circuit break while the client's `Activate` for a new one is still on its way.
#[test]
fn a_break_during_a_move_is_reported_at_both_ends_or_at_neither() -> TestResult {
    let mut reported_count = 0;
    for phase in 0..4 * PHASE_COUNT {
        let (mut simulation, client) = start_client(create_topology(6), AccessLink::SATELLITE, phase)?;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 60));
        simulation.run_for(seconds(15))?;
        let middle = simulation.get_path(handle).unwrap()[1];
        simulation.inject_fault(Fault::Drain(middle))?;
        simulation.schedule_fault(millis(25) * phase, Fault::Crash(middle));
        simulation.run_for(seconds(8))?;
        let counts: Vec<_> =
            simulation.get_stream(handle).ends().map(|end| count_reports(end, ReportKind::Interrupted)).collect();
        assert_eq!(counts[0], counts[1], "phase {phase}");
        reported_count += counts[0];
    }
    assert!(reported_count > 0);
    Ok(())
}

#[test]
fn a_killed_client_on_a_fast_link_resets_the_service_within_5_seconds() -> TestResult {
    let (mut simulation, client) = start_client(create_strict_topology(6), AccessLink::BROADBAND, 1)?;
    let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 100));
    simulation.schedule_fault(seconds(2), Fault::Crash(client));
    simulation.run_for(seconds(7))?;
    assert_eq!(count_reports(simulation.get_stream(handle).service.as_ref().unwrap(), ReportKind::Reset), 1);
    Ok(())
}

/// Holds the cells that `destination` is sent before `release_at`, as a congested relay would. Frames pass.
fn create_queue_interceptor(destination: HostId, release_at: Instant) -> Interceptor {
    let queues = Rc::new(RefCell::new(BTreeMap::<_, Vec<_>>::new()));
    let held_cells = queues.clone();
    let mut hold_cells = create_cell_interceptor(move |route, _, run| {
        if route.destination != destination || route.now >= release_at {
            return run;
        }
        held_cells.borrow_mut().entry(route.socket).or_default().push(run);
        Vec::new()
    });
    Box::new(move |route, record| {
        let released = if route.now >= release_at { queues.borrow_mut().remove(&route.socket) } else { None };
        released.into_iter().flatten().chain(hold_cells(route, record)).collect()
    })
}

/// The entry link stalls although no relay has failed, and every answer from the connector is seconds late.
#[test]
fn congestion_on_both_circuits_resets_no_stream() -> TestResult {
    for (phase, stall) in (0..PHASE_COUNT).flat_map(|phase| [(phase, millis(2900)), (phase, seconds(20))]) {
        let (mut simulation, client) = start_client(create_topology(6), AccessLink::BROADBAND, phase)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 30));
        simulation.run_for(seconds(6) + PHASE_STEP * phase)?;
        let entry = simulation.get_path(handle).unwrap()[0];
        simulation.inject_fault(Fault::CutPair(entry, client))?;
        simulation.schedule_fault(stall, Fault::Recover(entry));
        simulation.interceptor = Some(create_queue_interceptor(client, simulation.now() + seconds(7)));
        simulation.run_until_closed(seconds(30))?;
        assert!(simulation.get_stream(handle).is_complete(), "phase {phase}");
        assert!(stall < seconds(3) || count_interruptions(&simulation) > 0, "phase {phase}");
    }
    Ok(())
}

mod known_issues {
    /// This stops at the first failing seed. `few_streams_on_a_busy_narrowband_link_wait_5_seconds_for_data` bounds them.
    #[test]
    #[should_panic(expected = "waited for data for more than 5 s")]
    fn streams_on_a_busy_narrowband_link_resume_within_5_seconds() {
        (0..300).try_for_each(super::check_busy_narrowband_failover).unwrap();
    }
}
