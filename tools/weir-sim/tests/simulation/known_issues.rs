//! Open bugs of delays and late reports. Each test fails on its target, or bounds the number of seeds that do.

use std::time::Duration;

use weir_directory::Role;
use weir_sim::{
    Bottleneck, DrawnLink, Expectation, FIRST_PARTITION_SEED, Failure, Fault, HostId, LinkConfig, LoadTrial,
    Simulation, Source, StreamHandle, StreamPlan, TcpAlgorithm, run_seed,
};

use crate::support::*;

/// Returns a client whose session has been idle behind `link` for 40 s.
fn start_idle_session(link: &str, seed: u64, has_seen_shorter_path: bool) -> Result<(Simulation, HostId), Failure> {
    let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 100_000);
    if has_seen_shorter_path {
        simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1000), 2));
        simulation.run_for(seconds(5))?;
    }
    simulation.update_port(client, |_| link.parse().unwrap());
    if !has_seen_shorter_path {
        [Fault::Crash(client), Fault::Recover(client)].into_iter().try_for_each(|it| simulation.inject_fault(it))?;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1000), 2));
    }
    simulation.run_for(seconds(40))?;
    Ok((simulation, client))
}

/// Starts `stream_count` streams whose service writes `size` bytes in each `interval`. Returns the age of the oldest
/// undelivered write, sampled every 50 ms for `duration`, and sorted.
fn measure_write_ages(
    (mut simulation, client): (Simulation, HostId),
    stream_count: u32,
    (size, interval): (u64, Duration),
    duration: Duration,
) -> Result<Vec<Duration>, Failure> {
    let plan = StreamPlan::new(client, 0, Source::Bytes(0), Source::Periodic { size, interval, count: 1 << 20 });
    let add_writer =
        |index| simulation.add_stream(StreamPlan { start_delay: interval * index / stream_count, ..plan.clone() });
    let writers: Vec<_> = (0..stream_count).map(add_writer).collect();
    let get_age = |simulation: &Simulation, handle: StreamHandle| {
        let stream = simulation.get_stream(handle);
        let elapsed = simulation.now() - stream.service.as_ref()?.created_at;
        Some(elapsed.saturating_sub(interval * (stream.count_read_bytes() / size) as u32))
    };
    let (deadline, mut ages) = (simulation.now() + duration, Vec::new());
    while simulation.now() < deadline {
        simulation.run_for(millis(50))?;
        ages.extend(writers.iter().filter_map(|&handle| get_age(&simulation, handle)).max());
    }
    ages.sort();
    Ok(ages)
}

/// Panics with "the target is missed" if the median delay of `seed_count` seeds is between `target` and `bound`.
#[track_caller]
fn check_median_delay(
    seed_count: u64,
    target: Duration,
    bound: Duration,
    measure_delay: impl Fn(u64) -> Result<Duration, Failure>,
) {
    let mut delays: Vec<_> = (0..seed_count).map(|seed| measure_delay(seed).unwrap()).collect();
    delays.sort();
    let median = delays[delays.len() / 2];
    assert!(median < bound, "the median of {delays:.2?} exceeds bound = {bound:?}");
    assert!(median < target, "the target is missed: the median of {delays:.2?} exceeds {target:?}");
}

fn create_trial(link: &str, seed: u64) -> LoadTrial {
    let link: LinkConfig = link.parse().unwrap();
    LoadTrial::new(DrawnLink { downlink: link, uplink: link, is_upload: false }, seed)
}

fn measure_longest_writer_wait(seed: u64, has_seen_shorter_path: bool) -> Result<Duration, Failure> {
    let session = start_idle_session("rate=10 delay=300 queue=1000", seed, has_seen_shorter_path)?;
    Ok(measure_write_ages(session, 30, (200, millis(20)), seconds(15))?.pop().expect("a stream has opened"))
}

/// A slow start alone leaves them 2.1 s behind. See `journal/bugs/idle-start-wait.md`.
#[test]
#[should_panic(expected = "the target is missed")]
fn writers_that_start_together_on_an_idle_long_link_wait_only_for_a_slow_start() {
    check_median_delay(7, millis(2500), millis(4500), |seed| measure_longest_writer_wait(seed, false));
}

