//! Credit must not limit a transfer that the path and the relay's memory could carry.

use std::time::Duration;

use weir_directory::Role;
use weir_proto::{link::Tuning, wire::Reason};
use weir_sim::{AccessLink, Expectation, Failure, Fault, HostId, Simulation, StreamHandle, StreamPlan, Topology};

use crate::support::*;

/// Leaves credit as the only limit besides the links.
pub fn disable_pacing(topology: &mut Topology) {
    let tuning = Tuning { pacing: false, ..Tuning::default() };
    (topology.relay_config.tuning, topology.client_config.tuning, topology.connector_config.tuning) =
        (tuning, tuning, tuning);
}

pub fn count_read_bytes(simulation: &Simulation, handles: &[StreamHandle]) -> u64 {
    handles.iter().map(|&handle| simulation.get_stream(handle).count_read_bytes()).sum()
}

/// Returns how many circuits the relays have refused and destroyed for lack of memory.
pub fn count_memory_failures(simulation: &Simulation) -> [usize; 2] {
    [true, false].map(|is_refusal| {
        sum_over_relays(simulation, |relay| {
            let statistics = relay.collect_statistics();
            let counts =
                if is_refusal { statistics.refused_circuit_counts } else { statistics.destroyed_circuit_counts };
            counts.get(Reason::BufferLimit.code()).map_or(0, |&count| count as usize)
        })
    })
}

/// Each relay runs for 2 ms in every 60 ms, as on an oversubscribed host. Returns the goodput in bytes per second.
fn measure_descheduled_goodput(idle_circuit_count: u64) -> Result<u64, Failure> {
    let mut topology = create_topology(3);
    disable_pacing(&mut topology);
    (topology.relay_config.total_buffer_limit, topology.relay_config.circuit_buffer_limit) = (2 << 20, 64 << 10);
    topology.client_config.standby_circuits = false;
    let other_client = topology.add_client(0, AccessLink::BROADBAND);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    simulation.expectation = Expectation::Safety;
    let handles = [StreamPlan::download, StreamPlan::upload].map(|it| simulation.add_stream(it(client, 0, 1 << 40)));
    for isolation_key in 0..idle_circuit_count {
        let plan = StreamPlan::keystrokes(other_client, 0, seconds(100), 2);
        simulation.add_stream(StreamPlan { isolation_key, start_delay: millis(200), ..plan });
    }
    simulation.run_for(seconds(2))?;
    assert_eq!(count_memory_failures(&simulation) != [0, 0], idle_circuit_count > 0);
    let (relays, start_bytes) =
        (simulation.topology().select_hosts(Role::Relay), count_read_bytes(&simulation, &handles));
    for &relay in relays.iter().cycle().take(100) {
        simulation.inject_fault(Fault::Recover(relay))?;
        simulation.run_for(millis(2))?;
        simulation.inject_fault(Fault::Pause(relay))?;
        simulation.run_for(millis(18))?;
    }
    Ok((count_read_bytes(&simulation, &handles) - start_bytes) / 2)
}

#[test]
fn a_full_relay_that_is_often_descheduled_keeps_its_windows() -> TestResult {
    let (empty_rate, full_rate) = (measure_descheduled_goodput(0)?, measure_descheduled_goodput(500)?);
    println!("{empty_rate} B/s through empty relays, {full_rate} B/s through full ones");
    // The floors alone would carry about 30 kB/s.
    assert!(full_rate > 300_000);
    Ok(())
}

