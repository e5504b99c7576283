//! A connector's upgrade keeps its streams, whatever state they are in.

use std::time::Duration;

use weir_directory::{AdmissionError, Role};
use weir_proto::{
    endpoint::{
        ReportKind,
        snapshot::{PhaseSnapshot, Snapshot, StateSnapshot},
    },
    relay::Relay,
    wire::{Outcome, Reason},
};
use weir_sim::{
    Application, Direction, Expectation, FIRST_UPGRADE_SEED, Fault, HostId, Simulation, Source, StallPattern,
    StreamPlan, explore_seeds,
};

use crate::support::*;

const ATTACH_TIME: Duration = millis(100);

fn get_connector(simulation: &Simulation) -> HostId {
    simulation.topology().select_hosts(Role::Connector)[0]
}

fn upgrade_connector(simulation: &mut Simulation, connector: HostId) -> TestResult {
    simulation.inject_fault(Fault::StartSuccessor(connector))?;
    simulation.run_for(ATTACH_TIME)?;
    simulation.inject_fault(Fault::HandOver(connector))
}

/// Adds keystrokes, transfers, half-closed and stalled streams, a slow accept, and opens that cross the upgrades.
fn add_mixed_streams(simulation: &mut Simulation, client: HostId) {
    let stall = |source: Source| Application { stall: Duration::ZERO..seconds(6), ..source.into() };
    let (download, upload) = (StreamPlan::download(client, 0, 3 << 20), StreamPlan::upload(client, 0, 1 << 20));
    let echo = StreamPlan::keystrokes(client, 0, millis(20), 300);
    let plans = [
        StreamPlan { client: stall(Source::Bytes(0)), ..download.clone() },
        StreamPlan { service: stall(Source::Bytes(0)), ..upload.clone() },
        StreamPlan { accept_delay: millis(1500), is_optimistic: true, isolation_key: 1, ..echo.clone() },
        download,
        upload,
        echo,
    ];
    plans.into_iter().for_each(|plan| _ = simulation.add_stream(plan));
    for index in 0..40 {
        let plan = StreamPlan::new(client, 0, Source::Bytes(300), Source::Bytes(5000));
        let (start_delay, isolation_key) = (millis(70 * index), index % 4);
        simulation.add_stream(StreamPlan { start_delay, isolation_key, is_optimistic: index % 2 == 0, ..plan });
    }
}

#[test]
fn every_stream_completes_through_two_upgrades_with_and_without_a_replica() -> TestResult {
    for seed in 0..12 {
        let mut topology = create_strict_topology(3 + seed as usize % 4);
        topology.connector_config.worker_count = 1 + seed as u8 % 3;
        topology.has_controller = seed % 3 > 0;
        if seed % 2 == 1 {
            topology.add_connector(0, 0);
        }
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.run_for(seconds(6))?;
        add_mixed_streams(&mut simulation, client);
        for _ in 0..2 {
            simulation.run_for(millis(150 + 67 * seed))?;
            for connector in simulation.topology().select_hosts(Role::Connector) {
                upgrade_connector(&mut simulation, connector)?;
            }
        }
        simulation.run_until_idle(seconds(60))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "seed {seed}");
    }
    Ok(())
}

