//! How soon data flows again when a client must dial or build, and how many attempts that takes.
//!
//! Each test prints its figures. `WEIR_SIM_SEED` and `WEIR_SIM_SEED_COUNT` select other seeds.

use std::{ops::Range, time::Duration};

use weir_directory::Role;
use weir_proto::endpoint::ReportKind;
use weir_sim::{AccessLink, Direction, Expectation, Failure, Fault, HostId, Simulation, Source, StreamPlan, Topology};

use crate::support::*;

const KEYSTROKE_INTERVAL: Duration = millis(100);
/// A run whose stream is lost or has not resumed counts with this delay.
const MAX_DELAY: Duration = seconds(60);

fn get_seeds(default_count: u64) -> Range<u64> {
    let get_value = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().unwrap());
    let first_seed = get_value("WEIR_SIM_SEED").unwrap_or(0);
    first_seed..first_seed + get_value("WEIR_SIM_SEED_COUNT").unwrap_or(default_count)
}

/// Region 0 is the client's, and each further region is 20 ms farther from it.
#[derive(Debug, Clone, Copy)]
struct Layout {
    region_count: usize,
    region_size: usize,
    site_region: usize,
    access_rtt_ms: u64,
    has_standby: bool,
}

const THREE_REGIONS: Layout =
    Layout { region_count: 3, region_size: 5, site_region: 2, access_rtt_ms: 60, has_standby: true };
const EIGHT_REGIONS: Layout = Layout { region_count: 8, region_size: 4, site_region: 0, ..THREE_REGIONS };
const SHIP: Layout = Layout { region_count: 1, region_size: 6, site_region: 0, access_rtt_ms: 700, has_standby: true };

impl Layout {
    fn create_topology(self, client_count: usize) -> (Topology, Vec<Vec<HostId>>) {
        let mut topology = Topology::default();
        (topology.inter_region_rtt, topology.client_config.standby_circuits) = (millis(30), self.has_standby);
        (1..self.region_count).for_each(|region| topology.set_region_rtt(0, region, millis(20 * region as u64)));
        let add_region = |region| (0..self.region_size).map(|_| topology.add_relay(region)).collect();
        let regions = (0..self.region_count).map(add_region).collect();
        topology.add_connector(self.site_region, 0);
        (0..client_count)
            .for_each(|_| _ = topology.add_client(0, AccessLink::new(4_000_000, millis(self.access_rtt_ms))));
        (topology, regions)
    }
}

/// One run, with a client that sends keystrokes.
struct Trial {
    simulation: Simulation,
    client: HostId,
    regions: Vec<Vec<HostId>>,
    seed: u64,
}

impl Trial {
    fn fail_relays(&mut self, relays: &[HostId], create_fault: impl Fn(HostId) -> Fault) -> TestResult {
        relays.iter().try_for_each(|&relay| self.simulation.inject_fault(create_fault(relay)))
    }

    fn fail_region(&mut self, region: usize, create_fault: impl Fn(HostId) -> Fault) -> TestResult {
        self.fail_relays(&self.regions[region].clone(), create_fault)
    }

    /// A firewall drops the client's packets to every other region.
    fn confine_client(&mut self, region: usize) -> TestResult {
        let (client, mut others) = (self.client, (0..self.regions.len()).filter(|&other| other != region));
        others.try_for_each(|other| self.fail_region(other, |relay| Fault::CutPair(client, relay)))
    }

    fn list_entries(&self) -> Vec<HostId> {
        let links = self.simulation.get_client(self.client).unwrap().create_snapshot(self.simulation.now()).links;
        links
            .iter()
            .filter(|it| !it.is_silent)
            .filter_map(|it| self.simulation.topology().find_host(&it.relay))
            .collect()
    }

    /// Ends `fault` after `duration` and up to 3 s more, which vary with the seed.
    fn run_outage(&mut self, fault: Fault, duration: Duration) -> TestResult {
        self.simulation.inject_fault(fault)?;
        self.simulation.run_for(duration + millis(self.seed * 379 % 3000))?;
        self.simulation.inject_fault(Fault::Recover(self.client))
    }

