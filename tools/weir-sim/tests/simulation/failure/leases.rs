//! Each row of the reset rule, and the outages that no row covers.

use std::time::Duration;

use weir_directory::{AdmissionError, Role};
use weir_proto::{
    Instant,
    endpoint::ReportKind,
    wire::{CloseReason, Frame, Outcome, Reason},
};
use weir_sim::{
    AccessLink, Direction, Expectation, Failure, Fault, HostId, Simulation, Source, StallPattern, StreamHandle,
    StreamPlan, Topology, get_service_name,
};

use crate::support::{raw_client::RawClient, *};

pub(super) type CreateFault = fn(HostId) -> Fault;

pub(super) fn cut(host: HostId) -> Fault {
    Fault::Cut(host, Direction::Both)
}

/// Starts an idle stream, a stream of keystrokes and a transfer in each direction. Each outlasts the next 2 s.
pub(super) fn start_workload(
    mut topology: Topology,
    access: AccessLink,
    seed: u64,
) -> Result<(Simulation, HostId), Failure> {
    topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
    let (mut simulation, client) = start_simulation(topology, seed)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 100);
    let mut idle = StreamPlan::keystrokes(client, 0, seconds(1), 1);
    idle.client.source = Source::Periodic { size: 1, interval: seconds(40), count: 2 };
    simulation.add_stream(idle);
    simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(250), 120));
    simulation.run_for(seconds(12) + millis(130 * seed))?;
    let transfer = Source::Bytes(access.uplink_bits_per_second / 2);
    simulation.add_stream(StreamPlan::new(client, 0, transfer, transfer));
    simulation.run_for(2 * access.rtt + seconds(1))?;
    Ok((simulation, client))
}

pub(super) fn create_access_link() -> AccessLink {
    AccessLink::new(4_000_000, millis(40))
}

pub(super) fn inject_faults(simulation: &mut Simulation, hosts: &[HostId], create_fault: CreateFault) -> TestResult {
    hosts.iter().try_for_each(|&host| simulation.inject_fault(create_fault(host)))
}

/// Asserts that each end that is not on one of `paused_hosts` has written a report of `kind` from `since` on.
#[track_caller]
fn assert_reported(simulation: &Simulation, kind: ReportKind, since: Instant, paused_hosts: &[HostId], case: &str) {
    for end in simulation.streams().iter().flat_map(|it| it.ends()).filter(|end| !paused_hosts.contains(&end.host)) {
        let has_report = end.reports.iter().any(|(time, report)| *time >= since && report.kind == kind);
        assert!(has_report, "{case}: no {kind:?} at {:?}: {:?}", end.host, end.reports);
    }
}

pub(super) fn list_outcomes(simulation: &Simulation, host: HostId) -> Vec<Option<Outcome>> {
    let ends = simulation.streams().iter().flat_map(|stream| stream.ends());
    ends.filter(|end| end.host == host).map(|end| end.outcome).collect()
}

pub(super) fn create_resets(reason: Reason) -> Vec<Option<Outcome>> {
    vec![Some(Outcome::Reset(reason)); 3]
}

/// Fails all hosts of `role` for `duration`, and recovers one in each `return_interval`. Both ends must report within 5 s,
/// and every stream must complete.
fn assert_outage_survived(
    topology: Topology,
    (role, create_fault): (Role, CreateFault),
    (duration, return_interval): (Duration, Duration),
    seed: u64,
) -> TestResult {
    let (mut simulation, client) = start_workload(topology, create_access_link(), seed)?;
    let (hosts, failed_at) = (simulation.topology().select_hosts(role), simulation.now());
    let case = format!("{:?} for {duration:?}, seed {seed}", create_fault(hosts[0]));
    inject_faults(&mut simulation, &hosts, create_fault)?;
    simulation.run_for(seconds(5))?;
    let paused_hosts = if create_fault(client) == Fault::Pause(client) { &hosts[..] } else { &[] };
    assert_reported(&simulation, ReportKind::Interrupted, failed_at, paused_hosts, &case);
    simulation.run_for(duration - seconds(5))?;
    for host in hosts {
        simulation.inject_fault(Fault::Recover(host))?;
        simulation.run_for(return_interval)?;
    }
    simulation.run_until_closed(seconds(45))?;
    let outcomes: Vec<_> = simulation.streams().iter().flat_map(|it| it.ends()).map(|end| end.outcome).collect();
    assert_eq!(outcomes, [Some(Outcome::Complete); 6], "{case}");
    Ok(())
}