/// The predecessor's `Close` may never arrive, since it follows the data that its sockets hold.
#[test]
fn keystrokes_pause_for_one_build_and_each_end_reports_one_break() -> TestResult {
    for (is_close_lost, worker_count) in [(false, 1), (true, 1), (true, 3)] {
        let mut topology = create_topology(6);
        (topology.relay_config.worker_count, topology.connector_config.worker_count) = (worker_count, worker_count);
        let (mut simulation, client) = start_simulation(topology, 1)?;
        let (handle, connector) =
            (simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(20), 400)), get_connector(&simulation));
        simulation.run_for(seconds(4))?;
        simulation.reset_latencies(handle);
        let relays = simulation.topology().select_hosts(Role::Relay).into_iter().filter(|_| is_close_lost);
        let connections: Vec<_> = relays.flat_map(|relay| simulation.find_connections(connector, relay)).collect();
        simulation.inject_fault(Fault::StartSuccessor(connector))?;
        simulation.run_for(ATTACH_TIME)?;
        connections.into_iter().for_each(|(socket, _)| simulation.black_hole_connection(socket));
        simulation.inject_fault(Fault::HandOver(connector))?;
        simulation.run_until_idle(seconds(30))?;
        let stream = simulation.get_stream(handle);
        let (median, longest) = (stream.latency_micros.value_at_quantile(0.5), stream.latency_micros.max());
        assert!(longest < 8 * median, "a keystroke took {longest} us, and the median {median} us");
        for end in stream.client.iter().chain(&stream.service) {
            let causes =
                end.select_reports(ReportKind::Interrupted).map(|(_, report)| report.cause.clone().unwrap().reason);
            assert_eq!(Vec::from_iter(causes), [Reason::ConnectorRestarting]);
        }
    }
    Ok(())
}

/// The predecessor's exit resets a connection that has unread input, which discards its `Close`.
#[test]
fn a_reset_that_precedes_the_announcement_is_reported_as_a_restart() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
    let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(20), 400));
    simulation.run_for(seconds(4))?;
    let (connector, relays) = (get_connector(&simulation), simulation.topology().select_hosts(Role::Relay));
    let connections: Vec<_> = relays.into_iter().flat_map(|it| simulation.find_connections(it, connector)).collect();
    simulation.inject_fault(Fault::StartSuccessor(connector))?;
    simulation.run_for(ATTACH_TIME)?;
    connections.into_iter().for_each(|(socket, _)| simulation.reset_socket(socket));
    simulation.inject_fault(Fault::HandOver(connector))?;
    simulation.run_until_idle(seconds(30))?;
    for end in simulation.get_stream(handle).ends() {
        let causes =
            end.select_reports(ReportKind::Interrupted).map(|(_, report)| report.cause.clone().unwrap().reason);
        assert_eq!(Vec::from_iter(causes), [Reason::ConnectorRestarting]);
    }
    Ok(())
}

#[test]
fn idle_sessions_rebuild_over_two_seconds_unless_they_are_used_or_have_a_short_lease() -> TestResult {
    for (topology, is_spread) in [(create_topology(6), true), (create_strict_topology(6), false)] {
        let (mut simulation, client) = start_simulation(topology, 1)?;
        let connector = get_connector(&simulation);
        simulation.hands_over_circuits = false;
        // The second keystroke of the first 20 streams is just after the handover.
        for isolation_key in 0..40 {
            let interval = if isolation_key < 20 { millis(10_300) } else { seconds(20) };
            simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::keystrokes(client, 0, interval, 3) });
        }
        simulation.run_for(seconds(10))?;
        upgrade_connector(&mut simulation, connector)?;
        let upgraded_at = simulation.now();
        simulation.run_for(seconds(5))?;
        let get_delay = |stream: &weir_sim::Stream| {
            stream.client.as_ref().unwrap().select_reports(ReportKind::Resumed).next().unwrap().0 - upgraded_at
        };
        let (used, idle) = simulation.streams().split_at(20);
        let [used_delay, idle_delay] = [used, idle].map(|streams| streams.iter().map(get_delay).max().unwrap());
        assert!(used_delay < millis(700) && idle_delay < seconds(3), "{used_delay:?}, {idle_delay:?}");
        assert_eq!(idle_delay > seconds(1), is_spread, "{idle_delay:?}");
    }
    Ok(())
}

fn count_built_hops(simulation: &Simulation) -> usize {
    sum_over_relays(simulation, |relay| relay.collect_statistics().created_circuit_count as usize)
}

