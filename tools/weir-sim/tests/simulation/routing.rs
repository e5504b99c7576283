//! New streams reach a connector that can serve them, whatever the client has cached.

use std::time::Duration;

use weir_directory::{Contents, Name, Role, SignedStatus, Status, StatusBody};
use weir_proto::wire::{Frame, Gossip, Item, Outcome, Reason, Teardown};
use weir_sim::{
    AccessLink, Direction, Expectation, Failure, Fault, HostId, Simulation, Source, StreamHandle, StreamPlan, Topology,
    get_service_name,
};

use crate::{
    endpoints::create_item_interceptor,
    support::{raw_client::RawClient, *},
};

/// Site 0 has two connectors and site 1 has one. Idle sessions outlast each test.
fn create_replicated_topology(relay_count: usize) -> Topology {
    let mut topology = create_topology(relay_count);
    topology.client_config.idle_circuit_timeout = seconds(900);
    topology.add_connector(0, 0);
    topology.add_connector(0, 1);
    topology
}

fn create_request(client: HostId, site: usize) -> StreamPlan {
    StreamPlan { is_optimistic: true, ..StreamPlan::new(client, site, Source::Bytes(100), Source::Bytes(100)) }
}

fn get_outcome(simulation: &Simulation, handle: StreamHandle) -> Option<Outcome> {
    simulation.get_stream(handle).client.as_ref()?.outcome
}

#[track_caller]
fn wait_for_outcome(simulation: &mut Simulation, handle: StreamHandle) -> Result<Outcome, Failure> {
    run_until(simulation, seconds(25), |it| get_outcome(it, handle).is_some())?;
    Ok(get_outcome(simulation, handle).unwrap())
}

/// Returns the connector that has served the request.
#[track_caller]
fn complete_request(simulation: &mut Simulation, client: HostId, site: usize) -> Result<HostId, Failure> {
    let handle = simulation.add_stream(create_request(client, site));
    assert_eq!(wait_for_outcome(simulation, handle)?, Outcome::Complete);
    Ok(simulation.get_stream(handle).service.as_ref().unwrap().host)
}

/// Returns a network whose client has an idle session to site 0, the client, and the session's connector.
fn start_idle_session(topology: Topology, seed: u64) -> Result<(Simulation, HostId, HostId), Failure> {
    let (mut simulation, client) = start_simulation(topology, seed)?;
    let connector = complete_request(&mut simulation, client, 0)?;
    simulation.run_for(seconds(60))?;
    Ok((simulation, client, connector))
}

fn get_site_name(index: usize) -> Name {
    format!("site-{index}").parse().unwrap()
}

#[test]
fn a_drain_ends_only_after_the_opens_in_transit_have_been_refused() -> TestResult {
    for (access, worker_count) in [(AccessLink::BROADBAND, 1), (AccessLink::SATELLITE, 3)] {
        let mut topology = create_replicated_topology(6);
        topology.connector_config.worker_count = worker_count;
        topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
        let (mut simulation, client, connector) = start_idle_session(topology, 1)?;
        // Every second stream needs a new circuit, so that the drain meets each stage of a build.
        for index in 0..80 {
            let (start_delay, isolation_key) = (access.rtt * index / 8, (index % 2 * index).into());
            simulation.add_stream(StreamPlan { start_delay, isolation_key, ..create_request(client, 0) });
        }
        simulation.run_for(7 * access.rtt)?;
        simulation.inject_fault(Fault::Drain(connector))?;
        run_until(&mut simulation, seconds(5), |it| {
            it.get_connector(connector).is_some_and(|it| it.count_open_streams() == 0 && it.finish_drain())
        })?;
        simulation.inject_fault(Fault::Crash(connector))?;
        simulation.run_until_closed(seconds(25))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "{access:?}");
        assert_eq!(count_interruptions(&simulation), 0);
    }
    Ok(())
}

#[test]
fn a_drain_refuses_the_open_of_a_client_that_needs_a_new_circuit() -> TestResult {
    for (seed, worker_count) in [(1, 1), (2, 3), (3, 3), (4, 4)] {
        let mut topology = create_replicated_topology(6);
        topology.connector_config.worker_count = worker_count;
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        complete_request(&mut simulation, client, 0)?;
        simulation.run_for(seconds(2))?;
        let connector = complete_request(&mut simulation, client, 0)?;
        simulation.run_for(seconds(1))?;
        simulation.inject_fault(Fault::ChangeAddress(client))?;
        let handle = simulation.add_stream(create_request(client, 0));
        simulation.run_for(millis(500))?;
        simulation.inject_fault(Fault::Drain(connector))?;
        run_until(&mut simulation, seconds(5), |it| it.get_connector(connector).unwrap().finish_drain())?;
        simulation.inject_fault(Fault::Crash(connector))?;
        assert_eq!(wait_for_outcome(&mut simulation, handle)?, Outcome::Complete, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_drain_sends_streams_to_a_replica_that_has_just_restarted() -> TestResult {
    for gap in [millis(0), millis(500), seconds(5)] {
        let (mut simulation, client, first) = start_idle_session(create_replicated_topology(6), 1)?;
        simulation.inject_fault(Fault::Crash(first))?;
        simulation.run_for(seconds(1))?;
        let second = complete_request(&mut simulation, client, 0)?;
        simulation.run_for(seconds(11))?;
        simulation.inject_fault(Fault::Recover(first))?;
        simulation.run_for(gap)?;
        simulation.inject_fault(Fault::Drain(second))?;
        assert_eq!(complete_request(&mut simulation, client, 0)?, first);
    }
    Ok(())
}

#[test]
fn a_stream_waits_two_seconds_for_the_restart_of_a_draining_connector() -> TestResult {
    for (drain_time, expected) in [(1, Outcome::Complete), (3, Outcome::Refused(Reason::Draining))] {
        let (mut simulation, client, connector) = start_idle_session(create_topology(6), 1)?;
        simulation.inject_fault(Fault::Drain(connector))?;
        simulation.schedule_fault(seconds(drain_time) - millis(100), Fault::Crash(connector));
        simulation.schedule_fault(seconds(drain_time), Fault::Recover(connector));
        let handle = simulation.add_stream(create_request(client, 0));
        assert_eq!(wait_for_outcome(&mut simulation, handle)?, expected);
    }
    Ok(())
}

fn move_service(contents: &mut Contents, index: usize, site_index: usize) {
    let mut service = contents.services.get(get_service_name(index).as_str()).unwrap().clone();
    service.site = get_site_name(site_index);
    contents.services.insert(get_service_name(index), service);
}

#[test]
fn a_stream_follows_a_service_that_has_moved_to_another_site() -> TestResult {
    let (mut simulation, client, _) = start_idle_session(create_replicated_topology(6), 1)?;
    let connector = simulation.topology().select_hosts(Role::Connector)[2];
    simulation.get_connector(connector).unwrap().set_services([(get_service_name(0), Default::default())].into());
    simulation.edit_directory(|contents| move_service(contents, 0, 1))?;
    simulation.run_for(seconds(1))?;
    assert_eq!(complete_request(&mut simulation, client, 0)?, connector);
    Ok(())
}

fn edit_connector(simulation: &mut Simulation, host: HostId, edit: fn(&mut weir_directory::Connector)) -> TestResult {
    let name = simulation.topology().get_name(host).clone();
    simulation.edit_directory(|contents| {
        let mut connector = contents.connectors.get(name.as_str()).unwrap().clone();
        edit(&mut connector);
        contents.connectors.insert(name, connector);
    })?;
    simulation.run_for(seconds(1))
}

#[test]
fn streams_leave_a_connector_that_has_moved_to_another_site() -> TestResult {
    let (mut simulation, client, connector) = start_idle_session(create_replicated_topology(6), 1)?;
    edit_connector(&mut simulation, connector, |it| it.site = get_site_name(1))?;
    assert_ne!(complete_request(&mut simulation, client, 0)?, connector);
    let handle = simulation.add_stream(create_request(client, 0));
    simulation.run_for(millis(1))?;
    assert_ne!(simulation.get_path(handle).unwrap()[3], connector);
    Ok(())
}

#[test]
fn a_refused_stream_tries_a_replica_that_only_a_newer_directory_lists() -> TestResult {
    let (mut simulation, client, _) = start_idle_session(create_replicated_topology(6), 1)?;
    complete_request(&mut simulation, client, 1)?;
    simulation.run_for(seconds(60))?;
    let replica = simulation.topology().select_hosts(Role::Connector)[0];
    simulation.get_connector(replica).unwrap().set_services([(get_service_name(1), Default::default())].into());
    edit_connector(&mut simulation, replica, |it| it.site = get_site_name(1))?;
    let handle = simulation.add_stream(StreamPlan { refusal_count: 1, ..create_request(client, 1) });
    assert_eq!(wait_for_outcome(&mut simulation, handle)?, Outcome::Complete);
    Ok(())
}

fn revoke_relay(contents: &mut Contents, name: Name) {
    let relay = weir_directory::Relay { keys: None, ..contents.relays.get(name.as_str()).unwrap().clone() };
    contents.relays.insert(name, relay);
}

#[test]
fn new_circuits_avoid_a_revoked_relay() -> TestResult {
    for index in 0..4 {
        let (mut simulation, client, _) = start_idle_session(create_replicated_topology(4), 1)?;
        simulation.edit_directory(|contents| revoke_relay(contents, format!("relay-{index}").parse().unwrap()))?;
        simulation.run_for(seconds(25))?;
        for isolation_key in 0..8 {
            simulation.add_stream(StreamPlan { isolation_key, ..create_request(client, 1) });
        }
        simulation.run_for(millis(150))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "relay {index}");
    }
    Ok(())
}

#[test]
fn a_site_whose_only_connector_is_revoked_is_offline() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(30), 1)?;
    simulation.expectation = Expectation::Safety;
    let connector = complete_request(&mut simulation, client, 0)?;
    edit_connector(&mut simulation, connector, |it| it.keys = None)?;
    let handle = simulation.add_stream(StreamPlan { isolation_key: 1, ..create_request(client, 0) });
    simulation.run_for(seconds(3))?;
    assert_eq!(get_outcome(&simulation, handle), Some(Outcome::Refused(Reason::SiteOffline)));
    Ok(())
}

