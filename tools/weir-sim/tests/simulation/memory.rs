//! Promise 3: a relay stays within its limits, and refuses circuits when full. Every step checks both limits.

use weir_directory::Role;
use weir_proto::{
    endpoint::StreamId,
    link::credit::CELL_COST,
    relay::{Relay, RelayConfig},
    wire::{CloseReason, Frame, Lane, Reason, Signal, Violation, encode_item},
};
use weir_sim::{AccessLink, Expectation, Fault, StreamPlan};

use crate::{
    credit::count_memory_failures,
    support::{raw_client::RawClient, *},
};

#[test]
fn stalled_readers_leave_nothing_queued_in_any_relay() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    for index in 0..40 {
        let create_plan = if index % 2 == 0 { StreamPlan::download } else { StreamPlan::upload };
        let mut plan = StreamPlan { isolation_key: index, ..create_plan(client, 0, 600_000) };
        (plan.client.stall, plan.service.stall) = (seconds(0)..seconds(10), seconds(0)..seconds(10));
        simulation.add_stream(plan);
    }
    simulation.run_for(seconds(9))?;
    assert_eq!(sum_over_relays(&simulation, Relay::queued_cell_count), 0);
    assert!(simulation.streams().iter().all(|stream| stream.count_read_bytes() == 0 && stream.service.is_some()));
    simulation.run_until_idle(seconds(10))?;
    assert!(simulation.streams().iter().all(|stream| stream.is_complete()));
    Ok(())
}

#[test]
fn paused_clients_fill_no_relay_beyond_its_limits() -> TestResult {
    let mut topology = create_topology(3);
    (topology.relay_config.total_buffer_limit, topology.relay_config.circuit_buffer_limit) = (4 << 20, 256 << 10);
    let clients: Vec<_> = (0..12).map(|_| topology.add_client(0, AccessLink::new(5_000_000, millis(10)))).collect();
    let (mut simulation, other_client) = start_simulation(topology, 1)?;
    simulation.expectation = Expectation::Safety;
    for (&client, isolation_key) in clients.iter().cycle().zip(0..60) {
        simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::download(client, 0, 600_000) });
    }
    simulation.run_for(seconds(1))?;
    clients.iter().try_for_each(|&client| simulation.inject_fault(Fault::Pause(client)))?;
    simulation.run_for(seconds(5))?;
    let queued_bytes = sum_over_relays(&simulation, Relay::queued_cell_count) * CELL_COST;
    assert!(queued_bytes > 1 << 20, "only {queued_bytes} bytes are stalled");
    let handle = simulation.add_stream(StreamPlan::download(other_client, 0, 2_000_000));
    simulation.run_for(seconds(5))?;
    assert!(simulation.get_stream(handle).is_complete());
    clients.iter().try_for_each(|&client| simulation.inject_fault(Fault::Recover(client)))?;
    simulation.run_until_idle(seconds(20))?;
    assert!(simulation.streams().iter().all(|stream| stream.is_complete()));
    Ok(())
}

#[test]
fn a_paused_client_keeps_its_circuits_on_small_relays() -> TestResult {
    // The pause falls at different times between two heartbeats.
    for pause_ms in (0..1000).step_by(200) {
        let mut topology = create_topology(3);
        topology.relay_config.total_buffer_limit = 8 << 20;
        let (mut simulation, client) = start_simulation(topology, 1)?;
        simulation.expectation = Expectation::Safety;
        for isolation_key in 0..128 {
            simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::download(client, 0, 300_000) });
        }
        simulation.run_for(millis(1000 + pause_ms))?;
        simulation.inject_fault(Fault::Pause(client))?;
        simulation.run_for(seconds(12))?;
        assert_eq!(count_memory_failures(&simulation), [0, 0]);
        simulation.inject_fault(Fault::Recover(client))?;
        simulation.run_until_idle(seconds(20))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "pause_ms = {pause_ms}");
    }
    Ok(())
}