    fn run_outage_with_new_address(&mut self, duration: Duration) -> TestResult {
        self.simulation.inject_fault(Fault::ChangeAddress(self.client))?;
        self.run_outage(Fault::Cut(self.client, Direction::Both), duration)
    }
}

/// Asserts that a keystroke's echo arrives within `max_delay` of the return of `inject_faults`.
fn assert_recovery(
    layout: Layout,
    max_delay: Duration,
    inject_faults: impl Fn(&mut Trial) -> TestResult,
) -> TestResult {
    let (mut delays, mut dial_count) = (Vec::new(), 0);
    for seed in get_seeds(8) {
        let (topology, regions) = layout.create_topology(1);
        let (mut simulation, client) = start_simulation(topology, seed)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, KEYSTROKE_INTERVAL, 1 << 20));
        simulation.run_for(seconds(8) + 12 * millis(layout.access_rtt_ms) + millis(seed * 137 % 1000))?;
        let (first_dial_count, mut trial) =
            (simulation.count_dials(client), Trial { simulation, client, regions, seed });
        inject_faults(&mut trial)?;
        let mut simulation = trial.simulation;
        let started_at = simulation.now();
        // Echoes that were in transit at the fault do not count.
        simulation.run_for(millis(layout.access_rtt_ms + 150))?;
        let get_byte_count = |it: &Simulation| it.get_stream(handle).client.as_ref().unwrap().read_bytes;
        let byte_count = get_byte_count(&simulation);
        while get_byte_count(&simulation) == byte_count && simulation.now() - started_at < MAX_DELAY {
            simulation.run_for(millis(10))?;
        }
        delays.push((simulation.now() - started_at, seed));
        dial_count += simulation.count_dials(client) - first_dial_count;
    }
    delays.sort_unstable();
    let [median, p90, (maximum, seed)] = [50, 90, 100].map(|percent| delays[(delays.len() - 1) * percent / 100]);
    let figures = format!(
        "{}: median {:.2?}, p90 {:.2?}, maximum {maximum:.2?} in seed {seed}, {:.1} dials",
        std::thread::current().name().unwrap_or_default(),
        median.0,
        p90.0,
        dial_count as f64 / delays.len() as f64
    );
    println!("{figures}");
    assert!(maximum <= max_delay, "max_delay is {max_delay:?}");
    Ok(())
}

#[test]
fn a_confined_client_leaves_entries_that_hang() -> TestResult {
    assert_recovery(EIGHT_REGIONS, seconds(5), |trial| {
        trial.confine_client(0)?;
        trial.simulation.run_for(seconds(15))?;
        trial.fail_relays(&trial.list_entries()[..2], Fault::Pause)
    })
}

#[test]
fn a_client_that_is_confined_to_a_far_region_leaves_entries_that_hang() -> TestResult {
    assert_recovery(EIGHT_REGIONS, seconds(5), |trial| {
        trial.confine_client(4)?;
        trial.simulation.run_for(seconds(40))?;
        trial.fail_relays(&trial.list_entries().into_iter().take(2).collect::<Vec<_>>(), Fault::Pause)
    })
}

#[test]
fn a_confined_client_returns_after_an_outage() -> TestResult {
    assert_recovery(EIGHT_REGIONS, seconds(4), |trial| {
        trial.run_outage_with_new_address(seconds(10))?;
        trial.confine_client(0)
    })
}

#[test]
fn a_client_finds_the_only_region_that_it_reaches_after_an_outage() -> TestResult {
    assert_recovery(EIGHT_REGIONS, seconds(15), |trial| {
        trial.run_outage_with_new_address(seconds(10))?;
        trial.confine_client(7)
    })
}

#[test]
fn a_client_returns_after_an_outage() -> TestResult {
    assert_recovery(EIGHT_REGIONS, seconds(3), |trial| trial.run_outage_with_new_address(seconds(45)))
}

