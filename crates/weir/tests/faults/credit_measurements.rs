//! Prints the figures in `docs/performance/memory.md` that need real sockets.

use std::{
    collections::BTreeMap,
    sync::{
        Barrier,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use tokio::{io::AsyncReadExt, net::TcpSocket};
use weir_lab::{DuplexLink, LinkConfig};
use weir_load::{Access, History, Network, Report, Workload, report::StreamClass, run_workload};
use weir_proto::wire::{BodyWriter, CELL_SIZE, Frame, MAX_BODY_SIZE, MAX_CHUNK_LENGTH, Message, Signal, encode_item};

use crate::{
    scenario::*,
    support::{
        raw_client::{RawClient, create_runtime, encode_cells},
        *,
    },
};

const MIB: f64 = (1 << 20) as f64;

/// Every circuit crosses the connector's only link. `WEIR_DEV_ARGUMENTS` adds settings, such as `--set relay.pacing=false`.
fn get_one_link_arguments() -> String {
    let extra_arguments = std::env::var("WEIR_DEV_ARGUMENTS").unwrap_or_default();
    format!("--relays 3 --set connector.relay_count=1 --set client.standby_circuits=false {extra_arguments}")
}

fn create_bottleneck_config(rate_mbit: f64, rtt_ms: u64) -> LinkConfig {
    create_link_config(rate_mbit, rtt_ms).with_queue_time(Duration::from_millis(100))
}

/// Leaves applications with small buffers, so that thousands can stall, and lets links grow theirs.
fn set_socket_buffer_limit(scenario: &Scenario<'_>, max_size: usize) {
    for name in ["net.ipv4.tcp_rmem", "net.ipv4.tcp_wmem"] {
        scenario.host.set_sysctl(name, &format!("4096 {} {max_size}", 32 << 10)).unwrap();
    }
}

/// Restarts the connector behind a link whose forward direction leaves the site.
fn add_site_link(scenario: &mut Scenario<'_>, config: LinkConfig) -> DuplexLink {
    let link = scenario.restart_behind_link("connector-0", config);
    (0..scenario.clients.len()).for_each(|client_index| scenario.wait_until_reachable(client_index));
    link
}

/// Returns the highest value of each gauge at any relay during `duration`.
fn sample_relay_peaks(scenario: &Scenario<'_>, duration: Duration) -> BTreeMap<String, f64> {
    let (started_at, mut peaks) = (Instant::now(), BTreeMap::<String, f64>::new());
    while started_at.elapsed() < duration {
        for relay in scenario.select_nodes("relay") {
            let resident = ("resident_bytes".to_owned(), relay.get_resident_bytes() as f64);
            for (name, value) in relay.read_metrics().into_iter().chain([resident]) {
                let peak = peaks.entry(name.trim_start_matches("weir_relay_").to_owned()).or_default();
                *peak = peak.max(value);
            }
        }
        thread::sleep(Duration::from_millis(500));
    }
    peaks
}

fn format_memory(peaks: &BTreeMap<String, f64>) -> String {
    let format_gauge = |name| format!("{name} {:.2}", peaks[&format!("{name}_bytes")] / MIB);
    let sizes = ["buffer", "reserved", "largest_circuit", "resident", "socket_memory"].map(format_gauge).join(", ");
    let evicted_count = peaks.get("destroyed_circuits_total{reason=\"buffer_limit\"}").unwrap_or(&0.0);
    format!("MiB: {sizes}; {} circuits, {evicted_count} evicted", peaks["circuits"])
}

fn format_requests(report: &Report) -> String {
    let requests = &report.classes[&StreamClass::Request];
    let [first_byte, completion] = [&requests.time_to_first_byte, &requests.completion_time]
        .map(|histogram| [50.0, 99.0].map(|percentile| histogram.get_percentile_ms(percentile).unwrap().round()));
    format!("p50 and p99 in ms: first byte {first_byte:?}, completion {completion:?}")
}

fn read_relay_cpu_seconds(scenario: &Scenario<'_>) -> f64 {
    let read_nanoseconds = |relay: &&Node| {
        let tasks = std::fs::read_dir(format!("/proc/{}/task", relay.pid)).unwrap();
        let lines = tasks.filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("schedstat")).ok());
        lines.map(|line| line.split(' ').next().unwrap().parse::<f64>().unwrap()).sum::<f64>()
    };
    scenario.select_nodes("relay").iter().map(read_nanoseconds).sum::<f64>() / 1e9
}

