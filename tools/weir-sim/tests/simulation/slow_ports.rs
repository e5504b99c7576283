//! Traffic that starts together on a slow port interrupts no stream.

use std::time::Duration;

use weir_sim::{Failure, HostId, Source, StreamPlan};

use crate::support::*;

const NARROW_LINK: &str = "rate=0.128 delay=50 queue=500";

/// Runs the streams beside a typist for a minute, and returns the longest keystroke. An interruption is a failure.
fn measure_longest_keystroke(seed: u64, create_plans: impl Fn(HostId) -> Vec<StreamPlan>) -> Result<Duration, Failure> {
    let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
    simulation.update_port(client, |_| NARROW_LINK.parse().unwrap());
    let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 1000));
    simulation.run_for(seconds(10))?;
    create_plans(client).into_iter().for_each(|plan| _ = simulation.add_stream(plan));
    simulation.run_for(seconds(60))?;
    Ok(Duration::from_micros(simulation.get_stream(keystrokes).latency_micros.max()))
}

#[test]
fn downloads_at_128_kbit_s_interrupt_no_stream() -> TestResult {
    for seed in 1..=96 {
        measure_longest_keystroke(seed, |client| vec![StreamPlan::download(client, 0, 1_000_000); 4])?;
    }
    Ok(())
}

/// Each stream writes 40 bytes every 20 ms, to the client if `seed` is even.
fn check_small_writes(stream_count: u64, seed: u64) -> TestResult {
    let mut sources = [Source::Bytes(0), Source::Periodic { size: 40, interval: millis(20), count: 100_000 }];
    sources.rotate_left(seed as usize % 2);
    let latency = measure_longest_keystroke(seed, |client| {
        let plan = StreamPlan::new(client, 0, sources[0], sources[1]);
        (0..stream_count).map(|index| StreamPlan { start_delay: millis(7 * index), ..plan.clone() }).collect()
    })?;
    assert!(latency < seconds(4), "latency = {latency:?} with seed {seed}");
    Ok(())
}

/// A cell for each write would need up to three times the link, and nine times with copies.
#[test]
fn small_writes_at_128_kbit_s_rarely_interrupt_a_stream() {
    assert_failure_count(1..=48, 3, "no fault touched", |seed| check_small_writes(1 + seed / 2 % 3, seed));
}

/// Open bugs. Each test is expected to fail.
mod known_issues {
    /// They offer four times the link's rate. About half of the seeds fail.
    #[test]
    #[should_panic(expected = "no fault touched")]
    fn thirty_streams_of_small_writes_at_128_kbit_s_interrupt_no_stream() {
        (1..=24).try_for_each(|seed| super::check_small_writes(30, seed)).unwrap_or_else(|failure| panic!("{failure}"));
    }
}