/// Each service writes to its idle stream just after each upgrade, and each client later.
#[test]
fn idle_sessions_keep_their_circuits_through_upgrades_and_deliver_at_once() -> TestResult {
    const INTERVAL: Duration = seconds(10);
    for seed in 0..6 {
        let mut topology = create_topology(4 + seed as usize);
        topology.relay_config.worker_count = 1 + seed as u8 % 2;
        topology.connector_config.worker_count = 1 + seed as u8 % 3;
        let (mut simulation, client) = start_simulation(topology, seed)?;
        let connector = get_connector(&simulation);
        for isolation_key in 0..30 {
            let source = Source::Periodic { size: [1, 3000][isolation_key as usize % 2], interval: INTERVAL, count: 9 };
            let mut plan = StreamPlan::new(client, 0, Source::Echo, source);
            (plan.client.closes_after_eof, plan.service.closes_after_eof) = (true, false);
            simulation.add_stream(StreamPlan { isolation_key, ..plan });
        }
        simulation.run_for(4 * INTERVAL - ATTACH_TIME)?;
        let built_count = count_built_hops(&simulation);
        let list_read_sizes = |simulation: &Simulation| -> Vec<_> {
            simulation.streams().iter().map(|stream| stream.service.as_ref().unwrap().read_bytes).collect()
        };
        for upgrade_count in 1..=3 {
            let read_sizes = list_read_sizes(&simulation);
            upgrade_connector(&mut simulation, connector)?;
            simulation.run_for(millis(500))?;
            let has_echoes = list_read_sizes(&simulation).iter().zip(&read_sizes).all(|(after, before)| after > before);
            assert!(has_echoes, "seed {seed}: a stream had no echo 500 ms after upgrade {upgrade_count}");
            simulation.run_for(INTERVAL - ATTACH_TIME - millis(500))?;
            assert_eq!(count_built_hops(&simulation), built_count, "seed {seed}");
            for end in simulation.streams().iter().flat_map(|stream| stream.ends()) {
                let counts = [ReportKind::Interrupted, ReportKind::Resumed].map(|kind| count_reports(end, kind));
                assert_eq!(counts, [upgrade_count; 2], "seed {seed}");
            }
        }
        simulation.run_until_idle(seconds(90))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "seed {seed}");
    }
    Ok(())
}

/// The old links are idle, so nothing has arrived on them since the standby attached.
#[test]
fn a_reset_of_an_idle_link_transfers_its_circuits() -> TestResult {
    for seed in 0..10 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(30), 2));
        simulation.run_for(seconds(20) + millis(50 * seed))?;
        let (connector, relays) = (get_connector(&simulation), simulation.topology().select_hosts(Role::Relay));
        let connections: Vec<_> =
            relays.into_iter().flat_map(|it| simulation.find_connections(it, connector)).collect();
        let built_count = count_built_hops(&simulation);
        simulation.inject_fault(Fault::StartSuccessor(connector))?;
        simulation.run_for(millis(20))?;
        connections.into_iter().for_each(|(socket, _)| simulation.reset_socket(socket));
        simulation.inject_fault(Fault::HandOver(connector))?;
        simulation.run_for(seconds(3))?;
        assert_eq!(count_built_hops(&simulation), built_count, "seed {seed}");
        simulation.run_until_idle(seconds(30))?;
        assert!(simulation.get_stream(handle).is_complete(), "seed {seed}");
    }
    Ok(())
}