#[test]
fn peers_that_grant_unlimited_credit_and_never_read_harm_no_other() -> TestResult {
    const PEER_COUNT: usize = 6;
    let mut topology = create_strict_topology(3);
    (topology.relay_config.total_buffer_limit, topology.relay_config.circuit_buffer_limit) = (4 << 20, 256 << 10);
    let raw_hosts: Vec<_> = (0..PEER_COUNT).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let mut peers: Vec<_> = raw_hosts.iter().map(|&host| RawClient::connect_as_host(&mut simulation, host)).collect();
    // A circuit that acknowledges nothing holds only about six cells in all three relays.
    let circuits: Vec<_> = (0..252)
        .map(|index| {
            peers[index % PEER_COUNT].session_byte = index as u8;
            peers[index % PEER_COUNT].build_full_circuit(&mut simulation).unwrap()
        })
        .collect();
    for (index, circuit) in circuits.into_iter().enumerate() {
        let id = StreamId { session: u64::from_be_bytes([index as u8; 8]), index: 0 };
        let plan =
            StreamPlan { accept_delay: seconds(2), ..StreamPlan::download(raw_hosts[index % PEER_COUNT], 0, 1 << 40) };
        simulation.add_raw_stream(id, plan);
        peers[index % PEER_COUNT].open_stream(&mut simulation, circuit);
    }
    let plan = StreamPlan { start_delay: seconds(6), ..StreamPlan::download(client, 0, 2_000_000) };
    let handle = simulation.add_stream(plan);
    let mut peak_cell_count = 0;
    for sent_at in 0..12 {
        for peer in &mut peers {
            peer.send_frame(&mut simulation, &Frame::Ping { sent_at, heartbeat_ms: 1000 });
        }
        simulation.run_for(seconds(1))?;
        peak_cell_count = peak_cell_count.max(sum_over_relays(&simulation, Relay::queued_cell_count));
    }
    assert!(peak_cell_count * CELL_COST > 1 << 20, "only {peak_cell_count} cells were stalled");
    assert!(simulation.get_stream(handle).is_complete());
    peers.iter().for_each(|peer| simulation.close_raw_socket(peer.socket));
    simulation.run_until_idle(seconds(20))
}

#[test]
fn an_endless_gossip_ends_its_link_within_the_limit() -> TestResult {
    const LIMIT: usize = 4 << 20;
    let mut topology = create_topology(3);
    topology.relay_config.total_buffer_limit = LIMIT;
    let raw_host = topology.add_relay(0);
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.inject_fault(Fault::Crash(raw_host))?;
    let mut peer = RawClient::connect_as_host(&mut simulation, raw_host);
    for _ in 0..LIMIT / 2 / 16_000 {
        peer.send_frame(&mut simulation, &Frame::Gossip { is_last: false, fragment: &[0; 16_000] });
    }
    (0..10).for_each(|_| peer.await_replies(&mut simulation));
    assert!(matches!(peer.close_reason, Some(CloseReason::Unavailable { .. })), "{:?}", peer.close_reason);
    Ok(())
}

#[test]
fn a_full_relay_refuses_circuits_and_clients_go_elsewhere() -> TestResult {
    let mut topology = create_topology(5);
    let small_relay = topology.select_hosts(Role::Relay)[0];
    topology.set_relay_config(small_relay, RelayConfig { total_buffer_limit: 256 << 10, ..RelayConfig::default() });
    let (mut simulation, client) = start_simulation(topology, 1)?;
    for isolation_key in 0..100 {
        let plan = StreamPlan::keystrokes(client, 0, seconds(2), 3);
        simulation.add_stream(StreamPlan { isolation_key, ..plan });
    }
    simulation.run_for(seconds(3))?;
    let statistics = simulation.get_relay_workers(small_relay).next().unwrap().collect_statistics();
    assert!(statistics.refused_circuit_counts.get(Reason::BufferLimit.code()) > Some(&0), "{statistics:?}");
    simulation.run_until_idle(seconds(10))?;
    assert!(simulation.streams().iter().all(|stream| stream.is_complete()));
    Ok(())
}

#[test]
fn a_peer_that_never_acknowledges_data_takes_an_eighth_of_a_connectors_budget() -> TestResult {
    let mut topology = create_topology(3);
    topology.connector_config.buffer_limit = 8 << 20;
    let (mut simulation, host) = start_simulation(topology, 1)?;
    let mut peer = RawClient::connect_as_host(&mut simulation, host);
    let circuit = peer.build_full_circuit(&mut simulation).unwrap();
    simulation.add_raw_stream(StreamId::default(), StreamPlan::download(host, 0, 1 << 40));
    peer.open_stream(&mut simulation, circuit);
    (0..100).for_each(|_| peer.await_replies(&mut simulation));
    let retained_bytes = simulation.streams()[0].service.as_ref().unwrap().sent_bytes;
    assert!((160 << 10..=512 << 10).contains(&retained_bytes), "{retained_bytes} bytes are retained");
    Ok(())
}

#[test]
fn refusals_that_a_peer_never_acknowledges_end_its_session() -> TestResult {
    let mut topology = create_topology(3);
    topology.connector_config.buffer_limit = 128 << 10;
    let (mut simulation, host) = start_simulation(topology, 1)?;
    let mut peer = RawClient::connect_as_host(&mut simulation, host);
    let circuit = peer.build_full_circuit(&mut simulation).unwrap();
    let encode_open = |stream| {
        encode_item(&Signal::Open {
            stream,
            service: "x".parse().unwrap(),
            granted: 0,
            destination: None,
            has_replica: false,
            timeout_ms: 0,
        })
    };
    for first_stream in (0..20_000).step_by(20) {
        let opens: Vec<_> = (first_stream..first_stream + 20).flat_map(encode_open).collect();
        if peer.get_destroy_reason(circuit).is_none() {
            peer.send_signals(&mut simulation, circuit, Lane::Interactive, &opens);
        }
    }
    assert_eq!(peer.get_destroy_reason(circuit), Some(Violation::ReplyBacklog.into()));
    Ok(())
}
