//! Promise 4 among identities: more circuits, streams or small writes gain a client nothing.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

use weir_directory::Role;
use weir_proto::{
    link::credit::CELL_COST,
    relay::Relay,
    wire::{CELL_SIZE, Frame, Item, read_item},
};
use weir_sim::{AccessLink, Expectation, Failure, Fault, HostId, Simulation, Source, StreamPlan, Topology};

use crate::{
    credit::{count_memory_failures, count_read_bytes},
    support::*,
};

const BOTTLENECK_BITS_PER_SECOND: u64 = 20_000_000;
const ORDINARY_COUNT: usize = 3;

#[derive(Debug, Clone, Copy)]
enum Greed {
    /// The control: one more client like the others.
    OneDownload,
    ManyCircuits,
    TinyWrites,
    /// Each stream is slow enough to look interactive.
    SlowStreams,
}

fn add_greedy_streams(simulation: &mut Simulation, client: HostId, greed: Greed) {
    let create_source = |size, interval| Source::Periodic { size, interval, count: 1 << 30 };
    let (stream_count, circuit_count, plan) = match greed {
        Greed::OneDownload => (1, 1, StreamPlan::download(client, 0, 1 << 40)),
        Greed::ManyCircuits => (40, 40, StreamPlan::download(client, 0, 1 << 40)),
        Greed::TinyWrites => (100, 100, StreamPlan::new(client, 0, create_source(1, millis(5)), Source::Echo)),
        Greed::SlowStreams => (400, 40, StreamPlan::new(client, 0, Source::Bytes(0), create_source(500, millis(40)))),
    };
    for index in 0..stream_count {
        let start_delay = Duration::from_micros(1237) * index;
        simulation.add_stream(StreamPlan {
            isolation_key: (index % circuit_count).into(),
            start_delay,
            ..plan.clone()
        });
    }
}

struct Service {
    lowest_bytes_per_second: u64,
    keystroke_p99: Duration,
    /// The cells of the busiest relay.
    forwarded_bytes_per_second: u64,
}

fn count_forwarded_bytes(simulation: &Simulation) -> u64 {
    let relays = simulation.topology().select_hosts(Role::Relay).into_iter();
    let counts = relays.flat_map(|it| simulation.get_relay_workers(it)).map(|it| it.collect_statistics());
    counts.map(|it| it.forwarded_cell_count).max().unwrap() * CELL_SIZE as u64
}

/// Returns what a typist and the clients with one download get beside `greedy_count` greedy ones.
fn measure_service(mut topology: Topology, greed: Greed, greedy_count: usize) -> Result<Service, Failure> {
    const SECONDS: u64 = 3;
    let mut add_clients =
        |count| (0..count).map(|_| topology.add_client(0, AccessLink::new(200_000_000, millis(10)))).collect();
    let (ordinary_clients, greedy_clients): (Vec<_>, Vec<_>) = (add_clients(ORDINARY_COUNT), add_clients(greedy_count));
    let (mut simulation, typist) = start_simulation(topology, 1)?;
    simulation.steps_per_conservation_check = 100;
    let add_download = |&client| simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
    let downloads: Vec<_> = ordinary_clients.iter().map(add_download).collect();
    greedy_clients.into_iter().for_each(|client| add_greedy_streams(&mut simulation, client, greed));
    simulation.run_for(seconds(3))?;
    let keystrokes = simulation.add_stream(StreamPlan::keystrokes(typist, 0, millis(53), 1 << 30));
    let read_counts = |it: &Simulation| downloads.iter().map(|&handle| count_read_bytes(it, &[handle])).collect();
    let (start_counts, start_forwarded): (Vec<_>, _) = (read_counts(&simulation), count_forwarded_bytes(&simulation));
    simulation.run_for(seconds(SECONDS))?;
    let end_counts: Vec<_> = read_counts(&simulation);
    assert_eq!(count_interruptions(&simulation), 0);
    Ok(Service {
        lowest_bytes_per_second: end_counts.iter().zip(start_counts).map(|(end, start)| end - start).min().unwrap()
            / SECONDS,
        keystroke_p99: Duration::from_micros(simulation.get_stream(keystrokes).latency_micros.value_at_quantile(0.99)),
        forwarded_bytes_per_second: (count_forwarded_bytes(&simulation) - start_forwarded) / SECONDS,
    })
}

