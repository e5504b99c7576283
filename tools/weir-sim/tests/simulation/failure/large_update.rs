//! A large directory update holds up neither a failover nor keystrokes on a slow link.

use weir_sim::{AccessLink, Fault, StreamPlan};

use crate::support::*;

#[test]
fn a_failover_does_not_wait_for_a_large_update_which_arrives_once() -> TestResult {
    const SITE_COUNT: usize = 6000;
    for hop_index in 0..3 {
        let mut topology = create_topology(4);
        let client = topology.add_client(0, AccessLink::new(256_000, millis(40)));
        let (mut simulation, _) = start_simulation(topology, 1)?;
        let stream = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 150));
        simulation.run_for(seconds(8))?;
        let relay = simulation.get_path(stream).unwrap()[hop_index];
        let count_bytes = |(sent_bytes, received_bytes): (u64, u64)| (sent_bytes + received_bytes) as usize;
        let start_bytes = count_bytes(simulation.get_byte_counts(client));
        add_sites(&mut simulation, SITE_COUNT)?;
        simulation.schedule_fault(millis(500), Fault::Crash(relay));
        let version = simulation.enrollment().directory.version();
        run_until(&mut simulation, seconds(18), |it| it.get_client(client).unwrap().directory().version() == version)?;
        let byte_count = count_bytes(simulation.get_byte_counts(client)) - start_bytes;
        simulation.run_until_closed(seconds(30))?;
        let stream = simulation.get_stream(stream);
        let latency_ms = stream.latency_micros.max() / 1000;
        assert!(
            stream.is_complete() && latency_ms < 4000 && byte_count < 100 * SITE_COUNT,
            "{latency_ms} ms, {byte_count} bytes"
        );
    }
    Ok(())
}