#[test]
fn a_client_ends_the_session_of_a_revoked_connector_that_relays_still_serve() -> TestResult {
    for is_enrolled_again in [false, true] {
        let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 600));
        simulation.run_for(seconds(2))?;
        let name = simulation.topology().get_name(simulation.get_path(handle).unwrap()[3]).clone();
        let enrollment = simulation.enrollment();
        let (mut contents, head) = (enrollment.directory.contents().clone(), enrollment.directory.head());
        let keys = is_enrolled_again.then(|| enrollment.get_identity(client).credential().keys);
        let connector = weir_directory::Connector { keys, ..contents.connectors.get(name.as_str()).unwrap().clone() };
        contents.connectors.insert(name, connector);
        let directory = enrollment.authority.sign_directory(contents, 2, head.issued_at, head.expires_at);
        let update = Some(directory.create_update(0, weir_directory::Scope::Public));
        // Only the client gets the update, in place of its next answer.
        let fragment = weir_directory::encode(&Gossip { update, ..Gossip::default() });
        simulation.interceptor = Some(create_item_interceptor(move |route, item| {
            (route.destination == client && matches!(item, Item::Frame(Frame::Gossip { .. })))
                .then(|| Frame::Gossip { is_last: true, fragment: &fragment }.encode_record())
        }));
        simulation.add_stream(create_request(client, 9));
        simulation.run_for(seconds(1))?;
        let expected = Some(Outcome::Reset(Reason::ConnectorLinkLost));
        assert_eq!(get_outcome(&simulation, handle), expected, "is_enrolled_again = {is_enrolled_again}");
    }
    Ok(())
}

#[test]
fn a_stream_survives_an_outage_between_its_open_and_the_answer() -> TestResult {
    let faults = [Fault::Pause, |host| Fault::Cut(host, Direction::Both)];
    for (create_fault, has_arrived) in faults.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut simulation, client, _) = start_idle_session(create_replicated_topology(6), 1)?;
        let handle = simulation.add_stream(create_request(client, 0));
        simulation.run_for(millis(1))?;
        run_until(&mut simulation, seconds(1), |it| it.get_stream(handle).service.is_some() == has_arrived)?;
        simulation.inject_fault(create_fault(client))?;
        simulation.inject_fault(Fault::ChangeAddress(client))?;
        simulation.run_for(seconds(50))?;
        simulation.inject_fault(Fault::Recover(client))?;
        assert_eq!(wait_for_outcome(&mut simulation, handle)?, Outcome::Complete);
    }
    Ok(())
}

#[test]
fn an_open_starts_again_if_the_connector_forgot_the_idle_session_before_it() -> TestResult {
    for idle_time in [2, 10, 14, 20] {
        let mut topology = create_replicated_topology(12);
        topology.client_config.standby_circuits = false;
        let (mut simulation, client, _) = start_idle_session(topology, idle_time)?;
        simulation.expectation = Expectation::Safety;
        let path = simulation.get_client(client).unwrap().get_ready_path(&get_service_name(0), 0).unwrap();
        let entry = simulation.topology().find_host(&path.relays[0]).unwrap();
        simulation.inject_fault(Fault::Cut(entry, Direction::Both))?;
        simulation.run_for(seconds(idle_time))?;
        complete_request(&mut simulation, client, 0)?;
    }
    Ok(())
}

#[test]
fn the_first_stream_after_a_sleep_reaches_a_running_connector() -> TestResult {
    for (sleep_time, idle_time, stops_connector) in [(100, 0, false), (100, 0, true), (26, 0, true), (26, 4, true)] {
        let (mut simulation, client, connector) = start_idle_session(create_replicated_topology(6), 1)?;
        simulation.inject_fault(Fault::Pause(client))?;
        simulation.inject_fault(Fault::ChangeAddress(client))?;
        if stops_connector {
            simulation.inject_fault(Fault::Crash(connector))?;
        }
        simulation.run_for(seconds(sleep_time))?;
        simulation.inject_fault(Fault::Recover(client))?;
        simulation.run_for(seconds(idle_time))?;
        let handle = simulation.add_stream(create_request(client, 0));
        simulation.run_for(seconds(5))?;
        assert_eq!(get_outcome(&simulation, handle), Some(Outcome::Complete), "{sleep_time} s, {idle_time} s");
    }
    Ok(())
}

