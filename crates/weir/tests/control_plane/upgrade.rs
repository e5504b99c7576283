//! Networks that earlier releases wrote run unchanged. Their addresses are fixed, so each has a lab host to itself.

use std::{
    fs::{self, File},
    net::SocketAddr,
    path::PathBuf,
    process::Command,
};

use serde_json::Value;
use tempfile::TempDir;
use weir_directory::{Directory, StateDirectory};
use weir_lab::{Lab, should_skip_test};

use crate::{
    fixture::*,
    postgresql::PostgreSql,
    support::raw_client::{create_dialer, create_runtime},
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/control_plane/fixtures");
const INFRASTRUCTURE: [(&str, &str); 4] =
    [("relay-1", "relay"), ("relay-2", "relay"), ("relay-3", "relay"), ("york-1", "connector")];
/// The technician whose state directory is `gus`.
const LONG_NAME: &str = "gus.whose.name.needs.several.parts@example.com";

#[test]
fn keys_configuration_and_databases_of_version_0_1_0_still_work() {
    check_release("0.1.0", "dump.sql", check_network);
}

#[test]
fn keys_configuration_and_databases_of_protocol_2_still_work() {
    for release in ["cdf109b", "de75b2e"] {
        check_release(release, "dump.sql", check_network);
    }
}

#[test]
fn nodes_run_on_earlier_directories_and_a_restored_controller_catches_up_from_them() {
    check_release("de75b2e", "backup", check_restoration);
}

/// Runs `check` with each kind of database. PostgreSQL starts with the file `dump_name`.
fn check_release(release: &str, dump_name: &str, check: fn(&Fixture)) {
    if should_skip_test() {
        return;
    }
    let lab = Lab::new().unwrap();
    for database in ["sqlite", "postgresql"] {
        lab.add_host(database).unwrap().run(|| check(&Fixture::extract_archive(release, database, dump_name)));
    }
}

struct Fixture {
    directory: TempDir,
    server: Option<PostgreSql>,
    _service: EchoService,
}

impl Fixture {
    fn extract_archive(release: &str, database: &str, dump_name: &str) -> Self {
        let directory = TempDir::with_prefix("weir-test-").unwrap();
        let archive = format!("{FIXTURE_DIRECTORY}/{release}/{database}.tar.gz");
        read_output(Command::new("tar").args(["-xf", &archive]).current_dir(directory.path()));
        let server = (database == "postgresql").then(|| {
            let server = PostgreSql::start("127.0.0.1:5432".parse().unwrap());
            let arguments = ["--set=ON_ERROR_STOP=1", &server.get_url(), "--file", dump_name];
            read_output(Command::new("psql").args(arguments).current_dir(directory.path()));
            server
        });
        Self { directory, server, _service: EchoService::start_on_port(7007) }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn create_node_command(&self, name: &str, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.arg("--config").arg(self.get_path(&format!("{name}.toml")));
        command
    }

    fn start_node(&self, (name, role): (&str, &str)) -> Process {
        read_output(&mut self.create_node_command(name, &["check-config"]));
        let log = File::create(self.get_path(&format!("{name}.log"))).unwrap();
        Process::spawn(self.create_node_command(name, &[role]).stderr(log))
    }

    fn run_admin(&self, arguments: &[&str]) -> String {
        read_output(self.create_node_command("controller", &["admin"]).args(arguments))
    }

    fn load_directory(&self, name: &str) -> Directory {
        let state_directory = StateDirectory::new(self.get_path(name));
        state_directory.load_directory(&state_directory.load_identity().unwrap().unwrap()).unwrap().unwrap()
    }

    fn wait_for_new_format(&self) {
        for (name, _) in INFRASTRUCTURE {
            wait_until(&format!("{name} has saved the new format"), || !self.load_directory(name).is_format_1());
        }
    }

    /// Returns the error, if `name` cannot reach the service `echo`.
    fn ping_service(&self, name: &str) -> Result<(), String> {
        let output = self.create_node_command(name, &["ping", "echo"]).output().unwrap();
        if output.status.success() { Ok(()) } else { Err(format!("{output:?}")) }
    }

    /// Waits until a relay refuses the client `name` as revoked once more. `identity` is the name in its credential.
    fn wait_for_refusal(&self, name: &str, identity: &str) {
        let count_refusals = || {
            let logs =
                INFRASTRUCTURE.map(|(node, _)| fs::read_to_string(self.get_path(&format!("{node}.log"))).unwrap());
            let peer = format!(r#""event":"link_refused","peer":"{identity}""#);
            logs.concat().lines().filter(|line| line.contains(&peer) && line.contains("has been revoked")).count()
        };
        let previous_count = count_refusals();
        let _client = Process::spawn(&mut self.create_node_command(name, &["ping", "echo"]));
        wait_until(&format!("a relay refuses {identity}"), || count_refusals() > previous_count);
    }
}

fn parse_rows(text: &str) -> Vec<Value> {
    serde_json::from_str(text).unwrap()
}

fn check_restoration(fixture: &Fixture) {
    // Only the other nodes can bring the newest directory to the relay that has missed it.
    fs::copy(fixture.get_path("stale-directory"), fixture.get_path("relay-3/directory")).unwrap();
    let version = fixture.load_directory("relay-1").version();
    assert!(fixture.load_directory("relay-3").version() < version);
    let _nodes = INFRASTRUCTURE.map(|node| fixture.start_node(node));
    wait_until("a client reaches the service without a controller", || fixture.ping_service("gus").is_ok());
    wait_until("relay-3 has the newest directory", || fixture.load_directory("relay-3").version() == version);
    assert_eq!(fixture.load_directory("gus").list_hosts().count(), 1);
    fixture.wait_for_refusal("hal", "hal");

    fs::remove_file(fixture.get_path("controller/published-directory")).unwrap();
    if fixture.server.is_none() {
        fs::copy(fixture.get_path("backup"), fixture.get_path("controller/controller.db")).unwrap();
    }
    let _controller = fixture.start_node(("controller", "controller"));
    fixture.wait_for_new_format();
    fixture.wait_for_refusal("hal", "hal");
    // Only its record admits `dee`, which is older than the cutoff. The backup lacks `gus`.
    assert_eq!(["dee", "gus"].map(|name| fixture.ping_service(name)), [Ok(()), Ok(())]);
    assert!(!fixture.load_directory("gus").is_format_1());
    let rows = parse_rows(&fixture.run_admin(&["list", "--json"]));
    let find_row = |name: &str| rows.iter().find(|row| row["name"] == name).unwrap_or_else(|| panic!("{rows:?}"));
    assert_eq!([&find_row(LONG_NAME)["groups"][0], &find_row("eve")["kind"]], ["field", "admin"]);
    fixture.run_admin(&["revoke", LONG_NAME]);
    let is_enforced = |(name, _)| fixture.load_directory(name).contents().get_minimum_generation(LONG_NAME) > 0;
    wait_until("every node has the revocation", || INFRASTRUCTURE.into_iter().all(is_enforced));
    fixture.wait_for_refusal("gus", LONG_NAME);
}

fn check_network(fixture: &Fixture) {
    let get_path = |name: &str| fixture.get_path(name);
    let _nodes = INFRASTRUCTURE.map(|node| fixture.start_node(node));
    let _others = [("controller", "controller"), ("ada", "client")].map(|node| fixture.start_node(node));

    // The client enrolled before the relays, so its cached directory has none. Its credential has the group that may
    // reach `ssh`, and the directory replaces that.
    let socks: SocketAddr = "127.0.0.1:1080".parse().unwrap();
    wait_until("the client listens", || connect_tcp(socks).is_ok());
    assert_echo(&mut wait_for_value("a stream opens", || connect_socks(socks, "echo.weir", 7).ok()), b"upgraded");
    assert_eq!(connect_socks(socks, "ssh.weir", 22).err(), Some(NOT_ALLOWED));
    let (dialer, revoked_state) = (create_dialer(), StateDirectory::new(get_path("bo")));
    let error = create_runtime().block_on(weir_enrollment::renew_identity(&dialer, &revoked_state)).unwrap_err();
    assert!(error.to_string().contains("revoked"), "{error}");

    fixture.wait_for_new_format();
    let run_admin = |arguments: &[&str]| fixture.run_admin(arguments);
    let load_rows = |name: &str| parse_rows(&fs::read_to_string(get_path(name)).unwrap());
    assert!(parse_rows(&run_admin(&["audit", "--json"])).starts_with(&load_rows("audit.json")));
    // Those of version 0.1.0, which every fixture began with.
    assert!(run_admin(&["audit", "--verify"]).ends_with("without a tag: 28.\n"));
    let (old, new) = (load_rows("list.json"), parse_rows(&run_admin(&["list", "--json"])));
    let (admins, others): (Vec<_>, Vec<_>) = new.iter().partition(|row| row["kind"] == "admin");
    // The client has renewed, so the expiry is left out.
    let select_fields = |row: &Value| ["name", "kind", "state", "groups", "key_index"].map(|field| row[field].clone());
    let expected: Vec<_> = old.iter().filter(|row| row["kind"] != "admin").map(select_fields).collect();
    assert_eq!(others.into_iter().map(select_fields).collect::<Vec<_>>(), expected);
    assert!(admins[0]["expires_at"].is_u64() && admins[0]["key_index"] == 1, "the admin is renewed: {admins:?}");
    assert_eq!(run_admin(&["apply", get_path("network.toml").to_str().unwrap()]), "No changes.\n");

    fs::write(get_path("cy.toml"), "state_directory = 'cy'").unwrap();
    read_output(
        &mut fixture.create_node_command("cy", &["enroll", fs::read_to_string(get_path("token")).unwrap().trim()]),
    );
    read_output(&mut fixture.create_node_command("cy", &["ping", "echo"]));
}