fn assert_greed_gains_nothing(topology: Topology) -> TestResult {
    let control = measure_service(topology.clone(), Greed::OneDownload, 1)?;
    assert!(control.lowest_bytes_per_second * 8 * (ORDINARY_COUNT as u64 + 1) > BOTTLENECK_BITS_PER_SECOND * 8 / 10);
    for greed in [Greed::ManyCircuits, Greed::TinyWrites, Greed::SlowStreams] {
        let Service { lowest_bytes_per_second, keystroke_p99, .. } = measure_service(topology.clone(), greed, 1)?;
        let share = lowest_bytes_per_second as f64 / control.lowest_bytes_per_second as f64;
        println!("{greed:?}: share {share:.2}, p99 {keystroke_p99:?} against {:?}", control.keystroke_p99);
        assert!(share >= 0.9 && keystroke_p99 <= control.keystroke_p99 + millis(10), "{greed:?}");
    }
    Ok(())
}

fn create_limited_topology() -> Topology {
    let mut topology = create_topology(3);
    topology.relay_config.bandwidth_limit = Some(BOTTLENECK_BITS_PER_SECOND / 8);
    topology
}

#[test]
fn a_greedy_client_gets_one_share_of_a_bandwidth_limit() -> TestResult {
    assert_greed_gains_nothing(create_limited_topology())
}

#[test]
fn a_greedy_client_gets_one_share_of_a_link() -> TestResult {
    let mut topology = create_topology(3);
    topology.connector_config.relay_count = 1;
    let connector = topology.select_hosts(Role::Connector)[0];
    topology.set_access_link(connector, AccessLink::new(BOTTLENECK_BITS_PER_SECOND, millis(20)));
    assert_greed_gains_nothing(topology)
}

#[test]
fn links_that_cannot_send_take_nothing_from_a_bandwidth_limit() -> TestResult {
    let mut topology = create_limited_topology();
    let paused_clients: Vec<_> = (0..20).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let (mut simulation, client) = start_simulation(topology, 1)?;
    simulation.expectation = Expectation::Safety;
    let handle = simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
    for &client in &paused_clients {
        simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
    }
    simulation.run_for(seconds(3))?;
    paused_clients.iter().try_for_each(|&client| simulation.inject_fault(Fault::Pause(client)))?;
    simulation.run_for(seconds(10))?;
    let start_bytes = simulation.get_stream(handle).count_read_bytes();
    simulation.run_for(seconds(5))?;
    let goodput = (simulation.get_stream(handle).count_read_bytes() - start_bytes) * 8 / 5;
    assert!(sum_over_relays(&simulation, Relay::queued_cell_count) * CELL_COST > 1 << 20, "nothing is stalled");
    assert!(goodput > BOTTLENECK_BITS_PER_SECOND * 85 / 100, "{goodput} bit/s");
    Ok(())
}

/// Their allowances together exceed the limit.
#[test]
fn the_interactive_cells_of_many_clients_neither_exceed_a_bandwidth_limit_nor_stop_transfers() -> TestResult {
    const LIMIT: u64 = 500_000;
    const GREEDY_COUNT: usize = 4;
    let mut topology = create_topology(3);
    topology.relay_config.bandwidth_limit = Some(LIMIT);
    let service = measure_service(topology, Greed::TinyWrites, GREEDY_COUNT)?;
    let (forwarded, lowest) = (service.forwarded_bytes_per_second, service.lowest_bytes_per_second);
    assert!(forwarded <= LIMIT * 105 / 100, "{forwarded}");
    assert!(lowest >= LIMIT / (ORDINARY_COUNT + GREEDY_COUNT + 1) as u64 * 3 / 4, "{lowest}");
    Ok(())
}

#[test]
fn a_client_beyond_its_allowance_is_not_slowed_on_an_idle_network() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    simulation.steps_per_conservation_check = 100;
    let add_keystrokes = |index| {
        let (plan, start_delay) =
            (StreamPlan::keystrokes(client, 0, millis(10), 500), Duration::from_micros(499) * index);
        simulation.add_stream(StreamPlan { start_delay, ..plan })
    };
    let handles: Vec<_> = (0..20).map(add_keystrokes).collect();
    simulation.run_until_closed(seconds(6))?;
    let get_p90 = |handle| simulation.get_stream(handle).latency_micros.value_at_quantile(0.9);
    let p90_micros = handles.into_iter().map(get_p90).max().unwrap();
    // The path's RTT is 18 ms.
    assert!(p90_micros < 23_000, "{p90_micros}");
    Ok(())
}

