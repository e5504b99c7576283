//! Prints the figures in `docs/compatibility.md`.

use std::{
    io::{Read, Write},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use tempfile::TempDir;
use weir_lab::{AddressFamilies, LinkConfig};

use crate::{
    fixture::*,
    support::{deployment::*, *},
};

#[test]
#[ignore = "a measurement"]
fn measure_memory_during_a_4_gb_download() {
    let directory = TempDir::new().unwrap();
    let expected_hash = hash_file(&create_payload(directory.path(), 4_000_000_000));
    let network = DevNetwork::start(&[&format!("--service=web=127.0.0.1:{}", start_file_server(0, directory.path()))]);
    let script =
        format!("curl -sSf --proxy socks5h://{} http://web.weir/payload | sha256sum", network.clients[0].socks);
    let read_memory = || network.nodes.iter().map(Node::get_resident_bytes).collect::<Vec<_>>();
    let (mut samples, started_at) = (vec![read_memory()], Instant::now());
    let download = thread::spawn(move || read_output(Command::new("sh").args(["-c", &script])));
    while !download.is_finished() {
        thread::sleep(Duration::from_millis(100));
        samples.push(read_memory());
    }
    assert_eq!(download.join().unwrap(), expected_hash);
    println!("4 GB in {:.1?}. RSS in MB before it, and the maximum in each quarter:", started_at.elapsed());
    for (index, node) in network.nodes.iter().enumerate() {
        let periods = [&samples[..1]].into_iter().chain(samples.chunks(samples.len().div_ceil(4)));
        let maximums = periods.map(|period| period.iter().map(|sample| sample[index]).max().unwrap() as f64 / 1e6);
        println!("{:12} {:.1?}", node.name, maximums.collect::<Vec<_>>());
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_bytes_per_keystroke_and_per_gb() {
    const KEYSTROKE_COUNT: u64 = 200;
    let deployment = start_deployment(6);
    let client = deployment.start_client("laptop");
    let config = LinkConfig::default().with_rate_mbit(100.0).with_delay(Duration::from_millis(10));
    let link = add_access_link(&deployment, &client, config);
    let mut stream = open_echo_stream(&client);
    thread::sleep(Duration::from_secs(5));
    deployment.lab.reset_statistics();
    for _ in 0..KEYSTROKE_COUNT {
        // The size of OpenSSH's packet for one key.
        assert_echo(&mut stream, &[0; 36]);
        thread::sleep(Duration::from_millis(150));
    }
    println!("{} bytes per keystroke and its echo", count_bytes(&link) / KEYSTROKE_COUNT);
    let payload = create_payload(deployment.directory(), 1_000_000_000);
    deployment.lab.reset_statistics();
    read_output(&mut create_curl_command(&client));
    let [up, down] = [&link.forward, &link.reverse].map(|link| link.get_statistics().byte_count as f64 / 1e6);
    assert_eq!(hash_file(&client.directory().join("copy")), hash_file(&payload));
    println!("{down:.0} MB down and {up:.0} MB up per GB downloaded");
}

#[test]
#[ignore = "a measurement"]
fn measure_bytes_per_idle_day() {
    const PERIOD: Duration = Duration::from_secs(300);
    let deployment = start_deployment(6);
    let cases = [("just-used", "15m", false), ("long-idle", "1s", false), ("open-stream", "15m", true)];
    let clients = cases.map(|(name, idle_circuit_timeout, has_stream)| {
        let mut client = deployment.create_client(name, AddressFamilies::Ipv4);
        client.add_settings(&format!("client.idle_circuit_timeout = '{idle_circuit_timeout}'"));
        deployment.enroll_node(&client);
        client.start();
        let link = add_access_link(&deployment, &client, LinkConfig::default().with_delay(Duration::from_millis(20)));
        assert_download(&deployment, &client, 4 << 20);
        (link, has_stream.then(|| open_echo_stream(&client)), client)
    });
    thread::sleep(Duration::from_secs(20));
    deployment.lab.reset_statistics();
    thread::sleep(PERIOD);
    for (link, _, client) in &clients {
        let byte_count = count_bytes(link);
        let daily_megabytes = byte_count as f64 / PERIOD.as_secs_f64() * 86_400.0 / 1e6;
        println!("{}: {byte_count} bytes in {PERIOD:?}, or {daily_megabytes:.2} MB a day", client.name);
    }
}

/// Returns the time from the start of `weir connect`, with no client running, to the first byte of an echo.
fn time_cold_start(client: &HostedNode) -> Duration {
    let (mut command, started_at) = (client.create_command(&["connect", "echo"]), Instant::now());
    let mut process = Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()));
    process.0.stdin.as_mut().unwrap().write_all(b"x").unwrap();
    process.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    started_at.elapsed()
}

#[test]
#[ignore = "a measurement"]
fn measure_cold_start_on_a_700_ms_link() {
    let deployment = start_deployment(6);
    for index in 0..5 {
        let client = deployment.create_client(&format!("ship-{index}"), AddressFamilies::Ipv4);
        deployment.enroll_node(&client);
        let link = add_access_link(&deployment, &client, LinkConfig::default().with_delay(SATELLITE_DELAY));
        let time = time_cold_start(&client);
        let round_trip_count = time.div_duration_f64(2 * SATELLITE_DELAY);
        println!("{time:.2?}, {round_trip_count:.2} round trips, {} bytes", count_bytes(&link));
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_cost_of_a_silent_relay() {
    let deployment = start_deployment(6);
    let client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    deployment.enroll_node(&client);
    add_access_link(&deployment, &client, LinkConfig::default().with_delay(Duration::from_millis(20)));
    let print_times = |label| {
        let mut times: Vec<_> = (0..40).map(|_| time_cold_start(&client)).collect();
        times.sort();
        println!("{label}: median {:.0?}, slowest of 40 cold starts {:.0?}", times[20], &times[35..]);
    };
    print_times("no silent relay");
    deployment.relays[0].pause();
    // The other relays need this long to notice.
    thread::sleep(Duration::from_secs(5));
    print_times("one silent relay");
}

#[test]
#[ignore = "a measurement"]
fn measure_download_on_a_700_ms_link() {
    const PERIOD: Duration = Duration::from_secs(10);
    let deployment = start_deployment(6);
    let client = deployment.start_client("ship");
    let config = LinkConfig::default().with_rate_mbit(50.0).with_delay(SATELLITE_DELAY);
    let link = add_access_link(&deployment, &client, config);
    create_payload(deployment.directory(), 400_000_000);
    let _curl = Process::spawn(&mut create_curl_command(&client));
    for _ in 0..6 {
        link.reverse.reset_statistics();
        thread::sleep(PERIOD);
        println!("{:.1} Mbit/s", link.reverse.get_statistics().byte_count as f64 * 8e-6 / PERIOD.as_secs_f64());
    }
}
