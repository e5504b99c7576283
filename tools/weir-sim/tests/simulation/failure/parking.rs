//! What parked sessions cost a connector, and their quotas.

use std::time::Duration;

use weir_directory::Role;
use weir_proto::{
    connector::{ParkingStatistics, ServiceLimits},
    wire::{Outcome, Reason},
};
use weir_sim::{
    AccessLink, Direction, Expectation, Failure, Fault, HostId, Simulation, Source, StreamHandle, StreamPlan, Topology,
    get_service_name,
};

use crate::support::*;

fn create_network(client_count: usize) -> Topology {
    let mut topology = create_topology(6);
    (1..client_count).for_each(|_| _ = topology.add_client(0, AccessLink::BROADBAND));
    topology.client_config.standby_circuits = false;
    topology
}

fn start_network(topology: Topology) -> Result<(Simulation, Vec<HostId>), Failure> {
    let clients = topology.select_hosts(Role::Client);
    let (mut simulation, _) = start_simulation(topology, 1)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 100_000);
    Ok((simulation, clients))
}

/// Each has a session of its own, and sends a second keystroke after `interval`.
fn add_sessions(simulation: &mut Simulation, client: HostId, count: u64, interval: Duration) -> Vec<StreamHandle> {
    let plan = StreamPlan::keystrokes(client, 0, interval, 2);
    (0..count).map(|isolation_key| simulation.add_stream(StreamPlan { isolation_key, ..plan.clone() })).collect()
}

fn get_statistics(simulation: &Simulation) -> ParkingStatistics {
    simulation.get_connector(simulation.topology().select_hosts(Role::Connector)[0]).unwrap().get_parking_statistics()
}

fn is_evicted(simulation: &Simulation, handle: StreamHandle) -> bool {
    simulation.get_stream(handle).service.as_ref().unwrap().outcome == Some(Outcome::Reset(Reason::Evicted))
}

fn count_steps(simulation: &mut Simulation) -> Result<u64, Failure> {
    let step_count = simulation.step_count();
    simulation.run_for(seconds(60))?;
    Ok(simulation.step_count() - step_count)
}

/// Half of the streams have a service that keeps writing, and the others one that has stopped reading.
#[test]
fn parked_sessions_run_no_timer_and_stop_reading() -> TestResult {
    let mut topology = create_network(1);
    topology.connector_config.roaming_timeout = Some(seconds(200));
    let (mut simulation, clients) = start_network(topology)?;
    for isolation_key in 0..100 {
        let mut plan = StreamPlan::upload(clients[0], 0, 1 << 30);
        plan.service.stall = seconds(0)..seconds(3600);
        if isolation_key % 2 == 0 {
            let feed = Source::Periodic { size: 5000, interval: seconds(20), count: 1000 };
            plan = StreamPlan::new(clients[0], 0, Source::Bytes(0), feed);
        }
        simulation.add_stream(StreamPlan { isolation_key, start_delay: millis(23 * isolation_key), ..plan });
    }
    simulation.run_for(seconds(8))?;
    simulation.inject_fault(Fault::Crash(clients[0]))?;
    simulation.run_for(seconds(20))?;
    let count_sent_bytes =
        |it: &Simulation| it.streams().iter().map(|it| it.service.as_ref().unwrap().sent_bytes).sum::<u64>();
    let (sent_bytes, parked_step_count) = (count_sent_bytes(&simulation), count_steps(&mut simulation)?);
    assert_eq!((get_statistics(&simulation).session_count, count_sent_bytes(&simulation)), (100, sent_bytes));
    simulation.run_for(seconds(130))?;
    assert_eq!(get_statistics(&simulation), ParkingStatistics::default());
    // The services' 150 writes are steps too. A check of each stream in each 2 s would add 3,000.
    let idle_step_count = count_steps(&mut simulation)?;
    assert!(parked_step_count < idle_step_count + 600, "{parked_step_count} steps, and {idle_step_count} when idle");
    Ok(())
}

