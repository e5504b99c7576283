//! Promise 1: bytes arrive in order and unmodified, and a break is reported with the confirmed offset.

use std::time::Duration;

use weir_directory::Role;
use weir_proto::{
    endpoint::ReportKind,
    wire::{Outcome, Reason},
};
use weir_sim::{AccessLink, Expectation, Fault, Side, Source, StreamPlan, create_credit_interceptor};

use crate::support::*;

#[test]
fn the_first_bytes_of_a_reply_do_not_wait_behind_a_download_on_a_slow_link() -> TestResult {
    let mut topology = create_topology(3);
    let client = topology.add_client(0, AccessLink::NARROWBAND);
    let (mut simulation, _) = start_simulation(topology, 1)?;
    let download = simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
    run_until(&mut simulation, seconds(15), |it| it.get_stream(download).count_read_bytes() > 10_000)?;
    let reply = simulation.add_stream(StreamPlan::download(client, 0, 100_000));
    run_until(&mut simulation, seconds(4), |it| it.get_stream(reply).count_read_bytes() > 0)
}

#[test]
fn transfers_in_both_directions_complete_over_every_worker_count() -> TestResult {
    for worker_count in [1, 3] {
        let mut topology = create_topology(6);
        topology.relay_config.worker_count = worker_count;
        let (mut simulation, client) = start_simulation(topology, 1)?;
        let handles = [0, 1, 8192, 8193, 3_000_000].map(|size| {
            let plan = StreamPlan::new(client, 0, Source::Bytes(size), Source::Bytes(size));
            (simulation.add_stream(StreamPlan { is_optimistic: true, isolation_key: size % 2, ..plan }), size)
        });
        simulation.run_until_idle(seconds(5))?;
        for (handle, size) in handles {
            assert!(simulation.get_stream(handle).is_complete());
            assert!(simulation.get_stream(handle).ends().all(|end| end.delivered_bytes == size));
        }
    }
    Ok(())
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Fin(Side),
    Reset(Side),
    Break,
}

fn list_permutations(steps: &[Step]) -> Vec<Vec<Step>> {
    let list_with_last = |index: usize| {
        let permutations = list_permutations(&[&steps[..index], &steps[index + 1..]].concat());
        permutations.into_iter().map(move |permutation| [permutation, vec![steps[index]]].concat())
    };
    if steps.is_empty() { vec![Vec::new()] } else { (0..steps.len()).flat_map(list_with_last).collect() }
}

fn run_steps(steps: &[Step], spacing: Duration, seed: u64) -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(4), seed)?;
    // An established session makes both ends of the stream start within a few milliseconds.
    simulation.add_stream(StreamPlan::download(client, 0, 1));
    simulation.run_until_closed(seconds(5))?;
    let get_time = |step| steps.iter().position(|&it| it == step).map(|index| millis(100) + spacing * index as u32);
    let [client_source, service_source] = [Side::Client, Side::Service].map(|side| Source::Periodic {
        size: 12_000,
        interval: get_time(Step::Fin(side)).unwrap(),
        count: 2,
    });
    let mut plan = StreamPlan { is_optimistic: true, ..StreamPlan::new(client, 0, client_source, service_source) };
    plan.client.abort_after = get_time(Step::Reset(Side::Client));
    plan.service.abort_after = get_time(Step::Reset(Side::Service));
    let handle = simulation.add_stream(plan);
    simulation.run_for(millis(1))?;
    let relay = simulation.get_path(handle).unwrap()[seed as usize % 3];
    simulation.schedule_fault(get_time(Step::Break).unwrap(), Fault::Crash(relay));
    simulation.run_until_idle(seconds(10))?;

    let stream = simulation.get_stream(handle);
    let mut events = steps.iter().filter(|&&step| step != Step::Break);
    if steps.len() == 3 {
        assert!(stream.is_complete(), "{steps:?} {spacing:?}");
    } else if let Some(&Step::Reset(side)) = events.next() {
        let far_end = stream.get_end(if side == Side::Client { Side::Service } else { Side::Client }).unwrap();
        assert!(!far_end.has_received_fin, "{steps:?} {spacing:?}");
        assert_eq!(far_end.outcome, Some(Outcome::Reset(Reason::ApplicationReset)), "{steps:?} {spacing:?}");
    }
    Ok(())
}