#[test]
fn a_client_on_a_ship_returns_after_an_outage() -> TestResult {
    assert_recovery(SHIP, seconds(7), |trial| trial.run_outage_with_new_address(seconds(45)))
}

#[test]
fn a_client_on_a_ship_keeps_its_circuits_through_an_outage() -> TestResult {
    assert_recovery(SHIP, seconds(3), |trial| {
        trial.run_outage(Fault::Cut(trial.client, Direction::Both), seconds([10, 25, 45][trial.seed as usize % 3]))
    })
}

#[test]
fn a_client_leaves_an_address_that_has_changed() -> TestResult {
    assert_recovery(THREE_REGIONS, seconds(4), |trial| {
        trial.simulation.inject_fault(Fault::ChangeAddress(trial.client))
    })
}

#[test]
fn a_client_returns_after_its_proxy() -> TestResult {
    assert_recovery(THREE_REGIONS, seconds(2), |trial| trial.run_outage(Fault::StopProxy(trial.client), millis(100)))
}

#[test]
fn a_client_returns_after_its_proxy_while_an_unused_region_hangs() -> TestResult {
    assert_recovery(THREE_REGIONS, seconds(3), |trial| {
        trial.fail_region(1, Fault::Pause)?;
        trial.simulation.run_for(seconds(28))?;
        trial.run_outage(Fault::StopProxy(trial.client), millis(100))
    })
}

#[test]
fn a_client_leaves_a_region_that_hangs() -> TestResult {
    assert_recovery(Layout { has_standby: false, ..THREE_REGIONS }, seconds(5), |trial| {
        trial.fail_region(0, Fault::Pause)
    })
}

#[test]
fn a_client_on_a_long_path_leaves_a_region_that_hangs() -> TestResult {
    let layout = Layout { region_count: 2, site_region: 1, access_rtt_ms: 300, ..THREE_REGIONS };
    assert_recovery(layout, seconds(5), |trial| trial.fail_region(0, Fault::Pause))
}

#[test]
fn a_client_leaves_a_region_that_hangs_beside_a_dead_one() -> TestResult {
    assert_recovery(THREE_REGIONS, seconds(5), |trial| {
        trial.fail_region(1, |relay| Fault::Cut(relay, Direction::Both))?;
        trial.simulation.run_for(seconds(28))?;
        trial.fail_region(0, Fault::Pause)
    })
}

#[test]
fn a_client_leaves_a_region_that_crashes_beside_dead_relays_of_the_other() -> TestResult {
    let layout = Layout { region_count: 2, region_size: 7, site_region: 1, access_rtt_ms: 100, has_standby: false };
    assert_recovery(layout, seconds(5), |trial| {
        trial.fail_relays(&trial.regions[1].clone()[..3], |relay| Fault::Cut(relay, Direction::Both))?;
        trial.simulation.run_for(seconds(15))?;
        trial.fail_region(0, Fault::Crash)
    })
}

#[test]
fn a_session_leaves_its_sites_region_when_that_hangs() -> TestResult {
    assert_recovery(Layout { has_standby: false, ..EIGHT_REGIONS }, seconds(5), |trial| {
        trial.fail_region(0, Fault::Pause)
    })
}

#[test]
fn a_session_leaves_a_region_that_is_partitioned_from_the_others() -> TestResult {
    assert_recovery(Layout { region_count: 2, site_region: 1, ..THREE_REGIONS }, seconds(5), |trial| {
        let connector = trial.simulation.topology().select_hosts(Role::Connector)[0];
        trial.regions[1].clone().into_iter().chain([connector]).try_for_each(|outer| {
            trial.fail_region(0, |inner| Fault::CutPair(inner, outer))?;
            trial.fail_region(0, |inner| Fault::CutPair(outer, inner))
        })
    })
}