#[test]
fn streams_go_to_a_replica_as_soon_as_a_connector_has_left_a_reply_overdue() -> TestResult {
    let (mut simulation, client, connector) = start_idle_session(create_replicated_topology(6), 1)?;
    simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(20), 1000));
    simulation.run_for(seconds(1))?;
    simulation.inject_fault(Fault::Pause(connector))?;
    let create_plan = |index| StreamPlan { start_delay: millis(100) * index, ..create_request(client, 0) };
    for handle in (3..40).map(|index| simulation.add_stream(create_plan(index))).collect::<Vec<_>>() {
        assert_eq!(wait_for_outcome(&mut simulation, handle)?, Outcome::Complete);
    }
    Ok(())
}

fn partition_hosts(simulation: &mut Simulation, isolated: &[HostId], others: &[HostId]) -> TestResult {
    for (&first, &second) in isolated.iter().flat_map(|it| others.iter().map(move |to| (it, to))) {
        simulation.inject_fault(Fault::CutPair(first, second))?;
        simulation.inject_fault(Fault::CutPair(second, first))?;
    }
    Ok(())
}

/// Returns a network of three regions in which only clients reach the first `cut_count` relays of their own region.
fn isolate_near_relays(cut_count: usize, seed: u64) -> Result<(Simulation, Vec<HostId>), Failure> {
    let mut topology = Topology::default();
    let relays: Vec<_> = (0..9).map(|index| topology.add_relay(index / 3)).collect();
    let connector = topology.add_connector(2, 0);
    let clients = (0..8).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let (mut simulation, _) = start_simulation(topology, seed)?;
    simulation.run_for(seconds(4))?;
    let (isolated, others) = relays.split_at(cut_count);
    partition_hosts(&mut simulation, isolated, &[others, &[connector]].concat())?;
    simulation.run_for(seconds(10))?;
    Ok((simulation, clients))
}

#[test]
fn clients_leave_entry_relays_that_are_cut_off_from_the_others() -> TestResult {
    for (cut_count, seed) in (1..=3).flat_map(|count| (1..=3).map(move |seed| (count, seed))) {
        let (mut simulation, clients) = isolate_near_relays(cut_count, seed)?;
        clients.iter().for_each(|&client| _ = simulation.add_stream(create_request(client, 0)));
        simulation.run_for(seconds(5))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "{cut_count} relays, seed {seed}");
    }
    Ok(())
}

#[test]
fn streams_survive_when_their_entry_region_is_partitioned_from_the_others() -> TestResult {
    let mut failures = Vec::new();
    for (relay_count, region_count) in [(6, 2), (12, 2), (9, 3), (15, 3)] {
        for seed in 0..20 {
            let mut topology = Topology::default();
            let relays: Vec<_> =
                (0..relay_count).map(|it| topology.add_relay(it * region_count / relay_count)).collect();
            let connector = topology.add_connector(region_count - 1, 0);
            let clients: Vec<_> = (0..4).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
            let (mut simulation, _) = start_simulation(topology, seed)?;
            simulation.expectation = Expectation::Safety;
            for (&client, count) in clients.iter().zip([2, 2, 80, 80]) {
                simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(40) / count, count.into()));
            }
            simulation.run_for(seconds(10))?;
            let (isolated, others) = relays.split_at(relay_count / region_count);
            partition_hosts(&mut simulation, isolated, &[others, &[connector]].concat())?;
            simulation.run_until_closed(seconds(60))?;
            let lost_count = simulation.streams().iter().filter(|stream| !stream.is_complete()).count();
            failures.extend((lost_count > 0).then_some((relay_count, seed, lost_count)));
        }
    }
    assert_eq!(failures, [], "(relay_count, seed, lost_count)");
    Ok(())
}

/// Returns a network of one region whose connector has two last relays, and those relays.
fn start_with_two_last_relays(client_count: usize, seed: u64) -> Result<(Simulation, Vec<HostId>), Failure> {
    let mut topology = create_topology(7);
    topology.connector_config.relay_count = 2;
    (1..client_count).for_each(|_| _ = topology.add_client(0, AccessLink::BROADBAND));
    let (mut simulation, _) = start_simulation(topology.clone(), seed)?;
    simulation.expectation = Expectation::Safety;
    simulation.run_for(seconds(4))?;
    let names = simulation.get_connector(topology.select_hosts(Role::Connector)[0]).unwrap().get_attached_relays();
    Ok((simulation, names.iter().map(|name| topology.find_host(name).unwrap()).collect()))
}

#[test]
fn clients_avoid_a_last_relay_that_is_cut_off_from_the_other_relays() -> TestResult {
    for seed in 0..20 {
        let (mut simulation, last_relays) = start_with_two_last_relays(20, seed)?;
        let mut others = simulation.topology().select_hosts(Role::Relay);
        others.retain(|&relay| relay != last_relays[0]);
        partition_hosts(&mut simulation, &last_relays[..1], &others)?;
        simulation.run_for(seconds(6))?;
        for client in simulation.topology().select_hosts(Role::Client) {
            simulation.add_stream(create_request(client, 0));
        }
        simulation.run_for(seconds(5))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_build_tries_a_last_relay_that_only_the_client_cannot_reach() -> TestResult {
    for seed in 0..10 {
        let mut topology = create_topology(4);
        topology.add_connector(0, 1);
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 1, millis(100), 600));
        simulation.run_for(seconds(5))?;
        let [entry, middle, ..] = simulation.get_path(handle).unwrap();
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        let mut others = simulation.topology().select_hosts(Role::Relay);
        others.retain(|relay| ![entry, middle].contains(relay));
        partition_hosts(&mut simulation, &[connector], &others)?;
        simulation.run_for(seconds(5))?;
        simulation.inject_fault(Fault::Crash(middle))?;
        partition_hosts(&mut simulation, &[client], &[entry])?;
        simulation.run_for(millis(400 * seed))?;
        let handle = simulation.add_stream(create_request(client, 0));
        simulation.run_for(seconds(3))?;
        assert_eq!(get_outcome(&simulation, handle), Some(Outcome::Complete), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_relay_that_loses_its_links_in_turn_is_no_evidence_that_the_connector_is_dead() -> TestResult {
    let mut failures = Vec::new();
    for (seed, delay_ms) in (0..4).flat_map(|seed| (1000..2400).step_by(200).map(move |it| (seed, it))) {
        let mut topology = create_topology(4);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::SATELLITE);
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 60));
        simulation.run_for(seconds(20))?;
        let [_, middle, last, connector] = simulation.get_path(handle).unwrap();
        partition_hosts(&mut simulation, &[middle], &[last])?;
        simulation.run_for(millis(delay_ms))?;
        partition_hosts(&mut simulation, &[middle], &[connector])?;
        simulation.run_until_closed(seconds(60))?;
        failures.extend((!simulation.get_stream(handle).is_complete()).then_some((seed, delay_ms)));
    }
    assert_eq!(failures, [], "(seed, delay_ms)");
    Ok(())
}

#[test]
fn a_connector_is_attached_to_all_workers_of_a_relay_or_to_none() -> TestResult {
    for link_index in 0..2 {
        let mut topology = create_topology(4);
        topology.add_relay(1);
        (topology.relay_config.worker_count, topology.connector_config.relay_count) = (2, 1);
        let (mut simulation, client) = start_simulation(topology, 1)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 600));
        simulation.run_for(seconds(5))?;
        let [.., relay, connector] = simulation.get_path(handle).unwrap();
        // The connector selects the other region, and keeps `relay` for its circuits.
        let regions = simulation.enrollment().directory.mesh().regions().cloned();
        simulation.get_connector(connector).unwrap().set_region_rtts(regions.zip([millis(90), millis(1)]).collect());
        simulation.run_for(seconds(2))?;
        simulation.reset_socket(simulation.find_connections(connector, relay)[link_index].0);
        simulation.run_for(seconds(5))?;
        assert_ne!(simulation.find_connections(connector, relay).len(), 1, "link {link_index}");
    }
    Ok(())
}