fn run_every_order(spacing: Duration) -> TestResult {
    let (client_reset, service_reset) = (Step::Reset(Side::Client), Step::Reset(Side::Service));
    let orders = [&[][..], &[client_reset], &[service_reset], &[client_reset, service_reset]].map(|resets| {
        list_permutations(&[&[Step::Fin(Side::Client), Step::Fin(Side::Service), Step::Break], resets].concat())
    });
    assert_eq!(orders.concat().len(), 6 + 24 + 24 + 120);
    orders.concat().iter().zip(0..).try_for_each(|(steps, seed)| run_steps(steps, spacing, seed))
}

#[test]
fn every_order_of_fin_reset_and_break_within_a_round_trip() -> TestResult {
    run_every_order(millis(4))
}

#[test]
fn every_order_of_fin_reset_and_break_one_after_another() -> TestResult {
    run_every_order(millis(150))
}

#[test]
fn two_thousand_streams_aborted_while_stalled_leak_nothing() -> TestResult {
    assert_aborted_streams_leak_nothing(false, seconds(10))
}

/// The flush timeout is 30 s instead of 2 s.
#[test]
fn two_thousand_streams_aborted_while_stalled_leak_nothing_with_coarse_progress() -> TestResult {
    assert_aborted_streams_leak_nothing(true, seconds(38))
}

fn assert_aborted_streams_leak_nothing(is_progress_coarse: bool, timeout: Duration) -> TestResult {
    let mut topology = create_topology(3);
    topology.set_access_link(topology.select_hosts(Role::Client)[0], weir_sim::AccessLink::DATA_CENTER);
    // Half goes to the first streams' initial windows, and 2,000 floors take 26 MiB of the rest.
    (topology.client_config.buffer_limit, topology.connector_config.buffer_limit) = (96 << 20, 96 << 20);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    for index in 0..2000 {
        let create_plan = if index % 2 == 0 { StreamPlan::download } else { StreamPlan::upload };
        let mut plan =
            StreamPlan { isolation_key: index % 5, start_delay: millis(index), ..create_plan(client, 0, 1 << 40) };
        (plan.client.stall, plan.service.stall) = (seconds(0)..seconds(1000), seconds(0)..seconds(1000));
        let aborting_end = if index % 4 < 2 { &mut plan.client } else { &mut plan.service };
        aborting_end.abort_after = Some(seconds(3));
        (plan.client.is_progress_coarse, plan.service.is_progress_coarse) = (is_progress_coarse, is_progress_coarse);
        simulation.add_stream(plan);
    }
    simulation.run_until_idle(timeout)?;
    for stream in simulation.streams() {
        assert!(stream.ends().any(|end| end.delivered_bytes > 32 << 10), "the stream never filled its socket");
        assert!(stream.ends().all(|end| end.outcome == Some(Outcome::Reset(Reason::ApplicationReset))));
    }
    let handle = simulation.add_stream(StreamPlan::download(client, 0, 4 << 20));
    simulation.run_for(seconds(1))?;
    assert!(simulation.get_stream(handle).is_complete());
    Ok(())
}

#[test]
fn data_that_precedes_a_reset_arrives_over_a_slow_link_and_across_a_break() -> TestResult {
    for has_break in [false, true] {
        let mut topology = create_topology(6);
        let client = topology.add_client(0, AccessLink::NARROWBAND);
        let (mut simulation, _) = start_simulation(topology, 1)?;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(1), 15));
        simulation.run_for(seconds(15))?;
        let mut plan = StreamPlan::download(client, 0, 1 << 40);
        plan.service.abort_after = Some(millis(100));
        let handle = simulation.add_stream(plan);
        run_until(&mut simulation, seconds(5), |it| it.get_stream(handle).count_read_bytes() > 0)?;
        if has_break {
            simulation.inject_fault(Fault::Crash(simulation.get_path(handle).unwrap()[1]))?;
        }
        simulation.run_until_closed(seconds(60))?;
        let [client_end, service_end] =
            [Side::Client, Side::Service].map(|side| simulation.get_stream(handle).get_end(side).unwrap());
        assert!(service_end.sent_bytes > 100_000, "{}", service_end.sent_bytes);
        assert_eq!(client_end.delivered_bytes, service_end.sent_bytes);
        assert_eq!(client_end.outcome, Some(Outcome::Reset(Reason::ApplicationReset)));
    }
    Ok(())
}

