//! A relay that fails or degrades costs a keystroke about one more round trip, and a transfer about a second.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_directory::Role;
use weir_proto::link::Connection;
use weir_sim::{
    AccessLink, Degradation, Direction, Expectation, Failure, Fault, HostId, Simulation, Source, StreamHandle,
    StreamPlan,
};

use crate::support::*;

const KEYSTROKE_INTERVAL: Duration = millis(50);
const REQUEST_INTERVAL: Duration = millis(200);
const REQUEST_SIZE: u64 = 20_000;
/// A relay with a single client has only its own pings to judge by, so it takes longer to notice a little loss.
const EVACUATION_TIME: Duration = seconds(12);
/// From this long after its start, a fault must not show.
const SETTLING_TIME: Duration = seconds(3);

#[derive(Debug, Clone, Copy)]
enum Workload {
    Keystrokes,
    KeystrokesBesideTransfers,
    Requests,
    Download,
    Upload,
}

/// The worst delay of a workload: a round trip, a request's duration or a pause of a transfer.
#[derive(Debug)]
struct Delays {
    path_rtt: Duration,
    healthy: Duration,
    early: Duration,
    settled: Duration,
    late: Duration,
}

fn run_workload(
    simulation: &mut Simulation,
    (workload, handle): (Workload, StreamHandle),
    duration: Duration,
) -> Result<Duration, Failure> {
    let (client, started_at) = (simulation.get_stream(handle).plan.client_host, simulation.now());
    let mut worst = Duration::ZERO;
    match workload {
        Workload::Keystrokes | Workload::KeystrokesBesideTransfers => {
            simulation.reset_latencies(handle);
            simulation.run_for(duration)?;
            worst = Duration::from_micros(simulation.get_stream(handle).latency_micros.max());
        }
        Workload::Requests => {
            let add_request = |index| {
                let plan = StreamPlan::download(client, 0, REQUEST_SIZE);
                simulation.add_stream(StreamPlan { start_delay: REQUEST_INTERVAL * index, ..plan })
            };
            let count = duration.div_duration_f64(REQUEST_INTERVAL) as u32;
            let mut requests: Vec<_> = (0..count).map(add_request).collect();
            while !requests.is_empty() {
                simulation.run_for(millis(2))?;
                requests.retain(|&request| simulation.get_stream(request).count_read_bytes() < REQUEST_SIZE);
                let ends = requests.iter().filter_map(|&request| simulation.get_stream(request).client.as_ref());
                worst = ends.map(|end| simulation.now() - end.created_at).fold(worst, Duration::max);
                assert!(worst < seconds(30), "a request has not finished");
            }
        }
        Workload::Download | Workload::Upload => {
            // A trickle is no progress.
            let (mut byte_count, mut progress_at) = (simulation.get_stream(handle).count_read_bytes(), started_at);
            while simulation.now() - started_at < duration || progress_at < started_at + duration {
                simulation.run_for(millis(5))?;
                worst = worst.max(simulation.now() - progress_at);
                if simulation.get_stream(handle).count_read_bytes() >= byte_count + 50_000 {
                    (byte_count, progress_at) = (simulation.get_stream(handle).count_read_bytes(), simulation.now());
                }
                assert!(worst < seconds(30), "the transfer has stopped");
            }
        }
    }
    Ok(worst)
}

