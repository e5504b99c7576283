//! Checks each property of rate control over many drawn links, none of which its constants were fitted to.
//! The limits are well outside what single links show, so that a failure means a defect and not a seed.

mod access_link;
mod competition;
mod kept_rate;
mod start;

use std::{ops::Range, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_proto::link::Connection;
use weir_sim::{
    Bottleneck, Degradation, DrawnLink, Expectation, Fault, HostId, LinkConfig, LinkLocation, LoadResult, LoadTrial,
    Simulation, StreamPlan, TcpAlgorithm,
};

use crate::support::{TestResult, assert_failure_count, create_topology, millis, run_until, seconds, start_simulation};

const LINK_COUNT: u64 = 12;

/// Runs a trial on a link of 2 to 8 Mbit/s with an RTT of 20 to 120 ms and a long queue.
fn run_trial(seed: u64, adapt: impl Fn(&mut LoadTrial, &mut StdRng)) -> LoadResult {
    let mut rng = StdRng::seed_from_u64(seed);
    let link = LinkConfig::default().with_rate_mbit(rng.random_range(2.0..8.0)).with_queue_time(millis(400));
    let link = link.with_delay(millis(rng.random_range(10..60)));
    let mut trial = LoadTrial::new(DrawnLink { downlink: link, uplink: link, is_upload: seed % 2 == 1 }, seed);
    (trial.uplink, trial.seconds) = (None, 40);
    adapt(&mut trial, &mut rng);
    let result = trial.run().unwrap_or_else(|failure| panic!("{trial:?} {failure}"));
    println!("{}: {result:.2?}", trial.downlink);
    result
}

/// Runs a trial for each of `LINK_COUNT` links.
fn run_trials(adapt: impl Fn(&mut LoadTrial, &mut StdRng)) -> Vec<LoadResult> {
    // Other seeds show whether a limit is marginal.
    let first_seed = std::env::var("WEIR_FIRST_LINK_SEED").map_or(0, |seed| seed.parse().expect("a seed is a number"));
    (first_seed..first_seed + LINK_COUNT).map(|seed| run_trial(seed, &adapt)).collect()
}

/// Checks the median against `median_range` and every value against `range`.
#[track_caller]
fn check_values(
    results: &[LoadResult],
    get_value: fn(&LoadResult) -> f64,
    median_range: Range<f64>,
    range: Range<f64>,
) {
    let mut values: Vec<_> = results.iter().map(get_value).collect();
    values.sort_by(f64::total_cmp);
    assert!(
        median_range.contains(&values[values.len() / 2]) && values.iter().all(|it| range.contains(it)),
        "{values:.2?}"
    );
}

fn get_added_p99_ms(result: &LoadResult) -> f64 {
    result.get_added_p99().as_secs_f64() * 1e3
}

fn get_added_median_ms(result: &LoadResult) -> f64 {
    result.loaded_median.saturating_sub(result.unloaded_median).as_secs_f64() * 1e3
}

#[test]
fn a_fifo_is_filled_with_a_short_queue() {
    let results = run_trials(|_, _| {});
    check_values(&results, get_added_p99_ms, 0.0..15.0, 0.0..35.0);
    check_values(&results, |it| it.utilization, 0.94..1.01, 0.9..1.01);
}

fn share_connector_port(trial: &mut LoadTrial, rng: &mut StdRng) {
    (trial.bottleneck, trial.bulk_client_count, trial.ramp) = (Bottleneck::Connector, rng.random_range(2..6), 5);
}

fn check_shared_fifo_delay(seed: u64) -> TestResult {
    let added_p99_ms = get_added_p99_ms(&run_trial(seed, share_connector_port));
    assert!(added_p99_ms < 120.0, "added_p99_ms = {added_p99_ms}");
    Ok(())
}

/// None of 600 trials has failed, and one in 100 did while each link judged the queue alone.
#[test]
fn links_that_share_a_fifo_rarely_add_120_ms() {
    assert_failure_count(0..120, 1, "added_p99_ms = ", check_shared_fifo_delay);
}

#[test]
fn links_that_share_a_fifo_keep_it_short_and_none_starves() {
    let results = run_trials(share_connector_port);
    check_values(&results, get_added_p99_ms, 0.0..40.0, 0.0..120.0);
    check_values(&results, |it| it.utilization, 0.92..1.01, 0.85..1.01);
    check_values(&results, |it| it.fairness, 0.6..1.01, 0.25..1.01);
}

#[test]
fn a_lightly_used_link_is_not_starved_by_busy_ones() {
    let results = run_trials(|trial, rng| {
        (trial.bottleneck, trial.bulk_client_count) = (Bottleneck::Relays, rng.random_range(2..6));
        (trial.download_count, trial.upload_count, trial.seconds) = (2, 0, 20);
        trial.downlink = trial.downlink.with_rate_mbit(rng.random_range(10.0..20.0)).with_delay(millis(5));
    });
    check_values(&results, |it| it.longest_reply.as_secs_f64(), 0.0..0.7, 0.0..2.0);
}

#[test]
fn a_short_reply_on_a_new_or_idle_link_does_not_wait_for_the_pacer() -> TestResult {
    for (seed, delay_ms) in (0..).zip([1, 5, 20, 40, 100]) {
        let (mut simulation, client) = start_simulation(create_topology(3), seed)?;
        simulation.update_port(client, |_| LinkConfig::default().with_rate_mbit(200.0).with_delay(millis(delay_ms)));
        simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 1000));
        let mut measure_reply = |size| {
            simulation.run_for(seconds(10))?;
            let (start, handle) = (simulation.now(), simulation.add_stream(StreamPlan::download(client, 0, size)));
            run_until(&mut simulation, seconds(5), |it| it.get_stream(handle).count_read_bytes() == size)?;
            Ok::<_, weir_sim::Failure>(simulation.now() - start)
        };
        let one_byte_time = measure_reply(1)?;
        for size in [7000, 10_000] {
            let time = measure_reply(size)?;
            assert!(time <= one_byte_time + millis(4), "{size} bytes in {time:?}, one in {one_byte_time:?}");
        }
    }
    Ok(())
}

