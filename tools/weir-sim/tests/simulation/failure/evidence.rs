//! The inferred rows of the reset rule fire only on checked evidence, and keep their times.

use weir_directory::Role;
use weir_proto::wire::Reason;
use weir_sim::{
    AccessLink, Degradation, Expectation, FIRST_PARTITION_SEED, Fault, HostId, Simulation, StreamPlan, Topology,
    explore_seeds,
};

use super::leases::*;
use crate::support::*;

#[test]
fn streams_survive_random_partitions_between_relays_with_outages() {
    let (_, failures) = explore_seeds(FIRST_PARTITION_SEED..FIRST_PARTITION_SEED + 100, 2);
    assert_eq!(failures, []);
}

/// A check takes two round trips more than the report, so it must start before that arrives.
#[test]
fn a_shortage_resets_within_5_seconds_at_an_rtt_of_700_ms() -> TestResult {
    for (seed, relay_count) in (0..12).zip([4, 6, 8].into_iter().cycle()) {
        for create_fault in [Fault::Crash, cut] {
            let (mut simulation, client) = start_workload(create_topology(relay_count), AccessLink::SATELLITE, seed)?;
            let [entry, _, last, connector] = simulation.get_path(get_first_handle(&simulation)).unwrap();
            let mut relays = simulation.topology().select_hosts(Role::Relay);
            relays.retain(|relay| ![entry, last].contains(relay));
            inject_faults(&mut simulation, &relays, create_fault)?;
            simulation.run_for(seconds(5))?;
            for host in [client, connector] {
                assert_eq!(list_outcomes(&simulation, host), create_resets(Reason::TooFewRelays), "seed {seed}");
            }
        }
    }
    Ok(())
}

/// The client's answers are older than the connector's return when they arrive.
#[test]
fn streams_survive_a_restart_of_the_sites_proxy_behind_a_clients_queue() -> TestResult {
    for (seed, delay_ms) in (0..12).zip([900, 1200, 1500, 1800].into_iter().cycle()) {
        let (mut simulation, client) = start_workload(create_topology(6), create_access_link(), seed)?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.inject_fault(Fault::Degrade(client, Degradation::Delay(millis(delay_ms))))?;
        simulation.run_for(seconds(6))?;
        simulation.inject_fault(Fault::StopProxy(connector))?;
        simulation.schedule_fault(millis(2500), Fault::Recover(connector));
        simulation.run_for(seconds(15))?;
        assert_complete_after_recovery(&mut simulation, &format!("seed {seed}"))?;
    }
    Ok(())
}

fn list_attached_relays(simulation: &Simulation, connector: HostId) -> Vec<HostId> {
    let mut relays = simulation.topology().select_hosts(Role::Relay);
    relays.retain(|&relay| !simulation.find_connections(relay, connector).is_empty());
    relays
}

/// The replica's relays fail with it, and their last statuses list it. The replica returns first.
#[test]
fn a_failed_relays_status_of_a_replica_resets_no_stream() -> TestResult {
    for (seed, replica_delay) in (0..12).zip([0, 0, 6, 15].into_iter().cycle()) {
        let mut topology = Topology::default();
        (0..30).for_each(|index| _ = topology.add_relay(index % 3));
        let connectors = [1, 2].map(|region| topology.add_connector(region, 0));
        topology.add_client(0, AccessLink::BROADBAND);
        topology.connector_config.relay_count = 3;
        let (mut simulation, _) = start_workload(topology, create_access_link(), seed)?;
        let connector = simulation.get_path(get_first_handle(&simulation)).unwrap()[3];
        let replica = connectors[usize::from(connectors[0] == connector)];
        let mut hosts = list_attached_relays(&simulation, replica);
        hosts.retain(|relay| !list_attached_relays(&simulation, connector).contains(relay));
        simulation.inject_fault(cut(connector))?;
        simulation.run_for(seconds(replica_delay))?;
        inject_faults(&mut simulation, &[&hosts[..], &[replica]].concat(), cut)?;
        simulation.schedule_fault(seconds(40), Fault::Recover(replica));
        simulation.schedule_fault(seconds(48), Fault::Recover(connector));
        simulation.run_for(seconds(60))?;
        assert_complete_after_recovery(&mut simulation, &format!("seed {seed}"))?;
    }
    Ok(())
}