fn measure_delays(
    workload: Workload,
    seed: u64,
    create_faults: impl Fn(&[[HostId; 4]]) -> Vec<Fault>,
) -> Result<Delays, Failure> {
    let mut topology = create_topology(9);
    let client = topology.select_hosts(Role::Client)[0];
    topology.set_access_link(client, AccessLink::new(20_000_000, millis(30)));
    let (mut simulation, _) = start_simulation(topology, seed)?;
    simulation.steps_per_conservation_check = 1000;
    let handle = simulation.add_stream(match workload {
        Workload::Keystrokes | Workload::KeystrokesBesideTransfers => {
            StreamPlan::keystrokes(client, 0, KEYSTROKE_INTERVAL, 1 << 30)
        }
        Workload::Requests => StreamPlan::keystrokes(client, 0, seconds(1000), 2),
        Workload::Download => StreamPlan::download(client, 0, 1 << 40),
        Workload::Upload => StreamPlan::upload(client, 0, 1 << 40),
    });
    if matches!(workload, Workload::KeystrokesBesideTransfers) {
        simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
        simulation.add_stream(StreamPlan::upload(client, 0, 1 << 40));
    }
    simulation.run_for(seconds(4) + millis(seed * 37 % 1000))?;
    let healthy = run_workload(&mut simulation, (workload, handle), seconds(2))?;
    let path = simulation.get_path(handle).unwrap();
    let hops = [client].into_iter().chain(path.iter().copied()).zip(path.iter().copied());
    let path_rtt = hops.map(|(near, far)| simulation.topology().get_rtt(near, far)).sum();
    create_faults(&[path, simulation.get_subflow_path(handle, 1).unwrap()])
        .into_iter()
        .try_for_each(|fault| simulation.inject_fault(fault))?;
    let early = run_workload(&mut simulation, (workload, handle), SETTLING_TIME)?;
    let settled = run_workload(&mut simulation, (workload, handle), EVACUATION_TIME - SETTLING_TIME)?;
    let late = run_workload(&mut simulation, (workload, handle), seconds(2))?;
    assert!(simulation.get_stream(handle).ends().all(|end| !end.is_closed()));
    Ok(Delays { path_rtt, healthy, early, settled, late })
}

const FAULTS: [fn(HostId) -> Fault; 11] = [
    Fault::Crash,
    Fault::Pause,
    |host| Fault::Cut(host, Direction::Both),
    |host| Fault::Degrade(host, Degradation::Loss { percent: 5 }),
    |host| Fault::Degrade(host, Degradation::Loss { percent: 30 }),
    |host| Fault::Degrade(host, Degradation::Delay(millis(300))),
    |host| Fault::Degrade(host, Degradation::Rate { bits_per_second: 200_000 }),
    |host| Fault::Degrade(host, Degradation::Stutter(millis(300))),
    |host| Fault::Degrade(host, Degradation::LargePacketLoss),
    |host| Fault::Degrade(host, Degradation::ConnectionLoss(Connection::Interactive)),
    |host| Fault::Degrade(host, Degradation::ConnectionLoss(Connection::Bulk(0))),
];

fn get_first_seed() -> u64 {
    std::env::var("WEIR_SIM_SEED").map_or(0, |seed| seed.parse().unwrap())
}

