//! A session keeps working while idle streams hold all of an endpoint's budget, so that its logs cannot grow.

use weir_proto::wire::{Outcome, Reason};
use weir_sim::{AccessLink, Expectation, Failure, Source, StreamPlan};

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
