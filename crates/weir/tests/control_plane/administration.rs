//! Applied files, bulk invitations, the distribution of changes to clients, and the connector's audit lines.

use std::{
    fs,
    io::{Read, Write},
    net::Shutdown,
    process::{Command, Stdio},
    time::{Duration, Instant, SystemTime},
};

use toml::{Table, toml};

use crate::fixture::*;

fn add_services(topology: &mut Table, names: impl IntoIterator<Item = String>) {
    let services = names.into_iter().map(|name| toml! { name = name site = "site-0" port = 80 }.into());
    topology["service"].as_array_mut().unwrap().extend(services);
}

#[test]
fn invalid_file_changes_nothing_and_the_error_names_the_line() {
    let network = start_network(&["--relays=3"]);
    let (version, topology) = (network.change_directory(&["status"]), network.run_admin(&["topology"]));
    let valid_text = fs::read_to_string(&network.topology).unwrap() + "[[site]]\nname = 'new'\nconnectors = []\n";
    let line_number = valid_text.lines().count() + 2;
    for (invalid_text, expected) in [
        ("[[service]]\nname = = 'broken'\n", ""),
        ("[[service]]\nname = 'echo'\nsite = 'new'\nport = 22\n", "duplicate"),
        ("[[policy]]\ngroups = ['absent']\nservices = ['echo']\n", "unknown group"),
    ] {
        fs::write(&network.topology, valid_text.clone() + invalid_text).unwrap();
        let error = read_error(network.get_node(CONTROLLER).create_command(&["admin", "apply"]).arg(&network.topology));
        assert!(error.contains(&format!("line {line_number}:")) && error.contains(expected), "{error}");
        assert_eq!((network.change_directory(&["status"]), &network.run_admin(&["topology"])), (version, &topology));
    }
}

#[test]
fn destructive_file_is_applied_only_with_confirmation() {
    let network = start_network(&["--relays=3"]);
    let version = network.change_directory(&["status"]);
    let text = fs::read_to_string(&network.topology).unwrap();
    fs::write(&network.topology, text.replace("technicians", "renamed")).unwrap();
    let mut command = network.get_node(CONTROLLER).create_command(&["admin", "apply"]);
    let error = read_error(command.arg(&network.topology).stdin(Stdio::null()));
    assert!(error.contains("--yes") && error.contains("group technicians: memberships deleted: 1"), "{error}");
    assert_eq!(network.change_directory(&["status"]), version);
    assert!(read_output(command.arg("--yes")).contains("Changes made"));

    let staff_path = network.directory().join("staff.csv");
    fs::write(&staff_path, "name,groups\nada,\n").unwrap();
    let mut command = network.get_node(CONTROLLER).create_command(&["admin", "sync"]);
    let error = read_error(command.arg(&staff_path).stdin(Stdio::null()));
    assert!(error.contains("Revocations: 1.") && error.contains("unable to reach any service: ada."), "{error}");
    assert_eq!(network.query_admin(&["list", "technicians"])[0]["state"], "enrolled");
}

#[test]
fn bulk_invitation_does_not_delay_a_revocation_and_can_be_repeated_after_a_crash() {
    let mut network = start_network(&["--relays=3"]);
    let mut stream = network.open_echo_stream(0);
    let [staff_path, tokens_path] = ["staff.csv", "tokens.csv"].map(|name| network.directory().join(name));
    let names: Vec<_> = (0..40_000u32).map(|index| format!("{:08x}", index.wrapping_mul(0x9e37_79b1))).collect();
    let rows: String = names.iter().map(|name| format!("{name},technicians\n")).collect();
    let mut command = network.get_node(CONTROLLER).create_command(&["admin", "invite"]);
    command.arg("--csv").arg(&staff_path).arg("--output").arg(&tokens_path);
    let get_last_action = |network: &DevNetwork| network.query_admin(&["audit", "--limit=1"])[0]["action"].clone();

    fs::write(&staff_path, format!("name,groups\n{rows}zoe,absent\n")).unwrap();
    let error = read_error(&mut command);
    assert!(error.contains("line 40002: unknown group"), "{error}");
    assert_ne!(get_last_action(&network), "invite");

    fs::write(&staff_path, format!("name,groups\n{rows}")).unwrap();
    // This run cannot write its tokens, so they stay undelivered.
    let mut first_command = network.get_node(CONTROLLER).create_command(&["admin", "invite"]);
    first_command.arg("--csv").arg(&staff_path).stdout(fs::File::create("/dev/full").unwrap()).stderr(Stdio::null());
    let mut invitation = Process::spawn(&mut first_command);
    wait_until("the invitation has ended", || {
        let started_at = Instant::now();
        network.run_admin(&["revoke", "client-0"]);
        assert!(started_at.elapsed() < ENFORCEMENT_DEADLINE);
        invitation.0.try_wait().unwrap().is_some()
    });
    assert_reset(&mut stream);
    assert!(!invitation.wait_for_exit().success());
    assert_eq!(network.query_admin(&["list", "technicians"]).as_array().unwrap().len(), names.len() + 1);

    network.get_node(CONTROLLER).kill();
    network.restart_node(CONTROLLER);
    read_output(&mut command);
    let tokens = fs::read_to_string(&tokens_path).unwrap();
    assert!(tokens.lines().skip(1).map(|row| row.split(',').next().unwrap()).eq(&names));
    for row in [tokens.lines().nth(1).unwrap(), tokens.lines().last().unwrap()] {
        let (home, token) = (tempfile::tempdir().unwrap(), row.rsplit(',').next().unwrap());
        read_output(create_command(&["enroll", token]).env_clear().env("HOME", home.path()));
    }
    let reply = network.query_admin(&["invite", "--csv", staff_path.to_str().unwrap()]);
    assert_eq!(reply["skipped"].as_array().unwrap().len(), names.len());
}