/// A circuit that has lost a cell with the old link, in either direction, must be built again and fail no integrity check.
#[test]
fn a_circuit_that_has_lost_cells_is_not_transferred() -> TestResult {
    for seed in 0..40 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        let connector = get_connector(&simulation);
        for isolation_key in 0..12 {
            let (size, interval) = ([1, 700, 20_000][isolation_key as usize % 3], millis(40 + 67 * isolation_key));
            let source = Source::Periodic { size, interval, count: 5000 / interval.as_millis() as u64 };
            let [near, far] = [[source, Source::Bytes(0)], [Source::Bytes(0), source]][isolation_key as usize % 2];
            simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::new(client, 0, near, far) });
        }
        simulation.run_for(seconds(2) + millis(13 * seed))?;
        let relays = simulation.topology().select_hosts(Role::Relay);
        let connections: Vec<_> =
            relays.into_iter().flat_map(|it| simulation.find_connections(connector, it)).collect();
        simulation.inject_fault(Fault::StartSuccessor(connector))?;
        simulation.run_for(ATTACH_TIME)?;
        connections.into_iter().for_each(|(socket, _)| simulation.black_hole_connection(socket));
        simulation.run_for(millis(5 * seed))?;
        simulation.inject_fault(Fault::HandOver(connector))?;
        simulation.run_until_idle(seconds(60))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "seed {seed}");
        let count_failures = |relay: &Relay| {
            let counts = relay.collect_statistics().destroyed_circuit_counts;
            counts.get(Reason::IntegrityFailure.code()).copied().unwrap_or(0) as usize
        };
        assert_eq!(sum_over_relays(&simulation, count_failures), 0, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_successor_that_is_killed_interrupts_no_stream() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
    let connector = get_connector(&simulation);
    add_mixed_streams(&mut simulation, client);
    simulation.schedule_fault(seconds(1), Fault::StartSuccessor(connector));
    simulation.schedule_fault(seconds(2), Fault::KillSuccessor(connector));
    simulation.run_for(seconds(3))?;
    simulation.run_until_idle(seconds(60))?;
    assert!(simulation.streams().iter().all(|stream| stream.is_complete()));
    let mut ends = simulation.streams().iter().flat_map(|stream| &stream.client);
    assert!(ends.all(|end| end.select_reports(ReportKind::Interrupted).count() == 0));
    Ok(())
}

#[test]
fn a_parked_session_keeps_the_rest_of_its_lease() -> TestResult {
    for is_back_in_time in [true, false] {
        let mut topology = create_topology(6);
        topology.connector_config.roaming_timeout = Some(seconds(60));
        let (mut simulation, client) = start_simulation(topology, 1)?;
        let connector = get_connector(&simulation);
        let handle = simulation.add_stream(StreamPlan::download(client, 0, 30 << 20));
        simulation.run_for(seconds(1))?;
        let failed_at = simulation.now();
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
        simulation.run_for(seconds(40))?;
        upgrade_connector(&mut simulation, connector)?;
        assert_eq!(simulation.get_connector(connector).unwrap().get_parking_statistics().stream_count, 1);
        simulation.run_for(seconds(if is_back_in_time { 5 } else { 40 }))?;
        simulation.inject_fault(Fault::Recover(client))?;
        simulation.run_until_idle(seconds(120))?;
        let (stream, service) =
            (simulation.get_stream(handle), simulation.get_stream(handle).service.as_ref().unwrap());
        assert_eq!(stream.is_complete(), is_back_in_time);
        assert_eq!(service.select_reports(ReportKind::Interrupted).count(), 1);
        if !is_back_in_time {
            assert_eq!(service.outcome, Some(Outcome::Reset(Reason::LeaseExpired)));
            assert!((seconds(60)..seconds(63)).contains(&(service.closed_at.unwrap() - failed_at)));
        }
    }
    Ok(())
}

#[test]
fn an_open_that_was_lost_in_an_outage_is_repeated_after_its_session_has_ended_and_an_upgrade() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
    let connector = get_connector(&simulation);
    simulation.add_stream(StreamPlan::download(client, 0, 100));
    simulation.run_for(seconds(3))?;
    simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
    let handle = simulation.add_stream(StreamPlan { is_optimistic: true, ..StreamPlan::upload(client, 0, 100) });
    run_until(&mut simulation, seconds(300), |it| it.get_connector(connector).unwrap().count_sessions() == 0)?;
    upgrade_connector(&mut simulation, connector)?;
    simulation.inject_fault(Fault::Recover(client))?;
    simulation.run_until_closed(seconds(60))?;
    assert!(simulation.get_stream(handle).is_complete());
    Ok(())
}