#[test]
fn streams_survive_10_minutes_without_their_client() -> TestResult {
    [cut, Fault::Pause, Fault::StopProxy].into_iter().try_for_each(|create_fault| {
        assert_outage_survived(create_topology(6), (Role::Client, create_fault), (seconds(600), seconds(0)), 1)
    })
}

/// The replica that returns first must not end the sessions of the other.
#[test]
fn streams_survive_10_minutes_without_their_site() -> TestResult {
    for (seed, create_fault) in (0..2).flat_map(|seed| [(seed, cut as CreateFault), (seed, Fault::Pause)]) {
        let mut topology = create_topology(6);
        topology.add_connector(0, 0);
        assert_outage_survived(topology, (Role::Connector, create_fault), (seconds(600), seconds(15)), seed)?;
    }
    Ok(())
}

#[test]
fn streams_survive_10_minutes_without_any_relay() -> TestResult {
    [cut, Fault::Pause, Fault::Crash].into_iter().try_for_each(|create_fault| {
        assert_outage_survived(create_topology(6), (Role::Relay, create_fault), (seconds(600), seconds(0)), 1)
    })
}

/// The first two relays to return each find that fewer than three work.
#[test]
fn streams_survive_relays_that_return_one_by_one() -> TestResult {
    for (seed, relay_count) in (0..12).zip([3, 4, 6].into_iter().cycle()) {
        for create_fault in [cut, Fault::Pause, Fault::Crash] {
            let times = (seconds(5 + seed), millis(700 * seed));
            assert_outage_survived(create_topology(relay_count), (Role::Relay, create_fault), times, seed)?;
        }
    }
    Ok(())
}

#[test]
fn streams_survive_a_restart_of_all_relays_of_which_one_is_back_at_once() -> TestResult {
    for seed in 0..8 {
        let (mut simulation, _) = start_workload(create_topology(3 + seed as usize % 4), create_access_link(), seed)?;
        let relays = simulation.topology().select_hosts(Role::Relay);
        inject_faults(&mut simulation, &relays, Fault::Crash)?;
        (0..)
            .zip(relays)
            .for_each(|(index, it)| simulation.schedule_fault(millis(100 + 6000 * index), Fault::Recover(it)));
        simulation.run_until_closed(seconds(45))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "seed {seed}");
    }
    Ok(())
}

#[test]
fn streams_survive_seconds_of_closed_links_or_of_a_silent_connector() -> TestResult {
    let faults =
        [(Role::Client, Fault::StopProxy as CreateFault), (Role::Connector, Fault::Pause), (Role::Connector, cut)];
    for (seed, duration) in (0..).zip([5, 6, 6, 7, 10, 20, 45, 90]) {
        for fault in faults {
            assert_outage_survived(
                create_topology(3 + seed as usize % 4),
                fault,
                (seconds(duration), seconds(0)),
                seed,
            )?;
        }
    }
    Ok(())
}

/// The connector finds its links silent and closes them, and the relays get that.
#[test]
fn streams_survive_a_site_that_only_sends_or_only_receives() -> TestResult {
    let faults: [CreateFault; 2] = [|it| Fault::Cut(it, Direction::Inbound), |it| Fault::Cut(it, Direction::Outbound)];
    for (seed, create_fault) in (0..8).flat_map(|seed| faults.map(|it| (seed, it))) {
        assert_outage_survived(create_topology(6), (Role::Connector, create_fault), (seconds(12), seconds(0)), seed)?;
    }
    Ok(())
}

#[test]
fn streams_survive_a_sleep_of_8_hours_within_their_lease() -> TestResult {
    let mut topology = create_topology(3);
    topology.connector_config.roaming_timeout = Some(seconds(9 * 3600));
    let (mut simulation, client) = start_workload(topology, create_access_link(), 1)?;
    for fault in [Fault::Pause(client), cut(client), Fault::ChangeAddress(client)] {
        simulation.inject_fault(fault)?;
    }
    simulation.run_for(seconds(8 * 3600))?;
    simulation.inject_fault(Fault::Recover(client))?;
    simulation.run_until_closed(seconds(10))?;
    assert!(simulation.streams().iter().all(|stream| stream.is_complete()));
    Ok(())
}

