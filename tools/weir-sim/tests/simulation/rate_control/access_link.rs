//! One client's access link when it is asymmetric, policed, or long and lossy.

use std::time::Duration;

use weir_directory::Role;
use weir_proto::wire::{Frame, Item, read_item};
use weir_sim::{
    DrawnLink, Expectation, Failure, LinkConfig, LinkLocation, LoadTrial, Source, StreamPlan, TcpAlgorithm,
};

use super::{check_values, get_added_p99_ms};
use crate::support::*;

/// What a typist's download has done in a minute.
#[derive(Debug)]
struct DownloadResult {
    median_latency: Duration,
    goodput_mbit: f64,
    interruption_count: usize,
    connection_count: usize,
}

fn measure_download(downlink: &str, uplink: &str, has_upload: bool, seed: u64) -> Result<DownloadResult, Failure> {
    let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 10_000);
    simulation.set_link_config(LinkLocation::Downlink(client), downlink.parse().unwrap());
    simulation.set_link_config(LinkLocation::Uplink(client), uplink.parse().unwrap());
    let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 1000));
    simulation.run_for(seconds(30))?;
    simulation.reset_latencies(keystrokes);
    if has_upload {
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.start_tcp_flow(client, connector, TcpAlgorithm::Cubic);
    }
    let download = simulation.add_stream(StreamPlan::download(client, 0, 1 << 40));
    simulation.run_for(seconds(60))?;
    let entry = simulation.get_path(keystrokes).unwrap()[0];
    Ok(DownloadResult {
        median_latency: Duration::from_micros(simulation.get_stream(keystrokes).latency_micros.value_at_quantile(0.5)),
        goodput_mbit: simulation.get_stream(download).count_read_bytes() as f64 * 8e-6 / 60.0,
        interruption_count: count_interruptions(&simulation),
        connection_count: simulation.find_connections(client, entry).len(),
    })
}

/// One acknowledgement for every second packet would need 1.2 to 2 times each uplink.
#[test]
fn a_download_slows_down_before_its_acknowledgements_fill_the_uplink() -> TestResult {
    for (seed, (down_mbit, up_mbit, delay_ms)) in (0..).zip([(8, 0.128, 350), (20, 0.256, 300), (20, 0.256, 20)]) {
        let downlink = format!("rate={down_mbit} delay={delay_ms} queue=700");
        let uplink = format!("rate={up_mbit} delay={delay_ms} queue_bytes=64000");
        let result = measure_download(&downlink, &uplink, false, seed)?;
        assert!(result.median_latency < millis(2 * delay_ms + 250), "{uplink}: {result:?}");
        assert!(result.goodput_mbit > 22.0 * up_mbit && result.interruption_count == 0, "{uplink}: {result:?}");
    }
    Ok(())
}

#[test]
fn a_download_does_not_yield_to_another_programs_upload() -> TestResult {
    for (seed, (down_mbit, up_mbit, delay_ms)) in (0..).zip([(4.0, 0.5, 350), (10.0, 1.0, 20), (5.0, 5.0, 40)]) {
        let downlink = format!("rate={down_mbit} delay={delay_ms} queue=700");
        let result = measure_download(&downlink, &format!("rate={up_mbit} delay={delay_ms} queue=500"), true, seed)?;
        assert!(result.goodput_mbit > 0.5 * down_mbit, "{downlink}: {result:?}");
    }
    Ok(())
}

#[test]
fn a_long_path_without_loss_needs_few_connections() -> TestResult {
    let link = "rate=4 delay=350 queue=700";
    let result = measure_download(link, link, false, 0)?;
    assert!(result.connection_count <= 8 && result.goodput_mbit > 3.0, "{result:?}");
    Ok(())
}

/// A move for a lost packet, or a false crowd, costs a trial 10 to 25 points of goodput.
#[test]
fn random_loss_on_a_long_path_costs_a_typists_transfer_little() {
    let link = "rate=2 delay=350 queue=1000 loss=0.005".parse().unwrap();
    let run_trial =
        |seed| LoadTrial::new(DrawnLink { downlink: link, uplink: link, is_upload: seed % 2 == 1 }, seed).run();
    let results: Vec<_> = (0..16).map(|seed| run_trial(seed).unwrap()).collect();
    check_values(&results, |it| it.goodput_share, 0.69..1.0, 0.55..1.0);
    check_values(&results, get_added_p99_ms, 0.0..170.0, 0.0..1500.0);
}

/// A page's replies are no slow transfer on a crowded link. Without copies, the added p99 is an RTT.
#[test]
fn replies_on_a_lossy_long_path_leave_a_typist_its_copies() {
    let link = "rate=2 delay=350 queue=1000 loss=0.005".parse().unwrap();
    let run_trial = |seed| {
        let mut trial = LoadTrial::new(DrawnLink { downlink: link, uplink: link, is_upload: false }, seed);
        (trial.download_count, trial.seconds) = (0, 120);
        trial.run().unwrap()
    };
    check_values(&(0..8).map(run_trial).collect::<Vec<_>>(), get_added_p99_ms, 0.0..250.0, 0.0..1500.0);
}