/// 1,000 stalled and 50 backlogged circuits share a site's link. Half of the stalled ones have a paused client, and
/// the others an application that does not read. Ten of the backlogged ones start late.
fn measure_shares(direction: &'static str) {
    const RATE_MBIT: f64 = 100.0;
    const RTTS_MS: [u64; 5] = [5, 20, 60, 150, 300];
    let [stalled_client, paused_client, probing_client] = [5, 6, 7];
    let arguments = format!("{} --clients 8 --set relay.client_link_timeout=10m", get_one_link_arguments());
    run_scenario(&arguments, |mut scenario| {
        set_socket_buffer_limit(&scenario, 6 << 20);
        let site_link = add_site_link(&mut scenario, create_bottleneck_config(RATE_MBIT, 10));
        for (client_index, rtt_ms) in RTTS_MS.into_iter().enumerate() {
            scenario.add_access_link(client_index, create_link_config(1000.0, rtt_ms));
        }
        let loaded_link = if direction == "down" { &site_link.forward } else { &site_link.reverse };
        let start_load = |scenario: &mut Scenario<'_>, client_index, options: &str| {
            scenario.start_load(client_index, &format!("{options} --direction {direction} --timeout 10s"))
        };
        let stalled_loads = [
            start_load(&mut scenario, stalled_client, "--stalled 500 --circuits 500"),
            start_load(&mut scenario, paused_client, "--bulk 500 --circuits 500"),
        ];
        thread::sleep(Duration::from_secs(10));
        scenario.get_client(paused_client).pause();
        // Filling the windows of the stalled circuits takes most of a minute at this rate.
        while loaded_link.get_statistics().get_utilization() > 0.1 {
            loaded_link.reset_statistics();
            thread::sleep(Duration::from_secs(1));
        }

        let probe_options = "--probes 2 --probe-interval 10ms --unloaded 4s --loaded 30s";
        let probes = scenario.start_load(probing_client, probe_options);
        thread::sleep(Duration::from_secs(4));
        let mut loads = Vec::new();
        for client_index in 1..RTTS_MS.len() {
            loads.push(start_load(&mut scenario, client_index, "--bulk 10 --circuits 10 --warmup 15s --loaded 30s"));
        }
        thread::sleep(Duration::from_secs(10));
        loads.insert(0, start_load(&mut scenario, 0, "--bulk 10 --circuits 10 --warmup 5s --loaded 20s"));
        thread::sleep(Duration::from_secs(5));
        loaded_link.reset_statistics();
        let start_cpu_seconds = read_relay_cpu_seconds(&scenario);
        let peaks = sample_relay_peaks(&scenario, Duration::from_secs(14));
        let (statistics, cpu_seconds) = (loaded_link.get_statistics(), read_relay_cpu_seconds(&scenario));
        thread::sleep(Duration::from_secs(2));

        let streams: Vec<_> = loads.into_iter().map(|load| load.finish().measurements.streams).collect();
        let share_mbit = RATE_MBIT / 50.0 * MAX_BODY_SIZE as f64 / (MAX_CHUNK_LENGTH * CELL_SIZE) as f64;
        let format_lowest = |streams: &Vec<weir_load::report::StreamReport>| {
            format!("{:.3}", streams.iter().map(|it| it.goodput_mbit_s / share_mbit).fold(f64::MAX, f64::min))
        };
        let rates: Vec<_> = streams.iter().flatten().map(|it| it.goodput_mbit_s).collect();
        let (lowest_rate, total_rate) = (rates.iter().copied().fold(f64::MAX, f64::min), rates.iter().sum::<f64>());
        println!(
            "measured goodput {direction}: {total_rate:.1} Mbit/s in all, the lowest has {:.3} of an equal part",
            lowest_rate * rates.len() as f64 / total_rate
        );
        println!(
            "measured shares {direction}: lowest at each RTT [{}], mean {:.3}, busy {:.3}, longest pause {:.0} ms, \
             added p99 {:.1?} ms, relay CPU {:.1}%, {}",
            streams.iter().map(format_lowest).collect::<Vec<_>>().join(" "),
            streams.iter().flatten().map(|it| it.goodput_mbit_s / share_mbit).sum::<f64>() / 50.0,
            statistics.get_utilization(),
            streams.iter().flatten().map(|it| it.longest_pause_ms).fold(0.0, f64::max),
            probes.finish().summary.get("added_p99_ms"),
            100.0 * (cpu_seconds - start_cpu_seconds) / 3.0 / statistics.elapsed_time.as_secs_f64(),
            format_memory(&peaks),
        );
        stalled_loads.into_iter().for_each(|load| load.abort());
    });
}

