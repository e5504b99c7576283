//! A transfer keeps a share of its link when another program's CUBIC flow starts beside it.

use weir_directory::Role;
use weir_sim::{Expectation, Failure, LinkLocation, StreamPlan, TcpAlgorithm};

use crate::support::*;

/// Returns the transfer's part of `link` from 15 to 60 s after the competitor's start.
fn measure_share(link: &str, is_upload: bool, seed: u64) -> Result<f64, Failure> {
    let mut topology = create_topology(6);
    topology.max_queue_delay = seconds(4);
    let relay = topology.select_hosts(Role::Relay)[0];
    let (mut simulation, client) = start_simulation(topology, seed)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 100_000);
    simulation.update_port(client, |_| link.parse().unwrap());
    simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 1000));
    simulation.run_for(seconds(10) + millis(700 * seed))?;
    let plan = if is_upload { StreamPlan::upload } else { StreamPlan::download };
    let transfer = simulation.add_stream(plan(client, 0, 1 << 40));
    simulation.run_for(seconds(10))?;
    let (source, destination) = if is_upload { (client, relay) } else { (relay, client) };
    simulation.start_tcp_flow(source, destination, TcpAlgorithm::Cubic);
    simulation.run_for(seconds(15))?;
    let start_count = simulation.get_stream(transfer).count_read_bytes();
    let capacity = simulation.compute_link_capacity(LinkLocation::Downlink(client), seconds(45));
    simulation.run_for(seconds(45))?;
    Ok((simulation.get_stream(transfer).count_read_bytes() - start_count) as f64 / capacity)
}

#[track_caller]
fn check_mean_share(link: &str, is_upload: bool, min_share: f64) {
    let shares: Vec<_> = (0..12).map(|seed| measure_share(link, is_upload, seed).unwrap()).collect();
    let mean = shares.iter().sum::<f64>() / shares.len() as f64;
    println!("{link}: mean = {mean:.2} of {shares:.2?}");
    assert!(mean > min_share, "the transfer starved on {link}: {shares:.2?}");
}

#[test]
fn a_download_at_220_ms_keeps_a_third_of_its_link() {
    check_mean_share("rate=5 delay=110 queue=300", false, 0.33);
}

#[test]
fn a_download_in_a_queue_of_600_ms_keeps_over_a_quarter_of_its_link() {
    check_mean_share("rate=7 delay=25 queue=600", false, 0.27);
}

#[test]
fn an_upload_at_600_ms_keeps_an_eighth_of_its_link() {
    check_mean_share("rate=2 delay=300 queue=800", true, 0.125);
}

/// Open bugs. Each test is expected to fail.
mod known_issues {
    #[test]
    #[should_panic(expected = "the transfer starved")]
    fn a_download_in_a_queue_of_1500_ms_keeps_an_eighth_of_its_link() {
        super::check_mean_share("rate=4 delay=30 queue=1500", false, 0.125);
    }
}