#[test]
fn both_ends_are_reset_when_the_shorter_of_their_settings_has_passed() -> TestResult {
    for (connector_timeout, client_timeout, lease) in
        [(None, None, 900), (Some(40), None, 40), (Some(40), Some(3600), 40), (Some(3600), Some(40), 40)]
    {
        let mut topology = create_topology(3);
        topology.connector_config.roaming_timeout = connector_timeout.map(seconds);
        topology.client_config.roaming_timeout = client_timeout.map(seconds);
        let (mut simulation, client) = start_workload(topology, create_access_link(), 1)?;
        let hosts = [client, simulation.topology().select_hosts(Role::Connector)[0]];
        simulation.inject_fault(cut(client))?;
        simulation.run_for(seconds(lease))?;
        hosts.iter().for_each(|&host| assert_eq!(list_outcomes(&simulation, host), [None; 3], "{lease} s"));
        simulation.run_for(millis(2100))?;
        hosts
            .iter()
            .for_each(|&host| assert_eq!(list_outcomes(&simulation, host), create_resets(Reason::LeaseExpired)));
    }
    Ok(())
}

#[test]
fn with_a_lease_of_5_seconds_every_outage_resets_both_ends_within_5_seconds() -> TestResult {
    let one_way: [CreateFault; 2] = [|it| Fault::Cut(it, Direction::Inbound), |it| Fault::Cut(it, Direction::Outbound)];
    let faults = [cut, Fault::Pause, Fault::Crash, Fault::StopProxy].into_iter().chain(one_way);
    for (create_fault, role) in
        faults.flat_map(|it| [Role::Client, Role::Connector, Role::Relay].map(|role| (it, role)))
    {
        for (seed, access) in (0..).zip([create_access_link(), create_access_link(), AccessLink::SATELLITE]) {
            let (mut simulation, _) = start_workload(create_strict_topology(6), access, seed)?;
            let (hosts, failed_at) = (simulation.topology().select_hosts(role), simulation.now());
            inject_faults(&mut simulation, &hosts, create_fault)?;
            simulation.run_for(seconds(5))?;
            let fault = create_fault(hosts[0]);
            let stopped_hosts = if matches!(fault, Fault::Pause(_) | Fault::Crash(_)) { &hosts[..] } else { &[] };
            assert_reported(&simulation, ReportKind::Reset, failed_at, stopped_hosts, &format!("{fault:?}, {seed}"));
        }
    }
    Ok(())
}

#[test]
fn with_a_lease_of_5_seconds_streams_resume_on_their_standby() -> TestResult {
    for (create_fault, position) in super::RELAY_FAULTS.into_iter().flat_map(|it| (0..3).map(move |index| (it, index)))
    {
        let (mut simulation, _) = start_workload(create_strict_topology(8), create_access_link(), position as u64)?;
        let fault = create_fault(simulation.get_path(get_first_handle(&simulation)).unwrap()[position]);
        simulation.inject_fault(fault)?;
        simulation.run_until_closed(seconds(45))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "{fault:?}");
    }
    Ok(())
}

pub(super) fn get_first_handle(simulation: &Simulation) -> StreamHandle {
    simulation.list_stream_handles()[0]
}

/// Fails all relays but two, and asserts that both ends are reset within 5 s.
fn assert_reset_among_two_relays(relay_count: usize, create_fault: CreateFault) -> TestResult {
    for seed in 0..4 {
        let (mut simulation, client) = start_workload(create_topology(relay_count), create_access_link(), seed)?;
        let [entry, _, last, connector] = simulation.get_path(get_first_handle(&simulation)).unwrap();
        let mut relays = simulation.topology().select_hosts(Role::Relay);
        relays.retain(|relay| ![entry, last].contains(relay));
        inject_faults(&mut simulation, &relays, create_fault)?;
        simulation.run_for(seconds(5))?;
        for host in [client, connector] {
            let outcomes = list_outcomes(&simulation, host);
            assert_eq!(
                outcomes,
                create_resets(Reason::TooFewRelays),
                "{relay_count} relays, seed {seed}, {:?} at {host:?}",
                create_fault(relays[0])
            );
        }
    }
    Ok(())
}

#[test]
fn both_ends_are_reset_within_5_seconds_when_several_relays_fail_and_leave_two() -> TestResult {
    for relay_count in [4, 5, 6, 7, 8, 12, 30] {
        for create_fault in [Fault::Crash, cut, Fault::Pause] {
            assert_reset_among_two_relays(relay_count, create_fault)?;
        }
    }
    Ok(())
}