/// Tries each fault in each position, and in two at once.
fn check_each_fault(workload: Workload, is_acceptable: impl Fn(&Delays) -> bool) -> TestResult {
    let first_seed = get_first_seed();
    let mut failures = Vec::new();
    for (index, create_fault) in FAULTS.into_iter().enumerate() {
        for positions in [[0].as_slice(), &[1], &[2], &[0, 2]] {
            let seed = first_seed + (index * 4 + positions.iter().sum::<usize>()) as u64;
            let delays = measure_delays(workload, seed, |paths| {
                positions.iter().map(|&it| create_fault(paths[0][it])).collect()
            })?;
            let fault = create_fault(create_topology(0).select_hosts(Role::Client)[0]);
            let line = format!("{fault:?} in {positions:?}, seed {seed}: {delays:.1?}");
            println!("{line}");
            failures.extend((!is_acceptable(&delays)).then_some(line));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

#[test]
fn a_keystroke_waits_at_most_two_round_trips_and_100_ms_more() -> TestResult {
    check_each_fault(Workload::Keystrokes, |it| {
        it.early <= it.healthy + 2 * it.path_rtt + millis(100) && it.settled.max(it.late) <= it.healthy + millis(25)
    })
}

/// Draws a fault for a relay of the preferred path, and one for a relay of the hedge. Only a new circuit avoids both.
fn check_fault_pairs(workload: Workload, count: u64, is_acceptable: impl Fn(&Delays) -> bool) -> TestResult {
    let mut failures = Vec::new();
    for seed in get_first_seed()..get_first_seed() + count {
        let mut rng = StdRng::seed_from_u64(seed);
        let faults = [(); 2].map(|()| (FAULTS[rng.random_range(0..FAULTS.len())], rng.random_range(0..3)));
        let delays = measure_delays(workload, seed, |paths| {
            faults.iter().zip(paths).map(|(&(create_fault, position), path)| create_fault(path[position])).collect()
        })?;
        let host = create_topology(0).select_hosts(Role::Client)[0];
        let line =
            format!("{:?}, seed {seed}: {delays:.1?}", faults.map(|(create, position)| (create(host), position)));
        println!("{line}");
        failures.extend((!is_acceptable(&delays)).then_some(line));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

fn has_become_healthy(delays: &Delays) -> bool {
    delays.early.max(delays.settled) <= seconds(5) && delays.late <= delays.healthy + millis(25)
}

#[test]
fn keystrokes_leave_two_degraded_paths() -> TestResult {
    check_fault_pairs(Workload::Keystrokes, 60, has_become_healthy)
}

#[test]
fn keystrokes_beside_transfers_leave_two_degraded_paths() -> TestResult {
    check_fault_pairs(Workload::KeystrokesBesideTransfers, 20, has_become_healthy)
}

fn has_recovered_quickly(delays: &Delays) -> bool {
    delays.early.max(delays.settled) <= millis(1500)
}

#[test]
fn requests_wait_for_at_most_1500_ms() -> TestResult {
    check_each_fault(Workload::Requests, has_recovered_quickly)
}

#[test]
fn a_download_pauses_for_at_most_1500_ms() -> TestResult {
    check_each_fault(Workload::Download, has_recovered_quickly)
}

#[test]
fn an_upload_pauses_for_at_most_1500_ms() -> TestResult {
    check_each_fault(Workload::Upload, has_recovered_quickly)
}

fn degrade_both_entries(seed: u64) -> Result<Delays, Failure> {
    measure_delays(Workload::KeystrokesBesideTransfers, seed, |paths| {
        let degradations = [Degradation::Delay(millis(600)), Degradation::LargePacketLoss];
        paths.iter().zip(degradations).map(|(path, degradation)| Fault::Degrade(path[0], degradation)).collect()
    })
}

/// Builds through either relay stall, and must not use up the attempts to bypass both.
#[test]
fn a_session_leaves_a_slow_entry_and_one_that_drops_large_packets() -> TestResult {
    for seed in (0..90).step_by(9) {
        let delays = degrade_both_entries(seed)?;
        assert!(has_become_healthy(&delays), "seed {seed}: {delays:.1?}");
    }
    Ok(())
}

/// A paused relay runs for the first 250 ms of each of 6 seconds, so that no heartbeat times out.
fn inject_degradation(simulation: &mut Simulation, fault: Fault) -> TestResult {
    let Fault::Pause(relay) = fault else { return simulation.inject_fault(fault) };
    for index in 0..6 {
        simulation.schedule_fault(seconds(index) + millis(250), Fault::Pause(relay));
        simulation.schedule_fault(seconds(index + 1), Fault::Recover(relay));
    }
    Ok(())
}

/// Injects the faults that `create_faults` draws for the preferred and the standby path for 6 s, in each of eight rounds.
/// Returns each round's description and its pause: the longest time in which a stream's end has read nothing, or the
/// time from the faults to the end of the keystrokes' last pause of 500 ms.
fn measure_successive_pauses(
    seed: u64,
    create_faults: impl Fn(&mut StdRng, [[HostId; 4]; 2]) -> Vec<(HostId, fn(HostId) -> Fault)>,
) -> Result<Vec<(Duration, String)>, Failure> {
    let mut topology = create_topology(9);
    topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(100_000_000, millis(2)));
    let (mut simulation, client) = start_simulation(topology, seed)?;
    (simulation.steps_per_conservation_check, simulation.expectation) = (10_000, Expectation::Safety);
    let [keys, bulk] = [48, 16_384].map(|size| Source::Periodic { size, interval: KEYSTROKE_INTERVAL, count: 1 << 20 });
    let handles = [keys, keys, bulk, bulk].map(|it| simulation.add_stream(StreamPlan::new(client, 0, it, it)));
    let (mut rng, mut pauses) = (StdRng::seed_from_u64(seed), Vec::new());
    for round in 0..8 {
        simulation.run_for(seconds(2))?;
        run_until(&mut simulation, seconds(40), |it| it.get_subflow_path(handles[0], 1).is_some())?;
        let paths = [0, 1].map(|index| simulation.get_subflow_path(handles[0], index).unwrap());
        let (relays, faults): (Vec<_>, Vec<_>) =
            create_faults(&mut rng, paths).into_iter().map(|(relay, create)| (relay, create(relay))).unzip();
        let description = format!("seed {seed}, round {round} {:?}: {faults:?} of {paths:?}", simulation.get_elapsed());
        faults.into_iter().try_for_each(|fault| inject_degradation(&mut simulation, fault))?;
        let (started_at, mut pause) = (simulation.now(), Duration::ZERO);
        let mut progress = [(0, started_at); 8];
        while simulation.now() - started_at < seconds(6) {
            simulation.run_for(millis(50))?;
            let ends = handles.iter().flat_map(|&handle| simulation.get_stream(handle).ends());
            for (index, (end, (byte_count, read_at))) in ends.zip(&mut progress).enumerate() {
                let is_late_keystroke = index < 4 && simulation.now() - *read_at > millis(500);
                pause = pause.max(simulation.now() - if is_late_keystroke { started_at } else { *read_at });
                if end.read_bytes > *byte_count {
                    (*byte_count, *read_at) = (end.read_bytes, simulation.now());
                }
            }
        }
        let longest_wait = progress.iter().map(|&(_, read_at)| simulation.now() - read_at).max();
        assert!(longest_wait < Some(seconds(5)), "an end has read nothing for {longest_wait:?}: {description}");
        relays.into_iter().try_for_each(|relay| simulation.inject_fault(Fault::Recover(relay)))?;
        pauses.push((pause, description));
    }
    Ok(pauses)
}

/// Each recent move doubles the wait before the next.
#[test]
fn data_leaves_a_silent_connection_within_2_seconds_after_many_moves() -> TestResult {
    for seed in 0..4 {
        let pauses = measure_successive_pauses(seed, |_, [preferred, standby]| {
            let relay = preferred.into_iter().find(|relay| !standby.contains(relay));
            relay.map(|relay| (relay, FAULTS[9])).into_iter().collect()
        })?;
        pauses.iter().for_each(|(pause, description)| assert!(*pause < seconds(2), "{pause:?}: {description}"));
    }
    Ok(())
}

/// Late replies keep ending the suspicion of both subflows, and earlier rounds have left penalties on healthy relays.
/// An open bug makes about 2% of the rounds late.
#[test]
fn data_usually_leaves_two_intermittent_paths_within_5_seconds() -> TestResult {
    let mut late_rounds = Vec::new();
    for seed in 0..24 {
        let pauses = measure_successive_pauses(seed, |rng, paths| {
            let mut relays = paths.map(|path| path[rng.random_range(0..3)]).to_vec();
            relays.dedup();
            let mut indexes = [[1, 4][rng.random_range(0..2)], [1, 2, 3, 4, 5, 6, 8][rng.random_range(0..7)]];
            indexes.rotate_left(rng.random_range(0..2));
            relays.into_iter().zip(indexes.map(|index| FAULTS[index])).collect()
        })?;
        let late: Vec<_> = pauses.into_iter().filter(|(pause, _)| *pause >= seconds(5)).collect();
        assert!(late.len() <= 2, "{late:?}");
        late_rounds.extend(late);
    }
    assert!(late_rounds.len() <= 8, "{} of 192 rounds were late: {late_rounds:?}", late_rounds.len());
    Ok(())
}

#[test]
fn a_session_leaves_two_degraded_entries_within_3_seconds() -> TestResult {
    for seed in (0..90).step_by(9) {
        assert!(degrade_both_entries(seed)?.settled < seconds(1), "seed {seed}: slow after the settling time");
    }
    Ok(())
}

/// Returns the seeds of 60 on which a stream is lost when one of three relays has a fault for 8 s.
fn find_losses_among_three_relays(create_fault: fn(HostId) -> Fault, access: AccessLink) -> Result<Vec<u64>, Failure> {
    let (mut topology, mut lost_seeds) = (create_topology(3), Vec::new());
    topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
    for seed in 0..60 {
        let (mut simulation, client) = start_simulation(topology.clone(), seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(250), 80));
        simulation.run_for(seconds(8) + millis(37 * seed))?;
        let relay = simulation.get_path(handle).unwrap()[seed as usize % 3];
        simulation.inject_fault(create_fault(relay))?;
        simulation.schedule_fault(seconds(8), Fault::Recover(relay));
        simulation.run_until_closed(seconds(90))?;
        lost_seeds.extend((!simulation.get_stream(handle).is_complete()).then_some(seed));
    }
    Ok(lost_seeds)
}

/// Relays that have dialed each other at once keep a second link, which is idle and has failed with the first. On a long
/// path, the new circuit is ready more than 4.5 s after the failure.
#[test]
fn a_stream_among_three_relays_survives_the_silent_loss_of_one_relays_connections() -> TestResult {
    for access in
        [AccessLink::BROADBAND, AccessLink::new(4_000_000, millis(500)), AccessLink::SATELLITE, AccessLink::NARROWBAND]
    {
        let lost_seeds = find_losses_among_three_relays(FAULTS[9], access)?;
        assert!(lost_seeds.is_empty(), "{access:?}: {lost_seeds:?}");
    }
    Ok(())
}

/// Injects each fault of `steps` after its delay, and asserts that the end at `index` is reset within 5 s of the last.
fn assert_reset_among_three_relays(
    index: usize,
    get_steps: fn(HostId, HostId, HostId) -> [(u64, Fault); 3],
) -> TestResult {
    for seed in 0..12 {
        let (mut simulation, client) = start_simulation(create_strict_topology(3), seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(250), 400));
        simulation.run_for(seconds(5) + millis(37 * seed))?;
        let path = simulation.get_path(handle).unwrap();
        for (delay_ms, fault) in get_steps(client, path[seed as usize % 3], path[3]) {
            simulation.run_for(millis(delay_ms))?;
            simulation.inject_fault(fault)?;
        }
        simulation.run_for(seconds(5))?;
        assert!(simulation.get_stream(handle).ends().nth(index).unwrap().outcome.is_some(), "seed {seed}: no reset");
    }
    Ok(())
}

#[test]
fn a_client_that_dies_after_a_short_cut_among_three_relays_is_reset_within_5_seconds() -> TestResult {
    assert_reset_among_three_relays(1, |client, relay, _| {
        [(0, Fault::Cut(relay, Direction::Both)), (2500, Fault::Recover(relay)), (300, Fault::Crash(client))]
    })
}

#[test]
fn a_connector_that_hangs_after_a_restart_among_three_relays_is_reset_within_5_seconds() -> TestResult {
    assert_reset_among_three_relays(0, |_, relay, connector| {
        [(0, Fault::Crash(relay)), (200, Fault::Recover(relay)), (1000, Fault::Pause(connector))]
    })
}

#[test]
fn a_relay_among_three_that_reaches_no_other_relay_resets_within_a_lease_of_5_seconds() -> TestResult {
    assert_reset_beside_isolated_relay(create_strict_topology)
}

#[test]
fn a_relay_among_three_that_reaches_no_other_relay_resets_within_5_seconds() -> TestResult {
    assert_reset_beside_isolated_relay(create_topology)
}

/// The relay still answers both ends.
fn assert_reset_beside_isolated_relay(create_topology: fn(usize) -> weir_sim::Topology) -> TestResult {
    for seed in 0..12 {
        let (mut simulation, client) = start_simulation(create_topology(3), seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(250), 400));
        simulation.run_for(seconds(5) + millis(37 * seed))?;
        let (path, failed_at) = (simulation.get_path(handle).unwrap(), simulation.now());
        let [relay, others @ ..] = [0, 1, 2].map(|index| path[(seed as usize + index) % 3]);
        others.into_iter().try_for_each(|other| simulation.inject_fault(Fault::CutPair(relay, other)))?;
        simulation.run_for(seconds(5))?;
        let is_reset = simulation
            .get_stream(handle)
            .ends()
            .all(|it| it.closed_at < Some(failed_at + seconds(5)) && it.closed_at.is_some());
        assert!(is_reset, "seed {seed}: not reset");
        simulation.run_until_closed(seconds(90))?;
    }
    Ok(())
}

/// The old subflow does not answer, so the session has not released it.
#[test]
fn the_loss_of_a_subflow_that_was_left_over_5_seconds_ago_interrupts_no_stream() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(9), 1)?;
    simulation.expectation = Expectation::Safety;
    let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, KEYSTROKE_INTERVAL, 400));
    simulation.run_for(seconds(5))?;
    let [_, _, last, connector] = simulation.get_path(handle).unwrap();
    simulation.interceptor = Some(create_cell_interceptor(move |route, _, cell| {
        if (route.source, route.destination) == (last, connector) { Vec::new() } else { cell }
    }));
    run_until(&mut simulation, seconds(2), |it| !it.get_path(handle).unwrap().contains(&last))?;
    simulation.run_for(seconds(6))?;
    simulation.inject_fault(Fault::Crash(last))?;
    simulation.run_until_closed(seconds(30))?;
    assert_eq!(count_interruptions(&simulation), 0);
    Ok(())
}
