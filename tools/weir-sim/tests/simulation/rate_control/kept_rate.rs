//! A link starts as fast as TCP, keeps its rate across pauses, and gives up a kept rate that has become wrong.

use std::time::Duration;

use weir_directory::Role;
use weir_sim::{AccessLink, Expectation, Failure, HostId, LinkConfig, Simulation, Source, StreamHandle, StreamPlan};

use crate::support::{TestResult, assert_failure_count, create_topology, millis, run_until, seconds, start_simulation};

const FAST_LINK: &str = "rate=200 delay=75 queue_bytes=2500000";

/// Returns a client that has typed across `link` for a while, and its keystrokes.
fn start_typing(link: &str, seed: u64) -> Result<(Simulation, HostId, StreamHandle), Failure> {
    let mut topology = create_topology(6);
    topology.intra_region_rtt = Duration::from_micros(200);
    topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::DATA_CENTER);
    let (mut simulation, client) = start_simulation(topology, seed)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 10_000);
    simulation.update_port(client, |_| link.parse().unwrap());
    simulation.run_for(seconds(8))?;
    let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 10_000));
    simulation.run_for(seconds(8))?;
    Ok((simulation, client, keystrokes))
}

fn measure_download(simulation: &mut Simulation, client: HostId, size: u64) -> Result<Duration, Failure> {
    let (start, handle) = (simulation.now(), simulation.add_stream(StreamPlan::download(client, 0, size)));
    run_until(simulation, seconds(30), |it| it.get_stream(handle).count_read_bytes() == size)?;
    Ok(simulation.now() - start)
}

/// Returns the sorted one-way delays of `count` writes of `size` bytes by the service, after as many for warm-up.
fn measure_writes(link: &str, seed: u64, size: u64, interval: Duration, count: u32) -> Result<Vec<Duration>, Failure> {
    let (mut simulation, client, _) = start_typing(link, seed)?;
    let source = Source::Periodic { size, interval, count: (2 * count).into() };
    let handle = simulation.add_stream(StreamPlan::new(client, 0, Source::Bytes(0), source));
    let mut delays = Vec::new();
    for index in 0..2 * count {
        let end_offset = u64::from(index + 1) * size;
        run_until(&mut simulation, seconds(30), |it| it.get_stream(handle).count_read_bytes() >= end_offset)?;
        let written_at = simulation.get_stream(handle).service.as_ref().unwrap().created_at + interval * index;
        delays.extend((index >= count).then_some(simulation.now() - written_at));
    }
    delays.sort();
    Ok(delays)
}

#[test]
fn a_burst_after_a_pause_needs_no_further_round_trip() -> TestResult {
    // After a long pause, the first flight is limited to two initial windows.
    for (seed, (interval, size)) in (0..).zip([(millis(700), 30_000), (seconds(2), 22_000)]) {
        let delays = measure_writes("rate=20 delay=40 queue=500", seed, size, interval, 20)?;
        // A second flight would arrive after 120 ms.
        assert!(delays[delays.len() / 2] < millis(110), "interval = {interval:?}: {delays:?}");
    }
    Ok(())
}

#[test]
fn a_first_transfer_takes_about_as_long_as_a_slow_start_and_later_ones_less() -> TestResult {
    for seed in 0..3 {
        let (mut simulation, client, _) = start_typing(FAST_LINK, seed)?;
        // TCP needs 12 round trips of 150 ms.
        let first_time = measure_download(&mut simulation, client, 10_000_000)?;
        simulation.run_for(seconds(5))?;
        let second_time = measure_download(&mut simulation, client, 10_000_000)?;
        assert!(first_time < millis(2500) && second_time < millis(1950), "{first_time:?}, {second_time:?}");
    }
    Ok(())
}

#[test]
fn a_kept_rate_is_given_up_if_the_link_has_become_slow() -> TestResult {
    for seed in 0..3 {
        let (mut simulation, client, keystrokes) = start_typing(FAST_LINK, seed)?;
        measure_download(&mut simulation, client, 20_000_000)?;
        simulation.update_port(client, |link| link.with_rate_mbit(5.0));
        simulation.run_for(seconds(5))?;
        let mut measure_longest_echo = |duration| {
            simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
            simulation.reset_latencies(keystrokes);
            simulation.run_for(duration)?;
            Ok::<_, Failure>(Duration::from_micros(simulation.get_stream(keystrokes).latency_micros.max()))
        };
        // The old rate's window would take 7 s.
        let (first_delay, later_delay) = (measure_longest_echo(seconds(3))?, measure_longest_echo(seconds(3))?);
        assert!(first_delay < millis(700) && later_delay < millis(200), "{first_delay:?}, {later_delay:?}");
    }
    Ok(())
}

