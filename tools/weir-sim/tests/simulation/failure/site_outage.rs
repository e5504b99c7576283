//! A site returns from an outage while relays still keep its links.

use std::time::Duration;

use weir_directory::Role;
use weir_sim::{Direction, Expectation, Failure, Fault, Source, StreamPlan};

use crate::support::*;

/// Returns the time from the end of the outage until the video has delivered more than was on its way before.
fn measure_video_pause(seed: u64, is_upload: bool) -> Result<Duration, Failure> {
    let topology = create_topology(6);
    let connector = topology.select_hosts(Role::Connector)[0];
    let (mut simulation, client) = start_simulation(topology, seed)?;
    simulation.expectation = Expectation::Safety;
    simulation.update_port(connector, |link| link.with_rate_mbit(20.0).with_delay(millis(150)));
    let mut sources = [Source::Bytes(0), Source::Periodic { size: 8000, interval: millis(40), count: 10_000 }];
    sources.rotate_left(is_upload.into());
    simulation.run_for(seconds(5))?;
    let handle = simulation.add_stream(StreamPlan::new(client, 0, sources[0], sources[1]));
    simulation.run_for(seconds(15))?;
    simulation.inject_fault(Fault::Cut(connector, Direction::Both))?;
    simulation.run_for(seconds(5) + millis(1000 * seed))?;
    simulation.inject_fault(Fault::Recover(connector))?;
    let (returned_at, read_bytes) = (simulation.now(), simulation.get_stream(handle).count_read_bytes());
    run_until(&mut simulation, seconds(30), |it| it.get_stream(handle).count_read_bytes() > read_bytes + 8000)?;
    Ok(simulation.now() - returned_at)
}

#[test]
fn a_transfer_does_not_wait_for_the_backoff_of_its_bulk_connections() -> TestResult {
    for is_upload in [false, true] {
        let pauses: Vec<_> = (0..14).map(|seed| measure_video_pause(seed, is_upload)).collect::<Result<_, _>>()?;
        println!("is_upload = {is_upload}: {pauses:.1?}");
        assert!(pauses.iter().all(|&pause| pause < seconds(3)), "is_upload = {is_upload}: {pauses:.1?}");
    }
    Ok(())
}