#[test]
#[ignore = "a measurement"]
fn measure_download_shares() {
    measure_shares("down");
}

#[test]
#[ignore = "a measurement"]
fn measure_upload_shares() {
    measure_shares("up");
}

/// Times 10 KB replies beside four downloads of the same session, once those have run for 30 s.
fn measure_replies_beside_a_backlog(rate_mbit: f64, rtt_ms: u64, request_rate: f64) {
    run_scenario(&get_one_link_arguments(), |mut scenario| {
        let config = create_link_config(rate_mbit, rtt_ms).with_queue_time(Duration::from_secs(1));
        let link = scenario.add_access_link(0, config);
        let downloads = scenario.start_load(0, "--bulk 4 --direction down --timeout 120s");
        thread::sleep(Duration::from_secs(30));
        link.reverse.reset_statistics();
        let options = format!("--request-rate {request_rate} --reply-size 10kB --skew 0 --timeout 120s");
        let requests = scenario.start_load(0, &options);
        let peaks = sample_relay_peaks(&scenario, Duration::from_secs(40));
        println!(
            "measured replies beside a backlog at {rate_mbit} Mbit/s: {}; busy {:.2}, {} bytes in one circuit",
            format_requests(&requests.assert_success()),
            link.reverse.get_statistics().get_utilization(),
            peaks["largest_circuit_bytes"],
        );
        downloads.abort();
    });
}

#[test]
#[ignore = "a measurement"]
fn measure_replies_beside_a_backlog_at_128_kbit() {
    measure_replies_beside_a_backlog(0.128, 600, 0.2);
}

#[test]
#[ignore = "a measurement"]
fn measure_replies_beside_a_backlog_at_1_mbit() {
    measure_replies_beside_a_backlog(1.0, 40, 1.0);
}

#[test]
#[ignore = "a measurement"]
fn measure_replies() {
    run_scenario(&format!("{} --clients 2", get_one_link_arguments()), |mut scenario| {
        set_socket_buffer_limit(&scenario, 6 << 20);
        add_site_link(&mut scenario, create_bottleneck_config(100.0, 50));
        let send_requests = |scenario: &Scenario<'_>, access, options| {
            let mut target = Network::load(&scenario.get_network_file()).unwrap().create_target(access).unwrap();
            target.clients.truncate(1);
            target.select_services(&[SERVICE.into()]).unwrap();
            let options = format!("--request-rate 4 --reply-size 100kB --skew 0 --loaded 12s {options}");
            let workload = Workload::parse_arguments(&options).unwrap();
            let report = create_runtime().block_on(run_workload(&target, &workload, History::disabled())).unwrap();
            assert_eq!(report.count_errors(), 0);
            format_requests(&report)
        };
        // The first run builds the circuits and lets the pacer measure the link.
        send_requests(&scenario, Access::Socks, "--circuits 16");
        println!("measured replies through a forward: {}", send_requests(&scenario, Access::Forward, ""));
        let load = scenario.start_load(1, "--bulk 50 --circuits 50");
        thread::sleep(Duration::from_secs(3));
        println!("measured replies beside 50 downloads: {}", send_requests(&scenario, Access::Socks, "--circuits 16"));
        load.abort();
    });
}

#[test]
#[ignore = "a measurement"]
fn measure_a_stalled_download() {
    run_scenario(&get_one_link_arguments(), |mut scenario| {
        set_socket_buffer_limit(&scenario, 6 << 20);
        let load = scenario.start_load(0, "--stalled 1");
        thread::sleep(Duration::from_secs(2));
        let peaks = sample_relay_peaks(&scenario, Duration::from_secs(3));
        println!("measured stalled download: {} bytes queued, {}", peaks["queued_bytes"], format_memory(&peaks));
        load.abort();
    });
}

#[test]
#[ignore = "a measurement"]
fn measure_a_long_link() {
    // 4 MiB is Linux's default limit on a send buffer.
    for (rtt_ms, buffer_mib) in [(100, 128), (250, 128), (250, 4)] {
        run_scenario(&format!("{} --clients 2", get_one_link_arguments()), |mut scenario| {
            set_socket_buffer_limit(&scenario, buffer_mib << 20);
            add_site_link(&mut scenario, create_bottleneck_config(2000.0, rtt_ms));
            let options = "--bulk 1000 --circuits 1000 --warmup 12s --loaded 20s --timeout 10s";
            let loads = [0, 1].map(|client_index| scenario.start_load(client_index, options));
            let peaks = sample_relay_peaks(&scenario, Duration::from_secs(22));
            let gbit_s: f64 = loads.into_iter().map(|load| load.finish().summary["goodput_gbit_s"]).sum();
            println!(
                "measured {rtt_ms} ms link, {buffer_mib} MiB sockets: {gbit_s:.2} Gbit/s, {}",
                format_memory(&peaks)
            );
        });
    }
}