/// Three clients fill a limit with 20 streams each and are cut off in turn. Then `live_count` new streams need room.
fn assert_oldest_give_way(live_count: u64, configure: impl Fn(&mut Topology)) -> TestResult {
    let mut topology = create_network(4);
    configure(&mut topology);
    let (mut simulation, clients) = start_network(topology)?;
    let parked: Vec<_> = clients[..3].iter().map(|&it| add_sessions(&mut simulation, it, 20, seconds(60))).collect();
    for &client in &clients[..3] {
        simulation.run_for(seconds(5))?;
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
    }
    simulation.run_for(seconds(6))?;
    assert_eq!((get_statistics(&simulation).stream_count, get_statistics(&simulation).evicted_session_count), (60, 0));
    let live = add_sessions(&mut simulation, clients[3], live_count, seconds(3));
    simulation.run_until_streams_closed(&live, seconds(10))?;
    assert!(live.iter().all(|&handle| simulation.get_stream(handle).is_complete()));
    let count_evicted = |handles: &Vec<_>| handles.iter().filter(|&&it| is_evicted(&simulation, it)).count();
    let counts: Vec<_> = parked.iter().map(count_evicted).collect();
    assert!(counts[0] > 0 && counts.is_sorted_by(|older, newer| older >= newer), "{counts:?}");
    assert!(counts.iter().sum::<usize>() <= 30, "{counts:?}");
    clients[..3].iter().try_for_each(|&client| simulation.inject_fault(Fault::Recover(client)))?;
    simulation.run_until_idle(seconds(70))?;
    assert!(parked.concat().iter().all(|&it| is_evicted(&simulation, it) || simulation.get_stream(it).is_complete()));
    Ok(())
}

#[test]
fn parked_sessions_give_their_memory_to_a_live_client() -> TestResult {
    // The parked streams are idle, and so have returned 9 KiB each.
    assert_oldest_give_way(50, |topology| topology.connector_config.buffer_limit = 1800 << 10)
}

#[test]
fn parked_sessions_give_their_descriptors_to_a_live_client() -> TestResult {
    assert_oldest_give_way(20, |topology| topology.connector_config.descriptor_limit = 120)
}

#[test]
fn parked_sessions_give_their_part_of_a_services_limit_to_a_live_client() -> TestResult {
    let limits = ServiceLimits { max_streams: 60, ..ServiceLimits::default() };
    assert_oldest_give_way(20, |topology| _ = topology.connector_config.services.insert(get_service_name(0), limits))
}

#[test]
fn an_identity_above_its_share_is_evicted_before_older_sessions() -> TestResult {
    let mut topology = create_network(3);
    topology.connector_config.descriptor_limit = 120;
    let (mut simulation, clients) = start_network(topology)?;
    let small = add_sessions(&mut simulation, clients[0], 5, seconds(60));
    add_sessions(&mut simulation, clients[1], 55, seconds(60));
    for &client in &clients[..2] {
        simulation.run_for(seconds(5))?;
        simulation.inject_fault(Fault::Crash(client))?;
    }
    simulation.run_for(seconds(6))?;
    add_sessions(&mut simulation, clients[2], 20, seconds(60));
    simulation.run_for(seconds(3))?;
    assert_eq!(get_statistics(&simulation).evicted_session_count, 20);
    assert!(!small.iter().any(|&handle| is_evicted(&simulation, handle)));
    Ok(())
}

/// The client has given up its streams, and cannot tell the connector before the lease ends.
#[test]
fn an_identitys_parked_streams_give_way_to_its_new_ones() -> TestResult {
    let mut topology = create_network(1);
    topology.connector_config.max_streams_per_identity = 4;
    let (mut simulation, clients) = start_network(topology)?;
    add_sessions(&mut simulation, clients[0], 4, seconds(60));
    simulation.run_for(seconds(2))?;
    simulation.inject_fault(Fault::Crash(clients[0]))?;
    simulation.discard_process_records(clients[0]);
    simulation.inject_fault(Fault::Recover(clients[0]))?;
    simulation.run_for(seconds(6))?;
    let live = add_sessions(&mut simulation, clients[0], 4, seconds(1));
    simulation.run_until_closed(seconds(10))?;
    assert!(live.iter().all(|&handle| simulation.get_stream(handle).is_complete()));
    Ok(())
}

