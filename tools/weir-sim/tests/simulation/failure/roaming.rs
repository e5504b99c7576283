//! Streams are held for their lease, however slow the client's network is.

use std::time::Duration;

use weir_directory::{AdmissionError, Role};
use weir_proto::wire::{CloseReason, Frame, Item, Reason};
use weir_sim::{
    AccessLink, Degradation, Direction, Expectation, Failure, Fault, HostId, LinkConfig, QueueLimit, Simulation,
    Source, StreamHandle, StreamPlan, TcpAlgorithm, Topology,
};

use crate::{
    endpoints::create_item_interceptor,
    support::{raw_client::RawClient, *},
};

/// For each seed below `seed_count`, opens a stream of keystrokes, calls `inject_faults`, and asserts that the stream
/// completes.
fn assert_stream_survives(
    mut topology: Topology,
    access: AccessLink,
    seed_count: u64,
    inject_faults: impl Fn(&mut Simulation, HostId, StreamHandle) -> TestResult,
) -> TestResult {
    topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
    for seed in 0..seed_count {
        let (mut simulation, client) = start_simulation(topology.clone(), seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(250), 160));
        run_until(&mut simulation, seconds(20), |it| it.get_stream(handle).count_read_bytes() > 100)?;
        simulation.run_for(millis(90 * seed))?;
        inject_faults(&mut simulation, client, handle)?;
        simulation.run_until_closed(seconds(90))?;
        let outcomes: Vec<_> = simulation.get_stream(handle).ends().map(|end| end.outcome).collect();
        assert!(simulation.get_stream(handle).is_complete(), "seed {seed}, {access:?}: {outcomes:?}");
    }
    Ok(())
}

fn create_access_link(rtt_ms: u64) -> AccessLink {
    AccessLink::new(4_000_000, millis(rtt_ms))
}

fn suspend_client(simulation: &mut Simulation, client: HostId, duration: Duration) -> Result<(), Failure> {
    simulation.schedule_fault(duration, Fault::Recover(client));
    simulation.inject_fault(Fault::Pause(client))?;
    simulation.inject_fault(Fault::Cut(client, Direction::Both))
}