/// Writes `byte_count` bytes to every connection.
async fn serve_downloads(port: u16, byte_count: u64) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_send_buffer_size(64 << 10).unwrap();
    socket.bind(([127, 0, 0, 1], port).into()).unwrap();
    let listener = socket.listen(4096).unwrap();
    while let Ok((mut connection, _)) = listener.accept().await {
        tokio::spawn(async move { tokio::io::copy(&mut tokio::io::repeat(0).take(byte_count), &mut connection).await });
    }
}

/// Each peer builds its circuits, opens a download with unlimited credit on each, and from then on only sends pings.
#[test]
#[ignore = "a measurement"]
fn measure_peers_that_never_read() {
    const PEER_COUNT: usize = 30;
    const CIRCUITS_PER_PEER: usize = 1000;
    const SERVICE_PORTS: [u16; 3] = [7001, 7002, 7003];
    let services = SERVICE_PORTS.map(|port| format!("--service source-{port}=127.0.0.1:{port}")).join(" ");
    let arguments = format!(
        "--relays 3 --connectors 2 {services} --set relay.total_buffer_limit=256MiB --set relay.max_links_per_identity=64 \
        --set relay.max_circuits_per_identity=40000 --set connector.max_circuits_per_identity=40000 \
        --set connector.max_streams_per_identity=40000 --set connector.buffer_limit=2GiB"
    );
    run_scenario_on_host(
        |lab| lab.add_host("network").unwrap(),
        &arguments,
        |scenario| {
            set_socket_buffer_limit(&scenario, 6 << 20);
            let services = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_io().build().unwrap();
            // The short downloads fit in the kernel and close, which keeps this process below 20,000 descriptors.
            for (port, byte_count) in SERVICE_PORTS.into_iter().zip([u64::MAX, 96 << 10, 96 << 10]) {
                services.spawn(serve_downloads(port, byte_count));
            }
            let identity = scenario.get_client(0).load_identity();
            let load_hop = |name| (name, scenario.get_node(name).load_identity().credential().keys);
            let paths =
                ["connector-0", "connector-1"].map(|name| ["relay-0", "relay-1", "relay-2", name].map(load_hop));
            let (entry, barrier, is_done) =
                (scenario.get_node("relay-0"), Barrier::new(PEER_COUNT + 1), AtomicBool::new(false));
            let run_peer = |peer_index: usize| {
                let path = paths[peer_index % paths.len()];
                let mut peer = RawClient::connect(entry, &identity).unwrap();
                let build_circuit = |_| {
                    (0..)
                        .zip(path)
                        .for_each(|(index, (name, keys))| peer.add_hop(index, name, keys, &identity).unwrap());
                    peer.take_circuit()
                };
                let circuits: Vec<_> = (0..CIRCUITS_PER_PEER).map(build_circuit).collect();
                barrier.wait();
                let service = format!("source-{}", SERVICE_PORTS[peer_index % SERVICE_PORTS.len()]);
                for (circuit, mut layers) in circuits {
                    let open = Signal::Open { stream: 0, service: service.parse().unwrap(), granted: u64::MAX };
                    let (open, mut body) = (encode_item(&open), [0; 128]);
                    let segment = Message::Segment { offset: 0, needs_ack: false };
                    BodyWriter::new(&mut body).write_item(&segment, open.len()).unwrap().copy_from_slice(&open);
                    peer.send_record(&encode_cells(circuit, &mut layers, true, &body));
                    thread::sleep(Duration::from_millis(15));
                }
                while !is_done.load(Relaxed) {
                    peer.send_record(&Frame::Ping { sent_at: 0, heartbeat_ms: 1000 }.encode_record());
                    thread::sleep(Duration::from_millis(500));
                }
            };
            thread::scope(|scope| {
                (0..PEER_COUNT).for_each(|peer_index| drop(scope.spawn(move || run_peer(peer_index))));
                barrier.wait();
                let peaks = sample_relay_peaks(&scenario, Duration::from_secs(35));
                is_done.store(true, Relaxed);
                let count_opened = |node: &&Node| node.read_events("stream_opened").len();
                let stream_count: usize = scenario.select_nodes("connector").iter().map(count_opened).sum();
                println!("measured peers that never read: {stream_count} streams, {}", format_memory(&peaks));
            });
        },
    );
}
