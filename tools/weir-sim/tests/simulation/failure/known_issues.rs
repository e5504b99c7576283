//! Promises that do not hold yet. A test that depends on one seed's timing prints its result instead of asserting it.

use weir_directory::Role;
use weir_sim::{Expectation, Fault, LinkConfig, LinkLocation, StreamPlan, run_seed};

use crate::support::*;

#[test]
#[should_panic(expected = "no fault touched")]
fn a_policer_that_starts_during_a_download_interrupts_no_stream() {
    for seed in 0..12 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed).unwrap();
        let link = LinkConfig::default().with_rate_mbit(20.0).with_queue_time(seconds(1)).with_delay(millis(50));
        simulation.update_port(client, |_| link);
        simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 200));
        simulation.add_stream(StreamPlan { start_delay: seconds(8), ..StreamPlan::download(client, 0, 1 << 30) });
        simulation.run_for(seconds(11)).unwrap();
        simulation.set_link_config(LinkLocation::Downlink(client), link.with_rate_mbit(0.128).with_policer(20_000));
        simulation.run_for(seconds(25)).unwrap();
    }
}

#[test]
#[should_panic(expected = "no fault touched")]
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
    simulation.run_for(seconds(35)).unwrap();
}

#[test]
fn a_degraded_relay_among_three_interrupts_for_at_most_5_seconds() {
    for seed in [42318, 123130] {
        println!("known issue, seed {seed}: {:?}", run_seed(seed).map(|it| it.known_issue_counts));
    }
}

/// The connector cannot tell this from a partition around the client and its entries, which must reset within 5 s.
#[test]
#[should_panic(expected = "the stream was lost")]
fn a_stream_survives_the_loss_of_both_entries_at_the_start_of_a_sleep() {
    for seed in 0..6 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed).unwrap();
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 400));
        simulation.run_for(seconds(5)).unwrap();
        let entries = [0, 1].map(|index| simulation.get_subflow_path(handle, index).unwrap()[0]);
        entries.into_iter().chain([client]).for_each(|host| simulation.inject_fault(Fault::Pause(host)).unwrap());
        simulation.schedule_fault(seconds(15), Fault::Recover(client));
        simulation.run_until_closed(seconds(90)).unwrap();
        assert!(simulation.get_stream(handle).is_complete(), "seed {seed}: the stream was lost");
    }
}

/// The connector cannot tell this from a sleep, which the stream must survive.
#[test]
#[should_panic(expected = "the service's connection is open")]
fn a_service_is_reset_within_5_seconds_if_its_client_dies_without_a_circuit() {
    for seed in 0..6 {
        let mut topology = create_topology(6);
        topology.client_config.standby_circuits = false;
        let (mut simulation, client) = start_simulation(topology, seed).unwrap();
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 400));
        simulation.run_for(seconds(5)).unwrap();
        let entry = simulation.get_path(handle).unwrap()[0];
        [entry, client].into_iter().for_each(|host| simulation.inject_fault(Fault::Crash(host)).unwrap());
        simulation.run_for(seconds(5)).unwrap();
        let outcome = simulation.get_stream(handle).service.as_ref().unwrap().outcome;
        assert!(outcome.is_some(), "seed {seed}: the service's connection is open");
    }
}

#[test]
#[should_panic(expected = "no reset")]
fn a_link_that_revives_late_postpones_no_reset_for_a_dead_connector() {
    super::roaming::assert_reset_after_outage(12..46).unwrap();
}

/// Each link that carries data goes silent, and each new dial succeeds. One session's data stalls the others'
/// builds. The connector sees nothing after the first teardown, as if the client had died.
#[test]
#[should_panic(expected = "streams were lost")]
fn transfers_among_three_relays_survive_12_seconds_without_large_packets() {
    let mut lost_seeds = Vec::new();
    for seed in 0..30 {
        let (mut simulation, client) = start_simulation(create_topology(3), seed).unwrap();
        simulation.expectation = Expectation::Safety;
        let source = weir_sim::Source::Periodic { size: 4000, interval: millis(250), count: 80 };
        let plan = StreamPlan::new(client, 0, source, source);
        let handles =
            [0, 1, 2].map(|isolation_key| simulation.add_stream(StreamPlan { isolation_key, ..plan.clone() }));
        simulation.run_for(seconds(5) + millis(37 * seed)).unwrap();
        let relay = simulation.get_path(handles[0]).unwrap()[seed as usize % 3];
        simulation.inject_fault(Fault::Degrade(relay, weir_sim::Degradation::LargePacketLoss)).unwrap();
        simulation.schedule_fault(seconds(12), Fault::Recover(relay));
        simulation.run_until_closed(seconds(90)).unwrap();
        lost_seeds.extend((!simulation.streams().iter().all(|stream| stream.is_complete())).then_some(seed));
    }
    assert!(lost_seeds.is_empty(), "streams were lost on seeds {lost_seeds:?}");
}

#[test]
#[should_panic(expected = "seed ")]
fn a_relay_among_three_that_reaches_no_other_relay_resets_within_5_seconds() {
    super::degraded::assert_reset_after_relay_partition(seconds(5)).unwrap();
}