#[test]
fn a_stream_survives_a_competing_download_in_a_deep_queue() -> TestResult {
    for relay_count in [3, 8] {
        let access = AccessLink::new(512_000, millis(60));
        assert_stream_survives(create_topology(relay_count), access, 8, |simulation, client, _| {
            simulation.update_port(client, |config| LinkConfig { queue_limit: QueueLimit::Time(seconds(4)), ..config });
            simulation.run_for(seconds(5))?;
            let server = simulation.topology().select_hosts(Role::Connector)[0];
            (0..3).for_each(|_| _ = simulation.start_tcp_flow(server, client, TcpAlgorithm::Cubic));
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn a_stream_without_a_standby_survives_a_sleep() -> TestResult {
    for (relay_count, rtt_ms) in [(3, 600), (8, 600), (8, 1000)] {
        let mut topology = create_topology(relay_count);
        topology.client_config.standby_circuits = false;
        assert_stream_survives(topology, create_access_link(rtt_ms), 16, |simulation, client, _| {
            suspend_client(simulation, client, seconds(8))
        })?;
    }
    Ok(())
}

/// The relays answer the first packet from the NAT's new address with a reset, and keep their old connections.
#[test]
fn a_stream_survives_a_new_nat_address_at_any_rtt() -> TestResult {
    for (relay_count, rtt_ms) in [(3, 800), (12, 20), (12, 800), (12, 1500)] {
        assert_stream_survives(
            create_topology(relay_count),
            create_access_link(rtt_ms),
            6,
            |simulation, client, _| {
                simulation.run_for(seconds(20))?;
                for relay in simulation.topology().select_hosts(Role::Relay) {
                    for (socket, _) in simulation.find_connections(client, relay) {
                        simulation.reset_socket(socket);
                    }
                }
                Ok(())
            },
        )?;
    }
    Ok(())
}

#[test]
fn a_client_reconnects_over_a_path_whose_dials_take_much_longer_than_before() -> TestResult {
    for (relay_count, rtt_ms) in [(3, 2400), (8, 2400), (8, 4000)] {
        assert_stream_survives(create_topology(relay_count), AccessLink::BROADBAND, 3, |simulation, client, _| {
            simulation.inject_fault(Fault::ChangeAddress(client))?;
            simulation.inject_fault(Fault::Degrade(client, Degradation::Delay(millis(rtt_ms))))
        })?;
    }
    Ok(())
}

/// The circuit ends before its entry relay has reported the client's silence.
#[test]
fn a_stream_survives_a_relay_crash_at_the_start_of_a_sleep() -> TestResult {
    for (attached_count, position) in [1, 6].into_iter().flat_map(|count| (0..3).map(move |index| (count, index))) {
        let mut topology = create_topology(4);
        (topology.client_config.standby_circuits, topology.connector_config.relay_count) = (false, attached_count);
        assert_stream_survives(topology, AccessLink::BROADBAND, 3, |simulation, client, handle| {
            simulation.schedule_fault(millis(500), Fault::Crash(simulation.get_path(handle).unwrap()[position]));
            suspend_client(simulation, client, seconds(30))
        })?;
    }
    Ok(())
}

#[test]
fn a_stream_without_a_standby_survives_a_hung_relay_on_a_long_path() -> TestResult {
    for position in 0..3 {
        let mut topology = create_topology(4);
        topology.client_config.standby_circuits = false;
        assert_stream_survives(topology, AccessLink::SATELLITE, 4, |simulation, _, handle| {
            simulation.inject_fault(Fault::Pause(simulation.get_path(handle).unwrap()[position]))
        })?;
    }
    Ok(())
}

#[test]
fn a_stream_on_a_long_path_survives_a_new_address_of_its_connector() -> TestResult {
    assert_stream_survives(create_topology(6), AccessLink::SATELLITE, 6, |simulation, _, handle| {
        simulation.inject_fault(Fault::ChangeAddress(simulation.get_path(handle).unwrap()[3]))
    })
}

/// The connector has survived a relay's crash just before, and its successor attaches before the deadline.
#[test]
fn a_restarted_connector_extends_no_hold() -> TestResult {
    for (seed, access) in (0..6).flat_map(|seed| [(seed, AccessLink::BROADBAND), (seed, AccessLink::SATELLITE)]) {
        let mut topology = create_topology(6);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
        let (mut simulation, client) = start_simulation(topology, seed)?;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(250), 160));
        simulation.run_for(seconds(15))?;
        let [_, _, last_relay, connector] = simulation.get_path(handle).unwrap();
        simulation.inject_fault(Fault::Crash(last_relay))?;
        simulation.run_for(seconds(2 + seed))?;
        simulation.inject_fault(Fault::Crash(connector))?;
        simulation.schedule_fault(seconds(1 + seed), Fault::Recover(connector));
        simulation.run_for(seconds(5))?;
        assert!(simulation.get_stream(handle).client.as_ref().unwrap().outcome.is_some(), "seed {seed}, {access:?}");
    }
    Ok(())
}

/// The client needs up to 8 s to find that its network is back, and then asks a relay.
#[test]
fn a_stream_is_reset_within_13_seconds_of_an_outage_in_which_its_connector_died() -> TestResult {
    for seed in (0..46).chain([300]) {
        let (mut simulation, client) = start_simulation(create_topology(8), seed)?;
        simulation.expectation = Expectation::Safety;
        let interval = [millis(250), seconds(100)][seed as usize % 2];
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, interval, 400));
        simulation.run_for(seconds(5))?;
        simulation.schedule_fault(seconds(5), Fault::Crash(simulation.get_path(handle).unwrap()[3]));
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
        simulation.run_for(seconds(8 + seed))?;
        simulation.inject_fault(Fault::Recover(client))?;
        simulation.run_for(seconds(13))?;
        assert!(simulation.get_stream(handle).client.as_ref().unwrap().outcome.is_some(), "seed {seed}: no reset");
    }
    Ok(())
}

#[test]
fn a_connector_that_was_suspended_does_not_hold_streams_that_its_client_has_reset() -> TestResult {
    for (pause_ms, access) in [3000, 4200, 4600, 8000, 30_000]
        .into_iter()
        .flat_map(|it| [(it, AccessLink::BROADBAND), (it, AccessLink::SATELLITE)])
    {
        let mut topology = create_topology(6);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
        let (mut simulation, client) = start_simulation(topology, pause_ms)?;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(250), 400));
        simulation.run_for(seconds(15))?;
        let connector = simulation.get_path(handle).unwrap()[3];
        simulation.inject_fault(Fault::Pause(connector))?;
        simulation.schedule_fault(millis(pause_ms), Fault::Recover(connector));
        simulation.run_for(millis(pause_ms) + seconds(5))?;
        let is_closed: Vec<_> = simulation.get_stream(handle).ends().map(|end| end.outcome.is_some()).collect();
        assert_eq!(is_closed[0], is_closed[1], "{pause_ms} ms, {access:?}");
        let sessions = simulation.get_client(client).unwrap().create_snapshot(simulation.now()).sessions;
        assert_eq!(sessions.is_empty(), is_closed[0], "the status lists a session whose streams are reset");
    }
    Ok(())
}

#[test]
fn a_connector_redials_as_soon_after_losing_many_links_to_a_relay_as_after_losing_one() -> TestResult {
    let mut topology = create_topology(6);
    topology.relay_config.worker_count = 8;
    assert_stream_survives(topology, AccessLink::BROADBAND, 6, |simulation, _, handle| {
        simulation.inject_fault(Fault::ChangeAddress(simulation.get_path(handle).unwrap()[3]))
    })
}

