//! Many small writes, and the many small signals that answer them.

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

/// For some stream counts, the last `Ack` crosses the end of a body.
#[test]
fn every_ack_of_a_burst_arrives_without_further_traffic() -> TestResult {
    for stream_count in 500..530 {
        let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
        simulation.steps_per_conservation_check = 100;
        let writes = Source::Periodic { size: 1, interval: seconds(1), count: 2 };
        let mut plan = StreamPlan { is_optimistic: true, ..StreamPlan::new(client, 0, writes, Source::Bytes(0)) };
        (plan.client.closes_after_eof, plan.service.closes_after_eof) = (true, true);
        let handles: Vec<_> = (0..stream_count).map(|_| simulation.add_stream(plan.clone())).collect();
        simulation.run_for(seconds(2))?;
        for handle in handles {
            let report = simulation.describe_stream(handle, weir_sim::Side::Client).unwrap();
            assert_eq!(report.confirmed_offset, 2, "with {stream_count} streams");
        }
    }
    Ok(())
}