#[test]
fn the_status_of_a_dead_relay_does_not_hide_that_a_site_is_offline() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
    for role in [Role::Relay, Role::Connector] {
        simulation.inject_fault(Fault::Crash(simulation.topology().select_hosts(role)[0]))?;
        simulation.run_for(seconds(8))?;
    }
    let handle = simulation.add_stream(create_request(client, 0));
    simulation.run_for(seconds(4))?;
    assert_eq!(get_outcome(&simulation, handle), Some(Outcome::Refused(Reason::SiteOffline)));
    Ok(())
}

#[test]
fn every_stream_to_a_site_behind_a_dead_region_is_refused_beside_a_working_site() -> TestResult {
    for seed in 0..10 {
        let mut topology = Topology::default();
        topology.client_config.idle_circuit_timeout = seconds(900);
        let relays: Vec<_> = (0..9).map(|index| topology.add_relay(index % 3)).collect();
        let connector = topology.add_connector(0, 0);
        topology.add_connector(1, 1);
        topology.add_client(1, AccessLink::SATELLITE);
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.run_for(seconds(4))?;
        relays.iter().step_by(3).chain([&connector]).try_for_each(|&it| simulation.inject_fault(Fault::Crash(it)))?;
        simulation.run_for(seconds(8))?;
        simulation.add_stream(StreamPlan::keystrokes(client, 1, seconds(30), 3));
        for index in 0..12 {
            simulation.add_stream(StreamPlan { start_delay: seconds(4 + 5 * index), ..create_request(client, 0) });
        }
        simulation.run_until_closed(seconds(120))?;
        for end in simulation.streams()[1..].iter().map(|it| it.client.as_ref().unwrap()) {
            let delay = end.closed_at.unwrap() - end.created_at;
            assert_eq!(end.outcome, Some(Outcome::Refused(Reason::SiteOffline)), "seed {seed}");
            assert!(delay < seconds(10), "seed {seed}: refused after {delay:?}");
        }
    }
    Ok(())
}

#[test]
fn one_entry_relay_with_an_old_directory_does_not_hide_a_new_service() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
    let (name, directory) = (get_service_name(0), simulation.enrollment().directory.clone());
    simulation.edit_directory(|contents| contents.services.remove(&name))?;
    simulation.inject_fault(Fault::Crash(client))?;
    simulation.inject_fault(Fault::Recover(client))?;
    simulation.run_for(seconds(10))?;
    let entry = simulation.get_client(client).unwrap().create_snapshot(simulation.now()).links.remove(0).relay;
    let host = simulation.topology().find_host(&entry).unwrap();
    simulation.edit_directory(|contents| revoke_relay(contents, entry))?;
    simulation.run_for(seconds(1))?;
    let service = directory.contents().services.get(name.as_str()).unwrap().clone();
    simulation.edit_directory(|contents| contents.services.insert(name, service))?;
    simulation.run_for(seconds(1))?;
    let held_directory = simulation.get_relay_workers(host).next().unwrap().shared().get_directory().unwrap();
    assert!(held_directory.version() < simulation.enrollment().directory.version());
    complete_request(&mut simulation, client, 0).map(drop)
}

#[test]
fn a_connector_whose_service_is_unhealthy_is_the_last_resort() -> TestResult {
    let (mut simulation, client, first) = start_idle_session(create_replicated_topology(6), 1)?;
    simulation.get_connector(first).unwrap().set_service_health(&get_service_name(0), false);
    let second = complete_request(&mut simulation, client, 0)?;
    assert_ne!(second, first);
    simulation.get_connector(second).unwrap().set_service_health(&get_service_name(0), false);
    complete_request(&mut simulation, client, 0)?;
    simulation.inject_fault(Fault::Crash(second))?;
    simulation.run_for(seconds(1))?;
    assert_eq!(complete_request(&mut simulation, client, 0)?, first);
    Ok(())
}

#[test]
fn a_connector_that_reaches_no_probed_host_is_the_last_resort_for_every_service() -> TestResult {
    let (mut simulation, client, first) = start_idle_session(create_replicated_topology(6), 1)?;
    simulation.get_connector(first).unwrap().set_cut_off(true);
    let second = complete_request(&mut simulation, client, 0)?;
    assert_ne!(second, first);
    simulation.get_connector(second).unwrap().set_cut_off(true);
    let last_resort = complete_request(&mut simulation, client, 0)?;
    // Its successful connect shows that it reaches the site after all.
    simulation.run_for(seconds(3))?;
    assert_eq!(complete_request(&mut simulation, client, 0)?, last_resort);
    Ok(())
}

/// Makes `relays` answer every `Create` with a refusal.
fn refuse_circuits(simulation: &mut Simulation, relays: Vec<HostId>, reason: Reason) {
    let topology = simulation.topology().clone();
    simulation.has_forged_cells = true;
    simulation.interceptor = Some(create_item_interceptor(move |route, item| match item {
        Item::Frame(Frame::Created { circuit, .. }) if relays.contains(&route.source) => {
            let teardown = Teardown::reported_by(reason, topology.get_name(route.source));
            let teardown = Teardown { retry_after_ms: 2000, ..teardown };
            Some(Frame::Destroy { teardown, circuits: vec![circuit] }.encode_record())
        }
        _ => None,
    }));
}

#[test]
fn streams_take_a_detour_around_the_full_relays_of_their_site() -> TestResult {
    for (reason, timeout) in [(Reason::BufferLimit, seconds(4)), (Reason::Busy, seconds(15))] {
        let mut topology = Topology::default();
        topology.inter_region_rtt = millis(80);
        topology.set_region_rtt(0, 1, millis(10));
        let relays: Vec<_> = (0..12).map(|index| topology.add_relay(index / 4)).collect();
        topology.add_connector(1, 0);
        topology.set_region_rtt(1, 2, millis(5));
        topology.set_region_rtt(1, 3, millis(5));
        topology.add_relay(3);
        topology.add_client(0, AccessLink::BROADBAND);
        let (mut simulation, client) = start_simulation(topology, 1)?;
        simulation.run_for(seconds(5))?;
        refuse_circuits(&mut simulation, relays[4..8].to_vec(), reason);
        let handle = simulation.add_stream(create_request(client, 0));
        simulation.run_for(timeout)?;
        assert!(simulation.get_stream(handle).is_complete(), "{reason:?}");
    }
    Ok(())
}

/// Returns the outcome of a request after `timeout`. Regions have four relays, and the first `full_count` are full.
fn open_at_full_relays(
    relay_count: usize,
    full_count: usize,
    access: AccessLink,
    timeout: Duration,
) -> Result<Option<Outcome>, Failure> {
    let mut topology = Topology::default();
    let relays: Vec<_> = (0..relay_count).map(|index| topology.add_relay(index / 4)).collect();
    topology.add_connector((relay_count - 1) / 4, 0);
    topology.add_client(0, access);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    simulation.expectation = Expectation::Safety;
    simulation.run_for(seconds(5))?;
    refuse_circuits(&mut simulation, relays[..full_count].to_vec(), Reason::BufferLimit);
    let handle = simulation.add_stream(create_request(client, 0));
    simulation.run_for(timeout)?;
    Ok(get_outcome(&simulation, handle))
}

