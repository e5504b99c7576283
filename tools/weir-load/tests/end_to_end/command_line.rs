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
       \"nodes\": [{\"name\": \"client-0\", \"role\": \"client\"}]}" > "$2/temporary"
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
fn serve_run_and_check_work_together() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut service =
        create_command(directory, "serve --history service.jsonl").stdout(Stdio::piped()).spawn().unwrap();
    let address = BufReader::new(service.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let arguments = format!("run --direct {address} --loaded 100ms --probes 1 --bulk 2 --history generator.jsonl");
    let output = create_command(directory, &arguments).output().unwrap();
    kill_process(Pid::from_child(&service), Signal::TERM).unwrap();
    assert!(service.wait().unwrap().success() && output.status.success());

    assert_eq!(parse_stdout(&output)["classes"]["bulk"]["open_time"]["count"], 2);

    assert_eq!(parse_stdout(&run_command(directory, "check generator.jsonl service.jsonl", 0))["stream_count"], 3);
    let incomplete = parse_stdout(&run_command(directory, "check generator.jsonl", 1));
    assert_eq!(incomplete["violations"][0]["kind"], "missing-record");
    run_command(directory, "check generator.jsonl --ignore missing-record", 0);
}

const SCENARIO: &str = r#"
network.clients = 5
workload = { ramp = "0s", loaded = "1s", threads = 1 }
load.main = { probes = 2, clients = "client-0" }
figures.keystrokes = "loaded.round_trip_ms.count >= 1"
variants.limit = { met = {}, missed.figures.keystrokes = "loaded.round_trip_ms.count <= 0" }
"#;

#[test]
fn scenario_alternates_systems_stops_each_launcher_and_checks_limits() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("launcher"), LAUNCHER_SCRIPT).unwrap();
    fs::write(directory.path().join("case.toml"), SCENARIO.replace('\n', "\r\n")).unwrap();
    let output = run_command(directory.path(), "scenario case.toml --system 'script=sh launcher' --system direct", 1);
    let trials = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>().map(Result::unwrap);
    let describe_trial =
        |it: Value| format!("{} {} {}", it["case"], it["system"], it["failed_limits"]["keystrokes"].is_null());
    assert_eq!(
        trials.map(describe_trial).collect::<Vec<_>>().join(", ").replace('"', ""),
        "case/met script true, case/met direct true, case/missed script false, case/missed direct false"
    );
    assert!(String::from_utf8_lossy(&output.stderr).contains("script/direct"));
    assert_eq!(fs::read(directory.path().join("stopped")).unwrap(), b"\n\n");
}

#[test]
fn every_scenario_file_is_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let names: Vec<_> =
        fs::read_dir(&directory).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap()).collect();
    let output = run_command(&directory, &format!("scenario --list {}", names.join(" ")), 0);
    assert!(output.stdout.lines().count() > names.len());
}

#[test]
fn invalid_input_names_the_problem() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("network.json"), r#"{"clients": [{"socks": null}], "services": {}}"#).unwrap();
    fs::write(directory.path().join("case.toml"), SCENARIO).unwrap();
    fs::write(directory.path().join("cycle.toml"), "base = 'cycle.toml'").unwrap();
    for (arguments, expected) in [
        ("run --network missing.json", "missing.json"),
        ("run --network network.json --access http", "client 0 of network.json has no http entry"),
        ("scenario cycle.toml", "form a cycle"),
        ("scenario case.toml --system 'broken=sh -c \"echo no certificate\"'", "no certificate"),
        ("scenario case.toml --variant unknown", "unknown"),
        ("scenario case.toml --set load.main.bulks=1", "--bulks"),
        ("scenario case.toml --set workload.loaded=1500ms", "workload.loaded must be whole seconds"),
        ("scenario case.toml --set link.access.both=speed=5", "link.access"),
        ("scenario case.toml --set other:seed=1", "no system is named other"),
        ("scenario case.toml --set 'fault.late={at=\"1s\", nodes=\"relay\", action=\"kill\"}'", "fault.late.at"),
    ] {
        let output = create_command(directory.path(), arguments).env("TMPDIR", directory.path()).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(2) && message.contains(expected), "{arguments}: {message}");
    }
}