#[test]
fn a_connector_that_is_killed_as_two_of_its_relays_fail_resets_its_streams_within_5_seconds() -> TestResult {
    for (seed, create_fault) in (0..8).flat_map(|seed| [Fault::Pause, cut, Fault::Crash].map(|it| (seed, it))) {
        let (mut simulation, client) =
            start_workload(create_topology(12 + 6 * (seed as usize % 3)), create_access_link(), seed)?;
        let [entry, .., connector] = simulation.get_path(get_first_handle(&simulation)).unwrap();
        let mut relays = simulation.topology().select_hosts(Role::Relay);
        relays.retain(|&relay| relay != entry && !simulation.find_connections(relay, connector).is_empty());
        inject_faults(&mut simulation, &relays[..2], create_fault)?;
        simulation.inject_fault(Fault::Crash(connector))?;
        simulation.run_for(seconds(5))?;
        let case = format!("seed {seed}, {:?}", create_fault(relays[0]));
        assert_eq!(list_outcomes(&simulation, client), create_resets(Reason::ConnectorClosed), "{case}");
    }
    Ok(())
}

#[test]
fn a_killed_connector_resets_its_streams_within_5_seconds() -> TestResult {
    for (seed, access) in (0..6).flat_map(|seed| [(seed, create_access_link()), (seed, AccessLink::SATELLITE)]) {
        let mut topology = create_topology(3 + 2 * seed as usize);
        topology.relay_config.worker_count = 1 + seed as u8 % 3;
        let (mut simulation, client) = start_workload(topology, access, seed)?;
        simulation.inject_fault(Fault::Crash(simulation.topology().select_hosts(Role::Connector)[0]))?;
        simulation.run_for(seconds(5))?;
        assert_eq!(list_outcomes(&simulation, client), create_resets(Reason::ConnectorClosed), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_silent_connector_beside_a_replica_resets_after_30_seconds_and_new_streams_do_not_wait() -> TestResult {
    for (seed, create_fault) in (0..4).flat_map(|seed| [(seed, cut as CreateFault), (seed, Fault::Pause)]) {
        let mut topology = create_topology(6);
        topology.add_connector(0, 0);
        let (mut simulation, client) = start_workload(topology, create_access_link(), seed)?;
        let (connector, failed_at) = (simulation.get_path(get_first_handle(&simulation)).unwrap()[3], simulation.now());
        simulation.inject_fault(create_fault(connector))?;
        run_until(&mut simulation, seconds(5), |it| {
            count_reports(it.streams()[0].client.as_ref().unwrap(), ReportKind::Interrupted) > 0
        })?;
        let handle = simulation.add_stream(StreamPlan::download(client, 0, 1000));
        run_until(&mut simulation, seconds(1), |it| it.get_stream(handle).is_complete())?;
        simulation.run_for((failed_at + seconds(30)) - simulation.now())?;
        assert_eq!(list_outcomes(&simulation, client)[..3], [None; 3], "seed {seed}");
        simulation.run_for(seconds(3))?;
        assert_eq!(list_outcomes(&simulation, client)[..3], create_resets(Reason::ConnectorSilent), "seed {seed}");
        // The client tells the connector, which would otherwise hold the streams for their lease.
        simulation.inject_fault(Fault::Recover(connector))?;
        simulation.run_until_closed(seconds(15))?;
    }
    Ok(())
}

#[test]
fn a_killed_client_keeps_its_services_connections_until_it_restarts() -> TestResult {
    for downtime in [millis(1), seconds(2), seconds(100)] {
        let mut topology = create_topology(6);
        topology.add_connector(0, 0);
        let (mut simulation, client) = start_workload(topology, create_access_link(), 1)?;
        let connector = simulation.get_path(get_first_handle(&simulation)).unwrap()[3];
        simulation.inject_fault(Fault::Crash(client))?;
        simulation.run_for(downtime)?;
        assert_eq!(list_outcomes(&simulation, connector), [None; 3]);
        simulation.inject_fault(Fault::Recover(client))?;
        simulation.run_for(seconds(1))?;
        assert_eq!(list_outcomes(&simulation, connector), create_resets(Reason::ClientRestarted), "{downtime:?}");
    }
    Ok(())
}

#[test]
fn a_revocation_cuts_parked_streams_within_5_seconds() -> TestResult {
    let (mut simulation, client) = start_workload(create_topology(6), create_access_link(), 1)?;
    let connector = simulation.topology().select_hosts(Role::Connector)[0];
    simulation.inject_fault(cut(client))?;
    simulation.run_for(seconds(100))?;
    simulation.inject_fault(Fault::Revoke(client))?;
    simulation.run_for(seconds(5))?;
    let expected = create_resets(Reason::Refused(AdmissionError::Revoked));
    assert_eq!(list_outcomes(&simulation, connector), expected);
    simulation.inject_fault(Fault::Recover(client))?;
    simulation.run_for(seconds(5))?;
    assert_eq!(list_outcomes(&simulation, client), expected);
    Ok(())
}

#[test]
fn a_services_lease_precedes_the_connectors_and_that_the_networks() -> TestResult {
    for (connector_timeout, default_lease) in [(None, 80), (Some(seconds(50)), 50)] {
        let mut topology = create_topology(6);
        topology.connector_config.roaming_timeout = connector_timeout;
        // Each site has one service, so two more are moved to the first.
        let sites = [0, 1, 2];
        sites[1..].iter().for_each(|&site| _ = topology.add_connector(0, site));
        topology.connector_config.services = sites.map(|site| (get_service_name(site), Default::default())).into();
        let (mut simulation, client) = start_simulation(topology, 1)?;
        simulation.expectation = Expectation::Safety;
        simulation.edit_directory(|contents| {
            contents.set_roaming_timeout(Some(seconds(80)));
            let first = contents.services.get(get_service_name(0).as_str()).unwrap().clone();
            for (site, lease) in [(1, 5), (2, 120)] {
                let mut service = first.clone();
                service.roaming_timeout = Some(seconds(lease));
                contents.services.insert(get_service_name(site), service);
            }
        })?;
        simulation.run_for(seconds(2))?;
        let handles = sites.map(|site| simulation.add_stream(StreamPlan::keystrokes(client, site, seconds(1), 200)));
        simulation.run_for(seconds(5))?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        assert_eq!(simulation.get_connector(connector).unwrap().count_sessions(), 1);
        let failed_at = simulation.now();
        simulation.inject_fault(cut(client))?;
        simulation.run_until_closed(seconds(130))?;
        for (handle, lease) in handles.into_iter().zip([default_lease, 5, 120]) {
            let delays: Vec<_> =
                simulation.get_stream(handle).ends().map(|it| it.closed_at.unwrap() - failed_at).collect();
            let earliest = seconds(if lease == 5 { 3 } else { lease });
            assert!(delays.iter().all(|delay| (earliest..earliest + seconds(2)).contains(delay)), "{delays:?}");
        }
    }
    Ok(())
}

/// As a copy of its state directory on another machine would.
#[test]
fn a_process_that_answers_keeps_its_streams_although_another_names_it_as_its_predecessor() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    simulation.expectation = Expectation::Safety;
    simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(30), 2));
    simulation.run_for(seconds(5))?;
    let mut peer = RawClient::connect_as_host(&mut simulation, client);
    peer.predecessor = Some(simulation.get_client(client).unwrap().create_process_record().process);
    peer.build_full_circuit(&mut simulation).unwrap();
    simulation.run_for(seconds(2))?;
    simulation.inject_fault(cut(client))?;
    simulation.schedule_fault(seconds(10), Fault::Recover(client));
    simulation.run_until_closed(seconds(45))?;
    assert!(simulation.streams().iter().all(|stream| stream.is_complete()));
    Ok(())
}

