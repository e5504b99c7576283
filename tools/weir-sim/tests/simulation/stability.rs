//! Delay that every path has causes no moves, builds or dials, and a relay that is worse than the others is still left.

use weir_directory::Role;
use weir_proto::client::SubflowStatistics;
use weir_sim::{
    AccessLink, Degradation, Direction, Expectation, Failure, Fault, HostId, Simulation, Source, StallPattern,
    StreamHandle, StreamPlan, Topology,
};

use crate::support::*;

const SHORT_STALLS: StallPattern = StallPattern { shortest: millis(5), longest: millis(300), percent: 33 };
const ALL_ROLES: &[Role] = &[Role::Relay, Role::Connector, Role::Client];
const REGION_COUNT: usize = 2;
const CLIENT_COUNT: usize = 24;

struct Network {
    simulation: Simulation,
    /// Each client's keystrokes, to the site in its own region.
    probes: Vec<StreamHandle>,
}

impl Network {
    /// Twelve relays in two regions. The hosts of `roles` stall from the start.
    fn start(seed: u64, roles: &[Role], pattern: StallPattern) -> Result<Self, Failure> {
        let mut topology = Topology::default();
        (0..6 * REGION_COUNT).for_each(|index| _ = topology.add_relay(index % REGION_COUNT));
        (0..REGION_COUNT).for_each(|region| _ = topology.add_connector(region, region));
        let clients: Vec<_> =
            (0..CLIENT_COUNT).map(|index| topology.add_client(index % REGION_COUNT, AccessLink::BROADBAND)).collect();
        let hosts: Vec<_> = roles.iter().flat_map(|&role| topology.select_hosts(role)).collect();
        let (mut simulation, _) = start_simulation(topology, seed)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        hosts.into_iter().try_for_each(|host| simulation.inject_fault(Fault::Stall(host, pattern, seconds(3600))))?;
        simulation.run_for(seconds(10))?;
        let add_probe = |(index, client)| {
            simulation.add_stream(StreamPlan::keystrokes(client, index % REGION_COUNT, millis(200), 1 << 30))
        };
        let probes = clients.into_iter().enumerate().map(add_probe).collect();
        simulation.run_for(seconds(10))?;
        Ok(Self { simulation, probes })
    }

    fn list_hosts(&self, role: Role) -> Vec<HostId> {
        self.simulation.topology().select_hosts(role)
    }

    fn count_moves(&self) -> u64 {
        let clients = self.list_hosts(Role::Client).into_iter().filter_map(|it| self.simulation.get_client(it));
        let statistics = clients.map(|client| client.collect_subflow_statistics());
        statistics.flat_map(|SubflowStatistics { move_counts, .. }| move_counts.into_values()).sum()
    }

    /// Returns the circuits that relays have created over those that they have now.
    fn get_build_ratio(&self) -> f64 {
        let workers = self.list_hosts(Role::Relay).into_iter().flat_map(|it| self.simulation.get_relay_workers(it));
        let (created_count, count) = workers
            .map(|worker| worker.collect_statistics())
            .fold((0, 0), |sum, it| (sum.0 + it.created_circuit_count, sum.1 + it.circuit_count));
        created_count as f64 / count as f64
    }

    fn count_degraded_relays(&self) -> usize {
        let workers = self.list_hosts(Role::Relay).into_iter().flat_map(|it| self.simulation.get_relay_workers(it));
        workers.filter(|worker| worker.shared().get_impairment().is_degraded()).count()
    }

    /// Counts the probes whose path leaves their region.
    fn count_detours(&self) -> usize {
        let is_detour = |path: [HostId; 4]| {
            let topology = self.simulation.topology();
            path[..3].iter().any(|&relay| topology.get_rtt(relay, path[3]) > topology.intra_region_rtt)
        };
        self.probes.iter().filter(|&&probe| self.simulation.get_path(probe).is_none_or(is_detour)).count()
    }

    fn count_probes_through(&self, relay: HostId) -> usize {
        let paths = self.probes.iter().filter_map(|&probe| self.simulation.get_path(probe));
        paths.filter(|path| path.contains(&relay)).count()
    }
}

#[test]
fn stalls_that_all_paths_share_leave_the_network_calm() -> TestResult {
    for (seed, roles) in (1..).zip([ALL_ROLES, &[Role::Relay], &[Role::Connector], &[Role::Client]]) {
        let mut network = Network::start(seed, roles, SHORT_STALLS)?;
        network.simulation.run_for(seconds(40))?;
        let clients = network.list_hosts(Role::Client);
        let socket_count: usize = clients.iter().map(|&client| network.simulation.count_sockets(client)).sum();
        let (move_count, build_ratio) = (network.count_moves(), network.get_build_ratio());
        let description = format!("{roles:?}: {move_count} moves, {build_ratio:.2} builds, {socket_count} sockets");
        println!("{description}");
        assert_eq!(count_interruptions(&network.simulation), 0, "{description}");
        assert_eq!(network.count_degraded_relays(), 0, "{description}");
        assert!(network.count_detours() <= CLIENT_COUNT / 10, "{description}");
        assert!(move_count <= CLIENT_COUNT as u64 && build_ratio <= 1.5, "{description}");
        assert!(socket_count <= 4 * CLIENT_COUNT, "{description}");
    }
    Ok(())
}

