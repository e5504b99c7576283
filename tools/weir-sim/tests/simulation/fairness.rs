//! Promise 4: a stalled stream or circuit never lowers another circuit below its fair share.

use weir_directory::Role;
use weir_proto::{
    link::{Tuning, credit::CELL_COST},
    relay::Relay,
};
use weir_sim::{AccessLink, Expectation, Fault, LinkLocation, StreamPlan};

use crate::support::*;

const BOTTLENECK_BITS_PER_SECOND: u64 = 16_000_000;
const SLOW_CLIENT_BITS_PER_SECOND: u64 = 1_000_000;
const MEASURED_SECONDS: u64 = 16;

/// Every circuit crosses the connector's only link. One client is limited by its own access link, and the others
/// share the rest. Returns each client's goodput as a fraction of its max-min share.
fn measure_shares(is_download: bool, pacing: bool) -> Result<Vec<f64>, weir_sim::Failure> {
    let mut topology = create_topology(3);
    topology.connector_config.relay_count = 1;
    let tuning = Tuning { pacing, ..Tuning::default() };
    (topology.relay_config.tuning, topology.client_config.tuning, topology.connector_config.tuning) =
        (tuning, tuning, tuning);
    let connector = topology.select_hosts(Role::Connector)[0];
    topology.set_access_link(connector, AccessLink::new(BOTTLENECK_BITS_PER_SECOND, millis(4)));
    let paused_client = topology.add_client(0, AccessLink::BROADBAND);
    let rtts = [5, 40, 120, 300];
    let fair_rate = (BOTTLENECK_BITS_PER_SECOND - SLOW_CLIENT_BITS_PER_SECOND) / rtts.len() as u64;
    let mut clients =
        rtts.map(|rtt| (topology.add_client(0, AccessLink::new(50_000_000, millis(rtt))), fair_rate)).to_vec();
    let slow_access = AccessLink::new(SLOW_CLIENT_BITS_PER_SECOND, millis(40));
    clients.push((topology.add_client(0, slow_access), SLOW_CLIENT_BITS_PER_SECOND));
    let (mut simulation, stalled_client) = start_simulation(topology, 1)?;
    let create_plan = if is_download { StreamPlan::download } else { StreamPlan::upload };
    for isolation_key in 0..20 {
        let mut plan = StreamPlan { isolation_key, ..create_plan(stalled_client, 0, 1 << 40) };
        (plan.client.stall, plan.service.stall) = (seconds(0)..seconds(1000), seconds(0)..seconds(1000));
        simulation.add_stream(plan);
        simulation.add_stream(StreamPlan { isolation_key, ..create_plan(paused_client, 0, 1 << 40) });
    }
    simulation.schedule_fault(seconds(2), Fault::Pause(paused_client));
    let handles: Vec<_> =
        clients.iter().map(|&(host, _)| simulation.add_stream(create_plan(host, 0, 1 << 40))).collect();
    simulation.run_for(seconds(16))?;
    let start_bytes: Vec<_> = handles.iter().map(|&handle| simulation.get_stream(handle).count_read_bytes()).collect();
    simulation.run_for(seconds(MEASURED_SECONDS))?;
    let compute_share = |index: usize| {
        let read_bytes = simulation.get_stream(handles[index]).count_read_bytes() - start_bytes[index];
        // The rest is for headers, tags and control frames.
        let share_bytes = clients[index].1 / 8 * MEASURED_SECONDS * 15 / 16;
        read_bytes as f64 / share_bytes as f64
    };
    Ok((0..clients.len()).map(compute_share).collect())
}

fn assert_max_min_shares(pacing: bool) -> TestResult {
    let (downloads, uploads) = (measure_shares(true, pacing)?, measure_shares(false, pacing)?);
    println!("downloads {downloads:.3?}, uploads {uploads:.3?}");
    assert!(downloads.iter().chain(&uploads).all(|&share| share >= 0.9));
    Ok(())
}

#[test]
fn unpaced_transfers_beside_stalled_circuits_get_their_max_min_share() -> TestResult {
    assert_max_min_shares(false)
}

#[test]
fn paced_transfers_beside_stalled_circuits_get_their_max_min_share() -> TestResult {
    assert_max_min_shares(true)
}

#[test]
fn a_stalled_stream_does_not_delay_keystrokes_on_its_circuit() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    let mut plan = StreamPlan::download(client, 0, 1 << 40);
    plan.client.stall = seconds(0)..seconds(1000);
    simulation.add_stream(plan);
    simulation.run_for(seconds(2))?;
    let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(50), 100));
    simulation.run_for(seconds(6))?;
    let latency_micros = &simulation.get_stream(handle).latency_micros;
    // The path's RTT is 18 ms.
    assert!(latency_micros.len() == 100 && latency_micros.max() < 20_000, "{}", latency_micros.max());
    Ok(())
}

#[test]
fn a_slow_link_stays_full_while_stalled_circuits_hold_the_pool() -> TestResult {
    const BITS_PER_SECOND: u64 = 128_000;
    let mut topology = create_topology(3);
    (topology.relay_config.total_buffer_limit, topology.relay_config.circuit_buffer_limit) = (4 << 20, 256 << 10);
    (topology.relay_config.client_link_timeout, topology.client_config.standby_circuits) = (seconds(600), false);
    let slow_client = topology.add_client(0, AccessLink::new(BITS_PER_SECOND, millis(40)));
    let stalled_clients: Vec<_> =
        (0..75).map(|_| topology.add_client(0, AccessLink::new(2_000_000, millis(10)))).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.expectation = Expectation::Safety;
    for &client in &stalled_clients {
        for isolation_key in 0..2 {
            simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::download(client, 0, 1 << 40) });
        }
    }
    simulation.run_for(seconds(2))?;
    // A trickle keeps their links from going silent, which would release their queues.
    for client in stalled_clients {
        let location = LinkLocation::Downlink(client);
        simulation.set_link_config(location, simulation.get_link_config(location).with_rate_mbit(0.016));
    }
    simulation.run_for(seconds(3))?;
    let handle = simulation.add_stream(StreamPlan::download(slow_client, 0, 1 << 40));
    simulation.run_for(seconds(15))?;
    let start_bytes = simulation.get_stream(handle).count_read_bytes();
    simulation.run_for(seconds(30))?;
    let goodput = (simulation.get_stream(handle).count_read_bytes() - start_bytes) * 8 / 30;
    let queued_bytes = sum_over_relays(&simulation, Relay::queued_cell_count) * CELL_COST;
    println!("{goodput} bit/s beside {queued_bytes} queued bytes");
    // Headers and pings take about a quarter of a link this slow.
    assert!(queued_bytes > 3_200_000 && goodput > BITS_PER_SECOND * 7 / 10);
    Ok(())
}