#[test]
fn a_session_leaves_a_hung_relay_on_each_of_its_paths() -> TestResult {
    let layout = Layout { region_count: 1, region_size: 9, site_region: 0, ..THREE_REGIONS };
    assert_recovery(layout, seconds(5), |trial| {
        let snapshot = trial.simulation.get_client(trial.client).unwrap().create_snapshot(trial.simulation.now());
        let paths = snapshot.sessions[0].active_path.iter().chain(&snapshot.sessions[0].standby_path);
        let names = paths.zip([trial.seed % 3, trial.seed / 3 % 3]).map(|(path, index)| &path.relays[index as usize]);
        let relays: Vec<_> = names.filter_map(|name| trial.simulation.topology().find_host(name)).collect();
        trial.fail_relays(&relays, Fault::Pause)
    })
}

#[test]
fn a_session_leaves_a_distant_sites_region_when_that_hangs() -> TestResult {
    assert_recovery(Layout { has_standby: false, ..THREE_REGIONS }, seconds(5), |trial| {
        trial.fail_region(2, Fault::Pause)
    })
}

/// The attempts of all clients in the 20 s after a fault.
#[derive(Debug)]
struct Storm {
    circuit_count: usize,
    dial_count: usize,
    handshake_count: u64,
    /// In one second.
    peak_handshake_count: u64,
    resumption_time: Duration,
}

/// Each client has five sessions, of which one sends keystrokes. `relay_count` relays of their region fail.
fn measure_storm(client_count: usize, relay_count: usize, create_fault: fn(HostId) -> Fault) -> Result<Storm, Failure> {
    let layout = Layout { region_count: 2, region_size: 4, site_region: 1, access_rtt_ms: 40, has_standby: true };
    let (topology, regions) = layout.create_topology(client_count);
    let clients = topology.select_hosts(Role::Client);
    let (mut simulation, _) = start_simulation(topology, get_seeds(1).start)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 100_000);
    for (index, &client) in clients.iter().flat_map(|client| [client; 5]).enumerate() {
        let mut plan = match index % 5 {
            0 => StreamPlan::keystrokes(client, 0, seconds(1), 3600),
            _ => StreamPlan::new(client, 0, Source::Bytes(100), Source::Echo),
        };
        (plan.client.closes_after_eof, plan.isolation_key) = (true, index as u64);
        simulation.add_stream(StreamPlan { start_delay: millis(index as u64 * 7919 % 5000), ..plan });
    }
    simulation.run_for(seconds(20))?;
    let (failed_relays, relays) = (&regions[0][..relay_count], regions.concat().split_off(relay_count));
    let count_handshakes = |simulation: &Simulation| -> u64 {
        let workers = relays.iter().flat_map(|&relay| simulation.get_relay_workers(relay));
        workers.map(|worker| worker.collect_statistics().created_circuit_count).sum()
    };
    let count_dials = |simulation: &Simulation| clients.iter().map(|&it| simulation.count_dials(it)).sum::<usize>();
    let failed_workers = failed_relays.iter().flat_map(|&relay| simulation.get_relay_workers(relay));
    let circuit_count = failed_workers.map(|worker| worker.circuit_count()).sum();
    let (failed_at, first_dial_count) = (simulation.now(), count_dials(&simulation));
    failed_relays.iter().try_for_each(|&relay| simulation.inject_fault(create_fault(relay)))?;
    let mut totals = vec![count_handshakes(&simulation)];
    for _ in 0..80 {
        simulation.run_for(millis(250))?;
        totals.push(count_handshakes(&simulation));
    }
    let ends = || simulation.streams().iter().flat_map(|stream| stream.ends());
    let is_resumed = |end| count_reports(end, ReportKind::Resumed) == count_reports(end, ReportKind::Interrupted);
    assert!(ends().all(is_resumed), "a stream has not resumed");
    let resumed_at = ends().flat_map(|end| end.select_reports(ReportKind::Resumed)).map(|(time, _)| *time).max();
    Ok(Storm {
        circuit_count,
        dial_count: count_dials(&simulation) - first_dial_count,
        handshake_count: totals[80] - totals[0],
        peak_handshake_count: totals.windows(5).map(|window| window[4] - window[0]).max().unwrap(),
        resumption_time: resumed_at.unwrap() - failed_at,
    })
}