/// A full site link does this: every relay keeps working, but each loses a link to the connector now and then.
#[test]
fn a_stream_survives_the_loss_of_a_link_from_its_connector_to_every_relay() -> TestResult {
    let mut topology = create_topology(6);
    (topology.relay_config.worker_count, topology.client_config.standby_circuits) = (4, false);
    assert_stream_survives(topology, AccessLink::BROADBAND, 4, |simulation, client, handle| {
        let [.., last_relay, connector] = simulation.get_path(handle).unwrap();
        suspend_client(simulation, client, seconds(8))?;
        for relay in simulation.topology().select_hosts(Role::Relay) {
            let lost_count = if relay == last_relay { usize::MAX } else { 1 };
            for (socket, _) in simulation.find_connections(connector, relay).into_iter().take(lost_count) {
                simulation.reset_socket(socket);
            }
        }
        Ok(())
    })
}

/// After a forced retirement, relays refuse both endpoints until a distant controller has renewed their credentials.
#[test]
fn a_stream_survives_while_both_endpoints_renew_retired_credentials() -> TestResult {
    assert_stream_survives(create_topology(6), create_access_link(300), 4, |simulation, client, handle| {
        let (connector, retired_at) = (simulation.get_path(handle).unwrap()[3], simulation.now());
        simulation.interceptor = Some(Box::new(move |route, record| {
            let is_refused = [(connector, seconds(5)), (client, seconds(12))]
                .iter()
                .any(|&(host, duration)| route.destination == host && route.now < retired_at + duration);
            let refusal = Frame::Close(CloseReason::Refused(AdmissionError::RetiredKey));
            vec![if is_refused { refusal.encode_record() } else { record }]
        }));
        Ok(())
    })
}

/// Fails the connector just after its relay, whose status still lists it. Returns the seeds without a reset in 5 s.
fn list_late_connector_resets(
    create_topology: fn(usize) -> weir_sim::Topology,
    create_fault: fn(weir_sim::HostId) -> Fault,
) -> Vec<u64> {
    let is_late = |&seed: &u64| {
        let (mut simulation, client) = start_simulation(create_topology(6), seed).unwrap();
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(250), 160));
        simulation.run_for(seconds(5)).unwrap();
        let [_, _, last_relay, connector] = simulation.get_path(handle).unwrap();
        simulation.inject_fault(Fault::Crash(last_relay)).unwrap();
        simulation.run_for(millis(200 * seed)).unwrap();
        simulation.inject_fault(create_fault(connector)).unwrap();
        simulation.run_for(seconds(5)).unwrap();
        simulation.get_stream(handle).client.as_ref().unwrap().outcome.is_none()
    };
    (0..8).filter(is_late).collect()
}

#[test]
fn a_connector_that_dies_just_after_its_relay_resets_streams_within_a_lease_of_5_seconds() {
    for create_fault in [Fault::Crash, Fault::Pause] {
        assert_eq!(list_late_connector_resets(create_strict_topology, create_fault), [0; 0]);
    }
}

#[test]
fn a_connector_that_crashes_just_after_its_relay_resets_streams_within_5_seconds() {
    assert_eq!(list_late_connector_resets(create_topology, Fault::Crash), [0; 0]);
}

#[test]
fn a_service_is_reset_within_5_seconds_if_its_client_is_lost_with_the_entry_relays() -> TestResult {
    for (seed, create_fault) in (0..6).flat_map(|seed| [(seed, Fault::Crash as fn(_) -> _), (seed, Fault::Pause)]) {
        let (mut simulation, client) = start_simulation(create_strict_topology(6), seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 400));
        simulation.run_for(seconds(5) + millis(90 * seed))?;
        let entries = [0, 1].map(|index| simulation.get_subflow_path(handle, index).unwrap()[0]);
        entries.into_iter().chain([client]).try_for_each(|host| simulation.inject_fault(create_fault(host)))?;
        simulation.run_for(seconds(5))?;
        assert!(simulation.get_stream(handle).service.as_ref().unwrap().outcome.is_some(), "seed {seed}");
    }
    Ok(())
}

/// Among four relays, or without a standby, one relay is part of all the session's circuits.
#[test]
fn a_stream_survives_a_relay_that_hangs_around_the_start_of_a_sleep() -> TestResult {
    let mut failures = Vec::new();
    for (relay_count, has_standby, interval) in
        [(6, false, seconds(30)), (4, true, seconds(30)), (4, true, seconds(3)), (4, true, millis(200))]
    {
        for seed in 0..36 {
            let mut topology = create_topology(relay_count);
            topology.client_config.standby_circuits = has_standby;
            let (mut simulation, client) = start_simulation(topology, seed)?;
            simulation.expectation = Expectation::Safety;
            let write_count = 1 + 30_000 / interval.as_millis() as u64;
            let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, interval, write_count));
            simulation.run_for(seconds(8))?;
            let relay = simulation.get_path(handle).unwrap()[seed as usize % 3];
            simulation.schedule_fault(millis(140 * seed), Fault::Pause(relay));
            simulation.run_for(seconds(2))?;
            suspend_client(&mut simulation, client, seconds(15))?;
            simulation.run_until_closed(seconds(60))?;
            failures.extend((!simulation.get_stream(handle).is_complete()).then_some((relay_count, interval, seed)));
        }
    }
    assert_eq!(failures, []);
    Ok(())
}

