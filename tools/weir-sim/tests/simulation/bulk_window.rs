//! A stream must not wait long for the other transfers of its session, whose cells queue before a slow link.

use std::time::Duration;

use weir_directory::Role;
use weir_proto::{relay::Relay, wire::CELL_SIZE};
use weir_sim::{AccessLink, Failure, Fault, StreamPlan};

use crate::{credit::count_read_bytes, support::*};

const REPLY_SIZE: u64 = 10_000;

#[derive(Debug)]
struct Outcome {
    /// The goodput of the transfers over the slow link's rate.
    goodput_ratio: f64,
    /// The bytes in the opposite direction over those in the transfers' direction.
    reverse_ratio: f64,
    peak_queued_cell_count: usize,
    longest_reply_time: Duration,
}

/// Runs four transfers in one session across a slow link before the receiver, and times short transfers beside them.
fn measure_replies(slow_link: AccessLink, is_download: bool) -> Result<Outcome, Failure> {
    let mut topology = create_topology(3);
    let receiver = topology.select_hosts(if is_download { Role::Client } else { Role::Connector })[0];
    topology.set_access_link(receiver, slow_link);
    (topology.client_config.standby_circuits, topology.connector_config.relay_count) = (false, 1);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    simulation.run_for(seconds(8))?;
    let create_plan = if is_download { StreamPlan::download } else { StreamPlan::upload };
    let handles = [(); 4].map(|()| simulation.add_stream(create_plan(client, 0, 1 << 40)));
    simulation.run_for(seconds(25))?;
    let (start_bytes, (start_sent, start_received)) =
        (count_read_bytes(&simulation, &handles), simulation.get_byte_counts(receiver));
    let mut peak_queued_cell_count = 0;
    for _ in 0..200 {
        simulation.run_for(millis(100))?;
        peak_queued_cell_count = peak_queued_cell_count.max(sum_over_relays(&simulation, Relay::queued_cell_count));
    }
    let (sent, received) = simulation.get_byte_counts(receiver);
    let goodput = (count_read_bytes(&simulation, &handles) - start_bytes) as f64 * 8.0 / 20.0;
    let mut longest_reply_time = Duration::ZERO;
    for _ in 0..3 {
        let (started_at, handle) = (simulation.now(), simulation.add_stream(create_plan(client, 0, REPLY_SIZE)));
        run_until(&mut simulation, seconds(120), |it| it.get_stream(handle).count_read_bytes() == REPLY_SIZE)?;
        longest_reply_time = longest_reply_time.max(simulation.now() - started_at);
    }
    Ok(Outcome {
        goodput_ratio: goodput / slow_link.downlink_bits_per_second as f64,
        reverse_ratio: (sent - start_sent) as f64 / (received - start_received) as f64,
        peak_queued_cell_count,
        longest_reply_time,
    })
}

#[test]
fn a_short_transfer_passes_its_sessions_backlog() -> TestResult {
    for is_download in [true, false] {
        let outcome = measure_replies(AccessLink::new(1_000_000, millis(40)), is_download)?;
        // The hops' windows alone would queue 480 KiB, which take 4 s.
        assert!(
            outcome.longest_reply_time < seconds(1) && outcome.peak_queued_cell_count * CELL_SIZE < 64 << 10,
            "{outcome:?}"
        );
        assert!(outcome.goodput_ratio > 0.82 && outcome.reverse_ratio < 0.1, "{outcome:?}");
    }
    Ok(())
}

#[test]
fn a_long_transfer_advances_while_short_ones_fill_the_link() -> TestResult {
    for create_plan in [StreamPlan::download, StreamPlan::upload] {
        let mut topology = create_topology(3);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(4_000_000, millis(50)));
        let (mut simulation, client) = start_simulation(topology, 1)?;
        let handle = simulation.add_stream(create_plan(client, 0, 1 << 40));
        for index in 0..100 {
            simulation
                .add_stream(StreamPlan { start_delay: millis(1000 + 150 * index), ..create_plan(client, 0, 100_000) });
        }
        simulation.run_for(seconds(5))?;
        let start_bytes = count_read_bytes(&simulation, &[handle]);
        simulation.run_for(seconds(10))?;
        let bits_per_second = (count_read_bytes(&simulation, &[handle]) - start_bytes) * 8 / 10;
        assert!((1_300_000..2_400_000).contains(&bits_per_second), "{bits_per_second} of 4,000,000 bit/s");
    }
    Ok(())
}

#[test]
fn a_reply_advances_while_new_streams_fill_the_link() -> TestResult {
    for (create_plan, file_size) in [StreamPlan::download, StreamPlan::upload].into_iter().zip([6000, 3000]) {
        let mut topology = create_topology(3);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::new(2_000_000, millis(40)));
        let (mut simulation, client) = start_simulation(topology, 1)?;
        simulation.steps_per_conservation_check = 1000;
        let mut files = [(); 100].map(|()| simulation.add_stream(create_plan(client, 0, file_size)));
        let reply = simulation.add_stream(StreamPlan { start_delay: seconds(5), ..create_plan(client, 0, 100_000) });
        for _ in 0..1200 {
            simulation.run_for(millis(10))?;
            for file in &mut files {
                if simulation.get_stream(*file).is_complete() {
                    *file = simulation.add_stream(create_plan(client, 0, file_size));
                }
            }
        }
        assert_eq!(count_read_bytes(&simulation, &[reply]), 100_000, "file_size = {file_size}");
    }
    Ok(())
}

/// The bulk channel must still deliver the cancelled download's data, which the window of the fast link has admitted.
/// `journal/continuous-integration.md` derives the limit of this open bug.
#[test]
fn a_download_passes_the_backlog_from_a_faster_link() {
    assert_failure_count(0..60, 36, "at offset", check_download_behind_backlog);
}

fn check_download_behind_backlog(seed: u64) -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
    simulation.steps_per_conservation_check = 1000;
    simulation.update_port(client, |link| link.with_rate_mbit(50.0).with_delay(millis(30)));
    let mut plan = StreamPlan::download(client, 0, 1 << 40);
    plan.client.abort_after = Some(seconds(8));
    simulation.add_stream(plan);
    simulation.run_for(seconds(5))?;
    simulation.inject_fault(Fault::ChangeAddress(client))?;
    simulation.update_port(client, |link| link.with_rate_mbit(0.5).with_queue_time(millis(200)));
    simulation.run_for(seconds(6))?;
    let handle = simulation.add_stream(StreamPlan::download(client, 0, 2_000_000));
    let mut longest_pause = (Duration::ZERO, 0);
    while let byte_count @ ..2_000_000 = simulation.get_stream(handle).count_read_bytes() {
        let started_at = simulation.now();
        run_until(&mut simulation, seconds(12), |it| it.get_stream(handle).count_read_bytes() > byte_count)?;
        longest_pause = longest_pause.max((simulation.now() - started_at, byte_count));
    }
    assert!(longest_pause.0 < seconds(3), "{:?} at offset {}", longest_pause.0, longest_pause.1);
    Ok(())
}
