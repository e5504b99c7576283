//! A network that version 0.1.0 wrote runs unchanged. Its addresses are fixed, so it has a lab host to itself.

use std::{
    fs::{self, File},
    net::SocketAddr,
    process::Command,
};

use serde_json::Value;
use tempfile::TempDir;
use weir_directory::StateDirectory;
use weir_lab::{Lab, should_skip_test};

use crate::{
    fixture::*,
    postgresql::PostgreSql,
    support::raw_client::{create_dialer, create_runtime},
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/control_plane/fixtures/0.1.0");

#[test]
fn keys_configuration_and_databases_of_version_0_1_0_still_work() {
    if should_skip_test() {
        return;
    }
    let lab = Lab::new().unwrap();
    for database in ["sqlite", "postgresql"] {
        lab.add_host(database).unwrap().run(|| check_network(database));
    }
}

fn check_network(database: &str) {
    let directory = TempDir::with_prefix("weir-test-").unwrap();
    let get_path = |name: &str| directory.path().join(name);
    let archive = format!("{FIXTURE_DIRECTORY}/{database}.tar.gz");
    read_output(Command::new("tar").args(["-xf", &archive]).current_dir(directory.path()));
    let _server = (database == "postgresql").then(|| {
        let server = PostgreSql::start("127.0.0.1:5432".parse().unwrap());
        read_output(
            Command::new("psql").args(["--set=ON_ERROR_STOP=1", &server.get_url(), "--file"]).arg(get_path("dump.sql")),
        );
        server
    });
    let create_node_command = |name: &str, arguments: &[&str]| {
        let mut command = create_command(arguments);
        command.arg("--config").arg(get_path(&format!("{name}.toml")));
        command
    };
    let start_node = |(name, role): (&str, &str)| {
        read_output(&mut create_node_command(name, &["check-config"]));
        let log = File::create(get_path(&format!("{name}.log"))).unwrap();
        Process::spawn(create_node_command(name, &[role]).stderr(log))
    };
    let _service = EchoService::start_on_port(7007);
    let relays = ["relay-1", "relay-2", "relay-3"].map(|name| (name, "relay"));
    let _relays = relays.map(start_node);
    let _others = [("controller", "controller"), ("york-1", "connector"), ("ada", "client")].map(start_node);

    // The client enrolled before the relays, so its cached directory has none. Its credential has the group that may
    // reach `ssh`, and the directory replaces that.
    let socks: SocketAddr = "127.0.0.1:1080".parse().unwrap();
    wait_until("the client listens", || connect_tcp(socks).is_ok());
    assert_echo(&mut wait_for_value("a stream opens", || connect_socks(socks, "echo.weir", 7).ok()), b"upgraded");
    assert_eq!(connect_socks(socks, "ssh.weir", 22).err(), Some(NOT_ALLOWED));
    let (dialer, revoked_state) = (create_dialer(), StateDirectory::new(get_path("bo")));
    let error = create_runtime().block_on(weir_enrollment::renew_identity(&dialer, &revoked_state)).unwrap_err();
    assert!(error.to_string().contains("revoked"), "{error}");

    let run_admin = |arguments: &[&str]| read_output(create_node_command("controller", &["admin"]).args(arguments));
    let get_rows = |text: String| serde_json::from_str::<Vec<Value>>(&text).unwrap();
    let load_rows = |name: &str| get_rows(fs::read_to_string(get_path(name)).unwrap());
    assert!(get_rows(run_admin(&["audit", "--json"])).starts_with(&load_rows("audit.json")));
    assert!(
        run_admin(&["audit", "--verify"]).ends_with(&format!("without a tag: {}.\n", load_rows("audit.json").len()))
    );
    let (old, new) = (load_rows("list.json"), get_rows(run_admin(&["list", "--json"])));
    let (admins, others): (Vec<_>, Vec<_>) = new.iter().partition(|row| row["kind"] == "admin");
    // The client has renewed, so the expiry is left out.
    let select_fields = |row: &Value| ["name", "kind", "state", "groups", "key_index"].map(|field| row[field].clone());
    let expected: Vec<_> = old.iter().filter(|row| row["kind"] != "admin").map(select_fields).collect();
    assert_eq!(others.into_iter().map(select_fields).collect::<Vec<_>>(), expected);
    assert!(admins[0]["expires_at"].is_u64() && admins[0]["key_index"] == 1, "the admin is renewed: {admins:?}");
    assert_eq!(run_admin(&["apply", get_path("network.toml").to_str().unwrap()]), "No changes.\n");

    fs::write(get_path("cy.toml"), "state_directory = 'cy'").unwrap();
    read_output(&mut create_node_command("cy", &["enroll", fs::read_to_string(get_path("token")).unwrap().trim()]));
    read_output(&mut create_node_command("cy", &["ping", "echo"]));
}