#[test]
fn a_stream_is_refused_if_every_path_has_a_full_relay() -> TestResult {
    for (relay_count, full_count, timeout) in [(3, 1, 5), (3, 3, 5), (6, 4, 8), (40, 40, 12)] {
        let outcome = open_at_full_relays(relay_count, full_count, AccessLink::BROADBAND, seconds(timeout))?;
        assert_eq!(outcome, Some(Outcome::Refused(Reason::BufferLimit)), "{full_count} of {relay_count} are full");
    }
    Ok(())
}

#[test]
fn a_stream_enters_at_another_region_if_the_nearest_relays_are_full() -> TestResult {
    for (access, timeout) in [(AccessLink::BROADBAND, 5), (AccessLink::SATELLITE, 25)] {
        for full_count in [4, 8] {
            let outcome = open_at_full_relays(12, full_count, access, seconds(timeout))?;
            assert_eq!(outcome, Some(Outcome::Complete), "{full_count} are full, {access:?}");
        }
    }
    Ok(())
}

#[test]
fn a_restarted_relay_takes_the_builds_that_a_draining_or_full_one_refuses() -> TestResult {
    for (reason, seed) in
        [Reason::Draining, Reason::BufferLimit].into_iter().flat_map(|it| (0..10).map(move |n| (it, n)))
    {
        let mut topology = create_topology(4);
        topology.connector_config.relay_count = 2;
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 200));
        simulation.run_for(seconds(5))?;
        let path = simulation.get_path(handle).unwrap();
        simulation.inject_fault(Fault::Crash(path[1]))?;
        simulation.schedule_fault(millis(200), Fault::Recover(path[1]));
        simulation.run_for(seconds(4))?;
        let middle = simulation.get_path(handle).unwrap()[1];
        refuse_circuits(&mut simulation, vec![middle], reason);
        let handle = simulation.add_stream(StreamPlan { isolation_key: 1, ..create_request(client, 0) });
        simulation.run_for(seconds(5))?;
        assert_eq!(get_outcome(&simulation, handle), Some(Outcome::Complete), "{reason:?}, seed {seed}");
    }
    Ok(())
}

#[test]
fn a_refused_stream_reaches_a_replica_whose_only_relay_is_the_entry() -> TestResult {
    for seed in 0..40 {
        let mut topology = create_topology(3);
        topology.add_connector(0, 0);
        topology.connector_config.relay_count = 1;
        let (mut simulation, client) = start_simulation(topology, seed)?;
        let handle = simulation.add_stream(StreamPlan { refusal_count: 1, ..create_request(client, 0) });
        assert_eq!(wait_for_outcome(&mut simulation, handle)?, Outcome::Complete, "seed {seed}");
    }
    Ok(())
}

/// The healthy replica has a penalty from its restart, and the stopped relay's last status lists the stopped one.
#[test]
fn the_status_of_a_stopped_relay_sends_no_stream_to_a_stopped_replica() -> TestResult {
    for (is_drained, seed) in [false, true].into_iter().flat_map(|it| (0..12).map(move |seed| (it, seed))) {
        let (mut simulation, client, healthy) = start_idle_session(create_replicated_topology(6), seed)?;
        simulation.expectation = Expectation::Safety;
        let stopped = simulation.topology().select_hosts(Role::Connector).into_iter().find(|&it| it != healthy);
        let relay = simulation.topology().select_hosts(Role::Relay)[seed as usize % 6];
        for (host, is_drained) in [(relay, is_drained), (healthy, true)] {
            is_drained.then(|| simulation.inject_fault(Fault::Drain(host))).transpose()?;
            simulation.run_for(seconds(2))?;
            simulation.inject_fault(Fault::Crash(host))?;
        }
        simulation.inject_fault(Fault::Recover(healthy))?;
        simulation.inject_fault(Fault::Crash(stopped.unwrap()))?;
        simulation.run_for(seconds(3))?;
        let handle = simulation.add_stream(create_request(client, 0));
        simulation.run_for(seconds(2))?;
        assert_eq!(get_outcome(&simulation, handle), Some(Outcome::Complete), "seed {seed}, is_drained {is_drained}");
    }
    Ok(())
}

#[test]
fn an_open_on_an_idle_session_reaches_a_replica_just_after_its_connector_fails() -> TestResult {
    for (seed, create_fault) in (0..6).flat_map(|seed| [(seed, Fault::Crash as fn(_) -> _), (seed, Fault::Pause)]) {
        let (mut simulation, client, connector) = start_idle_session(create_replicated_topology(6), seed)?;
        simulation.inject_fault(create_fault(connector))?;
        assert_ne!(complete_request(&mut simulation, client, 0)?, connector);
    }
    Ok(())
}

/// The teardowns go to the client's old address, and its next heartbeat is up to 25 s away.
#[test]
fn an_idle_client_with_a_new_address_reaches_a_connector_that_has_restarted() -> TestResult {
    for seed in 0..6 {
        let (mut simulation, client, connector) = start_idle_session(create_replicated_topology(6), seed)?;
        simulation.inject_fault(Fault::ChangeAddress(client))?;
        simulation.inject_fault(Fault::Crash(connector))?;
        simulation.inject_fault(Fault::Recover(connector))?;
        simulation.run_for(seconds(3))?;
        complete_request(&mut simulation, client, 0)?;
    }
    Ok(())
}

#[test]
fn a_client_replaces_a_directory_that_a_restoration_has_lost() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    let backup = simulation.enrollment().directory.contents().clone();
    simulation.edit_directory(|contents| contents.sites.insert(get_site_name(1), ()))?;
    simulation.run_for(seconds(910))?;
    simulation.edit_directory(|contents| *contents = backup)?;
    for role in [weir_directory::Role::Relay, weir_directory::Role::Connector] {
        for host in simulation.topology().select_hosts(role) {
            simulation.inject_fault(Fault::Crash(host))?;
            simulation.inject_fault(Fault::Recover(host))?;
        }
    }
    simulation.run_for(seconds(910))?;
    assert_eq!(simulation.get_client(client).unwrap().directory().version(), 3);
    complete_request(&mut simulation, client, 0).map(drop)
}

#[test]
fn an_idle_client_fetches_a_new_directory_within_15_minutes() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    simulation.edit_directory(|contents| contents.sites.insert(get_site_name(1), ()))?;
    simulation.run_for(seconds(910))?;
    assert_eq!(simulation.get_client(client).unwrap().directory().version(), 2);
    Ok(())
}