/// The failure falls at any point of the statuses' period of 45 s.
#[test]
fn a_silent_connector_resets_after_30_seconds_whenever_the_replicas_relays_last_signed() -> TestResult {
    for seed in 0..6 {
        let mut topology = Topology::default();
        (0..16).for_each(|index| _ = topology.add_relay(index % 2));
        (0..2).for_each(|region| _ = topology.add_connector(region, 0));
        topology.add_client(0, AccessLink::BROADBAND);
        topology.connector_config.relay_count = 1;
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 200));
        simulation.run_for(seconds(5 + 9 * seed))?;
        simulation.inject_fault(cut(simulation.get_path(handle).unwrap()[3]))?;
        simulation.run_for(seconds(30))?;
        assert_eq!(list_outcomes(&simulation, client), [None], "seed {seed}");
        simulation.run_for(seconds(3))?;
        assert_eq!(list_outcomes(&simulation, client), create_resets(Reason::ConnectorSilent)[..1], "seed {seed}");
    }
    Ok(())
}

/// That relay still reports the silent loss of the connector, which has worked through others since.
#[test]
fn a_killed_connector_resets_within_5_seconds_after_a_short_outage_of_one_of_its_relays() -> TestResult {
    for (seed, gap) in (0..8).zip([1, 3, 5, 10].into_iter().cycle()) {
        let (mut simulation, client) = start_simulation(create_topology(12), seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(100), 2));
        simulation.run_for(seconds(8))?;
        let paths = [0, 1].map(|index| simulation.get_subflow_path(handle, index).unwrap());
        let connector = simulation.get_path(handle).unwrap()[3];
        let is_unused = |relay: &HostId| paths.iter().all(|path| !path.contains(relay));
        let relay = list_attached_relays(&simulation, connector).into_iter().find(is_unused).unwrap();
        simulation.inject_fault(cut(relay))?;
        simulation.schedule_fault(seconds(4), Fault::Recover(relay));
        simulation.run_for(seconds(4 + gap))?;
        simulation.inject_fault(Fault::Crash(connector))?;
        simulation.run_for(seconds(5))?;
        assert_eq!(list_outcomes(&simulation, client), create_resets(Reason::ConnectorClosed)[..1], "seed {seed}");
    }
    Ok(())
}

/// The relay reads the close of the connector's earlier process during the outage. See `journal/bugs/stalled-close.md`.
#[test]
fn a_close_that_has_waited_for_a_paused_relay_resets_no_stream() -> TestResult {
    for (seed, resume_delay) in (0..6).zip([3, 4, 7].map(seconds).into_iter().cycle()) {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.run_for(seconds(3))?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        let relay = list_attached_relays(&simulation, connector)[seed as usize];
        for fault in [Fault::Pause(relay), Fault::Crash(connector), Fault::Recover(connector)] {
            simulation.inject_fault(fault)?;
            simulation.run_for(seconds(1))?;
        }
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 30));
        simulation.run_for(seconds(6))?;
        simulation.inject_fault(cut(connector))?;
        simulation.schedule_fault(resume_delay, Fault::Recover(relay));
        simulation.schedule_fault(seconds(15), Fault::Recover(connector));
        simulation.run_until_closed(seconds(60))?;
        assert!(simulation.get_stream(handle).is_complete(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_connector_that_is_killed_during_a_pause_of_one_of_its_relays_resets_within_5_seconds() -> TestResult {
    for (seed, pause_ms) in (0..9).zip([1200, 2000, 3000].into_iter().cycle()) {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(100), 2));
        simulation.run_for(seconds(8))?;
        let [_, _, relay, connector] = simulation.get_path(handle).unwrap();
        simulation.inject_fault(Fault::Pause(relay))?;
        simulation.schedule_fault(millis(pause_ms), Fault::Recover(relay));
        simulation.run_for(millis(300))?;
        simulation.inject_fault(Fault::Crash(connector))?;
        simulation.run_for(seconds(5))?;
        assert_eq!(list_outcomes(&simulation, client), create_resets(Reason::ConnectorClosed)[..1], "seed {seed}");
    }
    Ok(())
}

