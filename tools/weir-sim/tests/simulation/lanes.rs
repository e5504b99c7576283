//! Traffic between a keystroke and a download: small writes, many opens and video.

use std::time::Duration;

use weir_sim::{AccessLink, Expectation, Failure, Fault, HostId, Simulation, Source, StreamHandle, StreamPlan};

use crate::{credit::count_read_bytes, support::*};

const SLOW_LINK: &str = "rate=0.512 delay=40 queue=1000";
const HOTEL_LINK: &str = "rate=5 delay=40 queue=500";

/// Returns a client behind `link`, and its stream of keystrokes.
fn start_typing(link: &str, seed: u64) -> Result<(Simulation, HostId, StreamHandle), Failure> {
    let mut topology = create_topology(6);
    topology.intra_region_rtt = Duration::from_micros(200);
    let client = topology.add_client(0, AccessLink::DATA_CENTER);
    let (mut simulation, _) = start_simulation(topology, seed)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
    simulation.update_port(client, |_| link.parse().unwrap());
    let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(199), 1000));
    simulation.run_for(seconds(10))?;
    Ok((simulation, client, keystrokes))
}

fn plan_writes(client: HostId, size: u64, interval: Duration, is_upload: bool) -> StreamPlan {
    let (writes, nothing) = (Source::Periodic { size, interval, count: 100_000 }, Source::Bytes(0));
    if is_upload { StreamPlan::new(client, 0, writes, nothing) } else { StreamPlan::new(client, 0, nothing, writes) }
}

fn get_latency(simulation: &Simulation, handle: StreamHandle, quantile: f64) -> Duration {
    Duration::from_micros(simulation.get_stream(handle).latency_micros.value_at_quantile(quantile))
}

/// Each stream writes `size` bytes every 20 ms. Returns the keystrokes' p99 and the streams' bytes per second.
fn measure_small_writes(stream_count: u64, size: u64, is_upload: bool, seed: u64) -> Result<(Duration, u64), Failure> {
    let (mut simulation, client, keystrokes) = start_typing(SLOW_LINK, seed)?;
    let plan = plan_writes(client, size, millis(20), is_upload);
    let add_writer = |index| simulation.add_stream(StreamPlan { start_delay: millis(7 * index), ..plan.clone() });
    let writers: Vec<_> = (0..stream_count).map(add_writer).collect();
    simulation.run_for(seconds(5))?;
    let (longest_latency, start_count) =
        (get_latency(&simulation, keystrokes, 1.0), count_read_bytes(&simulation, &writers));
    assert!(longest_latency < seconds(1), "longest_latency = {longest_latency:?}");
    simulation.reset_latencies(keystrokes);
    simulation.run_for(seconds(40))?;
    assert_eq!(count_interruptions(&simulation), 0);
    Ok((get_latency(&simulation, keystrokes, 0.99), (count_read_bytes(&simulation, &writers) - start_count) / 40))
}

/// With a cell for each write, they would need 1.6 times the link.
#[test]
fn small_writes_coalesce_and_keep_their_rate_on_a_slow_link() -> TestResult {
    for (seed, is_upload) in [(1, false), (2, true)] {
        let (p99, bytes_per_second) = measure_small_writes(6, 40, is_upload, seed)?;
        assert!(p99 < millis(140) && bytes_per_second >= 11_900, "p99 = {p99:?} at {bytes_per_second} bytes/s");
    }
    Ok(())
}

#[test]
fn keystrokes_pass_small_writes_that_fill_the_link() -> TestResult {
    for (seed, is_upload) in [(1, false), (2, true)] {
        let (p99, bytes_per_second) = measure_small_writes(12, 200, is_upload, seed)?;
        assert!(p99 < millis(300) && bytes_per_second >= 42_000, "p99 = {p99:?} at {bytes_per_second} bytes/s");
    }
    Ok(())
}

#[test]
fn small_writes_do_not_wait_on_a_link_without_a_queue() -> TestResult {
    let (mut simulation, client, _) = start_typing(HOTEL_LINK, 1)?;
    let typists = [(); 6].map(|()| simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(20), 500)));
    simulation.run_for(seconds(10))?;
    for p99 in typists.map(|handle| get_latency(&simulation, handle, 0.99)) {
        assert!(p99 < millis(86), "p99 = {p99:?}");
    }
    Ok(())
}

