//! Promises that do not hold yet.

use std::time::Duration;

use weir_directory::Role;
use weir_proto::endpoint::ReportKind;
use weir_sim::{Expectation, Failure, LinkConfig, LinkLocation, Simulation, StreamPlan};

use crate::support::*;

/// Returns 25 s after a policer has cut a download's link from 20 Mbit/s to 128 kbit/s.
fn start_policer_during_download(seed: u64, expectation: Expectation) -> Result<Simulation, Failure> {
    let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
    simulation.expectation = expectation;
    let link = LinkConfig::default().with_rate_mbit(20.0).with_queue_time(seconds(1)).with_delay(millis(50));
    simulation.update_port(client, |_| link);
    simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 200));
    simulation.add_stream(StreamPlan { start_delay: seconds(8), ..StreamPlan::download(client, 0, 1 << 30) });
    simulation.run_for(seconds(11))?;
    simulation.set_link_config(LinkLocation::Downlink(client), link.with_rate_mbit(0.128).with_policer(20_000));
    simulation.run_for(seconds(25))?;
    Ok(simulation)
}

/// Nearly every seed fails: a pong takes over 3 s, so the link cannot be told from a failed one within the report's deadline.
#[test]
#[should_panic(expected = "no fault touched")]
fn a_policer_that_starts_during_a_download_interrupts_no_stream() {
    start_policer_during_download(0, Expectation::Availability).unwrap();
}

#[test]
fn the_interruptions_behind_a_policer_lose_no_stream() -> TestResult {
    for seed in 0..48 {
        let mut simulation = start_policer_during_download(seed, Expectation::Safety)?;
        run_until(&mut simulation, seconds(60), |it| it.streams()[0].is_complete())?;
        assert!(simulation.streams()[1].ends().all(|end| !end.is_closed()), "seed {seed}");
        let keystrokes = &simulation.streams()[0];
        let interruption_count = count_reports(keystrokes.client.as_ref().unwrap(), ReportKind::Interrupted);
        let longest = Duration::from_micros(keystrokes.latency_micros.max());
        assert!(interruption_count <= 12, "seed {seed}: {interruption_count} interruptions");
        assert!(longest < seconds(10), "seed {seed}: a keystroke took {longest:?}");
    }
    Ok(())
}

/// The simulator reports an interruption or a flood of bulk dials, whichever comes first.
#[test]
#[should_panic(expected = "the known failure")]
fn many_links_that_share_one_slow_port_interrupt_no_stream() {
    let mut topology = create_topology(6);
    topology.relay_config.worker_count = 8;
    (1..40).for_each(|_| _ = topology.add_client(0, weir_sim::AccessLink::BROADBAND));
    let (connector, clients) = (topology.select_hosts(Role::Connector)[0], topology.select_hosts(Role::Client));
    let (mut simulation, _) = start_simulation(topology, 1).unwrap();
    simulation.update_port(connector, |link| link.with_rate_mbit(2.0).with_queue_time(millis(100)));
    for client in clients {
        simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 200));
        simulation.add_stream(StreamPlan { start_delay: seconds(5), ..StreamPlan::download(client, 0, 1 << 30) });
    }
    if let Err(failure) = simulation.run_for(seconds(35)) {
        let is_known = ["no fault touched", "with dials"].iter().any(|text| failure.to_string().contains(text));
        panic!("{}: {failure}", if is_known { "the known failure" } else { "another failure" });
    }
}
