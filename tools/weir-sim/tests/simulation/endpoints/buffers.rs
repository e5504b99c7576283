//! Idle and stalled streams leave an endpoint's buffers to the others. The simulator checks `buffer_limit` as it runs.

use std::time::Duration;

use weir_sim::{AccessLink, Failure, Source, StreamPlan};

use super::*;

/// A sixteenth of a client's default `buffer_limit`, and of 4,000 streams.
const BUFFER_LIMIT: usize = 16 << 20;
const INACTIVE_COUNT: u32 = 250;
const ACCESS_LINK: AccessLink = AccessLink::new(40_000_000, millis(30));
const START_INTERVAL: Duration = millis(200);
/// This many inactive streams first transfer alone, which gives them large windows.
const WARM_COUNT: u32 = 25;

type CreatePlan = fn(HostId, usize, u64) -> StreamPlan;

#[derive(Debug, Clone, Copy)]
enum Inactivity {
    /// The sender has nothing more, so the stream holds credit but no data.
    Idle,
    /// The receiver has stopped reading.
    Stalled,
}

fn add_inactive_streams(simulation: &mut Simulation, client: HostId, create_plan: CreatePlan, inactivity: Inactivity) {
    for index in 0..INACTIVE_COUNT {
        let (byte_count, read_time) =
            if index < WARM_COUNT { (1 << 20, 2 * START_INTERVAL) } else { (1, Duration::ZERO) };
        let mut plan =
            create_plan(client, 0, if matches!(inactivity, Inactivity::Idle) { byte_count } else { 1 << 40 });
        plan.start_delay = START_INTERVAL * index.min(WARM_COUNT);
        for application in [&mut plan.client, &mut plan.service] {
            application.closes_after_eof = true;
            if matches!(inactivity, Inactivity::Stalled) {
                application.stall = read_time..seconds(3600);
            }
        }
        simulation.add_stream(plan);
    }
}

/// Returns the steady rate of a new transfer, on the inactive streams' session or from another client.
fn measure_rate(create_plan: CreatePlan, inactivity: Option<Inactivity>, is_same_client: bool) -> Result<u64, Failure> {
    let mut topology = create_topology(3);
    (topology.client_config.buffer_limit, topology.connector_config.buffer_limit) = (BUFFER_LIMIT, BUFFER_LIMIT);
    let [first_client, second_client] = [(); 2].map(|()| topology.add_client(0, ACCESS_LINK));
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.steps_per_conservation_check = 50;
    if let Some(inactivity) = inactivity {
        add_inactive_streams(&mut simulation, first_client, create_plan, inactivity);
        simulation.run_for(START_INTERVAL * WARM_COUNT + seconds(8))?;
    }
    let handle =
        simulation.add_stream(create_plan(if is_same_client { first_client } else { second_client }, 0, 1 << 40));
    simulation.run_for(seconds(if is_same_client { 6 } else { 1 }))?;
    let start_bytes = simulation.get_stream(handle).count_read_bytes();
    simulation.run_for(seconds(1))?;
    let is_open = |stream: &weir_sim::Stream| stream.ends().filter(|end| !end.is_closed()).count() == 2;
    assert!(simulation.streams().iter().all(is_open), "a stream was refused or reset");
    Ok(simulation.get_stream(handle).count_read_bytes() - start_bytes)
}

fn assert_rate_is_kept(create_plan: CreatePlan, inactivity: Inactivity) -> TestResult {
    let expected_rate = measure_rate(create_plan, None, false)?;
    assert!(expected_rate * 8 > ACCESS_LINK.uplink_bits_per_second * 3 / 4, "only {expected_rate} bytes/s alone");
    for is_same_client in [false, true] {
        let rate = measure_rate(create_plan, Some(inactivity), is_same_client)?;
        assert!(rate >= expected_rate * 9 / 10, "{rate} of {expected_rate} bytes/s, is_same_client = {is_same_client}");
    }
    Ok(())
}

#[test]
fn a_download_keeps_its_rate_beside_idle_downloads() -> TestResult {
    assert_rate_is_kept(StreamPlan::download, Inactivity::Idle)
}

#[test]
fn a_download_keeps_its_rate_beside_stalled_downloads() -> TestResult {
    assert_rate_is_kept(StreamPlan::download, Inactivity::Stalled)
}

#[test]
fn an_upload_keeps_its_rate_beside_idle_uploads() -> TestResult {
    assert_rate_is_kept(StreamPlan::upload, Inactivity::Idle)
}

#[test]
fn an_upload_keeps_its_rate_beside_stalled_uploads() -> TestResult {
    assert_rate_is_kept(StreamPlan::upload, Inactivity::Stalled)
}

