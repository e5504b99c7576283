//! Prints the simulated figures in `docs/performance/memory.md`.

use std::time::Duration;

use weir_directory::Role;
use weir_proto::{link::credit::CELL_COST, relay::Relay};
use weir_sim::{AccessLink, Expectation, Failure, Fault, HostId, Simulation, StreamHandle, StreamPlan, Topology};

use crate::{
    credit::{count_memory_failures, count_read_bytes, disable_pacing, time_reply},
    support::*,
};

/// Every circuit crosses the connector's only link, of 100 Mbit/s and 50 ms.
fn create_site_topology() -> Topology {
    let mut topology = create_topology(3);
    topology.client_config.idle_circuit_timeout = seconds(600);
    (topology.client_config.standby_circuits, topology.connector_config.relay_count) = (false, 1);
    topology.set_access_link(topology.select_hosts(Role::Connector)[0], AccessLink::new(100_000_000, millis(50)));
    topology
}

fn add_transfers(simulation: &mut Simulation, plan: &StreamPlan, count: u64) -> Vec<StreamHandle> {
    (0..count).map(|isolation_key| simulation.add_stream(StreamPlan { isolation_key, ..plan.clone() })).collect()
}

fn get_queued_mib(simulation: &Simulation) -> f64 {
    (sum_over_relays(simulation, Relay::queued_cell_count) * CELL_COST) as f64 / f64::from(1 << 20)
}

/// Returns the lowest and the mean goodput in Mbit/s.
fn measure_goodput(simulation: &mut Simulation, handles: &[StreamHandle], time: Duration) -> Result<[f64; 2], Failure> {
    let count_bytes = |simulation: &Simulation| -> Vec<_> {
        handles.iter().map(|&handle| count_read_bytes(simulation, &[handle])).collect()
    };
    let start_bytes = count_bytes(simulation);
    simulation.run_for(time)?;
    let byte_counts = count_bytes(simulation).into_iter().zip(start_bytes).map(|(end, start)| end - start);
    let rates: Vec<_> = byte_counts.map(|count| count as f64 * 8e-6 / time.as_secs_f64()).collect();
    Ok([rates.iter().copied().fold(f64::MAX, f64::min), rates.iter().sum::<f64>() / rates.len() as f64])
}

fn measure_shared_link(create_plan: fn(HostId, usize, u64) -> StreamPlan) -> Result<String, Failure> {
    let mut topology = create_site_topology();
    let clients = [5, 20, 60, 150, 300].map(|rtt| topology.add_client(0, AccessLink::new(1_000_000_000, millis(rtt))));
    let (mut simulation, probing_client) = start_simulation(topology, 1)?;
    simulation.add_stream(StreamPlan::keystrokes(probing_client, 0, seconds(1), 1));
    let start_transfers =
        |simulation: &mut Simulation, client| add_transfers(simulation, &create_plan(client, 0, 1 << 40), 10);
    let early: Vec<_> = clients[1..].iter().flat_map(|&client| start_transfers(&mut simulation, client)).collect();
    simulation.run_for(seconds(15))?;
    let probes = simulation.add_stream(StreamPlan::keystrokes(probing_client, 0, millis(10), 1000));
    let all = [start_transfers(&mut simulation, clients[0]), early.clone()].concat();
    simulation.run_for(seconds(1))?;
    let after_start = measure_goodput(&mut simulation, &early, seconds(2))?;
    simulation.run_for(seconds(2))?;
    let steady = measure_goodput(&mut simulation, &all, seconds(8))?;
    let (queued_mib, reply_times) = (get_queued_mib(&simulation), time_reply(&mut simulation, probing_client)?);
    Ok(format!(
        "lowest and mean Mbit/s {steady:.2?}, of the first 40 after 10 more start {after_start:.2?}, \
         keystroke p99 {} us, reply {reply_times:.0?}, {queued_mib:.1} MiB queued",
        simulation.get_stream(probes).latency_micros.value_at_quantile(0.99),
    ))
}

#[test]
#[ignore = "a measurement"]
fn measure_50_transfers_on_one_link() -> TestResult {
    println!("measured downloads: {}", measure_shared_link(StreamPlan::download)?);
    println!("measured uploads: {}", measure_shared_link(StreamPlan::upload)?);
    Ok(())
}