/// Cuts off the site of `client_count` clients with 100 sessions each, and prints what parking and their return take.
fn park_and_resume(client_count: usize, outage: Duration) -> TestResult {
    let (mut topology, session_count) = (create_network(client_count), 100 * client_count);
    topology.connector_config.buffer_limit = 4 << 30;
    topology.connector_config.worker_count = 4;
    (topology.relay_config.total_buffer_limit, topology.relay_config.worker_count) = (4 << 30, 4);
    let limits = ServiceLimits { max_streams: session_count, ..ServiceLimits::default() };
    topology.connector_config.services.insert(get_service_name(0), limits);
    let (mut simulation, clients) = start_network(topology)?;
    let connector = simulation.topology().select_hosts(Role::Connector)[0];
    for client in clients {
        add_sessions(&mut simulation, client, 100, seconds(100_000));
        simulation.run_for(millis(50))?;
    }
    simulation.run_for(seconds(10))?;
    simulation.inject_fault(Fault::Cut(connector, Direction::Both))?;
    simulation.run_for(outage)?;
    let (statistics, returned_at) = (get_statistics(&simulation), simulation.now());
    assert_eq!((statistics.session_count, statistics.evicted_session_count), (session_count, 0));
    let count_hops = |it: &Simulation| sum_over_relays(it, |it| it.collect_statistics().created_circuit_count as usize);
    let parked_hop_count = count_hops(&simulation);
    simulation.inject_fault(Fault::Recover(connector))?;
    while get_statistics(&simulation).session_count > 0 {
        assert!(simulation.now() - returned_at < seconds(120), "{:?}", get_statistics(&simulation));
        simulation.run_for(millis(500))?;
    }
    let hop_count = count_hops(&simulation) - parked_hop_count;
    println!("{statistics:?} resumed within {:?}", simulation.now() - returned_at);
    println!("hops built: {parked_hop_count} until the return, and {hop_count} in it");
    assert!(hop_count <= 3 * session_count * 21 / 20, "{hop_count} hops were built for {session_count} sessions");
    assert!(simulation.streams().iter().flat_map(|stream| stream.ends()).all(|end| !end.is_closed()));
    Ok(())
}

#[test]
fn a_thousand_parked_sessions_return_at_once() -> TestResult {
    park_and_resume(10, seconds(20))
}

#[test]
fn five_thousand_parked_sessions_return_with_one_build_each() -> TestResult {
    park_and_resume(50, seconds(30))
}

/// The client's own queue delays both of its links alike, so a second build would only wait beside the first.
#[test]
fn a_delay_on_all_links_races_a_build_at_most_once() -> TestResult {
    const SESSION_COUNT: usize = 20;
    for delay in [300, 400, 500].map(millis) {
        let (mut simulation, clients) = start_network(create_network(1))?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        add_sessions(&mut simulation, clients[0], SESSION_COUNT as u64, seconds(1000));
        simulation.run_for(seconds(10))?;
        simulation.inject_fault(Fault::Cut(connector, Direction::Both))?;
        simulation.run_for(seconds(30))?;
        let count_hops =
            |it: &Simulation| sum_over_relays(it, |it| it.collect_statistics().created_circuit_count as usize);
        let parked_hop_count = count_hops(&simulation);
        simulation.inject_fault(Fault::Recover(connector))?;
        run_until(&mut simulation, seconds(10), |it| count_hops(it) > parked_hop_count)?;
        simulation.update_port(clients[0], |link| link.with_delay(delay));
        run_until(&mut simulation, seconds(20), |it| get_statistics(it).session_count == 0)?;
        let hop_count = count_hops(&simulation) - parked_hop_count;
        // The hop that first meets the delay is late, and may be raced once.
        assert!(hop_count <= 7 * SESSION_COUNT, "{hop_count} hops at a delay of {delay:?}");
    }
    Ok(())
}

#[test]
#[ignore = "a measurement that takes minutes and several GB"]
fn a_hundred_thousand_parked_sessions_return_at_once() -> TestResult {
    park_and_resume(1000, seconds(30))
}

