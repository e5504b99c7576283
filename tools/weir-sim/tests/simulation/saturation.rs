//! What nodes do while a CPU is full. The simulator has no CPU model, so a host only reports the load that a test sets.

use std::{cell::RefCell, rc::Rc, time::Duration};

use weir_directory::Role;
use weir_proto::wire::{CELL_SIZE, CpuLoad, Item, Lane, Outcome, Reason, RunHeader, read_item};
use weir_sim::{
    AccessLink, Degradation, DrawnLink, Expectation, Failure, Fault, HostId, LoadTrial, Simulation, StreamHandle,
    StreamPlan,
};

use crate::{credit::count_read_bytes, support::*};

const TURN_SIZE: u64 = 128 << 10;

/// The sender, the receiver, the header and the cell count of each run.
type Runs = Rc<RefCell<Vec<(HostId, HostId, RunHeader, usize)>>>;

fn record_runs(simulation: &mut Simulation) -> Runs {
    let runs = Runs::default();
    let output = runs.clone();
    simulation.interceptor = Some(Box::new(move |route, mut record| {
        let mut rest = record.as_mut_slice();
        while let Ok(item) = read_item(&mut rest) {
            if let Item::Run(header, cells) = item {
                output.borrow_mut().push((route.source, route.destination, header, cells.len()));
            }
        }
        vec![record]
    }));
    runs
}

#[test]
fn both_ends_learn_the_load_of_any_relay_of_their_circuit_and_its_end() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    let stream = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(50), 1 << 30));
    simulation.run_for(seconds(1))?;
    let [relays @ .., connector] = simulation.get_path(stream).unwrap();
    for (relay, load) in relays.into_iter().flat_map(|relay| CpuLoad::ALL.map(|load| (relay, load))).rev() {
        simulation.cpu_loads.insert(relay, load);
        simulation.run_for(seconds(2))?;
        let runs = record_runs(&mut simulation);
        simulation.run_for(millis(200))?;
        for end in [client, connector] {
            let loads: Vec<_> = runs.borrow().iter().filter(|run| run.1 == end).map(|run| run.2.load).collect();
            assert!(!loads.is_empty() && loads.iter().all(|&it| it == load), "{loads:?} with {load:?} at {relay:?}");
        }
    }
    Ok(())
}

/// Starts 100 uploads into a connector that reports `load` and has 200 Mbit/s. Also returns one of their clients.
fn start_uploads(load: CpuLoad, seed: u64) -> Result<(Simulation, Vec<StreamHandle>, HostId), Failure> {
    let mut topology = create_topology(3);
    let connector = topology.select_hosts(Role::Connector)[0];
    topology.set_access_link(connector, AccessLink::new(200_000_000, millis(1)));
    let clients: Vec<_> = (0..100).map(|_| topology.add_client(0, AccessLink::new(1_000_000_000, millis(1)))).collect();
    let (mut simulation, _) = start_simulation(topology, seed)?;
    simulation.steps_per_conservation_check = 1000;
    simulation.cpu_loads.insert(connector, load);
    let uploads: Vec<_> = clients.iter().map(|&it| simulation.add_stream(StreamPlan::upload(it, 0, 1 << 40))).collect();
    simulation.run_for(seconds(3))?;
    Ok((simulation, uploads, clients[0]))
}