/// About five seeds in six fail. See `journal/bugs/idle-start-wait.md`.
#[test]
#[should_panic(expected = "the target is missed")]
fn no_write_waits_5_seconds_on_an_idle_link_whose_path_has_become_longer() {
    let waits: Vec<_> = (0..8).map(|seed| measure_longest_writer_wait(seed, true).unwrap()).collect();
    assert!(waits.iter().all(|&wait| wait < seconds(8)), "a wait exceeds the bound of 8 s: {waits:.2?}");
    assert!(waits.iter().all(|&wait| wait < seconds(5)), "the target is missed: {waits:.2?}");
}

/// The video needs 75% of the link. See `journal/transfer-start.md`.
#[test]
#[should_panic(expected = "the target is missed")]
fn video_on_a_lossy_ships_link_stays_under_900_ms_behind() {
    check_median_delay(9, millis(900), seconds(5), |seed| {
        let session = start_idle_session("rate=2 delay=350 queue=1000 loss=0.005", seed, false)?;
        let ages = measure_write_ages(session, 1, (7500, millis(40)), seconds(40))?;
        Ok(ages[ages.len() / 2])
    });
}

/// The three streams need a quarter of the link. See `journal/promise-check.md`.
#[test]
#[should_panic(expected = "the target is missed")]
fn no_write_of_a_steady_stream_waits_5_seconds_behind_another_programs_queue() {
    check_median_delay(7, seconds(5), seconds(16), |seed| {
        let (mut simulation, client) = start_idle_session("rate=9.6 delay=20 queue=500", seed, false)?;
        let relay = simulation.topology().select_hosts(Role::Relay)[0];
        simulation.start_tcp_flow(relay, client, TcpAlgorithm::Cubic);
        simulation.run_for(seconds(10))?;
        let mut ages = measure_write_ages((simulation, client), 3, (10_000, millis(100)), seconds(60))?;
        Ok(ages.pop().expect("a stream has opened"))
    });
}

/// The target is about plain TCP's added p99 on that link in `scenarios/access-link.toml`.
#[test]
#[should_panic(expected = "the target is missed")]
fn keystrokes_on_a_cellular_link_wait_no_longer_than_over_plain_tcp() {
    let link = "rate=2 step_rate=20 step_time=5000 delay=30 queue_bytes=750000 loss=0.01";
    check_median_delay(5, millis(550), millis(800), |seed| Ok(create_trial(link, seed).run()?.get_added_p99()));
}

/// See `journal/port-competition.md`.
#[test]
#[should_panic(expected = "the target is missed")]
fn keystrokes_wait_under_a_second_when_the_rate_of_a_sites_link_falls_tenfold() {
    let link = "rate=2 step_rate=20 step_time=10000 delay=10 queue_bytes=1000000";
    check_median_delay(9, seconds(1), millis(3500), |seed| {
        let trial = LoadTrial { bottleneck: Bottleneck::Connector, bulk_client_count: 6, ..create_trial(link, seed) };
        Ok(trial.run()?.get_added_p99())
    });
}

/// See `journal/bugs/partition-delay.md`.
#[test]
fn a_session_resumes_within_10_seconds_while_a_partition_leaves_a_path() {
    let check = |offset| run_seed(FIRST_PARTITION_SEED + offset).map(drop);
    let offsets = [930_015_979, 930_055_447, 930_077_186, 930_079_871];
    let failures = assert_failure_count(offsets, offsets.len(), "interrupted although a path exists", check);
    assert!(!failures.is_empty(), "no seed shows the delay; replace the seeds, or remove the known issue");
}

/// Any change of timing can move the bug to other seeds. See `journal/bugs/late-break-report.md`.
#[test]
fn the_far_end_reports_a_break_within_5_seconds_behind_a_relay_of_64_kbit_s() {
    assert_failure_count([930_084_575], 1, "no report of the far end's break", |seed| run_seed(seed).map(drop));
}
