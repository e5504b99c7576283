//! Draws a partition between relays together with an outage of endpoints, after which a path always exists.

use std::time::Duration;

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use weir_directory::Role;

use crate::{
    AccessLink, Direction, Expectation, Failure, Fault, HostId, Simulation, Source, StreamHandle, StreamPlan, Topology,
};

/// From the end of the outage, while the partition lasts. A client may have to try every region.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(10);
const RESUMPTION_ROUND_TRIPS: u32 = 30;

/// Every stream must survive, and resume before the partition ends.
pub(crate) fn run_partition_scenario(seed: u64) -> Result<Simulation, Failure> {
    let rng = &mut StdRng::seed_from_u64(!seed);
    let topology = draw_topology(rng);
    tracing::info!(?topology);
    let (clients, connectors) = (topology.select_hosts(Role::Client), topology.select_hosts(Role::Connector));
    let mut simulation = Simulation::new(topology, seed);
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
    simulation.run_for(Duration::from_secs(2))?;
    for &client in &clients {
        let interval = Duration::from_millis(*[500, 100_000].choose(rng).expect("there are two"));
        let mut plan = StreamPlan::keystrokes(client, 0, interval, 1);
        plan.client.source = Source::Periodic { size: 1, interval, count: 1 + 100_000 / interval.as_millis() as u64 };
        simulation.add_stream(plan);
    }
    simulation.run_for(Duration::from_millis(rng.random_range(12_000..20_000)))?;

    let (isolated, failed) = draw_relays(&simulation, rng);
    let partition_delay = Duration::from_millis(rng.random_range(0..8000));
    let is_group = rng.random_bool(0.7);
    for &inner in &isolated {
        let relays = simulation.topology.select_hosts(Role::Relay).into_iter();
        for outer in relays.filter(|it| *it != inner && !(is_group && isolated.contains(it))) {
            simulation.schedule_fault(partition_delay, Fault::CutPair(inner, outer));
            simulation.schedule_fault(partition_delay, Fault::CutPair(outer, inner));
        }
    }
    for relay in failed {
        simulation
            .schedule_fault(partition_delay, if rng.random() { Fault::Crash(relay) } else { Fault::Pause(relay) });
    }
    let cut = |host| Fault::Cut(host, Direction::Both);
    let (hosts, create_fault): (_, fn(_) -> _) = match rng.random_range(0..6) {
        0 => (Vec::new(), cut),
        1 => (clients.clone(), cut),
        2 => (clients.clone(), if rng.random() { Fault::Pause } else { Fault::StopProxy }),
        _ => (connectors, if rng.random_bool(0.8) { cut } else { Fault::Pause }),
    };
    let outage_delay = Duration::from_millis(rng.random_range(0..8000));
    let duration = Duration::from_secs(*[1, 3, 6, 12, 20, 40].choose(rng).expect("there are six"));
    let mut recovery_delay = partition_delay;
    for host in hosts {
        let delay = outage_delay + duration + Duration::from_millis(rng.random_range(0..3000));
        simulation.schedule_fault(outage_delay, create_fault(host));
        simulation.schedule_fault(delay, Fault::Recover(host));
        recovery_delay = recovery_delay.max(delay);
    }
    let rtt = clients.iter().map(|client| simulation.topology.hosts[client.0].access.rtt).max().unwrap_or_default();
    simulation.run_for(recovery_delay + RESUMPTION_TIMEOUT + RESUMPTION_ROUND_TRIPS * rtt)?;
    let streams = simulation.streams.iter();
    if let Some(index) = streams.clone().position(|it| it.ends().any(|end| end.get_interruption_time().is_some())) {
        return Err(simulation.create_stream_failure(StreamHandle(index), "interrupted although a path exists"));
    }
    simulation.run_until_closed(Duration::from_secs(120))?;
    match simulation.streams.iter().position(|stream| !stream.is_complete()) {
        Some(index) => Err(simulation.create_stream_failure(StreamHandle(index), "lost although a path exists")),
        None => Ok(simulation),
    }
}

fn draw_topology(rng: &mut StdRng) -> Topology {
    let mut topology = Topology::default();
    let mut choose = |options: &[usize]| *options.choose(rng).expect("options is not empty");
    let region_count = choose(&[1, 1, 2, 3, 5]);
    topology.connector_config.relay_count = choose(&[1, 2, 4, 6, 6]);
    (0..choose(&[5, 6, 6, 8, 12, 20])).for_each(|index| _ = topology.add_relay(index % region_count));
    for _ in 0..choose(&[1, 2, 3]) {
        topology.add_connector(choose(&[0, 1, 2]) % region_count, 0);
    }
    for _ in 0..3 {
        let access = [AccessLink::BROADBAND, AccessLink::SATELLITE][choose(&[0, 0, 0, 1])];
        topology.add_client(choose(&[0, 1, 2]) % region_count, access);
    }
    topology
}

/// Returns the relays to isolate and those to fail, which leave three. It prefers those that the first stream uses.
fn draw_relays(simulation: &Simulation, rng: &mut StdRng) -> (Vec<HostId>, Vec<HostId>) {
    let mut relays = simulation.topology.select_hosts(Role::Relay);
    relays.shuffle(rng);
    let position = *[0, 2].choose(rng).expect("there are two");
    let paths = (0..2).filter_map(|index| simulation.get_subflow_path(StreamHandle(0), index));
    let used: Vec<_> = paths.map(|path| path[position]).collect();
    relays.sort_by_key(|relay| !used.contains(relay));
    let get_region = |relay: &HostId| simulation.topology.hosts[relay.0].region;
    let (region, mut count) = (get_region(&relays[0]), rng.random_range(1..=2));
    let region_size = relays.iter().filter(|relay| get_region(relay) == region).count();
    if rng.random_bool(0.4) && relays.len() - region_size >= 3 {
        relays.sort_by_key(|relay| get_region(relay) != region);
        count = region_size;
    }
    let mut others = relays.split_off(count);
    others.shuffle(rng);
    others.truncate(if rng.random() { 0 } else { rng.random_range(0..=2.min(others.len() - 3)) });
    (relays, others)
}