#[test]
fn streams_wait_for_minutes_while_relays_refuse_an_outdated_credential_or_directory() -> TestResult {
    for error in [AdmissionError::Expired, AdmissionError::RetiredKey, AdmissionError::DirectoryExpired] {
        let (mut simulation, client) = start_workload(create_topology(4), create_access_link(), 1)?;
        let renewed_at = simulation.now() + seconds(120);
        simulation.interceptor = Some(Box::new(move |route, record| {
            let is_refused = route.destination == client && route.now < renewed_at;
            vec![if is_refused { Frame::Close(CloseReason::Refused(error)).encode_record() } else { record }]
        }));
        simulation.run_until_closed(seconds(150))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "{error:?}");
    }
    Ok(())
}

/// No relay of the replica has a reason to sign a status when the connector goes silent.
#[test]
fn a_replica_on_other_relays_counts_after_about_30_seconds_too() -> TestResult {
    for seed in 0..4 {
        let mut topology = Topology::default();
        (0..16).for_each(|index| _ = topology.add_relay(index % 2));
        (0..2).for_each(|region| _ = topology.add_connector(region, 0));
        topology.add_client(0, AccessLink::BROADBAND);
        topology.connector_config.relay_count = 2;
        let (mut simulation, client) = start_workload(topology, create_access_link(), seed)?;
        simulation.inject_fault(cut(simulation.get_path(get_first_handle(&simulation)).unwrap()[3]))?;
        simulation.run_for(seconds(36))?;
        assert_eq!(list_outcomes(&simulation, client), create_resets(Reason::ConnectorSilent), "seed {seed}");
    }
    Ok(())
}

