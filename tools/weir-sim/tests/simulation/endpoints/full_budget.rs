//! A session keeps working while idle streams hold all of an endpoint's budget, so that its logs cannot grow.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use weir_proto::wire::{Outcome, Reason};
use weir_sim::{AccessLink, Expectation, Failure, Fault, Source, StreamPlan};

use super::*;

const BUFFER_LIMIT: usize = 8 << 20;
/// Their floors of 13 KiB take 96% of `BUFFER_LIMIT`.
const STREAM_COUNT: usize = 605;

fn start_limited_simulation(role: Role, limit: usize, access: AccessLink) -> Result<(Simulation, HostId), Failure> {
    let mut topology = create_topology(6);
    topology.set_access_link(topology.select_hosts(Role::Client)[0], access);
    match role {
        Role::Client => topology.client_config.buffer_limit = limit,
        _ => topology.connector_config.buffer_limit = limit,
    }
    let (mut simulation, client) = start_simulation(topology, 1)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 10);
    Ok((simulation, client))
}

/// The endpoint with `role` gets a request on every stream at once, and its delayed `Ack`s precede its replies.
fn assert_replies_follow_acks(role: Role) -> TestResult {
    let (mut simulation, client) = start_limited_simulation(role, BUFFER_LIMIT, AccessLink::BROADBAND)?;
    for start_delay in (0..STREAM_COUNT as u64).map(|index| millis(50 * index)) {
        let [requests, replies] =
            [38, 39].map(|time| Source::Periodic { size: 100, interval: seconds(time) - start_delay, count: 2 });
        let mut plan = StreamPlan { start_delay, ..StreamPlan::new(client, 0, requests, replies) };
        plan.client.closes_after_eof = true;
        if role == Role::Client {
            std::mem::swap(&mut plan.client, &mut plan.service);
        }
        simulation.add_stream(plan);
    }
    simulation.run_until_idle(seconds(45))?;
    assert_eq!(simulation.streams().iter().filter(|stream| stream.is_complete()).count(), STREAM_COUNT);
    Ok(())
}

#[test]
fn a_full_connector_sends_replies_after_its_log_has_filled_with_acks() -> TestResult {
    assert_replies_follow_acks(Role::Connector)
}

#[test]
fn a_full_client_sends_replies_after_its_log_has_filled_with_acks() -> TestResult {
    assert_replies_follow_acks(Role::Client)
}

#[test]
fn a_burst_of_refused_opens_leaves_the_other_streams_running() -> TestResult {
    let (mut simulation, client) = start_limited_simulation(Role::Connector, 1 << 20, AccessLink::SATELLITE)?;
    simulation.steps_per_conservation_check = 100;
    let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 150));
    simulation.run_for(seconds(12))?;
    simulation.reset_latencies(keystrokes);
    let handles = [(); 5000].map(|()| simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 2)));
    simulation.run_until_idle(seconds(25))?;
    let stream = simulation.get_stream(keystrokes);
    assert!(stream.is_complete() && stream.latency_micros.max() < 4_000_000, "{} µs", stream.latency_micros.max());
    for stream in handles.map(|handle| simulation.get_stream(handle)) {
        let expected = if stream.service.is_some() { Outcome::Complete } else { Outcome::Refused(Reason::BufferLimit) };
        assert_eq!(stream.client.as_ref().unwrap().outcome, Some(expected));
    }
    Ok(())
}

#[test]
fn the_logs_of_several_lanes_stay_within_their_reservation() -> TestResult {
    weir_sim::run_seed(7_257_017).map(drop)
}

fn draw_mixed_source(rng: &mut StdRng, max_size: u64) -> Source {
    let sizes = [(); 4].map(|()| max_size.min(*[0, 1, 4, 100, 300, 2000, 9000, 120_000].choose(rng).unwrap()));
    let count = rng.random_range(1..=(4 * max_size / sizes.iter().sum::<u64>().max(1)).min(400));
    Source::Mixed { sizes, interval: millis(rng.random_range(1..=(6000 / count).min(2500))), count }
}

/// Idle streams take a random part of both budgets. Others then write mixed sizes, and on odd seeds lose a relay.
fn run_full_budget_seed(seed: u64) -> TestResult {
    let (mut rng, mut topology) = (StdRng::seed_from_u64(seed), create_topology(6));
    let limit = *[1 << 20, 4 << 20].choose(&mut rng).unwrap();
    (topology.client_config.buffer_limit, topology.connector_config.buffer_limit) =
        *[(limit, limit), (limit, 256 << 20), (256 << 20, limit)].choose(&mut rng).unwrap();
    let links = [AccessLink::BROADBAND, AccessLink::SATELLITE, AccessLink::new(1_000_000, millis(100))];
    let client = topology.add_client(0, *links.choose(&mut rng).unwrap());
    let (mut simulation, _) = start_simulation(topology, seed)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 3);
    let stream_count = limit / (13 << 10) * rng.random_range(85..110) / 100;
    let active_count = rng.random_range(1..=stream_count);
    for _ in active_count..stream_count {
        simulation.add_stream(StreamPlan::new(client, 0, Source::Echo, Source::Echo));
        simulation.run_for(millis(300))?;
    }
    let add_stream = |_| {
        let [request, reply] = [(); 2].map(|()| draw_mixed_source(&mut rng, 2_000_000 / active_count.max(10) as u64));
        let mut plan = StreamPlan::new(client, 0, request, if rng.random() { reply } else { Source::Echo });
        (plan.is_optimistic, plan.start_delay) = (rng.random(), seconds(rng.random_range(0..4)));
        plan.client.read_bytes_per_second = rng.random_bool(0.2).then_some(20_000);
        plan.service.abort_after = rng.random_bool(0.1).then(|| millis(rng.random_range(0..4000)));
        simulation.add_stream(plan)
    };
    let handles: Vec<_> = (0..active_count).map(add_stream).collect();
    simulation.run_for(millis(rng.random_range(0..8000)))?;
    let path = handles.iter().find_map(|&handle| simulation.get_path(handle)).filter(|_| seed % 2 == 1);
    path.into_iter().try_for_each(|path| simulation.inject_fault(Fault::Crash(path[rng.random_range(0..3)])))?;
    simulation.run_until_streams_closed(&handles, seconds(30))?;
    for stream in handles.into_iter().map(|handle| simulation.get_stream(handle)).filter(|_| path.is_none()) {
        let is_explained = stream.service.as_ref().is_none_or(|service| {
            service.is_aborted && stream.client.as_ref().is_some_and(|it| it.delivered_bytes == service.sent_bytes)
        });
        assert!(stream.is_complete() || is_explained, "seed {seed}: {stream:?}");
    }
    Ok(())
}

#[test]
fn mixed_writes_under_full_budgets_neither_stick_nor_exceed_a_limit() {
    let seed_count = std::env::var("WEIR_SIM_SEED_COUNT").map_or(24, |count| count.parse().unwrap());
    let failures: Vec<_> = (0..seed_count).filter_map(|seed| Some((seed, run_full_budget_seed(seed).err()?))).collect();
    assert_eq!(failures, []);
}