#[test]
fn an_upgrade_with_an_expired_directory_resets_no_stream() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
    simulation.expectation = Expectation::Safety;
    let connector = get_connector(&simulation);
    let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 100));
    simulation.run_for(seconds(2))?;
    simulation.inject_fault(Fault::StartSuccessor(connector))?;
    simulation.run_for(ATTACH_TIME)?;
    simulation.set_clock_offset(connector, 2 * 86_400);
    simulation.run_for(ATTACH_TIME)?;
    simulation.inject_fault(Fault::HandOver(connector))?;
    simulation.run_for(seconds(3))?;
    simulation.set_clock_offset(connector, 0);
    simulation.run_until_closed(seconds(60))?;
    assert!(simulation.get_stream(handle).is_complete());
    Ok(())
}

#[test]
fn a_revocation_at_any_time_of_the_handover_cuts_the_streams() -> TestResult {
    for delay_ms in [0, 50, 90, 95, 98, 99, 100, 110] {
        let (mut simulation, client) = start_simulation(create_topology(6), delay_ms)?;
        let connector = get_connector(&simulation);
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(20), 10_000));
        simulation.run_for(seconds(1))?;
        // Only the connector can then end the service's connection.
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
        simulation.schedule_fault(millis(delay_ms), Fault::Revoke(client));
        upgrade_connector(&mut simulation, connector)?;
        simulation.run_for(seconds(4))?;
        let outcome = simulation.get_stream(handle).service.as_ref().unwrap().outcome;
        assert_eq!(outcome, Some(Outcome::Reset(Reason::Refused(AdmissionError::Revoked))), "{delay_ms}");
    }
    Ok(())
}

#[test]
fn random_scenarios_with_upgrades_keep_every_promise() {
    let (summary, failures) = explore_seeds(FIRST_UPGRADE_SEED..FIRST_UPGRADE_SEED + 80, 2);
    assert_eq!(failures, []);
    assert!(summary.resumed_count > 80, "{summary:?}");
}

/// The predecessor's relays and the successor's own choice differ, and together exceed `relay_count`.
#[test]
fn a_standby_with_a_relay_count_of_2_keeps_its_links() -> TestResult {
    [1000930002781, 1000930104227, 1000930104675, 1000930202099]
        .into_iter()
        .try_for_each(|seed| weir_sim::run_seed(seed).map(drop))
}

/// A release must read what each earlier one writes, so the sample never changes.
#[test]
fn the_sample_of_format_1_decodes() {
    let bytes = include_bytes!("snapshot-format-1.bin");
    let snapshot = Snapshot::decode(bytes).unwrap();
    assert_eq!((snapshot.protocol_version, snapshot.encode().as_slice()), (3, &bytes[..]));
    let [first, second] = [0, 1].map(|index| &snapshot.sessions[index].transport);
    assert!(matches!((&first.state, &second.state), (StateSnapshot::Active, StateSnapshot::Outage { .. })));
    assert!(matches!(first.streams[1].phase, PhaseSnapshot::Opening { .. }));
    assert_eq!(first.streams[1].receive.parts[0].1.len(), 300);
    let socket = first.streams[0].socket.as_ref().unwrap();
    assert_eq!(socket.flow.as_ref().unwrap().received_part[..], [0, 9, 1]);
    assert_eq!((socket.peer_address, socket.has_sent_fin), ("10.0.0.5:22".parse().ok(), true));
}

