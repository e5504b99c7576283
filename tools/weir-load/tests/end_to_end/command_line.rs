use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// A launcher whose five clients forward straight to the service. It counts its terminations in `stopped`.
const LAUNCHER_SCRIPT: &str = r#"
trap 'echo >> stopped; exit' TERM
client="{\"forwards\": {\"load\": \"${8#load=}\"}}"
mkdir "$2"
echo "{\"clients\": [$client, $client, $client, $client, $client],
       \"services\": {\"load\": {\"host\": \"load.weir\", \"port\": 1}},
       \"nodes\": [{\"name\": \"relay-0\", \"role\": \"relay\", \"pid\": $$}]}" > "$2/temporary"
mv "$2/temporary" "$2/network.json"
while sleep 0.05; do :; done
"#;

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_weir-load"));
    command.current_dir(directory).args(shlex::split(arguments).unwrap());
    command
}

fn run_command(directory: &Path, arguments: &str, expected_status: i32) -> Output {
    let output = create_command(directory, arguments).output().unwrap();
    assert_eq!(output.status.code(), Some(expected_status), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    output
}

fn parse_stdout(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn serve_run_merge_and_check_work_together() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut service =
        create_command(directory, "serve --history service.jsonl").stdout(Stdio::piped()).spawn().unwrap();
    let address = BufReader::new(service.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let arguments = format!("run --direct {address} --loaded 100ms --probes 1 --bulk 2 --history generator.jsonl");
    let output = create_command(directory, &arguments).output().unwrap();
    kill_process(Pid::from_child(&service), Signal::TERM).unwrap();
    assert!(service.wait().unwrap().success() && output.status.success());

    fs::write(directory.join("report.json"), &output.stdout).unwrap();
    let merged = parse_stdout(&run_command(directory, "merge report.json report.json", 0));
    assert_eq!(merged["classes"]["bulk"]["open_time"]["count"], 4);

    assert_eq!(parse_stdout(&run_command(directory, "check generator.jsonl service.jsonl", 0))["stream_count"], 3);
    let incomplete = parse_stdout(&run_command(directory, "check generator.jsonl", 1));
    assert_eq!(incomplete["violations"][0]["kind"], "missing-record");
    run_command(directory, "check generator.jsonl --ignore missing-record", 0);
}

#[test]
fn bench_alternates_systems_and_stops_each_launcher() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("launcher"), LAUNCHER_SCRIPT).unwrap();
    let arguments = "bench --system 'script=sh launcher' --system direct --repeats 2 --duration 50ms \
                     --case bulk-up-s --case 'custom=--loaded 10ms --idle 2'";
    let output = run_command(directory.path(), arguments, 0);
    let report = parse_stdout(&output);
    let runs = report["runs"].as_array().unwrap();
    let names: Vec<_> =
        runs.iter().map(|run| [&run["system"], &run["case"]].map(|name| name.as_str().unwrap())).collect();
    let repeat =
        [["script", "bulk-up-single"], ["script", "custom"], ["direct", "bulk-up-single"], ["direct", "custom"]];
    assert_eq!(names, repeat.repeat(2));
    assert!(runs[0]["report"]["nodes"][0]["peak_rss_bytes"].as_u64().unwrap() > 0);
    assert!(String::from_utf8_lossy(&output.stderr).contains("script/direct"));
    assert_eq!(fs::read(directory.path().join("stopped")).unwrap(), b"\n\n");
}

#[test]
fn invalid_input_names_the_problem() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("network.json"), r#"{"clients": [{"socks": null}], "services": {}}"#).unwrap();
    for (arguments, expected) in [
        ("run --network missing.json", "missing.json"),
        ("run --network network.json --access http", "client 0 of network.json has no http entry"),
        ("bench --system 'broken=sh -c \"echo no certificate\"'", "no certificate"),
        ("bench --system direct --case unknown", "--case unknown"),
        ("bench --system direct --case 'custom=--bulk-clients 9'", "--bulk-clients"),
        ("bench --system direct --case 'custom=--warmup 1m'", "--warmup"),
        ("bench --system direct --access other=http", "no such system"),
    ] {
        let message = String::from_utf8(run_command(directory.path(), arguments, 2).stderr).unwrap();
        assert!(message.contains(expected), "{arguments}: {message}");
    }
}