/// Returns the bytes uploaded for each interactive cell that the connector sends, and the least and the mean per client.
fn measure_uploads(load: CpuLoad, seed: u64) -> Result<[u64; 3], Failure> {
    let (mut simulation, uploads, _) = start_uploads(load, seed)?;
    let read_counts = |it: &Simulation| uploads.iter().map(|&handle| count_read_bytes(it, &[handle])).collect();
    let (start_counts, runs): (Vec<_>, _) = (read_counts(&simulation), record_runs(&mut simulation));
    simulation.run_for(seconds(3))?;
    let counts: Vec<_> = read_counts(&simulation).iter().zip(start_counts).map(|(end, start)| end - start).collect();
    let (runs, connector) = (runs.borrow(), simulation.topology().select_hosts(Role::Connector)[0]);
    let ack_count = runs.iter().filter(|run| run.0 == connector && run.2.lane == Lane::Interactive).count() as u64;
    let get_last_relay = |index: usize| simulation.get_path(uploads[index]).unwrap()[2];
    for (first, second) in (0..counts.len()).flat_map(|first| (0..first).map(move |second| (first, second))) {
        let is_fair = counts[first].abs_diff(counts[second]) <= 2 * TURN_SIZE;
        assert!(is_fair || get_last_relay(first) != get_last_relay(second), "{counts:?}");
    }
    let total = counts.iter().sum::<u64>();
    assert_eq!(count_interruptions(&simulation), 0);
    Ok([total / ack_count, *counts.iter().min().unwrap(), total / counts.len() as u64])
}

#[test]
fn uploads_behind_a_saturated_cpu_need_fewer_acknowledgements_and_all_progress() -> TestResult {
    let [normal, saturated] = [measure_uploads(CpuLoad::Normal, 1)?, measure_uploads(CpuLoad::Saturated, 1)?];
    println!("bytes per acknowledgement, least and mean: {normal:?} and {saturated:?}");
    let [bytes_per_ack, least, mean] = saturated;
    assert!(bytes_per_ack > 2 * normal[0] && bytes_per_ack > 200 * CELL_SIZE as u64);
    assert!(mean > normal[2] * 9 / 10 && least > mean / 3);
    Ok(())
}

#[test]
fn uploads_share_a_connectors_port_whatever_their_last_relay() -> TestResult {
    let results: Vec<_> = (1..=8).map(|seed| measure_uploads(CpuLoad::Saturated, seed)).collect::<Result<_, _>>()?;
    println!("bytes per acknowledgement, least and mean: {results:?}");
    assert!(results.iter().all(|[_, least, mean]| *least > mean / 3));
    Ok(())
}

#[test]
fn every_upload_behind_congested_relays_progresses_in_each_cycle_of_turns() -> TestResult {
    let mut topology = create_topology(3);
    let link = AccessLink::new(50_000_000, millis(60));
    let clients: Vec<_> = (0..240).map(|_| topology.add_client(0, link)).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.steps_per_conservation_check = 10_000;
    let add_upload = |&client| simulation.add_stream(StreamPlan::upload(client, 0, 1 << 40));
    let uploads: Vec<_> = clients.iter().map(add_upload).collect();
    for relay in simulation.topology().select_hosts(Role::Relay) {
        simulation.cpu_loads.insert(relay, CpuLoad::Congested);
    }
    simulation.run_for(seconds(6))?;
    let read_counts = |it: &Simulation| Vec::from_iter(uploads.iter().map(|&handle| count_read_bytes(it, &[handle])));
    for _ in 0..4 {
        let start_counts = read_counts(&simulation);
        simulation.run_for(millis(2500))?;
        let stalled_count =
            read_counts(&simulation).iter().zip(start_counts).filter(|(end, start)| *end == start).count();
        assert_eq!(stalled_count, 0, "uploads without a byte in 2.5 s");
    }
    Ok(())
}

#[test]
fn a_busy_cpu_adds_little_to_the_queue_of_a_slow_link() -> TestResult {
    for link in ["rate=4 delay=30 queue=400", "rate=30 delay=15 queue=200", "rate=6 delay=10 queue=300 aggregation=5"] {
        let link = link.parse().expect("a valid link");
        let measure_delay = |cpu_percent| {
            let trial = LoadTrial::new(DrawnLink { downlink: link, uplink: link, is_upload: false }, 1);
            LoadTrial { cpu_percent, seconds: 20, ..trial }.run().map(|result| result.get_added_p99())
        };
        let [light, busy] = [measure_delay(0)?, measure_delay(60)?];
        assert!(busy < light * 3 / 2 + millis(5), "{busy:?} against {light:?} on {link}");
    }
    Ok(())
}