#[test]
fn only_subscribed_idle_clients_get_each_change_of_the_public_records_within_seconds() -> TestResult {
    let mut topology = create_topology(3);
    (0..150).for_each(|_| _ = topology.add_client(0, AccessLink::BROADBAND));
    let clients = topology.select_hosts(Role::Client);
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.run_for(seconds(30))?;
    let (subscribers, others) = clients.split_at(140);
    subscribers.iter().try_for_each(|&host| simulation.edit_client(host, |it, _| it.subscribe_to_directory()))?;
    let count_current = |simulation: &Simulation, hosts: &[HostId]| {
        let version = simulation.enrollment().directory.version();
        hosts.iter().filter(|&&host| simulation.get_client(host).unwrap().directory().version() == version).count()
    };
    for round in 0..4 {
        simulation.run_for(seconds(7))?;
        // The later changes fall into the relays' pass over their subscribers.
        for index in 0..=round {
            simulation.edit_directory(|contents| contents.sites.insert(get_site_name(1 + 4 * round + index), ()))?;
            simulation.run_for(millis(130))?;
        }
        simulation.run_for(seconds(2))?;
        assert_eq!([subscribers, others].map(|it| count_current(&simulation, it)), [subscribers.len(), 0], "{round}");
    }
    simulation.edit_directory(|_| ())?;
    simulation.run_for(seconds(2))?;
    assert_eq!(count_current(&simulation, subscribers), 0, "a version with the same public records was announced");
    Ok(())
}

#[test]
fn a_connector_replaces_its_status_from_before_its_clock_was_set_back() -> TestResult {
    let (mut simulation, client) = start_simulation(create_replicated_topology(6), 1)?;
    let connector = simulation.topology().select_hosts(Role::Connector)[0];
    simulation.inject_fault(Fault::Crash(connector))?;
    let peer = RawClient::connect_as_host(&mut simulation, connector);
    let (name, sequence) = (peer.identity.name().clone(), (simulation.now() + seconds(300)).as_micros());
    let status =
        Status { name, sequence, load_percent: 0, is_draining: true, body: StatusBody::Connector(Default::default()) };
    let gossip = Gossip { statuses: vec![(SignedStatus::new(&peer.identity, status).into(), 0)], ..Gossip::default() };
    peer.send_frame(&mut simulation, &Frame::Gossip { is_last: true, fragment: &weir_directory::encode(&gossip) });
    simulation.run_for(seconds(1))?;
    simulation.inject_fault(Fault::Recover(connector))?;
    simulation.run_for(seconds(5))?;
    for isolation_key in 0..20 {
        simulation.add_stream(StreamPlan { isolation_key, ..create_request(client, 0) });
    }
    simulation.run_until_closed(seconds(5))?;
    assert!(simulation.streams().iter().any(|stream| stream.ends().any(|end| end.host == connector)));
    Ok(())
}

#[test]
fn a_build_skips_the_relays_that_a_connector_has_left() -> TestResult {
    let mut topology = Topology::default();
    let relays: Vec<_> = (0..40).map(|index| topology.add_relay(index / 4)).collect();
    let connector = topology.add_connector(0, 0);
    topology.client_config.idle_circuit_timeout = seconds(1);
    topology.add_client(9, AccessLink::new(20_000_000, millis(100)));
    let (mut simulation, client) = start_simulation(topology, 1)?;
    complete_request(&mut simulation, client, 0)?;
    relays[..4].iter().try_for_each(|&relay| simulation.inject_fault(Fault::CutPair(connector, relay)))?;
    simulation.run_for(seconds(35))?;
    let handle = simulation.add_stream(StreamPlan { isolation_key: 1, ..create_request(client, 0) });
    simulation.run_for(millis(1200))?;
    assert_eq!(get_outcome(&simulation, handle), Some(Outcome::Complete));
    Ok(())
}

#[test]
fn a_connector_dials_other_relays_beside_those_that_it_has_lost() -> TestResult {
    for seed in 0..6 {
        let mut topology = create_topology(10);
        topology.connector_config.relay_count = 3;
        topology.intra_region_rtt = millis(10);
        let (mut simulation, _) = start_simulation(topology, seed)?;
        let host = simulation.topology().select_hosts(Role::Connector)[0];
        for relay in simulation.get_connector(host).unwrap().get_attached_relays() {
            simulation.inject_fault(Fault::CutPair(simulation.topology().find_host(&relay).unwrap(), host))?;
        }
        let count_relays = |it: &Simulation| it.get_connector(host).unwrap().get_attached_relays().len();
        run_until(&mut simulation, seconds(5), |it| count_relays(it) < 3)?;
        // The backoffs of the lost relays end before the connector's next tick.
        simulation.inject_fault(Fault::Pause(host))?;
        simulation.schedule_fault(millis(200), Fault::Recover(host));
        simulation.run_for(millis(800))?;
        assert_eq!(count_relays(&simulation), 3, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_site_is_not_reported_offline_while_a_newer_directory_is_arriving() -> TestResult {
    let mut topology = create_replicated_topology(4);
    topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(256_000, millis(40)));
    topology.connector_config.services.entry(get_service_name(1)).or_default();
    let (mut simulation, client) = start_simulation(topology, 1)?;
    simulation.inject_fault(Fault::Crash(simulation.topology().select_hosts(Role::Connector)[2]))?;
    simulation.edit_directory(|contents| move_service(contents, 1, 0))?;
    add_sites(&mut simulation, 3000)?;
    simulation.run_for(seconds(1))?;
    complete_request(&mut simulation, client, 1).map(drop)
}

#[test]
fn a_stream_does_not_leave_its_connector_for_an_equally_unhealthy_replica() -> TestResult {
    let (mut simulation, client, first) = start_idle_session(create_replicated_topology(6), 1)?;
    for host in simulation.topology().select_hosts(Role::Connector) {
        simulation.get_connector(host).unwrap().set_service_health(&get_service_name(0), false);
    }
    assert_eq!(complete_request(&mut simulation, client, 0)?, first);
    Ok(())
}

#[test]
fn a_refusal_keeps_its_reason_if_a_directory_update_outlasts_the_open() -> TestResult {
    let mut topology = create_topology(4);
    topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(64_000, millis(40)));
    let (mut simulation, client) = start_simulation(topology, 1)?;
    complete_request(&mut simulation, client, 0)?;
    add_sites(&mut simulation, 9000)?;
    simulation.run_for(seconds(1))?;
    let handle = simulation.add_stream(StreamPlan { refusal_count: 9, ..create_request(client, 0) });
    simulation.run_for(seconds(31))?;
    assert_eq!(get_outcome(&simulation, handle), Some(Outcome::Refused(Reason::ServiceDown)));
    Ok(())
}

/// Returns a network in which an update of 200 kB is on its way to the client, which has a session to site 1.
fn start_slow_update(has_new_replica: bool) -> Result<(Simulation, HostId), Failure> {
    let mut topology = create_replicated_topology(4);
    topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(128_000, millis(40)));
    let (mut simulation, client) = start_simulation(topology, 1)?;
    complete_request(&mut simulation, client, 1)?;
    add_sites(&mut simulation, 4000)?;
    if has_new_replica {
        let replica = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.get_connector(replica).unwrap().set_services([(get_service_name(1), Default::default())].into());
        edit_connector(&mut simulation, replica, |it| it.site = get_site_name(1))?;
    }
    simulation.run_for(seconds(1))?;
    Ok((simulation, client))
}

#[test]
fn a_refusal_does_not_wait_for_an_update_that_adds_no_replica() -> TestResult {
    for (site, is_replica_stopped) in [(1, false), (0, false), (0, true)] {
        let (mut simulation, client) = start_slow_update(false)?;
        if is_replica_stopped {
            simulation.inject_fault(Fault::Crash(simulation.topology().select_hosts(Role::Connector)[0]))?;
        }
        let handle = simulation.add_stream(StreamPlan { refusal_count: 9, ..create_request(client, site) });
        assert_eq!(wait_for_outcome(&mut simulation, handle)?, Outcome::Refused(Reason::ServiceDown));
        let version = simulation.get_client(client).unwrap().directory().version();
        assert_eq!(version, 1, "site {site}, is_replica_stopped {is_replica_stopped}");
    }
    Ok(())
}

