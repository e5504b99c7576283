//! The memory promise, the release of credit, and rate limits.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use crate::{
    breaks::*,
    load::{Load, get_longest_pause_ms},
    scenario::*,
    support::*,
};

const TOTAL_BUFFER_LIMIT: f64 = (4 << 20) as f64;
const CIRCUIT_BUFFER_LIMIT: f64 = (64 << 10) as f64;
const SMALL_RELAYS: &str = "--relays 3 --set relay.total_buffer_limit=4MiB --set relay.circuit_buffer_limit=64KiB \
    --set client.standby_circuits=false";

/// Asserts the limits of [`SMALL_RELAYS`], and returns the bytes that all relays have queued.
#[track_caller]
fn assert_buffer_limits(scenario: &Scenario<'_>) -> f64 {
    let check_relay = |relay: &Node| {
        let metrics = relay.read_metrics();
        assert!(metrics["weir_relay_buffer_bytes"] <= TOTAL_BUFFER_LIMIT, "{metrics:#?}");
        assert!(metrics["weir_relay_reserved_bytes"] <= TOTAL_BUFFER_LIMIT, "{metrics:#?}");
        assert!(metrics["weir_relay_largest_circuit_bytes"] <= CIRCUIT_BUFFER_LIMIT, "{metrics:#?}");
        metrics["weir_relay_queued_bytes"]
    };
    scenario.select_nodes("relay").into_iter().map(check_relay).sum()
}

fn sample_buffer_limits(scenario: &Scenario<'_>, duration: Duration) {
    let started_at = Instant::now();
    wait_until("the sampling ends", || {
        assert_buffer_limits(scenario);
        started_at.elapsed() > duration
    });
}

fn wait_until_stalled(node: &Node, stream_count: usize) {
    let name = format!("weir_{}_credit_blocked_streams", node.role);
    wait_until("every stream waits for credit", || node.read_metric(&name) == stream_count as f64);
}

#[test]
fn stalled_readers_leave_nothing_queued_at_relays() {
    run_scenario(SMALL_RELAYS, |mut scenario| {
        // The service reads again after --loaded, which the abort precedes.
        let load = scenario.start_load(0, "--stalled 16 --direction both --circuits 8");
        wait_until_stalled(scenario.get_client(0), 16);
        wait_until_stalled(scenario.get_node("connector-0"), 16);
        wait_until("the relays' queues are empty", || assert_buffer_limits(&scenario) == 0.0);

        let other_load = scenario.start_load(0, "--probes 8 --circuits 8");
        sample_buffer_limits(&scenario, Duration::from_secs(2));
        assert!(other_load.assert_success().loaded.scheduled > 0);
        assert_no_event(scenario.get_client(0), INTERRUPTED);
        load.abort();
    });
}

#[test]
fn relays_keep_their_limits_while_a_client_is_paused() {
    run_scenario(&format!("{SMALL_RELAYS} --clients 2"), |mut scenario| {
        let links = [0, 1].map(|client_index| scenario.add_access_link(client_index, create_link_config(20.0, 20)));
        let other_load = scenario.start_load(1, "--probes 2 --bulk 1");
        // The windows of these circuits add up to twice the total limit.
        let load = scenario.start_load(0, "--bulk 128 --circuits 128");
        scenario.wait_for_streams(0, 128);
        scenario.wait_for_streams(1, 3);
        scenario.get_client(0).pause();
        wait_until("the relays queue cells", || assert_buffer_limits(&scenario) > 0.0);
        sample_buffer_limits(&scenario, Duration::from_secs(4));
        let queued_bytes = assert_buffer_limits(&scenario);
        let pause_ms = get_longest_pause_ms(&other_load.assert_success());
        println!("measured paused client: {queued_bytes} bytes queued, longest pause of others {pause_ms:.0} ms");
        assert_no_event(scenario.get_client(1), INTERRUPTED);

        // The 128 streams have buffered over 100 MB.
        links[0].reverse.set_config(weir_lab::LinkConfig::default()).unwrap();
        scenario.get_client(0).resume();
        load.assert_success();
        assert_eq!(scenario.assert_valid_history_within(TIMEOUT).reset_stream_count, 0);
    });
}