#[test]
fn the_far_end_is_reset_within_5_seconds_of_a_partition_that_leaves_an_endpoint_two_relays() -> TestResult {
    let mut failures = Vec::new();
    for (position, interval) in [(0, millis(200)), (0, seconds(30)), (2, millis(200))] {
        for seed in 0..60 {
            let mut topology = create_strict_topology(6);
            topology.relay_config.worker_count = 1 + seed as u8 % 2;
            topology.set_access_link(topology.select_hosts(Role::Client)[0], create_access_link(40));
            let (mut simulation, client) = start_simulation(topology, seed)?;
            simulation.expectation = Expectation::Safety;
            let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, interval, 400));
            simulation.run_for(seconds(7) + millis(37 * seed))?;
            let paths = [0, 1].map(|index| simulation.get_subflow_path(handle, index).unwrap());
            let endpoints = if position == 0 { [client, paths[0][3]] } else { [paths[0][3], client] };
            let group = [endpoints[0], paths[0][position], paths[1][position]];
            let others = simulation.topology().select_hosts(Role::Relay).into_iter().chain([endpoints[1]]);
            for (inner, outer) in others.filter(|it| !group.contains(it)).flat_map(|it| group.map(|host| (host, it))) {
                simulation.inject_fault(Fault::CutPair(inner, outer))?;
                simulation.inject_fault(Fault::CutPair(outer, inner))?;
            }
            simulation.run_for(seconds(5))?;
            let is_reset = simulation.get_stream(handle).ends().any(|end| end.host == endpoints[1] && end.is_closed());
            failures.extend((!is_reset).then_some((position, interval, seed)));
        }
    }
    assert_eq!(failures, []);
    Ok(())
}

#[test]
fn a_stream_on_a_long_path_survives_an_outage_of_nearly_the_roaming_timeout() -> TestResult {
    let mut failures = Vec::new();
    for seed in 0..60 {
        let mut topology = create_topology(3 + seed as usize % 6);
        // The outage is up to 60 s, and the new dial and build take up to 9 s.
        topology.connector_config.roaming_timeout = Some(seconds(70));
        topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::SATELLITE);
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 90));
        simulation.run_for(seconds(12) + millis(170 * seed))?;
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
        simulation.run_for(seconds(57) + millis(50 * seed))?;
        simulation.inject_fault(Fault::ChangeAddress(client))?;
        simulation.inject_fault(Fault::Recover(client))?;
        simulation.run_until_closed(seconds(60))?;
        failures.extend((!simulation.get_stream(handle).is_complete()).then_some(seed));
    }
    assert!(failures.is_empty(), "{failures:?}");
    Ok(())
}

/// Builds that stall at the hung relay also put the healthy ones under suspicion.
#[test]
fn a_stream_resumes_on_the_last_three_relays_after_successive_failures() -> TestResult {
    let mut failures = Vec::new();
    for seed in 0..135 {
        let (mut simulation, client) = start_simulation(create_topology(5), seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 400));
        simulation.run_for(seconds(1))?;
        let select_relay = |it: &Simulation, divisor: usize| it.get_path(handle).unwrap()[seed as usize / divisor % 3];
        for (divisor, duration) in [(1, millis(3500)), (1, millis(4200))] {
            let relay = select_relay(&simulation, divisor);
            simulation.inject_fault(Fault::Pause(relay))?;
            simulation.schedule_fault(duration, Fault::Recover(relay));
            simulation.run_for(millis(800))?;
        }
        simulation.run_for(seconds(4))?;
        run_until(&mut simulation, seconds(10), |it| it.get_path(handle).is_some())?;
        simulation.inject_fault(Fault::Crash(select_relay(&simulation, 3)))?;
        simulation.run_for(millis(1600))?;
        run_until(&mut simulation, seconds(3), |it| it.get_path(handle).is_some())?;
        simulation.inject_fault(Fault::Pause(select_relay(&simulation, 9)))?;
        simulation.run_for(millis(4500))?;
        let read_bytes = simulation.get_stream(handle).count_read_bytes();
        simulation.run_for(millis(500))?;
        failures.extend((simulation.get_stream(handle).count_read_bytes() == read_bytes).then_some(seed));
    }
    assert!(failures.is_empty(), "{failures:?}");
    Ok(())
}

/// Returns the hosts at `position` of the preferred and of the standby path.
fn get_hop_pair(simulation: &Simulation, handle: StreamHandle, position: usize) -> [HostId; 2] {
    [0, 1].map(|index| simulation.get_subflow_path(handle, index).unwrap()[position])
}