/// That relay may be the only way to a replica.
#[test]
fn a_refusal_waits_for_an_update_that_adds_a_relay() -> TestResult {
    let mut topology = create_replicated_topology(5);
    topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(128_000, millis(40)));
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let name: Name = "relay-4".parse().unwrap();
    let relay = simulation.get_client(client).unwrap().directory().contents().relays.get(name.as_str()).cloned();
    simulation.edit_directory(|contents| revoke_relay(contents, name.clone()))?;
    simulation.add_stream(StreamPlan::keystrokes(client, 1, millis(200), 1000));
    simulation.run_for(seconds(40))?;
    let get_version = |simulation: &Simulation| simulation.get_client(client).unwrap().directory().version();
    assert_eq!(get_version(&simulation), 2);
    add_sites(&mut simulation, 4000)?;
    simulation.edit_directory(|contents| contents.relays.insert(name, relay.unwrap()))?;
    simulation.run_for(seconds(12))?;
    let handle = simulation.add_stream(StreamPlan { refusal_count: 9, ..create_request(client, 1) });
    assert_eq!(get_version(&simulation), 2);
    run_until(&mut simulation, seconds(31), |it| get_outcome(it, handle).is_some())?;
    assert_eq!(get_version(&simulation), 4, "refused at {:?}", simulation.get_elapsed());
    Ok(())
}

#[test]
fn a_refusal_waits_for_an_update_that_adds_a_replica() -> TestResult {
    for (extra_site_count, expected) in [(0, Outcome::Complete), (20_000, Outcome::Refused(Reason::ServiceDown))] {
        let (mut simulation, client) = start_slow_update(true)?;
        add_sites(&mut simulation, extra_site_count)?;
        simulation.run_for(seconds(1))?;
        let handle = simulation.add_stream(StreamPlan { refusal_count: 1, ..create_request(client, 1) });
        simulation.run_for(seconds(31))?;
        assert_eq!(get_outcome(&simulation, handle), Some(expected));
    }
    Ok(())
}

#[test]
fn a_stream_to_a_silent_service_is_refused_within_the_open_timeout_at_any_replica_count() -> TestResult {
    for (connector_count, connect_seconds) in [(1, 40), (2, 20), (3, 10), (5, 10), (4, 9), (3, 14)] {
        for access in [AccessLink::BROADBAND, AccessLink::SATELLITE] {
            let mut topology = create_topology(6);
            (1..connector_count).for_each(|_| _ = topology.add_connector(0, 0));
            topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
            let (mut simulation, client) = start_simulation(topology, 1)?;
            simulation.expectation = Expectation::Safety;
            let (accept_delay, refusal_count) = (seconds(connect_seconds), connector_count);
            let handle = simulation.add_stream(StreamPlan { accept_delay, refusal_count, ..create_request(client, 0) });
            simulation.run_for(millis(30_100))?;
            let outcome = get_outcome(&simulation, handle);
            assert!(
                matches!(outcome, Some(Outcome::Refused(_))) && count_interruptions(&simulation) == 0,
                "{outcome:?} with {connector_count} connects of {connect_seconds} s at an RTT of {:?}",
                access.rtt
            );
        }
    }
    Ok(())
}

/// The update takes 18 s of the link's time, so a client that starts it again misses the open timeout.
#[test]
fn a_stream_reaches_a_connector_whose_new_keys_are_in_a_large_update() -> TestResult {
    for seed in 0..12 {
        let mut topology = create_topology(8);
        topology.client_config.idle_circuit_timeout = seconds(900);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(128_000, millis(100)));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let connector = complete_request(&mut simulation, client, 0)?;
        simulation.run_for(seconds(5))?;
        add_sites(&mut simulation, 5700)?;
        simulation.re_enroll_node(connector)?;
        simulation.run_for(millis(500 + 700 * seed))?;
        let handle = simulation.add_stream(create_request(client, 0));
        run_until(&mut simulation, seconds(35), |it| get_outcome(it, handle).is_some())?;
        assert_eq!(get_outcome(&simulation, handle), Some(Outcome::Complete), "seed {seed}");
    }
    Ok(())
}

/// Partitions the client's region from two others for `duration`, and returns the outcome of a stream that the replica
/// in that region then refuses.
fn open_behind_partition(seed: u64, duration: Duration) -> Result<Option<Outcome>, Failure> {
    let mut topology = Topology::default();
    let relays: Vec<_> = (0..9).map(|index| topology.add_relay(index / 3)).collect();
    let connectors = [0, 1].map(|region| topology.add_connector(region, 0));
    topology.add_client(0, AccessLink::BROADBAND);
    let (mut simulation, client) = start_simulation(topology, seed)?;
    simulation.expectation = Expectation::Safety;
    simulation.run_for(seconds(10))?;
    for &inner in relays[..3].iter().chain(&connectors[..1]) {
        for &outer in relays[3..].iter().chain(&connectors[1..]) {
            simulation.inject_fault(Fault::CutPair(inner, outer))?;
            simulation.inject_fault(Fault::CutPair(outer, inner))?;
        }
    }
    simulation.run_for(duration)?;
    let handle = simulation.add_stream(StreamPlan { refusal_count: 1, ..create_request(client, 0) });
    simulation.run_for(seconds(5))?;
    Ok(get_outcome(&simulation, handle))
}

#[test]
fn a_refused_stream_reaches_a_replica_behind_a_partition() -> TestResult {
    for (seed, duration) in (0..6).flat_map(|seed| [(seed, seconds(10)), (seed, seconds(300))]) {
        assert_eq!(open_behind_partition(seed, duration)?, Some(Outcome::Complete), "seed {seed}, {duration:?}");
    }
    Ok(())
}

#[test]
fn a_refusal_keeps_its_reason_beside_a_replica_in_a_dead_region() -> TestResult {
    for (region_count, delay) in [2, 3].into_iter().flat_map(|it| [(it, seconds(10)), (it, seconds(300))]) {
        let mut topology = Topology::default();
        let relays: Vec<_> = (0..5 * region_count).map(|index| topology.add_relay(index / 5)).collect();
        let connectors = [0, 1].map(|region| topology.add_connector(region, 0));
        topology.add_client(0, AccessLink::BROADBAND);
        let (mut simulation, client) = start_simulation(topology, 1)?;
        simulation.expectation = Expectation::Safety;
        simulation.run_for(seconds(10))?;
        relays[5..10].iter().chain(&connectors[1..]).try_for_each(|&it| simulation.inject_fault(Fault::Crash(it)))?;
        simulation.run_for(delay)?;
        let handle = simulation.add_stream(StreamPlan { refusal_count: 9, ..create_request(client, 0) });
        simulation.run_for(seconds(31))?;
        let expected = Some(Outcome::Refused(Reason::ServiceDown));
        assert_eq!(get_outcome(&simulation, handle), expected, "{region_count} regions, {delay:?}");
    }
    Ok(())
}

