//! Streams are held while a path may exist, however slow the client's network is.

use weir_directory::Role;
use weir_sim::{AccessLink, Degradation, Expectation, Fault, HostId, Simulation, StreamHandle, StreamPlan, Topology};

use crate::support::*;

/// For each seed below `seed_count`, opens a stream of keystrokes, calls `inject_faults`, and asserts that the stream
/// completes.
fn assert_stream_survives(
    mut topology: Topology,
    access: AccessLink,
    seed_count: u64,
    inject_faults: impl Fn(&mut Simulation, HostId, StreamHandle) -> TestResult,
) -> TestResult {
    topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
    for seed in 0..seed_count {
        let (mut simulation, client) = start_simulation(topology.clone(), seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(250), 160));
        run_until(&mut simulation, seconds(20), |it| it.get_stream(handle).count_read_bytes() > 100)?;
        simulation.run_for(millis(90 * seed))?;
        inject_faults(&mut simulation, client, handle)?;
        simulation.run_until_closed(seconds(90))?;
        let outcomes: Vec<_> = simulation.get_stream(handle).ends().map(|end| end.outcome).collect();
        assert!(simulation.get_stream(handle).is_complete(), "seed {seed}, {access:?}: {outcomes:?}");
    }
    Ok(())
}

#[test]
fn a_client_reconnects_over_a_path_whose_dials_take_much_longer_than_before() -> TestResult {
    for (relay_count, rtt_ms) in [(3, 2400), (8, 2400), (8, 4000)] {
        assert_stream_survives(create_topology(relay_count), AccessLink::BROADBAND, 3, |simulation, client, _| {
            simulation.inject_fault(Fault::ChangeAddress(client))?;
            simulation.inject_fault(Fault::Degrade(client, Degradation::Delay(millis(rtt_ms))))
        })?;
    }
    Ok(())
}