#[test]
fn a_break_confirms_only_what_the_far_kernel_accepted() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    let mut plan = StreamPlan::upload(client, 0, 1 << 30);
    plan.service.stall = seconds(0)..seconds(1000);
    let handle = simulation.add_stream(plan);
    simulation.run_for(seconds(3))?;
    simulation.inject_fault(Fault::Crash(simulation.get_path(handle).unwrap()[1]))?;
    simulation.run_until_closed(seconds(5))?;
    let [client_end, service_end] = [Side::Client, Side::Service].map(|it| simulation.get_stream(handle).get_end(it));
    let (client_end, service_end) = (client_end.unwrap(), service_end.unwrap());
    for kind in [ReportKind::Interrupted, ReportKind::Reset] {
        let (_, report) = client_end.select_reports(kind).next().unwrap();
        assert_eq!((report.confirmed_offset, service_end.delivered_bytes), (32 << 10, 48 << 10));
        assert_eq!(report.sent_offset, client_end.sent_bytes);
        assert_eq!(report.stream_id, service_end.select_reports(kind).next().unwrap().1.stream_id);
    }
    assert!(!service_end.has_received_fin);
    Ok(())
}

#[test]
fn lost_repeated_and_late_credit_leaves_no_window_stuck() -> TestResult {
    for (seed, probability) in [(1, 0.1), (2, 0.5), (3, 1.0)] {
        let mut topology = create_topology(3);
        topology.relay_config.circuit_buffer_limit = 64 << 10;
        let (mut simulation, client) = start_simulation(topology, seed)?;
        simulation.expectation = Expectation::Safety;
        let source = Source::Periodic { size: 200_000, interval: seconds(2), count: 8 };
        let handle = simulation.add_stream(StreamPlan::new(client, 0, source, source));
        simulation.run_for(seconds(1))?;
        simulation.interceptor = Some(create_credit_interceptor(seed, probability, simulation.now() + seconds(10)));
        simulation.run_for(seconds(15))?;
        assert!(simulation.get_stream(handle).is_complete(), "probability {probability}");
        simulation.run_until_idle(seconds(1))?;
    }
    Ok(())
}

#[test]
fn a_refused_stream_moves_to_a_replica_with_its_optimistic_data() -> TestResult {
    let mut topology = create_topology(4);
    topology.add_connector(0, 0);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let [moved, refused] = [1, 2].map(|refusal_count| {
        simulation.add_stream(StreamPlan {
            refusal_count,
            is_optimistic: true,
            ..StreamPlan::upload(client, 0, 50_000)
        })
    });
    simulation.run_until_idle(seconds(5))?;
    assert!(simulation.get_stream(moved).is_complete());
    let outcome = simulation.get_stream(refused).client.as_ref().unwrap().outcome;
    assert_eq!(outcome, Some(Outcome::Refused(Reason::ServiceDown)));
    Ok(())
}

/// The link holds 4.4 MB, so no fixed window that a relay could grant to every circuit would fill it.
#[test]
fn windows_grow_to_fill_a_fast_satellite_link() -> TestResult {
    const BITS_PER_SECOND: u64 = 50_000_000;
    for create_plan in [StreamPlan::download, StreamPlan::upload] {
        let mut topology = create_topology(3);
        let client = topology.add_client(0, weir_sim::AccessLink::new(BITS_PER_SECOND, millis(700)));
        let (mut simulation, _) = start_simulation(topology, 1)?;
        let handle = simulation.add_stream(create_plan(client, 0, 1 << 40));
        simulation.run_for(seconds(24))?;
        let start_bytes = simulation.get_stream(handle).count_read_bytes();
        simulation.run_for(seconds(16))?;
        let bits_per_second = (simulation.get_stream(handle).count_read_bytes() - start_bytes) * 8 / 16;
        println!("{bits_per_second} bit/s");
        assert!(bits_per_second > BITS_PER_SECOND * 3 / 4);
    }
    Ok(())
}