/// The relays cannot date the close, so the 5 s count from their return. In odd seeds the connector's periodic status
/// waits too, and the RTT of 80 ms leaves pings unanswered when the pause starts.
#[test]
fn a_connector_that_is_killed_during_a_pause_of_all_relays_resets_within_5_seconds_of_their_return() -> TestResult {
    for (seed, pause_ms) in (0..20).zip([1600, 2000, 3000, 6000, 15_000].into_iter().cycle()) {
        let mut topology = Topology::default();
        let relays: Vec<_> = (0..6).map(|_| topology.add_relay(0)).collect();
        let connector = topology.add_connector(1, 0);
        topology.add_client(0, AccessLink::BROADBAND);
        topology.set_region_rtt(0, 1, millis(80));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(300), 1000));
        simulation.run_for(millis(if seed % 2 == 0 { 8000 } else { 43_200 } + 25 * seed))?;
        inject_faults(&mut simulation, &relays, Fault::Pause)?;
        simulation.schedule_fault(millis(if seed % 2 == 0 { 300 } else { 1300 }), Fault::Crash(connector));
        simulation.run_for(millis(pause_ms))?;
        inject_faults(&mut simulation, &relays, Fault::Recover)?;
        simulation.run_for(seconds(5))?;
        assert_eq!(list_outcomes(&simulation, client), create_resets(Reason::ConnectorClosed)[..1], "seed {seed}");
    }
    Ok(())
}

/// The site's proxy closes the links just before the relays return, and works again 2 s later.
#[test]
fn streams_survive_a_restart_of_the_sites_proxy_at_the_end_of_a_pause_of_all_relays() -> TestResult {
    for (seed, pause_ms) in (0..8).zip([1600, 3000, 5000, 12_000].into_iter().cycle()) {
        let (mut simulation, _) = start_workload(create_topology(6), create_access_link(), seed)?;
        let topology = simulation.topology();
        let (connector, relays) = (topology.select_hosts(Role::Connector)[0], topology.select_hosts(Role::Relay));
        inject_faults(&mut simulation, &relays, Fault::Pause)?;
        simulation.run_for(millis(pause_ms - 100))?;
        simulation.inject_fault(Fault::StopProxy(connector))?;
        simulation.schedule_fault(seconds(2), Fault::Recover(connector));
        simulation.run_for(millis(100))?;
        inject_faults(&mut simulation, &relays, Fault::Recover)?;
        simulation.run_for(seconds(15))?;
        assert_complete_after_recovery(&mut simulation, &format!("seed {seed}"))?;
    }
    Ok(())
}

/// The connector closes its silent links during the longer pauses, and is cut off when the relays read that.
#[test]
fn streams_survive_an_outage_of_their_site_at_the_end_of_a_pause_of_all_relays() -> TestResult {
    for (seed, pause_seconds) in (0..).zip([2, 6, 12, 17, 19, 21, 25, 40]) {
        let (mut simulation, _) = start_workload(create_topology(6), create_access_link(), seed)?;
        let topology = simulation.topology();
        let (connector, relays) = (topology.select_hosts(Role::Connector)[0], topology.select_hosts(Role::Relay));
        inject_faults(&mut simulation, &relays, Fault::Pause)?;
        simulation.run_for(seconds(pause_seconds))?;
        simulation.inject_fault(cut(connector))?;
        inject_faults(&mut simulation, &relays, Fault::Recover)?;
        simulation.run_for(seconds(15))?;
        assert_complete_after_recovery(&mut simulation, &format!("seed {seed}"))?;
    }
    Ok(())
}

/// The relay reads the last status of the connector's earlier process during the outage, and dates it then. See
/// `journal/bugs/stalled-status.md`.
#[test]
fn a_status_that_has_waited_for_a_paused_relay_resets_no_stream() -> TestResult {
    for seed in 0..12 {
        let (mut simulation, client) = start_simulation(create_topology(4 + seed as usize % 3), seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.run_for(seconds(3))?;
        let topology = simulation.topology();
        let (connector, relay) = (topology.select_hosts(Role::Connector)[0], topology.select_hosts(Role::Relay)[0]);
        let faults = [Fault::Pause(relay), Fault::Drain(connector), Fault::Crash(connector), Fault::Recover(connector)];
        for (fault, delay_ms) in faults.into_iter().zip([100, 500, 7000, 1000]) {
            simulation.inject_fault(fault)?;
            simulation.run_for(millis(delay_ms))?;
        }
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 30));
        simulation.run_for(seconds(4))?;
        simulation.inject_fault(cut(connector))?;
        simulation.schedule_fault(millis(3000 + 250 * seed), Fault::Recover(relay));
        simulation.schedule_fault(seconds(12), Fault::Recover(connector));
        simulation.run_for(seconds(40))?;
        assert!(simulation.get_stream(handle).is_complete(), "seed {seed}");
    }
    Ok(())
}