#[test]
fn crash_during_a_bulk_invitation_leaves_all_of_it_or_nothing() {
    const ROW_COUNT: usize = 10_000;
    let mut network = start_network(&["--relays=3"]);
    let staff_path = network.directory().join("staff.csv");
    let count_technicians =
        |network: &DevNetwork| network.query_admin(&["list", "technicians"]).as_array().unwrap().len();
    let mut duration = Duration::ZERO;
    // The first round measures the command, and each later one crashes at another fraction of it.
    for round in 0..4 {
        let rows: String = (0..ROW_COUNT).map(|index| format!("user-{round}-{index},technicians\n")).collect();
        fs::write(&staff_path, format!("name,groups\n{rows}")).unwrap();
        let mut command = network.get_node(CONTROLLER).create_command(&["admin", "invite", "--csv"]);
        // It cannot write its tokens, so they stay undelivered even if it wins the race.
        command.arg(&staff_path).stdout(fs::File::create("/dev/full").unwrap()).stderr(Stdio::null());
        let (previous_count, started_at) = (count_technicians(&network), Instant::now());
        let mut invitation = Process::spawn(&mut command);
        if round > 0 {
            std::thread::sleep(duration * round / 4);
            network.get_node(CONTROLLER).kill();
            network.restart_node(CONTROLLER);
        }
        assert!(!invitation.wait_for_exit().success());
        if round == 0 {
            duration = started_at.elapsed();
        }
        let added_count = count_technicians(&network) - previous_count;
        assert!([0, ROW_COUNT].contains(&added_count), "round {round} added {added_count} names");
        let reply = network.query_admin(&["invite", "--csv", staff_path.to_str().unwrap()]);
        assert_eq!(reply["tokens"].as_array().unwrap().len(), ROW_COUNT, "round {round}");
    }
}

#[test]
fn new_service_reaches_a_running_client_as_a_delta_from_a_relay() {
    let network = start_network(&["--relays=3"]);
    let (client, connector) = (network.get_node("client-0"), network.get_node(CONNECTOR));
    let version = network.apply_topology(|it| add_services(it, (1..1200).map(|index| format!("service-{index}"))));
    wait_until("the client has 1,200 services", || network.clients[0].get_status()["directory_version"] == version);
    client.wait_for_saved_directory(version);
    let directory_size = fs::metadata(client.get_state_directory().path().join("directory")).unwrap().len();

    edit_table(&connector.config, |config| {
        let services = config["connector"]["services"].as_table_mut().unwrap();
        services.insert("added".into(), services["echo"].clone());
    });
    connector.send_signal(Signal::HUP);
    connector.wait_for_events("services_reloaded", 1);
    let initial_bytes = client.read_role_metric("link_received_bytes_total");
    let version = network.apply_topology(|topology| add_services(topology, ["added".into()]));
    network.wait_for_saved_directories(version);
    network.get_node(CONTROLLER).kill();

    assert_echo(&mut connect_socks(network.clients[0].socks, "added.weir", 80).unwrap(), b"to the new service");
    assert_eq!(client.read_role_metric("directory_version"), version);
    let received_bytes = client.read_role_metric("link_received_bytes_total") - initial_bytes;
    println!("directory: {directory_size} bytes; received for the change and a stream: {received_bytes} bytes");
    assert!(received_bytes < directory_size / 2);
    assert!(client.read_events("credential_renewed").is_empty());
}