/// With `WEIR_SIM_CLIENT_COUNT=3300`, the relay has 20,000 circuits. `WEIR_SIM_FAILED_COUNT=4` fails its whole region.
#[test]
fn the_attempts_after_a_failure_are_proportional_to_the_broken_circuits() -> TestResult {
    let client_count = std::env::var("WEIR_SIM_CLIENT_COUNT").map_or(40, |count| count.parse().unwrap());
    let relay_count = std::env::var("WEIR_SIM_FAILED_COUNT").map_or(1, |count| count.parse().unwrap());
    for (name, create_fault) in [("crash", Fault::Crash as fn(_) -> _), ("hang", Fault::Pause)] {
        let storm = measure_storm(client_count, relay_count, create_fault)?;
        println!("{name}: {storm:.2?}");
        assert!(storm.dial_count <= 2 * relay_count * client_count && storm.resumption_time < seconds(5));
        assert!(storm.handshake_count <= 3 * storm.circuit_count as u64);
        assert!(storm.peak_handshake_count <= storm.circuit_count as u64);
    }
    Ok(())
}

/// A paused relay stands for one whose handshake queue is full.
#[test]
fn a_client_waits_for_its_first_dial_after_all_relays_have_restarted() -> TestResult {
    for (region_count, max_dial_count) in [(1, 1), (3, 3)] {
        let layout = Layout { region_count, region_size: 4, site_region: 0, ..THREE_REGIONS };
        let (topology, regions) = layout.create_topology(20);
        let (clients, relays) = (topology.select_hosts(Role::Client), regions.concat());
        let (mut simulation, _) = start_simulation(topology, get_seeds(1).start)?;
        simulation.expectation = Expectation::Safety;
        clients.iter().for_each(|&it| _ = simulation.add_stream(StreamPlan::keystrokes(it, 0, seconds(1), 15)));
        simulation.run_for(seconds(8))?;
        relays.iter().try_for_each(|&relay| simulation.inject_fault(Fault::Crash(relay)))?;
        simulation.run_for(millis(400))?;
        let faults = relays.iter().flat_map(|&relay| [Fault::Recover(relay), Fault::Pause(relay)]);
        faults.into_iter().try_for_each(|fault| simulation.inject_fault(fault))?;
        let first_counts: Vec<_> = clients.iter().map(|&it| simulation.count_dials(it)).collect();
        simulation.run_for(seconds(2))?;
        let counts: Vec<_> =
            clients.iter().zip(first_counts).map(|(&it, first)| simulation.count_dials(it) - first).collect();
        assert!(counts.iter().all(|&count| count <= max_dial_count), "{region_count} regions: {counts:?}");
        relays.iter().try_for_each(|&relay| simulation.inject_fault(Fault::Recover(relay)))?;
        simulation.run_until_closed(seconds(20))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()));
    }
    Ok(())
}

