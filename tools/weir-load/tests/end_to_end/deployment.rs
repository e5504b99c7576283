//! Runs generated deployments: on loopback through `weir-host`, and as scenarios.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use serde_json::Value;
use tempfile::TempDir;

const WEIR_LOAD: &str = env!("CARGO_BIN_EXE_weir-load");

struct Deployment {
    directory: TempDir,
    /// Every host's address without its last number. It includes the process id, so that concurrent runs share no port.
    prefix: String,
}

fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?}: {}\n{stdout}{stderr}", output.status);
    stdout.into()
}

fn get_binary_directory() -> &'static Path {
    let directory = Path::new(WEIR_LOAD).parent().unwrap();
    let (binary, crates) = (directory.join("weir"), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates"));
    let find_newer_sources =
        || run_command(Command::new("find").arg(crates).args(["-path", "*/crates/*/src/*.rs", "-newer"]).arg(&binary));
    // `cargo test --workspace` has built it already, and with other features than this build would have.
    if !binary.exists() || !find_newer_sources().is_empty() {
        let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
        run_command(Command::new(env!("CARGO")).args(["build", "--package", "weir", "--profile", profile]));
    }
    directory
}

impl Deployment {
    fn create() -> Self {
        let [.., high, low] = std::process::id().to_be_bytes();
        let deployment = Self { directory: TempDir::new().unwrap(), prefix: format!("127.{}.{low}.", high | 128) };
        let example = include_str!("../../../../examples/loopback.toml");
        let specification = example.replace("127.0.1.", &deployment.prefix).replace("clients = 500", "clients = 40");
        std::fs::write(deployment.get_path("hosts.toml"), format!("rtt_ms = [[1, 2], [2, 1]]\n{specification}"))
            .unwrap();
        run_command(
            Command::new(WEIR_LOAD).arg("deploy").args(["hosts.toml", "written"].map(|it| deployment.get_path(it))),
        );
        std::fs::rename(deployment.get_path("written"), deployment.get_path("moved")).unwrap();
        deployment
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn run_on_host(&self, index: usize, arguments: &str) -> String {
        let mut command = Command::new(self.get_path("moved/weir-host"));
        command.env("WEIR_BIN", get_binary_directory()).current_dir(&self.directory);
        run_command(command.arg(format!("{}{index}", self.prefix)).args(arguments.split_whitespace()))
    }

    fn run_on_all_hosts(&self, arguments: &str) -> String {
        (1..=5).map(|index| self.run_on_host(index, arguments)).collect()
    }

    /// Waits until the values of `key` in the status of all hosts add up to `expected`.
    fn wait_for_total(&self, key: &str, expected: usize) {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let status = self.run_on_all_hosts("status");
            let values = status.split_whitespace().filter_map(|field| field.strip_prefix(key)?.parse::<usize>().ok());
            if values.sum::<usize>() == expected {
                return;
            }
            assert!(Instant::now() < deadline, "expected a total of {key}{expected}:\n{status}");
            sleep(Duration::from_millis(50));
        }
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        self.run_on_all_hosts("signal KILL");
    }
}

#[test]
fn fleet_survives_a_relay_crash_and_its_history_is_checked() {
    let deployment = Deployment::create();
    deployment.run_on_all_hosts("start");
    deployment.wait_for_total("synchronized=", 11);
    deployment.wait_for_total("attached_relays=", 18);
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
    deployment.run_on_all_hosts(&format!(
        "load {start_time} --ramp 2s --unloaded 1s --loaded 6s --ramp-down 0s --threads 1 --probes 21 --idle 202 \
         --videos 2 --request-rate 20 --gbit-s 0.02 --max-transfer-size 1MB --transfer-mbit-s 20"
    ));
    let fault_time = SystemTime::UNIX_EPOCH + Duration::from_secs(start_time + 5);
    sleep(fault_time.duration_since(SystemTime::now()).unwrap_or_default());
    let status = deployment.run_on_host(1, "status");
    let count_circuits = |line: &&str| line.split(' ').find_map(|it| it.strip_prefix("circuits=")?.parse::<u32>().ok());
    let busiest_relay = status.lines().max_by_key(count_circuits).unwrap().split(' ').next().unwrap();
    deployment.run_on_host(1, &format!("signal KILL {busiest_relay}"));
    deployment.run_on_all_hosts("wait");
    deployment.run_on_host(1, &format!("wipe {busiest_relay}"));
    deployment.run_on_host(1, &format!("start {busiest_relay}"));
    deployment.wait_for_total("synchronized=", 11);
    deployment.run_on_all_hosts("collect results");

    let files = std::fs::read_dir(deployment.get_path("results")).unwrap().map(|entry| entry.unwrap().path());
    let output = run_command(Command::new(WEIR_LOAD).args(["report", "--window", "0..100"]).args(files));
    let report: Value = serde_json::from_str(&output).unwrap();
    let get_number = |pointer: &str| report.pointer(pointer).and_then(Value::as_f64).expect(pointer);
    assert_eq!(get_number("/clients"), 40.0);
    assert!(get_number("/windows/0/peak_open_streams") >= 225.0, "{output}");
    assert_eq!(get_number("/check/streams"), get_number("/windows/0/opened_streams"));
    assert!(get_number("/check/events") > 10.0 * (1.0 + get_number("/check/unjoined_events")), "{output}");
    assert!(get_number("/windows/0/interruption_ms/count") > 0.0);
    assert!(get_number("/windows/0/path_stretch/p50") >= 1.0);
    assert!(get_number("/roles/relay/circuits/peak") > 0.0);
}

/// The file's own limits show that its links, control probes and faults took effect.
#[test]
fn scenario_runs_on_one_machine_and_on_separate_hosts() {
    if weir_lab::should_skip_test() {
        return;
    }
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/smoke.toml");
    for arguments in [&[][..], &["--namespaces"]] {
        run_command(Command::new(get_binary_directory().join("weir-load")).arg("scenario").arg(&path).args(arguments));
    }
}