/// Cuts all paths between `group` and the other hosts. Returns all hosts.
pub(super) fn cut_off_group(simulation: &mut Simulation, group: &[HostId]) -> Result<Vec<HostId>, Failure> {
    let hosts =
        [Role::Relay, Role::Client, Role::Connector].map(|role| simulation.topology().select_hosts(role)).concat();
    for &outer in hosts.iter().filter(|host| !group.contains(host)) {
        for &inner in group {
            simulation.inject_fault(Fault::CutPair(inner, outer))?;
            simulation.inject_fault(Fault::CutPair(outer, inner))?;
        }
    }
    Ok(hosts)
}

#[test]
fn streams_survive_a_partition_that_leaves_an_endpoint_three_relays() -> TestResult {
    for (seed, role) in (0..8).flat_map(|seed| [(seed, Role::Client), (seed, Role::Connector)]) {
        let (mut simulation, client) =
            start_workload(create_topology(6 + seed as usize / 2), create_access_link(), seed)?;
        let [entry, middle, last, connector] = simulation.get_path(get_first_handle(&simulation)).unwrap();
        let group = [if role == Role::Client { client } else { connector }, entry, middle, last];
        let hosts = cut_off_group(&mut simulation, &group)?;
        simulation.run_for(seconds(25))?;
        inject_faults(&mut simulation, &hosts, Fault::Recover)?;
        simulation.run_until_closed(seconds(45))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "seed {seed}, {role}");
    }
    Ok(())
}

/// Both ends reach every relay. The client's entries are on one side, so their reports agree.
#[test]
fn streams_survive_a_partition_between_the_relays() -> TestResult {
    for (seed, relay_count) in (0..12).zip([4, 6, 8].into_iter().cycle()) {
        let (mut simulation, _) = start_workload(create_topology(relay_count), create_access_link(), seed)?;
        let handle = get_first_handle(&simulation);
        let entries = [0, 1].map(|index| simulation.get_subflow_path(handle, index).unwrap()[0]);
        let relays = simulation.topology().select_hosts(Role::Relay);
        // On odd seeds, every other relay is alone.
        let get_side = |relay| (!entries.contains(&relay)).then_some((seed % 2 == 1).then_some(relay));
        for (first, second) in relays.iter().flat_map(|&first| relays.iter().map(move |&second| (first, second))) {
            if get_side(first) != get_side(second) {
                simulation.inject_fault(Fault::CutPair(first, second))?;
            }
        }
        simulation.run_for(seconds(20))?;
        inject_faults(&mut simulation, &relays, Fault::Recover)?;
        simulation.run_until_closed(seconds(45))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "seed {seed}");
    }
    Ok(())
}

#[test]
fn streams_survive_a_silent_site_of_which_one_link_is_closed() -> TestResult {
    let (mut simulation, _) = start_workload(create_topology(6), create_access_link(), 1)?;
    let [.., last, connector] = simulation.get_path(get_first_handle(&simulation)).unwrap();
    simulation.inject_fault(cut(connector))?;
    simulation.run_for(millis(300))?;
    simulation.find_connections(last, connector).into_iter().for_each(|(socket, _)| simulation.reset_socket(socket));
    simulation.schedule_fault(seconds(20), Fault::Recover(connector));
    simulation.run_until_closed(seconds(45))?;
    assert!(simulation.streams().iter().all(|stream| stream.is_complete()));
    Ok(())
}

#[test]
fn a_connector_that_no_relay_has_seen_leave_counts_as_silent_beside_a_replica() -> TestResult {
    let mut topology = create_topology(6);
    topology.add_connector(0, 0);
    let (mut simulation, client) = start_workload(topology, create_access_link(), 1)?;
    let connector = simulation.get_path(get_first_handle(&simulation)).unwrap()[3];
    let relays = simulation.topology().select_hosts(Role::Relay);
    inject_faults(&mut simulation, &[&relays[..], &[connector]].concat(), Fault::Crash)?;
    simulation.run_for(seconds(10))?;
    inject_faults(&mut simulation, &relays, Fault::Recover)?;
    simulation.run_for(seconds(40))?;
    assert_eq!(list_outcomes(&simulation, client), create_resets(Reason::ConnectorSilent));
    Ok(())
}

#[test]
fn a_revoked_connector_resets_its_services_within_5_seconds() -> TestResult {
    let (mut simulation, _) = start_workload(create_topology(6), create_access_link(), 1)?;
    let connector = simulation.topology().select_hosts(Role::Connector)[0];
    simulation.inject_fault(Fault::Revoke(connector))?;
    simulation.run_for(seconds(5))?;
    assert_eq!(list_outcomes(&simulation, connector), create_resets(Reason::Refused(AdmissionError::Revoked)));
    Ok(())
}

