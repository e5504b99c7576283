//! A crowd asks for more packets than the relays' hosts carry. See `journal/bugs/packet-collapse.md`.

use std::time::Duration;

use weir_sim::{AccessLink, Expectation, Failure, LinkConfig, LinkLocation, Simulation, StreamPlan, Topology};

use crate::support::*;

const CLIENT_COUNT: usize = 60;
const SEED_COUNT: u64 = 3;

/// The sums and maxima of all seeds.
#[derive(Debug, Default)]
struct Figures {
    circuit_count: usize,
    built_circuit_count: usize,
    interruption_count: usize,
    slowest_keystroke: Duration,
}

fn count_created_circuits(simulation: &Simulation) -> usize {
    sum_over_relays(simulation, |relay| relay.collect_statistics().created_circuit_count as usize)
}

/// Each port carries about 700 packets a second. For 30 s the clients request 25 replies of 60 kB a second.
fn run_crowd(seed: u64, figures: &mut Figures) -> Result<(), Failure> {
    let mut topology = Topology::default();
    let relays: Vec<_> = (0..8).map(|index| topology.add_relay(index % 2)).collect();
    (0..2).for_each(|region| _ = topology.add_connector(region, region));
    let clients: Vec<_> =
        (0..CLIENT_COUNT).map(|index| topology.add_client(index % 2, AccessLink::BROADBAND)).collect();
    let (mut simulation, _) = start_simulation(topology, seed)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
    let create_probe = |index: usize| StreamPlan::keystrokes(clients[index], index / 2 % 2, millis(200), 1 << 30);
    let probes: Vec<_> = (0..CLIENT_COUNT / 2).map(|index| simulation.add_stream(create_probe(index))).collect();
    for (&client, site) in clients.iter().flat_map(|client| [(client, 0), (client, 1)]) {
        simulation.add_stream(StreamPlan::keystrokes(client, site, seconds(3600), 2));
    }
    simulation.run_for(seconds(10))?;
    let config: LinkConfig = "rate=12 overhead=2000 queue_packets=20000".parse().unwrap();
    for location in relays.iter().flat_map(|&it| [LinkLocation::Uplink(it), LinkLocation::Downlink(it)]) {
        simulation.set_link_config(location, config);
    }
    let earlier_count = count_created_circuits(&simulation);
    figures.circuit_count += sum_over_relays(&simulation, |relay| relay.circuit_count());
    for index in 0..750 {
        simulation.add_stream(StreamPlan::download(clients[index * 7 % CLIENT_COUNT], index / 60 % 2, 60_000));
        simulation.run_for(millis(40))?;
    }
    simulation.run_for(seconds(40))?;
    figures.built_circuit_count += count_created_circuits(&simulation) - earlier_count;
    figures.interruption_count += count_interruptions(&simulation);
    for stream in probes.into_iter().map(|probe| simulation.get_stream(probe)) {
        assert!(!stream.is_closed(), "seed {seed}");
        // A keystroke that has no echo yet counts with its age.
        let missing_count = 400_u64.saturating_sub(stream.latency_micros.len()) as u32;
        let slowest = Duration::from_micros(stream.latency_micros.max()).max(millis(200) * missing_count);
        figures.slowest_keystroke = figures.slowest_keystroke.max(slowest);
    }
    Ok(())
}

#[test]
fn the_response_to_full_hosts_adds_little_load_and_strands_no_keystrokes() -> TestResult {
    let mut figures = Figures::default();
    (1..=SEED_COUNT).try_for_each(|seed| run_crowd(seed, &mut figures))?;
    println!("{figures:?}");
    // Four sets of seeds gave 1.4 to 1.6 builds per circuit, and 2.3 to 2.5 without the relays' marks.
    assert!(100 * figures.built_circuit_count <= 195 * figures.circuit_count, "{figures:?}");
    // They gave up to 25 s, and at least 58 s with keystrokes on a paced lane.
    assert!(figures.slowest_keystroke <= seconds(45), "{figures:?}");
    // The open bug: there should be none. They gave up to 3,315 without the marks.
    assert!(figures.interruption_count <= 3500, "{figures:?}");
    Ok(())
}

#[test]
fn a_longer_route_between_all_relays_is_no_overload() -> TestResult {
    for (seed, download_count) in [(1, 0), (2, 24)] {
        let mut topology = Topology::default();
        let relays: Vec<_> = (0..6).map(|region| topology.add_relay(region)).collect();
        let connector = topology.add_connector(0, 0);
        let clients: Vec<_> = (0..6).map(|region| topology.add_client(region, AccessLink::BROADBAND)).collect();
        let (mut simulation, _) = start_simulation(topology, seed)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        clients.iter().for_each(|&it| _ = simulation.add_stream(StreamPlan::keystrokes(it, 0, millis(200), 1 << 30)));
        simulation.run_for(seconds(10))?;
        for &relay in &relays {
            for &peer in relays.iter().chain([&connector]).filter(|&&peer| peer != relay) {
                simulation
                    .set_link_config(LinkLocation::Pair(relay, peer), LinkConfig::default().with_delay(millis(100)));
            }
        }
        for &client in clients.iter().cycle().take(download_count) {
            simulation.add_stream(StreamPlan::download(client, 0, 2 << 20));
        }
        simulation.run_for(seconds(20))?;
        let first_index = simulation.streams().len();
        for &client in clients.iter().cycle().take(1500) {
            simulation.add_stream(StreamPlan::download(client, 0, 100));
            simulation.run_for(millis(4))?;
        }
        simulation.run_for(seconds(10))?;
        let failed_count = simulation.streams()[first_index..].iter().filter(|it| !it.is_complete()).count();
        assert_eq!(failed_count, 0, "seed {seed}");
    }
    Ok(())
}
