//! Whatever one end reports as a break, the other does too, and stalls of seconds lose no stream.

use std::time::Duration;

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use weir_directory::Role;
use weir_proto::{
    endpoint::StreamId,
    wire::{Frame, Reason, Teardown},
};
use weir_sim::{AccessLink, Direction, Expectation, Fault, Source, StallPattern, StreamPlan, Topology};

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