/// The connector is attached to few of the relays, and the one that returns may be the second to be reported.
#[test]
fn a_stream_survives_a_sleep_if_one_of_two_failed_relays_returns() -> TestResult {
    for (position, returning_index) in (0..3).flat_map(|position| [(position, 0), (position, 1)]) {
        for create_fault in [Fault::Pause, Fault::Crash] {
            assert_stream_survives(create_topology(16), AccessLink::BROADBAND, 3, |simulation, client, handle| {
                simulation.run_for(seconds(5))?;
                let relays = get_hop_pair(simulation, handle, position);
                relays.into_iter().try_for_each(|relay| simulation.inject_fault(create_fault(relay)))?;
                simulation.schedule_fault(millis(3200), Fault::Recover(relays[returning_index]));
                suspend_client(simulation, client, seconds(15))
            })?;
        }
    }
    Ok(())
}

#[test]
fn a_stream_survives_a_new_address_just_before_its_entries_lose_a_link() -> TestResult {
    let mut failures = Vec::new();
    for seed in 0..30 {
        let mut topology = create_topology(4);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], create_access_link(300));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(30), 3));
        simulation.run_for(seconds(20) + millis(170 * seed))?;
        let delay = millis(1000 + 10 * seed);
        for [entry, middle, ..] in [0, 1].map(|index| simulation.get_subflow_path(handle, index).unwrap()) {
            simulation.schedule_fault(delay, Fault::CutPair(entry, middle));
            simulation.schedule_fault(delay + seconds(3), Fault::Recover(entry));
        }
        simulation.inject_fault(Fault::ChangeAddress(client))?;
        simulation.run_until_closed(seconds(90))?;
        failures.extend((!simulation.get_stream(handle).is_complete()).then_some(seed));
    }
    assert!(failures.is_empty(), "{failures:?}");
    Ok(())
}

/// Among three relays, the report of a lost link rules out a path unless the client knows of its own outage.
#[test]
fn a_stream_survives_an_outage_that_ends_just_before_a_stale_dial_is_replaced() -> TestResult {
    assert_stream_survives(create_topology(3), create_access_link(20), 40, |simulation, client, handle| {
        simulation.run_for(seconds(15))?;
        let [entry, middle, ..] = simulation.get_path(handle).unwrap();
        simulation.schedule_fault(millis(1800), Fault::CutPair(entry, middle));
        simulation.schedule_fault(millis(4800), Fault::Recover(entry));
        simulation.schedule_fault(seconds(4), Fault::Recover(client));
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
        simulation.inject_fault(Fault::ChangeAddress(client))
    })
}

#[test]
fn a_connector_link_that_was_lost_before_an_outage_resets_no_stream() -> TestResult {
    assert_stream_survives(create_topology(12), create_access_link(700), 12, |simulation, _, handle| {
        simulation.run_for(seconds(15))?;
        let [.., last_relay, connector] = simulation.get_subflow_path(handle, 1).unwrap();
        let entries = get_hop_pair(simulation, handle, 0);
        simulation.inject_fault(Fault::CutPair(last_relay, connector))?;
        simulation.run_for(millis(4200))?;
        entries.into_iter().try_for_each(|entry| simulation.inject_fault(Fault::Pause(entry)))
    })
}

#[test]
fn a_circuit_on_a_link_that_its_client_closes_as_idle_ends_as_finished() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    let connector = simulation.topology().select_hosts(Role::Connector)[0];
    let mut raw_client = RawClient::connect_as_host(&mut simulation, client);
    raw_client.build_full_circuit(&mut simulation).unwrap();
    let (sender, reasons) = std::sync::mpsc::channel();
    simulation.interceptor = Some(create_item_interceptor(move |route, item| {
        if let (Item::Frame(Frame::Destroy { teardown, .. }), true) = (item, route.destination == connector) {
            sender.send(teardown.reason).unwrap();
        }
        None
    }));
    raw_client.send_frame(&mut simulation, &Frame::Close(CloseReason::Idle));
    simulation.run_for(seconds(1))?;
    assert_eq!(reasons.try_iter().collect::<Vec<_>>(), [Reason::Finished]);
    Ok(())
}

/// Even relays are in the region of the client.
fn create_two_regions(relay_count: usize) -> Topology {
    let mut topology = Topology::default();
    topology.inter_region_rtt = millis(20);
    (0..relay_count).for_each(|index| _ = topology.add_relay(index % 2));
    topology.add_connector(1, 0);
    topology.add_client(0, AccessLink::BROADBAND);
    topology
}

/// Returns when the client's network is back, with a new address.
fn run_outage(simulation: &mut Simulation, client: HostId) -> TestResult {
    simulation.inject_fault(Fault::ChangeAddress(client))?;
    simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
    simulation.run_for(seconds(4) + simulation.get_elapsed())?;
    simulation.inject_fault(Fault::Recover(client))
}

fn wait_for_data(simulation: &mut Simulation, handle: StreamHandle, timeout: Duration) -> TestResult {
    let byte_count = simulation.get_stream(handle).count_read_bytes();
    run_until(simulation, timeout, |it| it.get_stream(handle).count_read_bytes() > byte_count)
}

