//! Small writes that put more messages on a path than a subflow keeps records of.

use weir_sim::{AccessLink, Source, StreamPlan};

use super::*;

#[test]
fn frequent_small_writes_on_a_long_or_slow_path_keep_their_rate() -> TestResult {
    let (long_link, slow_link) = (AccessLink::new(20_000_000, millis(600)), AccessLink::new(128_000, millis(100)));
    for (access, stream_count, interval_ms) in [(long_link, 30, 20), (slow_link, 1, 10)] {
        let writes = Source::Periodic { size: 40, interval: millis(interval_ms), count: 30_000 / interval_ms };
        for sources in [(writes, Source::Bytes(0)), (Source::Bytes(0), writes), (writes, writes)] {
            let mut topology = create_topology(3);
            topology.client_config.standby_circuits = false;
            let client = topology.add_client(0, access);
            let (mut simulation, _) = start_simulation(topology, 1)?;
            simulation.steps_per_conservation_check = 20;
            for start_delay in (0..stream_count).map(|index| millis(interval_ms) * index / stream_count) {
                let plan = StreamPlan::new(client, 0, sources.0, sources.1);
                simulation.add_stream(StreamPlan { accept_delay: start_delay, ..plan });
            }
            simulation.run_until_closed(seconds(10))?;
            assert!(simulation.get_elapsed() < seconds(45), "{:?} for {sources:?}", simulation.get_elapsed());
            assert!(simulation.streams().iter().all(|stream| stream.is_complete()));
        }
    }
    Ok(())
}