/// The old process stops its workers for the handover, so its links are overdue when those of the standby close.
#[test]
fn every_relay_uses_the_old_process_again_after_a_failed_upgrade() -> TestResult {
    for (seed, pause) in (0..24).map(|seed| (seed, millis(200 + 100 * seed))) {
        let mut topology = create_topology(6);
        topology.relay_config.worker_count = 1 + seed as u8 % 3;
        let (mut simulation, client) = start_simulation(topology, seed)?;
        let connector = get_connector(&simulation);
        simulation.inject_fault(Fault::StartSuccessor(connector))?;
        simulation.run_for(seconds(2))?;
        let pattern = StallPattern { shortest: pause, longest: pause, percent: 99 };
        simulation.inject_fault(Fault::Stall(connector, pattern, pause))?;
        simulation.run_for(pause - millis(50))?;
        simulation.inject_fault(Fault::KillSuccessor(connector))?;
        simulation.run_for(seconds(3))?;
        let name = simulation.topology().get_name(connector).clone();
        let count_links = |relay: &Relay| relay.list_peer_rtts().iter().filter(|(peer, _)| *peer == name).count();
        assert_eq!(sum_over_relays(&simulation, count_links), 6 * (1 + seed as usize % 3), "pause = {pause:?}");
        let handle = simulation.add_stream(StreamPlan::download(client, 0, 1000));
        simulation.run_for(seconds(1))?;
        assert!(simulation.get_stream(handle).is_complete(), "pause = {pause:?}");
    }
    Ok(())
}

/// The stream completes at the connector while its client hears nothing.
#[test]
fn an_upgrade_keeps_the_lease_of_a_service_whose_stream_has_ended() -> TestResult {
    let (mut simulation, client) = start_simulation(create_strict_topology(6), 1)?;
    simulation.expectation = Expectation::Safety;
    simulation.edit_directory(|contents| {
        let name = weir_sim::get_service_name(0);
        let mut service = contents.services.get(name.as_str()).unwrap().clone();
        service.roaming_timeout = Some(seconds(3600));
        contents.services.insert(name, service);
    })?;
    simulation.run_for(seconds(2))?;
    let mut plan = StreamPlan::keystrokes(client, 0, seconds(5), 2);
    plan.service.source = Source::Bytes(0);
    (plan.service.closes_after_eof, plan.client.closes_after_eof) = (false, false);
    let handle = simulation.add_stream(plan);
    run_until(&mut simulation, seconds(20), |it| {
        it.get_stream(handle).client.as_ref().is_some_and(|end| end.sent_bytes > 1)
    })?;
    simulation.inject_fault(Fault::Cut(client, Direction::Inbound))?;
    simulation.run_for(seconds(6))?;
    let outcomes: Vec<_> = simulation.get_stream(handle).ends().map(|end| end.outcome).collect();
    assert_eq!(outcomes, [None, Some(Outcome::Complete)]);
    let connector = get_connector(&simulation);
    upgrade_connector(&mut simulation, connector)?;
    simulation.schedule_fault(seconds(40), Fault::Recover(client));
    simulation.run_until_closed(seconds(90))?;
    assert!(simulation.get_stream(handle).is_complete());
    Ok(())
}

/// Each upgrade starts as soon as the real one would.
#[test]
fn consecutive_upgrades_lose_no_stream_with_the_shortest_lease_on_a_long_path() -> TestResult {
    for seed in 0..6 {
        let mut topology = create_strict_topology(6);
        let rtt = millis(150 + 60 * seed);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], weir_sim::AccessLink::new(20_000_000, rtt));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        let connector = get_connector(&simulation);
        for (isolation_key, interval_ms) in [(0, 50), (1, 700), (2, 8000)] {
            let plan = StreamPlan::keystrokes(client, 0, millis(interval_ms), 32_000 / interval_ms);
            simulation.add_stream(StreamPlan { isolation_key, ..plan });
        }
        simulation.run_for(seconds(6))?;
        for _ in 0..30 {
            upgrade_connector(&mut simulation, connector)?;
            run_until(&mut simulation, seconds(5), |it| !it.get_connector(connector).unwrap().has_resuming_sessions())?;
        }
        simulation.run_until_idle(seconds(60))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "rtt = {rtt:?}");
    }
    Ok(())
}
