//! Whatever one end reports as a break, the other does too, and stalls of seconds lose no stream.

use std::time::Duration;

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use weir_directory::Role;
use weir_proto::{
    endpoint::{ReportKind, StreamId},
    wire::{CpuLoad, Frame, Item, Reason, Teardown, read_item},
};
use weir_sim::{
    AccessLink, Direction, Expectation, Failure, Fault, Simulation, Source, StallPattern, StreamPlan, Topology,
};

use crate::support::{raw_client::RawClient, *};

/// Idle and active sessions go through bursts of up to three overlapping faults, with a quiet period after each.
#[test]
fn both_ends_report_each_break_in_bursts_of_faults() -> TestResult {
    const BURST_COUNT: u32 = 6;
    const BURST_INTERVAL: Duration = seconds(35);
    for seed in 0..12 {
        let (rng, mut topology) = (&mut StdRng::seed_from_u64(seed), create_topology(6 + seed as usize % 2));
        topology.client_config.standby_circuits = seed % 4 != 0;
        let (mut simulation, client) = start_simulation(topology, seed)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        let duration = BURST_COUNT * BURST_INTERVAL + seconds(10);
        let handles =
            [(0, duration), (1, duration), (2, duration), (3, seconds(3))].map(|(isolation_key, interval)| {
                let count = 1 + duration.div_duration_f64(interval) as u64;
                simulation
                    .add_stream(StreamPlan { isolation_key, ..StreamPlan::keystrokes(client, 0, interval, count) })
            });
        simulation.run_for(seconds(5))?;
        for _ in 0..BURST_COUNT {
            let path = handles.choose(rng).and_then(|&handle| simulation.get_path(handle)).expect("no stream is lost");
            let mut hosts = [path.as_slice(), &[client]].concat();
            hosts.shuffle(rng);
            for &host in &hosts[..rng.random_range(1..=3)] {
                let cuts = [Direction::Both, Direction::Inbound, Direction::Outbound].map(|it| Fault::Cut(host, it));
                let fault = if rng.random() { Fault::Pause(host) } else { *cuts.choose(rng).unwrap() };
                let delay = millis(rng.random_range(0..5000));
                simulation.schedule_fault(delay, fault);
                simulation.schedule_fault(delay + millis(rng.random_range(1500..7000)), Fault::Recover(host));
            }
            simulation.run_for(BURST_INTERVAL)?;
        }
        assert!(count_interruptions(&simulation) > 0, "seed {seed}");
        simulation.check_break_reports()?;
    }
    Ok(())
}

/// Every host has short stalls, and long ones for 10 to 40% of the time. Streams open and close throughout.
#[test]
fn streams_open_and_close_among_stalls_of_seconds() -> TestResult {
    const DURATION: Duration = seconds(60);
    for seed in 0..3 {
        let (rng, mut topology) = (&mut StdRng::seed_from_u64(seed), Topology::default());
        (0..9).for_each(|index| _ = topology.add_relay(index % 2));
        (0..2).for_each(|site| _ = topology.add_connector(site, site));
        let clients: Vec<_> = (0..6).map(|index| topology.add_client(index % 2, AccessLink::BROADBAND)).collect();
        let (mut simulation, _) = start_simulation(topology, seed)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        for index in 0..120 {
            let interval = millis(rng.random_range(1..20_000));
            let mut plan = StreamPlan::keystrokes(*clients.choose(rng).unwrap(), index % 2, interval, 2);
            plan.client.source = Source::Periodic { size: [1, 20_000][index / 2 % 2], interval, count: 2 };
            (plan.start_delay, plan.isolation_key) = (millis(rng.random_range(0..40_000)), index as u64 % 3);
            simulation.add_stream(plan);
        }
        let short_stalls = StallPattern { shortest: millis(5), longest: millis(300), percent: 33 };
        let long_stalls =
            StallPattern { shortest: seconds(1), longest: seconds(4), percent: [10, 25, 40][seed as usize % 3] };
        for host in
            [Role::Relay, Role::Connector, Role::Client].map(|role| simulation.topology().select_hosts(role)).concat()
        {
            for pattern in [short_stalls, long_stalls] {
                simulation.inject_fault(Fault::Stall(host, pattern, DURATION))?;
            }
        }
        simulation.run_until_closed(DURATION + seconds(20))?;
        assert!(count_interruptions(&simulation) > 0, "seed {seed}");
        for (index, stream) in simulation.streams().iter().enumerate() {
            let is_opened = stream.client.as_ref().is_some_and(|end| end.opened_at.is_some());
            assert!(!is_opened || stream.is_complete(), "seed {seed}, stream {index}");
        }
    }
    Ok(())
}

/// A `Destroy` needs no credit, so on a full uplink it overtakes the `Routing` that prefers another subflow.
#[test]
fn a_subflow_that_the_client_has_finished_is_a_break_only_if_it_was_the_last() -> TestResult {
    let (mut simulation, host) = start_simulation(create_topology(3), 1)?;
    let mut peer = RawClient::connect_as_host(&mut simulation, host);
    simulation.add_raw_stream(StreamId::default(), StreamPlan::new(host, 0, Source::Echo, Source::Echo));
    let circuits = [(); 2].map(|()| {
        peer.session_byte = 0;
        peer.build_full_circuit(&mut simulation).unwrap()
    });
    peer.open_stream(&mut simulation, circuits[0]);
    assert!(peer.ping_hop(&mut simulation, circuits[1], 3));
    for (expected_count, circuit) in circuits.into_iter().enumerate() {
        let teardown = Teardown::new(Reason::Finished);
        peer.send_frame(&mut simulation, &Frame::Destroy { teardown, circuits: vec![circuit] });
        peer.await_replies(&mut simulation);
        assert_eq!(count_interruptions(&simulation), expected_count);
    }
    Ok(())
}