#[test]
#[ignore = "a measurement"]
fn measure_one_transfer() -> TestResult {
    for rtt_ms in [0, 150, 650] {
        let mut topology = create_site_topology();
        let client = topology.add_client(0, AccessLink::new(1_000_000_000, millis(rtt_ms)));
        let (mut simulation, _) = start_simulation(topology, 1)?;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 1));
        simulation.run_for(seconds(8))?;
        let reply_times = time_reply(&mut simulation, client)?;
        let handles = [simulation.add_stream(StreamPlan::download(client, 0, 1 << 40))];
        let [_, starting] = measure_goodput(&mut simulation, &handles, seconds(5))?;
        let [_, later] = measure_goodput(&mut simulation, &handles, seconds(10))?;
        let rtt_ms = rtt_ms + 58;
        println!("measured {rtt_ms} ms path: {starting:.1} then {later:.1} Mbit/s, first reply {reply_times:.0?}");
    }
    Ok(())
}

#[test]
#[ignore = "a measurement"]
fn measure_paused_clients() -> TestResult {
    let mut topology = create_topology(3);
    (topology.relay_config.total_buffer_limit, topology.client_config.standby_circuits) = (16 << 20, false);
    let clients: Vec<_> = (0..20).map(|_| topology.add_client(0, AccessLink::new(5_000_000, millis(40)))).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.expectation = Expectation::Safety;
    for &client in &clients {
        add_transfers(&mut simulation, &StreamPlan::download(client, 0, 1 << 40), 50);
    }
    simulation.run_for(seconds(10))?;
    let (running_mib, running_count) = (get_queued_mib(&simulation), count_memory_failures(&simulation)[1]);
    clients.iter().try_for_each(|&client| simulation.inject_fault(Fault::Pause(client)))?;
    simulation.run_for(millis(2500))?;
    println!(
        "measured 1,000 slow downloads: {running_mib:.1} MiB queued and {running_count} evictions; \
         paused: {:.1} MiB and {}",
        get_queued_mib(&simulation),
        count_memory_failures(&simulation)[1],
    );
    Ok(())
}

/// Returns the goodput, in bit/s, of downloads that all cross one link between two regions.
fn measure_long_link_goodput(circuit_count: usize, rtt_ms: u64, pacing: bool) -> Result<u64, Failure> {
    let mut topology = Topology::default();
    if !pacing {
        disable_pacing(&mut topology);
    }
    (topology.client_config.standby_circuits, topology.connector_config.relay_count) = (false, 1);
    topology.inter_region_rtt = millis(rtt_ms);
    [0, 0, 1].into_iter().for_each(|region| _ = topology.add_relay(region));
    topology.add_connector(1, 0);
    let clients: Vec<_> = (0..4).map(|_| topology.add_client(0, AccessLink::new(1_000_000_000, millis(2)))).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.steps_per_conservation_check = 1000;
    simulation.run_for(seconds(2))?;
    let add_download = |index: usize| {
        let plan = StreamPlan::download(clients[index % clients.len()], 0, 1 << 40);
        simulation.add_stream(StreamPlan { isolation_key: index as u64, ..plan })
    };
    let handles: Vec<_> = (0..circuit_count).map(add_download).collect();
    simulation.run_for(millis(rtt_ms * 24))?;
    let start_bytes = count_read_bytes(&simulation, &handles);
    simulation.run_for(seconds(1))?;
    Ok((count_read_bytes(&simulation, &handles) - start_bytes) * 8)
}

#[test]
#[ignore = "a measurement"]
fn measure_a_long_link() -> TestResult {
    for (circuit_count, rtt_ms, pacing) in [(2000, 100, false), (2000, 250, false), (2000, 250, true)] {
        let bits_per_second = measure_long_link_goodput(circuit_count, rtt_ms, pacing)?;
        println!(
            "measured {circuit_count} circuits, {rtt_ms} ms, pacing {pacing}: {} Mbit/s",
            bits_per_second / 1_000_000
        );
    }
    Ok(())
}