/// The downloads have earned large windows when their client stops, runs for 0.3 s in every 1.8 s, or goes on reading.
#[test]
fn a_client_that_stalls_or_trickles_holds_only_its_share_of_a_small_relay() -> TestResult {
    const LIMIT: usize = 8 << 20;
    for run_time in [millis(0), millis(300), millis(1800)] {
        let mut topology = create_topology(3);
        (topology.relay_config.total_buffer_limit, topology.intra_region_rtt) = (LIMIT, millis(40));
        let victim = topology.add_client(0, AccessLink::new(10_000_000, millis(0)));
        let (mut simulation, greedy_client) = start_simulation(topology, 1)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 100);
        let download = [simulation.add_stream(StreamPlan::download(victim, 0, 1 << 40))];
        let measure_period = |simulation: &mut Simulation| {
            let start_bytes = count_read_bytes(simulation, &download);
            simulation.run_for(millis(1800)).map(|()| count_read_bytes(simulation, &download) - start_bytes)
        };
        simulation.run_for(seconds(4))?;
        let bytes_alone = measure_period(&mut simulation)?;
        for isolation_key in 0..128 {
            simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::download(greedy_client, 0, 1 << 40) });
        }
        simulation.run_for(seconds(3))?;
        for _ in 0..4 {
            if run_time < millis(1800) {
                simulation.inject_fault(Fault::Pause(greedy_client))?;
            }
            if !run_time.is_zero() {
                simulation.schedule_fault(millis(1800) - run_time, Fault::Recover(greedy_client));
            }
            let share = measure_period(&mut simulation)? as f64 / bytes_alone as f64;
            let queued_bytes = sum_over_relays(&simulation, Relay::queued_cell_count) * CELL_COST / 3;
            assert!(share >= 0.9 && queued_bytes < LIMIT / 4, "{run_time:?}: {share}, {queued_bytes} bytes");
        }
        assert_eq!(count_memory_failures(&simulation), [0, 0]);
    }
    Ok(())
}

#[test]
fn one_client_cannot_fill_a_relay_with_circuits() -> TestResult {
    let mut topology = create_topology(3);
    topology.relay_config.total_buffer_limit = 1 << 20;
    let other_client = topology.add_client(0, AccessLink::BROADBAND);
    let (mut simulation, greedy_client) = start_simulation(topology, 1)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 100);
    for isolation_key in 0..800 {
        let plan = StreamPlan::keystrokes(greedy_client, 0, seconds(100), 2);
        simulation.add_stream(StreamPlan { isolation_key, ..plan });
    }
    simulation.run_for(seconds(2))?;
    assert!(count_memory_failures(&simulation)[0] > 0);
    let add_download = |isolation_key| {
        simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::download(other_client, 0, 1000) })
    };
    let handles: Vec<_> = (0..10).map(add_download).collect();
    simulation.run_for(seconds(1))?;
    assert!(handles.into_iter().all(|handle| simulation.get_stream(handle).is_complete()));
    Ok(())
}

/// Together they hold most of the pool, each within its share.
#[test]
fn many_paused_clients_give_up_their_queues_and_keep_their_streams() -> TestResult {
    for rtt in [millis(0), millis(700)] {
        let mut topology = create_topology(3);
        (topology.relay_config.total_buffer_limit, topology.intra_region_rtt) = (4 << 20, millis(40));
        let victim = topology.add_client(0, AccessLink::new(4_000_000, millis(0)));
        let clients: Vec<_> = (0..24).map(|_| topology.add_client(0, AccessLink::new(1_000_000, rtt))).collect();
        let (mut simulation, _) = start_simulation(topology, 1)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        let download = [simulation.add_stream(StreamPlan::download(victim, 0, 1 << 40))];
        let mut handles = Vec::new();
        for &client in &clients {
            let plans =
                (0..8).map(|isolation_key| StreamPlan { isolation_key, ..StreamPlan::download(client, 0, 300_000) });
            handles.extend(plans.map(|plan| simulation.add_stream(plan)));
            simulation.schedule_fault(seconds(9), Fault::Pause(client));
            simulation.schedule_fault(seconds(21), Fault::Recover(client));
        }
        simulation.run_for(seconds(18))?;
        let start_bytes = count_read_bytes(&simulation, &download);
        simulation.run_for(seconds(2))?;
        let bits_per_second = (count_read_bytes(&simulation, &download) - start_bytes) * 4;
        let count_released = |relay: &Relay| {
            relay.collect_statistics().destroyed_circuit_counts.get("client_link_silent").map_or(0, |&it| it as usize)
        };
        assert!(sum_over_relays(&simulation, count_released) > 0 && bits_per_second > 3_400_000, "{bits_per_second}");
        run_until(&mut simulation, seconds(60), |it| handles.iter().all(|&handle| it.get_stream(handle).is_closed()))?;
        assert!(handles.iter().all(|&handle| simulation.get_stream(handle).is_complete()), "rtt = {rtt:?}");
    }
    Ok(())
}