#[test]
fn parked_sessions_build_and_query_nothing_until_their_site_returns() -> TestResult {
    for (seed, layout) in get_seeds(4).zip([THREE_REGIONS, EIGHT_REGIONS].into_iter().cycle()) {
        let (topology, regions) = layout.create_topology(10);
        let (clients, connector) = (topology.select_hosts(Role::Client), topology.select_hosts(Role::Connector)[0]);
        let (mut simulation, _) = start_simulation(topology, seed)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 10_000);
        for (index, &client) in clients.iter().flat_map(|client| [client; 3]).enumerate() {
            let plan = StreamPlan::keystrokes(client, 0, seconds(if index % 3 == 0 { 1 } else { 1000 }), 1000);
            simulation.add_stream(StreamPlan { isolation_key: index as u64, ..plan });
        }
        simulation.run_for(seconds(10))?;
        let count_handshakes = |simulation: &Simulation| -> u64 {
            let workers = regions.iter().flatten().flat_map(|&relay| simulation.get_relay_workers(relay));
            workers.map(|worker| worker.collect_statistics().created_circuit_count).sum()
        };
        let first_count = count_handshakes(&simulation);
        simulation.inject_fault(Fault::Cut(connector, Direction::Both))?;
        simulation.run_for(seconds(10))?;
        let parked_count = count_handshakes(&simulation);
        simulation.run_for(seconds(90) + millis(seed * 379 % 3000))?;
        let hop_counts = (parked_count - first_count, count_handshakes(&simulation) - parked_count);
        let get_answer_age =
            |&it: &HostId| simulation.get_client(it).unwrap().create_snapshot(simulation.now()).directory_age;
        let answer_age = clients.iter().map(get_answer_age).min().unwrap();
        simulation.inject_fault(Fault::Recover(connector))?;
        let recovered_at = simulation.now();
        let is_interrupted = |simulation: &Simulation| {
            let mut ends = simulation.streams().iter().flat_map(|stream| stream.ends());
            ends.any(|end| count_reports(end, ReportKind::Resumed) < count_reports(end, ReportKind::Interrupted))
        };
        while is_interrupted(&simulation) && simulation.now() - recovered_at < MAX_DELAY {
            simulation.run_for(millis(10))?;
        }
        let delay = simulation.now() - recovered_at;
        println!("seed {seed}: {hop_counts:?} hops, no query for {answer_age:.1?}, resumed in {delay:.2?}");
        assert!(hop_counts.1 == 0 && answer_age > seconds(90) && delay < seconds(5), "seed {seed}");
    }
    Ok(())
}

/// Asserts that both ends of a long idle stream report `inject_faults` within 5 s, and resume if it returns true.
fn assert_idle_report(
    layouts: &[Layout],
    inject_faults: impl Fn(&mut Trial, HostId) -> Result<bool, Failure>,
) -> TestResult {
    for &layout in layouts {
        let (mut max_delays, mut byte_counts) = ([Duration::ZERO; 2], Vec::new());
        for seed in get_seeds(3) {
            let (topology, regions) = layout.create_topology(1);
            let (mut simulation, client) = start_simulation(topology, seed)?;
            (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 10_000);
            let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(3600), 2));
            simulation.run_for(seconds(45))?;
            let count_bytes = |it: &Simulation| it.get_byte_counts(client).0 + it.get_byte_counts(client).1;
            let first_byte_count = count_bytes(&simulation);
            simulation.run_for(seconds(25))?;
            byte_counts.push(count_bytes(&simulation) - first_byte_count);
            simulation.run_for(millis(seed * 3779 % 25_000))?;
            let entry = simulation.get_path(handle).unwrap()[0];
            let mut trial = Trial { simulation, client, regions, seed };
            let has_path = inject_faults(&mut trial, entry)?;
            let (failed_at, mut simulation) = (trial.simulation.now(), trial.simulation);
            simulation.run_for(seconds(6))?;
            let kinds = [ReportKind::Interrupted, ReportKind::Resumed].into_iter().take(1 + usize::from(has_path));
            for (kind, max_delay) in kinds.zip(&mut max_delays) {
                for end in simulation.get_stream(handle).ends() {
                    let time = end.select_reports(kind).map(|(time, _)| *time).find(|&time| time >= failed_at);
                    let delay = time.map_or(MAX_DELAY, |time| time - failed_at);
                    assert!(delay <= seconds(5), "{layout:?}, seed {seed}: {kind:?} at {:?} after {delay:?}", end.host);
                    *max_delay = delay.max(*max_delay);
                }
            }
        }
        byte_counts.sort_unstable();
        let byte_count = byte_counts[byte_counts.len() / 2];
        println!("{layout:?}: {byte_count} bytes in 25 s, reported and resumed within {max_delays:.2?}");
        // Heartbeats at 1 s would take 5,500 bytes.
        assert!(byte_count < 4500, "{layout:?}: {byte_counts:?}");
    }
    Ok(())
}