fn check_random_loss(opaque_kernels: bool) {
    let results = run_trials(|trial, rng| {
        (trial.downlink.loss, trial.opaque_kernels) = (rng.random_range(0.003..0.02), opaque_kernels);
    });
    let (min_median, min_value) = if opaque_kernels { (0.85, 0.65) } else { (0.9, 0.8) };
    check_values(&results, |it| it.utilization, min_median..1.01, min_value..1.01);
    check_values(&results, get_added_median_ms, 0.0..15.0, 0.0..40.0);
}

#[test]
fn random_loss_is_not_taken_for_congestion() {
    check_random_loss(false);
}

#[test]
fn random_loss_is_not_taken_for_congestion_without_the_kernels_counts() {
    check_random_loss(true);
}

fn check_policer(opaque_kernels: bool) {
    let results = run_trials(|trial, rng| {
        trial.downlink = trial.downlink.with_policer(rng.random_range(30_000..150_000));
        trial.opaque_kernels = opaque_kernels;
    });
    check_values(&results, |it| it.drop_rate, 0.0..0.015, 0.0..0.04);
    // A keystroke that meets a drop waits for a round trip.
    check_values(&results, get_added_p99_ms, 0.0..2.5, 0.0..120.0);
    check_values(&results, |it| it.utilization, 0.85..1.01, 0.7..1.02);
}

#[test]
fn a_policer_is_found_and_rarely_exceeded() {
    check_policer(false);
}

#[test]
fn a_policer_is_found_without_the_kernels_counts() {
    check_policer(true);
}

#[test]
fn a_varying_rate_is_followed() {
    let results = run_trials(|trial, rng| {
        (trial.downlink.variation, trial.downlink.aggregation) = (0.5, millis(rng.random_range(2..10)));
    });
    check_values(&results, get_added_p99_ms, 0.0..150.0, 0.0..300.0);
    check_values(&results, |it| it.utilization, 0.75..1.01, 0.6..1.01);
}

/// A link that is dialed behind the competitors' full queue takes it for its base, in about 2% of the trials.
/// `journal/continuous-integration.md` derives the limit of this open bug.
#[test]
fn a_link_beside_cubic_flows_gets_about_one_share() {
    let add_competitors = |trial: &mut LoadTrial, rng: &mut StdRng| {
        (trial.download_count, trial.upload_count, trial.seconds) = (2, 0, 60);
        (trial.competitor_count, trial.competitor_lead) = (rng.random_range(1..=3), rng.random_range(0..10));
    };
    let results: Vec<_> = (0..96).map(|seed| run_trial(seed, add_competitors)).collect();
    let get_ratio = |result: &LoadResult| result.goodput_share / result.competitor_share;
    check_values(&results, get_ratio, 0.7..1.5, 0.0..3.0);
    let starved_count = results.iter().filter(|it| get_ratio(it) < 0.15).count();
    assert!(starved_count <= 5, "starved_count = {starved_count}");
}

