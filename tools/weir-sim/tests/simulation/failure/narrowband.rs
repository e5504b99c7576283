//! A relay crashes while keystrokes and transfers fill a 128 kbit/s link.

use std::time::Duration;

use weir_directory::Role;
use weir_sim::{AccessLink, Expectation, Failure, Fault, Source, StreamPlan};

use crate::support::*;

/// `journal/continuous-integration.md` derives the limit of this open bug.
#[test]
fn few_streams_wait_5_s_for_data_and_none_waits_11_s() {
    assert_failure_count(0..400, 8, "for more than 5 s", |seed| {
        let result = measure_longest_wait(seed, Expectation::Availability);
        // The simulator stops at a missed deadline, so a second run measures the whole wait.
        let wait = result.clone().or_else(|_| measure_longest_wait(seed, Expectation::Safety))?;
        assert!(wait < seconds(11), "wait = {wait:?}");
        assert!(wait < seconds(5), "a stream waited for data for more than 5 s: {wait:?}");
        result.map(drop)
    });
}

fn measure_longest_wait(seed: u64, expectation: Expectation) -> Result<Duration, Failure> {
    let keys = Source::Periodic { size: 32, interval: millis(100), count: 1000 };
    let bulk = Source::Periodic { size: 16_384, interval: millis(164), count: 1000 };
    let mut topology = create_topology(9);
    topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::NARROWBAND);
    let (mut simulation, client) = start_simulation(topology, seed)?;
    simulation.expectation = expectation;
    let handles = [(keys, keys, 0), (keys, bulk, 30), (bulk, keys, 60)].map(|(near, far, delay)| {
        simulation.add_stream(StreamPlan { start_delay: millis(delay), ..StreamPlan::new(client, 0, near, far) })
    });
    let mut stalled = StreamPlan::new(client, 0, keys, Source::Bytes(600_000));
    stalled.client.stall = seconds(0)..seconds(1000);
    simulation.add_stream(stalled);
    simulation.run_for(seconds(21) + millis(170 * seed))?;
    simulation.inject_fault(Fault::Crash(simulation.get_path(handles[0]).unwrap()[seed as usize % 3]))?;
    let mut progress = [(0, simulation.now(), Duration::ZERO); 6];
    for _ in 0..160 {
        simulation.run_for(millis(100))?;
        let ends = handles.iter().flat_map(|&handle| simulation.get_stream(handle).ends());
        for (end, (byte_count, read_at, longest_wait)) in ends.zip(&mut progress) {
            *longest_wait = (simulation.now() - *read_at).max(*longest_wait);
            if end.read_bytes > *byte_count {
                (*byte_count, *read_at) = (end.read_bytes, simulation.now());
            }
        }
    }
    Ok(progress.into_iter().map(|(.., longest_wait)| longest_wait).max().unwrap())
}