#[test]
fn a_full_relay_refuses_new_circuits_and_carries_existing_ones() {
    run_scenario(&format!("{SMALL_RELAYS} --clients 2"), |mut scenario| {
        scenario.add_access_link(1, create_link_config(10.0, 20));
        let existing_load = scenario.start_load(1, "--probes 2 --bulk 2 --direction both");
        scenario.wait_for_streams(1, 4);
        // The floors of these circuits alone exceed the limit.
        let new_load = scenario.start_load(0, "--idle 2000 --circuits 2000");
        let is_refusing = |relay: &&Node| {
            relay.read_metrics().contains_key("weir_relay_refused_circuits_total{reason=\"buffer_limit\"}")
        };
        wait_until("a relay refuses a circuit", || {
            assert_buffer_limits(&scenario);
            scenario.select_nodes("relay").iter().any(is_refusing)
        });
        sample_buffer_limits(&scenario, Duration::from_secs(2));
        existing_load.assert_success();
        (0..2).for_each(|client_index| assert_no_event(scenario.get_client(client_index), INTERRUPTED));
        new_load.abort();
    });
}

fn count_descriptors(node: &Node) -> usize {
    fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().count()
}

#[test]
fn streams_aborted_while_stalled_leak_no_credit_memory_or_descriptors() {
    const STREAM_COUNT: usize = 2000;
    const BATCH_SIZE: usize = 250;
    // A routed host has a fast loopback device, since it does not shape it.
    let add_host = |lab: &weir_lab::Lab| lab.add_host("network").unwrap();
    let arguments = "--relays 3 --set client.idle_circuit_timeout=1s --set client.buffer_limit=128MiB \
        --set connector.buffer_limit=128MiB";
    run_scenario_on_host(add_host, arguments, |mut scenario| {
        limit_socket_buffers(scenario.host, 16 << 10);
        let nodes: Vec<_> = scenario.nodes.iter().filter(|node| node.role != "controller").cloned().collect();
        let endpoints = &nodes[3..];
        let read_gauge = |node: &Node, name: &str| node.read_metric(&format!("weir_{}_{name}", node.role));
        let wait_until_idle = || {
            wait_until("no circuit is left", || nodes.iter().all(|node| read_gauge(node, "circuits") == 0.0));
            for name in ["streams", "buffer_bytes"] {
                wait_until(&format!("{name} is 0"), || endpoints.iter().all(|node| read_gauge(node, name) == 0.0));
            }
            wait_until("no cell is queued", || nodes[..3].iter().all(|node| read_gauge(node, "queued_bytes") == 0.0));
        };
        wait_until_idle();
        // Both gauges come from one scrape. Only a relay reserves anything for its links.
        let get_usage = |node: &Node| {
            let metrics = node.read_metrics();
            let link_bytes = metrics.get("weir_relay_link_reserved_bytes").copied().unwrap_or(0.0);
            (metrics[&format!("weir_{}_reserved_bytes", node.role)] - link_bytes, link_bytes, count_descriptors(node))
        };
        let idle_usage: Vec<_> = nodes.iter().map(get_usage).collect();

        // A generator that is filling 2,000 windows at once can be too late for the SOCKS5 handshake timeout.
        let start_batch = |batch_count| {
            let load = scenario.start_load(0, &format!("--stalled {BATCH_SIZE} --direction both --circuits 8"));
            endpoints.iter().for_each(|node| wait_until_stalled(node, batch_count * BATCH_SIZE));
            load
        };
        let loads: Vec<_> = (1..=STREAM_COUNT / BATCH_SIZE).map(start_batch).collect();
        loads.into_iter().for_each(Load::abort);
        wait_until_idle();
        for (node, (_, idle_link_bytes, idle_descriptor_count)) in nodes.iter().zip(idle_usage) {
            wait_until(&format!("{} reserves nothing for circuits or streams", node.name), || get_usage(node).0 == 0.0);
            let description =
                format!("{} is back at {idle_link_bytes} bytes, {idle_descriptor_count} descriptors", node.name);
            wait_until(&description, || {
                let (_, link_bytes, descriptor_count) = get_usage(node);
                // Two links between relays may have opened, with 540 kB of unspent credit each. A node has at most
                // four neighbors, with two connections each.
                link_bytes <= idle_link_bytes + 1.1e6 && descriptor_count <= idle_descriptor_count + 8
            });
        }

        let load = scenario.start_load(0, "--bulk 8 --direction both --circuits 8");
        scenario.wait_for_streams(0, 8);
        load.assert_success();
    });
}