/// The status that waits is the periodic one. The client builds to the next process from the statuses of an earlier
/// session, so it has none of that process. See `journal/bugs/stalled-status.md`.
#[test]
fn a_late_status_resets_no_stream_of_a_client_that_has_built_from_cached_statuses() -> TestResult {
    for seed in 0..16 {
        let (mut simulation, client) = start_simulation(create_topology(4 + seed as usize % 3), seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.run_for(seconds(36))?;
        simulation.add_stream(StreamPlan::download(client, 0, 100));
        simulation.run_for(millis(7500))?;
        let topology = simulation.topology();
        let connector = topology.select_hosts(Role::Connector)[0];
        let relay = topology.select_hosts(Role::Relay)[seed as usize % 4];
        let faults = [Fault::Pause(relay), Fault::Crash(connector), Fault::Recover(connector)];
        for (fault, delay_ms) in faults.into_iter().zip([2000, 7000, 1000]) {
            simulation.inject_fault(fault)?;
            simulation.run_for(millis(delay_ms))?;
        }
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 30));
        simulation.run_for(seconds(2))?;
        simulation.inject_fault(cut(connector))?;
        simulation.schedule_fault(millis(3000 + 125 * seed), Fault::Recover(relay));
        simulation.schedule_fault(seconds(12), Fault::Recover(connector));
        simulation.run_for(seconds(40))?;
        assert!(simulation.get_stream(handle).is_complete(), "seed {seed}: {:?}", list_outcomes(&simulation, client));
    }
    Ok(())
}

/// The standby gives up and exits. See `journal/bugs/standby-close.md`.
#[test]
fn streams_survive_a_pause_of_their_connector_during_an_upgrade_that_fails() -> TestResult {
    for (seed, standby_ms) in (0..8).zip([1000, 3000, 5000, 9000].into_iter().cycle()) {
        let (mut simulation, _) = start_workload(create_topology(6), create_access_link(), seed)?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.inject_fault(Fault::StartSuccessor(connector))?;
        simulation.schedule_fault(millis(100 * (seed / 4)), Fault::PausePredecessor(connector));
        simulation.schedule_fault(millis(standby_ms), Fault::KillSuccessor(connector));
        simulation.run_for(seconds(18))?;
        assert_complete_after_recovery(&mut simulation, &format!("seed {seed}"))?;
    }
    Ok(())
}

/// Both processes are killed, or the successor is killed at once or a while after the handover.
#[test]
fn a_connector_that_is_killed_around_its_upgrade_resets_within_5_seconds() -> TestResult {
    for (seed, delay_ms) in (0..8).zip([None, Some(0), Some(20), Some(3000)].into_iter().cycle()) {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 100));
        simulation.run_for(seconds(5))?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.inject_fault(Fault::StartSuccessor(connector))?;
        simulation.run_for(millis(500))?;
        if let Some(delay_ms) = delay_ms {
            simulation.inject_fault(Fault::HandOver(connector))?;
            simulation.run_for(millis(delay_ms))?;
        }
        simulation.inject_fault(Fault::Crash(connector))?;
        simulation.run_for(seconds(5))?;
        assert_eq!(list_outcomes(&simulation, client), create_resets(Reason::ConnectorClosed)[..1], "seed {seed}");
    }
    Ok(())
}

/// A load balancer in front of all relays stops, or one in front of all endpoints. See `journal/bugs/shared-outage-close.md`.
#[test]
fn streams_survive_closed_links_at_both_their_ends() -> TestResult {
    for seed in 0..16 {
        let (mut simulation, client) = start_workload(create_topology(4), create_access_link(), seed)?;
        let topology = simulation.topology();
        let endpoints = vec![client, topology.select_hosts(Role::Connector)[0]];
        let hosts = if seed % 2 == 0 { topology.select_hosts(Role::Relay) } else { endpoints };
        inject_faults(&mut simulation, &hosts, Fault::StopProxy)?;
        simulation.run_for(millis(3000 + 700 * seed))?;
        inject_faults(&mut simulation, &hosts, Fault::Recover)?;
        simulation.run_for(seconds(10))?;
        assert_complete_after_recovery(&mut simulation, &format!("seed {seed}"))?;
    }
    Ok(())
}

/// The site goes silent, and its proxy then drops the links. Relays see what they do for a hang and a kill. See
/// `journal/bugs/hang-before-kill.md`.
#[test]
fn streams_survive_an_outage_of_their_site_in_which_its_proxy_closes_the_links() -> TestResult {
    for (seed, silence_seconds) in (0..).zip([2, 3, 7]) {
        let (mut simulation, _) = start_workload(create_topology(6), create_access_link(), seed)?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.inject_fault(cut(connector))?;
        simulation.schedule_fault(seconds(silence_seconds), Fault::StopProxy(connector));
        simulation.run_for(seconds(20))?;
        assert_complete_after_recovery(&mut simulation, &format!("seed {seed}"))?;
    }
    Ok(())
}

