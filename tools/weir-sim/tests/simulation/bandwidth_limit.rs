//! A relay's `bandwidth_limit` covers all that it sends, is used by all workers together, and is shared by client.

use std::{cell::Cell, rc::Rc, time::Duration};

use weir_directory::Role;
use weir_proto::relay::{Relay, RelayConfig};
use weir_sim::{AccessLink, Expectation, Failure, Fault, HostId, Simulation, StreamPlan};

use crate::support::*;

const TLS_RECORD_OVERHEAD: usize = 22;

/// The first of three relays has a limit of `bytes_per_second`.
fn start_network(
    bytes_per_second: u64,
    worker_count: u8,
    client_count: usize,
) -> Result<(Simulation, Vec<HostId>), Failure> {
    let mut topology = create_topology(3);
    topology.relay_config.worker_count = worker_count;
    let config = RelayConfig { bandwidth_limit: Some(bytes_per_second), ..topology.relay_config.clone() };
    topology.set_relay_config(topology.select_hosts(Role::Relay)[0], config);
    let clients = (0..client_count).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.steps_per_conservation_check = 10_000;
    Ok((simulation, clients))
}

fn start_downloads(simulation: &mut Simulation, clients: &[HostId]) {
    clients.iter().for_each(|&client| _ = simulation.add_stream(StreamPlan::download(client, 0, 1 << 40)));
}

#[track_caller]
fn assert_limit_is_used(simulation: &mut Simulation, bytes_per_second: u64) -> TestResult {
    let (relay, byte_count) = (simulation.topology().select_hosts(Role::Relay)[0], Rc::new(Cell::new(0)));
    let counter = byte_count.clone();
    simulation.interceptor = Some(Box::new(move |route, record| {
        counter.update(|count| count + usize::from(route.source == relay) * (record.len() + TLS_RECORD_OVERHEAD));
        vec![record]
    }));
    simulation.run_for(seconds(5))?;
    let percent = byte_count.get() as u64 * 100 / 5 / bytes_per_second;
    assert!((90..=102).contains(&percent), "the relay sent {percent}% of its limit");
    Ok(())
}

#[test]
fn a_few_clients_use_the_limit_of_many_workers() -> TestResult {
    let (mut simulation, clients) = start_network(1_000_000, 8, 3)?;
    start_downloads(&mut simulation, &clients);
    simulation.run_for(seconds(2))?;
    assert_limit_is_used(&mut simulation, 1_000_000)
}

#[test]
fn headers_and_control_frames_count() -> TestResult {
    let (mut simulation, clients) = start_network(300_000, 1, 30)?;
    for (&client, index) in clients.iter().zip(0..) {
        let plan = StreamPlan::keystrokes(client, 0, millis(100), 1 << 30);
        simulation.add_stream(StreamPlan { start_delay: millis(13 * index), ..plan });
    }
    start_downloads(&mut simulation, &clients[..2]);
    simulation.run_for(seconds(3))?;
    assert_limit_is_used(&mut simulation, 300_000)
}

#[test]
fn directory_updates_count() -> TestResult {
    let (mut simulation, clients) = start_network(200_000, 1, 30)?;
    simulation.run_for(seconds(2))?;
    add_sites(&mut simulation, 8000)?;
    simulation.run_for(seconds(1))?;
    start_downloads(&mut simulation, &clients);
    assert_limit_is_used(&mut simulation, 200_000)
}

#[test]
fn a_revocation_behind_a_large_update_does_not_wait() -> TestResult {
    let (mut simulation, clients) = start_network(50_000, 1, 10)?;
    add_sites(&mut simulation, 4000)?;
    start_downloads(&mut simulation, &clients);
    simulation.run_for(seconds(1))?;
    simulation.inject_fault(Fault::Revoke(clients[0]))?;
    let version = simulation.enrollment().directory.version();
    let is_behind = |relay: &Relay| relay.shared().get_directory().unwrap().version() < version;
    run_until(&mut simulation, seconds(1), |it| sum_over_relays(it, |relay| is_behind(relay).into()) == 0)
}

#[test]
fn clients_that_pause_between_requests_get_no_more_than_others() -> TestResult {
    let (mut simulation, clients) = start_network(500_000, 1, 33)?;
    let (periodic_clients, steady_clients) = clients.split_at(3);
    start_downloads(&mut simulation, steady_clients);
    let create_plan = |client| StreamPlan { start_delay: millis(1100), ..StreamPlan::download(client, 0, 120_000) };
    let mut requests: Vec<_> = periodic_clients.iter().map(|&it| simulation.add_stream(create_plan(it))).collect();
    for _ in 0..400 {
        simulation.run_for(millis(100))?;
        for (request, &client) in requests.iter_mut().zip(periodic_clients) {
            if simulation.get_stream(*request).is_complete() {
                *request = simulation.add_stream(create_plan(client));
            }
        }
    }
    let [periodic_bytes, steady_bytes] = [periodic_clients, steady_clients].map(|clients| {
        let streams = simulation.streams().iter().filter(|stream| clients.contains(&stream.plan.client_host));
        streams.map(|stream| stream.count_read_bytes()).sum::<u64>() / clients.len() as u64
    });
    assert!(periodic_bytes < steady_bytes * 11 / 10 + (128 << 10), "{periodic_bytes} against {steady_bytes} bytes");
    Ok(())
}

/// Returns a typist's longest round trip and the interruptions of all streams while 200 downloads start.
fn measure_crowd(bytes_per_second: u64, seed: u64) -> Result<(Duration, usize), Failure> {
    let mut topology = create_topology(3);
    topology.relay_config.bandwidth_limit = Some(bytes_per_second);
    let clients: Vec<_> = (0..200).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let (mut simulation, typist) = start_simulation(topology, seed)?;
    simulation.expectation = Expectation::Safety;
    simulation.steps_per_conservation_check = 10_000;
    let keystrokes = simulation.add_stream(StreamPlan::keystrokes(typist, 0, millis(200), 1 << 30));
    for (&client, index) in clients.iter().zip(0..) {
        let plan = StreamPlan::keystrokes(client, 0, seconds(100), 2);
        simulation.add_stream(StreamPlan { start_delay: millis(20 * index), ..plan });
    }
    simulation.run_for(seconds(10))?;
    simulation.reset_latencies(keystrokes);
    start_downloads(&mut simulation, &clients);
    simulation.run_for(seconds(30))?;
    let latency = Duration::from_micros(simulation.get_stream(keystrokes).latency_micros.max());
    Ok((latency, count_interruptions(&simulation)))
}

fn assert_crowd_is_harmless(bytes_per_second: u64, seeds: impl IntoIterator<Item = u64>) {
    let results: Vec<_> = seeds.into_iter().map(|seed| measure_crowd(bytes_per_second, seed).unwrap()).collect();
    println!("{results:.1?}");
    assert!(results.iter().all(|&(latency, count)| latency < millis(200) && count == 0), "streams were delayed");
}

#[test]
fn keystrokes_do_not_wait_while_many_downloads_start() {
    assert_crowd_is_harmless(500_000, [1, 3, 12]);
}

/// Open bugs. Each test is expected to fail.
mod known_issues {
    #[test]
    fn no_stream_is_interrupted_at_8_kbit_s_for_each_download() {
        super::assert_failing_seeds(1..=3, 1..=3, "streams were delayed", |seed| {
            super::assert_crowd_is_harmless(200_000, [seed]);
            Ok(())
        });
    }
}