#[test]
fn idle_streams_return_their_credit() -> TestResult {
    for create_plan in [StreamPlan::download, StreamPlan::upload] {
        let mut topology = create_topology(3);
        (topology.client_config.buffer_limit, topology.connector_config.buffer_limit) = (BUFFER_LIMIT, BUFFER_LIMIT);
        let client = topology.add_client(0, ACCESS_LINK);
        let (mut simulation, _) = start_simulation(topology, 1)?;
        simulation.steps_per_conservation_check = 50;
        add_inactive_streams(&mut simulation, client, create_plan, Inactivity::Idle);
        simulation.run_for(START_INTERVAL * WARM_COUNT + seconds(8))?;
        for host in [client, get_first_host(&simulation, Role::Connector)] {
            // A stream's floors are 13 KiB.
            let reserved_bytes = simulation.get_endpoint_budget(host).unwrap().reserved();
            assert!(
                reserved_bytes <= INACTIVE_COUNT as usize * (13 << 10) + BUFFER_LIMIT / 16,
                "{reserved_bytes} bytes"
            );
        }
    }
    Ok(())
}

#[test]
fn a_client_keeps_half_its_rate_beside_the_stalled_uploads_of_many_others() -> TestResult {
    let mut topology = create_topology(3);
    topology.connector_config.buffer_limit = 4 * BUFFER_LIMIT;
    let uploaders = [(); 24].map(|()| topology.add_client(0, AccessLink::new(1_000_000_000, millis(10))));
    let client = topology.add_client(0, ACCESS_LINK);
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.steps_per_conservation_check = 50;
    for uploader in uploaders.repeat(4) {
        let mut plan = StreamPlan::upload(uploader, 0, 1 << 40);
        plan.service.stall = millis(400)..seconds(3600);
        simulation.add_stream(plan);
        simulation.run_for(millis(500))?;
    }
    simulation.run_for(seconds(5))?;
    for create_plan in [StreamPlan::download, StreamPlan::upload] {
        let handle = simulation.add_stream(create_plan(client, 0, 2 * ACCESS_LINK.uplink_bits_per_second / 8));
        simulation.run_for(seconds(4))?;
        let stream = simulation.get_stream(handle);
        assert!(stream.is_complete(), "{} bytes of {:?}", stream.count_read_bytes(), stream.plan);
    }
    Ok(())
}

#[test]
fn streams_that_continue_slowly_return_their_credit_and_buffer_capacity() -> TestResult {
    let mut topology = create_topology(3);
    let client = topology.add_client(0, AccessLink::new(400_000_000, millis(30)));
    let (mut simulation, _) = start_simulation(topology, 1)?;
    let source = Source::BurstThenHeartbeats { burst_size: 20 << 20, interval: millis(500) };
    let mut plan = StreamPlan::new(client, 0, source, source);
    (plan.client.stall, plan.service.stall) = (millis(600)..millis(900), millis(600)..millis(900));
    simulation.add_stream(plan);
    simulation.run_for(seconds(8))?;
    for host in [client, get_first_host(&simulation, Role::Connector)] {
        // The simulator checks that the buffers' capacity is reserved.
        let reserved_bytes = simulation.get_endpoint_budget(host).unwrap().reserved();
        assert!(reserved_bytes < 256 << 10, "{reserved_bytes} bytes");
    }
    Ok(())
}

/// At 13 KiB each, 145 of them would fill the limit.
#[test]
fn idle_streams_keep_4_kib_under_pressure_and_then_transfer_again() -> TestResult {
    const STREAM_COUNT: u32 = 250;
    const WRITE_SIZE: u64 = 20_000;
    let mut topology = create_topology(3);
    topology.connector_config.buffer_limit = 2 << 20;
    let (mut simulation, client) = start_simulation(topology, 1)?;
    simulation.steps_per_conservation_check = 50;
    for index in 0..STREAM_COUNT {
        let source = Source::Periodic { size: WRITE_SIZE, interval: seconds(40), count: 2 };
        let start_delay = millis(100) * index;
        simulation.add_stream(StreamPlan { start_delay, ..StreamPlan::new(client, 0, source, Source::Echo) });
    }
    simulation.run_for(seconds(35))?;
    let connector = simulation.get_connector(get_first_host(&simulation, Role::Connector)).unwrap();
    let reserved_bytes = connector.budget().reserved();
    // The streams that fell idle before a quarter was reserved keep more.
    assert!(reserved_bytes <= STREAM_COUNT as usize * (4 << 10) + (512 << 10), "{reserved_bytes} bytes are reserved");
    simulation.run_until_idle(seconds(60))?;
    assert!(simulation.streams().iter().all(|stream| stream.is_complete()));
    Ok(())
}