/// Every other relay works, and the connector reaches it.
#[test]
fn a_connector_leaves_relays_that_are_cut_off_from_the_others() -> TestResult {
    for (seed, relay_count, is_pair) in (0..4).flat_map(|seed| [(seed, 1, true), (seed, 2, true), (seed, 2, false)]) {
        let mut topology = create_topology(8);
        topology.connector_config.relay_count = relay_count;
        let (mut simulation, _) = start_workload(topology, create_access_link(), seed)?;
        let isolated = list_attached_relays(&simulation, simulation.topology().select_hosts(Role::Connector)[0]);
        for &relay in &isolated {
            cut_off_from_majority(&mut simulation, relay, if is_pair { &isolated } else { &[] })?;
        }
        simulation.run_until_closed(seconds(45))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "seed {seed}, {relay_count} relays");
    }
    Ok(())
}

/// The connector has `relay_count = 1`, and its region is cut off from those of the client's entry relays.
#[test]
fn a_client_dials_the_region_of_its_connectors_only_relay_during_a_partition() -> TestResult {
    let offsets = [639, 1426, 1905, 3109, 3189, 5860];
    offsets.into_iter().try_for_each(|offset| weir_sim::run_seed(FIRST_PARTITION_SEED + offset).map(drop))
}

/// See `journal/bugs/forgotten-isolation.md`.
#[test]
fn a_connector_leaves_a_relay_that_has_announced_its_isolation_on_a_silent_link() -> TestResult {
    weir_sim::run_seed(FIRST_PARTITION_SEED + 930_018_932).map(drop)
}

mod known_issues {
    use super::*;

    /// Relays see what they would if the connector had been killed. See `journal/bugs/history-12.md`.
    #[test]
    #[should_panic(expected = "ConnectorClosed")]
    fn streams_survive_8_seconds_of_closed_links_at_their_site() {
        let (mut simulation, _) = start_workload(create_topology(6), create_access_link(), 1).unwrap();
        simulation.inject_fault(Fault::StopProxy(simulation.topology().select_hosts(Role::Connector)[0])).unwrap();
        simulation.run_for(seconds(8)).unwrap();
        assert_complete_after_recovery(&mut simulation, "8 s of closed links").unwrap();
    }

    /// A running connector would have closed its links too. See `journal/bugs/stalled-close.md`.
    #[test]
    #[should_panic(expected = "has no reset")]
    fn a_connector_that_is_killed_during_a_pause_of_25_seconds_of_all_relays_resets_after_their_return() {
        let (mut simulation, client) = start_workload(create_topology(6), create_access_link(), 1).unwrap();
        let topology = simulation.topology();
        let (connector, relays) = (topology.select_hosts(Role::Connector)[0], topology.select_hosts(Role::Relay));
        inject_faults(&mut simulation, &relays, Fault::Pause).unwrap();
        simulation.schedule_fault(seconds(1), Fault::Crash(connector));
        simulation.run_for(seconds(25)).unwrap();
        inject_faults(&mut simulation, &relays, Fault::Recover).unwrap();
        simulation.run_for(seconds(20)).unwrap();
        assert!(list_outcomes(&simulation, client).iter().all(Option::is_some), "a stream has no reset");
    }

    /// See `journal/bugs/hang-before-kill.md`.
    #[test]
    #[should_panic(expected = "has no reset")]
    fn a_connector_that_is_killed_after_a_hang_resets_within_5_seconds() {
        let (mut simulation, client) = start_workload(create_topology(6), create_access_link(), 1).unwrap();
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.inject_fault(Fault::Pause(connector)).unwrap();
        simulation.schedule_fault(seconds(2), Fault::Crash(connector));
        simulation.run_for(seconds(7)).unwrap();
        assert!(list_outcomes(&simulation, client).iter().all(Option::is_some), "a stream has no reset");
    }

    /// See `journal/bugs/partition-delay.md`.
    #[test]
    fn a_client_finds_the_only_connected_region_within_10_seconds() {
        let check = |offset| weir_sim::run_seed(FIRST_PARTITION_SEED + offset).map(drop);
        assert_failure_count([4672], 1, "interrupted although a path exists", check);
    }
}