/// Samples the counters twice, and asserts that each grew, and by no more than `bytes_per_second` allows.
fn assert_rate_limit(bytes_per_second: f64, read_counters: impl Fn() -> Vec<f64>) {
    const BURST_SECONDS: f64 = 0.25;
    let (started_at, before) = (Instant::now(), read_counters());
    thread::sleep(Duration::from_secs(3));
    let (after, seconds) = (read_counters(), started_at.elapsed().as_secs_f64());
    for byte_count in after.iter().zip(before).map(|(after, before)| after - before) {
        println!("measured rate limit: {:.0}% of the limit", 100.0 * byte_count / seconds / bytes_per_second);
        assert!(byte_count > 0.0 && byte_count <= bytes_per_second * (seconds + BURST_SECONDS), "{byte_count} bytes");
    }
}

/// Returns the last time at which the connector was seen without a stream, or else `started_at`.
fn wait_for_first_stream(scenario: &Scenario<'_>, mut started_at: Instant) -> Instant {
    wait_until("the connector has a stream", || {
        let polled_at = Instant::now();
        let has_stream = scenario.get_node("connector-0").read_metric("weir_connector_streams") > 0.0;
        started_at = if has_stream { started_at } else { polled_at };
        has_stream
    });
    started_at
}

/// For counters behind the limiter that were 0 at `started_at`. A later first sample would miss the bytes in transit.
fn assert_total_rate_limit(bytes_per_second: f64, started_at: Instant, read_counters: impl Fn() -> Vec<f64>) {
    const BURST_SECONDS: f64 = 0.05;
    let before = read_counters();
    thread::sleep(Duration::from_secs(4));
    let (after, seconds) = (read_counters(), started_at.elapsed().as_secs_f64());
    for (byte_count, before) in after.into_iter().zip(before) {
        println!("measured rate limit: {:.0}% of the limit", 100.0 * byte_count / seconds / bytes_per_second);
        assert!(
            byte_count > before && byte_count <= bytes_per_second * (seconds + BURST_SECONDS),
            "{byte_count} bytes"
        );
    }
}

#[test]
fn a_service_rate_limit_holds_in_each_direction() {
    run_scenario("--set connector.services.load.rate_limit=2MB/s", |mut scenario| {
        let started_at = Instant::now();
        let load = scenario.start_load(0, "--bulk 4 --direction both --circuits 2");
        let started_at = wait_for_first_stream(&scenario, started_at);
        scenario.wait_for_streams(0, 4);
        assert_total_rate_limit(2e6, started_at, || {
            let status = scenario.clients[0].get_status();
            let sum = |key| status["streams"].as_array().unwrap().iter().map(|it| it[key].as_f64().unwrap()).sum();
            vec![sum("confirmed_offset"), sum("received_offset")]
        });
        load.assert_success();
    });
}

#[test]
fn a_service_rate_limit_holds_over_all_workers_and_is_shared_by_their_streams() {
    run_scenario("--set connector.services.load.rate_limit=2MB/s --set relay.workers=2", |mut scenario| {
        let started_at = Instant::now();
        let load = scenario.start_load(0, "--bulk 16 --circuits 16");
        let started_at = wait_for_first_stream(&scenario, started_at);
        scenario.wait_for_streams(0, 16);
        let read_offsets = || {
            let status = scenario.clients[0].get_status();
            let streams = status["streams"].as_array().unwrap().iter();
            streams.map(|it| it["received_offset"].as_f64().unwrap()).collect::<Vec<_>>()
        };
        assert_total_rate_limit(2e6, started_at, || vec![read_offsets().iter().sum()]);
        assert_rate_limit(2e6 / 8.0, read_offsets);
        load.abort();
    });
}

#[test]
fn a_relay_bandwidth_limit_holds_over_all_workers() {
    run_scenario("--relays 3 --clients 3 --set relay.workers=2 --set relay.bandwidth_limit=4MB/s", |mut scenario| {
        let loads = [0, 1, 2].map(|client_index| scenario.start_load(client_index, "--bulk 1 --direction both"));
        (0..3).for_each(|client_index| scenario.wait_for_streams(client_index, 1));
        let read_counter = |relay: &Node| relay.read_metric("weir_relay_forwarded_bytes_total");
        assert_rate_limit(4e6, || scenario.select_nodes("relay").into_iter().map(read_counter).collect());
        loads.into_iter().for_each(|load| drop(load.assert_success()));
    });
}