#[test]
fn many_typists_in_one_session_are_not_held_back_beside_an_upload() -> TestResult {
    let (mut simulation, client, _) = start_typing(HOTEL_LINK, 1)?;
    let plan = StreamPlan::keystrokes(client, 0, millis(199), 1000);
    let add_typist = |index: u64| simulation.add_stream(StreamPlan { start_delay: millis(17 * index), ..plan.clone() });
    let typists: Vec<_> = (0..60).map(add_typist).collect();
    simulation.add_stream(StreamPlan::upload(client, 0, 1 << 40));
    simulation.run_for(seconds(5))?;
    typists.iter().for_each(|&handle| simulation.reset_latencies(handle));
    simulation.run_for(seconds(20))?;
    let mut latencies = simulation.get_stream(typists[0]).latency_micros.clone();
    typists[1..].iter().for_each(|&handle| latencies += &simulation.get_stream(handle).latency_micros);
    let p99 = Duration::from_micros(latencies.value_at_quantile(0.99));
    assert!(p99 < millis(105), "p99 = {p99:?}");
    Ok(())
}

#[test]
fn video_passes_a_download_of_its_own_session() -> TestResult {
    let (mut simulation, client, _) = start_typing(HOTEL_LINK, 1)?;
    let (frame_size, interval) = (6000, millis(33));
    let video = simulation.add_stream(plan_writes(client, frame_size, interval, false));
    let download = simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
    simulation.run_for(seconds(5))?;
    let started_at = simulation.get_stream(video).service.as_ref().unwrap().created_at;
    for index in 160..600 {
        let size = frame_size * u64::from(index + 1);
        run_until(&mut simulation, seconds(1), |it| it.get_stream(video).count_read_bytes() >= size)?;
        let delay = simulation.now() - (started_at + interval * index);
        assert!(delay < millis(120), "delay = {delay:?} for frame {index}");
    }
    assert!(count_read_bytes(&simulation, &[download]) > 6_000_000);
    Ok(())
}

/// A slow start alone would leave the writes about 2 s behind.
#[test]
fn writers_that_start_together_on_an_idle_long_link_catch_up() -> TestResult {
    for (seed, (stream_count, size, is_upload)) in (0..).zip([(30, 200, false), (30, 200, true), (60, 40, true)]) {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        simulation.update_port(client, |_| "rate=10 delay=300 queue=1000".parse().unwrap());
        // The restart leaves no link that has seen a shorter path.
        [Fault::Crash(client), Fault::Recover(client)].into_iter().try_for_each(|it| simulation.inject_fault(it))?;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1000), 2));
        simulation.run_for(seconds(40))?;
        let plan = plan_writes(client, size, millis(20), is_upload);
        let add_writer = |index| {
            simulation.add_stream(StreamPlan { start_delay: millis(20) * index / stream_count, ..plan.clone() })
        };
        let writers: Vec<_> = (0..stream_count).map(add_writer).collect();
        // Each has then made about 330 writes, of which 17 are in transit.
        simulation.run_for(seconds(8))?;
        let write_count = writers.iter().map(|&it| simulation.get_stream(it).count_read_bytes() / size).min().unwrap();
        assert!(write_count > 280, "write_count = {write_count} with seed {seed}");
    }
    Ok(())
}

#[test]
fn data_that_is_sent_with_many_opens_is_paced() -> TestResult {
    for seed in 1..=8 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        simulation.update_port(client, |_| "rate=0.128 delay=50 queue=500".parse().unwrap());
        let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 1000));
        simulation.run_for(seconds(10))?;
        (0..64).for_each(|_| _ = simulation.add_stream(StreamPlan::upload(client, 0, 10_000)));
        simulation.run_for(seconds(90))?;
        let latency = get_latency(&simulation, keystrokes, 1.0);
        assert!(latency < seconds(3), "latency = {latency:?} with seed {seed}");
    }
    Ok(())
}

/// An equal share is about 400 bytes per second, which is less than the keystrokes need.
#[test]
fn keystrokes_that_fell_behind_pass_hundreds_of_transfers_again() -> TestResult {
    for (is_upload, transfer_size, pause) in [(false, 1 << 30, 5), (true, 90_000, 5), (false, 90_000, 30)] {
        let (mut simulation, client, _) = start_typing("rate=1 delay=40 queue=500", 1)?;
        let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(30), 10_000));
        let plan = if is_upload { StreamPlan::upload } else { StreamPlan::download };
        (0..300).for_each(|_| _ = simulation.add_stream(plan(client, 0, transfer_size)));
        simulation.run_for(seconds(10))?;
        simulation.inject_fault(Fault::Pause(client))?;
        simulation.run_for(seconds(pause))?;
        simulation.inject_fault(Fault::Recover(client))?;
        simulation.run_for(seconds(10))?;
        simulation.reset_latencies(keystrokes);
        simulation.run_for(seconds(10))?;
        let (count, p99) =
            (simulation.get_stream(keystrokes).latency_micros.len(), get_latency(&simulation, keystrokes, 0.99));
        assert!(count > 320 && p99 < millis(400), "{count} echoes with p99 = {p99:?} after a pause of {pause} s");
    }
    Ok(())
}