#[test]
fn a_burst_of_opens_evicts_no_more_sessions_than_it_needs() -> TestResult {
    for is_service_limited in [false, true] {
        let mut topology = create_network(6);
        let limits = ServiceLimits { max_streams: 60, ..ServiceLimits::default() };
        if is_service_limited {
            topology.connector_config.services.insert(get_service_name(0), limits);
        } else {
            topology.connector_config.descriptor_limit = 120;
        }
        let (mut simulation, clients) = start_network(topology)?;
        let add_streams = |simulation: &mut Simulation, client, count| {
            (0..count).for_each(|_| _ = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(60), 2)));
            simulation.run_for(seconds(2))
        };
        for &client in &clients[..5] {
            add_streams(&mut simulation, client, 12)?;
            simulation.inject_fault(Fault::Crash(client))?;
        }
        simulation.run_for(seconds(6))?;
        add_streams(&mut simulation, clients[5], 20)?;
        assert_eq!(get_statistics(&simulation).evicted_session_count, 2, "is_service_limited = {is_service_limited}");
        assert!(simulation.streams()[60..].iter().all(|stream| stream.service.is_some() && !stream.is_closed()));
    }
    Ok(())
}

#[test]
fn an_open_that_one_limit_refuses_evicts_no_session_for_another() -> TestResult {
    let mut topology = create_network(2);
    topology.connector_config.max_streams_per_identity = 4;
    let limits = ServiceLimits { max_streams: 6, ..ServiceLimits::default() };
    topology.connector_config.services.insert(get_service_name(0), limits);
    let (mut simulation, clients) = start_network(topology)?;
    add_sessions(&mut simulation, clients[0], 2, seconds(60));
    add_sessions(&mut simulation, clients[1], 4, seconds(60));
    simulation.run_for(seconds(2))?;
    simulation.inject_fault(Fault::Crash(clients[0]))?;
    simulation.run_for(seconds(6))?;
    let handle = simulation.add_stream(StreamPlan::download(clients[1], 0, 100));
    simulation.run_for(seconds(2))?;
    assert_eq!(
        simulation.get_stream(handle).client.as_ref().unwrap().outcome,
        Some(Outcome::Refused(Reason::IdentityLimit))
    );
    assert_eq!((get_statistics(&simulation).session_count, get_statistics(&simulation).evicted_session_count), (2, 0));
    Ok(())
}

/// A client that is paused stands for one that waits for its CPU or for its handshake's turn.
#[test]
fn sessions_that_return_in_turn_from_an_upgrade_or_a_sites_outage_are_not_evicted() -> TestResult {
    for (is_upgrade, is_service_limited) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut topology = create_network(7);
        if is_service_limited {
            let limits = ServiceLimits { max_streams: 60, ..ServiceLimits::default() };
            topology.connector_config.services.insert(get_service_name(0), limits);
        } else {
            topology.connector_config.descriptor_limit = 120;
        }
        let connector = topology.select_hosts(Role::Connector)[0];
        let (mut simulation, clients) = start_network(topology)?;
        let handles: Vec<_> =
            clients[1..].iter().map(|&it| add_sessions(&mut simulation, it, 10, seconds(300))).collect();
        simulation.run_for(seconds(5))?;
        if is_upgrade {
            simulation.inject_fault(Fault::StartSuccessor(connector))?;
            simulation.run_for(millis(100))?;
            simulation.inject_fault(Fault::HandOver(connector))?;
        } else {
            simulation.inject_fault(Fault::Cut(connector, Direction::Both))?;
        }
        clients[1..].iter().try_for_each(|&client| simulation.inject_fault(Fault::Pause(client)))?;
        if !is_upgrade {
            simulation.run_for(seconds(70))?;
            simulation.inject_fault(Fault::Recover(connector))?;
            simulation.run_for(seconds(5))?;
        }
        // The last client never returns.
        for &client in &clients[1..6] {
            simulation.inject_fault(Fault::Recover(client))?;
            simulation.run_for(seconds(3))?;
            simulation.add_stream(StreamPlan::download(clients[0], 0, 100));
        }
        simulation.run_for(seconds(1))?;
        assert_eq!(get_statistics(&simulation).evicted_session_count, 0, "{is_upgrade}, {is_service_limited}");
        simulation.run_for(seconds(6))?;
        let handle = simulation.add_stream(StreamPlan::download(clients[0], 0, 100));
        simulation.run_for(seconds(2))?;
        assert!(simulation.get_stream(handle).is_complete());
        assert_eq!(handles[5].iter().filter(|&&handle| is_evicted(&simulation, handle)).count(), 1);
    }
    Ok(())
}