/// A dial that has waited out the outage must not count as an overload, which defers the standby and further dials.
#[test]
fn a_stream_survives_a_region_that_hangs_just_after_an_outage() -> TestResult {
    assert_resumption_after_outage_and_region_failure(12)
}

/// Every path that avoids the hung region shares a relay with the session's late circuits.
#[test]
fn data_resumes_within_5_seconds_if_half_of_8_relays_hang_just_after_an_outage() -> TestResult {
    assert_resumption_after_outage_and_region_failure(8)
}

fn assert_resumption_after_outage_and_region_failure(relay_count: usize) -> TestResult {
    assert_stream_survives(
        create_two_regions(relay_count),
        create_access_link(100),
        40,
        |simulation, client, handle| {
            run_outage(simulation, client)?;
            wait_for_data(simulation, handle, seconds(8))?;
            simulation.run_for(seconds(1))?;
            let relays = simulation.topology().select_hosts(Role::Relay);
            relays.into_iter().step_by(2).try_for_each(|relay| simulation.inject_fault(Fault::Pause(relay)))?;
            simulation.run_for(seconds(1))?;
            wait_for_data(simulation, handle, seconds(4))
        },
    )
}

#[test]
fn a_stream_resumes_within_5_seconds_of_an_address_change_during_its_rebuild() -> TestResult {
    assert_stream_survives(create_two_regions(12), create_access_link(100), 40, |simulation, client, handle| {
        run_outage(simulation, client)?;
        run_until(simulation, seconds(8), |it| it.get_client(client).unwrap().is_online())?;
        simulation.run_for(millis(280))?;
        simulation.inject_fault(Fault::ChangeAddress(client))?;
        wait_for_data(simulation, handle, seconds(5))
    })
}

/// To the client this looks like a restart of all relays, after which it spaces its dials.
#[test]
fn a_stream_survives_a_proxy_that_closes_its_tunnels_beside_dead_relays() -> TestResult {
    for (rtt_ms, dead_count) in [(250, 1), (40, 2), (250, 2)] {
        assert_stream_survives(create_topology(6), create_access_link(rtt_ms), 16, |simulation, client, _| {
            let relays = simulation.topology().select_hosts(Role::Relay);
            relays[..dead_count].iter().try_for_each(|&it| simulation.inject_fault(Fault::Cut(it, Direction::Both)))?;
            simulation.run_for(seconds(28))?;
            for relay in relays {
                let sockets = [simulation.find_connections(client, relay), simulation.find_connections(relay, client)];
                sockets.concat().into_iter().for_each(|(it, _)| simulation.reset_socket(it));
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// A further dial to a relay of the old address is no sign of a further outage.
#[test]
fn a_connector_that_dies_just_after_a_resumption_resets_within_5_seconds() -> TestResult {
    for seed in 0..40 {
        let mut topology = create_two_regions(12);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], create_access_link(100));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(250), 160));
        simulation.run_for(seconds(4) + millis(90 * seed))?;
        run_outage(&mut simulation, client)?;
        wait_for_data(&mut simulation, handle, seconds(8))?;
        simulation.inject_fault(Fault::Crash(simulation.get_path(handle).unwrap()[3]))?;
        simulation.run_for(seconds(5))?;
        assert!(simulation.get_stream(handle).client.as_ref().unwrap().outcome.is_some(), "seed {seed}: no reset");
    }
    Ok(())
}

#[test]
fn a_stream_survives_a_region_that_hangs_beside_a_dead_one() -> TestResult {
    let mut topology = Topology::default();
    topology.inter_region_rtt = millis(20);
    topology.set_region_rtt(0, 2, millis(40));
    (0..15).for_each(|index| _ = topology.add_relay(index / 5));
    topology.add_connector(2, 0);
    topology.add_client(0, AccessLink::BROADBAND);
    topology.client_config.standby_circuits = false;
    assert_stream_survives(topology, create_access_link(100), 60, |simulation, _, _| {
        let relays = simulation.topology().select_hosts(Role::Relay);
        relays[5..10].iter().try_for_each(|&relay| simulation.inject_fault(Fault::Cut(relay, Direction::Both)))?;
        simulation.run_for(seconds(28))?;
        relays[..5].iter().try_for_each(|&relay| simulation.inject_fault(Fault::Pause(relay)))
    })
}

#[test]
fn a_stream_survives_a_region_that_hangs_beside_dead_relays_of_the_other() -> TestResult {
    assert_stream_survives(create_two_regions(14), create_access_link(80), 200, |simulation, _, _| {
        let relays = simulation.topology().select_hosts(Role::Relay);
        [1, 3].iter().try_for_each(|&index| simulation.inject_fault(Fault::Cut(relays[index], Direction::Both)))?;
        simulation.run_for(seconds(15))?;
        relays.into_iter().step_by(2).try_for_each(|relay| simulation.inject_fault(Fault::Pause(relay)))
    })
}

/// Seven refusals take longer than the longest backoff of a relay.
#[test]
fn a_client_on_a_long_path_leaves_a_region_that_refuses_dials() -> TestResult {
    let mut topology = create_two_regions(14);
    topology.inter_region_rtt = millis(70);
    topology.client_config.standby_circuits = false;
    assert_stream_survives(topology, create_access_link(300), 10, |simulation, _, handle| {
        let relays = simulation.topology().select_hosts(Role::Relay);
        relays.into_iter().step_by(2).try_for_each(|relay| simulation.inject_fault(Fault::Crash(relay)))?;
        simulation.run_for(seconds(1))?;
        wait_for_data(simulation, handle, seconds(4))
    })
}

#[test]
fn a_stream_survives_the_loss_of_the_route_to_all_regions_but_the_farthest() -> TestResult {
    let mut topology = Topology::default();
    let relays: Vec<_> = (0..24).map(|index| topology.add_relay(index / 3)).collect();
    (1..8).for_each(|region| topology.set_region_rtt(0, region, millis(20 * region as u64)));
    topology.add_connector(7, 0);
    topology.client_config.standby_circuits = false;
    topology.add_client(0, AccessLink::BROADBAND);
    assert_stream_survives(topology, create_access_link(20), 5, |simulation, client, handle| {
        // The outage defeats the first dial to each region.
        run_outage(simulation, client)?;
        relays[..21].iter().try_for_each(|&relay| simulation.inject_fault(Fault::CutPair(client, relay)))?;
        wait_for_data(simulation, handle, seconds(15))
    })
}

/// The links of the previous address expire about 2 s after the network's return.
#[test]
fn a_link_that_expires_after_an_outage_cancels_no_build() -> TestResult {
    for seed in 0..20 {
        let mut topology = create_topology(4);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], create_access_link(300));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 90));
        simulation.run_for(seconds(8) + millis(170 * seed))?;
        simulation.inject_fault(Fault::ChangeAddress(client))?;
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
        simulation.run_for(seconds(59) + millis(50 * seed))?;
        simulation.inject_fault(Fault::Recover(client))?;
        run_until(&mut simulation, seconds(8), |it| it.get_client(client).unwrap().is_online())?;
        wait_for_data(&mut simulation, handle, millis(1800))?;
    }
    Ok(())
}

