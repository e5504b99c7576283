//! What an application wrote before its reset reaches a far application that reads.

use weir_proto::wire::{Outcome, Reason};
use weir_sim::{AccessLink, Direction, Fault, Side, Source, StreamHandle, StreamPlan};

use super::*;

fn assert_data_precedes_reset(simulation: &mut Simulation, handle: StreamHandle, min_size: u64) -> TestResult {
    simulation.run_until_idle(seconds(30))?;
    let [client, service] = [Side::Client, Side::Service].map(|side| simulation.get_stream(handle).get_end(side));
    let (client, service) = (client.unwrap(), service.expect("the service was never connected"));
    assert!(client.sent_bytes + service.sent_bytes >= min_size, "{client:?} and {service:?}");
    assert_eq!((client.delivered_bytes, service.delivered_bytes), (service.sent_bytes, client.sent_bytes));
    assert_eq!([client.outcome, service.outcome], [Some(Outcome::Reset(Reason::ApplicationReset)); 2]);
    Ok(())
}

#[test]
fn data_arrives_although_the_reset_precedes_the_open() -> TestResult {
    for (abort_delay, accept_delay) in [(millis(1), millis(0)), (millis(500), seconds(5))] {
        let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
        let mut plan = StreamPlan { is_optimistic: true, accept_delay, ..StreamPlan::upload(client, 0, 1 << 40) };
        plan.client.abort_after = Some(abort_delay);
        let handle = simulation.add_stream(plan);
        assert_data_precedes_reset(&mut simulation, handle, 8192)?;
    }
    Ok(())
}

/// The connector has every byte and both FINs confirmed. The client cannot learn that.
#[test]
fn only_the_end_that_lacks_the_last_confirmation_reports_a_reset() -> TestResult {
    let (mut simulation, client) = start_simulation(create_strict_topology(6), 1)?;
    let request = Source::Periodic { size: 100, interval: seconds(2), count: 2 };
    let handle = simulation.add_stream(StreamPlan::new(client, 0, request, Source::Bytes(100)));
    run_until(&mut simulation, seconds(9), |it| it.get_stream(handle).ends().any(|end| end.sent_bytes == 200))?;
    simulation.inject_fault(Fault::Cut(simulation.get_path(handle).unwrap()[3], Direction::Outbound))?;
    simulation.run_until_closed(seconds(10))?;
    let [client, service] =
        [Side::Client, Side::Service].map(|side| simulation.get_stream(handle).get_end(side).unwrap());
    assert_eq!((client.delivered_bytes, service.delivered_bytes), (100, 200));
    assert_eq!([client.outcome, service.outcome], [Outcome::Reset(Reason::LeaseExpired), Outcome::Complete].map(Some));
    assert_eq!(client.reports.last().unwrap().1.confirmed_offset, 100);
    Ok(())
}

#[test]
fn an_outage_does_not_count_against_a_steady_reader() -> TestResult {
    for is_paused in [false, true] {
        let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
        let mut plan = StreamPlan::download(client, 0, 1 << 40);
        (plan.service.abort_after, plan.client.read_bytes_per_second) = (Some(seconds(1)), Some(20_000));
        let handle = simulation.add_stream(plan);
        let fault = if is_paused { Fault::Pause(client) } else { Fault::Cut(client, Direction::Both) };
        simulation.schedule_fault(millis(3000), fault);
        simulation.schedule_fault(seconds(12), Fault::Recover(client));
        assert_data_precedes_reset(&mut simulation, handle, 150_000)?;
    }
    Ok(())
}

#[test]
fn a_reader_whose_kernel_accepts_data_every_few_seconds_gets_all_of_it() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    let mut plan = StreamPlan::download(client, 0, 1 << 40);
    (plan.service.abort_after, plan.client.read_interval) = (Some(seconds(12)), Some(seconds(5)));
    let handle = simulation.add_stream(plan);
    assert_data_precedes_reset(&mut simulation, handle, 200_000)
}

/// Only the receiver has seen the pauses before the reset, so only it can set the timeout.
#[test]
fn the_reset_timeout_covers_the_earlier_pauses_of_the_reader() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    let mut plan = StreamPlan::download(client, 0, 1 << 40);
    (plan.service.abort_after, plan.client.read_interval) = (Some(seconds(82)), Some(seconds(40)));
    let handle = simulation.add_stream(plan);
    run_until(&mut simulation, seconds(600), |it| it.get_stream(handle).is_closed())?;
    assert_data_precedes_reset(&mut simulation, handle, 200_000)
}

/// For 25 s this application is indistinguishable from one that only writes, so neither may be reset earlier.
#[test]
fn a_reader_that_pauses_gets_all_data_at_any_upload_rate() -> TestResult {
    for upload in [Source::Periodic { size: 10, interval: millis(100), count: 1000 }, Source::Bytes(1 << 40)] {
        let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
        let mut plan = StreamPlan::new(client, 0, upload, Source::Bytes(1 << 40));
        plan.client.stall = seconds(0)..seconds(25);
        plan.service.abort_after = Some(seconds(1));
        let handle = simulation.add_stream(plan);
        simulation.run_until_idle(seconds(30))?;
        let [client, service] = [Side::Client, Side::Service].map(|side| simulation.get_stream(handle).get_end(side));
        assert!(service.unwrap().sent_bytes > 100_000);
        assert_eq!(client.unwrap().delivered_bytes, service.unwrap().sent_bytes, "{upload:?}");
    }
    Ok(())
}

#[test]
fn a_stream_ends_when_both_applications_reset_with_data_in_flight() -> TestResult {
    let mut topology = create_topology(3);
    let client = topology.add_client(0, AccessLink::new(40_000_000, millis(200)));
    let (mut simulation, _) = start_simulation(topology, 1)?;
    for delay_ms in (2000..5000).step_by(100) {
        let mut plan = StreamPlan::new(client, 0, Source::Bytes(1 << 40), Source::Bytes(1 << 40));
        (plan.client.abort_after, plan.service.abort_after) = (Some(millis(delay_ms)), Some(seconds(2)));
        simulation.add_stream(plan);
    }
    simulation.run_until_idle(seconds(15))
}
