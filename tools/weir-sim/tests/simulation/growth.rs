//! A relay's links and gossip stay bounded as the network grows, and statuses still reach every relay.

use weir_directory::Role;
use weir_sim::{AccessLink, Fault, GrowthOptions, Simulation, StreamPlan, Topology, measure_growth};

use crate::support::*;

fn start_network(relay_count: usize, region_count: usize) -> Simulation {
    let mut topology = Topology::default();
    for index in 0..relay_count {
        topology.add_relay(index % region_count);
    }
    topology.add_connector(0, 0);
    topology.add_client(0, AccessLink::BROADBAND);
    Simulation::new(topology, 1)
}

#[test]
fn relays_that_start_at_different_times_do_not_form_a_full_mesh() -> TestResult {
    let (relay_count, mut simulation) = (80, start_network(80, 2));
    for (relay, index) in simulation.topology().select_hosts(Role::Relay).into_iter().zip(0..) {
        simulation.inject_fault(Fault::Crash(relay))?;
        simulation.schedule_fault(millis(20 * index), Fault::Recover(relay));
    }
    simulation.run_for(seconds(8))?;
    let link_count = sum_over_relays(&simulation, |relay| relay.collect_statistics().other_link_count);
    assert!(link_count / relay_count <= 25, "a relay has {} links on average", link_count / relay_count);
    assert_eq!(sum_over_relays(&simulation, |relay| relay.collect_statistics().unreachable_relay_count), 0);
    Ok(())
}

#[test]
fn the_few_running_relays_of_a_large_directory_find_each_other() -> TestResult {
    let mut simulation = start_network(60, 1);
    for relay in simulation.topology().select_hosts(Role::Relay).into_iter().skip(5) {
        simulation.inject_fault(Fault::Crash(relay))?;
    }
    simulation.run_for(seconds(40))?;
    assert_eq!(sum_over_relays(&simulation, |relay| relay.collect_statistics().known_attachment_count), 5 * 5);
    let client = simulation.topology().select_hosts(Role::Client)[0];
    let handle = simulation.add_stream(StreamPlan::download(client, 0, 1000));
    simulation.run_until_closed(seconds(30))?;
    assert_eq!(simulation.get_stream(handle).count_read_bytes(), 1000);
    Ok(())
}

#[test]
fn paths_stay_in_the_mesh_although_detours_are_shorter() -> TestResult {
    let mut topology = Topology::default();
    topology.set_region_rtt(0, 1, millis(100));
    for index in 0..60 {
        topology.add_relay(index % 3);
    }
    topology.connector_config.relay_count = 1;
    topology.add_connector(1, 0);
    let clients: Vec<_> = (0..30).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let mut simulation = Simulation::new(topology, 1);
    simulation.run_for(seconds(5))?;
    let plans = clients.into_iter().map(|client| StreamPlan::keystrokes(client, 0, seconds(1), 10));
    let handles: Vec<_> = plans.map(|plan| simulation.add_stream(plan)).collect();
    simulation.run_for(seconds(2))?;
    let mesh = simulation.enrollment().directory.mesh();
    for handle in handles {
        let [entry, middle, last, _] =
            simulation.get_path(handle).unwrap().map(|host| mesh.get_placement(simulation.topology().get_name(host)));
        assert!([entry, last].iter().all(|end| end.unwrap().is_adjacent(&middle.unwrap())));
    }
    Ok(())
}

#[test]
fn the_growth_run_reports_every_phase() -> TestResult {
    let (clients, regions) = (100.try_into().unwrap(), 3.try_into().unwrap());
    let options = GrowthOptions { relays: 24, clients, active_percent: 80, regions, steps_per_check: 1, seed: 0 };
    let mut phases = Vec::new();
    measure_growth(&options, |phase| phases.push(phase))?;
    let [_, idle, _, loaded, crash, revocation, delay, loss, _] = &phases[..] else {
        panic!("expected nine phases: {phases:?}")
    };
    // Four copies of 32 statuses of about 130 bytes, once in 45 s.
    assert!((250.0..450.0).contains(&idle["relay"]["gossip_bytes_s"]["max"].as_f64().unwrap()), "{idle}");
    assert_eq!(loaded["streams"]["echoed"], 80);
    assert!(crash["streams"]["interrupted"] != 0 && crash["streams"]["lost"] == 0, "{crash}");
    assert!(revocation["propagation_ms"].as_f64().unwrap() < 1000.0, "{revocation}");
    for phase in [delay, loss] {
        assert!(phase["unaware_observers"] == 0 && phase["wrongly_blamed_relays"] == 0, "{phase}");
    }
    Ok(())
}