#[test]
fn a_stream_survives_the_loss_of_both_entries_at_the_start_of_a_sleep() {
    for seed in 0..6 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed).unwrap();
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 400));
        simulation.run_for(seconds(5)).unwrap();
        let entries = [0, 1].map(|index| simulation.get_subflow_path(handle, index).unwrap()[0]);
        entries.into_iter().chain([client]).for_each(|host| simulation.inject_fault(Fault::Pause(host)).unwrap());
        simulation.schedule_fault(seconds(15), Fault::Recover(client));
        simulation.run_until_closed(seconds(90)).unwrap();
        assert!(simulation.get_stream(handle).is_complete(), "seed {seed}: the stream was lost");
    }
}

#[test]
fn a_service_is_reset_within_5_seconds_if_its_client_dies_without_a_circuit() {
    for seed in 0..6 {
        let mut topology = create_strict_topology(6);
        topology.client_config.standby_circuits = false;
        let (mut simulation, client) = start_simulation(topology, seed).unwrap();
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 400));
        simulation.run_for(seconds(5)).unwrap();
        let entry = simulation.get_path(handle).unwrap()[0];
        [entry, client].into_iter().for_each(|host| simulation.inject_fault(Fault::Crash(host)).unwrap());
        simulation.run_for(seconds(5)).unwrap();
        let outcome = simulation.get_stream(handle).service.as_ref().unwrap().outcome;
        assert!(outcome.is_some(), "seed {seed}: the service's connection is open");
    }
}

/// Each link that carries data goes silent, and each new dial succeeds. One session's data stalls the others'
/// builds.
#[test]
fn transfers_among_three_relays_survive_12_seconds_without_large_packets() {
    let mut lost_seeds = Vec::new();
    for seed in 0..30 {
        let (mut simulation, client) = start_simulation(create_topology(3), seed).unwrap();
        simulation.expectation = Expectation::Safety;
        let source = weir_sim::Source::Periodic { size: 4000, interval: millis(250), count: 80 };
        let plan = StreamPlan::new(client, 0, source, source);
        let handles =
            [0, 1, 2].map(|isolation_key| simulation.add_stream(StreamPlan { isolation_key, ..plan.clone() }));
        simulation.run_for(seconds(5) + millis(37 * seed)).unwrap();
        let relay = simulation.get_path(handles[0]).unwrap()[seed as usize % 3];
        simulation.inject_fault(Fault::Degrade(relay, weir_sim::Degradation::LargePacketLoss)).unwrap();
        simulation.schedule_fault(seconds(12), Fault::Recover(relay));
        simulation.run_until_closed(seconds(90)).unwrap();
        lost_seeds.extend((!simulation.streams().iter().all(|stream| stream.is_complete())).then_some(seed));
    }
    assert!(lost_seeds.is_empty(), "streams were lost on seeds {lost_seeds:?}");
}