/// Clients are silent for 8 s in turn, as behind a full queue, and another one opens a stream every second.
#[test]
fn new_streams_evict_no_client_of_a_congested_network_but_one_that_stays_away() -> TestResult {
    for (is_service_limited, is_killed) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut topology = create_network(7);
        if is_service_limited {
            let limits = ServiceLimits { max_streams: 60, ..ServiceLimits::default() };
            topology.connector_config.services.insert(get_service_name(0), limits);
        } else {
            topology.connector_config.descriptor_limit = 120;
        }
        let (mut simulation, clients) = start_network(topology)?;
        let plan = |client| StreamPlan::keystrokes(client, 0, millis(500), 1000);
        let handles: Vec<Vec<_>> =
            clients[1..].iter().map(|&it| (0..10).map(|_| simulation.add_stream(plan(it))).collect()).collect();
        simulation.run_for(seconds(5))?;
        let mut downloads = Vec::new();
        for second in 0..70 {
            let client = clients[1 + second / 2 % 5];
            if second % 2 == 0 {
                simulation.inject_fault(Fault::Pause(client))?;
                simulation.inject_fault(Fault::Recover(clients[1 + (second / 2 + 1) % 5]))?;
            }
            if second == 20 {
                simulation.inject_fault(if is_killed {
                    Fault::Crash(clients[6])
                } else {
                    Fault::Cut(clients[6], Direction::Both)
                })?;
            }
            if second >= 10 {
                downloads.push(simulation.add_stream(StreamPlan::download(clients[0], 0, 100)));
            }
            simulation.run_for(seconds(1))?;
        }
        let evicted = handles.iter().map(|it| it.iter().any(|&handle| is_evicted(&simulation, handle)));
        assert_eq!(evicted.collect::<Vec<_>>(), [false, false, false, false, false, true], "{is_service_limited}");
        // A killed client gives way once it is parked, and a silent one after 30 s.
        let first_index = if is_killed { 15 } else { 45 };
        assert!(downloads[first_index..].iter().all(|&handle| simulation.get_stream(handle).is_complete()));
    }
    Ok(())
}

/// The newer session's proxy closes its links. See `journal/bugs/congestion-eviction.md`.
#[test]
fn a_client_whose_links_were_closed_is_not_evicted_before_an_older_silent_one() -> TestResult {
    let mut topology = create_network(3);
    let limits = ServiceLimits { max_streams: 2, ..ServiceLimits::default() };
    topology.connector_config.services.insert(get_service_name(0), limits);
    let (mut simulation, clients) = start_network(topology)?;
    let handles = [0, 1].map(|index| simulation.add_stream(StreamPlan::keystrokes(clients[index], 0, millis(500), 99)));
    simulation.run_for(seconds(2))?;
    simulation.inject_fault(Fault::Cut(clients[0], Direction::Both))?;
    simulation.run_for(seconds(14))?;
    simulation.inject_fault(Fault::StopProxy(clients[1]))?;
    simulation.run_for(seconds(6))?;
    simulation.add_stream(StreamPlan::download(clients[2], 0, 100));
    simulation.run_for(seconds(2))?;
    assert_eq!(handles.map(|handle| is_evicted(&simulation, handle)), [true, false]);
    Ok(())
}