/// The client's brief outages leave its circuits marked as degraded. Of the first 300 seeds, these three then built only
/// through the hung region.
#[test]
fn builds_for_a_degraded_session_leave_a_hung_region() -> TestResult {
    for seed in [86, 188, 259] {
        let mut topology = Topology::default();
        let relays: Vec<_> = (0..8).map(|index| topology.add_relay(index % 2)).collect();
        topology.add_connector(0, 0);
        topology.add_client(0, AccessLink::new(4_000_000, millis(100)));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 400));
        let run_outage = |simulation: &mut Simulation, duration| {
            simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
            simulation.run_for(duration)?;
            simulation.inject_fault(Fault::Recover(client))
        };
        let wait_for_data = |simulation: &mut Simulation, timeout| {
            let byte_count = simulation.get_stream(handle).count_read_bytes();
            run_until(simulation, timeout, |it| it.get_stream(handle).count_read_bytes() > byte_count)
        };
        simulation.run_for(seconds(6))?;
        simulation.inject_fault(Fault::ChangeAddress(client))?;
        run_outage(&mut simulation, millis(4000 + 370 * (seed % 17)))?;
        wait_for_data(&mut simulation, seconds(8))?;
        simulation.run_for(millis(500 + 400 * (seed % 11)))?;
        for _ in 0..2 {
            run_outage(&mut simulation, millis(800))?;
            simulation.run_for(millis(900))?;
        }
        relays.iter().step_by(2).try_for_each(|&relay| simulation.inject_fault(Fault::Pause(relay)))?;
        simulation.run_for(millis(500))?;
        wait_for_data(&mut simulation, millis(4500))?;
    }
    Ok(())
}

#[test]
fn no_last_resort_attempt_starts_too_late_for_its_refusal() -> TestResult {
    for connect_ms in [3000, 10_000] {
        let mut topology = create_topology(6);
        (1..5).for_each(|_| _ = topology.add_connector(0, 0));
        topology.client_config.idle_circuit_timeout = seconds(900);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::SATELLITE);
        let (mut simulation, client) = start_simulation(topology, 1)?;
        simulation.expectation = Expectation::Safety;
        for host in simulation.topology().select_hosts(Role::Connector) {
            simulation.get_connector(host).unwrap().set_service_health(&get_service_name(0), false);
        }
        let plan = StreamPlan { accept_delay: millis(connect_ms), refusal_count: 5, ..create_request(client, 0) };
        let plans = (0..40).map(|index| StreamPlan { start_delay: millis(250 * index), ..plan.clone() });
        let handles: Vec<_> = plans.map(|plan| simulation.add_stream(plan)).collect();
        simulation.run_for(seconds(40))?;
        for outcome in handles.into_iter().map(|handle| get_outcome(&simulation, handle)) {
            assert!(matches!(outcome, Some(Outcome::Refused(_))), "{outcome:?} with connects of {connect_ms} ms");
        }
    }
    Ok(())
}

#[test]
fn held_streams_need_a_controller_soon_after_a_sleep_if_no_dial_is_answered() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
    simulation.expectation = Expectation::Safety;
    simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 400));
    simulation.run_for(seconds(5))?;
    simulation.inject_fault(Fault::Pause(client))?;
    simulation.run_for(seconds(55))?;
    simulation.inject_fault(Fault::ChangeAddress(client))?;
    simulation.inject_fault(Fault::Recover(client))?;
    simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
    run_until(&mut simulation, seconds(4), |it| {
        it.get_client(client).unwrap().has_streams_without_relay(it.now(), seconds(15))
    })
}

mod known_issues {
    use super::*;

    #[test]
    fn a_silent_service_is_refused_at_an_rtt_above_one_second() {
        assert_failing_seeds(0..4, [1, 3], "not refused: Some(Reset(", |index| {
            let (rtt_ms, connect_seconds) = [(1300, 10), (1300, 3), (1600, 10), (1600, 3)][index as usize];
            let mut topology = create_topology(6);
            (1..5).for_each(|_| _ = topology.add_connector(0, 0));
            topology
                .set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(10_000_000, millis(rtt_ms)));
            let (mut simulation, client) = start_simulation(topology, 1).unwrap();
            simulation.expectation = Expectation::Safety;
            let plan =
                StreamPlan { accept_delay: seconds(connect_seconds), refusal_count: 5, ..create_request(client, 0) };
            let plans = (0..40).map(|index| StreamPlan { start_delay: millis(250 * index), ..plan.clone() });
            let handles: Vec<_> = plans.map(|plan| simulation.add_stream(plan)).collect();
            simulation.run_for(seconds(60)).unwrap();
            for outcome in handles.into_iter().map(|handle| get_outcome(&simulation, handle)) {
                assert!(matches!(outcome, Some(Outcome::Refused(_))), "not refused: {outcome:?} at {rtt_ms} ms");
            }
            Ok(())
        });
    }

    #[test]
    fn a_site_behind_dead_relays_is_refused_promptly_over_a_satellite_link() {
        assert_failing_seeds(0..5, 0..5, "not refused as offline", |seed| {
            let mut topology = Topology::default();
            let relays: Vec<_> = (0..9).map(|index| topology.add_relay(index / 3)).collect();
            let connector = topology.add_connector(0, 0);
            topology.add_client(1, AccessLink::SATELLITE);
            let (mut simulation, client) = start_simulation(topology, seed).unwrap();
            relays[..3].iter().chain([&connector]).for_each(|&it| simulation.inject_fault(Fault::Crash(it)).unwrap());
            let handle = simulation.add_stream(StreamPlan { start_delay: seconds(8), ..create_request(client, 0) });
            simulation.run_for(seconds(13)).unwrap();
            let expected = Some(Outcome::Refused(Reason::SiteOffline));
            assert_eq!(get_outcome(&simulation, handle), expected, "not refused as offline within 5 s");
            Ok(())
        });
    }

    /// The dead region looks like a partition with a replica behind it.
    #[test]
    fn a_refusal_beside_a_dead_region_is_prompt_over_a_satellite_link() {
        assert_failing_seeds(0..5, 0..5, "not refused within 2 s", |seed| {
            let mut topology = Topology::default();
            let relays: Vec<_> = (0..8).map(|index| topology.add_relay(index / 4)).collect();
            let connectors = [0, 0].map(|region| topology.add_connector(region, 0));
            topology.add_client(0, AccessLink::SATELLITE);
            let (mut simulation, client) = start_simulation(topology, seed).unwrap();
            simulation.expectation = Expectation::Safety;
            let failed_hosts = relays[4..].iter().chain(&connectors[1..]);
            failed_hosts.for_each(|&host| simulation.inject_fault(Fault::Crash(host)).unwrap());
            simulation.run_for(seconds(5)).unwrap();
            simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 200));
            simulation.run_for(seconds(25)).unwrap();
            let handle = simulation.add_stream(StreamPlan { refusal_count: 9, ..create_request(client, 0) });
            simulation.run_for(seconds(2)).unwrap();
            let expected = Some(Outcome::Refused(Reason::ServiceDown));
            assert_eq!(get_outcome(&simulation, handle), expected, "not refused within 2 s");
            Ok(())
        });
    }

    /// The client cannot know that the service has not accepted the stream.
    #[test]
    #[should_panic(expected = "the condition was not met within 25s")]
    fn an_open_that_leaves_just_after_its_connector_hangs_reaches_a_replica() {
        let (mut simulation, client, connector) = start_idle_session(create_replicated_topology(6), 1).unwrap();
        assert_eq!(complete_request(&mut simulation, client, 0).unwrap(), connector);
        simulation.inject_fault(Fault::Pause(connector)).unwrap();
        complete_request(&mut simulation, client, 0).unwrap();
    }
}