/// Pauses a relay that every circuit crosses, and returns the runs that the client then sends on other circuits than its
/// preferred one.
fn count_hedges(load: CpuLoad) -> Result<usize, Failure> {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    let stream = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(50), 1 << 30));
    simulation.run_for(seconds(5))?;
    let [entry, middle, ..] = simulation.get_path(stream).unwrap();
    simulation.cpu_loads.insert(middle, load);
    let runs = record_runs(&mut simulation);
    for _ in 0..20 {
        simulation.run_for(millis(100))?;
        simulation.inject_fault(Fault::Pause(middle))?;
        simulation.run_for(millis(300))?;
        simulation.inject_fault(Fault::Recover(middle))?;
    }
    Ok(runs.borrow().iter().filter(|run| run.0 == client && run.1 != entry).count())
}

#[test]
fn a_session_rarely_hedges_while_all_its_paths_are_overloaded() -> TestResult {
    let [normal, overloaded] = [count_hedges(CpuLoad::Normal)?, count_hedges(CpuLoad::Overloaded)?];
    assert!(3 * overloaded < normal, "{overloaded} runs against {normal}");
    Ok(())
}

#[test]
fn a_lasting_overload_defers_the_standby_of_a_session_in_use_for_10_seconds() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(9), 1)?;
    let connector = simulation.topology().select_hosts(Role::Connector)[0];
    simulation.cpu_loads.insert(connector, CpuLoad::Overloaded);
    let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(50), 1 << 20));
    simulation.run_for(seconds(3))?;
    simulation.inject_fault(Fault::Crash(simulation.get_path(handle).unwrap()[1]))?;
    simulation.run_for(seconds(9))?;
    assert_eq!(simulation.get_subflow_path(handle, 1), None);
    run_until(&mut simulation, seconds(5), |it| it.get_subflow_path(handle, 1).is_some())
}

fn has_disjoint_standby(simulation: &Simulation, handle: StreamHandle) -> bool {
    let paths = simulation.get_path(handle).zip(simulation.get_subflow_path(handle, 1));
    paths.is_some_and(|(preferred, standby)| standby[..3].iter().all(|relay| !preferred.contains(relay)))
}

#[test]
fn a_standby_that_shares_a_relay_is_replaced_during_a_lasting_overload() -> TestResult {
    for seed in 1..=8 {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(50), 1 << 20));
        simulation.run_for(seconds(3))?;
        let relay = simulation.get_path(handle).unwrap()[1];
        simulation.inject_fault(Fault::Crash(relay))?;
        simulation.run_for(seconds(5))?;
        assert!(simulation.get_subflow_path(handle, 1).is_some() && !has_disjoint_standby(&simulation, handle));
        simulation.cpu_loads.insert(simulation.topology().select_hosts(Role::Connector)[0], CpuLoad::Overloaded);
        simulation.inject_fault(Fault::Recover(relay))?;
        run_until(&mut simulation, seconds(120), |it| has_disjoint_standby(it, handle))?;
    }
    Ok(())
}