#[test]
fn connector_logs_who_reached_what_when_and_how_many_bytes() {
    let service = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let network = DevNetwork::start(&["--relays=3", &format!("--service=files={}", service.local_addr().unwrap())]);
    let (connector, started_at) = (network.get_node(CONNECTOR), SystemTime::now());
    let mut client_end = network.open_stream(0, "files").unwrap();
    let mut service_end = service.accept().unwrap().0;
    for (stream, size) in [(&mut client_end, 300), (&mut service_end, 5000)] {
        stream.write_all(&vec![7; size]).and_then(|()| stream.shutdown(Shutdown::Write)).unwrap();
    }
    assert_eq!([client_end, service_end].map(|mut it| it.read_to_end(&mut Vec::new()).unwrap()), [5000, 300]);
    let [opened, closed] =
        ["stream_opened", "stream_closed"].map(|event| connector.wait_for_events(event, 1).remove(0));
    assert_eq!((&closed["received_offset"], &closed["confirmed_offset"]), (&300.into(), &5000.into()));
    assert_eq!(opened["stream_id"], closed["stream_id"]);

    connector.wait_for_saved_directory(network.change_directory(&["set-groups", "client-0", "--none"]));
    assert_eq!(network.open_stream(0, "files").err(), Some(NOT_ALLOWED));
    let refused = connector.wait_for_matching_event("stream_refused", |line| line["reason"] == "denied");
    for line in [opened, closed, refused] {
        assert_eq!((&line["peer"], &line["service"]), (&"client-0".into(), &"files".into()));
        assert!((started_at..=SystemTime::now()).contains(&get_timestamp(&line)));
    }
}

#[test]
fn confirmation_covers_only_the_changes_of_its_preview() {
    let network = start_network(&["--relays=3"]);
    let [file_path, output_path] = ["renamed.toml", "terminal.txt"].map(|name| network.directory().join(name));
    fs::write(&file_path, fs::read_to_string(&network.topology).unwrap().replace("technicians", "renamed")).unwrap();
    let apply = network.get_node(CONTROLLER).create_command(&["admin", "apply", file_path.to_str().unwrap()]);
    let words: Vec<_> = [apply.get_program()].into_iter().chain(apply.get_args()).map(|it| format!("{it:?}")).collect();
    // `script` gives the command a terminal.
    let mut command = Command::new("script");
    command.args(["--quiet", "--return", "--command", &words.join(" "), "/dev/null"]).env("SHELL", "/bin/sh");
    let mut process = Process::spawn(command.stdin(Stdio::piped()).stdout(fs::File::create(&output_path).unwrap()));
    let count_matches = |text| fs::read_to_string(&output_path).unwrap().matches(text).count();
    wait_until("the command asks", || count_matches("to continue") == 1);

    network.apply_topology(|topology| add_services(topology, ["later".into()]));
    writeln!(process.0.stdin.as_ref().unwrap(), "yes").unwrap();
    wait_until("the command answers", || count_matches("to continue") + count_matches("Changes made") == 2);
    assert_eq!((count_matches("to continue"), count_matches("- service later")), (2, 1));
    writeln!(process.0.stdin.as_ref().unwrap(), "yes").unwrap();
    assert!(process.wait_for_exit().success());
}

#[test]
fn audit_says_when_it_omits_older_entries() {
    let network = start_network(&["--relays=3"]);
    let entries = network.query_admin(&["audit"]).as_array().unwrap().clone();
    for omitted_count in [0, 1] {
        let limit = (entries.len() - omitted_count).to_string();
        let mut command = network.get_node(CONTROLLER).create_command(&["admin", "audit", "--json", "--limit", &limit]);
        let output = command.output().unwrap();
        assert_eq!(serde_json::from_slice::<Vec<serde_json::Value>>(&output.stdout).unwrap(), entries[omitted_count..]);
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("--limit"), omitted_count > 0);
    }
}

#[test]
fn sighup_ends_neither_a_relay_nor_a_controller() {
    let network = start_network(&["--relays=3"]);
    let mut stream = network.open_echo_stream(0);
    for name in [CONTROLLER, "relay-0"] {
        network.get_node(name).send_signal(rustix::process::Signal::HUP);
    }
    network.run_admin(&["status"]);
    assert_echo(&mut stream, b"after the signals");
}

#[test]
fn add_admin_that_cannot_write_its_file_takes_no_name() {
    let network = start_network(&["--relays=3"]);
    let path = network.directory().join("grace");
    let arguments = ["add-admin", "grace", "--output", path.to_str().unwrap()];
    // As on a full disk, only empty files can be created.
    let mut command = std::process::Command::new("sh");
    command.args(["-c", r#"trap '' XFSZ; ulimit -f 0; exec "$0" admin "$@""#, env!("CARGO_BIN_EXE_weir")]);
    let error = read_error(command.args(arguments).arg("--config").arg(&network.admin_config));
    assert!(error.contains("File too large"), "{error}");
    network.run_admin(&arguments);
}