#[test]
fn a_stream_survives_a_proxy_restart_while_an_unused_region_hangs() {
    let mut topology = Topology::default();
    topology.inter_region_rtt = millis(20);
    topology.set_region_rtt(0, 2, millis(40));
    let relays: Vec<_> = (0..15).map(|index| topology.add_relay(index / 5)).collect();
    topology.add_connector(2, 0);
    topology.add_client(0, AccessLink::BROADBAND);
    assert_stream_survives(topology, create_access_link(60), 60, |simulation, client, _| {
        relays[5..10].iter().try_for_each(|&relay| simulation.inject_fault(Fault::Pause(relay)))?;
        simulation.run_for(seconds(28))?;
        simulation.inject_fault(Fault::StopProxy(client))?;
        simulation.schedule_fault(millis(1800), Fault::Recover(client));
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_stream_survives_a_region_that_crashes_beside_dead_relays_of_the_other() {
    let mut topology = create_two_regions(14);
    topology.client_config.standby_circuits = false;
    assert_stream_survives(topology, create_access_link(100), 100, |simulation, _, _| {
        let relays = simulation.topology().select_hosts(Role::Relay);
        [1, 3, 5].iter().try_for_each(|&it| simulation.inject_fault(Fault::Cut(relays[it], Direction::Both)))?;
        simulation.run_for(seconds(15))?;
        relays.into_iter().step_by(2).try_for_each(|relay| simulation.inject_fault(Fault::Crash(relay)))
    })
    .unwrap();
}

#[test]
fn a_client_that_reaches_only_one_region_survives_the_hang_of_its_entries() {
    let mut topology = Topology::default();
    let relays: Vec<_> = (0..25).map(|index| topology.add_relay(index / 5)).collect();
    topology.add_connector(0, 0);
    topology.add_client(0, AccessLink::BROADBAND);
    assert_stream_survives(topology, create_access_link(60), 20, |simulation, client, _| {
        relays[5..].iter().try_for_each(|&relay| simulation.inject_fault(Fault::CutPair(client, relay)))?;
        simulation.run_for(seconds(15))?;
        let mut entries = relays[..5].to_vec();
        entries.retain(|&relay| !simulation.find_connections(client, relay).is_empty());
        entries.into_iter().take(2).try_for_each(|relay| simulation.inject_fault(Fault::Pause(relay)))
    })
    .unwrap();
}

#[test]
fn keystrokes_pass_the_small_writes_that_queued_during_an_outage() {
    let (feed, empty) = (Source::Periodic { size: 200, interval: millis(50), count: 1400 }, Source::Bytes(0));
    for seed in 0..12 {
        for (request, reply) in [(empty, feed), (feed, empty)] {
            let mut topology = create_topology(6);
            topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(1_000_000, millis(80)));
            let (mut simulation, client) = start_simulation(topology, seed).unwrap();
            (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
            (0..8).for_each(|_| _ = simulation.add_stream(StreamPlan::new(client, 0, request, reply)));
            let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(2), 40));
            simulation.run_for(seconds(4)).unwrap();
            simulation.inject_fault(Fault::ChangeAddress(client)).unwrap();
            simulation.inject_fault(Fault::Cut(client, Direction::Both)).unwrap();
            simulation.run_for(seconds(45)).unwrap();
            simulation.inject_fault(Fault::Recover(client)).unwrap();
            run_until(&mut simulation, seconds(8), |it| it.get_client(client).unwrap().is_online()).unwrap();
            let sent_count = simulation.get_elapsed().as_secs() / 2;
            run_until(&mut simulation, seconds(5), |it| it.get_stream(keystrokes).latency_micros.len() >= sent_count)
                .unwrap();
        }
    }
}

/// The stream's 4,000 bytes per second are about an equal share, so its backlog must pass the downloads.
#[test]
fn a_stream_of_small_writes_beside_downloads_clears_its_backlog_after_an_outage() -> TestResult {
    (0..4).try_for_each(|seed| {
        let mut topology = create_topology(6);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(500_000, millis(80)));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        let source = Source::Periodic { size: 200, interval: millis(50), count: 2000 };
        let handle = simulation.add_stream(StreamPlan::new(client, 0, Source::Bytes(0), source));
        simulation.run_for(seconds(2))?;
        (0..12).for_each(|_| _ = simulation.add_stream(StreamPlan::download(client, 0, 10 << 20)));
        simulation.run_for(seconds(10))?;
        run_outage(&mut simulation, client)?;
        simulation.run_for(seconds(15))?;
        let written_bytes = 4000 * simulation.get_elapsed().as_secs();
        let backlog_bytes = written_bytes.saturating_sub(simulation.get_stream(handle).count_read_bytes());
        assert!(backlog_bytes < 12_000, "seed {seed}: backlog_bytes is {backlog_bytes}");
        Ok(())
    })
}