/// Runs a download across a change of its path, and returns the keystrokes' p99 and the goodput's share of 5 Mbit/s.
fn measure_after_change(
    seed: u64,
    settling_time: Duration,
    change: impl Fn(&mut weir_sim::Simulation, weir_sim::HostId) -> TestResult,
) -> Result<(Duration, f64), weir_sim::Failure> {
    let (mut simulation, client) = start_simulation(create_topology(3), seed)?;
    simulation.expectation = Expectation::Safety;
    simulation.update_port(client, |_| "rate=5 delay=20 queue=400".parse().unwrap());
    let download = simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
    simulation.run_for(seconds(5))?;
    change(&mut simulation, client)?;
    simulation.run_for(settling_time)?;
    let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(47), 200));
    let earlier_bytes = simulation.get_stream(download).count_read_bytes();
    simulation.run_for(seconds(10))?;
    let p99 = Duration::from_micros(simulation.get_stream(keystrokes).latency_micros.value_at_quantile(0.99));
    Ok((p99, (simulation.get_stream(download).count_read_bytes() - earlier_bytes) as f64 / 6.25e6))
}

#[test]
fn a_longer_route_becomes_the_base_delay() -> TestResult {
    for (seed, added_ms) in (0..).zip([4, 10, 25, 60, 150]) {
        let settling_time = seconds(if added_ms < 100 { 8 } else { 45 });
        let (p99, goodput_share) = measure_after_change(seed, settling_time, |simulation, client| {
            let config = simulation.get_link_config(LinkLocation::Downlink(client));
            simulation.set_link_config(LinkLocation::Downlink(client), config.with_delay(millis(20 + added_ms)));
            Ok(())
        })?;
        assert!(p99 < millis(90 + added_ms) && goodput_share > 0.8, "{added_ms} ms: {p99:?}, {goodput_share}");
    }
    Ok(())
}

fn measure_download_time(simulation: &mut Simulation, client: HostId) -> Result<Duration, weir_sim::Failure> {
    simulation.steps_per_conservation_check = 10_000;
    let (start, handle) = (simulation.now(), simulation.add_stream(StreamPlan::download(client, 0, 48 << 20)));
    simulation.run_until_streams_closed(&[handle], seconds(200))?;
    assert!(simulation.get_stream(handle).is_complete());
    Ok(simulation.now() - start)
}

#[test]
fn a_handover_to_a_long_path_is_not_taken_for_a_queue() {
    assert_failure_count(0..60, 1, "the download took", |seed| {
        let (idle_seconds, has_earlier_transfer) = [(0, false), (3, false), (0, true), (3, true)][seed as usize % 4];
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        simulation.expectation = Expectation::Safety;
        if has_earlier_transfer {
            simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(100), 2));
            simulation.add_stream(StreamPlan::download(client, 0, 1 << 20));
            simulation.run_for(seconds(3))?;
        }
        simulation.update_port(client, |_| "rate=50 delay=350".parse().unwrap());
        simulation.run_for(seconds(idle_seconds))?;
        let time = measure_download_time(&mut simulation, client)?;
        assert!(time < seconds(45), "time = {time:?}");
        assert!(time < seconds(30), "the download took {time:?}");
        Ok(())
    });
}

#[test]
fn jitter_does_not_end_the_growth_on_a_long_path() -> TestResult {
    for seed in 0..2 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.update_port(client, |_| "rate=50 delay=350 jitter=20".parse().unwrap());
        [Fault::Crash(client), Fault::Recover(client)].into_iter().try_for_each(|it| simulation.inject_fault(it))?;
        simulation.run_for(seconds(10))?;
        let time = measure_download_time(&mut simulation, client)?;
        assert!(time < seconds(55), "seed {seed}: {time:?}");
    }
    Ok(())
}