#[test]
fn stalls_of_almost_a_second_interrupt_nothing() -> TestResult {
    let pattern = StallPattern { shortest: millis(700), longest: millis(990), percent: 33 };
    for seed in 0..3 {
        let mut network = Network::start(seed, ALL_ROLES, pattern)?;
        network.simulation.run_for(seconds(60))?;
        assert_eq!(count_interruptions(&network.simulation), 0, "seed {seed}");
    }
    Ok(())
}

#[test]
fn among_stalling_relays_one_that_is_worse_is_left() -> TestResult {
    let faults = [
        (Fault::Crash as fn(HostId) -> Fault, seconds(3)),
        (Fault::Pause, seconds(4)),
        (|relay| Fault::Degrade(relay, Degradation::Delay(millis(1000))), seconds(8)),
        (|relay| Fault::Degrade(relay, Degradation::Delay(millis(300))), seconds(10)),
    ];
    for (seed, (create_fault, timeout)) in (1..).zip(faults) {
        let mut network = Network::start(seed, ALL_ROLES, SHORT_STALLS)?;
        let relay = network.simulation.get_path(network.probes[0]).unwrap()[seed as usize % 3];
        let failed_at = network.simulation.now();
        network.simulation.inject_fault(create_fault(relay))?;
        while network.count_probes_through(relay) > 0 {
            assert!(network.simulation.now() - failed_at < timeout, "{:?}", create_fault(relay));
            network.simulation.run_for(millis(100))?;
        }
        println!("{:?}: {:?}", create_fault(relay), network.simulation.now() - failed_at);
        network.simulation.run_for(seconds(10))?;
        let (now, mut streams) = (network.simulation.now(), network.simulation.streams().iter());
        assert!(streams.all(|it| it.list_one_sided_interruptions(now).is_empty() && !it.is_closed()));
    }
    Ok(())
}

/// Earlier rounds leave most relays suspect, and some with an outdated status that asks circuits to leave.
#[test]
fn a_session_never_returns_to_a_relay_that_is_still_slow() -> TestResult {
    let mut failures = Vec::new();
    for seed in 0..20 {
        let mut topology = create_topology(9);
        topology.connector_config.relay_count = 3;
        topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(100_000_000, millis(2)));
        let (mut simulation, client) = start_simulation(topology, seed)?;
        (simulation.steps_per_conservation_check, simulation.expectation) = (10_000, Expectation::Safety);
        let [keys, bulk] = [48, 4096].map(|size| Source::Periodic { size, interval: millis(50), count: 1 << 20 });
        let [handle, _] = [keys, bulk].map(|it| simulation.add_stream(StreamPlan::new(client, 0, it, it)));
        for round in 0..8 {
            simulation.run_for(seconds(2))?;
            let relay = simulation.get_path(handle).unwrap()[[2, 2, 1][round % 3]];
            let delay = millis([600, 120][(round + seed as usize) % 2]);
            simulation.inject_fault(Fault::Degrade(relay, Degradation::Delay(delay)))?;
            let mut has_left = false;
            for _ in 0..120 {
                simulation.run_for(millis(50))?;
                let is_used = simulation.get_path(handle).unwrap().contains(&relay);
                if std::mem::replace(&mut has_left, !is_used) && is_used && delay > millis(300) {
                    failures.push((seed, round));
                }
            }
            simulation.inject_fault(Fault::Recover(relay))?;
        }
    }
    assert!(failures.is_empty(), "seeds and rounds: {failures:?}");
    Ok(())
}

/// The entry relays fail while their links hold all of the client's descriptors.
#[test]
fn a_client_without_free_descriptors_resumes_its_streams() -> TestResult {
    let mut failures = Vec::new();
    for (socket_limit, fault_index) in (1..=3).flat_map(|limit| (0..4).map(move |index| (limit, index))) {
        let (mut simulation, client) = start_simulation(create_topology(9), fault_index)?;
        simulation.expectation = Expectation::Safety;
        simulation.socket_limits.insert(client, socket_limit);
        let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 100));
        let download = simulation.add_stream(StreamPlan::download(client, 0, 3 << 20));
        simulation.run_for(seconds(8))?;
        let relays = simulation.topology().select_hosts(Role::Relay);
        let (entries, others): (Vec<_>, Vec<_>) =
            relays.into_iter().partition(|&relay| !simulation.find_connections(client, relay).is_empty());
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        for entry in entries {
            let faults = match fault_index {
                0 => vec![Fault::Crash(entry)],
                1 => vec![Fault::Pause(entry)],
                2 => vec![Fault::Drain(entry)],
                _ => others.iter().chain([&connector]).map(|&other| Fault::CutPair(entry, other)).collect(),
            };
            faults.into_iter().try_for_each(|fault| simulation.inject_fault(fault))?;
        }
        let request =
            simulation.add_stream(StreamPlan { start_delay: seconds(1), ..StreamPlan::download(client, 0, 1 << 20) });
        simulation.run_for(seconds(20))?;
        if ![keystrokes, download, request].iter().all(|&handle| simulation.get_stream(handle).is_complete()) {
            failures.push((socket_limit, fault_index));
        }
    }
    assert!(failures.is_empty(), "socket limits and faults: {failures:?}");
    Ok(())
}