#[test]
fn a_quiet_stream_is_reported_when_its_entry_hangs() -> TestResult {
    assert_idle_report(&[SHIP, THREE_REGIONS], |trial, entry| trial.fail_relays(&[entry], Fault::Pause).map(|()| true))
}

#[test]
fn a_quiet_stream_is_reported_when_its_region_hangs() -> TestResult {
    assert_idle_report(&[SHIP, THREE_REGIONS, EIGHT_REGIONS], |trial, _| {
        trial.fail_region(0, Fault::Pause).map(|()| trial.regions.len() > 1)
    })
}

#[test]
fn a_quiet_stream_is_reported_when_its_region_hangs_with_its_site() -> TestResult {
    assert_idle_report(&[Layout { site_region: 0, ..THREE_REGIONS }], |trial, _| {
        trial.fail_region(0, Fault::Pause)?;
        trial.fail_relays(&trial.simulation.topology().select_hosts(Role::Connector), |it| {
            Fault::Cut(it, Direction::Both)
        })?;
        Ok(false)
    })
}

#[test]
fn a_quiet_stream_is_reported_when_its_region_hangs_after_the_entry_of_its_last_standby() -> TestResult {
    assert_idle_report(&[THREE_REGIONS], |trial, _| {
        let far_entries: Vec<_> =
            trial.list_entries().into_iter().filter(|it| !trial.regions[0].contains(it)).collect();
        trial.fail_relays(&far_entries, Fault::Pause)?;
        trial.simulation.run_for(seconds(5))?;
        trial.fail_region(0, Fault::Pause).map(|()| true)
    })
}

#[test]
fn a_quiet_stream_is_reported_when_its_client_is_cut_off() -> TestResult {
    assert_idle_report(&[SHIP, THREE_REGIONS], |trial, _| {
        trial.simulation.inject_fault(Fault::Cut(trial.client, Direction::Both)).map(|()| false)
    })
}

#[test]
fn a_quiet_stream_is_reported_when_only_its_entry_link_is_cut() -> TestResult {
    assert_idle_report(&[THREE_REGIONS], |trial, entry| {
        trial.simulation.inject_fault(Fault::CutPair(trial.client, entry))?;
        trial.simulation.inject_fault(Fault::CutPair(entry, trial.client)).map(|()| true)
    })
}

#[test]
fn a_quiet_stream_is_reported_when_all_relays_are_cut_off() -> TestResult {
    assert_idle_report(&[THREE_REGIONS], |trial, _| {
        trial.fail_relays(&trial.regions.concat(), |relay| Fault::Cut(relay, Direction::Both)).map(|()| false)
    })
}

/// The two relays that remain are entry relays of the client in some seeds, and must be dialed in the others.
#[test]
fn a_quiet_stream_is_reset_within_5_seconds_when_two_relays_remain() -> TestResult {
    let layout = Layout { region_size: 3, access_rtt_ms: 80, ..THREE_REGIONS };
    let mut delays = Vec::new();
    for seed in get_seeds(6) {
        let (topology, regions) = layout.create_topology(1);
        let (mut simulation, client) = start_simulation(topology, seed)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 10_000);
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(3600), 2));
        simulation.run_for(seconds(40) + millis(seed * 379 % 2500))?;
        let mut relays = regions.concat();
        relays.rotate_left(seed as usize % 9);
        relays[2..].iter().try_for_each(|&relay| simulation.inject_fault(Fault::Cut(relay, Direction::Both)))?;
        let failed_at = simulation.now();
        simulation.run_for(seconds(10))?;
        let end = simulation.get_stream(handle).client.as_ref().unwrap();
        delays.push(end.closed_at.map_or(MAX_DELAY, |time| time - failed_at));
    }
    println!("{delays:.2?}");
    assert!(delays.iter().all(|&delay| delay <= seconds(5)), "{delays:.2?}");
    Ok(())
}