/// Three laptops with a stream each sleep for 6 s in turn, and a client that holds the rest of a limit is cut off.
#[test]
fn a_few_returns_keep_no_new_stream_out_for_an_absent_client() -> TestResult {
    for is_service_limited in [false, true] {
        let mut topology = create_network(5);
        if is_service_limited {
            let limits = ServiceLimits { max_streams: 60, ..ServiceLimits::default() };
            topology.connector_config.services.insert(get_service_name(0), limits);
        } else {
            topology.connector_config.descriptor_limit = 120;
        }
        let (mut simulation, clients) = start_network(topology)?;
        let absent = add_sessions(&mut simulation, clients[3], 57, seconds(300));
        let plan = |client| StreamPlan::keystrokes(client, 0, millis(500), 1000);
        let laptops: Vec<_> = clients[..3].iter().map(|&it| simulation.add_stream(plan(it))).collect();
        simulation.run_for(seconds(5))?;
        for step in 0..8 {
            if step == 4 {
                simulation.inject_fault(Fault::Cut(clients[3], Direction::Both))?;
            }
            simulation.inject_fault(Fault::Pause(clients[step % 3]))?;
            simulation.inject_fault(Fault::Recover(clients[(step + 1) % 3]))?;
            simulation.run_for(seconds(3))?;
        }
        let handle = simulation.add_stream(StreamPlan::download(clients[4], 0, 100));
        simulation.run_for(seconds(1))?;
        assert!(simulation.get_stream(handle).is_complete(), "{is_service_limited}");
        assert!(absent.iter().any(|&it| is_evicted(&simulation, it)));
        assert!(!laptops.iter().any(|&it| is_evicted(&simulation, it)));
    }
    Ok(())
}

#[test]
fn a_lowered_limit_evicts_only_if_that_brings_the_service_below_it() -> TestResult {
    for (live_count, is_admitted) in [(5, false), (2, true)] {
        let (mut simulation, clients) = start_network(create_network(2))?;
        add_sessions(&mut simulation, clients[0], 10, seconds(60));
        add_sessions(&mut simulation, clients[1], live_count, seconds(60));
        simulation.run_for(seconds(2))?;
        simulation.inject_fault(Fault::Crash(clients[0]))?;
        simulation.run_for(seconds(6))?;
        let limits = [(get_service_name(0), ServiceLimits { max_streams: 5, ..ServiceLimits::default() })];
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.get_connector(connector).unwrap().set_services(limits.into());
        let handle = simulation.add_stream(StreamPlan::download(clients[1], 0, 100));
        simulation.run_for(seconds(3))?;
        assert_eq!(simulation.get_stream(handle).is_complete(), is_admitted);
        assert_eq!(get_statistics(&simulation).evicted_session_count, if is_admitted { 8 } else { 0 });
    }
    Ok(())
}

#[test]
fn a_nearer_clients_opens_evict_nothing_before_the_first_session_has_returned() -> TestResult {
    for (outage_seconds, is_idle) in
        [(None, true), (Some(6), true), (Some(40), true), (Some(6), false), (Some(40), false)]
    {
        let mut topology = create_network(2);
        let limits = ServiceLimits { max_streams: 4, ..ServiceLimits::default() };
        topology.connector_config.services.insert(get_service_name(0), limits);
        let connector = topology.select_hosts(Role::Connector)[0];
        let (mut simulation, clients) = start_network(topology)?;
        let (interval, count) = if is_idle { (seconds(300), 2) } else { (millis(200), 1000) };
        (0..4).for_each(|_| _ = simulation.add_stream(StreamPlan::keystrokes(clients[1], 0, interval, count)));
        simulation.run_for(seconds(5))?;
        if let Some(outage_seconds) = outage_seconds {
            simulation.inject_fault(Fault::Cut(connector, Direction::Both))?;
            simulation.inject_fault(Fault::Pause(clients[1]))?;
            simulation.run_for(seconds(outage_seconds))?;
            simulation.inject_fault(Fault::Recover(connector))?;
        } else {
            simulation.inject_fault(Fault::StartSuccessor(connector))?;
            simulation.run_for(millis(100))?;
            simulation.inject_fault(Fault::HandOver(connector))?;
            simulation.inject_fault(Fault::Pause(clients[1]))?;
        }
        for _ in 0..35 {
            simulation.add_stream(StreamPlan::download(clients[0], 0, 100));
            simulation.run_for(millis(200))?;
        }
        assert_eq!(get_statistics(&simulation).evicted_session_count, 0, "{outage_seconds:?}, {is_idle}");
    }
    Ok(())
}