/// A relay that hears no other node cannot show that the others have failed. Closed links are an answer, and so is a
/// connector's heartbeat.
#[test]
fn a_lone_relay_resets_streams_unless_every_link_has_gone_silent() -> TestResult {
    for (create_fault, has_connector) in [cut, Fault::Crash].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut topology = create_topology(6);
        topology.connector_config.relay_count = 4;
        let (mut simulation, client) = start_workload(topology, create_access_link(), 1)?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        let mut relays = simulation.topology().select_hosts(Role::Relay);
        let is_attached = |&relay: &HostId| !simulation.find_connections(relay, connector).is_empty();
        relays.remove(relays.iter().position(|relay| is_attached(relay) == has_connector).unwrap());
        inject_faults(&mut simulation, &relays, create_fault)?;
        simulation.run_for(seconds(10))?;
        let is_reset = has_connector || create_fault(client) == Fault::Crash(client);
        let expected = if is_reset { create_resets(Reason::TooFewRelays) } else { vec![None; 3] };
        for host in [client, connector] {
            assert_eq!(list_outcomes(&simulation, host), expected, "{:?}, {has_connector}", create_fault(relays[0]));
        }
        inject_faults(&mut simulation, &relays, Fault::Recover)?;
        simulation.run_until_closed(seconds(45))?;
        assert!(is_reset || simulation.streams().iter().all(|stream| stream.is_complete()));
    }
    Ok(())
}

/// The end observes what it would if the other relays had hung, so the same row applies.
#[test]
fn an_endpoint_that_a_partition_leaves_two_relays_resets_within_5_seconds() -> TestResult {
    for role in [Role::Client, Role::Connector] {
        let (mut simulation, client) = start_workload(create_topology(6), create_access_link(), 1)?;
        let [entry, _, last, connector] = simulation.get_path(get_first_handle(&simulation)).unwrap();
        let group = [if role == Role::Client { client } else { connector }, entry, last];
        cut_off_group(&mut simulation, &group)?;
        simulation.run_for(seconds(5))?;
        assert_eq!(list_outcomes(&simulation, group[0]), create_resets(Reason::TooFewRelays), "{role}");
    }
    Ok(())
}

/// Cuts the paths between `host` and each relay outside `minority`, in both directions.
pub(super) fn cut_off_from_majority(simulation: &mut Simulation, host: HostId, minority: &[HostId]) -> TestResult {
    for relay in simulation.topology().select_hosts(Role::Relay).into_iter().filter(|it| !minority.contains(it)) {
        simulation.inject_fault(Fault::CutPair(host, relay))?;
        simulation.inject_fault(Fault::CutPair(relay, host))?;
    }
    Ok(())
}

pub(super) fn assert_complete_after_recovery(simulation: &mut Simulation, case: &str) -> TestResult {
    let hosts = [Role::Relay, Role::Client, Role::Connector].map(|role| simulation.topology().select_hosts(role));
    inject_faults(simulation, &hosts.concat(), Fault::Recover)?;
    simulation.run_until_closed(seconds(120))?;
    let outcomes: Vec<_> = simulation.streams().iter().flat_map(|it| it.ends()).map(|end| end.outcome).collect();
    assert_eq!(outcomes, [Some(Outcome::Complete); 6], "{case}");
    Ok(())
}

/// The client hears only the minority, so it cannot refute a report. The connector hears both sides.
#[test]
fn relays_report_no_shortage_while_their_connector_reaches_others() -> TestResult {
    for (seed, relay_count) in (0..12).zip([4, 6, 12].into_iter().cycle()) {
        let (mut simulation, client) = start_workload(create_topology(relay_count), create_access_link(), seed)?;
        let [entry, _, last, _] = simulation.get_path(get_first_handle(&simulation)).unwrap();
        let minority = &[last, entry][..1 + seed as usize % 2];
        minority.iter().chain([&client]).try_for_each(|&it| cut_off_from_majority(&mut simulation, it, minority))?;
        simulation.run_for(seconds(25))?;
        assert_complete_after_recovery(&mut simulation, &format!("seed {seed}"))?;
    }
    Ok(())
}