/// Thousands of clients can share the queue, so what each sends in response to it decides whether it ever drains.
#[test]
fn a_queue_of_seconds_before_all_links_causes_few_dials() -> TestResult {
    let mut results = Vec::new();
    for (seed, delay) in (0..).zip([3, 4, 5, 6, 3, 4, 5, 6].map(seconds)) {
        let (mut simulation, client) = start_simulation(create_topology(16), seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(2), 70));
        let measure_traffic = |simulation: &mut Simulation| {
            simulation.run_for(seconds(20))?;
            let (start_counts, mut socket_count) = (simulation.get_byte_counts(client), 0);
            for _ in 0..40 {
                simulation.run_for(seconds(1))?;
                socket_count = simulation.count_sockets(client).max(socket_count);
            }
            let counts = simulation.get_byte_counts(client);
            Ok::<_, Failure>((counts.0 + counts.1 - start_counts.0 - start_counts.1, socket_count))
        };
        let (usual_byte_count, _) = measure_traffic(&mut simulation)?;
        simulation.inject_fault(Fault::Degrade(client, Degradation::Delay(delay)))?;
        simulation.inject_fault(Fault::Degrade(client, Degradation::Loss { percent: 20 }))?;
        let (byte_count, socket_count) = measure_traffic(&mut simulation)?;
        results.push((delay, byte_count as f64 / usual_byte_count as f64, socket_count));
        simulation.inject_fault(Fault::Recover(client))?;
        simulation.run_until_closed(seconds(60))?;
        assert!(simulation.get_stream(handle).is_complete(), "{delay:?}");
    }
    println!("{results:?}");
    assert!(
        results.iter().all(|&(_, traffic_ratio, socket_count)| traffic_ratio <= 3.0 && socket_count <= 8),
        "{results:?}"
    );
    Ok(())
}

/// A standing queue makes the client hold back dials and builds. Whatever then ends its links must also end that.
#[test]
fn a_queue_before_all_links_delays_no_recovery_from_their_failure() -> TestResult {
    let mut late_cases = Vec::new();
    for (seed, fault_index) in (0..6).flat_map(|seed| (0..4).map(move |index| (seed, index))) {
        let (mut simulation, client) = start_simulation(create_topology(8), seed)?;
        simulation.expectation = Expectation::Safety;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 400));
        simulation.run_for(seconds(5))?;
        simulation.inject_fault(Fault::Degrade(client, Degradation::Delay(millis(1100 + 100 * seed))))?;
        simulation.run_for(seconds(4 + 5 * seed))?;
        let mut relays = simulation.topology().select_hosts(Role::Relay);
        relays.sort_by_key(|&relay| simulation.find_connections(client, relay).is_empty());
        let timeout = match fault_index {
            0 => simulation.inject_fault(Fault::ChangeAddress(client)).map(|()| seconds(20))?,
            1 => relays[..3]
                .iter()
                .try_for_each(|&it| simulation.inject_fault(Fault::Pause(it)))
                .map(|()| seconds(25))?,
            2 => {
                relays[..4].iter().try_for_each(|&relay| simulation.inject_fault(Fault::Drain(relay)))?;
                simulation.run_for(seconds(30))?;
                relays[..4].iter().try_for_each(|&relay| simulation.inject_fault(Fault::Crash(relay)))?;
                seconds(3)
            }
            _ => {
                simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
                simulation.run_for(seconds(30 + 9 * seed))?;
                simulation.inject_fault(Fault::ChangeAddress(client))?;
                simulation.inject_fault(Fault::Recover(client))?;
                seconds(5)
            }
        };
        let count_bytes = |it: &Simulation| it.get_stream(handle).client.as_ref().unwrap().delivered_bytes;
        simulation.run_for(seconds(2))?;
        let byte_count = count_bytes(&simulation);
        simulation.run_for(timeout - seconds(2))?;
        late_cases.extend((count_bytes(&simulation) == byte_count).then_some((seed, fault_index)));
    }
    assert_eq!(late_cases, [], "seeds and faults");
    Ok(())
}