/// Degrades the entry relay 12 s into a download at an RTT of 700 ms. Returns the reasons of the session's moves, and the
/// goodput's share of the link in the last 10 s.
fn list_long_path_moves(
    seed: u64,
    degradation: Degradation,
    has_linux_kernels: bool,
) -> Result<(Vec<&'static str>, f64), weir_sim::Failure> {
    let mut topology = create_topology(6);
    topology.has_linux_kernels = has_linux_kernels;
    let (mut simulation, client) = start_simulation(topology, seed)?;
    simulation.expectation = Expectation::Safety;
    simulation.steps_per_conservation_check = 10_000;
    simulation.update_port(client, |_| "rate=20 delay=350".parse().unwrap());
    let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(100), 2));
    simulation.run_for(seconds(20))?;
    simulation.schedule_fault(seconds(12), Fault::Degrade(simulation.get_path(keystrokes).unwrap()[0], degradation));
    let download = simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
    simulation.run_for(seconds(26))?;
    let earlier_bytes = simulation.get_stream(download).count_read_bytes();
    simulation.run_for(seconds(10))?;
    let reasons = simulation.get_client(client).unwrap().collect_subflow_statistics().move_counts.into_keys().collect();
    Ok((reasons, (simulation.get_stream(download).count_read_bytes() - earlier_bytes) as f64 / 25e6))
}

#[test]
fn a_download_on_a_long_path_is_not_moved_for_a_small_extra_delay() -> TestResult {
    for seed in 0..2 {
        let (reasons, _) = list_long_path_moves(seed, Degradation::Delay(millis(50)), true)?;
        assert!(reasons.is_empty(), "seed {seed}: {reasons:?}");
    }
    Ok(())
}

#[test]
fn a_download_on_a_long_path_leaves_a_narrow_or_much_slower_relay() -> TestResult {
    for degradation in [Degradation::Rate { bits_per_second: 1_000_000 }, Degradation::Delay(millis(300))] {
        for has_linux_kernels in [true, false] {
            let (reasons, _) = list_long_path_moves(0, degradation, has_linux_kernels)?;
            assert!(!reasons.is_empty(), "{degradation:?}, has_linux_kernels = {has_linux_kernels}");
        }
    }
    Ok(())
}

/// `journal/continuous-integration.md` derives the limit of this open bug.
#[test]
fn a_download_on_a_long_path_leaves_a_lossy_relay() {
    assert_failure_count(0..60, 30, "stayed with", |seed| {
        let (reasons, goodput_share) = list_long_path_moves(seed, Degradation::Loss { percent: 2 }, false)?;
        assert!(goodput_share > 0.03, "goodput_share = {goodput_share}");
        assert!(!reasons.is_empty(), "the download stayed with {goodput_share} of its rate");
        Ok(())
    });
}

/// `journal/continuous-integration.md` derives the limit of this open bug.
#[test]
fn a_download_with_bbr_on_a_long_path_leaves_a_lossy_relay_or_keeps_half_of_its_rate() {
    assert_failure_count(0..60, 11, "stayed with", |seed| {
        let (reasons, goodput_share) = list_long_path_moves(seed, Degradation::Loss { percent: 2 }, true)?;
        assert!(goodput_share > 0.03, "goodput_share = {goodput_share}");
        assert!(!reasons.is_empty() || goodput_share > 0.5, "the download stayed with {goodput_share} of its rate");
        Ok(())
    });
}

#[test]
fn the_queue_is_short_again_after_a_competitor_has_left() -> TestResult {
    for seed in 0..6 {
        let (p99, goodput_share) = measure_after_change(seed, seconds(18), |simulation, client| {
            let connector = simulation.topology().select_hosts(weir_directory::Role::Connector)[0];
            let competitor = simulation.start_tcp_flow(connector, client, TcpAlgorithm::Cubic);
            simulation.run_for(seconds(15 + seed))?;
            simulation.black_hole_connection(competitor);
            Ok(())
        })?;
        assert!(p99 < millis(90) && goodput_share > 0.8, "seed {seed}: {p99:?}, {goodput_share}");
    }
    Ok(())
}