/// Returns the ends' last reports 5 s after the start of an outage that follows the end of another by `return_time`.
fn run_second_outage(
    seed: u64,
    rtt: Duration,
    outage_time: Duration,
    return_time: Duration,
) -> Result<Vec<ReportKind>, Failure> {
    let mut topology = create_topology(6);
    topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(20_000_000, rtt));
    let (mut simulation, client) = start_simulation(topology, seed)?;
    simulation.expectation = Expectation::Safety;
    let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(3600), 2));
    simulation.run_for(seconds(10) + millis(seed * 379 % 1000))?;
    for (fault, duration) in [(Fault::Cut(client, Direction::Both), outage_time), (Fault::Recover(client), return_time)]
    {
        simulation.inject_fault(fault)?;
        simulation.run_for(duration)?;
    }
    simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
    simulation.run_for(seconds(5))?;
    Ok(simulation.get_stream(handle).ends().filter_map(|end| Some(end.reports.last()?.1.kind)).collect())
}

/// See `journal/bugs/second-outage-report.md`.
#[test]
fn both_ends_report_an_outage_that_follows_a_clients_brief_return() -> TestResult {
    for seed in 0..600 {
        let (outage_time, return_time) = (millis(2600 + seed * 613 % 3001), millis(200 + seed * 97 % 2303));
        let rtt = millis([300, 300, 600][seed as usize % 3]);
        let kinds = run_second_outage(seed, rtt, outage_time, return_time)?;
        assert_eq!(kinds, [ReportKind::Interrupted; 2], "seed {seed}");
    }
    Ok(())
}

/// A `Break` needs that credit. See `journal/bugs/late-break-report.md`.
#[test]
fn a_saturated_node_asks_for_the_lost_credit_of_an_interactive_lane_each_second() -> TestResult {
    for seed in 0..5 {
        let mut topology = create_topology(3);
        (topology.client_config.standby_circuits, topology.relay_config.circuit_buffer_limit) = (false, 16 << 10);
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.cpu_loads.insert(client, CpuLoad::Overloaded);
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 1000));
        simulation.run_for(seconds(3))?;
        simulation.interceptor = Some(Box::new(move |route, record| {
            let (mut scratch, mut kept) = (record.clone(), Vec::new());
            let mut rest = scratch.as_mut_slice();
            while !rest.is_empty() {
                let start = record.len() - rest.len();
                if !matches!(read_item(&mut rest), Ok(Item::Frame(Frame::Credit { .. }))) || route.destination != client
                {
                    kept.extend_from_slice(&record[start..record.len() - rest.len()]);
                }
            }
            vec![kept]
        }));
        let count_sent = |it: &Simulation| it.get_stream(handle).service.as_ref().unwrap().read_bytes;
        simulation.run_for(seconds(3 + seed))?;
        let sent_bytes = count_sent(&simulation);
        simulation.run_for(millis(500))?;
        assert_eq!(count_sent(&simulation), sent_bytes, "seed {seed}: the lane still has credit");
        simulation.interceptor = None;
        run_until(&mut simulation, millis(1500), |it| count_sent(it) > sent_bytes)?;
    }
    Ok(())
}

/// The client's streams resume on a new circuit, and its address changes before that has become the preferred one.
#[test]
fn both_ends_report_the_loss_of_a_circuit_that_has_just_ended_an_outage() -> TestResult {
    for seed in 0..8 {
        let mut topology = create_topology(6);
        let rtt = millis(20 + 25 * seed);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(20_000_000, rtt));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(3600), 2));
        simulation.run_for(seconds(10))?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.inject_fault(Fault::Cut(connector, Direction::Both))?;
        simulation.run_for(seconds(5))?;
        [Fault::ChangeAddress(connector), Fault::Recover(connector)]
            .into_iter()
            .try_for_each(|it| simulation.inject_fault(it))?;
        let count_resumed = |it: &Simulation| -> usize {
            it.get_stream(handle).ends().map(|end| count_reports(end, ReportKind::Resumed)).sum()
        };
        run_until(&mut simulation, seconds(10), |it| count_resumed(it) == 2)?;
        simulation.inject_fault(Fault::ChangeAddress(client))?;
        simulation.run_for(seconds(5))?;
        assert_eq!(count_interruptions(&simulation), 4, "rtt = {rtt:?}");
    }
    Ok(())
}

/// The session moves to a link with the idle heartbeat only after the second outage has begun.
#[test]
fn a_client_dates_a_silent_link_by_its_sessions_unanswered_message() -> TestResult {
    let (seed, mut topology) = (544, create_topology(6));
    topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(20_000_000, millis(300)));
    for relay in topology.select_hosts(Role::Relay) {
        topology.set_access_link(relay, AccessLink::new(1_000_000_000, millis(50)));
    }
    let (mut simulation, client) = start_simulation(topology, seed)?;
    simulation.expectation = Expectation::Safety;
    let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(300), 1000));
    let cut = Fault::Cut(client, Direction::Both);
    for (delay_ms, fault) in [(6742, cut), (2616, Fault::Recover(client)), (1243, cut)] {
        simulation.run_for(millis(delay_ms))?;
        simulation.inject_fault(fault)?;
    }
    simulation.run_for(seconds(5))?;
    let mut last_reports = simulation.get_stream(handle).ends().map(|end| end.reports.last());
    assert!(last_reports.all(|it| it.is_some_and(|(_, report)| report.kind == ReportKind::Interrupted)));
    Ok(())
}