#[test]
fn a_late_return_from_an_upgrade_exempts_no_session() -> TestResult {
    let mut topology = create_network(3);
    let limits = ServiceLimits { max_streams: 4, ..ServiceLimits::default() };
    topology.connector_config.services.insert(get_service_name(0), limits);
    let connector = topology.select_hosts(Role::Connector)[0];
    let (mut simulation, clients) = start_network(topology)?;
    add_sessions(&mut simulation, clients[1], 1, seconds(300));
    simulation.run_for(seconds(5))?;
    simulation.inject_fault(Fault::StartSuccessor(connector))?;
    simulation.run_for(millis(100))?;
    simulation.inject_fault(Fault::HandOver(connector))?;
    simulation.inject_fault(Fault::Pause(clients[1]))?;
    simulation.run_for(seconds(10))?;
    add_sessions(&mut simulation, clients[2], 3, seconds(300));
    simulation.run_for(seconds(2))?;
    simulation.inject_fault(Fault::Crash(clients[2]))?;
    simulation.run_for(seconds(6))?;
    simulation.inject_fault(Fault::Recover(clients[1]))?;
    simulation.run_for(seconds(2))?;
    assert_eq!(get_statistics(&simulation).stream_count, 3);
    let handle = simulation.add_stream(StreamPlan::download(clients[0], 0, 100));
    simulation.run_for(seconds(2))?;
    assert!(simulation.get_stream(handle).is_complete());
    Ok(())
}

#[test]
fn a_stream_that_ends_in_an_old_parked_session_extends_no_later_exemption() -> TestResult {
    let mut topology = create_network(4);
    let limits = ServiceLimits { max_streams: 3, ..ServiceLimits::default() };
    topology.connector_config.services.insert(get_service_name(0), limits);
    let connector = topology.select_hosts(Role::Connector)[0];
    let (mut simulation, clients) = start_network(topology)?;
    let mut plan = StreamPlan::keystrokes(clients[1], 0, seconds(300), 2);
    let old_handle = simulation.add_stream(plan.clone());
    plan.service.abort_after = Some(seconds(62));
    simulation.add_stream(plan);
    simulation.run_for(seconds(5))?;
    for (client, interval) in [(clients[1], seconds(44)), (clients[2], seconds(2))] {
        simulation.inject_fault(Fault::Cut(connector, Direction::Both))?;
        simulation.inject_fault(Fault::Pause(client))?;
        simulation.run_for(seconds(6))?;
        simulation.inject_fault(Fault::Recover(connector))?;
        simulation.run_for(interval / 2)?;
        if client == clients[1] {
            add_sessions(&mut simulation, clients[2], 1, seconds(300));
        }
        simulation.run_for(interval / 2)?;
    }
    // The first open takes the aborted stream's part of the limit.
    add_sessions(&mut simulation, clients[3], 1, seconds(300));
    simulation.run_for(millis(500))?;
    let handle = simulation.add_stream(StreamPlan::download(clients[0], 0, 100));
    simulation.run_for(seconds(1))?;
    assert!(simulation.get_stream(handle).is_complete());
    assert!(is_evicted(&simulation, old_handle));
    Ok(())
}

mod known_issues {
    use super::*;

    /// One laptop returns from 6 s of silence, which spares the other. See `journal/bugs/congestion-eviction.md`.
    #[test]
    #[should_panic(expected = "kept out")]
    fn a_parked_session_keeps_no_live_client_out_after_another_has_returned() {
        let mut topology = create_network(3);
        let limits = ServiceLimits { max_streams: 2, ..ServiceLimits::default() };
        topology.connector_config.services.insert(get_service_name(0), limits);
        let (mut simulation, clients) = start_network(topology).unwrap();
        (0..2).for_each(|index| _ = simulation.add_stream(StreamPlan::keystrokes(clients[index], 0, millis(500), 99)));
        simulation.run_for(seconds(2)).unwrap();
        simulation.inject_fault(Fault::Cut(clients[0], Direction::Both)).unwrap();
        simulation.schedule_fault(seconds(8), Fault::Pause(clients[1]));
        simulation.schedule_fault(seconds(14), Fault::Recover(clients[1]));
        simulation.run_for(seconds(15)).unwrap();
        let handle = simulation.add_stream(StreamPlan::download(clients[2], 0, 100));
        simulation.run_for(seconds(2)).unwrap();
        assert!(simulation.get_stream(handle).is_complete(), "the live client is kept out");
    }
}