#[test]
fn a_dead_bulk_connection_closes_its_link_and_loses_no_byte() -> TestResult {
    for seed in 0..6 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.update_port(client, |_| "rate=5 delay=20 queue=400 loss=0.01".parse().unwrap());
        let plan = if seed % 2 == 0 { StreamPlan::download } else { StreamPlan::upload };
        let handle = simulation.add_stream(plan(client, 0, 8 << 20));
        simulation.run_for(seconds(4))?;
        let entry = simulation.get_path(handle).unwrap()[0];
        let connections = simulation.find_connections(client, entry);
        assert!(connections.len() > 3, "loss has added no connection: {connections:?}");
        let (socket, _) = *connections.iter().find(|(_, it)| *it == Connection::Bulk(seed as u8 / 3)).unwrap();
        simulation.black_hole_connection(socket);
        run_until(&mut simulation, seconds(5), |it| {
            it.find_connections(client, entry).iter().all(|it| it.0 != socket)
        })?;
        simulation.run_until_closed(seconds(10))?;
        assert!(simulation.get_stream(handle).is_complete());
    }
    Ok(())
}

#[test]
fn a_bulk_connection_that_fails_while_idle_is_found_before_its_next_use() -> TestResult {
    for seed in 0..4 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        simulation.expectation = Expectation::Safety;
        let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 1000));
        let download = simulation.add_stream(StreamPlan::download(client, 0, 1 << 20));
        run_until(&mut simulation, seconds(5), |it| it.get_stream(download).is_complete())?;
        simulation.run_for(seconds(3))?;
        let path = simulation.get_path(keystrokes).unwrap();
        let (near, far) = if seed % 2 == 0 { (client, path[0]) } else { (path[0], path[1]) };
        let connections = simulation.find_connections(near, far);
        let (socket, _) = *connections.iter().find(|(_, it)| *it == Connection::Bulk(0)).unwrap();
        simulation.black_hole_connection(socket);
        run_until(&mut simulation, seconds(30), |it| it.find_connections(near, far).iter().all(|it| it.0 != socket))?;
    }
    Ok(())
}

#[test]
fn connections_that_loss_has_added_retire_and_return() -> TestResult {
    for seed in 0..8 {
        let (mut simulation, client) = start_simulation(create_topology(3), seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.update_port(client, |_| "rate=5 delay=40 queue=400 loss=0.01".parse().unwrap());
        let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 1000));
        let plan = if seed % 2 == 0 { StreamPlan::download } else { StreamPlan::upload };
        for _ in 0..3 {
            let handle = simulation.add_stream(plan(client, 0, 2 << 20));
            run_until(&mut simulation, seconds(30), |it| it.get_stream(handle).is_complete())?;
            let entry = simulation.get_path(keystrokes).unwrap()[0];
            let count_connections = |it: &weir_sim::Simulation| it.find_connections(client, entry).len();
            let relays = simulation.topology().select_hosts(weir_directory::Role::Relay);
            assert!(relays.iter().any(|&relay| simulation.find_connections(client, relay).len() > 2), "seed {seed}");
            // The next transfer starts while the last connections are still retiring.
            let peak_count = count_connections(&simulation);
            run_until(&mut simulation, seconds(45), |it| count_connections(it) < peak_count.max(3))?;
        }
        simulation.run_for(seconds(60))?;
        let relays = simulation.topology().select_hosts(weir_directory::Role::Relay);
        assert!(relays.iter().all(|&relay| simulation.find_connections(relay, client).len() <= 2), "seed {seed}");
    }
    Ok(())
}

/// Open bugs. Each test is expected to fail.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the move delayed the download")]
    fn a_move_on_a_long_path_keeps_the_rate() {
        (0..4).try_for_each(check_move_on_long_path).unwrap();
    }

    fn check_move_on_long_path(seed: u64) -> TestResult {
        let [expected_time, time] = [false, true].map(|has_move| {
            let (mut simulation, client) = start_simulation(create_topology(6), seed).unwrap();
            simulation.expectation = Expectation::Safety;
            simulation.update_port(client, |_| "rate=50 delay=350".parse().unwrap());
            let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(100), 2));
            simulation.run_for(seconds(20)).unwrap();
            if has_move {
                simulation.schedule_fault(seconds(14), Fault::Drain(simulation.get_path(keystrokes).unwrap()[0]));
            }
            measure_download_time(&mut simulation, client).unwrap()
        });
        assert!(time < expected_time + seconds(3), "the move delayed the download from {expected_time:?} to {time:?}");
        Ok(())
    }
}