/// The minority has no connector. The client reaches every relay, and its dials take many seconds.
#[test]
fn a_starved_client_keeps_its_streams_while_its_entry_relays_are_cut_off_from_the_others() -> TestResult {
    for seed in 0..24 {
        let (mut simulation, client) = start_workload(create_topology(12), create_access_link(), seed)?;
        let handle = get_first_handle(&simulation);
        let minority = [0, 1].map(|index| simulation.get_subflow_path(handle, index).unwrap()[0]);
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        for relay in minority {
            cut_off_from_majority(&mut simulation, relay, &minority)?;
            simulation.inject_fault(Fault::CutPair(relay, connector))?;
        }
        let pattern = StallPattern { shortest: millis(500), longest: millis(1500), percent: 90 };
        simulation.inject_fault(Fault::Stall(client, pattern, seconds(25)))?;
        simulation.run_for(seconds(25))?;
        assert_complete_after_recovery(&mut simulation, &format!("seed {seed}"))?;
    }
    Ok(())
}

#[test]
fn a_session_that_resumes_takes_the_new_streams_again() -> TestResult {
    for (seed, replica_count) in (0..8).zip([0, 1].into_iter().cycle()) {
        let mut topology = create_topology(6);
        topology.client_config.idle_circuit_timeout = seconds(900);
        (0..replica_count).for_each(|_| _ = topology.add_connector(0, 0));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(200), 2));
        let connectors = simulation.topology().select_hosts(Role::Connector);
        for _ in 0..3 {
            simulation.run_for(seconds(3))?;
            for index in 0..12 {
                simulation
                    .add_stream(StreamPlan { start_delay: seconds(2 * index), ..StreamPlan::download(client, 0, 100) });
            }
            inject_faults(&mut simulation, &connectors, cut)?;
            simulation.run_for(seconds(6 + seed))?;
            inject_faults(&mut simulation, &connectors, Fault::Recover)?;
            simulation.run_for(seconds(30))?;
        }
        let sessions = simulation.get_client(client).unwrap().create_snapshot(simulation.now()).sessions;
        assert_eq!(sessions.len(), 1, "seed {seed}: {sessions:?}");
    }
    Ok(())
}

#[test]
fn an_applications_reset_in_an_outage_reaches_a_service_whose_lease_is_longer_than_the_networks() -> TestResult {
    for outage in [seconds(30), seconds(300)] {
        let (mut simulation, client) = start_simulation(create_strict_topology(6), 1)?;
        simulation.expectation = Expectation::Safety;
        simulation.edit_directory(|contents| {
            let mut service = contents.services.get(get_service_name(0).as_str()).unwrap().clone();
            service.roaming_timeout = Some(seconds(3600));
            contents.services.insert(get_service_name(0), service);
        })?;
        simulation.run_for(seconds(2))?;
        let mut plan = StreamPlan::keystrokes(client, 0, seconds(3000), 2);
        plan.client.abort_after = Some(seconds(8));
        simulation.add_stream(plan);
        simulation.run_for(seconds(5))?;
        simulation.inject_fault(cut(client))?;
        simulation.schedule_fault(outage, Fault::Recover(client));
        simulation.run_for(outage + seconds(35))?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        assert_eq!(list_outcomes(&simulation, connector), [Some(Outcome::Reset(Reason::ApplicationReset))]);
    }
    Ok(())
}

#[test]
fn a_killed_clients_successor_ends_its_streams_at_any_time_within_their_lease() -> TestResult {
    let mut topology = create_topology(3);
    topology.connector_config.roaming_timeout = Some(seconds(3600));
    let (mut simulation, client) = start_workload(topology, create_access_link(), 1)?;
    for fault in [Fault::Crash(client), Fault::Recover(client), cut(client)] {
        simulation.inject_fault(fault)?;
    }
    simulation.schedule_fault(seconds(1200), Fault::Recover(client));
    simulation.run_for(seconds(1240))?;
    let connector = simulation.topology().select_hosts(Role::Connector)[0];
    assert_eq!(list_outcomes(&simulation, connector), create_resets(Reason::ClientRestarted));
    Ok(())
}

/// Its pending dials are from the old address too.
#[test]
fn streams_survive_a_site_that_returns_with_a_new_address_within_a_lease_of_10_seconds() -> TestResult {
    for (seed, relay_count) in (0..9).zip([3, 6, 12].into_iter().cycle()) {
        let mut topology = create_topology(relay_count);
        topology.connector_config.roaming_timeout = Some(seconds(10));
        let (mut simulation, _) = start_workload(topology, create_access_link(), seed)?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.inject_fault(cut(connector))?;
        simulation.run_for(seconds(4 + seed / 3))?;
        simulation.inject_fault(Fault::ChangeAddress(connector))?;
        assert_complete_after_recovery(&mut simulation, &format!("seed {seed}"))?;
    }
    Ok(())
}