#[test]
fn relays_cannot_link_a_client_across_restarts() -> TestResult {
    let mut topology = create_topology(3);
    let other_client = topology.add_client(0, AccessLink::BROADBAND);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let accounts = Rc::new(RefCell::new(BTreeSet::new()));
    let output = accounts.clone();
    simulation.interceptor = Some(Box::new(move |_, mut record| {
        let mut rest = record.as_mut_slice();
        while let Ok(item) = read_item(&mut rest) {
            if let Item::Frame(Frame::Create { account, .. }) = item {
                output.borrow_mut().insert(account.0);
            }
        }
        vec![record]
    }));
    for host in [client, client, other_client] {
        simulation.add_stream(StreamPlan::download(host, 0, 1));
        simulation.run_until_closed(seconds(5))?;
        [Fault::Crash(host), Fault::Recover(host)].into_iter().try_for_each(|it| simulation.inject_fault(it))?;
    }
    // The first client's third process has built a circuit to end the sessions of its second.
    assert_eq!(accounts.borrow().len(), 4);
    Ok(())
}

/// Returns the lowest payload rate of an ordinary client, in percent of an equal share of a connector's port, beside a
/// greedy one whose circuits use all six links. Headers take 14% of the port.
fn measure_port_share(bits_per_second: u64, greed: Greed, seed: u64) -> Result<u64, Failure> {
    let mut topology = create_topology(9);
    topology.set_access_link(topology.select_hosts(Role::Connector)[0], AccessLink::new(bits_per_second, millis(20)));
    let clients = [(); ORDINARY_COUNT].map(|()| topology.add_client(0, AccessLink::BROADBAND));
    let (mut simulation, greedy_client) = start_simulation(topology, seed)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
    let downloads = clients.map(|client| simulation.add_stream(StreamPlan::download(client, 0, 1 << 40)));
    add_greedy_streams(&mut simulation, greedy_client, greed);
    simulation.run_for(seconds(10))?;
    let start_counts = downloads.map(|it| count_read_bytes(&simulation, &[it]));
    simulation.run_for(seconds(10))?;
    let counts = downloads.iter().zip(start_counts).map(|(&it, start)| count_read_bytes(&simulation, &[it]) - start);
    Ok(counts.min().unwrap() * 8 * 10 * (ORDINARY_COUNT as u64 + 1) / bits_per_second)
}

#[test]
fn a_client_on_all_of_a_connectors_links_does_not_get_a_share_for_each() -> TestResult {
    assert_three_quarters_of_a_share(50_000_000, Greed::ManyCircuits, 3)
}

fn assert_three_quarters_of_a_share(bits_per_second: u64, greed: Greed, seed_count: u64) -> TestResult {
    for seed in 1..=seed_count {
        let percent = measure_port_share(bits_per_second, greed, seed)?;
        assert!(percent >= 86 * 3 / 4, "an ordinary client got only {percent}% with seed {seed}");
    }
    Ok(())
}

#[test]
fn many_circuits_gain_nothing_on_a_slow_port() -> TestResult {
    assert_three_quarters_of_a_share(10_000_000, Greed::ManyCircuits, 10)
}

#[test]
fn slow_streams_on_many_circuits_gain_nothing_on_a_slow_port() -> TestResult {
    assert_three_quarters_of_a_share(10_000_000, Greed::SlowStreams, 10)
}