#[test]
fn backlogged_circuits_cause_neither_evictions_nor_refusals() -> TestResult {
    let mut topology = create_topology(3);
    disable_pacing(&mut topology);
    topology.relay_config.total_buffer_limit = 4 << 20;
    (topology.client_config.standby_circuits, topology.connector_config.relay_count) = (false, 1);
    let connector = topology.select_hosts(Role::Connector)[0];
    topology.set_access_link(connector, AccessLink::new(8_000_000, millis(4)));
    let clients: Vec<_> = (0..20).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    let add_upload = |index: usize| {
        let plan = StreamPlan::upload(clients[index % clients.len()], 0, 1 << 40);
        simulation.add_stream(StreamPlan {
            isolation_key: index as u64,
            start_delay: millis(25) * index as u32,
            ..plan
        })
    };
    let handles: Vec<_> = (0..400).map(add_upload).collect();
    simulation.run_for(seconds(14))?;
    let read_counts = |it: &Simulation| handles.iter().map(|&handle| count_read_bytes(it, &[handle])).collect();
    let start_counts: Vec<_> = read_counts(&simulation);
    simulation.run_for(seconds(10))?;
    let counts: Vec<_> = read_counts(&simulation).iter().zip(start_counts).map(|(end, start)| end - start).collect();
    let bits_per_second = counts.iter().sum::<u64>() * 8 / 10;
    println!("{bits_per_second} bit/s");
    assert_eq!((count_memory_failures(&simulation), count_interruptions(&simulation)), ([0, 0], 0));
    // Headers leave 7 Mbit/s, and streams that wait seconds for their turn spend some of that on probes.
    assert!(bits_per_second > 5_600_000);
    let mean_count = counts.iter().sum::<u64>() / clients.len() as u64;
    let count_client_bytes = |index| counts[index..].iter().step_by(clients.len()).sum::<u64>();
    assert!((0..clients.len()).all(|index| count_client_bytes(index) > mean_count * 9 / 10));
    assert!(handles.iter().all(|&handle| simulation.get_stream(handle).count_read_bytes() > 16 << 10));
    Ok(())
}

/// Returns the times to the first and the last byte of a 100 KB reply on a ready circuit, from the stream's start.
pub fn time_reply(simulation: &mut Simulation, client: HostId) -> Result<[Duration; 2], Failure> {
    let started_at = simulation.now();
    let handle = simulation.add_stream(StreamPlan::download(client, 0, 100_000));
    let mut wait_for_bytes = |byte_count| {
        run_until(simulation, seconds(30), |it| it.get_stream(handle).count_read_bytes() >= byte_count)?;
        Ok(simulation.now() - started_at)
    };
    Ok([wait_for_bytes(1)?, wait_for_bytes(100_000)?])
}

#[test]
fn a_100_kb_reply_spends_no_round_trip_on_credit() -> TestResult {
    let mut topology = Topology::default();
    disable_pacing(&mut topology);
    topology.inter_region_rtt = millis(50);
    (0..3).for_each(|region| _ = topology.add_relay(region));
    topology.add_connector(3, 0);
    topology.add_client(4, AccessLink::DATA_CENTER);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 1));
    simulation.run_for(seconds(5))?;
    // Each of the four hops has an RTT of 50 ms, so a wait for credit on any one would show.
    let times = time_reply(&mut simulation, client)?;
    assert!(times.iter().all(|time| (millis(200)..millis(225)).contains(time)), "{times:?}");
    Ok(())
}

#[test]
fn a_100_kb_reply_goes_ahead_of_backlogged_circuits() -> TestResult {
    let mut topology = create_topology(3);
    disable_pacing(&mut topology);
    (topology.connector_config.relay_count, topology.max_queue_delay) = (1, millis(5));
    topology.set_access_link(topology.select_hosts(Role::Connector)[0], AccessLink::new(20_000_000, millis(10)));
    let other_client = topology.add_client(0, AccessLink::BROADBAND);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 10));
    for isolation_key in 0..20 {
        simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::download(other_client, 0, 1 << 40) });
    }
    for _ in 0..2 {
        simulation.run_for(seconds(3))?;
        // Half of the link carries it in 90 ms, and an equal share in 950 ms.
        let [_, completion_time] = time_reply(&mut simulation, client)?;
        assert!(completion_time < millis(200), "{completion_time:?}");
    }
    Ok(())
}

#[test]
fn streams_that_wait_for_their_circuit_leave_the_connector_room_for_new_ones() -> TestResult {
    let mut topology = create_topology(3);
    topology.connector_config.buffer_limit = 16 << 20;
    let slow_client = topology.add_client(0, AccessLink::new(1_000_000, millis(10)));
    let (mut simulation, _) = start_simulation(topology, 1)?;
    let add_download = |index| {
        let plan = StreamPlan::download(slow_client, 0, 1 << 40);
        simulation.add_stream(StreamPlan { start_delay: millis(20) * index, ..plan })
    };
    let handles: Vec<_> = (0..240).map(add_download).collect();
    simulation.run_for(seconds(8))?;
    assert!(handles.iter().all(|&handle| simulation.get_stream(handle).service.is_some()));
    Ok(())
}