#[test]
fn a_lasting_overload_allows_a_standby_and_no_shorter_path() -> TestResult {
    for seed in 1..=8 {
        let (mut simulation, client) = start_simulation(create_topology(7), seed)?;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(50), 1 << 20));
        simulation.run_for(seconds(3))?;
        simulation.cpu_loads.insert(simulation.topology().select_hosts(Role::Connector)[0], CpuLoad::Overloaded);
        let standby = simulation.get_subflow_path(handle, 1).unwrap();
        simulation.inject_fault(Fault::Degrade(standby[2], Degradation::Delay(millis(60))))?;
        simulation.inject_fault(Fault::Crash(simulation.get_path(handle).unwrap()[1]))?;
        simulation.run_for(seconds(15))?;
        assert!(has_disjoint_standby(&simulation, handle), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_short_request_does_not_wait_for_its_clients_long_turn() -> TestResult {
    let (mut simulation, _, client) = start_uploads(CpuLoad::Saturated, 1)?;
    for _ in 0..5 {
        let request = simulation.add_stream(StreamPlan::upload(client, 0, 40_000));
        run_until(&mut simulation, millis(100), |it| count_read_bytes(it, &[request]) == 40_000)?;
        simulation.run_for(millis(230))?;
    }
    Ok(())
}

/// Adds a request of `client` every `interval`, for `duration`.
fn add_requests(
    simulation: &mut Simulation,
    client: HostId,
    interval: Duration,
    duration: Duration,
) -> Vec<StreamHandle> {
    let delays = (0..).map(|index| interval * index).take_while(|&delay| delay < duration);
    delays
        .map(|start_delay| simulation.add_stream(StreamPlan { start_delay, ..StreamPlan::upload(client, 0, 1) }))
        .collect()
}

fn count_completed_streams(simulation: &Simulation, handles: &[StreamHandle]) -> usize {
    handles.iter().filter(|&&handle| simulation.get_stream(handle).is_complete()).count()
}

#[test]
fn a_saturated_path_refuses_no_stream() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    simulation.steps_per_conservation_check = 1000;
    simulation.cpu_loads.insert(simulation.topology().select_hosts(Role::Relay)[0], CpuLoad::Saturated);
    let requests = add_requests(&mut simulation, client, millis(4), seconds(8));
    simulation.run_for(seconds(9))?;
    assert_eq!(count_completed_streams(&simulation, &requests), 2000);
    Ok(())
}

/// Ten clients open 50 streams a second each, and ten others one. An overload that no throttle ends admits 100.
#[test]
fn an_overload_refuses_only_its_cause_within_2_seconds_and_ends_within_3() -> TestResult {
    for (role, connector_count) in [(Role::Relay, 1), (Role::Relay, 2), (Role::Connector, 1)] {
        let mut topology = create_topology(3);
        (1..connector_count).for_each(|_| _ = topology.add_connector(0, 0));
        let clients: Vec<_> = (0..20).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
        let (mut simulation, _) = start_simulation(topology, 1)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        let (host, (light_clients, heavy_clients)) =
            (simulation.topology().select_hosts(role)[0], clients.split_at(10));
        let add_group = |simulation: &mut Simulation, clients: &[HostId], interval, duration| -> Vec<_> {
            clients.iter().flat_map(|&client| add_requests(simulation, client, interval, duration)).collect()
        };
        let light = add_group(&mut simulation, light_clients, seconds(1), seconds(14));
        simulation.run_for(seconds(2))?;
        simulation.cpu_loads.insert(host, CpuLoad::Overloaded);
        let heavy = add_group(&mut simulation, heavy_clients, millis(20), seconds(10));
        simulation.run_for(seconds(10))?;
        simulation.cpu_loads.insert(host, CpuLoad::Normal);
        simulation.run_for(seconds(3))?;
        simulation.run_until_closed(Duration::ZERO)?;
        let later = add_group(&mut simulation, heavy_clients, millis(20), seconds(1));
        simulation.run_for(millis(1300))?;

        let case = format!("{role:?} with {connector_count} connectors");
        assert_eq!(count_completed_streams(&simulation, &light), light.len(), "{case}");
        assert_eq!(count_completed_streams(&simulation, &later), later.len(), "{case}");
        let completed_count = count_completed_streams(&simulation, &heavy);
        assert!(
            (800 * connector_count..1700 * connector_count).contains(&completed_count),
            "{case}: {completed_count}"
        );
        for end in heavy.iter().filter_map(|&it| simulation.get_stream(it).client.as_ref()) {
            let duration = end.closed_at.unwrap() - end.created_at;
            let is_refused = end.outcome == Some(Outcome::Refused(Reason::Busy)) && duration < seconds(2);
            assert!(
                is_refused || end.outcome == Some(Outcome::Complete),
                "{case}: {:?} after {duration:?}",
                end.outcome
            );
        }
    }
    Ok(())
}