/// Returns the p99 round trip of one of `stream_count` streams that each write 64 bytes every 25 ms.
fn measure_small_writes(link: &str, stream_count: u64, has_transfer: bool, seed: u64) -> Result<Duration, Failure> {
    let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 10_000);
    simulation.update_port(client, |_| link.parse().unwrap());
    let source = Source::Periodic { size: 64, interval: millis(25), count: 10_000 };
    let plan = StreamPlan::new(client, 0, source, Source::Echo);
    let start_stream = |index| simulation.add_stream(StreamPlan { start_delay: millis(7 * index), ..plan.clone() });
    let streams: Vec<_> = (0..stream_count).map(start_stream).collect();
    simulation.run_for(seconds(10))?;
    simulation.reset_latencies(streams[0]);
    if has_transfer {
        let plan = if seed.is_multiple_of(2) { StreamPlan::download } else { StreamPlan::upload };
        simulation.add_stream(plan(client, 0, 1 << 30));
    }
    simulation.run_for(seconds(20))?;
    Ok(Duration::from_micros(simulation.get_stream(streams[0]).latency_micros.value_at_quantile(0.99)))
}

/// An overload stops the copies, and the median of these p99s is then 0.6 to 1.5 s.
#[test]
fn random_loss_is_not_taken_for_an_overload_by_small_writes() -> TestResult {
    for link in ["rate=5 delay=40 queue=500 loss=0.03", "rate=5 delay=40 queue=500 loss=0.03 loss_burst=20"] {
        for (stream_count, has_transfer) in [(1, true), (1, false), (4, false)] {
            let latencies = (20..27).map(|seed| measure_small_writes(link, stream_count, has_transfer, seed));
            let mut latencies = latencies.collect::<Result<Vec<_>, _>>()?;
            latencies.sort();
            let median = latencies[latencies.len() / 2];
            assert!(median < millis(450), "{link}, {stream_count} streams, transfer: {has_transfer}: {latencies:?}");
        }
    }
    Ok(())
}

/// The lost flight needs retransmission timeouts, which closed the link in one seed of five.
#[test]
fn a_policer_of_1_mbit_s_that_starts_during_a_download_rarely_interrupts_a_stream() {
    assert_failure_count(1..=32, 2, "no fault touched", |seed| {
        let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
        simulation.steps_per_conservation_check = 10_000;
        let link: LinkConfig = "rate=20 delay=50 queue=1000".parse().unwrap();
        simulation.update_port(client, |_| link);
        simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 200));
        simulation.add_stream(StreamPlan { start_delay: seconds(8), ..StreamPlan::download(client, 0, 1 << 30) });
        simulation.run_for(seconds(11))?;
        simulation.set_link_config(LinkLocation::Downlink(client), link.with_rate_mbit(1.0).with_policer(20_000));
        simulation.run_for(seconds(15))
    });
}

/// A client adds the margin for its stalls to the heartbeat interval that it announces.
#[test]
fn a_client_that_never_stalls_has_no_margin() -> TestResult {
    for seed in 0..24 {
        let (mut simulation, client) = start_simulation(create_topology(3), seed)?;
        simulation.expectation = Expectation::Safety;
        simulation.update_port(client, |_| "rate=2 delay=350 queue=1000 loss=0.03".parse().unwrap());
        simulation.interceptor = Some(Box::new(move |route, record| {
            let mut bytes = record.clone();
            let mut rest = bytes.as_mut_slice();
            while route.source == client && !rest.is_empty() {
                if let Item::Frame(Frame::Ping { heartbeat_ms, .. }) = read_item(&mut rest).unwrap() {
                    assert_eq!(heartbeat_ms % 500, 0, "heartbeat_ms = {heartbeat_ms} with seed {seed}");
                }
            }
            vec![record]
        }));
        for _ in 0..10 {
            simulation.add_stream(StreamPlan::download(client, 0, 30_000));
            simulation.run_for(seconds(6))?;
        }
    }
    Ok(())
}

/// Open bugs. Each test is expected to fail.
mod known_issues {
    #[test]
    #[should_panic(expected = "the acknowledgements filled the uplink")]
    fn a_download_does_not_fill_an_uplink_of_64_kbit_s() {
        for seed in 0..48 {
            let links = ["rate=4 delay=350 queue=700", "rate=0.064 delay=350 queue_bytes=64000"];
            let result = super::measure_download(links[0], links[1], false, seed).unwrap();
            assert!(result.interruption_count == 0, "the acknowledgements filled the uplink: {result:?}");
        }
    }
}