/// Returns the keystrokes' median and longest round trips in the next 10 s.
fn measure_echoes(simulation: &mut Simulation, keystrokes: StreamHandle) -> Result<[Duration; 2], Failure> {
    simulation.reset_latencies(keystrokes);
    simulation.run_for(seconds(10))?;
    let latencies = &simulation.get_stream(keystrokes).latency_micros;
    Ok([latencies.value_at_quantile(0.5), latencies.max()].map(Duration::from_micros))
}

#[test]
fn a_link_that_has_become_very_slow_in_a_pause_gets_no_lasting_queue() -> TestResult {
    for (seed, rate_mbit) in (0..8).zip([30, 200].into_iter().cycle()) {
        let (mut simulation, client, keystrokes) = start_typing(&format!("rate={rate_mbit} delay=40 queue=500"), seed)?;
        measure_download(&mut simulation, client, 15_000_000)?;
        simulation.run_for(seconds(1))?;
        simulation.update_port(client, |_| "rate=0.3 delay=40 queue=5000".parse().unwrap());
        simulation.run_for(seconds(3))?;
        simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
        let [_, longest] = measure_echoes(&mut simulation, keystrokes)?;
        let [later_median, _] = measure_echoes(&mut simulation, keystrokes)?;
        assert!(longest < seconds(2) && later_median < millis(400), "seed {seed}: {longest:?}, {later_median:?}");
    }
    Ok(())
}

#[test]
fn late_reports_do_not_refill_the_queue_after_a_drop_in_capacity() -> TestResult {
    let mut medians = Vec::new();
    for seed in 0..5 {
        let (mut simulation, client, keystrokes) = start_typing("rate=20 delay=40 queue=1000", seed)?;
        for plan in [StreamPlan::download, StreamPlan::upload] {
            simulation.add_stream(plan(client, 0, 1 << 40));
        }
        simulation.run_for(seconds(5))?;
        simulation.update_port(client, |link| link.with_rate_mbit(0.5));
        medians.push(measure_echoes(&mut simulation, keystrokes)?[0]);
    }
    medians.sort();
    assert!(medians[2] < millis(500), "{medians:?}");
    Ok(())
}

#[test]
fn a_download_on_a_long_path_regains_half_its_rate_soon_after_an_outage() -> TestResult {
    let mut byte_counts = Vec::new();
    for seed in 0..5 {
        let link: LinkConfig = "rate=2 delay=350 queue=1000".parse().unwrap();
        let (mut simulation, client, _) = start_typing(&link.to_string(), seed)?;
        let download = simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
        simulation.run_for(seconds(20))?;
        simulation.update_port(client, |_| LinkConfig { loss: 1.0, ..link });
        simulation.run_for(seconds(2))?;
        simulation.update_port(client, |_| link);
        let start_offset = simulation.get_stream(download).count_read_bytes();
        simulation.run_for(seconds(12))?;
        byte_counts.push(simulation.get_stream(download).count_read_bytes() - start_offset);
    }
    byte_counts.sort();
    // The median, since a session that moves to another entry repeats its window.
    assert!(byte_counts[2] > 12 * 110_000, "bytes in 12 s: {byte_counts:?}");
    Ok(())
}

#[test]
fn loss_does_not_cap_a_stream_that_leaves_capacity_spare() -> TestResult {
    for seed in 0..6 {
        let delays = measure_writes("rate=5 delay=40 queue=500 loss=0.03", seed, 6250, millis(33), 500)?;
        let [median, p90] = [50, 90].map(|percent| delays[delays.len() * percent / 100]);
        assert!(median < millis(150) && p90 < millis(350), "seed {seed}: {median:?}, {p90:?}");
    }
    Ok(())
}

#[test]
fn video_on_a_lossy_link_does_not_wait_for_retransmission_timeouts() -> TestResult {
    for seed in 0..6 {
        let delays = measure_writes("rate=5 delay=40 queue=500 loss=0.03", seed, 7500, millis(40), 600)?;
        let p99 = delays[delays.len() * 99 / 100];
        assert!(p99 < millis(400), "seed {seed}: {p99:?}");
    }
    Ok(())
}

/// None of 200 seeds fails. One in 20 did while a run of losses moved the session.
#[test]
fn video_on_a_lossy_link_is_not_delayed_by_moves() {
    assert_failure_count(6..106, 1, "p99 = ", |seed| {
        let delays = measure_writes("rate=5 delay=40 queue=500 loss=0.03", seed, 7500, millis(40), 600)?;
        let p99 = delays[delays.len() * 99 / 100];
        assert!(p99 < millis(400), "p99 = {p99:?}");
        Ok(())
    });
}

#[test]
fn rare_loss_does_not_limit_a_fast_long_path() -> TestResult {
    for seed in 0..3 {
        let (mut simulation, client, _) = start_typing("rate=100 delay=75 queue=100 loss=0.001", seed)?;
        let time = measure_download(&mut simulation, client, 60_000_000)?;
        assert!(time < seconds(11), "seed {seed}: {time:?}");
    }
    Ok(())
}
