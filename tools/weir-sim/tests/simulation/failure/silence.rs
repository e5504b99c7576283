//! Silence is reported within a deadline, and the report is harmless.

use weir_directory::Role;
use weir_sim::{AccessLink, Direction, Expectation, Fault, StreamPlan};

use crate::support::*;

#[test]
fn the_lease_of_a_quiet_stream_ends_within_2_seconds_after_its_time_at_both_ends() -> TestResult {
    for seed in 0..40 {
        let (mut topology, lease) = (create_topology(8), seconds(10));
        topology.connector_config.roaming_timeout = Some(lease);
        let access = AccessLink::new(20_000_000, millis(10 + 200 * (seed % 4)));
        topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(3600), 2));
        simulation.run_for(seconds(45) + millis(seed * 379 % 2500))?;
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
        let failed_at = simulation.now();
        simulation.run_for(lease + seconds(5))?;
        for end in simulation.get_stream(handle).ends() {
            let delay = end.closed_at.unwrap() - failed_at;
            let (earliest, latest) = (lease - millis(50), lease + millis(2050) + access.rtt / 2);
            assert!((earliest..=latest).contains(&delay), "seed {seed}: reset at {:?} after {delay:?}", end.host);
        }
    }
    Ok(())
}
